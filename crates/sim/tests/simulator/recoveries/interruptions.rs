//! The command, or any node, may crash at any step, and the cluster may change before a plan is confirmed.

use tagline_log::NodeId;
use tagline_log::recovery::{Plan, Progress};
use tagline_sim::{RecoverCommand, Stop, ms};

use super::{save_once, start};
use crate::harness::{HOME, NODES, Stage};

const GONE: NodeId = NODES[0];
const SOURCE: NodeId = NODES[1];
const LAGGARD: NodeId = NODES[2];

/// After a power cut one node is missing, and only one of the others has the last record.
fn after_a_power_cut() -> (Stage, Plan) {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    stage.run_for(ms(200));
    stage.isolate(LAGGARD);
    save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    start(&mut stage, &[SOURCE, LAGGARD]);
    let plan = stage.plan_recovery();
    assert!(!plan.may_lose_records() && plan.shards[0].source.node == SOURCE);
    (stage, plan)
}

/// Lets `mishap` happen after each step of the command in turn, and after each event that follows,
/// until the shard has a leader. A second run must then be enough, and nothing may be lost.
fn at_every_moment(mishap: impl Fn(&mut Stage), does_command_survive: bool) {
    for moment in 0.. {
        let (mut stage, plan) = after_a_power_cut();
        let mut command = RecoverCommand::confirmed(&plan);
        for _ in 0..moment {
            command.advance(&mut stage);
            stage.step();
        }
        let is_last = stage.leader(HOME).is_some();
        mishap(&mut stage);
        while does_command_survive && command.advance(&mut stage) == Progress::Pending {
            stage.step();
        }
        stage.run_for(ms(3000));
        let second = stage.plan_recovery();
        assert!(!second.may_lose_records() && stage.confirm(&second), "at {moment}: {second:?}");
        save_once(&mut stage);
        if stage.node(GONE).is_none() {
            stage.restart(GONE, |disk| disk.wipe());
        }
        stage.finish();
        if is_last {
            return assert!(moment > 10, "a recovery takes more steps than that");
        }
    }
}

#[test]
fn the_command_may_be_killed_at_any_step() {
    at_every_moment(|_| {}, false);
}

#[test]
fn any_survivors_may_lose_power_at_any_moment() {
    for victims in [&[SOURCE][..], &[LAGGARD], &[SOURCE, LAGGARD]] {
        at_every_moment(|it| victims.iter().for_each(|&node| it.restart(node, |_| {})), true);
    }
}

#[test]
fn the_lost_node_may_return_at_any_moment_while_the_command_stalls() {
    let stall = |stage: &mut Stage| {
        start(stage, &[GONE]);
        stage.run_for(ms(10_000));
        save_once(stage);
    };
    at_every_moment(stall, true);
}

#[test]
fn a_plan_is_void_once_a_survivor_has_restarted_or_the_shard_has_gone_on() {
    let changes: [fn(&mut Stage); 3] = [
        |stage| stage.restart(LAGGARD, |_| {}),
        |stage| stage.restart(SOURCE, |disk| disk.wipe()),
        |stage| start(stage, &[GONE]),
    ];
    for change in changes {
        let (mut stage, plan) = after_a_power_cut();
        change(&mut stage);
        assert_ne!(stage.plan_recovery().id(), plan.id());
        assert!(!stage.confirm(&plan) && stage.recoveries().is_empty());
    }
}

#[test]
fn a_plan_keeps_its_id_while_nothing_happens() {
    let (mut stage, plan) = after_a_power_cut();
    stage.run_for(ms(60_000));
    assert_eq!(stage.plan_recovery().id(), plan.id());
}

#[test]
fn a_plan_does_not_act_again_even_on_the_very_disks_that_it_was_made_for() {
    let (mut stage, plan) = after_a_power_cut();
    let copies = [SOURCE, LAGGARD].map(|node| (node, stage.disk(node).snapshot()));
    assert!(stage.confirm(&plan));
    save_once(&mut stage);
    assert!(!stage.confirm(&plan));
    copies.iter().for_each(|(node, copy)| stage.restart(*node, |disk| disk.restore(copy)));
    stage.run_for(ms(2000));
    assert!(!stage.confirm(&plan));
}

#[test]
fn a_source_that_is_not_held_refuses_to_rewrite_its_shard() {
    let (mut stage, plan) = after_a_power_cut();
    let mut command = RecoverCommand::confirmed(&plan);
    plan.shards[0].holds().for_each(|_| _ = command.advance(&mut stage));
    stage.run_for(ms(10_100));
    assert_eq!(command.advance(&mut stage), Progress::Outdated);
}
