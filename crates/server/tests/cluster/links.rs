//! Connections that are slow, silent, crowded or idle.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tagline_log::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

const TAG: Tag = Tag::local(SHARDS[0], 100, 0);
const CHUNK_BYTES: usize = 4 << 10;
const CHUNK_TIME: Duration = Duration::from_millis(10);

/// The address of a proxy that gives each connection's two directions to `pass`.
fn proxy<F>(
    address: String,
    pass: impl Fn(OwnedReadHalf, OwnedWriteHalf) -> F + Send + 'static,
) -> String
where
    F: Future<Output = ()> + Send + 'static,
{
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let front = listener.local_addr().unwrap().to_string();
    let listener = TcpListener::from_std(listener).unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(&address).await else { continue };
            [&near, &far].into_iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            let (near, far) = (near.into_split(), far.into_split());
            let (there, back) = (pass(near.0, far.1), pass(far.0, near.1));
            tokio::spawn(async { tokio::select!(() = there => {}, () = back => {}) });
        }
    });
    front
}

/// A proxy that passes a chunk at a time, on each connection and in each direction.
fn throttled(address: String) -> String {
    proxy(address, async |mut from, mut to| {
        let mut chunk = [0; CHUNK_BYTES];
        while let Ok(len @ 1..) = from.read(&mut chunk).await
            && to.write_all(&chunk[..len]).await.is_ok()
        {
            tokio::time::sleep(CHUNK_TIME * len as u32 / CHUNK_BYTES as u32).await;
        }
    })
}

/// Silences one connection for good, without closing it: the next to carry its bait once it
/// is set. A router that loses one flow does that.
#[derive(Clone)]
struct Trap {
    bait: Vec<u8>,
    is_set: Arc<AtomicBool>,
}

impl Trap {
    const BAIT: &[u8] = b"the bait";

    fn new(bait: impl Into<Vec<u8>>) -> Self {
        Self { bait: bait.into(), is_set: Arc::default() }
    }

    fn set(&self) {
        self.is_set.store(true, SeqCst);
    }

    fn has_sprung(&self) -> bool {
        !self.is_set.load(SeqCst)
    }

    fn before(&self, address: String) -> String {
        let trap = self.clone();
        proxy(address, move |from, to| trap.clone().pass(from, to))
    }

    async fn pass(self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let mut chunk = [0; CHUNK_BYTES];
        while let Ok(len @ 1..) = from.read(&mut chunk).await {
            let is_bait = chunk[..len].windows(self.bait.len()).any(|it| it == self.bait);
            if is_bait && self.is_set.swap(false, SeqCst) {
                return std::future::pending().await;
            } else if to.write_all(&chunk[..len]).await.is_err() {
                return;
            }
        }
    }
}

#[tokio::test]
async fn a_record_that_takes_longer_to_send_than_anyone_waits_for_a_sign_of_life_gets_through() {
    let cluster = Cluster::behind(throttled).await;
    let data = vec![7; 340 * CHUNK_BYTES];
    let record = Record::new().with(TAG, data.clone());
    let writer = cluster.writer(1, SHARDS[0]).await;
    let saved = tokio::time::timeout(Duration::from_secs(120), save(&writer, record));
    saved.await.expect("it never arrived").unwrap();
    assert_eq!(read(&mut cluster.client.reader(ReadSpec::new([TAG])), 1).await[0].data, data);
}

#[tokio::test]
async fn the_connections_of_a_quiescent_shard_are_not_taken_for_broken() {
    let opened = Arc::new(AtomicUsize::new(0));
    let counted = |address| {
        let opened = Arc::clone(&opened);
        proxy(address, move |mut from, mut to| {
            opened.fetch_add(1, SeqCst);
            async move { drop(tokio::io::copy(&mut from, &mut to).await) }
        })
    };
    let cluster = Cluster::behind(counted).await;
    for shard in SHARDS {
        cluster.client.leader(shard).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(6)).await;
    let before = opened.load(SeqCst);
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(opened.load(SeqCst), before);
}

