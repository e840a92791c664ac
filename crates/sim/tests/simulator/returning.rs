//! P6: a replica that comes back with an old or empty disk catches up before it votes or answers.

use tagline_log::{NodeId, ReadSpec, Role};
use tagline_sim::{Bug, Fate, Promise, Shape, Stop, ms};
use tagline_store::MemoryDisk;

use crate::harness::{HOME, NODES, ORDERS, Stage};

/// Saves a record on nodes 1 and 2 only. Node 2 then forgets it, and can reach only node 3.
fn forget_a_record(stage: &mut Stage, forget: impl FnOnce(&MemoryDisk)) {
    let ([keeper, forgetful, laggard, ..], writer) = (NODES, stage.writer(HOME));
    stage.isolate(laggard);
    stage.save(writer, ORDERS);
    stage.heal();
    stage.isolate(keeper);
    stage.restart(forgetful, forget);
    stage.run_for(ms(3000));
}

#[test]
fn a_wiped_replica_does_not_help_a_laggard_to_lead() {
    let mut stage = Stage::group(3);
    forget_a_record(&mut stage, MemoryDisk::wipe);
    assert_eq!((stage.role(NODES[1]), stage.leader(HOME)), (Role::Returning, None));
    stage.finish();
}

#[test]
fn nor_does_one_whose_disk_was_rolled_back() {
    let mut stage = Stage::group(3);
    let backup = stage.disk(NODES[1]).snapshot();
    forget_a_record(&mut stage, |disk| disk.restore(&backup));
    assert_eq!((stage.role(NODES[1]), stage.leader(HOME)), (Role::Returning, None));
    stage.finish();
}

#[test]
fn without_the_rule_that_record_is_lost() {
    let shape = Shape { nodes: 3, shards: 1, replicas: 3 };
    let mut stage = Stage::new(shape, Some(Bug::TrustsAnyDisk));
    let backup = stage.disk(NODES[1]).snapshot();
    forget_a_record(&mut stage, |disk| disk.restore(&backup));
    // Or the old leader would notice that what it had committed is being overwritten, and crash.
    stage.restart(NODES[0], MemoryDisk::wipe);
    assert!(stage.breaches().iter().any(|breach| breach.promise == Promise::Durability));
}

#[test]
fn a_replica_that_has_forgotten_its_vote_does_not_vote_again_in_that_term() {
    let (mut stage, [rival, second, third, ..]) = (Stage::group(3), NODES);
    let term = |stage: &Stage, node| stage.replica(node, HOME).unwrap().term;
    let (writer, first_term) = (stage.writer(HOME), term(&stage, rival));
    stage.nodes().for_each(|node| stage.isolate(node));
    stage.append(writer, ORDERS);
    stage.run_for(ms(1000));

    // One of two stands for election, and the other's vote is still on its way.
    stage.mend(second, third);
    stage.mend(third, second);
    stage.step_until(|it| term(it, second) > first_term || term(it, third) > first_term);
    let (candidate, voter) =
        if term(&stage, second) > first_term { (second, third) } else { (third, second) };
    let backup = stage.disk(voter).snapshot();
    stage.cut(voter, candidate);
    stage.run_for(ms(10));

    stage.restart(voter, |disk| disk.restore(&backup));
    for (from, to) in [(voter, candidate), (voter, rival), (rival, voter)] {
        stage.mend(from, to);
    }
    stage.step_until(|it| it.role(voter) != Role::Returning);
    stage.pause(candidate);
    stage.wait_for("the rival to win", |it| it.leader(HOME) == Some(rival));
    assert!(term(&stage, rival) > term(&stage, candidate));
    stage.resume(candidate);
    stage.finish();
}

#[test]
fn a_returning_replica_answers_no_read() {
    let mut stage = Stage::group(3);
    let writer = stage.writer(HOME);
    let (old, backup) = (stage.save(writer, ORDERS), stage.disk(NODES[1]).snapshot());
    let new = stage.save(writer, ORDERS);
    stage.isolate(NODES[1]);
    stage.restart(NODES[1], |disk| disk.restore(&backup));

    let reader = stage.user_at(NODES[1]);
    stage.cut(reader, NODES[0]);
    stage.cut(reader, NODES[2]);
    let spec = ReadSpec { source: tagline_log::Source::Follower, ..ReadSpec::new([ORDERS]) };
    let read = stage.client(reader).read(spec);
    stage.run_for(ms(3000));
    assert_eq!(stage.seen(read), []);

    stage.heal();
    stage.wait_for("both records", |it| it.seen(read) == [old, new]);
    stage.finish();
}

#[test]
fn after_a_power_cut_the_group_resumes_by_itself_from_the_best_log() {
    let (mut stage, [keeper, wiped, laggard, ..]) = (Stage::group(3), NODES);
    let writer = stage.writer(HOME);
    stage.isolate(laggard);
    stage.save(writer, ORDERS);
    stage.nodes().for_each(|node| stage.stop(node, Stop::PowerCut));
    stage.disk(wiped).wipe();
    stage.heal();
    stage.nodes().for_each(|node| stage.start(node).unwrap());

    stage.save(writer, ORDERS);
    assert_eq!(stage.leader(HOME), Some(keeper));
    stage.finish();
}

