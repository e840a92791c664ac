//! Kafka's transactions, on [those of the log](tagline_log::transaction).
//!
//! A transactional id is a name, whose home is chosen as a group's shard is. Its coordinator is that shard's
//! leader, and keeps nothing that must outlive it: only which connections may speak for each producer.
//! Batches are staged by `api/produce`, and a group's offsets wait in `groups/pending`.

mod coordinator;
mod inspect;
mod late_requests;
mod latest;
mod ownership;
mod paced_log;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{iter, unfold};
use parking_lot::Mutex;
use tagline_log::ShardId;
use tagline_log::transaction::Producer;
use tagline_metadata::Catalog;
use tagline_transactions::{Name, PIECE_BYTES, Settler, Turns};
use tokio::time::sleep;

pub use coordinator::{Holder, TransactionError};
pub use inspect::{STATES, state_name};
pub use late_requests::{Arrival, Connection, Destination};

use crate::broker::LeadTimes;
use crate::groups::shard_of;
use crate::headroom::Headroom;
use crate::{FIRST_SOURCE, Host};
use late_requests::LateRequests;
use latest::LatestTransactions;
use paced_log::PacedLog;

/// The first format that has transactions.
const FORMAT: u32 = 22;
/// How often a shard that has unsettled transactions is asked which are overdue.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// This node's part in transactions.
pub struct Transactions {
    host: Host,
    log: PacedLog,
    turns: Turns,
    latest: Mutex<LatestTransactions>,
    lead_times: Arc<LeadTimes>,
    pub late_requests: Mutex<LateRequests>,
}

/// Whether the cluster has them. A node that has no catalog yet cannot know that it has not.
pub fn are_served(catalog: &Catalog) -> bool {
    catalog.version == 0 || catalog.format() >= FORMAT
}

/// None for numbers that no producer has been given.
pub fn producer(id: i64, epoch: i16) -> Option<Producer> {
    Some(Producer { source: FIRST_SOURCE + u64::try_from(id).ok()?, epoch: epoch.try_into().ok()? })
}

/// The inverse of [`producer`].
pub fn id_and_epoch(producer: Producer) -> (i64, i16) {
    (producer.source.wrapping_sub(FIRST_SOURCE) as i64, producer.epoch as i16)
}

impl Transactions {
    pub fn start(
        host: Host,
        headroom: Arc<Mutex<Headroom>>,
        lead_times: Arc<LeadTimes>,
    ) -> Arc<Self> {
        let log = PacedLog { client: host.client.clone(), node: host.node, headroom };
        let (turns, latest, late_requests) = Default::default();
        let this = Arc::new(Self { host, log, turns, latest, lead_times, late_requests });
        tokio::spawn(Arc::clone(&this).sweep());
        this
    }

    fn settler(&self) -> Settler<'_, PacedLog> {
        Settler::new(&self.log, PIECE_BYTES).taking_turns(&self.turns)
    }

    fn home_of(&self, name: &str) -> ShardId {
        shard_of(&self.host.catalog.borrow(), name)
    }

    /// A transactional id, whichever node coordinates it.
    pub fn name<'a>(&'a self, name: &'a str) -> Name<'a, PacedLog> {
        Name::new(self.settler(), self.home_of(name), name)
    }

    /// Settles what is overdue on the shards that this node leads, for as long as it runs.
    async fn sweep(self: Arc<Self>) {
        let rounds = unfold(&self.host, next_round).flat_map(iter);
        self.settler().sweep(rounds.boxed()).await;
    }
}

/// The node is asked first, because a question would keep an idle shard from resting.
async fn next_round(host: &Host) -> Option<(Vec<ShardId>, &Host)> {
    sleep(SWEEP_INTERVAL).await;
    host.leading.has_changed().ok()?;
    let replicas = host.client.status(host.node).await.map(|it| it.replicas).unwrap_or_default();
    let unsettled = replicas.iter().filter(|it| it.unsettled_transactions > 0).map(|it| it.shard);
    Some((unsettled.filter(|shard| host.leading.borrow().contains_key(shard)).collect(), host))
}
