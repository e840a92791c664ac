//! `--force-join` and `tagline clock accept` give up no more than the operator meant.

use tagline_control::startup::{Answers, Startup, Step};
use tagline_control::status::check_clocks_agree;
use tagline_log::store::{FolderState, Store};
use tagline_log::{ClockNotice, Introduction, NodeId, Placement, ShardId, WriterId, WriterSpec};
use tagline_sim::{Shape, Stop, World, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage};

/// What these running nodes would tell one that starts.
fn answers_of(stage: &Stage, nodes: &[NodeId]) -> Answers {
    let answer = |&node: &NodeId| {
        let owner = Store::inspect(stage.disk(node)).unwrap().owner().unwrap().clone();
        let folder = FolderState::Used(owner, stage.node(node).unwrap().topology().clone());
        (node.to_string(), Introduction { node, folder, is_running: true })
    };
    nodes.iter().map(answer).collect()
}

/// Starts `node` on an empty folder, as a real one would that has had these answers.
fn join(stage: &mut Stage, node: NodeId, answers: &Answers, force_join: bool) {
    let (address, seeds) = (node.to_string(), answers.keys().cloned().collect());
    let startup = Startup { node, address, name: None, id: None, genesis: None, seeds, force_join };
    stage.disk(node).wipe();
    match startup.decide(&FolderState::Empty, answers, 0) {
        Step::Start(_, topology) => stage.start_as(node, topology, false).unwrap(),
        Step::Rejoin(_, topology) => stage.start_as(node, Some(topology), true).unwrap(),
        other => panic!("{other:?}"),
    }
}

/// Only `unmounted` have the last record. After a power cut they boot before their disks are
/// mounted, and hear only the nodes that are up `early`.
fn boot_unmounted(mut stage: Stage, unmounted: [NodeId; 2], early: &Answers, force_join: bool) {
    let writer = stage.writer(HOME);
    let replicas = stage.topology().shards[&HOME].replicas.clone();
    replicas.into_iter().filter(|it| !unmounted.contains(it)).for_each(|it| stage.isolate(it));
    stage.save(writer, ORDERS);
    stage.kill(writer.user);
    let running = Vec::from_iter(stage.nodes().filter(|&it| stage.node(it).is_some()));
    running.into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    let disks = unmounted.map(|node| (node, stage.disk(node).snapshot()));
    stage.heal();
    unmounted.into_iter().for_each(|node| join(&mut stage, node, early, force_join));
    stage.nodes().filter(|it| !unmounted.contains(it)).for_each(|it| stage.start(it).unwrap());
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(5000));
    assert_eq!(stage.leader(HOME), None, "the shard goes on without an acknowledged record");
    for (node, real) in disks {
        stage.restart(node, |disk| disk.restore(&real));
    }
    stage.finish();
}

fn five_nodes() -> Stage {
    Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None)
}

#[test]
fn a_force_join_that_is_left_in_the_options_gives_up_nothing_while_most_nodes_answer() {
    let stage = five_nodes();
    let early = answers_of(&stage, &NODES[2..]);
    boot_unmounted(stage, [NODES[0], NODES[1]], &early, true);
}

#[test]
#[should_panic(expected = "the shard goes on without an acknowledged record")]
fn known_issue_a_force_join_that_is_left_in_the_options_acts_again_while_few_nodes_answer() {
    let stage = five_nodes();
    let early = answers_of(&stage, &NODES[2..3]);
    boot_unmounted(stage, [NODES[0], NODES[1]], &early, true);
}

/// Node 1 dies, and nodes 4 and 5 are added to take the place of it and of node 2. Also gives
/// what node 1 would say if it came back.
fn after_a_replacement() -> (Stage, Answers) {
    let mut founders = five_nodes().topology().clone();
    let all = founders.nodes.clone();
    let mut stage = Stage::around(World::with_topology(founders.clone(), 1));
    founders.nodes.retain(|node, _| NODES[..3].contains(node));
    stage.announce(founders.clone());
    NODES[..3].iter().for_each(|&node| stage.offer_topology(node));
    stage.run_for(ms(2000));
    let stale = answers_of(&stage, &NODES[..1]);
    stage.stop(NODES[0], Stop::Kill);

    founders.nodes = all;
    stage.announce(founders);
    stage.begin_move(&[NODES[3], NODES[4], NODES[2]]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.wait_for("the move", |it| it.leader(HOME) == Some(NODES[3]));
    stage.run_for(ms(5000));
    (stage, stale)
}

#[test]
fn two_replacements_that_boot_unmounted_stop_their_shard() {
    let (stage, mut early) = after_a_replacement();
    early.extend(answers_of(&stage, &NODES[1..3]));
    boot_unmounted(stage, [NODES[3], NODES[4]], &early, false);
}

#[test]
fn they_stop_it_too_if_only_the_replaced_machine_answers() {
    let (stage, stale) = after_a_replacement();
    boot_unmounted(stage, [NODES[3], NODES[4]], &stale, false);
}

/// The shard was added on nodes 3 to 5 after node 1 had died. Its founders may rightly be empty.
#[test]
#[should_panic(expected = "the shard goes on without an acknowledged record")]
fn known_issue_two_founders_take_themselves_for_new_if_only_the_replaced_machine_answers() {
    let mut topology = five_nodes().topology().clone();
    topology.shards.insert(HOME, Placement::new(vec![NODES[3], NODES[4], NODES[2]]));
    let mut stage = Stage::around(World::with_topology(topology, 1));
    stage.wait_for("a leader", |it| it.leader(HOME) == Some(NODES[3]));
    let mut stale = answers_of(&stage, &NODES[..1]);
    for answer in stale.values_mut() {
        let FolderState::Used(_, old) = &mut answer.folder else { unreachable!() };
        old.nodes.retain(|node, _| NODES[..3].contains(node));
        old.shards.clear();
        old.version = 0;
    }
    boot_unmounted(stage, [NODES[3], NODES[4]], &stale, false);
}

/// All disks but node 5's are lost for good, and the other nodes are forced, one after the other.
fn forced_after_losing_four_disks() -> Stage {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 5, replicas: 3 }, None);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.start(NODES[4]).unwrap();
    let mut up = vec![NODES[4]];
    for &node in &NODES[..4] {
        let answers = answers_of(&stage, &up);
        join(&mut stage, node, &answers, true);
        stage.run_for(ms(500));
        up.push(node);
    }
    stage.run_for(ms(10_000));
    stage
}

