//! All nodes' clocks are wrong at once. That must not age a record, or log one at a wrong time.

use tagline_log::{Answer, ClockSkew, NodeId, Query, ReadSpec, Slice, Stamp};
use tagline_sim::{Fate, Shape, Stop, ms};

use crate::clean_stops::stop_cleanly;
use crate::disk_ids::add_shard;
use crate::harness::{HOME, NODES, ORDERS, Stage};

const DAY_MS: i64 = 86_400_000;
const FAR_OFF_MS: [i64; 4] = [8 * DAY_MS, 365 * DAY_MS, -8 * DAY_MS, -365 * DAY_MS];

impl Stage {
    fn set_clocks(&mut self, error_ms: i64) {
        NODES[..3].iter().for_each(|&node| self.set_clock(node, error_ms));
        self.run_for(ms(500));
    }

    fn reboot_all(&mut self, error_ms: i64) {
        NODES[..3].iter().for_each(|&node| self.stop(node, Stop::PowerCut));
        self.set_clocks(error_ms);
        NODES[..3].iter().for_each(|&node| self.start(node).unwrap());
        self.wait_for("the cluster to recover", |stage| stage.operator.is_content(stage));
        self.run_for(ms(500));
    }

    /// The time at which a producer's record is logged, unless it is refused.
    fn produce(&mut self) -> Option<i64> {
        let producer = self.user();
        let record = self.client(producer).publish(&[((ORDERS, 1, 20), None)])[0];
        match self.outcome(record) {
            Fate::Published(at) => Some(at.logged_ms as i64),
            Fate::Refused => None,
            other => panic!("{other:?}"),
        }
    }

    fn skew(&self) -> Option<ClockSkew> {
        self.replica(self.leader(HOME).unwrap(), HOME).unwrap().clock_skew
    }

    fn ask_home(&mut self, query: Query) -> Answer {
        let user = self.user();
        let call = self.client(user).call(HOME, query);
        self.wait_for("the answer", |stage| stage.client(user).is_settled());
        match &self.history.borrow()[call].answer {
            Some((_, Ok(answer))) => answer.clone(),
            other => panic!("{other:?}"),
        }
    }

    fn older_than(&mut self, age_ms: u64) -> Stamp {
        match self.ask_home(Query::OlderThan(age_ms)) {
            Answer::Aged(stamp) => stamp,
            other => panic!("{other:?}"),
        }
    }

    /// How far the logged time and the wall clocks were ahead of the steady time, at each record.
    fn leads_in_minutes(&mut self, records: usize) -> Vec<[u32; 2]> {
        let read = self.read(ReadSpec::new([ORDERS]));
        self.wait_for("the records", |it| it.history.borrow()[read].slices().count() == records);
        let leads = |it: &Slice| [it.mark.lead.logged_s(), it.mark.lead.wall_ahead_s()];
        self.history.borrow()[read].slices().map(|it| leads(it).map(|s| s.div_ceil(60))).collect()
    }

    #[track_caller]
    fn assert_nothing_has_aged(&mut self) {
        let lifetime_ms = self.now().as_millis() as u64;
        assert_eq!(self.older_than(lifetime_ms), Stamp::ZERO);
    }
}

#[test]
fn producers_are_refused_while_all_clocks_are_far_off_and_no_longer() {
    for go_wrong in [Stage::set_clocks, Stage::reboot_all] {
        for error_ms in FAR_OFF_MS {
            let mut stage = Stage::group(3);
            let writer = stage.writer(HOME);
            let first = stage.save(writer, ORDERS);
            go_wrong(&mut stage, error_ms);
            assert!(stage.skew().is_some(), "an idle shard notices too");
            stage.run_for(ms(13_000));
            assert_eq!(stage.produce(), None);
            stage.save(writer, ORDERS);
            stage.assert_nothing_has_aged();

            stage.set_clocks(0);
            assert_eq!(stage.skew(), None);
            assert!(stage.produce().is_some());
            let last = stage.save(writer, ORDERS);
            assert!(last.stamp < first.stamp.plus(60_000_000_000), "stamps were dragged ahead");
            // This checks that every record was logged at the true time.
            stage.finish();
        }
    }
}

