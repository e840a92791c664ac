//! A recovery from a replica that was still copying gives up only what no survivor has.

use tagline_log::recovery::Plan;
use tagline_log::{NodeId, Position, Query, ReadSpec, Role, Tag};
use tagline_sim::{Fate, Shape, Stop, ms};

use crate::backfills::{BEGUN, fill, rebuilding, returning_among};
use crate::harness::{HOME, NODES, ORDERS, Stage};

const LEADER: NodeId = NODES[0];
const OTHER: NodeId = NODES[1];
const THIRD: NodeId = NODES[2];
const SPARE: NodeId = NODES[3];

fn slow_reads(stage: &mut Stage, delay_ms: u64) {
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(delay_ms)));
}

fn saved(stage: &Stage) -> Vec<Position> {
    let history = stage.history.borrow();
    let saved = history.records.iter().filter_map(|it| match it.fate {
        Fate::Saved(position) => Some(position),
        _ => None,
    });
    saved.collect()
}

/// Recovers without `lost`, and gives up whatever the command offers to. Gives the first plan, and what is left to read.
fn recover_without(stage: &mut Stage, lost: &[NodeId]) -> (Plan, Vec<Position>) {
    lost.iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    stage.heal();
    slow_reads(stage, 0);
    let plan = stage.recover();
    for &node in lost {
        stage.disk(node).wipe();
        stage.start(node).unwrap();
    }
    stage.wait_for("a whole group", |it| {
        let plan = it.plan_recovery();
        assert!(plan.lost_slices.is_empty() || it.confirm(&plan));
        it.operator.is_content(it)
    });
    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(5000));
    (plan, stage.seen(read))
}

/// The third replica has given its vote to the spare, and has missed the last records. The operator is late to end the move.
#[test]
fn what_a_survivor_has_is_kept_although_it_was_leaving_the_shard() {
    for restarts in [false, true] {
        let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
        let writer = stage.writer(HOME);
        stage.run_for(ms(100));
        stage.isolate(OTHER);
        fill(&mut stage, writer, 1);
        let early = saved(&stage);
        slow_reads(&mut stage, 300);
        stage.heal();
        stage.begin_move(&[LEADER, OTHER, SPARE]);
        stage.nodes().for_each(|node| stage.offer_topology(node));
        stage.step_until(|it| it.role(SPARE) != Role::Returning);
        stage.isolate(OTHER);
        slow_reads(&mut stage, 0);
        stage.step_until(|it| {
            let leader = it.replica(LEADER, HOME).unwrap();
            !leader.voters.contains(&THIRD) && leader.learners.is_empty()
        });
        stage.append(writer, ORDERS);
        stage.run_for(ms(200));
        assert_eq!(saved(&stage).len(), early.len() + 1);

        slow_reads(&mut stage, 300);
        stage.heal();
        stage.step_until(|it| it.replica(OTHER, HOME).unwrap().uncopied > 0);
        stage.run_for(ms(200));
        stage.kill(writer.user);
        if restarts {
            stage.stop(THIRD, Stop::PowerCut);
            [LEADER, SPARE].into_iter().for_each(|node| stage.isolate(node));
            stage.start(THIRD).unwrap();
        }
        let (plan, kept) = recover_without(&mut stage, &[LEADER, SPARE]);
        assert_eq!(plan.shards[0].source.node, OTHER);
        assert!(kept.starts_with(&early), "{} of {} are left", kept.len(), early.len());
    }
}

/// Its log is empty, since it copies before it accepts its snapshot. Its disk is enrolled only beside a whole majority.
#[test]
fn what_a_survivor_has_copied_is_kept_although_it_has_no_log() {
    let (mut stage, writer) = returning_among(5);
    stage.kill(writer.user);
    stage.restart(OTHER, |disk| disk.wipe());
    stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 1);
    NODES[2..].iter().for_each(|&node| stage.isolate(node));
    slow_reads(&mut stage, 5);
    stage.step_until(|it| it.node(OTHER).unwrap().status().written_bytes > 250_000);
    assert_eq!(
        (stage.coverage().count(BEGUN), stage.replica(OTHER, HOME).unwrap().applied),
        (1, 0)
    );
    let (plan, kept) = recover_without(&mut stage, &[LEADER, NODES[3], NODES[4]]);
    assert_eq!(plan.shards[0].source.node, THIRD);
    assert!(kept.len() > 100, "{} are left", kept.len());
}

/// Its store is told only now and then how far the copy has come.
#[test]
fn a_lone_survivor_keeps_what_it_had_copied_just_before_a_power_cut() {
    let (mut stage, writer) = rebuilding(1);
    stage.kill(writer.user);
    slow_reads(&mut stage, 0);
    stage.step_until(|it| it.node(SPARE).unwrap().status().written_bytes > 100_000);
    [LEADER, OTHER].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.restart(SPARE, |_| {});
    stage.run_for(ms(3000));
    let plan = stage.plan_recovery();
    assert!(stage.confirm(&plan));

    let read = stage.read(ReadSpec::new([ORDERS]));
    stage.run_for(ms(5000));
    let named = plan.lost_slices[&HOME][0];
    assert!(stage.seen(read).iter().any(|it| it.stamp > named.after), "{named:?} is gone whole");
    assert_eq!(stage.replica(SPARE, HOME).unwrap().damaged, 0, "one run gave up the rest");
}

