//! After all nodes are restored from a backup, a disk of the history that this undid is kept out.

use tagline_log::{Command, NodeId, Role, Stamp, WriterId, WriterSpec};
use tagline_sim::{Shape, Stop, ms};
use tagline_store::{DiskSnapshot, MemoryDisk};

use crate::harness::{HOME, NODES, ORDERS, Stage};

const OLD: NodeId = NODES[1];

/// Backs all nodes up, lets `undone` happen, and restores them. Gives the disk that `node` had then.
fn restore_after(stage: &mut Stage, node: NodeId, undone: impl FnOnce(&mut Stage)) -> DiskSnapshot {
    let backup = Vec::from_iter(stage.nodes().map(|node| (node, stage.disk(node).snapshot())));
    let (history, version) = (std::mem::take(&mut stage.history), stage.topology().version);
    undone(stage);
    let disk = stage.disk(node).snapshot();
    stage.history = history;
    stage.undo_topologies_after(version);
    stage.nodes().for_each(|node| stage.stop(node, Stop::Kill));
    for (node, disk) in backup {
        stage.disk(node).restore(&disk);
        stage.start(node).unwrap();
        stage.offer_topology(node);
    }
    disk
}

fn write_in_several_terms(stage: &mut Stage, terms: u32) {
    let writer = stage.writer(HOME);
    for _ in 0..terms {
        let leader = stage.leader(HOME).unwrap();
        stage.restart(leader, |_| {});
        stage.save(writer, ORDERS);
    }
    stage.run_for(ms(1000));
    stage.kill(writer.user);
}

#[test]
fn an_undone_log_is_refused_and_kept_whether_its_terms_are_later_or_earlier() {
    for (undone_terms, kept_terms) in [(1, 0), (5, 0), (1, 5)] {
        let mut stage = Stage::group(3);
        let disk = restore_after(&mut stage, OLD, |it| write_in_several_terms(it, undone_terms));
        write_in_several_terms(&mut stage, kept_terms);
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);

        stage.restart(OLD, |it| it.restore(&disk));
        for _ in 0..2 {
            stage.run_for(ms(2000));
            assert!(stage.plan_recovery().is_empty(), "a recovery would let it in");
            stage.run_for(ms(2000));
            let replica = stage.replica(OLD, HOME).unwrap();
            assert_eq!(replica.role, Role::Returning);
            assert_eq!(replica.conflicts_with, [NODES[0], NODES[2]]);
            stage.save(writer, ORDERS);
            stage.restart(OLD, |_| {});
        }
        stage.restart(OLD, MemoryDisk::wipe);
        stage.finish();
    }
}

#[test]
fn an_undone_topology_does_not_spread_and_its_node_stops_rather_than_delete_a_replica() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let added = NODES[3];
    let disk = restore_after(&mut stage, added, |it| it.move_to(&[NODES[0], NODES[1], added]));
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);

    stage.restart(added, |it| it.restore(&disk));
    stage.run_for(ms(2000));
    assert!(NODES[..3].iter().all(|&it| stage.node(it).unwrap().topology() == stage.topology()));
    stage.offer_topology(added);
    stage.run_for(ms(100));
    assert!(stage.node(added).is_none());
    stage.restart(added, MemoryDisk::wipe);
    stage.finish();
}

#[test]
fn slices_that_were_being_copied_in_the_undone_history_are_never_served() {
    let mut stage = Stage::group(3);
    let disk = restore_after(&mut stage, OLD, |stage| {
        let writer = stage.writer(HOME);
        (0..400).for_each(|_| _ = stage.save(writer, ORDERS));
        stage.kill(writer.user);
        stage.restart(OLD, MemoryDisk::wipe);
        stage.step_until(|it| it.node(OLD).unwrap().status().written_bytes > 20_000);
        stage.run_for(ms(3));
        assert_eq!(stage.replica(OLD, HOME).unwrap().applied, 0);
    });
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);

    stage.restart(OLD, |it| it.restore(&disk));
    stage.wait_for("it to be copied anew", |it| it.replica(OLD, HOME).unwrap().mends == 1);
    // The audit takes a replica that has been mended for a sign of a bug.
    stage.wait_for("it to catch up", |it| it.role(OLD) == Role::Follower);
    stage.restart(OLD, |_| {});
    stage.finish();
}

