//! Metadata in a cluster that is too large for every node to know every other.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use kafka_protocol::messages::MetadataRequest;
use tagline_testbed::cluster::{Layout, Role};

use crate::harness::{Cluster, freeze, persist, until};
use crate::wire::lost;

const NODES: u16 = 20;
/// Requests within this time share one proof of who leads.
const LEADER_FRESHNESS: Duration = Duration::from_millis(20);

fn start() -> Cluster {
    Cluster::laid_out(
        Layout { log_nodes: NODES, racks: 5, workers: 0, restart: false, ..Layout::default() },
        &[],
    )
}

fn open_files(pid: u32) -> BTreeSet<PathBuf> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    descriptors.flat_map(|it| it?.path().read_link()).collect()
}

#[test]
fn a_node_that_was_never_asked_names_nobody_on_a_silent_rack_and_connects_to_few() {
    let cluster = start();
    let (status, leader) = (cluster.cli().status().unwrap(), cluster.leader_index());
    let nodes = Vec::from_iter(status.nodes_of(Role::Log));
    let rack = &nodes[leader].rack;
    let silent =
        BTreeSet::from_iter(nodes.iter().filter(|node| node.rack == *rack).map(|node| node.id));
    let asked = nodes.iter().rposition(|node| node.rack != *rack).unwrap();
    let files_before = open_files(nodes[asked].process().pid());
    let on_rack = || nodes.iter().filter(|node| node.rack == *rack).map(|node| node.process());
    on_rack().for_each(freeze);
    std::thread::sleep(LEADER_FRESHNESS);

    // An idle shard is found to have lost its leader only now, and the nodes' last answers are still fresh.
    let request = MetadataRequest::default().with_topics(None);
    let told = persist(|| {
        let told = cluster.connect(asked).call(&request).map_err(lost)?;
        crate::wire::outcome(told.topics[0].partitions[0].error_code, told)
    });
    let listed = BTreeSet::from_iter(told.brokers.iter().map(|broker| *broker.node_id as u64));
    assert!(listed.contains(&(*told.topics[0].partitions[0].leader_id as u64)));
    assert!(listed.is_disjoint(&silent), "{listed:?} has some of {silent:?}");

    // Calls to a frozen node hang, and so do those that others have this node relay there. Its death ends
    // them. Had this node made its own survey, it would still be connected to all 15 of the living.
    on_rack().for_each(|process| process.kill().unwrap());
    until(|| Ok(open_files(nodes[asked].process().pid()).difference(&files_before).count() < 11));
}

#[test]
fn a_new_leader_is_named_while_every_replica_of_the_control_shard_is_frozen() {
    let cluster = start();
    let (status, leader) = (cluster.cli().status().unwrap(), cluster.leader_index());
    let nodes = Vec::from_iter(status.nodes_of(Role::Log));
    let is_frozen =
        |index: usize| index == leader || status.shards[0].wanted.contains(&nodes[index].id);
    (0..nodes.len())
        .filter(|&index| is_frozen(index))
        .for_each(|index| freeze(nodes[index].process()));

    let asked = (0..nodes.len()).rfind(|&index| !is_frozen(index)).unwrap();
    assert!(!is_frozen(persist(|| cluster.leader_according_to(asked))));
}
