//! The connections that a node has accepted, of every protocol, and which to close when there are
//! too many.
//!
//! They never take the file descriptors that the store and the peers need. A newcomer is not turned
//! away either, since it may be a peer: the connections that have been silent longest make room.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, Semaphore};

use super::receive_budget::ReceiveBudget;
use super::tcp_info::Endpoints;
use super::traffic::EVICTED;
use crate::NodeMemory;

const MAX_CONNECTIONS: usize = 20_000;
/// At least so many file descriptors are left for the store, peers and outgoing connections.
const RESERVED_FILES: usize = 256;
/// A *stranger* is a connection that has not yet shown who it is. It may hold a TLS handshake.
const MAX_STRANGERS: usize = 2048;
/// How many connections that are not let in yet one host may have with a secured node.
pub const MAX_STRANGERS_PER_HOST: usize = 512;
/// If there is still no room after this long, more connections are told to close.
const EVICTION_TIME: Duration = Duration::from_millis(50);

/// All the connections that one node has accepted.
pub struct Connections {
    table: Mutex<Table>,
    /// Counts accepted connections. It gives each its id, and serves as the clock for silence.
    accepted: AtomicU64,
    /// The rounds of the [monitor](tagline_server::link_monitor), counted from one.
    round: AtomicU64,
    /// The last round in which a foreign client made a request, or zero.
    foreign_round: AtomicU64,
    room_was_made: Notify,
    is_secured: bool,
    /// The memory that they share for frames that are still arriving.
    pub budget: ReceiveBudget,
}

#[derive(Default)]
struct Table {
    open: BTreeMap<u64, Arc<Activity>>,
    /// Those of `open` that are strangers, and where each comes from.
    strangers: BTreeMap<u64, IpAddr>,
    strangers_by_host: BTreeMap<IpAddr, usize>,
}

struct Activity {
    /// [`Connections::accepted`] as of its last whole request.
    last_request: AtomicU64,
    /// Has no permits, and is closed when the connection must close.
    eviction: Semaphore,
    /// Set if it speaks another protocol, and then the round of its last request.
    foreign: OnceLock<(Endpoints, AtomicU64)>,
}

/// A connection's place on its node, until the last clone is dropped. Keep it with the socket.
#[derive(Clone)]
pub struct ConnectionPermit(Arc<Place>);

struct Place {
    id: u64,
    accepted: std::time::Instant,
    activity: Arc<Activity>,
    connections: Arc<Connections>,
}

/// It follows the process's limit on open files, also if that is changed while the node runs.
fn max_connections() -> usize {
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    let spare = files.saturating_sub(RESERVED_FILES.max(files / 4));
    spare.max(files / 8).clamp(1, MAX_CONNECTIONS)
}

impl Connections {
    /// None so far, on a node that does or does not demand TLS.
    pub fn new(is_secured: bool, memory: NodeMemory) -> Arc<Self> {
        let (table, accepted, foreign_round, room_was_made) = Default::default();
        let (round, budget) = (AtomicU64::new(1), ReceiveBudget::new(memory));
        Arc::new(Self { table, accepted, round, foreign_round, room_was_made, is_secured, budget })
    }

    /// Ends a round. Says for how many no foreign client has made a request, unless none ever has.
    pub fn end_round(&self) -> Option<u64> {
        let (ended, last) = (self.round.fetch_add(1, Relaxed), self.foreign_round.load(Relaxed));
        (last > 0).then(|| ended.saturating_sub(last))
    }

    /// The foreign connections that made the latest requests.
    pub fn last_to_ask(&self, count: usize) -> Vec<Endpoints> {
        let table = self.table.lock();
        let foreign = table.open.values().filter_map(|activity| activity.foreign.get());
        let mut by_round =
            Vec::from_iter(foreign.map(|(ends, round)| (round.load(Relaxed), *ends)));
        by_round.sort_unstable_by_key(|&(round, _)| round);
        by_round.into_iter().rev().take(count).map(|(_, endpoints)| endpoints).collect()
    }

