//! A replica that stopped cleanly returns beside a dead peer, and P6 holds whatever its disk is.

use tagline_log::{NodeId, Role};
use tagline_sim::{Fate, Shape, Stop, ms};
use tagline_store::MemoryDisk;

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

/// Node 1 leads, so it is the witness of node 2.
const WITNESS: NodeId = NODES[0];
const STOPPED: NodeId = NODES[1];
const THIRD: NodeId = NODES[2];

/// Stops a node and reboots its machine, so that only its witness knows how it ended.
pub fn stop_cleanly(stage: &mut Stage, node: NodeId) {
    stop_process_cleanly(stage, node);
    stage.reboot(node);
}

pub fn stop_process_cleanly(stage: &mut Stage, node: NodeId) {
    stage.step_down(node);
    stage.wait_for("another to lead", |it| it.leader(HOME).is_some_and(|leader| leader != node));
    stage.run_for(ms(200));
    stage.prepare_to_stop(node);
    stage.run_for(ms(100));
    assert_eq!(stage.replica(node, HOME).unwrap().waiting_for, []);
    stage.stop(node, Stop::Kill);
}

/// Has the two others save a record that the witness lacks. It then reaches only the stopped node.
fn save_without_the_witness(stage: &mut Stage, writer: Writer) {
    stage.isolate(WITNESS);
    stage.save(writer, ORDERS);
    stage.isolate(THIRD);
    stage.stop(STOPPED, Stop::PowerCut);
    stage.mend(WITNESS, STOPPED);
    stage.mend(STOPPED, WITNESS);
}

#[test]
fn with_one_node_dead_the_others_are_restarted_in_turn_again_and_again() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stop(THIRD, Stop::PowerCut);
    for node in [STOPPED, WITNESS, WITNESS, STOPPED] {
        stop_cleanly(&mut stage, node);
        stage.run_for(ms(2000));
        stage.start(node).unwrap();
        stage.save(writer, ORDERS);
    }
    stage.start(THIRD).unwrap();
    stage.finish();
}

#[test]
fn if_it_comes_back_empty_it_waits_for_the_third_whose_folder_may_be_empty_too() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.isolate(THIRD);
    stage.save(writer, ORDERS);
    stop_cleanly(&mut stage, STOPPED);
    stage.restart(STOPPED, MemoryDisk::wipe);
    stage.run_for(ms(3000));
    assert_eq!(stage.role(STOPPED), Role::Returning);
    stage.heal();
    stage.save(writer, ORDERS);
    stage.finish();
}

#[test]
fn a_witness_does_not_let_two_folders_whose_disks_are_not_mounted_acknowledge_a_record() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stop_cleanly(&mut stage, STOPPED);
    stage.stop(THIRD, Stop::PowerCut);
    let disks = [STOPPED, THIRD].map(|node| (node, stage.disk(node).snapshot()));
    for (node, _) in &disks {
        stage.restart(*node, MemoryDisk::wipe);
        stage.run_for(ms(2000));
    }
    stage.isolate(WITNESS);
    stage.append(writer, ORDERS);
    stage.run_for(ms(5000));
    for (node, real) in disks {
        stage.restart(node, |disk| disk.restore(&real));
    }
    stage.finish();
}

#[test]
fn on_an_old_disk_it_does_not_help_a_witness_that_lacks_a_record_to_lead() {
    let mut stage = Stage::group(3);
    let (writer, backup) = (stage.writer(HOME), stage.disk(STOPPED).snapshot());
    stage.isolate(WITNESS);
    stage.save(writer, ORDERS);
    stage.stop(THIRD, Stop::Kill);
    stage.mend(WITNESS, STOPPED);
    // It hears the witness, and so picks it, but can pass no entry on.
    stage.run_for(ms(1000));
    stage.prepare_to_stop(STOPPED);
    stage.run_for(ms(5));
    stage.mend(STOPPED, WITNESS);
    stage.run_for(ms(100));
    assert_eq!(stage.replica(STOPPED, HOME).unwrap().waiting_for, []);

    stage.restart(STOPPED, |disk| disk.restore(&backup));
    stage.run_for(ms(3000));
    assert_eq!(stage.role(STOPPED), Role::CatchingUp);
    assert_eq!(stage.leader(HOME), None);
    stage.start(THIRD).unwrap();
    stage.finish();
}

