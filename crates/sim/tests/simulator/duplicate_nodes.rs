//! Two processes that run as one node never both count.

use tagline_log::{NodeId, Placement, ReadSpec, Role, ShardId};
use tagline_sim::{Bug, Fate, Shape, Stop, ms};
use tagline_store::{Disk, FileName};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const REPLACED: NodeId = NODES[2];

/// Freezes a node's machine, and starts the node on an empty one. Gives the old machine's name.
fn replace_frozen_node(stage: &mut Stage) -> NodeId {
    replace_frozen_node_on(stage, NewDisk::Empty)
}

#[derive(Clone, Copy, PartialEq)]
enum NewDisk {
    Empty,
    /// It has the old disk's id, so only the processes differ.
    Copy,
}

fn replace_frozen_node_on(stage: &mut Stage, new_disk: NewDisk) -> NodeId {
    stage.run_for(ms(100));
    stage.pause(REPLACED);
    stage.move_address(REPLACED);
    if new_disk == NewDisk::Copy {
        let old = stage.twin(REPLACED);
        stage.disk(REPLACED).restore(&stage.disk(old).snapshot());
    }
    stage.start(REPLACED).unwrap();
    stage.wait_for("the new node", |it| it.role(REPLACED) == Role::Follower);
    stage.twin(REPLACED)
}

fn separate(stage: &mut Stage, near: &[NodeId], far: &[NodeId]) {
    for (&one, &other) in near.iter().flat_map(|one| far.iter().map(move |other| (one, other))) {
        stage.cut(one, other);
        stage.cut(other, one);
    }
}

fn is_saved_soon(stage: &mut Stage, writer: Writer) -> bool {
    let record = stage.append(writer, ORDERS);
    stage.run_for(ms(5000));
    matches!(stage.fate(record), Fate::Saved(_))
}

/// Whether the leader and the old machine save a record while the other two are paused.
fn forms_a_majority_on_waking(
    stage: &mut Stage,
    new_disk: NewDisk,
    wake: impl FnOnce(&mut Stage, NodeId),
) -> bool {
    let writer = stage.writer(HOME);
    let old = replace_frozen_node_on(stage, new_disk);
    [NODES[1], REPLACED].into_iter().for_each(|node| stage.pause(node));
    stage.resume(old);
    wake(stage, old);
    is_saved_soon(stage, writer)
}

#[test]
fn a_machine_that_wakes_up_after_it_was_replaced_forms_no_majority() {
    for new_disk in [NewDisk::Empty, NewDisk::Copy] {
        let mut stage = Stage::group(3);
        assert!(!forms_a_majority_on_waking(&mut stage, new_disk, |_, _| {}));
        [NODES[1], REPLACED].into_iter().for_each(|node| stage.resume(node));
        stage.finish();
    }
}

#[test]
fn it_does_if_any_caller_is_believed() {
    let shape = Shape { nodes: 3, shards: 1, replicas: 3 };
    let mut stage = Stage::new(shape, Some(Bug::BelievesAnyCaller));
    assert!(forms_a_majority_on_waking(&mut stage, NewDisk::Copy, |_, _| {}));
}

#[test]
fn nor_does_it_if_it_takes_the_address_back() {
    let take_address = |stage: &mut Stage, _| stage.move_address(REPLACED);
    for new_disk in [NewDisk::Empty, NewDisk::Copy] {
        assert!(!forms_a_majority_on_waking(&mut Stage::group(3), new_disk, take_address));
    }
}

#[test]
fn a_peer_that_never_met_the_new_process_learns_of_it_from_the_others() {
    let (mut stage, [first, second, _, fourth, last]) = (Stage::group(5), NODES);
    stage.begin_move(&[last, first, second, REPLACED, fourth]);
    stage.wait_for("the last node to lead", |it| it.leader(HOME) == Some(last));
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    separate(&mut stage, &[last], &[REPLACED]);
    let old = replace_frozen_node(&mut stage);
    stage.resume(old);
    separate(&mut stage, &[old], &[first, second, fourth]);
    stage.wait_for("the last node to lead again", |it| it.leader(HOME) == Some(last));
    stage.save(writer, ORDERS);

    [first, second, REPLACED].into_iter().for_each(|node| stage.pause(node));
    assert!(!is_saved_soon(&mut stage, writer));
}

/// The new process acknowledges a record, and dies with the only other node that has it. Then the
/// old one wakes up and takes the address back. Gives whether the shard goes on without the record.
fn loses_a_record_after_restarting(mut stage: Stage, restarted: &[NodeId]) -> bool {
    let [first, laggard, ..] = NODES;
    let old = replace_frozen_node(&mut stage);
    restarted.iter().for_each(|&node| stage.restart(node, |_| {}));
    stage.wait_for("the first node to lead", |it| it.leader(HOME) == Some(first));
    stage.wait_for("the second to follow", |it| it.role(laggard) == Role::Follower);
    let writer = stage.writer(HOME);
    stage.isolate(laggard);
    let saved = stage.save(writer, ORDERS);

    [first, REPLACED].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.resume(old);
    stage.move_address(REPLACED);
    stage.heal();
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(8000));
    stage.leader(HOME).is_some() && !stage.seen(read).contains(&saved)
}

#[test]
fn a_peer_that_restarts_is_told_which_process_was_replaced() {
    assert!(!loses_a_record_after_restarting(Stage::group(3), &NODES[1..2]));
}

#[test]
fn a_replaced_process_that_all_peers_have_forgotten_polls_again_when_it_hears_of_its_successor() {
    assert!(!loses_a_record_after_restarting(Stage::group(3), &NODES[..2]));
}

