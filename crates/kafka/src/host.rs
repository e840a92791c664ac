//! What the broker needs from the node that it is part of.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::net::local::LocalNode;
use tagline_log::{Client, NodeId, NodeMemory, ShardId, Stamp};
use tagline_metadata::protocol::JobLatency;
use tagline_metadata::{Admin, AdminError, Catalog, ConfirmedCatalog, SoughtStarts};
use tagline_security::Authenticator;
use tokio::sync::{broadcast, watch};

use crate::threads::Threads;

/// How long the log gets to answer a question, before the client is told to look elsewhere.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);

/// What a broker needs from the node that it is part of.
#[derive(Clone)]
pub struct Host {
    /// How it lets its clients go when it is stopped.
    pub farewell: std::sync::Arc<crate::Farewell>,
    /// The node, whose id is its Kafka broker id.
    pub node: NodeId,
    /// The node's own link to the log.
    pub client: Client,
    /// The way to the node itself, for what goes to no other.
    pub local: LocalNode,
    /// Where the broker's work runs.
    pub threads: Threads,
    /// What the broker's budgets follow.
    pub memory: NodeMemory,
    /// The shards that the node leads, and in which term.
    pub leading: watch::Receiver<BTreeMap<ShardId, u64>>,
    /// For each shard that the node has led, the node that most likely took over.
    pub successors: watch::Receiver<BTreeMap<ShardId, NodeId>>,
    /// The node's copy of the catalog.
    pub catalog: watch::Receiver<Catalog>,
    /// How far the node has read the control shard's log, and the catalog as of there.
    pub logged_catalog: watch::Receiver<(Stamp, Catalog)>,
    /// Where workers' reports of late jobs arrive.
    pub job_latencies: broadcast::Sender<JobLatency>,
    /// How it keeps the node's retention from the records that its consumers are about to read.
    pub sought_starts: SoughtStarts,
    /// The way to change the catalog.
    pub admin: Admin,
    /// If there is one, clients must log in, and may do only what their rights allow.
    pub gatekeeper: Option<Authenticator>,
}

impl Host {
    /// A catalog with every edit that any node has confirmed so far.
    pub(crate) async fn confirmed_catalog(&self) -> Result<ConfirmedCatalog, AdminError> {
        ConfirmedCatalog::read(&self.client, &self.logged_catalog).await
    }
}
