//! A few seeds, as a quick check on every change. `.ci/suites/simulator` runs many more.

use tagline_sim::{Coverage, Trial};

/// What the sample must get to, or it would pass by proving little.
const RARE_BRANCHES: [&str; 15] = [
    "catching up from a snapshot",
    "slices are damaged",
    "handing over",
    "membership changed",
    "deleting its replica",
    "an operator has vouched",
    "exited because its disk failed",
    "all nodes lose power",
    "disk wiped",
    "disk rolled back",
    "repeats not stored again",
    "zombies refused",
    "records refused",
    "records in doubt",
    "reads trimmed",
];

#[test]
fn a_fixed_sample_keeps_every_promise_and_reaches_the_rare_branches() {
    let mut coverage = Coverage::default();
    for seed in 0..100 {
        let outcome = Trial::new(seed).run();
        assert_eq!(outcome.breaches, [], "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in RARE_BRANCHES {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}

#[test]
fn a_seed_replays_its_run_exactly_and_another_seed_does_not() {
    let fingerprints = || Vec::from_iter((0..10).map(|seed| Trial::new(seed).run().fingerprint));
    // Another thread has other addresses, hash keys and thread-local generators.
    let (here, elsewhere) = (fingerprints(), std::thread::spawn(fingerprints).join().unwrap());
    assert_eq!(here, elsewhere);
    assert!(here.windows(2).all(|pair| pair[0] != pair[1]));
}
