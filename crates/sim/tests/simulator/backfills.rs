//! A replica that lacks much follows its leader at once, and counts only when it has copied the old records.

use tagline_log::{Answer, NodeId, Position, Query, ReadSpec, Role, Tag};
use tagline_node::Tuning;
use tagline_sim::{Shape, Stop, ms};

use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const LEADER: NodeId = NODES[0];
const OTHER: NodeId = NODES[1];
const THIRD: NodeId = NODES[2];
const SPARE: NodeId = NODES[3];
pub const BEGUN: &str = "following the leader, and copying old records meanwhile";

/// Saves 400 KB, which takes many pages.
pub fn fill(stage: &mut Stage, writer: Writer, tags: u32) {
    for index in (0..tags).cycle().take(400) {
        let slices = [(Tag::local(HOME, 100, index), 1, 1000)];
        let record = stage.client(writer.user).append(writer.instance, &slices);
        stage.outcome(record);
    }
}

fn slow_sources(stage: &mut Stage, delay_ms: u64) {
    [LEADER, OTHER].into_iter().for_each(|node| stage.slow_reads(node, ms(delay_ms)));
}

/// The third replica is lost, and a spare has begun to take its place. Its copy is slow.
pub fn rebuilding(tags: u32) -> (Stage, Writer) {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let writer = stage.writer(HOME);
    fill(&mut stage, writer, tags);
    stage.destroy(THIRD);
    slow_sources(&mut stage, 300);
    stage.begin_move(&[LEADER, OTHER, SPARE]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.step_until(|it| it.coverage().count(BEGUN) > 0);
    (stage, writer)
}

/// The third replica has missed much, and is back. Its copy is slow.
pub fn returning() -> (Stage, Writer) {
    returning_among(3)
}

pub fn returning_among(replicas: u32) -> (Stage, Writer) {
    let mut stage = Stage::group(replicas);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(100));
    stage.isolate(THIRD);
    fill(&mut stage, writer, 1);
    stage.nodes().filter(|&it| it != THIRD).for_each(|node| stage.slow_reads(node, ms(300)));
    stage.heal();
    stage.wait_for("it to follow", |it| it.coverage().count(BEGUN) > 0);
    stage.run_for(ms(200));
    (stage, writer)
}

fn applied(stage: &Stage, node: NodeId) -> u64 {
    stage.replica(node, HOME).unwrap().applied
}

fn written_bytes(stage: &Stage, node: NodeId) -> u64 {
    stage.node(node).unwrap().status().written_bytes
}

#[test]
fn a_newcomer_follows_at_once_and_gets_its_vote_only_with_the_old_records() {
    let (mut stage, writer) = rebuilding(1);
    let mut rounds = 0;
    while stage.role(SPARE) != Role::Follower {
        let leader = stage.replica(LEADER, HOME).unwrap();
        assert!(!leader.voters.contains(&SPARE), "it votes while it copies");
        let own = stage.replica(SPARE, HOME).unwrap();
        assert_eq!(own.damaged, own.uncopied, "it reports damage");
        stage.save(writer, ORDERS);
        stage.run_for(ms(150));
        assert!(applied(&stage, SPARE) > leader.applied, "it does not follow");
        rounds += 1;
        assert!(rounds < 1000, "the copy never ended");
    }
    assert!(rounds > 20, "the copy was not slow");
    stage.wait_for("its vote", |it| it.replica(LEADER, HOME).unwrap().voters.contains(&SPARE));
    assert_eq!(stage.coverage().count("catching up from a snapshot"), 1);
    slow_sources(&mut stage, 0);
    stage.finish();
}

#[test]
fn a_voter_with_an_empty_disk_copies_the_old_records_before_it_takes_part() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    fill(&mut stage, writer, 1);
    slow_sources(&mut stage, 300);
    stage.restart(THIRD, |disk| disk.wipe());
    for _ in 0..30 {
        stage.save(writer, ORDERS);
        stage.run_for(ms(100));
    }
    assert_eq!(stage.coverage().count(BEGUN), 0);
    assert_ne!(stage.role(THIRD), Role::Follower, "the copy was not slow");
    slow_sources(&mut stage, 0);
    stage.wait_for("its copy", |it| it.role(THIRD) == Role::Follower);
    stage.finish();
}

#[test]
fn a_newcomer_loses_power_at_any_moment_of_its_copy() {
    for moment_ms in (0..12).chain((1..12).map(|it| 350 * it)) {
        let (mut stage, writer) = rebuilding(150);
        slow_sources(&mut stage, 0);
        stage.save(writer, ORDERS);
        stage.run_for(ms(moment_ms));
        stage.restart(SPARE, |_| {});
        stage.wait_for("its vote", |it| it.replica(LEADER, HOME).unwrap().voters.contains(&SPARE));
        stage.finish();
    }
}