    /// Makes room for a new connection.
    pub async fn admit(self: &Arc<Self>, host: IpAddr) -> ConnectionPermit {
        if self.is_secured {
            self.table.lock().make_room_among_strangers_of(host);
        }
        let limit = max_connections();
        // A silent stranger of an open node holds no memory, and may be a client that is just early.
        let max_strangers = if self.is_secured { MAX_STRANGERS } else { limit };
        let is_at_limit = || self.table.lock().open.len() >= limit;
        let is_full = || is_at_limit() || self.table.lock().strangers.len() >= max_strangers;
        // Honest strangers soon get in and make room, so those are evicted only if none does.
        let mut has_waited = false;
        while is_full() {
            if std::mem::replace(&mut has_waited, true) || is_at_limit() {
                self.table.lock().evict(limit.min(max_strangers));
            }
            let room = async {
                while is_full() {
                    self.room_was_made.notified().await;
                }
            };
            drop(tokio::time::timeout(EVICTION_TIME, room).await);
        }

        let id = self.accepted.fetch_add(1, Relaxed);
        let activity = Arc::new(Activity {
            last_request: id.into(),
            eviction: Semaphore::new(0),
            foreign: OnceLock::new(),
        });
        let mut table = self.table.lock();
        table.open.insert(id, Arc::clone(&activity));
        table.strangers.insert(id, host);
        *table.strangers_by_host.entry(host).or_default() += 1;
        let (accepted, connections) = (std::time::Instant::now(), Arc::clone(self));
        ConnectionPermit(Arc::new(Place { id, accepted, activity, connections }))
    }
}

impl Table {
    /// Tells the host's oldest stranger to close, if the host has its share of them.
    fn make_room_among_strangers_of(&self, host: IpAddr) {
        if self.strangers_by_host.get(&host).is_none_or(|&it| it < MAX_STRANGERS_PER_HOST) {
            return;
        }
        let own = self.strangers.iter().filter(|it| *it.1 == host).map(|(id, _)| &self.open[id]);
        let mut staying = own.filter(|it| !it.eviction.is_closed());
        if let Some(oldest) = staying.next()
            && staying.count() + 1 >= MAX_STRANGERS_PER_HOST
        {
            oldest.eviction.close();
            EVICTED.fetch_add(1, Relaxed);
        }
    }

    /// Tells a few to close, so that many newcomers share the cost of the search. Strangers go
    /// first if they are many. If they are few, they are likely to be the newcomers themselves.
    fn evict(&self, limit: usize) {
        let only_strangers = self.strangers.len() > limit / 4;
        let candidates = self.open.iter().filter(|(id, activity)| {
            !activity.eviction.is_closed() && (!only_strangers || self.strangers.contains_key(id))
        });
        let mut idlest_first = Vec::from_iter(
            candidates.map(|(_, activity)| (activity.last_request.load(Relaxed), activity)),
        );
        idlest_first.sort_by_key(|&(last_request, _)| last_request);
        idlest_first.truncate(limit.div_ceil(32));
        idlest_first.iter().for_each(|(_, activity)| activity.eviction.close());
        let closed = idlest_first.len();
        EVICTED.fetch_add(closed as u64, Relaxed);
        tracing::warn!(limit, closed, "there are too many connections; closing the idlest");
    }

    fn remove_stranger(&mut self, id: u64) {
        let Some(host) = self.strangers.remove(&id) else { return };
        let count = self.strangers_by_host.get_mut(&host).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.strangers_by_host.remove(&host);
        }
    }
}

impl ConnectionPermit {
    /// How many connections the node had accepted before this one, however long it then stayed silent.
    pub fn number(&self) -> u64 {
        self.0.id
    }

    /// When the node accepted it.
    pub fn accepted(&self) -> std::time::Instant {
        self.0.accepted
    }

    /// Notes that the client has logged in, or need not.
    pub fn let_in(&self) {
        self.0.connections.table.lock().remove_stranger(self.0.id);
    }

    /// Ends when the connection must close, to make room for another.
    pub async fn evicted(&self) {
        drop(self.0.activity.eviction.acquire().await);
    }

    /// Gives none if the connection is evicted before `work` is done.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self.evicted() => None,
        }
    }

    /// Notes that it speaks another protocol than the log's. Without endpoints, this does nothing.
    pub fn mark_foreign(&self, endpoints: Option<Endpoints>) {
        if let Some(endpoints) = endpoints {
            self.0.activity.foreign.get_or_init(|| (endpoints, AtomicU64::new(0)));
        }
    }

    pub(super) fn note_request(&self) {
        let Place { activity, connections, .. } = &*self.0;
        activity.last_request.store(connections.accepted.load(Relaxed), Relaxed);
        let round = connections.round.load(Relaxed);
        if activity.foreign.get().is_some_and(|(_, last)| last.swap(round, Relaxed) != round) {
            connections.foreign_round.store(round, Relaxed);
        }
    }

    pub(super) fn budget(&self) -> &ReceiveBudget {
        &self.0.connections.budget
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut table = self.connections.table.lock();
        table.open.remove(&self.id);
        table.remove_stranger(self.id);
        self.connections.room_was_made.notify_one();
    }
}

/// How long a client has for each of its first byte, the handshake, and its login.
pub const ADMISSION_TIME: Duration = Duration::from_secs(10);
