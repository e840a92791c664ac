//! `kill -9` under load, of each log node and then of all at once, loses nothing acknowledged.
//!
//! The kernel keeps what a killed process wrote, so this would pass without any sync. Syncs are
//! tested in [`power_cuts`](super::power_cuts).

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use tagline_log::{
    Client, NodeId, Position, ReadSpec, Record, Role, ShardId, Tag, WriterId, WriterSpec,
};
use tagline_testbed::cluster::{self, Layout, LocalCluster};

const PATIENCE: Duration = Duration::from_secs(120);
const WRITERS: usize = 4;
const TAGS: [Tag; 2] = [Tag::shared(ShardId(1), 63, 0), Tag::shared(ShardId(2), 63, 1)];

#[derive(Default)]
struct Progress {
    saved: [AtomicU64; WRITERS],
    is_over: AtomicBool,
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_any_node_or_all_of_them_loses_nothing_that_was_acknowledged() {
    let layout = Layout { workers: 0, ..Layout::default() };
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_tagline"), &layout).unwrap();
    let client = Client::connect(cluster.address()).await.unwrap().with_patience(PATIENCE);
    let progress = Progress::default();

    let faults = async {
        for victims in [&[1][..], &[2], &[3], &[1, 2, 3], &[3, 2, 1]] {
            await_health(&client, &progress).await;
            let status = tokio::task::block_in_place(|| cluster.cli().status().unwrap());
            for &victim in victims {
                status.node(cluster::Role::Log, victim).unwrap().process().kill().unwrap();
            }
        }
        await_health(&client, &progress).await;
        progress.is_over.store(true, Relaxed);
    };
    let writers = join_all((0..WRITERS).map(|writer| write(&client, writer, &progress)));
    let ((), acknowledged) = tokio::join!(faults, writers);

    let acknowledged: BTreeMap<_, _> = acknowledged.into_iter().flatten().collect();
    let through = acknowledged.keys().last().map(|position| position.stamp);
    for tag in TAGS {
        let (mut reader, mut stored) =
            (client.reader(ReadSpec { through, ..ReadSpec::new([tag]) }), Vec::new());
        while let Some(batch) = reader.next().await.unwrap() {
            stored.extend(
                batch
                    .slices
                    .iter()
                    .map(|it| (it.position(), String::from_utf8(it.data.to_vec()).unwrap())),
            );
        }
        assert!(
            stored.into_iter().eq(acknowledged.clone()),
            "tag {tag} is not what was acknowledged"
        );
    }
}

/// Keeps many records in flight, each in both tags, and returns them all with their positions.
async fn write(client: &Client, id: usize, progress: &Progress) -> Vec<(Position, String)> {
    let home = TAGS[id % 2].anchor();
    let spec = WriterSpec { id: WriterId(id as u64), home, claim: 0, reserved: false };
    let writer = client.writer(spec).await.unwrap();
    let (mut unsettled, mut saved) = (VecDeque::new(), Vec::new());
    loop {
        while unsettled.len() < 64 && !progress.is_over.load(Relaxed) {
            let text = format!("{id}/{}", saved.len() + unsettled.len());
            let record = TAGS.iter().fold(Record::new(), |it, &tag| it.with(tag, text.clone()));
            unsettled.push_back((writer.append(record).await.unwrap(), text));
        }
        let Some((appended, text)) = unsettled.pop_front() else { return saved };
        saved.push((appended.await.unwrap(), text));
        progress.saved[id].fetch_add(1, Relaxed);
    }
}

/// Waits until every writer is getting on, and every replica has caught up.
async fn await_health(client: &Client, progress: &Progress) {
    let (began, before) = (Instant::now(), progress.saved.each_ref().map(|it| it.load(Relaxed)));
    let is_well = async |node| {
        let replicas = client.status(NodeId(node)).await.map(|status| status.replicas);
        replicas
            .is_ok_and(|all| all.iter().all(|it| matches!(it.role, Role::Leader | Role::Follower)))
    };
    while progress.saved.iter().zip(before).any(|(now, before)| now.load(Relaxed) < before + 2000)
        || join_all([1, 2, 3].map(is_well)).await.contains(&false)
    {
        assert!(began.elapsed() < PATIENCE, "the cluster did not recover");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