#[test]
fn a_leader_that_has_yet_to_apply_its_log_after_a_power_cut_does_not_say_that_it_was_rolled_back() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    let milestone = stage.replica(NODES[0], HOME).unwrap().last_applied;
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    for node in stage.nodes() {
        stage.start(node).unwrap();
        stage.tell_milestone(node, HOME, milestone);
    }
    stage.step_until(|it| {
        let replicas = Vec::from_iter(it.nodes().filter_map(|node| it.replica(node, HOME)));
        assert!(replicas.iter().all(|it| !it.is_rolled_back), "that is a false alarm");
        replicas.iter().all(|it| it.applied > milestone.end.index)
    });
    stage.save(writer, ORDERS);
    stage.finish();
}

#[test]
fn one_that_lacks_its_milestone_says_so_and_saves_nothing_until_it_is_recovered() {
    let mut stage = Stage::group(3);
    let mut milestone = None;
    restore_after(&mut stage, OLD, |it| {
        write_in_several_terms(it, 1);
        milestone = Some(it.replica(OLD, HOME).unwrap().last_applied);
    });
    stage.nodes().for_each(|node| stage.tell_milestone(node, HOME, milestone.unwrap()));
    let user = stage.user();
    stage.client(user).open(WriterSpec { id: WriterId(0), home: HOME, claim: 0, reserved: false });
    // Calls reach each new leader while it still waits for the first entry of its term.
    stage.nodes().for_each(|node| stage.slow_disk(node, ms(60)));
    for _ in 0..5 {
        stage.run_for(ms(2000));
        stage.leader(HOME).into_iter().for_each(|leader| stage.step_down(leader));
    }
    stage.run_for(ms(3000));
    let leader = stage.leader(HOME).unwrap();
    assert!(stage.replica(leader, HOME).unwrap().is_rolled_back);
    assert!(!stage.client(user).is_settled(), "it has served a call");
    assert!(stage.recover().may_lose_records());
    stage.wait_for("a fence", |it| it.client(user).is_settled());
}

#[test]
#[should_panic(expected = "the shard goes on without an acknowledged record")]
fn known_issue_a_shard_that_is_rolled_back_no_further_than_its_milestone_does_not_notice() {
    let mut stage = Stage::group(3);
    let milestone = stage.replica(NODES[0], HOME).unwrap().last_applied;
    stage.run_for(ms(100));
    restore_after(&mut stage, OLD, |stage| {
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        stage.kill(writer.user);
    });
    stage.nodes().for_each(|node| stage.tell_milestone(node, HOME, milestone));
    stage.run_for(ms(3000));
    let leader = stage.replica(stage.leader(HOME).unwrap(), HOME).unwrap();
    assert!(leader.is_rolled_back, "the shard goes on without an acknowledged record");
}

#[test]
#[should_panic(expected = "the undone records are back")]
fn known_issue_a_later_disk_that_starts_together_with_the_restored_nodes_wins() {
    let mut stage = Stage::group(3);
    let disk = restore_after(&mut stage, OLD, |it| write_in_several_terms(it, 2));
    stage.restart(OLD, |it| it.restore(&disk));
    stage.run_for(ms(3000));
    let records = stage.replica(NODES[0], HOME).unwrap().counters.records;
    assert!(records == 0, "the undone records are back");
}

#[test]
fn slices_of_the_undone_history_are_not_handed_to_a_peer_that_is_catching_up() {
    let mut stage = Stage::group(5);
    let disk = restore_after(&mut stage, OLD, |stage| {
        let writer = stage.writer(HOME);
        write_in_several_terms(stage, 1);
        (0..400).for_each(|_| _ = stage.save(writer, ORDERS));
        stage.kill(writer.user);
        stage.restart(OLD, MemoryDisk::wipe);
        stage.step_until(|it| it.node(OLD).unwrap().status().written_bytes > 20_000);
        stage.run_for(ms(3));
        assert_eq!(stage.replica(OLD, HOME).unwrap().applied, 0);
    });
    let writer = stage.writer(HOME);
    (0..200).for_each(|_| _ = stage.save(writer, ORDERS));

    stage.restart(OLD, |it| it.restore(&disk));
    stage.run_for(ms(2000));
    for node in [NODES[2], OLD] {
        stage.restart(node, MemoryDisk::wipe);
        stage.run_for(ms(3000));
    }
    stage.finish();
}