/// The shards that node 5 has a copy of, and that have no leader.
fn stopped_shards(stage: &Stage) -> Vec<ShardId> {
    let left = stage.topology().shards.iter().filter(|(_, it)| it.replicas.contains(&NODES[4]));
    left.map(|(&shard, _)| shard).filter(|&shard| stage.leader(shard).is_none()).collect()
}

#[test]
#[should_panic(expected = "a forced join does not go on with what is left")]
fn known_issue_a_shard_stays_stopped_although_every_empty_node_was_forced() {
    let stopped = stopped_shards(&forced_after_losing_four_disks());
    assert!(stopped.is_empty(), "a forced join does not go on with what is left: {stopped:?}");
}

#[test]
fn a_vouch_goes_on_where_a_forced_join_has_not() {
    let mut stage = forced_after_losing_four_disks();
    NODES[..4].iter().for_each(|&node| stage.vouch(node));
    stage.wait_for("the shards to go on", |it| stopped_shards(it).is_empty());
}

#[test]
fn idle_shards_agree_on_right_clocks_however_long_after_an_outage() {
    for outage_ms in [3 * 3_600_000, 8 * 86_400_000] {
        let mut stage = Stage::new(Shape { nodes: 5, shards: 4, replicas: 3 }, None);
        stage.run_for(ms(3000));
        stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
        for node in stage.nodes() {
            stage.set_clock(node, outage_ms);
            stage.start(node).unwrap();
            stage.run_for(ms(40_000));
        }
        stage.run_for(ms(330_000));
        // This renews one shard's reading, while the others stay idle.
        stage.writer(HOME);
        let doubts = Vec::from_iter(stage.topology().shards.keys().map(|&shard| {
            let led = stage.replica(stage.leader(shard).unwrap(), shard).unwrap();
            match led.clock_notice {
                Some(ClockNotice::CatchingUp(skew)) => (shard, skew),
                _ => (shard, led.clock_skew.unwrap()),
            }
        }));
        assert_eq!(check_clocks_agree(&doubts), Ok(()));
    }
}

#[test]
fn a_forced_join_does_not_override_a_milestone() {
    let mut stage = five_nodes();
    let writer = stage.writer(HOME);
    stage.isolate(NODES[2]);
    stage.save(writer, ORDERS);
    stage.kill(writer.user);
    let milestone = stage.replica(NODES[0], HOME).unwrap().last_applied;
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    stage.start(NODES[2]).unwrap();
    stage.tell_milestone(NODES[2], HOME, milestone);
    let early = answers_of(&stage, &NODES[2..3]);
    for &node in &NODES[..2] {
        join(&mut stage, node, &early, true);
        stage.tell_milestone(node, HOME, milestone);
    }
    let user = stage.user();
    stage.client(user).open(WriterSpec { id: WriterId(7), home: HOME, claim: 0, reserved: false });
    stage.run_for(ms(5000));
    assert!(stage.replica(stage.leader(HOME).unwrap(), HOME).unwrap().is_rolled_back);
    assert!(!stage.client(user).is_settled(), "it has served a call");
}

/// The cluster was off for eight days. `status` shows that figure, "on shard 0 and 1 more".
#[test]
fn accepting_one_shards_right_clocks_does_not_accept_anothers_wrong_ones() {
    const DAY_MS: i64 = 86_400_000;
    let (other, theirs) = (ShardId(1), [4, 5, 6].map(NodeId));
    let mut topology = World::new(Shape { nodes: 6, shards: 2, replicas: 3 }, 1).topology().clone();
    topology.shards.insert(HOME, Placement::new(NODES[..3].to_vec()));
    topology.shards.insert(other, Placement::new(theirs.to_vec()));
    let mut stage = Stage::around(World::with_topology(topology, 1));
    stage.run_for(ms(3000));
    for node in stage.nodes() {
        stage.stop(node, Stop::PowerCut);
        stage.set_clock(node, if theirs.contains(&node) { 365 * DAY_MS } else { 8 * DAY_MS });
        stage.start(node).unwrap();
    }
    let skew = |stage: &Stage, shard| stage.replica(stage.leader(shard)?, shard)?.clock_skew;
    let accept = |stage: &mut Stage| {
        stage.run_for(ms(3000));
        let doubts = [HOME, other].map(|shard| (shard, skew(stage, shard).unwrap()));
        if check_clocks_agree(&doubts).is_ok() {
            stage.accept_clocks_from_now_on();
        }
        stage.run_for(ms(3000));
    };
    accept(&mut stage);
    assert!(skew(&stage, other).is_some(), "a time that is a year ahead was accepted");

    theirs.into_iter().for_each(|node| stage.set_clock(node, 8 * DAY_MS + 30_000));
    accept(&mut stage);
    assert_eq!([HOME, other].map(|shard| skew(&stage, shard)), [None, None]);
}
