//! `tagline recover` restarts a shard from its best log, and loses nothing that a survivor has.

mod interruptions;
mod living_lost;
mod lost_admissions;
mod seeds;
mod stale_topologies;
mod warnings;

use tagline_log::{Command, NodeId, Placement, Position, ReadSpec, Role, Tag};
use tagline_sim::{Shape, Stop, ms};

use crate::full_disks::{bulk, pour};
use crate::harness::{HOME, NODES, ORDERS, Stage};

const KEEPER: NodeId = NODES[0];

fn start(stage: &mut Stage, nodes: &[NodeId]) {
    for &node in nodes {
        stage.start(node).unwrap();
        stage.offer_topology(node);
    }
    stage.run_for(ms(2000));
}

/// Saves a record through a client that is gone afterwards, so that nothing is sent again.
fn save_once(stage: &mut Stage) -> Position {
    let writer = stage.writer(HOME);
    let position = stage.save(writer, ORDERS);
    stage.kill(writer.user);
    position
}

/// All that the first shard had before the record that this saves.
fn orders(stage: &mut Stage) -> Vec<Position> {
    let (last, read) = (save_once(stage), stage.read(ReadSpec::new([ORDERS])));
    stage.wait_for("the last record", |it| it.seen(read).contains(&last));
    stage.seen(read).into_iter().filter(|&it| it != last).collect()
}

/// A group whose first replica has the only copy of some records, and is slow to send it. The
/// `laggards` are cut off from that replica, and all the others have just been wiped.
fn one_copy_left(size: usize, laggards: &[NodeId]) -> Stage {
    let mut stage = Stage::group(size as u32);
    let user = stage.user();
    stage.run_for(ms(100));
    laggards.iter().for_each(|&node| stage.cut(KEEPER, node));
    pour(&mut stage, user, &[bulk(0)], 300);
    stage.kill(user);
    stage.slow_reads(KEEPER, ms(10_000));
    let wiped = Vec::from_iter(NODES[1..size].iter().filter(|it| !laggards.contains(it)));
    wiped.iter().for_each(|&&node| stage.stop(node, Stop::PowerCut));
    stage.run_for(ms(1000));
    wiped.iter().for_each(|&&node| stage.restart(node, |disk| disk.wipe()));
    stage
}

#[test]
fn wiped_survivors_wait_for_the_log_that_they_are_copying_even_after_a_restart() {
    for (size, laggards) in [(3, &NODES[..0]), (5, &NODES[4..])] {
        let mut stage = one_copy_left(size, laggards);
        assert_eq!(stage.recover().shards[0].source.node, KEEPER);
        stage.run_for(ms(2000));
        assert_eq!(stage.role(NODES[1]), Role::CatchingUp);
        stage.isolate(KEEPER);
        for _ in 0..2 {
            stage.run_for(ms(3000));
            let usurper = stage.leader(HOME).filter(|&it| it != KEEPER);
            assert_eq!(usurper, None, "the shard goes on without acknowledged records");
            NODES[1..size].iter().for_each(|&node| stage.restart(node, |_| {}));
        }
        stage.slow_reads(KEEPER, ms(0));
        stage.finish();
    }
}

#[test]
fn a_shard_that_can_mend_itself_is_in_no_plan() {
    let mut stage = one_copy_left(3, &[NODES[2]]);
    for _ in 0..100 {
        stage.run_for(ms(30));
        assert_eq!(stage.plan_recovery().shards, []);
    }
    stage.slow_reads(KEEPER, ms(0));
    stage.finish();
}

#[test]
fn nor_is_one_that_is_electing_a_leader_or_whose_leader_the_operator_cannot_reach() {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    assert_eq!(stage.plan_recovery_without(&NODES[..2]).shards, []);
    stage.stop(NODES[0], Stop::Kill);
    for _ in 0..500 {
        stage.run_for(ms(2));
        assert_eq!(stage.plan_recovery().shards, []);
    }
}

