//! A process that has crashed without a reboot needs only a majority, if its disk is the current one.

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tagline_log::{NodeId, ReadSpec, Role};
use tagline_sim::{Bug, Coverage, Shape, Stop, World, ms};
use tagline_store::{DiskSnapshot, MemoryDisk};

use crate::clean_stops::stop_process_cleanly;
use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const LEADER: NodeId = NODES[0];
const CRASHED: NodeId = NODES[1];
const LAGGARD: NodeId = NODES[2];
const PROVED: &str = "its disk has all that its last process synced";

fn crash(stage: &mut Stage, node: NodeId, harm: impl FnOnce(&MemoryDisk)) {
    stage.stop(node, Stop::Kill);
    harm(stage.disk(node));
    stage.start(node).unwrap();
}

/// Saves a record without the laggard, and then cuts the leader off.
fn save_and_lose_the_leader(stage: &mut Stage, writer: Writer) {
    stage.isolate(LAGGARD);
    stage.save(writer, ORDERS);
    stage.heal();
    stage.isolate(LEADER);
}

#[track_caller]
fn assert_waits(mut stage: Stage) {
    stage.run_for(ms(5000));
    assert_eq!(stage.role(CRASHED), Role::Returning);
    stage.finish();
}

/// Moves a node's address to its other machine, and starts it there on `disk`. Neither machine is rebooted.
fn change_machines(stage: &mut Stage, node: NodeId, disk: Option<&DiskSnapshot>) {
    stage.stop(node, Stop::Kill);
    stage.move_address(node);
    disk.into_iter().for_each(|disk| stage.disk(node).restore(disk));
    stage.start(node).unwrap();
}

#[test]
fn with_one_node_dead_the_others_crash_in_turn_again_and_again() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    save_and_lose_the_leader(&mut stage, writer);
    for node in [CRASHED, LAGGARD, LAGGARD, CRASHED] {
        // Each start is cut short at another point of its return.
        for running_ms in [0, 0, 20, 320, 350, 600] {
            crash(&mut stage, node, |_| {});
            stage.run_for(ms(running_ms));
        }
        stage.save(writer, ORDERS);
    }
    stage.finish();
}

#[test]
fn a_group_of_five_goes_on_after_any_restarts_that_leave_two_others_running() {
    for (dead, restarted) in [(&NODES[3..], &NODES[..1]), (&NODES[4..], &NODES[..2])] {
        let mut stage = Stage::group(5);
        let writer = stage.writer(HOME);
        dead.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
        stage.save(writer, ORDERS);
        restarted.iter().for_each(|&node| stage.prepare_to_stop(node));
        stage.run_for(ms(100));
        restarted.iter().for_each(|&node| crash(&mut stage, node, |_| {}));
        stage.save(writer, ORDERS);
        dead.iter().for_each(|&node| stage.start(node).unwrap());
        stage.finish();
    }
}

#[test]
fn it_does_not_wait_for_entries_that_only_a_returning_peer_has_reported() {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    stage.run_for(ms(100));
    stage.stop(NODES[4], Stop::PowerCut);
    stage.stop(CRASHED, Stop::Kill);
    stage.isolate(LEADER);
    stage.append(writer, ORDERS);
    stage.run_for(ms(100));
    stage.restart(LEADER, |_| {});
    stage.heal();
    stage.start(CRASHED).unwrap();
    stage.step_until(|it| it.coverage().count(PROVED) > 0);
    stage.stop(LEADER, Stop::PowerCut);
    stage.wait_for("a leader", |it| it.leader(HOME).is_some());
    [LEADER, NODES[4]].into_iter().for_each(|node| stage.start(node).unwrap());
    stage.finish();
}

#[test]
fn a_disk_that_is_rolled_back_or_emptied_waits_for_both_peers_at_every_start() {
    for harm in [MemoryDisk::restore, |disk: &MemoryDisk, _: &_| disk.wipe()] {
        let mut stage = Stage::group(3);
        let (writer, copy) = (stage.writer(HOME), stage.disk(CRASHED).snapshot());
        save_and_lose_the_leader(&mut stage, writer);
        crash(&mut stage, CRASHED, |disk| harm(disk, &copy));
        stage.run_for(ms(1000));
        crash(&mut stage, CRASHED, |_| {});
        assert_waits(stage);
    }
}

#[test]
fn an_old_disk_that_has_polled_both_peers_is_not_current_until_it_has_caught_up() {
    let mut stage = Stage::group(3);
    let (writer, copy) = (stage.writer(HOME), stage.disk(CRASHED).snapshot());
    stage.isolate(LAGGARD);
    stage.save(writer, ORDERS);
    stage.heal();
    stage.slow_link(LEADER, ms(50));
    stage.slow_disk(LAGGARD, ms(5000));
    stage.restart(CRASHED, |disk| disk.restore(&copy));
    stage.step_until(|it| it.role(CRASHED) != Role::Returning);
    stage.isolate(LEADER);
    stage.run_for(ms(1));
    crash(&mut stage, CRASHED, |_| {});
    stage.slow_disk(LAGGARD, ms(0));
    stage.slow_link(LEADER, ms(0));
    assert_waits(stage);
}

