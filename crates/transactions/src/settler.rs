//! Publishing or dropping the slots of a transaction that has been decided.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use futures::future::{OptionFuture, join_all};
use tagline_compaction::{Error, survey};
use tagline_log::transaction::{
    Extent, Phase, Piece, SlotState, SlotStep, Transaction, TransactionId,
};
use tagline_log::{Answer, Command, Failure, Query, ReadError, ShardId, Stamp, Tag};

use crate::{Log, Turns};

/// The usual size of a piece. A slot has one in flight at a time, so other writers wait behind no more.
pub const PIECE_BYTES: usize = 2 << 20;

/// The way to the log, for whoever works on transactions.
pub struct Settler<'a, L> {
    pub(crate) log: &'a L,
    piece_bytes: usize,
    turns: Option<&'a Turns>,
}

impl<L> Clone for Settler<'_, L> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<L> Copy for Settler<'_, L> {}

pub(crate) fn by_shard(
    tags: impl IntoIterator<Item = (Tag, ShardId)>,
) -> BTreeMap<ShardId, Vec<Tag>> {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    tags.into_iter().for_each(|(tag, shard)| lists.entry(shard).or_default().push(tag));
    lists
}

/// Whether its slots are to be published or dropped. None if it is open or finished.
pub(crate) fn ending(transaction: &Transaction) -> Option<bool> {
    match transaction.phase {
        Phase::Committing => Some(true),
        Phase::Aborting => Some(false),
        Phase::Open | Phase::Committed | Phase::Aborted => None,
    }
}

/// The decision stands whatever has happened to the slots, so no failure is given as a refusal.
pub(crate) fn all_closed(
    outcomes: impl IntoIterator<Item = Result<(), Failure>>,
) -> Result<(), Failure> {
    outcomes.into_iter().collect::<Result<(), _>>().map_err(|failure| {
        tracing::debug!(%failure, "a decided transaction is not settled yet");
        Failure::Unknown
    })
}

fn closing_step(commits: bool, arriving: Vec<Tag>) -> SlotStep {
    if commits { SlotStep::Commit { arriving } } else { SlotStep::Abort { arriving } }
}

impl<'a, L: Log> Settler<'a, L> {
    /// It publishes in pieces of at most `piece_bytes`, or of one batch if that is larger.
    pub fn new(log: &'a L, piece_bytes: usize) -> Self {
        Self { log, piece_bytes, turns: None }
    }

    /// Has it wait while another that shares `turns` is closing the same slot.
    pub fn taking_turns(self, turns: &'a Turns) -> Self {
        Self { turns: Some(turns), ..self }
    }

    /// A shard that is down does not keep the others from publishing.
    pub(crate) async fn close_slots(self, transaction: &Transaction) -> Result<(), Failure> {
        let Some(commits) = ending(transaction) else { return Ok(()) };
        let closings =
            transaction.shards.iter().map(|&shard| self.close(shard, transaction.id, commits));
        all_closed(join_all(closings).await)
    }

    /// The first piece of a slot that may still be open. None if it has none, or cannot be read.
    pub(crate) async fn read_ahead(self, shard: ShardId, id: TransactionId) -> Option<Piece> {
        let Answer::Slot(state) = self.log.call(shard, Query::Unpublished(id).into()).await.ok()?
        else {
            return None;
        };
        self.read_piece(state.next?).await.ok()
    }

    /// Ends a slot, and follows the tags that have left it. One that has been committed is published even
    /// if it is to be dropped: its home can only have lost the decision in a recovery.
    pub(crate) async fn close(
        self,
        shard: ShardId,
        id: TransactionId,
        commits: bool,
    ) -> Result<(), Failure> {
        self.close_from(shard, id, closing_step(commits, Vec::new())).await
    }

    /// The same, with the slot's first step given.
    pub(crate) async fn close_from(
        self,
        shard: ShardId,
        id: TransactionId,
        first: SlotStep,
    ) -> Result<(), Failure> {
        let _turn = OptionFuture::from(self.turns.map(|it| it.take(shard, id))).await;
        // Each visit is to a shard, for the tags that have come there. The first is for all.
        let (mut visits, mut releases) = (vec![(shard, Vec::new(), first)], Vec::new());
        while let Some((shard, followed, step)) = visits.pop() {
            let commits = !matches!(step, SlotStep::Abort { .. });
            let mut state = self.step(shard, id, step).await?;
            if state.is_committed && !commits {
                tracing::warn!(%shard, ?id, "a recovery has lost a commit, so only part of that transaction is published");
            }
            while let Some(extent) = state.next {
                let _turn =
                    OptionFuture::from(self.turns.map(|it| it.take_for_piece(shard, id))).await;
                state =
                    self.step(shard, id, SlotStep::Publish(self.read_piece(extent).await?)).await?;
            }
            // Two tags may have changed places. The other one is followed from where it was staged first.
            if state.is_committed && !followed.is_empty() {
                state.departed.retain(|(tag, _)| followed.binary_search(tag).is_ok());
            }
            if state.is_committed && !state.departed.is_empty() {
                releases.push((shard, state.departed.iter().map(|it| it.0).collect()));
            }
            let next = by_shard(state.departed).into_iter();
            visits.extend(
                next.map(|(to, tags)| (to, tags.clone(), closing_step(state.is_committed, tags))),
            );
        }
        // A later home goes first, so that it can still be found if this is cut short.
        for (shard, tags) in releases.into_iter().rev() {
            self.step(shard, id, SlotStep::Release(tags)).await?;
        }
        Ok(())
    }

    pub(crate) async fn step(
        self,
        shard: ShardId,
        id: TransactionId,
        step: SlotStep,
    ) -> Result<SlotState, Failure> {
        match self.log.call(shard, Command::Slot((id, step).into()).into()).await? {
            Answer::Slot(state) => Ok(*state),
            _ => Err(Failure::Unknown),
        }
    }

    /// The start of an extent. A staging tag is trimmed only behind all cursors, so whatever is found
    /// trimmed has been published by somebody else, or is lost for good.
    async fn read_piece(self, extent: Extent) -> Result<Piece, Failure> {
        let mut after = extent.after;
        while after < extent.through {
            match self.read_above(after, extent).await {
                Err(Error::Read(ReadError::Trimmed(_))) => {
                    after = survey(self.log, extent.staging).await?.trimmed
                }
                read => return read.or(Err(Failure::Unknown)),
            }
        }
        Ok(Piece { extent, batches: Vec::new() })
    }

    async fn read_above(self, after: Stamp, mut extent: Extent) -> Result<Piece, Error> {
        let (mut slices, mut batches, mut bytes) =
            (self.log.read(extent.staging, after, extent.through), Vec::new(), 0);
        while let Some(slice) = slices.try_next().await? {
            bytes += slice.weight();
            if bytes > self.piece_bytes && !batches.is_empty() {
                extent.through = slice.mark.stamp.previous();
                break;
            }
            batches.push((slice.mark.stamp, slice.data));
        }
        Ok(Piece { extent, batches })
    }
}
