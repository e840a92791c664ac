//! One node's door: what all its connections share.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use tagline_control::{Admin, Catalog, Stream};
use tagline_log::{Client, NodeId, ShardId, Tag};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, watch};

use crate::api::Caller;
use crate::connection;
use crate::groups::Seats;
use crate::partitions::Tails;
use crate::producer_ids::ProducerIds;
use crate::scout::Scout;

const MAX_CONNECTIONS: usize = 20_000;

/// How long the log gets to answer a question, before the client is told to look elsewhere.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);

/// What a door needs from the node that it is part of.
#[derive(Clone)]
pub struct Host {
    /// The node, whose id is its Kafka broker id.
    pub node: NodeId,
    /// The node's own link to the log.
    pub client: Client,
    /// The shards that the node leads, and in which term.
    pub leading: watch::Receiver<BTreeMap<ShardId, u64>>,
    /// The node's copy of the catalog.
    pub catalog: watch::Receiver<Catalog>,
    /// The way to change the catalog.
    pub admin: Admin,
}

/// Serves Kafka clients on one node.
pub struct Door {
    pub(crate) host: Host,
    pub(crate) scout: Scout,
    pub(crate) tails: Tails,
    pub(crate) seats: Seats,
    pub(crate) producer_ids: ProducerIds,
    connections: Semaphore,
}

impl Door {
    /// Starts the door's background work on the current runtime.
    pub fn open(mut host: Host) -> Arc<Self> {
        host.client = host.client.with_patience(PATIENCE);
        Arc::new(Self {
            scout: Scout::new(host.client.clone()),
            tails: Tails::new(host.client.clone()),
            seats: Seats::start(host.clone()),
            producer_ids: ProducerIds::default(),
            connections: Semaphore::new(MAX_CONNECTIONS),
            host,
        })
    }

    /// Serves one client until either side hangs up.
    pub async fn serve(self: Arc<Self>, stream: impl AsyncRead + AsyncWrite + Unpin, peer: IpAddr) {
        let Ok(_place) = self.connections.try_acquire() else {
            return tracing::warn!(%peer, "turned a Kafka client away: too many connections");
        };
        // Without a catalog, every topic would seem not to exist.
        let ending = if self.await_catalog(1).await {
            connection::serve(stream, &Caller::new(&self, peer)).await
        } else {
            connection::Hangup::CutOff
        };
        if ending.blames_client() {
            tracing::info!(%peer, "hung up on a Kafka client: {ending}");
        } else {
            tracing::debug!(%peer, "a Kafka connection ended: {ending}");
        }
    }

    pub(crate) fn catalog(&self) -> Catalog {
        self.host.catalog.borrow().clone()
    }

    /// Whether this node's catalog reached `version` in good time.
    pub(crate) async fn await_catalog(&self, version: u64) -> bool {
        let mut catalog = self.host.catalog.clone();
        let reached = async { catalog.wait_for(|it| it.version >= version).await.is_ok() };
        tokio::time::timeout(PATIENCE, reached).await.unwrap_or(false)
    }

    pub(crate) fn stream(&self, name: &str) -> Option<Arc<Stream>> {
        self.host.catalog.borrow().stream(name).cloned()
    }

    pub(crate) fn leads(&self, shard: ShardId) -> bool {
        self.host.leading.borrow().contains_key(&shard)
    }
}

/// The tag of a partition as a client numbers it.
pub(crate) fn tag_of(stream: Option<&Stream>, partition: i32) -> Result<Tag, ResponseError> {
    let tag = stream.zip(partition.try_into().ok()).and_then(|(stream, index)| stream.tag(index));
    tag.ok_or(ResponseError::UnknownTopicOrPartition)
}