#[test]
fn a_copy_goes_on_after_a_restart_from_where_it_was() {
    let (mut stage, _) = rebuilding(1);
    stage.wait_for("most of the copy", |it| written_bytes(it, SPARE) > 400_000);
    assert_eq!(stage.role(SPARE), Role::CatchingUp);
    stage.restart(SPARE, |_| {});
    stage.wait_for("the rest", |it| it.role(SPARE) == Role::Follower);
    let bytes = written_bytes(&stage, SPARE);
    assert!(bytes < 300_000, "it has written {bytes} bytes since");
    slow_sources(&mut stage, 0);
    stage.finish();
}

#[test]
fn no_commit_rests_on_a_voter_that_copies_while_the_other_only_pauses() {
    let (mut stage, writer) = returning();
    let before = applied(&stage, LEADER);
    stage.pause(OTHER);
    let record = stage.append(writer, ORDERS);
    stage.run_for(ms(150));
    assert_eq!((stage.role(THIRD), applied(&stage, LEADER)), (Role::CatchingUp, before));
    stage.resume(OTHER);
    stage.outcome(record);
    slow_sources(&mut stage, 0);
    stage.finish();
}

#[test]
fn commits_go_on_with_a_voter_that_copies_if_either_other_is_lost() {
    for lost in [LEADER, OTHER] {
        let (mut stage, writer) = returning();
        stage.stop(lost, Stop::PowerCut);
        let lost_at = stage.now();
        let last: Position = stage.save(writer, ORDERS);
        let waited = stage.now() - lost_at;
        assert!(waited < ms(1500), "a commit took {waited:?} without node {lost}");
        assert!(stage.replica(THIRD, HOME).unwrap().damaged > 0, "the copy was not slow");

        slow_sources(&mut stage, 0);
        let read = stage.read(ReadSpec::new([ORDERS]));
        stage.wait_for("every record", |it| it.seen(read).last() == Some(&last));
        assert_eq!(stage.seen(read).len(), 402);
        stage.start(lost).unwrap();
        stage.finish();
    }
}

/// Each of the two followers has what the other lacks.
#[test]
fn two_voters_that_both_copy_fill_each_others_gaps_once_the_leader_is_lost() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    NODES[..3].iter().for_each(|&node| stage.slow_reads(node, ms(1000)));
    for (begun, laggard) in [THIRD, OTHER].into_iter().enumerate() {
        stage.pause(laggard);
        fill(&mut stage, writer, 100);
        stage.resume(laggard);
        stage.wait_for("it to follow", |it| it.coverage().count(BEGUN) > begun as u64);
        stage.run_for(ms(200));
    }
    assert!([OTHER, THIRD].iter().all(|&it| stage.replica(it, HOME).unwrap().damaged > 0));
    stage.destroy(LEADER);
    NODES[..3].iter().for_each(|&node| stage.slow_reads(node, ms(0)));
    let is_whole = |it: &Stage, node| it.replica(node, HOME).unwrap().damaged == 0;
    stage.wait_for("both copies", |it| is_whole(it, OTHER) && is_whole(it, THIRD));
    stage.finish();
}

#[test]
fn five_voters_become_three_only_once_one_that_has_returned_has_the_old_records() {
    let mut stage = Stage::group(5);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.stop(THIRD, Stop::PowerCut);
    fill(&mut stage, writer, 1);
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(300)));
    stage.start(THIRD).unwrap();
    stage.run_for(ms(50));
    stage.begin_move(&NODES[..3]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.wait_for("three voters", |it| {
        it.save(writer, ORDERS);
        it.run_for(ms(50));
        it.replica(LEADER, HOME).unwrap().voters.len() == 3
    });
    assert!(stage.coverage().count(BEGUN) > 0);
    assert_eq!(stage.role(THIRD), Role::Follower);
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(0)));
    stage.move_to(&NODES);
    stage.finish();
}

#[test]
fn a_recovery_from_a_newcomer_alone_warns_of_the_old_records_and_keeps_the_new() {
    let (mut stage, writer) = rebuilding(1);
    let new = [(); 3].map(|()| stage.save(writer, Tag::local(HOME, 101, 0)));
    stage.run_for(ms(200));
    stage.kill(writer.user);
    [LEADER, OTHER].into_iter().for_each(|node| stage.restart(node, |disk| disk.wipe()));
    stage.disk(THIRD).wipe();
    stage.start(THIRD).unwrap();
    let plan = stage.recover();
    assert!(plan.shards[0].is_damaged);
    assert!(plan.lost_slices[&HOME].iter().all(|range| range.tag == ORDERS));
    let read = stage.read(ReadSpec::new([Tag::local(HOME, 101, 0)]));
    stage.wait_for("the new records", |it| it.seen(read) == new);
    stage.wait_for("a whole group", |it| {
        let mut operator = it.operator.clone();
        operator.tend(it);
        operator.is_content(it)
    });
}