#[test]
fn a_note_is_void_once_the_node_has_run_on_another_machine() {
    for restarts_laggard in [false, true] {
        let mut stage = Stage::group(3);
        let writer = stage.writer(HOME);
        stage.stop(CRASHED, Stop::Kill);
        let copy = stage.disk(CRASHED).snapshot();
        change_machines(&mut stage, CRASHED, Some(&copy));
        stage.wait_for("it to return", |it| it.role(CRASHED) == Role::Follower);
        save_and_lose_the_leader(&mut stage, writer);
        if restarts_laggard {
            stage.stop(CRASHED, Stop::Kill);
            crash(&mut stage, LAGGARD, |_| {});
        }
        change_machines(&mut stage, CRASHED, None);
        stage.run_for(ms(1000));
        crash(&mut stage, CRASHED, |_| {});
        assert_waits(stage);
    }
}

/// Both peers have restarted, so nobody names the process on the other machine. Only the old leader has its record.
#[test]
fn a_peer_that_has_returned_by_its_own_note_counts_only_once_it_has_caught_up() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stop(CRASHED, Stop::Kill);
    let copy = stage.disk(CRASHED).snapshot();
    change_machines(&mut stage, CRASHED, Some(&copy));
    stage.wait_for("it to return", |it| it.role(CRASHED) == Role::Follower);
    stage.stop(LAGGARD, Stop::Kill);
    stage.save(writer, ORDERS);
    [LEADER, CRASHED].into_iter().for_each(|node| stage.stop(node, Stop::Kill));
    stage.run_for(ms(100));
    change_machines(&mut stage, CRASHED, None);
    stage.start(LEADER).unwrap();
    stage.run_for(ms(200));
    stage.stop(CRASHED, Stop::Kill);
    stage.start(LAGGARD).unwrap();
    stage.run_for(ms(150));
    stage.isolate(LEADER);
    stage.run_for(ms(500));
    assert_eq!(stage.coverage().count(PROVED), 1);
    stage.start(CRASHED).unwrap();
    assert_waits(stage);
}

#[test]
fn a_note_is_void_if_it_was_restored_with_its_machine() {
    let begin = || {
        let mut stage = Stage::group(3);
        (stage.writer(HOME), stage)
    };
    let ((writer, mut stage), (_, snapshot)) = (begin(), begin());
    stage.cut(LEADER, LAGGARD);
    stage.run_for(ms(3000));
    save_and_lose_the_leader(&mut stage, writer);
    stage.restore_with_memory(CRASHED, snapshot.into_world());
    crash(&mut stage, CRASHED, |_| {});
    assert_waits(stage);
}

/// Otherwise the witness would later show its record to an incarnation on an old disk.
#[test]
fn after_a_clean_stop_a_note_does_not_replace_the_witnesses_answer() {
    let mut stage = Stage::group(3);
    stop_process_cleanly(&mut stage, CRASHED);
    stage.isolate(LEADER);
    stage.start(CRASHED).unwrap();
    assert_waits(stage);
}

#[test]
fn a_note_shows_that_a_witness_has_missed_a_recovery() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stop(LAGGARD, Stop::Kill);
    stop_process_cleanly(&mut stage, CRASHED);
    stage.isolate(LEADER);
    let copy = stage.disk(CRASHED).snapshot();
    [LAGGARD, CRASHED].into_iter().for_each(|node| stage.start(node).unwrap());
    stage.recover_without(&[LEADER]);
    stage.save(writer, ORDERS);
    stage.stop(CRASHED, Stop::Kill);
    stage.isolate(LAGGARD);
    stage.run_for(ms(100));
    stage.mend(LEADER, CRASHED);
    stage.mend(CRASHED, LEADER);
    crash(&mut stage, CRASHED, |disk| disk.restore(&copy));
    stage.run_for(ms(3000));
    assert_eq!(stage.role(CRASHED), Role::Returning);
}

/// The node is moved and recovered without the old leader, which `silence` keeps away. It then starts on its old machine.
fn is_old_note_believed_after_a_recovery(silence: fn(&mut Stage)) -> bool {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stop(CRASHED, Stop::Kill);
    stage.run_for(ms(100));
    silence(&mut stage);
    let copy = stage.disk(CRASHED).snapshot();
    change_machines(&mut stage, CRASHED, Some(&copy));
    stage.recover_without(&[LEADER]);
    stage.save(writer, ORDERS);
    [CRASHED, LAGGARD].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.run_for(ms(100));
    stage.heal();
    stage.resume(LEADER);
    change_machines(&mut stage, CRASHED, None);
    stage.run_for(ms(3000));
    stage.role(CRASHED) != Role::Returning
}