#[test]
fn a_copy_of_the_folder_from_the_stop_is_not_believed_after_another_life() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stop_cleanly(&mut stage, STOPPED);
    let copy = stage.disk(STOPPED).snapshot();
    stage.start(STOPPED).unwrap();
    stage.wait_for("it to return", |it| it.role(STOPPED) == Role::Follower);
    save_without_the_witness(&mut stage, writer);
    stage.restart(STOPPED, |disk| disk.restore(&copy));
    stage.run_for(ms(3000));
    assert_eq!(stage.role(STOPPED), Role::Returning);
    stage.finish();
}

#[test]
fn a_record_that_arrives_after_the_next_life_has_run_is_refused() {
    // The network turns slow at each moment of the exchange in turn.
    for quarter_ms in 0..60 {
        let mut stage = Stage::group(3);
        let (writer, copy) = (stage.writer(HOME), stage.disk(STOPPED).snapshot());
        stage.prepare_to_stop(STOPPED);
        stage.run_for(ms(quarter_ms) / 4);
        let usual = std::mem::replace(&mut stage.weather.latency, ms(4000));
        stage.run_for(ms(20));
        stage.weather.latency = usual;
        stage.restart(STOPPED, |_| {});
        stage.wait_for("it to return", |it| it.role(STOPPED) == Role::Follower);
        save_without_the_witness(&mut stage, writer);
        stage.run_for(ms(4000));
        stage.restart(STOPPED, |disk| disk.restore(&copy));
        stage.run_for(ms(1000));
        assert_eq!(stage.role(STOPPED), Role::Returning);
    }
}

#[test]
fn only_one_peer_is_a_witness_since_the_other_may_miss_the_next_life() {
    let mut stage = Stage::group(3);
    stop_cleanly(&mut stage, STOPPED);
    stage.isolate(WITNESS);
    stage.start(STOPPED).unwrap();
    stage.run_for(ms(3000));
    assert_eq!(stage.role(STOPPED), Role::Returning);
    stage.finish();
}

/// Stops a replica at the start of a move, and starts it once the witness has had so many voters.
fn waits_after_a_change_to(voter_counts: &[usize]) {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    stage.begin_move(&[WITNESS, STOPPED, NODES[3]]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.step_until(|it| it.replica(NODES[3], HOME).is_some_and(|it| it.role != Role::Returning));
    stage.prepare_to_stop(STOPPED);
    stage.run_for(ms(100));
    assert_eq!(stage.role(STOPPED), Role::Returning);
    assert_eq!(stage.replica(STOPPED, HOME).unwrap().waiting_for, []);
    stage.stop(STOPPED, Stop::Kill);
    stage.reboot(STOPPED);
    for &count in voter_counts {
        stage.step_until(|it| it.replica(WITNESS, HOME).unwrap().voters.len() == count);
    }
    stage.isolate(THIRD);
    // The witness proposes to end the move only if the newcomer has said that it is whole.
    stage.run_for(ms(30));
    stage.isolate(NODES[3]);
    stage.run_for(ms(200));
    assert_eq!(Some(&stage.replica(WITNESS, HOME).unwrap().voters.len()), voter_counts.last());
    stage.start(STOPPED).unwrap();
    stage.run_for(ms(3000));
    assert_eq!(stage.role(STOPPED), Role::Returning);
    stage.finish();
}

#[test]
fn a_change_of_voters_while_it_is_stopped_voids_the_record() {
    waits_after_a_change_to(&[4, 3]);
}

#[test]
fn so_does_one_that_the_witness_has_stored_and_not_yet_seen_commit() {
    waits_after_a_change_to(&[4]);
}

#[test]
fn it_acknowledges_nothing_after_its_record_and_returns_if_it_is_not_stopped_after_all() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.isolate(THIRD);
    stage.prepare_to_stop(STOPPED);
    stage.run_for(ms(10));
    let record = stage.append(writer, ORDERS);
    stage.run_for(ms(3000));
    assert_eq!(stage.fate(record), Fate::Unknown);
    assert!(matches!(stage.outcome(record), Fate::Saved(_)));
    stage.finish();
}