/// Node 3 is back on a disk from before the records, and is copying them while it follows.
fn rolled_back(replicas: u32) -> (Stage, Writer) {
    let mut stage = Stage::group(replicas);
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.run_for(ms(100));
    let old = stage.disk(THIRD).snapshot();
    fill(&mut stage, writer, 1);
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(300)));
    stage.restart(THIRD, |disk| disk.restore(&old));
    stage.wait_for("it to follow", |it| {
        it.save(writer, ORDERS);
        it.run_for(ms(100));
        it.coverage().count(BEGUN) > 0
    });
    stage.run_for(ms(200));
    (stage, writer)
}

/// The second replica pauses as the leader dies, so the first majority that could form has the old disk in it.
#[test]
fn a_voter_on_an_old_disk_stays_out_of_an_election_that_the_others_can_hold() {
    let (mut stage, writer) = rolled_back(5);
    stage.pause(OTHER);
    stage.stop(LEADER, Stop::Kill);
    stage.run_for(ms(350));
    assert_eq!(stage.leader(HOME), None, "it has voted before it had the old records");
    stage.resume(OTHER);
    stage.save(writer, ORDERS);
    assert_eq!(stage.role(THIRD), Role::CatchingUp);
    stage.start(LEADER).unwrap();
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(0)));
    stage.finish();
}

#[test]
fn a_voter_on_an_old_disk_votes_if_no_leader_can_be_elected_without_it() {
    let (mut stage, writer) = rolled_back(3);
    stage.stop(LEADER, Stop::PowerCut);
    let lost_at = stage.now();
    stage.save(writer, ORDERS);
    let waited = stage.now() - lost_at;
    assert!(waited < ms(2000), "a commit took {waited:?}");
    assert_eq!(stage.role(THIRD), Role::CatchingUp);
    stage.start(LEADER).unwrap();
    stage.nodes().for_each(|node| stage.slow_reads(node, ms(0)));
    stage.finish();
}

/// The throttle allows 2,000 bytes a second.
#[test]
fn a_copy_is_not_paced_once_a_single_whole_replica_is_left() {
    // Without the second replica, the shard commits only if the one that copies is a voter.
    for copier in [THIRD, SPARE] {
        let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
        stage.retune(Tuning { replay_bytes_per_second: 2000, ..Tuning::tiny() });
        let writer = stage.writer(HOME);
        stage.run_for(ms(3000));
        stage.isolate(THIRD);
        fill(&mut stage, writer, 1);
        if copier == SPARE {
            stage.destroy(THIRD);
        }
        stage.heal();
        stage.wait_for("it to follow", |it| it.coverage().count(BEGUN) > 0);
        stage.run_for(ms(5000));
        assert_eq!(stage.role(copier), Role::CatchingUp);
        stage.isolate(OTHER);
        stage.run_for(ms(10_000));
        assert_eq!(stage.replica(copier, HOME).unwrap().uncopied, 0, "node {copier}");
        stage.retune(Tuning::tiny());
        stage.finish();
    }
}

#[test]
fn a_record_is_not_on_every_replica_while_one_has_only_the_state() {
    let (mut stage, writer) = returning();
    let is_on_all = |stage: &mut Stage| {
        let call = stage.client(writer.user).call(HOME, Query::OnEveryReplica);
        stage.wait_for("the answer", |it| it.client(writer.user).is_settled());
        let answer = stage.history.borrow()[call].answer.clone().expect("it has come");
        answer.1 == Ok(Answer::OnEveryReplica(true))
    };
    assert!(!is_on_all(&mut stage));
    slow_sources(&mut stage, 0);
    stage.wait_for("its copy", |it| it.role(THIRD) == Role::Follower);
    assert!(is_on_all(&mut stage));
    // The audit knows no such query.
    stage.history.borrow_mut().calls.clear();
    stage.finish();
}

/// Each cut costs it 200 KB, of which the throttle would allow a third before the next.
#[test]
fn a_replica_that_falls_behind_again_and_again_gains_on_its_gaps_meanwhile() {
    let mut stage = Stage::group(3);
    stage.retune(Tuning { replay_bytes_per_second: 16 << 10, ..Tuning::tiny() });
    let writer = stage.writer(HOME);
    for tick in 0..4000 {
        match tick % 400 {
            0 => stage.isolate(THIRD),
            200 => stage.heal(),
            _ => {}
        }
        stage.client(writer.user).append(writer.instance, &[(ORDERS, 1, 1000)]);
        stage.run_for(ms(10));
    }
    assert!(stage.coverage().count(BEGUN) > 1);
    stage.wait_for("the rest of the last cut's records", |it| it.role(THIRD) == Role::Follower);
}
