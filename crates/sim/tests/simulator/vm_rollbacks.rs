//! A virtual machine that is restored with its memory is told so by a peer that has heard it since.

use tagline_log::{NodeId, Position, ReadSpec, WriterId, WriterSpec};
use tagline_sim::{Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const LEADER: NodeId = NODES[0];
const FOLLOWER: NodeId = NODES[1];
const THIRD: NodeId = NODES[2];

/// Two equal runs, of which the second stays behind as the snapshot.
fn run_and_snapshot(prepare: fn(&mut Stage)) -> (Stage, Writer, Stage) {
    let begin = || {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        prepare(&mut stage);
        stage.wait_for("the moment of the snapshot", |it| it.now() > ms(1000));
        (stage, writer)
    };
    let ((stage, writer), (snapshot, _)) = (begin(), begin());
    (stage, writer, snapshot)
}

fn save_for_a_second(stage: &mut Stage, writer: Writer) -> Position {
    for _ in 0..10 {
        stage.save(writer, ORDERS);
        stage.run_for(ms(100));
    }
    stage.save(writer, ORDERS)
}

fn goes_on_without(stage: &mut Stage, saved: Position) -> bool {
    stage.heal();
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(8000));
    stage.leader(HOME).is_some() && !stage.seen(read).contains(&saved)
}

#[test]
fn a_restored_follower_that_has_met_its_leader_elects_no_laggard_however_long_it_ran_before() {
    for alone_ms in [0, 5000] {
        let (mut stage, writer, snapshot) = run_and_snapshot(|it| it.isolate(THIRD));
        let saved = save_for_a_second(&mut stage, writer);
        stage.isolate(FOLLOWER);
        stage.restore_with_memory(FOLLOWER, snapshot.into_world());
        stage.run_for(ms(alone_ms));
        stage.mend(LEADER, FOLLOWER);
        stage.mend(FOLLOWER, LEADER);
        stage.run_for(ms(1000));

        stage.stop(LEADER, Stop::PowerCut);
        assert!(!goes_on_without(&mut stage, saved), "an acknowledged record is lost");
        stage.start(LEADER).unwrap();
        stage.finish();
    }
}

#[test]
fn a_follower_that_is_restored_from_the_same_snapshot_twice_is_told_so_twice() {
    let (mut stage, writer, first) = run_and_snapshot(|it| it.isolate(THIRD));
    let (.., second) = run_and_snapshot(|it| it.isolate(THIRD));
    save_for_a_second(&mut stage, writer);
    stage.restore_with_memory(FOLLOWER, first.into_world());
    stage.heal();
    stage.run_for(ms(2000));
    stage.isolate(THIRD);
    let saved = save_for_a_second(&mut stage, writer);
    stage.restore_with_memory(FOLLOWER, second.into_world());
    stage.run_for(ms(1000));
    assert_eq!(stage.coverage().count("gone back in time"), 2);

    stage.stop(LEADER, Stop::PowerCut);
    assert!(!goes_on_without(&mut stage, saved), "an acknowledged record is lost");
    stage.start(LEADER).unwrap();
    stage.finish();
}

#[test]
fn a_restored_leader_does_not_pass_new_entries_off_as_those_that_it_has_forgotten() {
    let (mut stage, writer, snapshot) = run_and_snapshot(|_| {});
    save_for_a_second(&mut stage, writer);
    stage.kill(writer.user);
    stage.isolate(LEADER);
    stage.restore_with_memory(LEADER, snapshot.into_world());
    let user = stage.user();
    for id in 100..130 {
        let spec = WriterSpec { id: WriterId(id), home: HOME, claim: 0, reserved: false };
        stage.client(user).open(spec);
        stage.run_for(ms(2));
    }
    stage.heal();
    stage.run_for(ms(5000));
    let counters = |node| stage.replica(node, HOME).unwrap().counters;
    assert_eq!(counters(LEADER), counters(FOLLOWER), "the replicas have applied different entries");
    stage.wait_for("the cluster to recover", |it| it.operator.is_content(it));
    // The audit takes a replica that has been mended for a sign of a bug.
    stage.restart(LEADER, |_| {});
    stage.finish();
}

#[test]
fn a_machine_whose_clock_was_restored_too_is_told_so_by_a_peer_that_has_heard_nothing_since() {
    let (mut stage, writer, snapshot) = run_and_snapshot(|it| it.isolate(THIRD));
    let saved = stage.save(writer, ORDERS);
    stage.stop(LEADER, Stop::PowerCut);
    stage.run_for(ms(5000));
    stage.restore_with_memory_and_clock(FOLLOWER, snapshot.into_world());
    assert!(!goes_on_without(&mut stage, saved), "an acknowledged record is lost");
    stage.start(LEADER).unwrap();
    stage.finish();
}

/// A snapshot that is restored before the machine has done anything more is just a suspension.
#[test]
fn a_leader_whose_machine_stood_still_with_entries_in_flight_is_not_copied_anew() {
    let begin = || {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        save_for_a_second(&mut stage, writer);
        stage.slow_link(LEADER, ms(50));
        stage.append(writer, ORDERS);
        stage.run_for(ms(70));
        (stage, writer)
    };
    let ((mut stage, writer), (snapshot, _)) = (begin(), begin());
    stage.pause(LEADER);
    stage.slow_link(LEADER, ms(0));
    stage.isolate(LEADER);
    stage.run_for(ms(5000));
    stage.restore_with_memory_and_clock(LEADER, snapshot.into_world());
    stage.resume(LEADER);
    stage.heal();
    save_for_a_second(&mut stage, writer);
    stage.run_for(ms(2000));
    assert_eq!(stage.coverage().count("gone back in time"), 1);
    assert_eq!(stage.coverage().count("discarding entries"), 1);
    stage.finish();
}

/// The hypervisor has moved the monotonic clock on. To the two that are left, this is just as if the restored node had
/// only been paused.
#[test]
#[should_panic(expected = "a record that the restored node had acknowledged is lost")]
fn known_issue_a_restored_machine_is_not_noticed_if_all_who_heard_it_since_are_gone() {
    let (mut stage, writer, snapshot) = run_and_snapshot(|it| it.isolate(THIRD));
    let saved = stage.save(writer, ORDERS);
    stage.stop(LEADER, Stop::PowerCut);
    stage.restore_with_memory(FOLLOWER, snapshot.into_world());
    let is_lost = goes_on_without(&mut stage, saved);
    assert!(!is_lost, "a record that the restored node had acknowledged is lost");
}
