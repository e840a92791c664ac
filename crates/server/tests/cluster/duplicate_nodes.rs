//! Of two processes that run as one node, only the one at its address is heard, and the other stops.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tagline_log::*;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::harness::*;

const TAG: Tag = Tag::local(SHARDS[0], 100, 0);
const NODE: NodeId = NodeId(3);
const PATIENCE: Duration = Duration::from_secs(120);

/// An address that leads new connections to wherever `target` says.
fn movable(target: Arc<Mutex<String>>) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let front = listener.local_addr().unwrap().to_string();
    let listener = TcpListener::from_std(listener).unwrap();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let address = target.lock().unwrap().clone();
            let Ok(mut far) = TcpStream::connect(address).await else { continue };
            [&near, &far].into_iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    front
}

#[tokio::test]
async fn a_process_that_its_nodes_address_does_not_lead_to_is_stopped() {
    let cluster = Cluster::start().await;
    let (twin, _, _folder) = cluster.start_twin(NODE);
    let reason = timeout(PATIENCE, twin.failed()).await.expect("the twin runs on");
    assert!(reason.contains(&cluster.topology.nodes[&NODE]), "{reason}");
    save_all(&cluster.writer(1, SHARDS[0]).await, TAG, 0..1).await;
    cluster.await_role(NODE, |role| matches!(role, Role::Follower | Role::Leader)).await;
}

#[tokio::test]
async fn a_process_that_is_connected_to_its_peers_is_stopped_once_another_has_its_address() {
    let targets = Mutex::new(Vec::new());
    let front = |address| {
        let target = Arc::new(Mutex::new(address));
        targets.lock().unwrap().push(Arc::clone(&target));
        movable(target)
    };
    let cluster = Cluster::behind(front).await;
    cluster.await_role(NODE, |role| role == Role::Follower).await;

    // A twin that calls its peers before the address has moved is stopped, and started again.
    let twins = async {
        loop {
            let (twin, address, _folder) = cluster.start_twin(NODE);
            *targets.lock().unwrap()[2].lock().unwrap() = address.to_string();
            twin.failed().await;
        }
    };
    // An idle follower would not notice for some seconds that its connections have been closed.
    let writes = async {
        let writer = cluster.writer(1, SHARDS[0]).await;
        loop {
            _ = save(&writer, Record::new().with(TAG, "x")).await;
        }
    };
    let reason = tokio::select! {
        reason = timeout(PATIENCE, cluster.failure(NODE)) => reason.expect("the old one runs on"),
        reason = twins => reason,
        reason = writes => reason,
    };
    assert!(reason.contains("Two processes must not act as one node"), "{reason}");
}
