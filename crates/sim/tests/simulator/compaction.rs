//! Compaction, while cleaners die or act on old news, and partitions move.

use tagline_sim::{Bug, Coverage, Promise, SeededRun, Subject};

fn trial(seed: u64, bug: Option<Bug>) -> SeededRun {
    SeededRun { subject: Subject::Compaction, bug, ..SeededRun::new(seed) }
}

fn is_found(bug: Bug) {
    let mut breaches = (0..100).flat_map(|seed| trial(seed, Some(bug)).run().breaches);
    assert!(breaches.any(|it| it.promise == Promise::Compaction), "{bug:?} was never noticed");
}

#[test]
fn every_reader_gets_each_keys_last_record_and_the_stream_shrinks() {
    let mut coverage = Coverage::default();
    for seed in 0..10 {
        let outcome = trial(seed, None).run();
        assert_eq!(outcome.breaches, [], "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in ["records removed", "reads overtaken", "cleaner killed"] {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}

#[test]
fn a_trim_beyond_what_was_copied_loses_a_last_record() {
    is_found(Bug::TrimsUncopied);
}

#[test]
fn a_shard_that_ignores_holds_lets_a_pass_overtake_a_job() {
    is_found(Bug::IgnoresHolds);
}