#[test]
fn a_peer_that_has_been_frozen_since_may_have_missed_a_recovery() {
    assert!(!is_old_note_believed_after_a_recovery(|stage| {
        stage.isolate(LEADER);
        stage.pause(LEADER);
    }));
}

#[test]
#[should_panic(expected = "it goes on without the recovered shard's records")]
fn known_issue_a_note_on_an_old_machine_is_believed_beside_a_node_that_a_recovery_has_given_up() {
    let is_believed = is_old_note_believed_after_a_recovery(|stage| stage.isolate(LEADER));
    assert!(!is_believed, "it goes on without the recovered shard's records");
}

#[test]
fn a_peer_that_was_frozen_before_the_crash_still_counts() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.stop(LEADER, Stop::PowerCut);
    stage.pause(LAGGARD);
    stage.run_for(ms(5000));
    stage.resume(LAGGARD);
    stage.save(writer, ORDERS);
    stage.run_for(ms(1000));
    crash(&mut stage, CRASHED, |_| {});
    stage.save(writer, ORDERS);
}

#[test]
fn processes_that_peers_have_named_are_no_news_after_a_crash() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.restart(CRASHED, MemoryDisk::wipe);
    stage.wait_for("it to return", |it| it.role(CRASHED) == Role::Follower);
    save_and_lose_the_leader(&mut stage, writer);
    crash(&mut stage, CRASHED, |_| {});
    stage.save(writer, ORDERS);
    assert_eq!(stage.node(CRASHED).unwrap().status().other_processes, 0);
    stage.finish();
}

/// Any node may crash, stop or be cut off. One of them also changes machines, and gets any disk that it has had.
fn run(replicas: u32, seed: u64) -> Coverage {
    let shape = Shape { nodes: replicas, shards: 1, replicas };
    let mut stage = Stage::around(World::new(shape, seed));
    stage.wait_for("a leader", |it| it.operator.is_content(it));
    let (mut rng, mut copies) = (SmallRng::seed_from_u64(seed), Vec::new());
    let mut has_moved = false;
    for _ in 0..40 {
        let others = || NODES[..replicas as usize].iter().copied().filter(|&it| it != CRASHED);
        let node = others().chain([CRASHED]).choose(&mut rng).unwrap();
        stage.heal();
        for node in others().sample(&mut rng, replicas as usize / 2) {
            if rng.random_bool(0.7) {
                stage.isolate(node);
            }
        }
        copies.push(stage.disk(CRASHED).snapshot());
        let copy = copies.iter().rev().take(3).choose(&mut rng).unwrap();
        match rng.random_range(0..12) {
            0..2 => crash(&mut stage, node, |_| {}),
            2..5 => crash(&mut stage, CRASHED, |disk| disk.restore(copy)),
            5 => stage.restart(node, |_| {}),
            6 => {
                stage.prepare_to_stop(node);
                stage.run_for(ms(50));
                crash(&mut stage, node, |_| {});
            }
            9 => others().for_each(|node| crash(&mut stage, node, |_| {})),
            7..9 => {
                let takes_copy = !std::mem::replace(&mut has_moved, true) || rng.random();
                change_machines(&mut stage, CRASHED, Some(copy).filter(|_| takes_copy));
            }
            _ => {}
        }
        stage.run_for(ms(rng.random_range(0..1200)));
        let first = stage.leader(HOME).unwrap_or(node);
        let producer = stage.user_at(first);
        stage.client(producer).publish(&[((ORDERS, 1, 20), None)]);
        stage.run_for(ms(rng.random_range(0..100)));
        stage.kill(producer);
    }
    let coverage = stage.coverage().clone();
    stage.finish();
    coverage
}

#[test]
fn no_order_of_crashes_rollbacks_and_changes_of_machine_loses_a_record() {
    let seeds = std::env::var("CRASH_NOTES_SEEDS").map_or(60, |it| it.parse().unwrap());
    let mut coverage = Coverage::default();
    for seed in 0..seeds {
        println!("seed {seed}");
        coverage.merge(&run(if seed % 3 == 2 { 5 } else { 3 }, seed));
    }
    println!("{} replicas returned by their notes", coverage.count(PROVED));
    assert!(coverage.count(PROVED) > 0, "{coverage}");
}

#[test]
fn a_record_is_lost_if_notes_are_not_kept_up_to_date() {
    let shape = Shape { nodes: 3, shards: 1, replicas: 3 };
    let mut stage = Stage::new(shape, Some(Bug::LazyCrashNotes));
    let writer = stage.writer(HOME);
    stage.wait_for("its last note", |it| it.now() > ms(550));
    let copy = stage.disk(CRASHED).snapshot();
    stage.isolate(LAGGARD);
    let saved = stage.save(writer, ORDERS);
    stage.stop(LEADER, Stop::PowerCut);
    stage.heal();
    crash(&mut stage, CRASHED, |disk| disk.restore(&copy));
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(5000));
    assert!(stage.leader(HOME).is_some() && !stage.seen(read).contains(&saved));
}