#[test]
fn a_replica_whose_peer_is_gone_names_it_and_waits_for_an_operators_word() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let ([_, restarted, gone, ..], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    stage.destroy(gone);
    stage.restart(restarted, |_| {});
    let record = stage.append(writer, ORDERS);
    stage.run_for(ms(3000));
    assert_eq!(stage.replica(restarted, HOME).unwrap().waiting_for, [gone]);
    assert_eq!(stage.fate(record), Fate::Unknown);

    assert!(!stage.recover().may_lose_records());
    assert!(matches!(stage.outcome(record), Fate::Saved(_)));
    stage.finish();
}

#[test]
fn of_five_replicas_one_may_be_gone_while_another_comes_back_empty() {
    let mut stage = Stage::group(5);
    let ([_, _, wiped, gone, last], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    stage.pause(gone);
    stage.restart(wiped, MemoryDisk::wipe);
    stage.wait_for("it to catch up", |it| it.role(wiped) == Role::Follower);

    // It counts towards a majority again.
    stage.pause(last);
    stage.save(writer, ORDERS);
    stage.resume(last);
    stage.resume(gone);
    stage.finish();
}

#[test]
fn two_wiped_replicas_of_five_do_not_take_each_others_word() {
    let mut stage = Stage::group(5);
    let ([keeper, wiped @ .., _, _], [_, _, _, laggards @ ..]) = (NODES, NODES);
    let writer = stage.writer(HOME);
    laggards.into_iter().for_each(|node| stage.isolate(node));
    stage.save(writer, ORDERS);
    stage.heal();
    stage.isolate(keeper);
    wiped.into_iter().for_each(|node| stage.restart(node, MemoryDisk::wipe));

    stage.run_for(ms(3000));
    assert_eq!(stage.leader(HOME), None);
    stage.finish();
}

#[test]
fn founders_that_get_their_shard_back_do_not_found_it_again() {
    let mut stage = Stage::new(Shape { nodes: 6, shards: 1, replicas: 3 }, None);
    let (founders, heirs) = ([1, 2, 3].map(NodeId), [4, 5, 6].map(NodeId));
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.move_to(&heirs);

    heirs.into_iter().for_each(|node| stage.isolate(node));
    stage.begin_move(&founders);
    founders.into_iter().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(3000));
    assert_eq!(founders.map(|node| stage.role(node)), [Role::Returning; 3]);
    stage.finish();
}

#[test]
fn a_founder_that_is_getting_its_shard_back_loses_nothing_by_a_plan_that_says_so() {
    // The only copy is lost to it at each moment of the move in turn.
    for (moment_ms, is_restarted) in (0..400).step_by(8).flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = Stage::new(Shape { nodes: 2, shards: 1, replicas: 1 }, None);
        let ([founder, heir, ..], writer) = (NODES, stage.writer(HOME));
        (0..20).for_each(|_| _ = stage.save(writer, ORDERS));
        stage.move_to(&[heir]);
        stage.save(writer, ORDERS);

        stage.begin_move(&[founder]);
        stage.nodes().for_each(|node| stage.offer_topology(node));
        stage.run_for(ms(moment_ms));
        stage.stop(heir, Stop::Kill);
        if is_restarted {
            stage.restart(founder, |_| {});
        }
        stage.run_for(ms(1000));
        let plan = stage.plan_recovery();
        assert!(plan.may_lose_records() || stage.confirm(&plan));
        stage.run_for(ms(2000));
        stage.start(heir).unwrap();
        stage.run_for(ms(1100));
        if stage.is_given_up(heir) {
            stage.restart(heir, MemoryDisk::wipe);
        }
        stage.finish();
    }
}

/// A shard of three that has never had a leader. It was to move to the fourth node, which is gone.
fn never_started_and_moved_over_a_dead_node() -> Stage {
    let mut stage = Stage::unstarted(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let [first, second, third, heir, _] = NODES;
    stage.begin_move(&[first, second, heir]);
    stage.begin_move(&[first, second, third]);
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.destroy(heir);
    stage.run_for(ms(2000));
    assert_eq!(stage.replica(first, HOME).unwrap().waiting_for, [heir]);
    stage
}

#[test]
fn a_shard_that_never_started_does_not_wait_for_ever_for_a_node_that_it_was_to_move_to() {
    let mut stage = never_started_and_moved_over_a_dead_node();
    stage.recover();
    let writer = stage.writer(HOME);
    stage.save(writer, ORDERS);
    stage.finish();
}

#[test]
fn wiped_replicas_wait_for_the_heir_with_the_only_copy_and_a_plan_says_that_all_would_be_lost() {
    let mut stage = Stage::new(Shape { nodes: 4, shards: 1, replicas: 3 }, None);
    let ([first, second, _, heir, _], writer) = (NODES, stage.writer(HOME));
    stage.save(writer, ORDERS);
    stage.move_to(&[first, second, heir]);
    [first, second, heir].into_iter().for_each(|node| stage.stop(node, Stop::PowerCut));
    [first, second].into_iter().for_each(|node| stage.restart(node, MemoryDisk::wipe));
    stage.nodes().for_each(|node| stage.offer_topology(node));
    stage.run_for(ms(6000));
    let plan = stage.plan_recovery();
    assert!(plan.may_lose_records() && plan.shards[0].source.end.index == 0);
    stage.start(heir).unwrap();
    stage.wait_for("the copy to be found", |it| it.role(first) == Role::Stranded);
    stage.run_for(ms(100));
    stage.recover();
    stage.finish();
}
