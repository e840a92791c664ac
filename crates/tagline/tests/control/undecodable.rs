//! A marker, or a record of the catalog, that cannot be decoded.

use std::time::Duration;

use tagline_log::{NodeId, PublishItem, ReadSpec, Record, ShardId, Tag, WriterId, WriterSpec};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::status::Status;
use tagline_metadata::{Admin, CATALOG_TAG, Entry, Phase};
use tagline_testbed::cluster::{Layout, LocalCluster};
use tokio::process::Command;

use crate::harness::{TAGLINE, cluster, connect, eventually, log_node, status_when};
use crate::jobs::tagline;

const NONSENSE: [u8; 16] = [0xff; 16];
const NO_CONTROLLER: &str = "there can be no controller: a record of the catalog cannot be decoded";

/// Appends nonsense in a writer's name, unless that writer takes its name back first.
async fn plant_nonsense(admin: &Admin, id: WriterId, claim: u64, tag: Tag) -> Option<()> {
    let spec = WriterSpec { id, home: tag.anchor(), claim, reserved: true };
    let writer = admin.client().writer(spec).await.ok()?;
    writer.append(Record::new().with(tag, NONSENSE.to_vec())).await.unwrap().await.ok().map(drop)
}

#[tokio::test]
#[should_panic(expected = "the task stays failed")]
async fn known_issue_an_undecodable_marker_stops_its_task() {
    let layout = Layout { log_nodes: 1, workers: 1, restart: false, ..Layout::default() };
    let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let admin = connect(&cluster).await;
    let rows = || tagline(&cluster, "stream read tallies").lines().count();
    tagline(&cluster, "job start tally --partitions 1");
    tagline(&cluster, "stream write touches -K : key:");
    eventually("the first row is written", async || (rows() == 1).then_some(())).await;
    tagline(&cluster, "job stop tally");
    eventually("the marker is planted", async || {
        let catalog = admin.catalog().await.ok()?;
        let job = catalog.job("tally")?;
        let (task, _) = job.tasks().next()?;
        plant_nonsense(&admin, task.writer(), catalog.version, job.changelog(0)).await
    })
    .await;
    tagline(&cluster, "stream write touches -K : key:");
    // The command would wait a minute for the task to run.
    let mut start = Command::from(cluster.cli().command());
    let _start = start.args(["job", "start", "tally"]).kill_on_drop(true).spawn().unwrap();

    let says_why = |status: &Status| {
        let mut failed =
            status.tasks.iter().map(|task| &task.report).filter(|it| it.phase == Phase::Failed);
        failed.any(|it| it.error.as_ref().is_some_and(|it| it.contains("it is damaged")))
    };
    status_when(&admin, "it goes on or says why not", |it| rows() > 1 || says_why(it)).await;
    assert!(!cluster.logs().contains("panicked"));
    assert!(rows() > 1, "the task stays failed");
}

#[tokio::test]
#[should_panic(expected = "the cluster has no controller")]
async fn known_issue_an_undecodable_record_of_the_catalog_stops_the_next_controller() {
    let cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    tagline(&cluster, "stream create before --partitions 1");
    let nodes = [1, 2, 3].map(|id| log_node(&cluster, id));
    eventually("the record is planted", async || {
        let term = admin.status().await.shards.first()?.term;
        plant_nonsense(&admin, WriterId::CONTROL, term, CATALOG_TAG).await
    })
    .await;

    let has_gone_on = eventually("it goes on or says why not", async || {
        let mut create = Command::from(cluster.cli().command());
        let create = create.args(["stream", "create", "after"]).kill_on_drop(true).output();
        match tokio::time::timeout(Duration::from_secs(2), create).await {
            Ok(output) if output.as_ref().unwrap().status.success() => Some(true),
            _ => cluster.logs().contains(NO_CONTROLLER).then_some(false),
        }
    })
    .await;
    assert!(nodes.iter().all(|node| !node.has_ended()));
    assert!(has_gone_on, "the cluster has no controller");
}

/// Whether a snapshot follows the last record of the catalog that cannot be decoded.
async fn is_mended(admin: &Admin) -> Option<bool> {
    let last = admin.client().describe(ShardId::CONTROL, vec![CATALOG_TAG]).await.ok()?[0].last?;
    let spec = ReadSpec { through: Some(last.stamp), ..ReadSpec::new([CATALOG_TAG]) };
    let (mut reader, mut is_mended) = (admin.client().reader(spec), false);
    while let Some(batch) = reader.next().await.ok()? {
        for slice in batch.slices {
            is_mended = decode(&slice.data)
                .is_some_and(|entry| is_mended || matches!(entry, Entry::Snapshot(_)));
        }
    }
    Some(is_mended)
}

/// A cluster whose controller has outlived such a record. The record has no writer, so it fences
/// nobody. An election at that very moment is the known issue above, and takes another cluster.
async fn cluster_beyond_nonsense() -> (LocalCluster, Admin) {
    for _ in 0..5 {
        let cluster = cluster(3, &[]);
        let admin = connect(&cluster).await;
        tagline(&cluster, "stream create before --partitions 1");
        eventually("the record is planted", async || {
            let leader = admin.client().leader(ShardId::CONTROL).await.ok()?;
            let item = PublishItem::new(CATALOG_TAG, 1, None, NONSENSE.to_vec().into());
            admin.client().publish(leader, ShardId::CONTROL, vec![item]).await.ok()?.pop()?.ok()
        })
        .await;
        let has_controller =
            eventually("a snapshot follows the record", async || match is_mended(&admin).await? {
                true => Some(true),
                false => cluster.logs().contains(NO_CONTROLLER).then_some(false),
            })
            .await;
        if has_controller {
            return (cluster, admin);
        }
    }
    panic!("no controller outlives the record");
}

#[tokio::test]
async fn a_controller_that_outlives_an_undecodable_record_leaves_its_edits_to_the_next() {
    let (cluster, admin) = cluster_beyond_nonsense().await;
    tagline(&cluster, "stream create after --partitions 1");
    eventually("the controller is fenced, and must start again from the log", async || {
        let claim = admin.status().await.shards.first()?.term;
        let (id, home) = (WriterId::CONTROL, ShardId::CONTROL);
        admin.client().writer(WriterSpec { id, home, claim, reserved: true }).await.ok()
    })
    .await;
    tagline(&cluster, "stream create last --partitions 1");
    eventually("the catalog has every stream", async || {
        let catalog = admin.catalog().await.ok()?;
        ["before", "after", "last"].iter().all(|name| catalog.stream(name).is_some()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn nodes_that_cannot_decode_a_record_of_the_catalog_get_later_edits_from_the_controller() {
    let (cluster, admin) = cluster_beyond_nonsense().await;
    tagline(&cluster, "stream create after");
    for node in [1, 2, 3].map(NodeId) {
        eventually("the node knows the stream", async || {
            let answer = admin.client().ask(node, encode(&Request::Catalog)).await.ok()?;
            let Reply::Catalog { catalog, .. } = decode(&answer)? else { return None };
            catalog.stream("after").map(drop)
        })
        .await;
    }
}