#[test]
fn clocks_that_an_operator_accepts_set_the_logged_time_and_age_nothing() {
    for go_wrong in [Stage::set_clocks, Stage::reboot_all] {
        for error_ms in FAR_OFF_MS {
            let mut stage = Stage::group(3);
            let before_ms = stage.produce().unwrap();
            go_wrong(&mut stage, error_ms);
            assert_eq!(stage.produce(), None);
            stage.accept_clocks_from_now_on();
            stage.wait_for("the clocks to be accepted", |stage| stage.skew().is_none());
            let after_ms = stage.produce().unwrap();
            assert!((0..60_000).contains(&(after_ms - before_ms - error_ms)));
            stage.assert_nothing_has_aged();
            stage.history.borrow_mut().clocks_were_wild = true;
            stage.finish();
        }
    }
}

#[test]
fn a_short_outage_or_a_small_step_needs_no_operator_and_ages_nothing() {
    let mut stage = Stage::group(3);
    let before_ms = stage.produce().unwrap();
    stage.reboot_all(DAY_MS / 2);
    assert!(stage.produce().unwrap() > before_ms + DAY_MS / 2);
    for step_ms in [20 * 60_000, 0] {
        stage.set_clocks(DAY_MS / 2 + step_ms);
        assert!(stage.produce().is_some());
    }
    stage.assert_nothing_has_aged();
    stage.history.borrow_mut().clocks_were_wild = true;
    stage.finish();
}

#[test]
fn records_go_on_ageing_across_a_restart_and_whatever_the_clocks_show() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let old = stage.save(writer, ORDERS);
    for error_ms in [0, -365 * DAY_MS] {
        stage.reboot_all(error_ms);
        for _ in 0..6 {
            stage.run_for(ms(1000));
            stage.assert_nothing_has_aged();
        }
    }
    let young = stage.save(writer, ORDERS);
    assert!((old.stamp..young.stamp).contains(&stage.older_than(10_000)));
    stage.set_clocks(0);
    stage.finish();
}

#[test]
fn a_long_idle_time_is_not_taken_for_an_outage() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let old = stage.save(writer, ORDERS);
    stage.run_for(ms(130_000));
    stage.reboot_all(0);
    assert!(stage.older_than(55_000) >= old.stamp);
    stage.finish();
}

#[test]
fn a_jump_of_the_leaders_monotonic_clock_ages_nothing_even_if_its_wall_clock_goes_along() {
    for (replicas, wall_error_ms) in [(1, 0), (3, 0), (3, 8 * DAY_MS)] {
        let mut stage = Stage::group(replicas);
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        stage.run_for(ms(1000));
        stage.save(writer, ORDERS);
        let leader = stage.leader(HOME).unwrap();
        stage.jump_monotonic_clock(leader, ms(8 * DAY_MS as u64));
        stage.set_clock(leader, wall_error_ms);
        for _ in 0..3 {
            assert!(stage.produce().is_some());
            stage.assert_nothing_has_aged();
            stage.run_for(ms(6000));
        }
        stage.finish();
    }
}

/// A shard with a record, whose first `jumping` nodes, counted from its leader, then jump both clocks.
fn after_a_jump_of_both_clocks(replicas: usize, jumping: usize, by_ms: i64) -> (Stage, Stamp) {
    let mut stage = Stage::group(replicas as _);
    let writer = stage.writer(HOME);
    let old = stage.save(writer, ORDERS);
    stage.run_for(ms(1000));
    stage.save(writer, ORDERS);
    let mut nodes = NODES[..replicas].to_vec();
    nodes.sort_by_key(|&node| Some(node) != stage.leader(HOME));
    for &node in &nodes[..jumping] {
        stage.jump_monotonic_clock(node, ms(by_ms as u64));
        stage.set_clock(node, by_ms);
    }
    stage.run_for(ms(3000));
    (stage, old.stamp)
}

/// The checkers are left out, since by their time the clocks are wrong.
#[test]
fn a_jump_of_both_clocks_on_most_nodes_ages_no_record_and_an_idle_time_after_it_does() {
    for (replicas, jumping) in [(1, 1), (3, 2), (3, 3)] {
        for by_ms in [8 * DAY_MS, 30_000] {
            let (mut stage, old) = after_a_jump_of_both_clocks(replicas, jumping, by_ms);
            let logged_ms = stage.produce().expect("producers need no operator");
            stage.assert_nothing_has_aged();
            stage.run_for(ms(70_000));
            stage.assert_nothing_has_aged();
            assert!(stage.older_than(55_000) >= old, "an idle shard's records do not age");
            assert!(stage.produce().unwrap() > logged_ms);
        }
    }
}

