//! Nodes in this process, on real sockets and real files.

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use tagline_log::{Identity, *};
use tagline_node::{NodeConfig, Tuning};
use tagline_server::{Server, ServerConfig};
use tagline_store::StoreConfig;
use tempfile::TempDir;

pub const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];

/// Three nodes that each hold both [`SHARDS`].
pub struct Cluster {
    pub topology: Topology,
    pub client: Client,
    nodes: Vec<(TempDir, Option<Server>)>,
    /// Where the nodes listen, behind any front.
    addresses: [SocketAddr; 3],
}

impl Cluster {
    pub async fn start() -> Self {
        Self::behind(|address| address).await
    }

    /// Everyone reaches a node at the address that `front` gives for the node's own.
    pub async fn behind(front: impl Fn(String) -> String) -> Self {
        let ids = [1, 2, 3].map(NodeId);
        let listeners = ids.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let placed = |shard: ShardId| {
            let mut replicas = ids.to_vec();
            replicas.rotate_left(usize::from(shard.0) - 1);
            (shard, Placement::new(replicas))
        };
        let nodes = ids.into_iter().zip(addresses.map(|it| front(it.to_string()))).collect();
        let topology = Topology {
            version: 1,
            nodes,
            shards: SHARDS.map(placed).into(),
            ..Topology::default()
        };
        let start = |(id, listener)| {
            let dir = TempDir::new().unwrap();
            let server = Server::start(config(&dir, id, listener, &topology)).unwrap();
            (dir, Some(server))
        };
        let nodes = ids.into_iter().zip(listeners).map(start).collect();
        let client = Client::connect(&topology.nodes[&ids[0]]).await.unwrap();
        Self { client: client.with_patience(Duration::from_secs(120)), topology, nodes, addresses }
    }

    pub fn stop(&mut self, node: NodeId) {
        self.nodes[node.0 as usize - 1].1 = None;
    }

    pub fn wipe(&mut self, node: NodeId) {
        self.stop(node);
        self.nodes[node.0 as usize - 1].0 = TempDir::new().unwrap();
    }

    pub async fn restart(&mut self, node: NodeId) {
        self.stop(node);
        // An outgoing connection may have borrowed the port for a moment.
        let address = self.addresses[node.0 as usize - 1];
        let listener = eventually(async || TcpListener::bind(address).ok()).await;
        let (dir, server) = &mut self.nodes[node.0 as usize - 1];
        *server = Some(Server::start(config(dir, node, listener, &self.topology)).unwrap());
    }

    /// Starts a second process as `node`, on an empty folder and another port, which it gives.
    pub fn start_twin(&self, node: NodeId) -> (Server, SocketAddr, TempDir) {
        let (dir, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        (Server::start(config(&dir, node, listener, &self.topology)).unwrap(), address, dir)
    }

    /// Waits until a node has stopped by itself, and says why.
    pub async fn failure(&self, node: NodeId) -> String {
        self.nodes[node.0 as usize - 1].1.as_ref().expect("it was running").failed().await
    }

    pub async fn writer(&self, id: u64, home: ShardId) -> Writer {
        let spec = WriterSpec { id: WriterId(id), home, claim: 0, reserved: false };
        self.client.writer(spec).await.unwrap()
    }

    pub async fn await_role(&self, node: NodeId, is_wanted: impl Fn(Role) -> bool) {
        let all_are = |status: &NodeStatus| status.replicas.iter().all(|it| is_wanted(it.role));
        eventually(async || self.client.status(node).await.ok().filter(all_are)).await;
    }
}

fn config(dir: &TempDir, node: NodeId, listener: TcpListener, topology: &Topology) -> ServerConfig {
    let node = NodeConfig {
        identity: Identity { cluster: ClusterIdentity::new("test", 1), node },
        topology: Some(topology.clone()),
        store: StoreConfig { segment_bytes: 1 << 20, ..StoreConfig::default() },
        // Small, so that a follower that is away for a moment needs a snapshot.
        tuning: Tuning { backlog_bytes: 1 << 20, ..Tuning::default() },
    };
    ServerConfig {
        dir: dir.path().into(),
        listener,
        membership: None,
        uses_io_uring: node.identity.node == NodeId(2),
        node,
    }
}

pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let retries = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(120), retries).await.expect("it never happened")
}

pub async fn save(writer: &Writer, record: Record) -> Result<Position, Failure> {
    writer.append(record).await.unwrap().await
}

/// Appends records with these numbers and some padding, all at once.
pub async fn save_all(writer: &Writer, tag: Tag, numbers: std::ops::Range<u32>) -> Vec<Position> {
    let (mut pending, mut positions) = (Vec::new(), Vec::new());
    for number in numbers {
        let data = format!("{number:>1000}");
        pending.push(writer.append(Record::new().with(tag, data)).await.unwrap());
    }
    for appended in pending {
        positions.push(appended.await.unwrap());
    }
    positions
}

pub fn numbers(slices: &[Slice]) -> Vec<u32> {
    slices
        .iter()
        .map(|slice| str::from_utf8(&slice.data).unwrap().trim().parse().unwrap())
        .collect()
}

pub async fn read(reader: &mut Reader, count: usize) -> Vec<Slice> {
    let mut slices = Vec::new();
    while slices.len() < count {
        let next = tokio::time::timeout(Duration::from_secs(120), reader.next());
        slices.extend(next.await.expect("the read is stuck").unwrap().unwrap().slices);
    }
    slices
}
