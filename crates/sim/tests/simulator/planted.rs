//! Each checker finds a bug that was planted for it.

use tagline_log::{Command, ReadSpec, Tag};
use tagline_sim::{Bug, Promise, SeededRun, Shape, Stop, Subject, ms};

use crate::harness::{HOME, ORDERS, Stage};

fn is_found(bug: Bug, promise: Promise) {
    let is_of_jobs =
        [Promise::ExactlyOnce, Promise::InputOrder, Promise::NoZombies].contains(&promise);
    let subject = if is_of_jobs { Subject::Job } else { Subject::Log };
    let breaches =
        |seed| SeededRun { subject, bug: Some(bug), ..SeededRun::new(seed) }.run().breaches;
    let found = (0..300).flat_map(breaches).find(|breach| breach.promise == promise);
    assert!(found.is_some(), "{bug:?} never broke {promise:?}");
}

#[test]
fn a_volatile_cache_loses_what_was_acknowledged() {
    is_found(Bug::VolatileCache, Promise::Durability);
}

#[test]
fn so_does_a_leader_that_applies_one_entry_too_many() {
    is_found(Bug::AppliesUncommitted, Promise::Durability);
}

#[test]
fn so_does_recovering_from_disks_that_have_noticed_a_lying_fsync() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 1, replicas: 3 }, Some(Bug::LyingFsync));
    let writer = stage.writer(HOME);
    for _ in 0..10 {
        stage.save(writer, ORDERS);
    }
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    // The nodes notice that synced writes are missing, so it takes an operator to get them going.
    stage.nodes().for_each(|node| stage.start(node).unwrap());
    assert!(stage.recover().may_lose_records());
    assert!(stage.breaches().iter().any(|breach| breach.promise == Promise::Durability));
}

#[test]
fn a_false_refusal_is_seen_by_a_reader() {
    is_found(Bug::FalseRefusal, Promise::Refusal);
}

#[test]
fn forgetting_serials_doubles_a_retry() {
    is_found(Bug::ForgetsSerials, Promise::Once);
}

#[test]
fn a_node_with_its_own_offsets_disagrees_with_the_others() {
    is_found(Bug::OwnOffsets, Promise::Agreement);
}

#[test]
fn a_hasty_frontier_is_undercut() {
    is_found(Bug::HastyFrontier, Promise::Frontier);
}

#[test]
fn a_dropped_slice_leaves_half_a_record() {
    is_found(Bug::DropsSlice, Promise::Atomicity);
}

#[test]
fn a_weak_fence_lets_a_zombie_write() {
    is_found(Bug::WeakFence, Promise::Fencing);
}

#[test]
fn ignoring_what_a_writer_has_seen_puts_an_effect_before_its_cause() {
    is_found(Bug::IgnoresCause, Promise::Causality);
}

#[test]
fn starting_at_the_trim_point_is_a_skip() {
    is_found(Bug::SkipsTrimmed, Promise::Trimming);
}

const NOTES: Tag = Tag::local(HOME, 102, 0);

impl Stage {
    fn with_notes(bug: Bug) -> Self {
        let mut stage = Self::new(Shape { nodes: 3, shards: 1, replicas: 3 }, Some(bug));
        let writer = stage.writer(HOME);
        [ORDERS, NOTES].into_iter().for_each(|tag| _ = stage.save(writer, tag));
        stage
    }

    fn retire(&mut self, space: u32) {
        let (user, range) = (self.user(), space..space + 1);
        self.run_for(ms(100));
        self.client(user).call(HOME, Command::Retire(vec![range].into()));
        self.run_for(ms(100));
    }

    #[track_caller]
    fn expect_breaches(self, stories: &[&str]) {
        let breaches = self.breaches();
        let is_told = |story| breaches.iter().any(|it| it.story.contains(story));
        assert!(stories.iter().all(is_told), "{breaches:?}");
    }
}

#[test]
fn a_tag_that_is_retired_only_in_name_is_still_known_and_served() {
    let mut stage = Stage::with_notes(Bug::IgnoresRetirement);
    stage.retire(NOTES.space());
    stage.expect_breaches(&["and still has", "to refuse every retired tag"]);
}

#[test]
fn it_takes_records_too() {
    let mut stage = Stage::with_notes(Bug::IgnoresRetirement);
    stage.retire(NOTES.space());
    let writer = stage.writer(HOME);
    stage.save(writer, NOTES);
    stage.expect_breaches(&["which had been retired"]);
}

#[test]
fn a_later_retirement_does_not_excuse_a_read_that_failed_before_it() {
    let mut stage = Stage::with_notes(Bug::RetiresEarly);
    stage.read(ReadSpec::new([NOTES]));
    stage.retire(NOTES.space() - 1);
    stage.retire(NOTES.space());
    stage.expect_breaches(&["failed, but no trim"]);
}

#[test]
fn an_ignored_hold_is_overtaken() {
    is_found(Bug::IgnoresHolds, Promise::Holds);
}

#[test]
fn one_nodes_clock_is_not_the_logs_time() {
    is_found(Bug::OwnClock, Promise::Time);
}

#[test]
fn a_stale_answer_misses_an_acknowledged_record() {
    is_found(Bug::StaleQuery, Promise::Queries);
}

#[test]
fn lost_credit_leaves_a_reader_waiting() {
    is_found(Bug::LosesCredit, Promise::Progress);
}

#[test]
fn a_task_that_restores_nothing_does_its_work_twice() {
    is_found(Bug::ForgetfulFence, Promise::ExactlyOnce);
}

#[test]
fn a_shuffle_that_swaps_slices_reorders_an_account() {
    is_found(Bug::SwapsSlices, Promise::InputOrder);
}

#[test]
fn a_weak_fence_makes_a_zombies_output_visible() {
    is_found(Bug::WeakFence, Promise::NoZombies);
}

#[test]
fn a_cut_by_position_alone_has_offsets_committed_for_rows_that_it_lacks() {
    let bug = Some(Bug::CutsThroughCommits);
    let trial = |seed| SeededRun { subject: Subject::Backup, bug, ..SeededRun::new(seed) };
    // About one seed in 150 shows it, and the search ends at the first. `backups.rs` has the scene as a script.
    let mut breaches = (0..2000).flat_map(|seed| trial(seed).run().breaches);
    assert!(breaches.any(|breach| breach.story.contains("is committed, not made")));
}
