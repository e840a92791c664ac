//! The operator takes nodes for lost that are running beyond a partition, or that come back later.

use tagline_log::{NodeId, Position};
use tagline_sim::{Shape, Stop, ms};

use super::{orders, save_once, start};
use crate::harness::{HOME, NODES, Stage};

const LOST: [NodeId; 2] = [NODES[0], NODES[1]];
const SURVIVOR: NodeId = NODES[2];
/// It holds no replica.
const BYSTANDER: NodeId = NODES[3];

/// The lost nodes are a majority, and still have a leader. Gives the one record that all replicas have.
fn partitioned() -> (Stage, Position) {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let shared = save_once(&mut stage);
    stage.run_for(ms(500));
    for (far, near) in LOST.into_iter().flat_map(|far| [(far, SURVIVOR), (far, BYSTANDER)]) {
        stage.cut(far, near);
        stage.cut(near, far);
    }
    save_once(&mut stage);
    (stage, shared)
}

#[test]
fn a_running_majority_halts_at_its_first_contact_and_none_of_its_history_gets_in() {
    let (mut stage, shared) = partitioned();
    let plan = stage.recover_without(&LOST);
    assert!(plan.may_lose_records() && plan.lost_nodes() == LOST.into());
    stage.run_for(ms(5000));
    assert!(LOST.iter().all(|&node| stage.node(node).is_some()));
    stage.heal();
    stage.run_for(ms(1100));
    assert!(LOST.iter().all(|&node| stage.is_given_up(node)));
    assert_eq!(orders(&mut stage), [shared]);

    start(&mut stage, &LOST);
    assert!(LOST.iter().all(|&node| stage.is_given_up(node)), "a restart has lifted the ban");
    LOST.into_iter().for_each(|node| stage.restart(node, |disk| disk.wipe()));
    stage.wait_for("three voters", |it| it.operator.is_content(it));
}

#[test]
fn a_lone_survivor_is_not_stopped_by_lost_nodes_that_name_its_earlier_process() {
    let (mut stage, shared) = partitioned();
    stage.stop(BYSTANDER, Stop::Kill);
    stage.restart(SURVIVOR, |_| {});
    stage.recover_without(&LOST);
    stage.run_for(ms(1000));
    stage.heal();
    stage.run_for(ms(3000));
    assert_eq!(orders(&mut stage), [shared]);
}

#[test]
fn one_message_from_a_node_that_holds_no_replica_is_enough() {
    let (mut stage, _) = partitioned();
    stage.recover_without(&LOST);
    stage.run_for(ms(3000));
    stage.mend(BYSTANDER, LOST[0]);
    stage.run_for(ms(1100));
    assert!(stage.is_given_up(LOST[0]));
}

#[test]
fn the_ban_outlasts_a_restart_of_every_node() {
    let (mut stage, _) = partitioned();
    stage.recover_without(&LOST);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    start(&mut stage, &NODES[..4]);
    assert!(LOST.iter().all(|&node| stage.is_given_up(node)));
}

#[test]
fn a_disk_that_the_kept_log_has_never_heard_of_is_banned_too() {
    let mut stage = Stage::group(5);
    let (survivor, replaced) = (NODES[4], NODES[3]);
    stage.run_for(ms(500));
    stage.isolate(survivor);
    stage.restart(replaced, |disk| disk.wipe());
    save_once(&mut stage);
    stage.wait_for("the new disk to count", |it| it.role(replaced) == tagline_log::Role::Follower);
    let disk = stage.node(replaced).unwrap().status().disk;
    let plan = stage.recover_without(&NODES[..4]);
    assert!(!plan.shards[0].lost.contains(&(replaced, Some(disk))));
    stage.heal();
    stage.run_for(ms(1100));
    assert!(stage.is_given_up(replaced));
}

#[test]
fn of_two_recoveries_on_either_side_of_a_partition_the_later_prevails() {
    let mut stage = Stage::group(3);
    let (shared, [first, second, third, ..]) = (save_once(&mut stage), NODES);
    stage.run_for(ms(500));
    stage.stop(second, Stop::PowerCut);
    stage.isolate(third);
    stage.recover_without(&[second, third]);
    stage.recover_without(&[first, second]);
    stage.heal();
    stage.run_for(ms(1100));
    assert!(stage.is_given_up(first));
    assert_eq!((stage.leader(HOME), orders(&mut stage)), (Some(third), vec![shared]));
}
