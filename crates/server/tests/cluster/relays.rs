//! Callers that reach a node only through another.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use tagline_log::net::connection::{FramedConnection, Hello, Purpose};
use tagline_log::*;

use crate::harness::*;

#[tokio::test]
async fn a_node_relays_only_to_the_addresses_of_its_own_topology() {
    let cluster = Cluster::start().await;
    let bystander = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (unlisted, was_called) =
        (bystander.local_addr().unwrap(), Arc::new(AtomicBool::new(false)));
    let flag = Arc::clone(&was_called);
    tokio::spawn(async move { flag.store(bystander.accept().await.is_ok(), SeqCst) });
    let ask_for = async |address: String| {
        let to = Some((cluster.client.cluster().clone(), NodeId(1)));
        let hello = Hello { to, purpose: Purpose::Relay(NodeId(2), address), login: None };
        let relay = &cluster.topology.nodes[&NodeId(1)];
        FramedConnection::dial(relay, &hello, &Credentials::default()).await.map(drop)
    };
    ask_for(cluster.topology.nodes[&NodeId(2)].clone()).await.unwrap();
    let refusal = ask_for(unlisted.to_string()).await.unwrap_err().to_string();
    assert!(refusal.contains("does not list node 2") && !was_called.load(SeqCst), "{refusal}");
}
