//! Running a coordinator for each data shard that this node leads.
//!
//! An answer is held until a record appended after it was made is saved. That makes what it reports
//! durable, and proves that it came from the current coordinator. Answers that wait together share
//! one record.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress, NotCoordinator};
use parking_lot::Mutex;
use tagline_log::ShardId;
use tagline_metadata::{Catalog, Stream};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::coordinator::Pending;
use super::group_log::{GroupLog, GroupLogError};
use super::settling::keep_settling;
use super::{Coordinator, shard_of};
use crate::Host;
use crate::transactions::Transactions;

/// A journal that cannot be decoded will hardly be better soon, and each attempt costs a fence.
const UNDECODABLE_PAUSE: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(100);
/// How often offsets are looked over for their age. Asking for the uptime wakes an idle shard.
const AGEING_INTERVAL: Duration = Duration::from_secs(10 * 60);

type Leading = watch::Receiver<BTreeMap<ShardId, u64>>;

/// This node's coordinators.
#[derive(Clone)]
pub struct Coordinators {
    host: Host,
    transactions: Arc<Transactions>,
    coordinators: Arc<Mutex<BTreeMap<ShardId, Arc<CoordinatorHandle>>>>,
}

/// One coordinator, for as long as it lasts.
pub struct CoordinatorHandle {
    /// None once it has ended, which fails all that waited for it.
    desk: Mutex<Option<CoordinatorState>>,
    has_waiters: Notify,
    epoch: Instant,
    pub(super) shard: ShardId,
}

struct CoordinatorState {
    coordinator: Coordinator,
    /// Told when the next record is saved.
    waiters: Vec<oneshot::Sender<()>>,
}

impl Coordinators {
    pub fn start(host: Host, transactions: Arc<Transactions>) -> Self {
        let seats = Self { host, transactions, coordinators: Arc::default() };
        tokio::spawn(seats.clone().follow_leadership());
        seats
    }

    /// The coordinator of `group`, if that is here.
    pub fn of_group(&self, group: &str) -> Result<Arc<CoordinatorHandle>, ResponseError> {
        let shard = shard_of(&self.host.catalog.borrow(), group);
        self.of_shard(shard)
    }

    /// The coordinator of the groups of `shard`, if that is here.
    pub fn of_shard(&self, shard: ShardId) -> Result<Arc<CoordinatorHandle>, ResponseError> {
        if !self.host.leading.borrow().contains_key(&shard) {
            return Err(NotCoordinator);
        }
        self.coordinators.lock().get(&shard).cloned().ok_or(CoordinatorLoadInProgress)
    }

    async fn follow_leadership(mut self) {
        if self.host.catalog.wait_for(|catalog| catalog.version > 0).await.is_err() {
            return;
        }
        let mut terms: BTreeMap<(ShardId, u64), JoinHandle<()>> = BTreeMap::new();
        loop {
            let leading = led_data_shards(&mut self.host.leading, &mut self.host.catalog);
            let is_over = |&(shard, term): &_, _: &mut _| leading.get(&shard) != Some(&term);
            for ((shard, _), task) in terms.extract_if(.., is_over).collect::<Vec<_>>() {
                task.abort();
                drop(task.await);
                self.vacate(shard);
            }
            for (shard, term) in leading {
                let start = || tokio::spawn(self.clone().serve_term(shard, term));
                terms.entry((shard, term)).or_insert_with(start);
            }
            if !either_changes(&mut self.host.leading, &mut self.host.catalog).await {
                return terms.values().for_each(JoinHandle::abort);
            }
        }
    }

    async fn serve_term(self, shard: ShardId, term: u64) {
        loop {
            let Err(error) = self.coordinate(shard, term).await;
            self.vacate(shard);
            if let GroupLogError::Format(_) = error {
                tracing::error!(%shard, "this shard's consumer groups have no coordinator: {error}");
                sleep(UNDECODABLE_PAUSE).await;
            } else {
                tracing::debug!(%shard, "the group coordinator starts afresh: {error}");
                sleep(TICK).await;
            }
        }
    }