#[test]
fn a_learner_that_has_the_newest_log_is_the_source() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let [first, second, laggard, learner, _] = NODES;
    stage.isolate(laggard);
    // The learner's poll needs the laggard's answer.
    stage.mend(laggard, learner);
    stage.mend(learner, laggard);
    save_once(&mut stage);
    stage.begin_move(&[first, second, learner]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.step_until(|it| it.replica(learner, HOME).is_some_and(|it| it.learners == [learner]));
    [first, second].into_iter().for_each(|node| stage.restart(node, |disk| disk.wipe()));
    stage.heal();
    assert_eq!(stage.recover().shards[0].source.node, learner);
    stage.finish();
}

#[test]
fn a_shard_that_has_left_its_founders_and_lost_every_disk_starts_empty() {
    let mut stage = Stage::new(Shape { nodes: 5, shards: 1, replicas: 3 }, None);
    save_once(&mut stage);
    stage.move_to(&NODES[2..]);
    NODES[2..].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.nodes().for_each(|node| stage.offer_topology(node));
    let plan = stage.recover();
    assert!(plan.may_lose_records() && plan.shards[0].source.end.index == 0);
    assert_eq!(orders(&mut stage), []);
}

#[test]
fn two_wiped_replicas_whose_leader_was_in_office_ask_for_a_recovery() {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    NODES[1..3].iter().for_each(|&node| stage.restart(node, |disk| disk.wipe()));
    stage.recover();
    stage.finish();
}

#[test]
fn two_survivors_of_three_need_no_operator_after_the_next_power_cut() {
    let mut stage = Stage::group(3);
    let saved = save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    start(&mut stage, &NODES[..2]);
    assert!(!stage.recover().may_lose_records());
    let later = save_once(&mut stage);
    NODES[..2].iter().for_each(|&node| stage.restart(node, |_| {}));
    assert_eq!(orders(&mut stage), [saved, later]);
}

/// The survivor has slices from its peers, but not the entries that they came in.
#[test]
fn a_source_that_was_in_the_middle_of_a_copy_serves_only_what_its_log_accounts_for() {
    let mut stage = Stage::group(3);
    let (survivor, kept, writer) = (NODES[2], save_once(&mut stage), stage.writer(HOME));
    stage.run_for(ms(500));
    stage.isolate(survivor);
    (0..600).for_each(|_| _ = stage.save(writer, ORDERS));
    stage.kill(writer.user);
    NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(100)));
    stage.heal();
    stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 0);
    let before = stage.node(survivor).unwrap().status().written_bytes;
    stage.run_for(ms(350));
    assert!(stage.node(survivor).unwrap().status().written_bytes > before, "it has copied nothing");
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    assert!(stage.recover().may_lose_records());
    assert_eq!(orders(&mut stage), [kept]);
}

/// Its peers leave out what they trim during the copy, and it never gets the entry with that trim.
#[test]
fn a_source_that_has_copied_across_a_trim_has_no_hole() {
    let mut stage = Stage::group(3);
    let (survivor, writer, user) = (NODES[2], stage.writer(HOME), stage.user());
    stage.stop(survivor, Stop::PowerCut);
    let saved = stage.save_many(writer, ORDERS, 600);
    stage.kill(writer.user);
    NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(100)));
    stage.start(survivor).unwrap();
    stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 0);
    stage.run_for(ms(150));
    stage.client(user).call(HOME, Command::Trim(vec![(ORDERS, saved[549].stamp)]));
    stage.step_until(|it| it.replica(survivor, HOME).is_some_and(|it| it.applied >= 600));
    stage.isolate(survivor);
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    stage.kill(user);
    assert!(stage.recover().shards[0].is_damaged, "the plan warns only of later records");
    stage.heal();
    assert_eq!(orders(&mut stage), saved[550..]);
}

/// What made that trim safe, such as a compacted copy, is in the entries that it never gets.
#[test]
fn a_source_whose_copy_was_cut_short_keeps_what_its_peers_have_trimmed_meanwhile() {
    let mut stage = Stage::group(3);
    let (survivor, writer, user) = (NODES[2], stage.writer(HOME), stage.user());
    let kept = stage.save_many(writer, ORDERS, 10);
    stage.run_for(ms(500));
    stage.stop(survivor, Stop::PowerCut);
    let saved = stage.save_many(writer, ORDERS, 2000);
    stage.kill(writer.user);
    NODES[..2].iter().for_each(|&node| stage.slow_reads(node, ms(100)));
    stage.start(survivor).unwrap();
    stage.step_until(|it| it.coverage().count("catching up from a snapshot") > 0);
    stage.client(user).call(HOME, Command::Trim(vec![(ORDERS, saved[300].stamp)]));
    stage.run_for(ms(350));
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    stage.kill(user);
    assert!(stage.recover().shards[0].source.end.index < 300, "the copy was not cut short");
    assert_eq!(orders(&mut stage), kept);
}