/// Groups' offsets and idle producers age by the uptime.
#[test]
fn a_jump_of_both_clocks_on_most_nodes_adds_no_uptime_and_an_idle_time_after_it_does() {
    for (replicas, jumping) in [(1, 1), (3, 2), (3, 3)] {
        let (mut stage, _) = after_a_jump_of_both_clocks(replicas, jumping, 8 * DAY_MS);
        stage.run_for(ms(70_000));
        let Answer::Uptime(uptime_ms) = stage.ask_home(Query::Uptime) else { panic!("no uptime") };
        assert!((55_000..=stage.now().as_millis() as u64).contains(&uptime_ms), "{uptime_ms}");
    }
}

#[test]
fn a_jump_of_both_clocks_on_most_nodes_is_noted_in_later_records_as_a_leap() {
    for (replicas, jumping) in [(1, 1), (3, 2), (3, 3)] {
        let (mut stage, _) = after_a_jump_of_both_clocks(replicas, jumping, 25 * 60_000);
        stage.produce().unwrap();
        assert_eq!(stage.leads_in_minutes(3), [[0, 0], [0, 0], [25, 25]]);
    }
}

/// A leap of the wall clock counts once the monotonic clock has made it too. The shard's time then
/// passes that of the clock, and is set back by an operator who has yet to be shown any of that.
#[test]
fn clocks_may_be_accepted_while_a_leap_of_the_logged_time_waits_for_a_slow_disk() {
    for wait_ms in [100, 1200, 2200] {
        let mut stage = Stage::group(1);
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        for error_ms in [-DAY_MS / 4, DAY_MS / 2] {
            stage.set_clock(NODES[0], error_ms);
            stage.run_for(ms(500));
        }
        stage.slow_disk(NODES[0], ms(2500));
        stage.jump_monotonic_clock(NODES[0], ms(DAY_MS as u64));
        let record = stage.append(writer, ORDERS);
        stage.run_for(ms(wait_ms));
        stage.slow_disk(NODES[0], ms(0));
        stage.accept_clocks_from_now_on();
        stage.outcome(record);
        stage.wait_for("the clocks to be accepted", |stage| stage.skew().is_none());
        stage.save(writer, ORDERS);
        stage.history.borrow_mut().clocks_were_wild = true;
        stage.finish();
    }
}

/// The same without a jump of the monotonic clock: after a boot, a step ahead passes for an outage.
#[test]
fn clocks_may_be_accepted_while_an_outage_that_was_believed_waits_for_a_slow_disk() {
    let mut stage = Stage::group(1);
    stage.produce().unwrap();
    stage.set_clock(NODES[0], -DAY_MS / 4);
    stage.restart(NODES[0], |_| {});
    let writer = stage.writer(HOME);
    stage.slow_disk(NODES[0], ms(500));
    stage.set_clock(NODES[0], DAY_MS / 4);
    let record = stage.append(writer, ORDERS);
    stage.run_for(ms(100));
    stage.set_clock(NODES[0], -DAY_MS / 4);
    stage.slow_disk(NODES[0], ms(0));
    stage.accept_clocks_from_now_on();
    stage.outcome(record);
    stage.wait_for("the clocks to be accepted", |stage| stage.skew().is_none());
    stage.save(writer, ORDERS);
    stage.history.borrow_mut().clocks_were_wild = true;
    stage.finish();
}

#[test]
fn a_leap_at_a_boot_is_noted_in_each_record_for_good() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    for error_ms in [25 * 60_000, 0] {
        stage.reboot_all(error_ms);
        stage.produce().unwrap();
        stage.save(writer, ORDERS);
    }
    stage.reboot_all(0);
    assert_eq!(stage.leads_in_minutes(5), [[0, 0], [25, 25], [25, 25], [25, 0], [25, 0]]);
    stage.history.borrow_mut().clocks_were_wild = true;
    stage.finish();
}