#[tokio::test]
async fn a_replay_is_not_in_front_of_the_answers_of_the_node_that_serves_it() {
    let cluster = Cluster::behind(throttled).await;
    let record = Record::new().with(TAG, vec![7; 200 * CHUNK_BYTES]);
    save(&cluster.writer(1, SHARDS[0]).await, record).await.unwrap();
    let spec = ReadSpec { source: Source::Follower, ..ReadSpec::new([TAG]) };
    let mut reader = cluster.client.reader(spec);
    let mut rounds = 0;
    let ask = async {
        loop {
            for &node in cluster.topology.nodes.keys() {
                drop(cluster.client.status(node).await);
            }
            rounds += 1;
            tokio::time::sleep(20 * CHUNK_TIME).await;
        }
    };
    tokio::select!(_ = read(&mut reader, 1) => {}, () = ask => {});
    // On one connection, no round could end between the slice's first byte and its last.
    assert!(rounds > 3, "only {rounds} rounds of questions were answered meanwhile");
}

#[tokio::test]
async fn a_replay_whose_own_connection_falls_silent_goes_on_over_another() {
    let trap = Trap::new(Trap::BAIT);
    let cluster = Cluster::behind(|address| trap.before(address)).await;
    let record = Record::new().with(TAG, Trap::BAIT.repeat(2));
    save(&cluster.writer(1, SHARDS[0]).await, record).await.unwrap();
    for &node in cluster.topology.nodes.keys() {
        let has_it = |it: &NodeStatus| it.replicas[0].counters.slices == 1;
        eventually(async || cluster.client.status(node).await.ok().filter(has_it)).await;
    }
    trap.set();
    let spec = ReadSpec { source: Source::Follower, ..ReadSpec::new([TAG]) };
    assert_eq!(read(&mut cluster.client.reader(spec), 1).await[0].data, Trap::BAIT.repeat(2));
    assert!(trap.has_sprung());
}

#[tokio::test]
async fn a_replica_catches_up_although_the_connection_that_brings_its_snapshot_falls_silent() {
    // A snapshot names the shard's writers.
    const WRITER: u64 = 0x1234_5678_9abc_def0;
    let trap = Trap::new(postcard::to_stdvec(&WriterId(WRITER)).unwrap());
    let mut cluster = Cluster::behind(|address| trap.before(address)).await;
    let is_whole = |role| matches!(role, Role::Follower | Role::Leader);
    for &node in cluster.topology.nodes.keys() {
        cluster.await_role(node, is_whole).await;
    }
    cluster.wipe(NodeId(3));
    save(&cluster.writer(WRITER, SHARDS[0]).await, Record::new().with(TAG, "first")).await.unwrap();
    save_all(&cluster.writer(1, SHARDS[0]).await, TAG, 0..3000).await;
    trap.set();
    cluster.restart(NodeId(3)).await;
    cluster.await_role(NodeId(3), is_whole).await;
    assert!(trap.has_sprung());
}

#[tokio::test]
async fn nodes_that_dial_each_other_at_once_get_through_although_a_greeting_takes_two_seconds() {
    let tardy = async |mut from: OwnedReadHalf, mut to: OwnedWriteHalf| {
        drop(from.peek(&mut [0]).await);
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(tokio::io::copy(&mut from, &mut to).await);
    };
    let cluster = Cluster::behind(|address| proxy(address, tardy)).await;
    cluster.await_role(NodeId(1), |role| matches!(role, Role::Follower | Role::Leader)).await;
}

#[tokio::test]
async fn both_ends_of_a_connection_probe_it_when_it_is_idle() {
    let cluster = Cluster::start().await;
    cluster.await_role(NodeId(1), |role| role != Role::Returning).await;
    let address: std::net::SocketAddr = cluster.topology.nodes[&NodeId(1)].parse().unwrap();
    let port = format!(":{:04X}", address.port());
    // The columns are the near end, the far end and the timer, in which 2 is the keepalive.
    let is_probed = |end: usize| {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
        rows.any(|row| row[end].ends_with(&port) && row[5].starts_with("02"))
    };
    eventually(async || (is_probed(1) && is_probed(2)).then_some(())).await;
}