#[test]
fn the_seeds_that_recovered_from_a_half_copied_replica_pass() {
    use tagline_sim::{SeededRun, Subject};
    for seed in [67328319422576, 224946139562105] {
        let outcome = SeededRun { subject: Subject::Recovery, ..SeededRun::new(seed) }.run();
        assert!(outcome.breaches.is_empty(), "{:?}", outcome.breaches);
    }
}

#[test]
fn offsets_jump_even_if_the_power_cut_has_set_every_clock_back_by_decades() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    (0..300).for_each(|_| _ = stage.save(writer, ORDERS));
    for node in stage.nodes() {
        stage.stop(node, Stop::PowerCut);
        stage.set_clock(node, -50 * 365 * 86_400_000);
    }
    start(&mut stage, &NODES[..2]);
    stage.recover();
    assert!(tagline_log::offset_floor(stage.recoveries()[0].at_ms) > 1 << 40);
}

/// A later restore jumps by the right time, and would otherwise go back to offsets that consumers are past.
#[test]
fn offsets_do_not_jump_by_a_clock_that_only_one_of_two_survivors_has_ahead() {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.set_clock(NODES[1], 8 * 3_600_000);
    start(&mut stage, &NODES[..2]);
    stage.recover();
    assert!(stage.recoveries()[0].at_ms <= stage.node(KEEPER).unwrap().survey().wall_ms);
}

#[test]
fn nor_do_they_jump_by_a_log_that_has_believed_clocks_which_were_ahead() {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.nodes().for_each(|node| stage.set_clock(node, 2 * 3_600_000));
    start(&mut stage, &NODES[..3]);
    save_once(&mut stage);
    stage.run_for(ms(1000));
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.nodes().for_each(|node| stage.set_clock(node, 0));
    start(&mut stage, &NODES[..2]);
    stage.recover();
    let survey = stage.node(KEEPER).unwrap().survey();
    assert!(survey.logs[0].logged_ms > survey.wall_ms + 3_600_000, "the log's time is not ahead");
    assert!(stage.recoveries()[0].at_ms <= survey.wall_ms);
}

/// A group of three that was recovered once and has then run for ten seconds, without its third node.
fn recovered_once() -> Stage {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    start(&mut stage, &NODES[..2]);
    stage.recover();
    stage.run_for(ms(10_000));
    save_once(&mut stage);
    stage.run_for(ms(1000));
    stage
}

/// Cuts the power of the two nodes that are left, sets their clocks, and starts some of them.
fn restart_with_clocks(stage: &mut Stage, lead_ms: i64, nodes: &[NodeId]) {
    NODES[..2].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    NODES[..2].iter().for_each(|&node| stage.set_clock(node, lead_ms));
    start(stage, nodes);
}

fn last_jump_ms(stage: &Stage) -> u64 {
    stage.recoveries().iter().map(|it| it.at_ms).max().unwrap()
}

#[test]
fn nor_does_a_second_jump_go_by_such_a_log() {
    let mut stage = recovered_once();
    let first_ms = last_jump_ms(&stage);
    restart_with_clocks(&mut stage, 2 * 3_600_000, &NODES[..2]);
    save_once(&mut stage);
    stage.run_for(ms(1000));
    restart_with_clocks(&mut stage, 0, &NODES[..1]);
    stage.recover();
    let survey = stage.node(KEEPER).unwrap().survey();
    assert!(survey.logs[0].logged_ms > survey.wall_ms + 3_600_000, "the log's time is not ahead");
    assert!((first_ms + 10_000..=survey.wall_ms).contains(&last_jump_ms(&stage)));
}

#[test]
fn a_second_jump_passes_the_first_by_the_time_since_although_every_clock_is_hours_behind() {
    let mut stage = recovered_once();
    let first_ms = last_jump_ms(&stage);
    restart_with_clocks(&mut stage, -8 * 3_600_000, &NODES[..1]);
    stage.recover();
    assert!(last_jump_ms(&stage) > first_ms + 9000);
}