#[test]
#[should_panic(expected = "producers wait for an operator")]
fn known_issue_producers_are_refused_after_an_outage_of_over_a_day() {
    let mut stage = Stage::group(3);
    stage.produce().unwrap();
    stage.reboot_all(2 * DAY_MS);
    stage.run_for(ms(13_000));
    assert!(stage.produce().is_some(), "producers wait for an operator");
}

/// The third node is down, and the others have restarted, so they no longer remember its clock.
fn two_of_three_clocks() -> Stage {
    let mut stage = Stage::group(3);
    stage.stop(NODES[2], Stop::PowerCut);
    for &node in &NODES[..2] {
        stop_cleanly(&mut stage, node);
        stage.start(node).unwrap();
        stage.run_for(ms(3000));
    }
    stage
}

#[test]
fn a_clock_that_is_seconds_slow_outweighs_one_that_is_hours_fast() {
    let mut stage = two_of_three_clocks();
    let (before_ms, leader) = (stage.produce().unwrap(), stage.leader(HOME).unwrap());
    stage.set_clock(NODES[0], 7 * 3_600_000);
    stage.set_clock(NODES[1], -5000);
    stage.step_down(leader);
    stage.wait_for("another to lead", |it| it.leader(HOME).is_some_and(|next| next != leader));
    assert!(stage.produce().is_some_and(|logged_ms| logged_ms - before_ms < 60_000));
}

#[test]
fn a_new_shard_does_not_take_its_time_from_one_slow_clock_while_a_founder_is_down() {
    for slow in &NODES[..2] {
        let mut stage = two_of_three_clocks();
        stage.set_clock(*slow, -DAY_MS);
        stage.wait_for("a leader", |it| it.leader(HOME).is_some());
        let shard = add_shard(&mut stage, &NODES[..3], &NODES[..2]);
        stage.wait_for("the new shard's leader", |it| it.leader(shard).is_some());
        stage.run_for(ms(1000));

        stage.start(NODES[2]).unwrap();
        stage.run_for(ms(15_000));
        let leader = stage.leader(shard).unwrap();
        assert_eq!(stage.replica(leader, shard).unwrap().clock_skew, None);
    }
}

#[test]
fn one_wrong_clock_does_not_set_the_time_of_a_shard_whose_founders_hold_no_other() {
    let founders = [4, 5, 6].map(NodeId);
    for (wrong, error_ms) in [(0, -DAY_MS), (1, -DAY_MS), (0, DAY_MS)] {
        let mut stage = Stage::new(Shape { nodes: 6, shards: 1, replicas: 3 }, None);
        stage.set_clock(founders[wrong], error_ms);
        stage.run_for(ms(1000));
        stage.stop(founders[2], Stop::PowerCut);
        let shard = add_shard(&mut stage, &founders, &founders[..2]);
        stage.wait_for("the new shard's leader", |it| it.leader(shard).is_some());
        stage.run_for(ms(1000));

        stage.start(founders[2]).unwrap();
        stage.run_for(ms(15_000));
        let leader = stage.leader(shard).unwrap();
        assert_eq!(stage.replica(leader, shard).unwrap().clock_skew, None);
    }
}

#[test]
fn clocks_that_are_only_a_little_ahead_at_a_boot_are_not_believed_at_once() {
    let mut stage = Stage::group(3);
    stage.produce().unwrap();
    stage.reboot_all(100_000);
    stage.produce().unwrap();
    assert_eq!(stage.leads_in_minutes(2), [[0, 0], [2, 2]]);
}

#[test]
fn a_dead_peer_and_one_slow_clock_do_not_hold_the_time_back_after_a_pause() {
    const PAUSE_MS: i64 = 2 * 3_600_000;
    let mut stage = Stage::group(3);
    let before_ms = stage.produce().unwrap();
    stage.stop(NODES[2], Stop::PowerCut);
    for (node, error_ms) in [(NODES[0], 0), (NODES[1], -DAY_MS)] {
        stage.set_clock(node, PAUSE_MS + error_ms);
        stage.jump_monotonic_clock(node, ms(PAUSE_MS as u64));
    }
    stage.run_for(ms(15_000));
    assert!(stage.produce().is_some_and(|logged_ms| logged_ms > before_ms + PAUSE_MS));
}
