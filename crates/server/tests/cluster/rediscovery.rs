//! Clients that find their cluster although every node that they knew is gone.

use std::net::TcpListener;
use std::time::Duration;

use tagline_log::{Identity, *};
use tagline_node::{NodeConfig, Tuning};
use tagline_server::{Server, ServerConfig};
use tagline_store::StoreConfig;
use tempfile::TempDir;

/// The cluster at one time of its life, when one node is all that it has.
struct Generation {
    topology: Topology,
    address: String,
    server: Server,
    _dir: TempDir,
}

fn generation(node: u32, version: u64) -> Generation {
    let (dir, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (node, address) = (NodeId(node), listener.local_addr().unwrap().to_string());
    let topology = Topology {
        raised_format: 0,
        version,
        nodes: [(node, address.clone())].into(),
        shards: [(ShardId::CONTROL, Placement::new(vec![node]))].into(),
        lineage: vec![Timeline { since: 1, id: 10 }],
    };
    let node = NodeConfig {
        identity: Identity { cluster: ClusterIdentity::new("rediscovery", 2), node },
        topology: Some(topology.clone()),
        store: StoreConfig { segment_bytes: 1 << 20, ..StoreConfig::default() },
        tuning: Tuning::default(),
    };
    let config = ServerConfig {
        dir: dir.path().into(),
        listener,
        membership: None,
        uses_io_uring: false,
        node,
    };
    Generation { topology, address, server: Server::start(config).unwrap(), _dir: dir }
}

async fn connect(contact: &Contact) -> Client {
    let client = Client::connect(contact.clone()).await.expect("the cluster is not found");
    client.with_patience(Duration::from_secs(60))
}

async fn assert_is_served_by(client: &Client, node: u32) {
    let leader = client.leader(ShardId::CONTROL).await;
    assert_eq!(leader, Ok(NodeId(node)), "the client has lost its cluster");
}

#[tokio::test]
async fn new_and_idle_clients_go_where_another_of_their_contact_has_seen_the_cluster() {
    let (old, new) = (generation(1, 1), generation(2, 2));
    let contact = Contact::from(&old.address);
    let (busy, idle) = (connect(&contact).await, connect(&contact).await);
    busy.learn(new.topology.clone());
    drop(old);
    assert_is_served_by(&busy, 2).await;

    assert_is_served_by(&connect(&contact).await, 2).await;
    assert_is_served_by(&idle, 2).await;
}

#[tokio::test]
async fn a_client_finds_a_restored_cluster_although_all_its_nodes_were_added_after_the_backup() {
    let (restored, undone) = (generation(1, 1), generation(2, 9));
    let client = connect(&Contact::from(&restored.address)).await;
    client.learn(undone.topology.clone());
    assert_is_served_by(&client, 2).await;

    drop(undone);
    let mut topology = Topology { version: 2, ..restored.topology.clone() };
    topology.lineage.push(Timeline { since: 2, id: 20 });
    restored.server.set_topology(topology);
    assert_is_served_by(&client, 1).await;
}

#[tokio::test]
async fn a_client_finds_a_restored_cluster_whose_control_shard_has_moved_to_an_unknown_node() {
    let (known, unknown, undone) = (generation(1, 1), generation(3, 1), generation(2, 9));
    let client = connect(&Contact::from(&known.address)).await;
    client.learn(undone.topology.clone());
    assert_is_served_by(&client, 2).await;

    let mut topology = Topology { version: 2, ..unknown.topology.clone() };
    topology.nodes.extend(known.topology.nodes.clone());
    topology.lineage.push(Timeline { since: 2, id: 20 });
    [&known, &unknown].into_iter().for_each(|it| it.server.set_topology(topology.clone()));
    drop(undone);
    assert_is_served_by(&client, 3).await;
}