/// Two voters are repairing the same range when the whole replicas are lost. The one with the longer log has less of it.
#[test]
fn what_a_stalled_repair_has_fetched_is_served_to_a_peer_that_is_not_as_far() {
    let (whole, [behind, ahead]) = ([LEADER, OTHER, THIRD], [NODES[3], NODES[4]]);
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    stage.run_for(ms(100));
    [behind, ahead].into_iter().for_each(|node| stage.isolate(node));
    fill(&mut stage, writer, 1);
    slow_reads(&mut stage, 300);
    stage.heal();
    stage.step_until(|it| it.coverage().count(BEGUN) == 2);
    stage.run_for(ms(200));

    // Each hears only that the other lacks the records too, so their copies become repairs.
    whole.into_iter().for_each(|node| stage.isolate(node));
    let is_repairing = |it: &Stage, node| {
        it.replica(node, HOME).is_some_and(|own| own.damaged > 0 && own.uncopied == 0)
    };
    stage.step_until(|it| is_repairing(it, behind) && is_repairing(it, ahead));

    stage.heal();
    stage.isolate(behind);
    slow_reads(&mut stage, 5);
    let written_bytes = |it: &Stage| it.node(ahead).unwrap().status().written_bytes;
    let before = written_bytes(&stage);
    stage.step_until(|it| written_bytes(it) > before + 250_000);
    slow_reads(&mut stage, 300);
    stage.heal();
    stage.isolate(ahead);
    stage.save(writer, Tag::local(HOME, 101, 0));
    let applied = |it: &Stage, node| it.replica(node, HOME).unwrap().applied;
    stage.step_until(|it| applied(it, behind) > applied(it, ahead));
    stage.run_for(ms(100));
    stage.kill(writer.user);
    assert!(is_repairing(&stage, behind) && is_repairing(&stage, ahead));

    let (plan, kept) = recover_without(&mut stage, &whole);
    assert_eq!(plan.shards[0].source.node, behind);
    assert!(kept.len() > 50, "{} are left", kept.len());
}

/// The first node leads, is cut off, and stamps a record by a clock that is ahead. It then copies some of its successor's
/// records, which have lower stamps.
#[test]
fn a_deposed_leader_that_survives_in_the_middle_of_a_copy_does_not_mix_two_histories() {
    for restarts in [false, true] {
        let mut stage = Stage::group(3);
        let (writer, stray) = (stage.writer(HOME), stage.user_at(LEADER));
        let first = stage.save(writer, ORDERS);
        stage.client(stray).call(HOME, Query::Time);
        stage.run_for(ms(100));
        stage.history.borrow_mut().calls.clear();
        for peer in [OTHER, THIRD] {
            stage.cut(LEADER, peer);
            stage.cut(peer, LEADER);
        }
        stage.set_clock(LEADER, 1500);
        stage.client(stray).publish(&[((ORDERS, 1, 20), None)]);
        stage.run_for(ms(20));
        stage.kill(stray);
        stage.set_clock(LEADER, 0);
        stage.run_for(ms(500));
        fill(&mut stage, writer, 1);
        stage.kill(writer.user);

        let written = |stage: &Stage| stage.node(LEADER).unwrap().status().written_bytes;
        let before = written(&stage);
        slow_reads(&mut stage, 20);
        stage.heal();
        stage.step_until(|it| written(it) > before + 50_000);
        stage.isolate(LEADER);
        stage.run_for(ms(200));
        assert_eq!(stage.coverage().count(BEGUN), 0);
        if restarts {
            stage.restart(LEADER, |_| {});
        }
        let (plan, kept) = recover_without(&mut stage, &[OTHER, THIRD]);
        assert!(plan.may_lose_records());
        assert_eq!(kept, [first]);
        assert_eq!(stage.coverage().count("slices are missing"), 0);
    }
}

#[test]
fn a_survivor_without_a_log_that_has_copied_beyond_the_sources_end_does_not_stop_the_shard() {
    let mut rebuilds = 0;
    for copy_ms in [100, 700, 1500, 4000] {
        let (mut stage, [_, source, .., copier]) = (Stage::group(5), NODES);
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        stage.run_for(ms(100));
        stage.isolate(source);
        fill(&mut stage, writer, 1);
        stage.kill(writer.user);
        stage.nodes().for_each(|node| stage.slow_reads(node, ms(300)));
        stage.restart(copier, |disk| disk.wipe());
        stage.wait_for("the copy", |it| it.coverage().count("catching up from a snapshot") > 0);
        stage.run_for(ms(copy_ms));
        stage
            .nodes()
            .filter(|it| ![source, copier].contains(it))
            .for_each(|it| stage.stop(it, Stop::PowerCut));
        stage.nodes().for_each(|node| stage.slow_reads(node, ms(0)));
        stage.heal();
        stage.recover();
        let writer = stage.writer(HOME);
        stage.save(writer, ORDERS);
        stage.run_for(ms(5000));
        stage.save(writer, ORDERS);
        rebuilds += stage.replica(copier, HOME).unwrap().mends;
    }
    assert!(rebuilds > 0, "it was never built anew");
}
