//! Finding out what has become of the transactions that have sent offsets to a shard's groups.
//!
//! Beside its offsets, a transaction stages a *notice* for a tag of the group's shard. That is published if it
//! commits, and before its home calls it finished. So one that is finished and has left no notice was aborted.
//! A notice is trimmed once its offsets are saved as committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::ResponseError::{self, *};
use tagline_log::transaction::{NameState, Phase, Stage, TransactionId};
use tagline_log::{
    Client, Command, Failure, Order, PublishItem, ReadError, ReadSpec, Refusal, ShardId, Stamp,
    Tag, format,
};
use tokio::time::{Instant, sleep, timeout};

use super::group_log::SPACE;
use super::{CoordinatorHandle, Identity, shard_of};
use crate::Host;
use crate::host::PATIENCE;
use crate::transactions::Transactions;

/// How often offsets are brought up to date for those who read the log, such as the console.
const INTERVAL: Duration = Duration::from_secs(1);
/// A home that is down delays a group's other transactions by no more than this.
const HOME_PATIENCE: Duration = Duration::from_secs(1);
/// How often a rebalance looks whether the transactions that it waits for have ended, and for how long.
const POLL: Duration = Duration::from_millis(20);
const LONGEST_WAIT: Duration = Duration::from_secs(20);

type Notice = (String, TransactionId);

/// The tag of the notices for a shard's groups.
pub fn notices_tag(shard: ShardId) -> Tag {
    Tag::local(shard, SPACE, 1)
}

pub async fn stage_notice(
    host: &Host,
    group: &str,
    owner: u64,
    id: TransactionId,
) -> Result<(), ResponseError> {
    let shard = shard_of(&host.catalog.borrow(), group);
    let item = PublishItem::new(notices_tag(shard), 1, None, format::encode(&(group, id)).into());
    let fates = host
        .client
        .stage(host.node, shard, Stage::new(owner, id.producer, vec![item]).only_in(id))
        .await;
    match fates.as_deref() {
        Ok([Ok(_)]) => Ok(()),
        // Unless it has skipped AddOffsetsToTxn, its transaction has just been aborted.
        Ok([Err(Refusal::Replaced | Refusal::Transaction(_))]) => Err(ProducerFenced),
        Err(Failure::Refused(Refusal::NotLeader(_))) => Err(NotCoordinator),
        _ => Err(CoordinatorLoadInProgress),
    }
}

/// Works for one coordinator.
pub struct OffsetSettler<'a> {
    pub transactions: &'a Transactions,
    pub client: &'a Client,
    pub coordinator_handle: &'a CoordinatorHandle,
}

/// Runs for as long as the coordinator lasts.
pub(super) async fn keep_settling(
    transactions: Arc<Transactions>,
    client: Client,
    coordinator_handle: Arc<CoordinatorHandle>,
) {
    let settler = OffsetSettler {
        transactions: &transactions,
        client: &client,
        coordinator_handle: &coordinator_handle,
    };
    loop {
        sleep(INTERVAL).await;
        match settler.catch_up(None).await {
            Err(NotCoordinator) => return,
            Ok(Some(last)) if coordinator_handle.confirm().await.is_ok() => {
                _ = client
                    .call(
                        coordinator_handle.shard,
                        Command::Trim(vec![(notices_tag(coordinator_handle.shard), last)]),
                    )
                    .await;
            }
            _ => {}
        }
    }
}

impl OffsetSettler<'_> {
    /// Commits the offsets of every transaction that had been published here when this was called, and forgets those
    /// that are over, in one group or in all. Gives the stamp of the last notice, if there are any.
    pub async fn catch_up(&self, group: Option<&str>) -> Result<Option<Stamp>, ResponseError> {
        let waiting = self
            .coordinator_handle
            .hastily(|coordinator, _| coordinator.group_store().pending_transactions(group))?;
        if waiting.is_empty() {
            return Ok(None);
        }
        let names = BTreeSet::from_iter(waiting.iter().map(|it| it.2.as_str()));
        let states = BTreeMap::from_iter(
            join_all(Vec::from_iter(names.into_iter().map(|it| self.ask_home(it))))
                .await
                .into_iter()
                .flatten(),
        );
        let (notices, last) = timeout(PATIENCE, self.read_notices())
            .await
            .ok()
            .flatten()
            .ok_or(CoordinatorLoadInProgress)?;
        self.coordinator_handle.hastily(|coordinator, _| {
            notices.iter().for_each(|(group, id)| coordinator.commit_pending(group, *id));
            for (group, id, name) in &waiting {
                let Some(state) = states.get(name.as_str()) else { continue };
                let phase = state.as_ref().and_then(|it| it.transaction(*id)).map(|it| it.phase);
                if !matches!(phase, Some(Phase::Open | Phase::Committing)) {
                    coordinator.forget_pending(group, *id);
                }
            }
        })?;
        Ok(last)
    }

    async fn ask_home<'n>(&self, name: &'n str) -> Option<(&'n str, Option<NameState>)> {
        Some((name, timeout(HOME_PATIENCE, self.transactions.name(name).state()).await.ok()?.ok()?))
    }

    async fn read_notices(&self) -> Option<(Vec<Notice>, Option<Stamp>)> {
        let tag = notices_tag(self.coordinator_handle.shard);
        'again: loop {
            let info =
                self.client.describe(self.coordinator_handle.shard, vec![tag]).await.ok()?.pop()?;
            let through = info.last.map(|it| it.stamp).filter(|&it| it > info.trimmed);
            let mut notices = Vec::new();
            if through.is_some() {
                let tag_starts = [(tag, info.trimmed)].into();
                let mut reader = self.client.reader(ReadSpec {
                    tag_starts,
                    through,
                    order: Order::Ahead,
                    ..ReadSpec::new([tag])
                });
                loop {
                    match reader.next().await {
                        Ok(Some(batch)) => notices.extend(
                            batch.slices.iter().filter_map(|it| format::decode(&it.data).ok()),
                        ),
                        Ok(None) => break,
                        Err(ReadError::Trimmed(_)) => continue 'again,
                        Err(_) => return None,
                    }
                }
            }
            return Some((notices, through));
        }
    }

    /// Waits until a member may have its assignment: every transaction with offsets from another member, of an earlier
    /// generation or no longer in the group, has been dropped or can be read everywhere. Those of the latter are aborted.
    ///
    /// Kafka Streams restores a changelog to its end, and only then fetches its input's offsets. That end leaves
    /// out open transactions here, so one that committed in between would give it new offsets with old state.
    pub async fn await_earlier_members(
        &self,
        group: &str,
        who: Identity<'_>,
    ) -> Result<(), ResponseError> {
        let began = Instant::now();
        loop {
            let earlier = self
                .coordinator_handle
                .hastily(|coordinator, now| coordinator.earlier_transactions(now, group, who))??;
            if earlier.is_empty() {
                return Ok(());
            } else if began.elapsed() > LONGEST_WAIT {
                return Err(RebalanceInProgress);
            }
            let orphans = earlier.iter().filter(|it| it.is_orphan);
            join_all(Vec::from_iter(orphans.map(|it| self.abort(&it.name, it.id)))).await;
            if self.catch_up(Some(group)).await == Err(NotCoordinator) {
                return Err(NotCoordinator);
            }
            sleep(POLL.min(began.elapsed() / 4)).await;
        }
    }

    async fn abort(&self, name: &str, id: TransactionId) {
        _ = timeout(HOME_PATIENCE, self.transactions.name(name).revoke(id, false)).await;
    }
}
