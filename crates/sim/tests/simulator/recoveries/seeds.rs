//! Seeded recoveries that once failed, and what a sample of seeds must reach.

use tagline_sim::{Coverage, SeededRun, Subject};

fn run(subject: Subject, seeds: impl IntoIterator<Item = u64>) -> Coverage {
    let mut coverage = Coverage::default();
    for seed in seeds {
        let outcome = SeededRun { subject, ..SeededRun::new(seed) }.run();
        assert!(outcome.breaches.is_empty(), "{seed}: {:?}", outcome.breaches);
        coverage.merge(&outcome.coverage);
    }
    coverage
}

#[test]
fn clusters_are_recovered_after_every_kind_of_change() {
    let coverage = run(Subject::ClusterRecovery, 0..30);
    for mark in [
        "growth: node added",
        "growth: shard added",
        "growth: move begun",
        "placing",
        "compacted",
        "a plan may lose records",
        "recovery: a copy of the prices is whole",
        "recovery: the job is judged in full",
    ] {
        assert!(coverage.count(mark) > 0, "no seed has reached `{mark}`");
    }
}

#[test]
fn a_new_job_reads_all_that_is_left_of_a_compacted_partition() {
    run(Subject::ClusterRecovery, [3, 32, 80, 87, 183, 642, 714, 829, 3099, 3220]);
}

#[test]
fn a_task_whose_last_two_moves_were_lost_counts_nothing_twice() {
    run(Subject::JobRecovery, [160506618841541, 160506618851752, 160506618858314]);
}

#[test]
fn a_task_does_not_take_lost_events_again_from_their_senders_next_shard() {
    run(Subject::JobRecovery, [193610435723584]);
}

#[test]
fn lost_nodes_that_run_on_may_use_the_offsets_of_a_tail_that_was_never_acknowledged() {
    run(Subject::Recovery, [11728165409876]);
}
