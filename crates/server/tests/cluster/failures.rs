//! Nodes that stop, and come back with their disks or without.

use std::cell::Cell;
use std::time::Duration;

use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::recovery::{Plan, Progress, ShardPlan};
use tagline_log::*;

use crate::harness::*;

const TAG: Tag = Tag::local(SHARDS[0], 100, 0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// Generous, since nothing here tests speed.
const FATE_PATIENCE: Duration = Duration::from_secs(120);

fn is_healthy(role: Role) -> bool {
    matches!(role, Role::Follower | Role::Leader)
}

#[tokio::test]
async fn a_writer_and_a_reader_carry_on_through_the_loss_of_the_leader() {
    let mut cluster = Cluster::start().await;
    let (writer, mut reader) =
        (cluster.writer(1, SHARDS[0]).await, cluster.client.reader(ReadSpec::new([TAG])));
    for node in NODES {
        cluster.await_role(node, is_healthy).await;
    }
    let leader = cluster.client.leader(SHARDS[0]).await.unwrap();
    let is_all_saved = Cell::new(false);
    let write = async {
        let positions = save_all(&writer, TAG, 0..20_000).await;
        is_all_saved.set(true);
        positions
    };
    let stop_midway = async {
        let early = read(&mut reader, 1).await;
        cluster.stop(leader);
        assert!(!is_all_saved.get(), "the leader was stopped too late to matter");
        let rest = read(&mut reader, 20_000 - early.len()).await;
        [early, rest].concat()
    };
    let (positions, slices) = tokio::join!(write, stop_midway);
    assert!(numbers(&slices).into_iter().eq(0..20_000));
    assert!(slices.iter().map(Slice::position).eq(positions));
}

#[tokio::test]
async fn every_disk_can_be_wiped_in_turn_without_losing_a_record() {
    let mut cluster = Cluster::start().await;
    let writer = cluster.writer(1, SHARDS[0]).await;
    for (node, first) in NODES.into_iter().zip([0, 3000, 6000]) {
        for node in NODES {
            cluster.await_role(node, is_healthy).await;
        }
        cluster.wipe(node);
        save_all(&writer, TAG, first..first + 3000).await;
        cluster.restart(node).await;
    }
    let slices = read(&mut cluster.client.reader(ReadSpec::new([TAG])), 9000).await;
    assert!(numbers(&slices).into_iter().eq(0..9000));
}

#[tokio::test]
async fn after_a_stop_of_all_nodes_two_wait_for_the_third_until_they_are_recovered() {
    let mut cluster = Cluster::start().await;
    let writer = cluster.writer(1, SHARDS[0]).await;
    save_all(&writer, TAG, 0..10).await;
    NODES.into_iter().for_each(|node| cluster.stop(node));
    cluster.restart(NODES[0]).await;
    cluster.restart(NODES[1]).await;

    let waits_for_third =
        |it: &ReplicaStatus| it.role == Role::Returning && it.waiting_for == [NODES[2]];
    let status = async || cluster.client.status(NODES[0]).await.ok();
    eventually(async || status().await.filter(|it| it.replicas.iter().all(waits_for_third))).await;
    let ask = async |node, inquiry: NodeQuery| {
        eventually(async || cluster.client.inquire(node, inquiry.clone()).await.ok()).await
    };
    let mut surveys = Vec::new();
    for node in [NODES[0], NODES[1]] {
        let Reply::Survey(survey) = ask(node, NodeQuery::Survey).await else { panic!("no survey") };
        surveys.push(*survey);
    }
    let plan = Plan::new(&surveys);
    for (node, order) in plan.shards.iter().flat_map(ShardPlan::holds).chain(plan.rewrites()) {
        let is_done = async || {
            ask(node, NodeQuery::Recover(order.clone())).await == Reply::Recovery(Progress::Done)
        };
        eventually(async || is_done().await.then_some(())).await;
    }
    save_all(&writer, TAG, 10..20).await;
    assert!(
        numbers(&read(&mut cluster.client.reader(ReadSpec::new([TAG])), 20).await)
            .into_iter()
            .eq(0..20)
    );
}

#[tokio::test]
async fn a_reader_that_is_behind_a_retired_tag_is_told_so_by_every_replica_even_a_new_one() {
    let mut cluster = Cluster::start().await;
    let (gone, kept) = (Tag::local(SHARDS[0], 200, 0), Tag::local(SHARDS[0], 201, 0));
    let writer = cluster.writer(1, SHARDS[0]).await;
    let first = save_all(&writer, gone, 0..2000).await[0];
    save_all(&writer, kept, 0..2000).await;
    let retire = Command::Retire(vec![199..200, 200..201].into());
    cluster.client.call(SHARDS[0], retire).await.unwrap();
    cluster.wipe(NodeId(3));
    cluster.restart(NodeId(3)).await;
    cluster.await_role(NodeId(3), |role| matches!(role, Role::Follower | Role::Leader)).await;

    for source in [Source::Leader, Source::Follower, Source::Follower, Source::Follower] {
        let from = Start::After(Cursor::after(first));
        let mut reader = cluster.client.reader(ReadSpec { from, source, ..ReadSpec::new([gone]) });
        assert_eq!(reader.next().await, Err(ReadError::Trimmed(gone)));
    }
    assert_eq!(read(&mut cluster.client.reader(ReadSpec::new([kept])), 2000).await.len(), 2000);
}

#[tokio::test]
async fn a_writer_with_many_unsaved_records_follows_its_move() {
    let mut cluster = Cluster::start().await;
    let ([from, to], tag) = (SHARDS, Tag::shared(SHARDS[0], 101, 0));
    let writer = cluster.writer(1, from).await;
    let what = Move { number: 1, from, to, writers: vec![WriterId(1)], tags: Vec::new() };
    cluster.client.relocate(what).await.unwrap();

    // A short outage gives the writer a backlog of 2 MB before it hears of the move.
    [2, 3].into_iter().for_each(|node| cluster.stop(NodeId(node)));
    let mut last = None;
    for _ in 0..=MAX_OPERATION_TAGS {
        last = Some(writer.append(Record::new().with(tag, "x")).await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.restart(NodeId(2)).await;
    cluster.restart(NodeId(3)).await;
    let fate = tokio::time::timeout(FATE_PATIENCE, last.unwrap()).await;
    assert!(matches!(fate, Ok(Ok(_))), "the last record was not saved: {fate:?}");
}

#[tokio::test]
async fn a_record_with_very_many_tags_of_another_shard_is_saved_or_refused() {
    let cluster = Cluster::start().await;
    let tags = (0..=MAX_OPERATION_TAGS as u32).map(|index| Tag::shared(SHARDS[1], 101, index));
    let record = tags.fold(Record::new(), |record, tag| record.with(tag, "x"));
    let writer = cluster.writer(1, SHARDS[0]).await;
    let Ok(appended) = writer.append(record).await else { return };
    let fate = tokio::time::timeout(FATE_PATIENCE, appended).await;
    assert!(matches!(fate, Ok(Ok(_) | Err(Failure::Refused(_)))), "it has no fate: {fate:?}");
}
