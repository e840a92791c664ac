//! A cluster to which nothing is sent.

use std::thread::sleep;
use std::time::Duration;

use kafka_protocol::ResponseError::LeaderNotAvailable;
use tagline_log::{Client, NodeId, ShardId};
use tagline_testbed::cluster::{Role, Status};

use crate::harness::{Cluster, PATIENCE, freeze, persist, until};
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
    let (processes, producer) = (cluster.processes(), cluster.with_leader(Wire::new_producer));
    until(|| {
        let before = applied(&cluster);
        sleep(Duration::from_secs(4));
        Ok(applied(&cluster) == before)
    });

    // Asking for the status does not wake a shard.
    let is_led = |status: &Status| status.shards[1].leader.is_some();
    let old = cluster.cli().wait_until("a node leads", PATIENCE, is_led).unwrap().shards[1].leader;
    let leader = old.unwrap() as usize - 1;
    let witness = (leader + 1) % 3;
    freeze(processes[leader]);
    let has_heir = |status: &Status| status.shards[1].leader.is_some_and(|new| Some(new) != old);
    cluster.cli_of(witness).wait_until("another node leads", PATIENCE, has_heir).unwrap();
    // A new leader is named before it can serve. The batch is numbered, so it may be sent again.
    let offset = persist(|| match cluster.leader_according_to(witness)? {
        same if same == leader => Err(LeaderNotAvailable),
        heir => cluster.connect(heir).produce(batch(&["b"], Some(producer))),
    });
    assert_eq!(offset, 1);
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