/// The shard is recovered without the witness, and the stopped node saves a record with the third. It is
/// then restored from a copy of its folder, and reaches only the witness, whose record is stale.
#[test]
fn a_witness_that_a_recovery_has_given_up_cannot_undo_what_the_recovered_shard_saved() {
    for (is_frozen, was_third_dead) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        if was_third_dead {
            stage.stop(THIRD, Stop::Kill);
        }
        stop_cleanly(&mut stage, STOPPED);
        stage.isolate(WITNESS);
        if is_frozen {
            stage.pause(WITNESS);
        }
        if was_third_dead {
            stage.start(THIRD).unwrap();
        }
        let copy = stage.disk(STOPPED).snapshot();
        stage.start(STOPPED).unwrap();
        stage.recover_without(&[WITNESS]);
        stage.save(writer, ORDERS);

        stage.stop(STOPPED, Stop::PowerCut);
        stage.isolate(THIRD);
        stage.run_for(ms(100));
        stage.mend(WITNESS, STOPPED);
        stage.mend(STOPPED, WITNESS);
        stage.resume(WITNESS);
        stage.restart(STOPPED, |disk| disk.restore(&copy));
        stage.run_for(ms(3000));
        // In one scene this is, to the witness, a restart beside a dead peer. The plan warns of that.
        let is_believed = stage.role(STOPPED) != Role::Returning;
        assert_eq!(is_believed, was_third_dead && !is_frozen, "the stale record");
        stage.heal();
        stage.run_for(ms(1100));
        assert!(stage.is_given_up(WITNESS));
        for node in [WITNESS, STOPPED] {
            stage.restart(node, MemoryDisk::wipe);
        }
        assert_eq!(stage.recover().shards[0].source.node, THIRD);
        stage.finish();
    }
}

#[test]
#[should_panic(expected = "a record that the recovered shard saved is missing")]
fn known_issue_a_rolled_back_node_believes_a_witness_that_a_recovery_has_given_up() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stop(THIRD, Stop::Kill);
    stop_cleanly(&mut stage, STOPPED);
    stage.isolate(WITNESS);
    stage.start(THIRD).unwrap();
    let copy = stage.disk(STOPPED).snapshot();
    stage.start(STOPPED).unwrap();
    stage.recover_without(&[WITNESS]);
    let saved = stage.save(writer, ORDERS);
    stage.kill(writer.user);

    stage.stop(STOPPED, Stop::PowerCut);
    stage.isolate(THIRD);
    stage.run_for(ms(100));
    stage.mend(WITNESS, STOPPED);
    stage.mend(STOPPED, WITNESS);
    stage.restart(STOPPED, |disk| disk.restore(&copy));
    stage.run_for(ms(3000));
    let writer = stage.writer(HOME);
    let last = stage.save(writer, ORDERS);
    let read = stage.read(tagline_log::ReadSpec::new([ORDERS]));
    stage.wait_for("the last record", |it| it.seen(read).contains(&last));
    assert!(
        stage.seen(read).contains(&saved),
        "a record that the recovered shard saved is missing"
    );
}

#[test]
fn the_record_outlasts_a_third_replica_that_is_killed_during_the_stop() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stop_cleanly(&mut stage, STOPPED);
    stage.stop(THIRD, Stop::Kill);
    stage.run_for(ms(5000));
    stage.start(STOPPED).unwrap();
    stage.save(writer, ORDERS);
    stage.start(THIRD).unwrap();
    stage.finish();
}