    async fn coordinate(&self, shard: ShardId, term: u64) -> Result<Infallible, GroupLogError> {
        let client = self.host.client.clone();
        let (mut journal, group_store) = GroupLog::take_over(client, shard, term).await?;
        let shards = self.host.catalog.borrow().first_shards().len();
        let (floor, moment) = (journal.offset_floor().await?, journal.moment().await?);
        let mut coordinator =
            Coordinator::resume(Duration::ZERO, journal.instance(), group_store).among(shards);
        let mut seen = self.host.catalog.borrow().clone();
        let offsets = std::mem::take(&mut journal.roster_offsets);
        let has_settled_since = move |group: &str| offsets.get(group) >= Some(&floor);
        coordinator.handle_jump(Duration::ZERO, floor, moment, has_settled_since);
        coordinator.handle_moment(Duration::ZERO, moment);
        coordinator.check_assignments(Duration::ZERO, |it| Some(seen.stream(it)?.partitions()));
        coordinator.handle_catalog(&seen, self.host.memory);
        let coordinator_handle = Arc::new(CoordinatorHandle {
            desk: Mutex::new(Some(CoordinatorState { coordinator, waiters: Vec::new() })),
            has_waiters: Notify::new(),
            epoch: Instant::now(),
            shard,
        });
        self.coordinators.lock().insert(shard, coordinator_handle.clone());
        tokio::spawn(keep_settling(
            self.transactions.clone(),
            self.host.client.clone(),
            coordinator_handle.clone(),
        ));
        let (mut next_tick, mut next_ageing) = (Duration::ZERO, AGEING_INTERVAL);
        // The catalog's version when the offsets in deleted streams were last forgotten.
        let mut swept_version = 0;
        loop {
            if journal.next_in_snapshot().is_none() {
                drop(timeout(TICK, coordinator_handle.has_waiters.notified()).await);
            }
            let is_ageing = coordinator_handle.epoch.elapsed() >= next_ageing;
            let moment = if is_ageing { Some(journal.moment().await?) } else { None };
            let (changes, waiters, piece) = {
                let mut desk = coordinator_handle.desk.lock();
                let CoordinatorState { coordinator, waiters } =
                    desk.as_mut().expect("vacated only after this");
                let now = coordinator_handle.epoch.elapsed();
                if now >= next_tick {
                    let catalog = self.host.catalog.borrow().clone();
                    resized(&seen, &catalog).for_each(|it| coordinator.handle_resize(now, it));
                    if catalog.version != seen.version {
                        coordinator.handle_catalog(&catalog, self.host.memory);
                    }
                    seen = catalog;
                    coordinator.handle_tick(now);
                    next_tick = now + TICK;
                }
                if let Some(moment) = moment {
                    coordinator.handle_moment(now, moment);
                    next_ageing = now + AGEING_INTERVAL;
                }
                let is_filling = coordinator.is_filling();
                // A catalog that was only saved on some disk may be of a history that has been undone.
                let logged = || self.host.logged_catalog.borrow();
                if journal.wants_snapshot() || is_filling && swept_version != logged().1.version {
                    let catalog = logged().1.clone();
                    coordinator.forget_spaces(|space| catalog.is_dead_space(space));
                    swept_version = catalog.version;
                }
                let first = journal.next_in_snapshot().or(journal.wants_snapshot().then_some(""));
                let piece = first.map(|first| coordinator.group_store().piece(first));
                (coordinator.take_changes(), std::mem::take(waiters), piece)
            };
            if !changes.is_empty() || !waiters.is_empty() {
                journal.save(&changes).await?;
            }
            for waiter in waiters {
                let _ = waiter.send(());
            }
            if let Some(piece) = piece {
                journal.save_piece(piece).await?;
            }
        }
    }

    fn vacate(&self, shard: ShardId) {
        if let Some(coordinator_handle) = self.coordinators.lock().remove(&shard) {
            *coordinator_handle.desk.lock() = None;
        }
    }
}

/// The streams that are new, or whose number of partitions has changed.
fn resized<'a>(before: &'a Catalog, after: &'a Catalog) -> impl Iterator<Item = &'a str> {
    let streams = after.streams.values().take_while(|_| after.version != before.version);
    let differs = |it: &&Arc<Stream>| {
        before.stream(&it.name).is_none_or(|old| old.partitions() != it.partitions())
    };
    streams.filter(differs).map(|it| it.name.as_str())
}

/// The data shards that this node leads, with their terms.
fn led_data_shards(
    leading: &mut Leading,
    catalog: &mut watch::Receiver<Catalog>,
) -> BTreeMap<ShardId, u64> {
    let mut led = leading.borrow_and_update().clone();
    let data_shards = catalog.borrow_and_update().data_shards();
    led.retain(|shard, _| data_shards.contains(shard));
    led
}

/// Waits until [`led_data_shards`] may have changed. False if the node is stopping.
async fn either_changes(leading: &mut Leading, catalog: &mut watch::Receiver<Catalog>) -> bool {
    tokio::select! {
        news = leading.changed() => news.is_ok(),
        news = catalog.changed() => news.is_ok(),
    }
}

impl CoordinatorHandle {
    /// Consults the coordinator, whose answer may be neither durable nor current.
    pub fn hastily<T>(
        &self,
        consult: impl FnOnce(&mut Coordinator, Duration) -> T,
    ) -> Result<T, ResponseError> {
        let mut desk = self.desk.lock();
        let desk = desk.as_mut().ok_or(NotCoordinator)?;
        Ok(consult(&mut desk.coordinator, self.epoch.elapsed()))
    }

    /// Consults the coordinator, and holds its answer until that is safe to pass on.
    pub async fn surely<T>(
        &self,
        consult: impl FnOnce(&mut Coordinator, Duration) -> T,
    ) -> Result<T, ResponseError> {
        let answer = self.hastily(consult)?;
        self.confirm().await?;
        Ok(answer)
    }

    /// The same, for an answer that waits for other members.
    pub async fn eventually<T>(
        &self,
        consult: impl FnOnce(&mut Coordinator, Duration) -> Pending<T>,
    ) -> Result<T, ResponseError> {
        let answer = self.hastily(consult)?.await.map_err(|_| NotCoordinator)?;
        self.confirm().await?;
        answer
    }

    /// Waits until all that the coordinator has said so far is safe to pass on.
    pub async fn confirm(&self) -> Result<(), ResponseError> {
        let (waiter, saved) = oneshot::channel();
        self.desk.lock().as_mut().ok_or(NotCoordinator)?.waiters.push(waiter);
        self.has_waiters.notify_one();
        saved.await.map_err(|_| NotCoordinator)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tagline_log::{NodeId, Placement};

    use super::*;

    #[test]
    fn a_shard_that_is_led_before_the_catalog_has_it_gets_a_coordinator() {
        let led = BTreeMap::from([(ShardId(2), 1)]);
        let (_leads, mut leading) = watch::channel(led.clone());
        let (publisher, mut catalog) = watch::channel(Catalog::default());
        assert!(led_data_shards(&mut leading, &mut catalog).is_empty());
        publisher
            .send_modify(|it| _ = it.shards.insert(ShardId(2), Placement::new(vec![NodeId(1)])));
        assert_eq!(either_changes(&mut leading, &mut catalog).now_or_never(), Some(true));
        assert_eq!(led_data_shards(&mut leading, &mut catalog), led);
    }
}
