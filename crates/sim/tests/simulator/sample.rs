//! A few seeds, as a quick check on every change. `.ci/suites/simulator` runs many more.

use tagline_sim::{Coverage, SeededRun, Subject};

/// What the sample must get to, or it would pass by proving little.
const LOG_BRANCHES: [&str; 25] = [
    "catching up from a snapshot",
    "copying slows down",
    "slices are damaged",
    "may have lost is made up for",
    "handing over",
    "this node is sick",
    "membership changed",
    "deleting its replica",
    "an operator has confirmed a recovery",
    "exited because its disk failed",
    "all nodes lose power",
    "a leader ends ahead of its disk",
    "disk wiped",
    "disk not mounted",
    "disk mounted late",
    "enrolling a disk",
    "backup started beside it",
    "another process is its node",
    "witnessed its clean stop",
    "disk rolled back",
    "repeats not stored again",
    "zombies refused",
    "records refused",
    "records in doubt",
    "reads trimmed",
];

const JOB_BRANCHES: [&str; 6] = [
    "replaced by a later instance",
    "zombies refused",
    "abandoning a thread that hangs",
    "inputs trimmed",
    "shuffles trimmed",
    "changelogs long enough to be renewed",
];

fn passes_and_reaches(subject: Subject, seeds: u64, branches: &[&str]) {
    let mut coverage = Coverage::default();
    for seed in 0..seeds {
        let outcome = SeededRun { subject, ..SeededRun::new(seed) }.run();
        assert_eq!(outcome.breaches, [], "{subject:?} seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in branches {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}

#[test]
fn the_log_keeps_every_promise_on_a_sample_that_reaches_its_rare_branches() {
    passes_and_reaches(Subject::Log, 100, &LOG_BRANCHES);
}

#[test]
fn the_log_keeps_every_promise_while_tags_that_are_in_use_are_retired() {
    let branches = ["ended by a deletion", "reads trimmed", "catching up from a snapshot"];
    passes_and_reaches(Subject::Deletion, 25, &branches);
}

#[test]
fn work_goes_on_while_a_minority_has_faults_that_do_not_end() {
    passes_and_reaches(Subject::Minority, 60, &["the disk hangs", "reads hang", "frozen"]);
}

#[test]
fn a_job_does_not_wait_for_links_that_are_cut_for_good() {
    passes_and_reaches(Subject::Links, 12, &["connected through a relay"]);
}

#[test]
fn producers_that_are_forgotten_have_nothing_lost_doubled_or_reordered() {
    let branches = ["told that they are unknown", "batches left in doubt"];
    passes_and_reaches(Subject::Producers, 25, &branches);
}

#[test]
fn the_log_keeps_every_promise_when_a_disk_comes_back_from_a_history_that_a_restore_undid() {
    let branches = ["undone history is back", "log is of another history"];
    passes_and_reaches(Subject::Restore, 30, &branches);
}

#[test]
fn a_recovery_loses_only_what_its_plan_warned_of_whatever_is_claimed_and_whatever_crashes() {
    let branches = [
        "a plan loses nothing",
        "a plan may lose records",
        "a lost node is running",
        "a survivor's disk is old",
        "a survivor crashes during the command",
        "the command is killed",
        "the partition ends during the command",
        "a recovery gave up its disk",
    ];
    passes_and_reaches(Subject::Recovery, 40, &branches);
}

#[test]
fn after_a_recovery_a_job_is_exact_or_says_why_it_has_stopped() {
    let branches =
        ["a lost move is made again", "the job has stopped", "the job is judged in full"];
    passes_and_reaches(Subject::JobRecovery, 40, &branches);
}

#[test]
fn trims_get_work_going_again_on_unequal_disks_that_have_filled() {
    let branches = ["so producers are refused", "even jobs must wait", "down while disks fill"];
    passes_and_reaches(Subject::Room, 20, &branches);
}

#[test]
fn a_run_that_ends_with_kept_records_filling_a_majority_passes_after_one_more_trim() {
    let breaches = SeededRun { subject: Subject::Room, ..SeededRun::new(9_373_274) }.run().breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn a_run_whose_last_record_leaves_a_filled_follower_behind_passes_after_one_more_trim() {
    let breaches = SeededRun { subject: Subject::Room, ..SeededRun::new(7032) }.run().breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn backlogs_that_no_commit_needs_leave_a_follower_the_room_to_be_needed_later() {
    let run = SeededRun { subject: Subject::Room, ..SeededRun::new(111_555_966_468_099) };
    let breaches = run.run().breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn a_leader_whose_first_entry_needs_a_full_follower_does_not_wait_for_an_empty_disk() {
    let run = SeededRun { subject: Subject::Room, ..SeededRun::new(50_004_058) };
    let breaches = run.run().breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn a_leader_hands_over_if_the_only_majority_that_it_reaches_has_a_hung_disk() {
    let breaches = SeededRun { subject: Subject::Minority, ..SeededRun::new(237) }.run().breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn a_job_keeps_every_promise_on_a_sample_that_reaches_its_rare_branches() {
    passes_and_reaches(Subject::Job, 25, &JOB_BRANCHES);
}

#[test]
fn a_job_keeps_every_promise_while_it_is_moved_to_new_shards() {
    let branches = ["shard added", "move interrupted", "move made", "inputs trimmed"];
    passes_and_reaches(Subject::Growth, 20, &branches);
}

#[test]
fn a_job_keeps_every_promise_when_one_of_its_inputs_is_bulk() {
    let branches = ["replaced by a later instance", "move made", "inputs trimmed"];
    passes_and_reaches(Subject::Bulk, 20, &branches);
}

#[test]
fn a_job_keeps_every_promise_when_its_events_are_in_the_wrong_partitions() {
    let branches = ["replaced by a later instance", "move made", "forwarded input trimmed"];
    passes_and_reaches(Subject::Forwarding, 20, &branches);
}

#[test]
fn a_job_keeps_every_promise_while_its_state_changes_back_and_forth() {
    let branches = ["releases: Final", "releases: Rollback in the middle of a rollout"];
    passes_and_reaches(Subject::Releases, 20, &branches);
}

#[test]
fn a_job_keeps_every_promise_when_only_age_holds_its_state() {
    let branches =
        ["moved the index of cold", "loaded the index of cold", "a block's grace is over"];
    passes_and_reaches(Subject::Grace, 8, &branches);
}

#[test]
fn a_lookup_gives_committed_state_that_is_behind_no_consumer() {
    passes_and_reaches(
        Subject::Lookups,
        4,
        &["replaced by a later instance", "lookups: answered amid faults"],
    );
}

#[test]
fn a_join_to_a_table_and_an_idle_timeout_follow_the_logs_order() {
    passes_and_reaches(Subject::Tables, 4, &["replaced by a later instance"]);
}

#[test]
fn position_timers_fire_behind_all_earlier_records() {
    passes_and_reaches(Subject::Positions, 4, &["replaced by a later instance"]);
}

#[test]
fn a_jobs_windows_do_not_depend_on_the_failures_of_the_job_that_it_reads() {
    passes_and_reaches(Subject::Chain, 8, &["chain: sums checked", "rescale: handed over"]);
}

#[test]
fn a_job_keeps_every_promise_with_next_to_no_memory_and_a_bad_cache() {
    let branches = ["only the recent markers", "fetched a block", "cache lost or changed"];
    passes_and_reaches(Subject::State, 25, &branches);
}

#[test]
fn timers_wait_for_their_grace_while_tasks_tickers_and_partitions_change_places() {
    let branches = ["timers fired among faults", "ticker replaced", "move made"];
    passes_and_reaches(Subject::Age, 6, &branches);
}

#[test]
fn a_job_that_fills_the_disks_makes_room_and_takes_nothing_that_it_dropped_for_new() {
    passes_and_reaches(Subject::Shedding, 4, &["state shed for room", "the disk has room again"]);
}

#[test]
fn a_seed_replays_its_run_exactly_and_another_seed_does_not() {
    let fingerprints = || {
        let subjects = [Subject::Log, Subject::Job].into_iter().cycle();
        let run = |(seed, subject)| SeededRun { subject, ..SeededRun::new(seed) }.run().fingerprint;
        Vec::from_iter((0..10).zip(subjects).map(run))
    };
    // Another thread has other addresses, hash keys and thread-local generators.
    let (here, elsewhere) = (fingerprints(), std::thread::spawn(fingerprints).join().unwrap());
    assert_eq!(here, elsewhere);
    assert!(here.windows(2).all(|pair| pair[0] != pair[1]));
}

/// Node 4 leaves Raft for a stop that never comes, and then finishes a copy from a leader that dies.
#[test]
fn a_recovery_frees_a_returning_replica_that_still_remembers_a_dead_leader() {
    let breaches = SeededRun::new(81014262).run().breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn a_job_goes_on_exactly_once_from_backups_and_cold_copies_that_are_taken_under_faults() {
    let branches =
        ["backup: interrupted", "takes a new cut", "cold copy taken", "some of the work done"];
    passes_and_reaches(Subject::Backup, 12, &branches);
}
