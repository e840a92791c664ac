//! How a node that has been started at a new address is found again.
//!
//! Until the topology lists it there, it keeps telling its address to the nodes that it needs, and
//! learns theirs from their answers. It looks for them where they are listed, at the addresses that
//! it was started with, and wherever any answer says that they are. Once the control shard's replicas
//! have found each other, the node's owner has the topology changed, and this ends.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::directory::Directory;
use super::link::Hello;
use crate::store::{FolderState, Identity};
use crate::{Credentials, Introduction, NodeId, ShardId, Topology};

/// How long a round waits for answers.
const ROUND: Duration = Duration::from_secs(1);
/// The pause between rounds is a tenth of the time spent so far, within these limits.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
const MOST_PAUSE: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Announcer {
    pub identity: Identity,
    pub address: String,
    pub seeds: Vec<String>,
    pub credentials: Credentials,
    pub directory: Directory,
    pub topology: watch::Receiver<Topology>,
}

/// Two processes are running as one node, as when a folder was copied instead of moved.
#[derive(Debug, thiserror::Error)]
#[error(
    "another process is running as node {node}, at {address}. A node's folder must be in use in one \
     place only: stop that process, and start whichever of the two has the newer folder"
)]
pub struct DuplicateNode {
    /// The node.
    pub node: NodeId,
    /// Where the other is.
    pub address: String,
}

impl Announcer {
    pub async fn run(mut self) -> DuplicateNode {
        loop {
            let (node, address) = (self.identity.node, &self.address);
            let is_misplaced = |it: &Topology| it.nodes.get(&node).is_some_and(|it| it != address);
            if self.topology.wait_for(is_misplaced).await.is_err() {
                return std::future::pending().await;
            }
            if let Err(duplicate) = self.announce_until_listed().await {
                return duplicate;
            }
        }
    }

    async fn announce_until_listed(&self) -> Result<(), DuplicateNode> {
        let (began, address) = (Instant::now(), &self.address);
        let (mut leads, mut warn_at) = (BTreeSet::new(), began + WARNING_INTERVAL);
        tracing::info!(address, "this node has a new address, and is looking for its peers");
        loop {
            let topology = self.topology.borrow().clone();
            let Some(listed) = topology.nodes.get(&self.identity.node).filter(|it| *it != address)
            else {
                tracing::info!(address, "the cluster has taken note of this node's new address");
                return Ok(());
            };
            if Instant::now() >= warn_at {
                warn_at += WARNING_INTERVAL;
                tracing::warn!(
                    "this node is at {address}, and the cluster still has it at {listed}. That \
                     changes once shard 0 has a leader. If other nodes have moved too, give each \
                     some of their new addresses with --join or --create"
                );
            }
            self.directory.learn(&topology);
            self.directory.hint(self.identity.node, address);
            leads = self.round(&topology, leads).await?;
            sleep((began.elapsed() / 10).clamp(LEAST_PAUSE, MOST_PAUSE)).await;
        }
    }

    /// Calls on `leads` and on the known addresses, and gives the leads for the next round.
    async fn round(
        &self,
        topology: &Topology,
        mut leads: BTreeSet<String>,
    ) -> Result<BTreeSet<String>, DuplicateNode> {
        let Identity { cluster, node: me } = &self.identity;
        let needed = self.needed_nodes(topology);
        leads.extend(needed.iter().filter_map(|&node| self.directory.address(node, topology)));
        leads.extend(self.seeds.iter().chain(topology.nodes.get(me)).cloned());
        leads.remove(&self.address);

        let moved = Some((cluster.id, *me, self.address.clone()));
        let mut answers = JoinSet::from_iter(leads.into_iter().map(|address| {
            let hello = Hello { moved: moved.clone(), ..Hello::default() };
            Introduction::exchange(address, hello, self.credentials.clone())
        }));
        let (mut leads, deadline) = (BTreeSet::new(), Instant::now() + ROUND);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.join_next()).await {
            let Ok(Ok(Introduction {
                node,
                folder: FolderState::Used(owner, theirs),
                is_running: true,
                moved,
            })) = answer
            else {
                continue;
            };
            let place_of = |node| moved.get(node).or(theirs.nodes.get(node)).cloned();
            let Some(address) = place_of(&node).filter(|_| owner.cluster == *cluster) else {
                continue;
            };
            if node == *me && address != self.address {
                return Err(DuplicateNode { node, address });
            }
            self.directory.hint(node, &address);
            leads.extend(needed.iter().filter_map(place_of));
        }
        Ok(leads)
    }

    /// Those that may be the controller, and those with which this node shares a shard.
    fn needed_nodes(&self, topology: &Topology) -> BTreeSet<NodeId> {
        let shards = topology.shards.iter().filter(|&(&shard, place)| {
            shard == ShardId::CONTROL || place.holders().any(|node| node == self.identity.node)
        });
        shards.flat_map(|(_, place)| place.holders()).collect()
    }
}