#[test]
fn nor_do_they_jump_less_because_one_of_two_survivors_has_a_slow_clock() {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.set_clock(NODES[1], -8 * 3_600_000);
    start(&mut stage, &NODES[..2]);
    let now_ms = stage.node(KEEPER).unwrap().survey().wall_ms;
    stage.recover();
    assert!(stage.recoveries()[0].at_ms >= now_ms);
}

#[test]
fn a_recovery_is_refused_while_most_survivors_clocks_are_ahead_of_the_operators() {
    let mut stage = Stage::group(3);
    save_once(&mut stage);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    NODES[..2].iter().for_each(|&node| stage.set_clock(node, 8 * 3_600_000));
    start(&mut stage, &NODES[..2]);
    let plan = stage.plan_recovery();
    assert!(!plan.is_empty() && !stage.confirm(&plan));
    assert_eq!(stage.recoveries(), []);
    NODES[..2].iter().for_each(|&node| stage.set_clock(node, 0));
    stage.recover();
    assert!(stage.recoveries()[0].at_ms <= stage.node(KEEPER).unwrap().survey().wall_ms);
}

/// Here a shard is added while the clocks are 14 hours ahead, and the other shard is then
/// recovered. A restore by the right time must not give its offsets out again.
#[test]
fn offsets_do_not_jump_by_the_time_of_another_shard_that_was_created_by_wrong_clocks() {
    const LEAD_MS: u64 = 14 * 3_600_000;
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    save_once(&mut stage);
    let (running, now_ms) =
        ([NODES[0], NODES[1], NODES[3]], stage.node(KEEPER).unwrap().survey().wall_ms);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    running.iter().for_each(|&node| stage.set_clock(node, LEAD_MS as i64));
    start(&mut stage, &running);
    running.iter().for_each(|&node| stage.tell_of_unmade_shards(node));
    stage.run_for(ms(10));
    let mut topology = stage.topology().clone();
    let added = topology.next_shard();
    topology.shards.insert(added, Placement::new(running.to_vec()));
    stage.announce(topology);
    running.iter().for_each(|&node| stage.offer_topology(node));
    let writer = stage.writer(added);
    stage.save(writer, Tag::local(added, 100, 0));

    let logs = stage.node(KEEPER).unwrap().survey().logs;
    assert!(logs[1].logged_ms > now_ms + LEAD_MS, "the new shard's time is not ahead");
    let plan = stage.plan_recovery();
    assert_eq!(Vec::from_iter(plan.shards.iter().map(|it| it.shard)), [HOME]);
    assert!(!stage.confirm(&plan));
}

/// The laggard is as empty as a replica that had left the shard and was asked back.
#[test]
fn a_founder_that_has_received_nothing_needs_no_operator_after_another_has_left() {
    let mut stage = Stage::unstarted(Shape { nodes: 6, shards: 1, replicas: 5 }, None);
    let ([first, second, third, _, laggard], newcomer) = (NODES, NodeId(6));
    stage.step_until(|it| it.replica(first, HOME).is_some_and(|it| it.term > 0));
    stage.stop(laggard, Stop::PowerCut);
    let saved = save_once(&mut stage);
    stage.begin_move(&[first, second, third, newcomer, laggard]);
    stage.wait_for("the move", |it| it.topology().shards[&HOME].leaving.is_empty());

    [first, newcomer].into_iter().for_each(|node| stage.restart(node, |disk| disk.wipe()));
    start(&mut stage, &[laggard]);
    assert_eq!(orders(&mut stage), [saved]);
}

/// In each, a task has moved, and its old shard has lost the marker at which a quick takeover would begin.
#[test]
fn a_task_does_not_go_on_with_the_part_of_its_state_that_a_recovery_has_left() {
    use tagline_sim::{SeededRun, Subject};
    for seed in [243, 250, 562, 652, 867, 1037, 1126, 1542, 1703, 1738, 1865] {
        let outcome = SeededRun { subject: Subject::JobRecovery, ..SeededRun::new(seed) }.run();
        assert!(outcome.breaches.is_empty(), "{seed}: {:?}", outcome.breaches);
    }
}