#[test]
fn so_does_one_whose_clock_was_ahead_of_its_successors() {
    let mut stage = Stage::group(3);
    stage.set_clock(REPLACED, 3_600_000);
    stage.restart(REPLACED, |_| {});
    stage.wait_for("it to be back", |it| it.role(REPLACED) == Role::Follower);
    let is_lost = loses_a_record_after_restarting(stage, &NODES[..2]);
    assert!(!is_lost, "a record that the new process acknowledged is lost");
}

/// A node with a new disk polls the replaced process, which has the address again, and only then
/// the peers that know better. Gives whether the shard goes on without an acknowledged record.
fn counts_the_answer_of_a_replaced_process(restarted: &[NodeId]) -> bool {
    let (mut stage, [first, second, _, fourth, last]) = (Stage::group(5), NODES);
    let old = replace_frozen_node(&mut stage);
    restarted.iter().for_each(|&node| stage.restart(node, |_| {}));
    stage.wait_for("all to be back", |it| it.operator.is_content(it));
    stage.wait_for("the first node to lead", |it| it.leader(HOME) == Some(first));
    let writer = stage.writer(HOME);
    separate(&mut stage, &[first, second, REPLACED], &[fourth, last]);
    let saved = stage.save(writer, ORDERS);

    [first, second, REPLACED].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.run_for(ms(500));
    stage.resume(old);
    stage.move_address(REPLACED);
    stage.restart(first, |disk| disk.wipe());
    stage.run_for(ms(500));
    stage.heal();
    separate(&mut stage, &[REPLACED], &[fourth, last]);
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(8000));
    stage.leader(HOME).is_some() && !stage.seen(read).contains(&saved)
}

#[test]
fn an_answer_to_a_poll_no_longer_counts_once_its_sender_is_known_to_be_replaced() {
    assert!(!counts_the_answer_of_a_replaced_process(&[]));
}

#[test]
fn nor_does_it_once_its_sender_may_have_had_a_successor() {
    assert!(!counts_the_answer_of_a_replaced_process(&[NODES[0], NODES[1], NODES[3], NODES[4]]));
}

/// Only the last node met the process that ran before the clock was set back, and it tells of it late.
/// The folder has lost its list of processes.
#[test]
fn a_node_whose_clock_was_set_back_runs_on_when_it_hears_of_its_predecessor() {
    let (mut stage, [first, second, node, fourth, last]) = (Stage::group(5), NODES);
    let writer = stage.writer(HOME);
    separate(&mut stage, &[node, last], &[first, second, fourth]);
    stage.restart(node, |_| {});
    stage.run_for(ms(500));
    stage.stop(node, Stop::Kill);
    stage.run_for(ms(500));
    stage.heal();
    stage.isolate(last);
    stage.set_clock(node, -3_600_000);
    stage.disk(node).remove(FileName::Processes).unwrap();
    stage.start(node).unwrap();
    stage.wait_for("it to be back", |it| it.role(node) == Role::Follower);
    stage.run_for(ms(100));

    stage.heal();
    stage.run_for(ms(3000));
    stage.save(writer, ORDERS);
    assert_eq!(stage.coverage().count("exited"), 0);
    assert_eq!(stage.coverage().count("polling again"), 1);
    stage.finish();
}

/// A node's machine is cloned with its disk, and each of its peers can reach only one of the two.
#[test]
fn two_processes_on_copies_of_one_disk_do_not_both_found_a_new_shard() {
    let (mut stage, [first, second, ..], new) = (Stage::group(3), NODES, ShardId(1));
    stage.nodes().for_each(|node| stage.tell_of_unmade_shards(node));
    stage.run_for(ms(100));
    separate(&mut stage, &[first], &[second, REPLACED]);
    stage.move_address(REPLACED);
    let old = stage.twin(REPLACED);
    separate(&mut stage, &[old], &[second, REPLACED]);
    stage.disk(REPLACED).restore(&stage.disk(old).snapshot());
    stage.start(REPLACED).unwrap();
    stage.run_for(ms(1000));
    stage.tell_of_unmade_shards(REPLACED);
    stage.run_for(ms(100));
    let mut topology = stage.topology().clone();
    topology.shards.insert(new, Placement::new(NODES[..3].to_vec()));
    stage.announce(topology);
    [first, second, old, REPLACED].into_iter().for_each(|it| stage.offer_topology(it));
    stage.run_for(ms(8000));
    let leads = |machine| stage.node(machine).is_some_and(|it| it.leading().any(|it| it.0 == new));
    let sides = [[first, old], [second, REPLACED]].map(|side| side.into_iter().any(leads));
    assert_ne!(sides[0], sides[1], "exactly one side must lead the new shard");
}

/// The fourth node knew the third's first process. The other two have forgotten it by restarting.
#[test]
fn a_node_does_not_take_its_own_earlier_process_for_a_rival() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let [first, second, third, spare, _] = NODES;
    stage.move_to(&[third, first, spare]);
    stage.move_to(&[first, second, third]);
    stage.run_for(ms(1000));
    stage.isolate(spare);
    [first, second, third].into_iter().for_each(|node| stage.stop(node, Stop::Kill));
    stage.run_for(ms(100));
    [first, second, third].into_iter().for_each(|node| stage.start(node).unwrap());
    let writer = stage.writer(HOME);
    stage.run_for(ms(1000));

    stage.destroy(second);
    stage.heal();
    stage.begin_move(&[first, third, spare]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(3000));
    assert!(is_saved_soon(&mut stage, writer));
    stage.finish();
}
