//! A cluster to which nothing is sent.

use std::thread::sleep;
use std::time::Duration;

use tagline_log::{Client, NodeId, ShardId};
use tagline_testbed::cluster::Role;

use crate::harness::{Cluster, PATIENCE, freeze, until};
use crate::wire::*;

/// The index of the data shard's last entry, according to the first node.
fn applied(cluster: &Cluster) -> u64 {
    let status = cluster.cli().status().unwrap();
    let node = status.nodes_of(Role::Log).next().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(node.address.as_str()).await.unwrap();
        let replicas = client.status(NodeId(node.id as u32)).await.unwrap().replicas;
        replicas.iter().find(|replica| replica.shard == ShardId(1)).unwrap().applied
    })
}

#[test]
fn an_idle_shard_is_left_alone_and_its_frozen_leader_is_still_replaced() {
    let cluster = Cluster::start(&[]);
    cluster.with_leader(|wire| wire.produce(batch(&["a"], None)));
    let (processes, leader) = (cluster.processes(), cluster.leader_index());
    until(|| {
        let before = applied(&cluster);
        sleep(Duration::from_secs(4));
        Ok(applied(&cluster) == before)
    });

    // Asking for the status does not wake a shard.
    let old = cluster.cli().status().unwrap().shards[1].leader;
    freeze(processes[leader]);
    let has_heir = |status: &tagline_testbed::cluster::Status| {
        status.shards[1].leader.is_some_and(|new| Some(new) != old)
    };
    cluster.cli().wait_until("another node leads", PATIENCE, has_heir).unwrap();
    let heir = cluster.leader_according_to((leader + 1) % 3).unwrap();
    assert_eq!(cluster.connect(heir).produce(batch(&["b"], None)), Ok(1));
    processes[leader].resume().unwrap();
}

#[test]
fn records_expire_on_a_shard_that_has_gone_quiescent() {
    let cluster = Cluster::start(&[]);
    cluster.with_leader(|wire| wire.produce(batch(&["a"], None)));
    sleep(Duration::from_secs(4));
    cluster.cli().run(&["stream", "alter", TOPIC, "--retention", "6s"]).unwrap();
    until(|| Ok(cluster.with_leader(|wire| wire.list_offset(EARLIEST)) == 1));
}
