//! One node's Kafka broker: what all its connections share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tagline_log::net::local::{LocalReceiver, LocalSender};
use tagline_log::protocol::{Request, Response};
use tagline_log::{ShardId, Tag};
use tagline_metadata::{Catalog, Stream};

use crate::accumulator::Accumulator;
use crate::answer_pacer::AnswerPacer;
use crate::compat::misrouted_clients::MisroutedPartitions;
use crate::duty_cycle::DutyCycle;
use crate::groups::{CoordinatorHandle, Coordinators, OffsetSettler};
use crate::headroom::{Headroom, yield_to_urgent_input};
use crate::host::{Host, PATIENCE};
use crate::leader_cache::LeaderCache;
use crate::partitions::{Cursors, SurvivorReads, TailCache, TimeSearch};
use crate::producer_ids::ProducerIds;
use crate::request_budget::RequestBudget;
use crate::response_budget::ResponseBudget;
use crate::transactions::Transactions;

pub(crate) type LeadTimes = Mutex<BTreeMap<ShardId, (u64, Instant)>>;

/// Serves Kafka clients on one node.
pub struct Broker {
    pub(crate) host: Host,
    pub(crate) accumulator: Arc<Accumulator>,
    pub(crate) headroom: Arc<Mutex<Headroom>>,
    pub(crate) answers: ResponseBudget,
    pub(crate) answer_pacer: AnswerPacer,
    pub(crate) requests: RequestBudget,
    /// Paces the edits that are only judged. Those that are made wait for the log.
    pub(crate) judging: DutyCycle,
    pub(crate) leaders: LeaderCache,
    /// Of each shard, the last term that this node has led and leads no more.
    pub(crate) ended_terms: Mutex<BTreeMap<ShardId, u64>>,
    /// Of each shard that this node has led, its last term, and the catalog's next space when that began.
    pub(crate) lead_starts: Mutex<BTreeMap<ShardId, (u64, u32)>>,
    /// The same, with the time at which that term began.
    pub(crate) lead_times: Arc<LeadTimes>,
    /// The lowest space that is dead, and the version of the catalog in which it was sought.
    first_dead_space: Mutex<(Option<u32>, u64)>,
    /// Those of librdkafka's producers that want no answers, whose connections end at the first refusal.
    pub(crate) hung_up_on: Mutex<MisroutedPartitions>,
    pub(crate) tails: TailCache,
    pub(crate) survivors: SurvivorReads,
    pub(crate) cursors: Arc<Cursors>,
    pub(crate) time_search: TimeSearch,
    pub(crate) coordinators: Coordinators,
    pub(crate) transactions: Arc<Transactions>,
    pub(crate) producer_ids: ProducerIds,
    /// A connection to the node for [`Request::PauseAge`], which must not wait behind any records.
    age_link: Mutex<(LocalSender<Request>, LocalReceiver<Response>)>,
}

impl Broker {
    pub(crate) fn new(mut host: Host) -> Self {
        host.client = host.client.with_patience(PATIENCE);
        let headroom = Arc::new(Mutex::new(Headroom::new(Instant::now())));
        let lead_times = Arc::default();
        let transactions =
            Transactions::start(host.clone(), Arc::clone(&headroom), Arc::clone(&lead_times));
        Self {
            accumulator: Accumulator::new(&host, Arc::clone(&headroom)),
            headroom,
            answers: ResponseBudget::new(host.memory),
            answer_pacer: AnswerPacer::new(),
            requests: RequestBudget::new(host.memory),
            judging: DutyCycle::default(),
            leaders: LeaderCache::new(host.clone()),
            ended_terms: Mutex::default(),
            lead_starts: Mutex::default(),
            lead_times,
            first_dead_space: Mutex::default(),
            hung_up_on: Mutex::default(),
            tails: TailCache::new(host.client.clone()),
            survivors: SurvivorReads::default(),
            cursors: Cursors::start(),
            time_search: TimeSearch::default(),
            coordinators: Coordinators::start(host.clone(), Arc::clone(&transactions)),
            transactions,
            producer_ids: ProducerIds::default(),
            age_link: host.local.connect().into(),
            host,
        }
    }

    pub(crate) fn offset_settler<'a>(
        &'a self,
        coordinator_handle: &'a CoordinatorHandle,
    ) -> OffsetSettler<'a> {
        OffsetSettler {
            transactions: &self.transactions,
            client: &self.host.client,
            coordinator_handle,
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

    /// Waits until so much background traffic is not in the way of jobs' urgent input.
    pub(crate) async fn yield_to_urgent_input(&self, bytes: usize) {
        yield_to_urgent_input(&self.headroom, bytes).await;
    }

    /// Tells the node that producers of the streams with these spaces are kept waiting.
    pub(crate) fn pause_age(&self, spaces: &[u32]) {
        let clocks = self.catalog().clocks_awaiting(spaces);
        if !clocks.is_empty() {
            let (link, _) = &mut *self.age_link.lock();
            link.push(Request::PauseAge(clocks));
            link.flush();
        }
    }

    /// The shard that a partition is on, as far as this node knows.
    pub(crate) fn home(&self, tag: Tag) -> ShardId {
        self.host.catalog.borrow().home(tag)
    }

    pub(crate) fn leads(&self, shard: ShardId) -> bool {
        self.host.leading.borrow().contains_key(&shard)
    }

    /// Whether a partition's topic may have replaced another, and no other node has ever led the partition.
    pub(crate) fn may_be_remade_under_own_lead(&self, tag: Tag) -> bool {
        let start = self.lead_starts.lock().get(&tag.anchor()).copied();
        let is_new = start.is_some_and(|(term, space)| {
            tag.space() >= space && self.host.leading.borrow().get(&tag.anchor()) == Some(&term)
        });
        let (catalog, mut dead) = (self.host.catalog.borrow(), self.first_dead_space.lock());
        if dead.1 != catalog.version {
            *dead = (catalog.dead_spaces().ranges().first().map(|it| it.start), catalog.version);
        }
        is_new && catalog.times_moved(tag) == 0 && dead.0.is_some_and(|it| it < tag.space())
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