/// An empty replica cannot tell that a log in its poll is undone, so for a while it waits for that one.
#[test]
fn the_end_of_an_undone_log_is_not_handed_on_as_one_that_a_copier_must_reach() {
    let (mut stage, [_, source, undone, fourth, fifth]) = (Stage::group(5), NODES);
    let disk = restore_after(&mut stage, undone, |it| write_in_several_terms(it, 5));
    let writer = stage.writer(HOME);
    (0..400).for_each(|_| _ = stage.save(writer, ORDERS));
    let end = stage.replica(NODES[0], HOME).unwrap().applied;
    let has_copied = |it: &Stage, node| it.replica(node, HOME).unwrap().applied >= end;

    stage.stop(undone, Stop::Kill);
    stage.restart(source, MemoryDisk::wipe);
    stage.step_until(|it| it.role(source) != Role::Returning);
    // It is still copying when it polls again. The polls after that get too few answers to end.
    stage.slow_disk(source, ms(200));
    stage.restart(undone, |it| it.restore(&disk));
    stage.run_for(ms(800));
    stage.slow_disk(source, ms(0));
    [fourth, fifth].into_iter().for_each(|node| stage.cut(node, source));
    stage.wait_for("the first copy", |it| has_copied(it, source));
    assert_eq!(stage.role(source), Role::CatchingUp);

    stage.restart(undone, MemoryDisk::wipe);
    stage.wait_for("the second copy", |it| has_copied(it, undone));
    stage.finish();
}

fn trim_orders(stage: &mut Stage) {
    let user = stage.user();
    stage.client(user).call(HOME, Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    while !stage.client(user).is_settled() {
        stage.step();
    }
    stage.kill(user);
}

/// Brings back a disk whose log has only what both histories share, and checks every replica's slices.
fn finish_with(mut stage: Stage, disk: &DiskSnapshot) {
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.restart(OLD, |it| it.restore(disk));
    stage.wait_for("it to catch up", |it| it.role(OLD) == Role::Follower);
    // The audit takes a replica that has been mended for a sign of a bug.
    stage.run_for(ms(2000));
    stage.restart(OLD, |_| {});
    stage.finish();
}

#[test]
fn a_full_disk_does_not_keep_an_undone_trim_that_it_took_from_its_leader() {
    let mut stage = Stage::group(3);
    stage.disk(OLD).set_capacity(400 << 10);
    let writer = stage.writer(HOME);
    let applied = |it: &Stage, node| it.replica(node, HOME).unwrap().applied;
    while applied(&stage, NODES[0]) < applied(&stage, OLD) + 500 {
        stage.save(writer, ORDERS);
    }
    stage.kill(writer.user);
    let disk = restore_after(&mut stage, OLD, |stage| {
        let used_bytes = stage.disk(OLD).used_bytes();
        trim_orders(stage);
        // With the first room that it gains it could catch up, and its log would be undone too.
        stage.step_until(|it| it.disk(OLD).used_bytes() < used_bytes);
        stage.isolate(OLD);
        stage.step_until(|it| it.disk(OLD).used_bytes() < used_bytes * 3 / 4);
        stage.stop(OLD, Stop::PowerCut);
        stage.heal();
        stage.disk(OLD).set_capacity(u64::MAX / 2);
    });
    finish_with(stage, &disk);
}

#[test]
fn a_copy_does_not_keep_the_holes_that_an_undone_trim_of_its_source_left() {
    let (mut stage, [leader, _, source, ..]) = (Stage::group(3), NODES);
    // An empty disk would be enrolled by an entry of the undone history, and be kept out for that.
    let nearly_empty = stage.disk(OLD).snapshot();
    let writer = stage.writer(HOME);
    (0..400).for_each(|_| _ = stage.save(writer, ORDERS));
    stage.kill(writer.user);
    stage.run_for(ms(100));
    let disk = restore_after(&mut stage, OLD, |stage| {
        stage.restart(OLD, |it| it.restore(&nearly_empty));
        stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 0);
        stage.isolate(OLD);
        trim_orders(stage);
        stage.run_for(ms(100));
        stage.heal();
        stage.cut(leader, OLD);
        stage.wait_for("the copy", |it| it.replica(OLD, HOME).unwrap().applied > 0);
        assert!(
            stage.replica(OLD, HOME).unwrap().applied
                < stage.replica(source, HOME).unwrap().applied
        );
        stage.run_for(ms(50));
        stage.stop(OLD, Stop::PowerCut);
        stage.heal();
    });
    finish_with(stage, &disk);
}
