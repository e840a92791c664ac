//! One node's door: what all its connections share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tagline_log::{ADMISSION_TIME, Client, NodeId, OtherProtocol, ShardId, Stamp, Tag};
use tagline_metadata::{Admin, Catalog, Stream};
use tagline_security::{Authenticator, Login};
use tokio::sync::watch;

use crate::accumulator::Accumulator;
use crate::api::{ClientContext, Library, log_in, watch_leads};
use crate::connection::{self, CloseReason};
use crate::groups::Coordinators;
use crate::leader_cache::LeaderCache;
use crate::partitions::{TailCache, TimeSearch};
use crate::producer_ids::ProducerIds;
use crate::request_budget::RequestBudget;
use crate::response_budget::ResponseBudget;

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
    /// How far the node has read the control shard's log, and the catalog as of there.
    pub logged_catalog: watch::Receiver<(Stamp, Catalog)>,
    /// The way to change the catalog.
    pub admin: Admin,
    /// If there is one, clients must log in, and may do only what their rights allow.
    pub gatekeeper: Option<Authenticator>,
}

/// Serves Kafka clients on one node.
pub struct Broker {
    pub(crate) host: Host,
    pub(crate) accumulator: Accumulator,
    pub(crate) answers: ResponseBudget,
    requests: RequestBudget,
    pub(crate) scout: LeaderCache,
    /// Of each shard, the last term that this node has led and leads no more.
    pub(crate) ended_terms: Mutex<BTreeMap<ShardId, u64>>,
    pub(crate) tails: TailCache,
    pub(crate) time_search: TimeSearch,
    pub(crate) seats: Coordinators,
    pub(crate) producer_ids: ProducerIds,
}

impl Broker {
    /// Starts the door's background work on the current runtime.
    pub fn open(mut host: Host) -> Arc<Self> {
        host.client = host.client.with_patience(PATIENCE);
        let leading = host.leading.clone();
        let door = Arc::new(Self {
            accumulator: Accumulator::new(host.node, &host.client),
            answers: ResponseBudget::new(),
            requests: RequestBudget::default(),
            scout: LeaderCache::new(host.clone()),
            ended_terms: Mutex::default(),
            tails: TailCache::new(host.client.clone()),
            time_search: TimeSearch::default(),
            seats: Coordinators::start(host.clone()),
            producer_ids: ProducerIds::default(),
            host,
        });
        tokio::spawn(watch_leads(Arc::downgrade(&door), leading));
        door
    }

    /// Serves one client until either side hangs up.
    pub async fn serve(self: Arc<Self>, client: OtherProtocol) {
        let (peer, slot) = (client.from.ip(), client.slot.clone());
        let ending = tokio::select! {
            biased;
            Err(ending) = self.admit_and_serve(client) => ending,
            () = slot.evicted() => CloseReason::Evicted,
        };
        if ending.blames_client() {
            tracing::info!(%peer, "hung up on a Kafka client: {ending}");
        } else {
            tracing::debug!(%peer, "a Kafka connection ended: {ending}");
        }
    }

    async fn admit_and_serve(&self, client: OtherProtocol) -> Result<Infallible, CloseReason> {
        let OtherProtocol { mut socket, from, slot, .. } = client;
        let (login, library) = match &self.host.gatekeeper {
            Some(gatekeeper) => {
                let login = tokio::time::timeout(ADMISSION_TIME, log_in(&mut socket, gatekeeper));
                let (login, library) = login.await.map_err(|_| CloseReason::Idle)??;
                (Some(login), library)
            }
            None => (None, Library::Other),
        };
        slot.let_in();
        // Without a catalog, every topic would seem not to exist.
        if !self.await_catalog(1).await {
            return Err(CloseReason::CutOff);
        }
        let revoked = OptionFuture::from(login.as_ref().map(Login::revoked));
        let caller = ClientContext::new(self, from.ip(), login, library);
        tokio::select! {
            biased;
            Some(()) = revoked => Err(CloseReason::Revoked),
            ending = connection::serve(socket, slot, &caller, &self.answers, self.requests.share()) => ending,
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

    /// The shard that a partition is on, as far as this node knows.
    pub(crate) fn home(&self, tag: Tag) -> ShardId {
        self.host.catalog.borrow().home(tag)
    }

    pub(crate) fn leads(&self, shard: ShardId) -> bool {
        self.host.leading.borrow().contains_key(&shard)
    }

    /// Ends once this node does not lead `shard`.
    pub(crate) async fn lead_lost(&self, shard: ShardId) {
        let mut leading = self.host.leading.clone();
        drop(leading.wait_for(|leading| !leading.contains_key(&shard)).await);
    }
}

/// A stream that a client has named, or why it cannot have it.
pub(crate) type Found = Result<Arc<Stream>, ResponseError>;

/// The tag of a partition as a client numbers it.
pub(crate) fn tag_of(stream: &Found, partition: i32) -> Result<Tag, ResponseError> {
    let stream = stream.as_ref().map_err(|error| *error)?;
    let tag = partition.try_into().ok().and_then(|index| stream.tag(index));
    tag.ok_or(ResponseError::UnknownTopicOrPartition)
}
