//! Retention and deletion, while nodes and clients act on old catalogs.

use tagline_sim::{Bug, Coverage, Promise, SeededRun, Subject};

fn trial(seed: u64, bug: Option<Bug>) -> SeededRun {
    SeededRun { subject: Subject::Retention, bug, ..SeededRun::new(seed) }
}

fn is_found(bug: Bug, promise: Promise) {
    let mut breaches = (0..300).flat_map(|seed| trial(seed, Some(bug)).run().breaches);
    assert!(breaches.any(|breach| breach.promise == promise), "{bug:?} never broke {promise:?}");
}

#[test]
fn records_are_kept_as_confirmed_and_nothing_is_written_to_what_was_deleted() {
    let mut coverage = Coverage::default();
    for seed in 0..40 {
        let outcome = trial(seed, None).run();
        assert_eq!(outcome.breaches, [], "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in ["records trimmed", "writes forbidden", "retention was refused"] {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}

#[test]
fn a_trim_by_an_old_catalog_takes_records_before_their_time() {
    is_found(Bug::TrimsByAnyCatalog, Promise::Retention);
}

#[test]
fn a_shard_that_ignores_its_policy_takes_writes_for_what_was_deleted() {
    is_found(Bug::IgnoresPolicy, Promise::Deletion);
}
