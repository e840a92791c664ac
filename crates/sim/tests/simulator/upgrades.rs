//! Rolling upgrades: there is a way back until the finish, and after it no old build meets anything new.

use tagline_log::{FORMAT, NodeId};
use tagline_node::StartError;
use tagline_sim::{Coverage, SeededRun, Shape, Stop, Subject, World, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage};

fn old_group() -> Stage {
    let mut stage =
        Stage::around(World::before_upgrade(Shape { nodes: 3, shards: 1, replicas: 3 }, 1, None));
    stage.wait_for("a leader", |it| it.operator.is_content(it));
    stage
}

fn restart_with(stage: &mut Stage, node: NodeId, is_new: bool) {
    stage.install(node, is_new);
    stage.restart(node, |_| {});
    stage.wait_for("the node to be back", |it| it.operator.is_content(it));
}

fn has_switched(stage: &Stage, node: NodeId) -> bool {
    stage.replica(node, HOME).is_some_and(|it| it.format == FORMAT)
}

#[test]
fn old_builds_go_on_from_all_that_new_ones_stored_before_the_finish() {
    let mut stage = old_group();
    for is_new in [true, false] {
        for &node in &NODES[..3] {
            restart_with(&mut stage, node, is_new);
            let writer = stage.writer(HOME);
            stage.save(writer, ORDERS);
            assert_eq!(
                stage.replica(node, HOME).map(|it| (it.format, it.mends)),
                Some((FORMAT - 1, 0))
            );
        }
    }
    stage.finish();
}

/// Only the leader is told of the finish, so the others learn of it with the entries that follow.
#[test]
fn after_a_crash_at_any_step_of_the_switch_an_old_build_refuses_the_folder_or_finds_nothing_new() {
    let (mut refusals, mut starts) = (0, 0);
    for steps in 0.. {
        let mut stage = old_group();
        NODES[..3].iter().for_each(|&node| restart_with(&mut stage, node, true));
        let writer = stage.writer(HOME);
        stage.finish_upgrade();
        stage.offer_topology(NODES[0]);
        stage.append(writer, ORDERS);
        (0..steps).for_each(|_| stage.step());
        let is_over = NODES[..3].iter().all(|&node| has_switched(&stage, node));

        for &node in &NODES[..3] {
            stage.stop(node, Stop::PowerCut);
            stage.install(node, false);
            match stage.start_with(node, None) {
                Ok(()) => starts += 1,
                Err(StartError::Outdated(_)) => refusals += 1,
                Err(other) => panic!("{other}"),
            }
        }
        stage.run_for(ms(1000));
        for &node in &NODES[..3] {
            let is_unaware =
                |it: tagline_log::ReplicaStatus| it.format < FORMAT && it.halt.is_none();
            assert!(stage.replica(node, HOME).is_none_or(is_unaware), "after {steps} steps");
            stage.install(node, true);
            stage.restart(node, |_| {});
        }
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        stage.wait_for("all to switch", |it| NODES[..3].iter().all(|&node| has_switched(it, node)));
        stage.finish();
        if is_over {
            break;
        }
    }
    assert!(refusals > 10 && starts > 10, "{refusals} refusals, {starts} starts");
}

#[test]
fn all_promises_are_kept_while_a_careless_operator_upgrades() {
    let mut coverage = Coverage::default();
    for seed in 0..12 {
        let outcome = SeededRun { subject: Subject::Upgrade, ..SeededRun::new(seed) }.run();
        assert_eq!(outcome.breaches, [], "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in ["gets the old build", "a shard is seen in the new format"] {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}