/// A task tells by the stamp of a record, or of a fence, whether that is the one which it has seen.
#[test]
fn disks_that_are_copied_back_twice_under_slow_clocks_give_no_stamp_out_twice() {
    let mut stage = Stage::group(1);
    let (saved, user) = (save_once(&mut stage), stage.user());
    // As after a promise to a reader, stamps are ahead of the logged time too.
    stage.client(user).call(HOME, Command::Advance(saved.stamp.plus(2_000_000_000)));
    stage.run_for(ms(100));
    stage.kill(user);
    let copy = stage.disk(KEEPER).snapshot();
    stage.stop(KEEPER, Stop::Kill);
    stage.set_clock(KEEPER, -60_000);
    let positions = [(); 6].map(|()| {
        stage.restart(KEEPER, |disk| disk.restore(&copy));
        save_once(&mut stage)
    });
    assert_eq!(std::collections::BTreeSet::from(positions).len(), 6, "{positions:?}");
}

fn end_move(stage: &mut Stage) {
    let mut topology = stage.topology().clone();
    topology.shards.insert(HOME, topology.shards[&HOME].after_move());
    stage.announce(topology);
}

/// The survivor has not heard that it has left the shard, and nor has any node that the operator reaches.
#[test]
fn a_source_hands_its_shard_over_although_a_later_topology_says_that_it_has_left() {
    let mut stage = Stage::new(Shape { nodes: 2, shards: 1, replicas: 1 }, None);
    let (survivor, saved) = (NODES[1], save_once(&mut stage));
    stage.begin_move(&[survivor]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.step_until(|it| {
        it.replica(survivor, HOME).is_some_and(|it| it.learners == [survivor] && it.applied > 0)
    });
    stage.stop(KEEPER, Stop::PowerCut);
    stage.begin_move(&[KEEPER]);
    stage.offer_topology(survivor);
    stage.recover();

    end_move(&mut stage);
    stage.disk(KEEPER).wipe();
    let newest = stage.topology().clone();
    stage.start_with(KEEPER, Some(newest)).unwrap();
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.wait_for("the survivor to leave", |it| it.replica(survivor, HOME).is_none());
    assert_eq!(orders(&mut stage), [saved]);
}

#[test]
fn several_survivors_hand_their_shard_over_although_a_later_topology_says_that_all_have_left() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 1, replicas: 1 }, None);
    let (survivors, saved) = ([NODES[1], NODES[2]], save_once(&mut stage));
    stage.begin_move(&survivors);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.step_until(|it| {
        survivors.iter().all(|&node| {
            it.replica(node, HOME).is_some_and(|it| it.learners.len() == 2 && it.applied > 0)
        })
    });
    stage.stop(KEEPER, Stop::PowerCut);
    assert_eq!(stage.recover().shards[0].others.len(), 1);

    stage.begin_move(&[KEEPER]);
    end_move(&mut stage);
    stage.disk(KEEPER).wipe();
    let newest = stage.topology().clone();
    stage.start_with(KEEPER, Some(newest)).unwrap();
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.wait_for("the survivors to leave", |it| {
        survivors.iter().all(|&node| it.replica(node, HOME).is_none())
    });
    assert_eq!(orders(&mut stage), [saved]);
}

#[test]
fn a_survivor_that_was_away_while_its_shard_moved_on_deletes_its_replica() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let (absent, saved) = (NODES[2], save_once(&mut stage));
    NODES[..3].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    NODES[1..3].iter().for_each(|&node| stage.disk(node).wipe());
    start(&mut stage, &NODES[..3]);
    assert_eq!(stage.recover().shards[0].others.len(), 2);
    stage.wait_for("a follower", |it| it.role(absent) == Role::Follower);
    stage.run_for(ms(2000));
    stage.stop(absent, Stop::PowerCut);
    stage.begin_move(&[NODES[3]]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(10_000));
    assert_eq!(stage.leader(HOME), Some(NODES[3]));
    end_move(&mut stage);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    start(&mut stage, &[absent]);
    stage.wait_for("the survivor to leave", |it| it.replica(absent, HOME).is_none());
    assert_eq!(orders(&mut stage), [saved]);
}
