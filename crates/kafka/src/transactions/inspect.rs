//! What tools are told of transactions. It all comes from the log, so it is the same at any node.

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress, TransactionalIdNotFound};
use tagline_log::transaction::{NameState, Phase, SlotFilter, StagedTag, Transaction};
use tagline_log::{Answer, Query, ShardId};

use super::Transactions;

/// Kafka's names for the states that a transactional id can be in. The last two never occur here.
pub const STATES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "PrepareCommit",
    "PrepareAbort",
    "CompleteCommit",
    "CompleteAbort",
    "Dead",
    "PrepareEpochFence",
];

pub fn state_name(state: &NameState) -> &'static str {
    let is_shown =
        |it: &&Transaction| state.unfinished().is_some() || it.id.producer == state.holder;
    STATES[match state.last.as_ref().filter(is_shown).map(|it| it.phase) {
        None => 0,
        Some(Phase::Open) => 1,
        Some(Phase::Committing) => 2,
        Some(Phase::Aborting) => 3,
        Some(Phase::Committed) => 4,
        Some(Phase::Aborted) => 5,
    }]
}

impl Transactions {
    /// The state of a transactional id, and the partitions of its unfinished transaction.
    pub async fn describe(&self, name: &str) -> Result<(NameState, Vec<StagedTag>), ResponseError> {
        let state = self
            .name(name)
            .state()
            .await
            .or(Err(CoordinatorLoadInProgress))?
            .ok_or(TransactionalIdNotFound)?;
        let mut tags = Vec::new();
        if let Some(last) = state.unfinished() {
            for &shard in &last.shards {
                tags.extend(
                    self.staged(shard, SlotFilter::Transaction(last.id))
                        .await
                        .ok_or(CoordinatorLoadInProgress)?,
                );
            }
        }
        Ok((state, tags))
    }

    /// None if the shard does not answer.
    pub async fn staged(&self, shard: ShardId, filter: SlotFilter) -> Option<Vec<StagedTag>> {
        let Ok(Answer::Staged(tags)) = self.host.client.call(shard, Query::Staged(filter)).await
        else {
            return None;
        };
        Some(tags)
    }

    /// Hands `take` each transactional id whose home this node leads.
    pub async fn list(
        &self,
        only_unfinished: bool,
        mut take: impl FnMut(String, NameState),
    ) -> Result<(), ResponseError> {
        let mut homes = self.host.catalog.borrow().first_shards();
        homes.retain(|it| self.host.leading.borrow().contains_key(it));
        for home in homes {
            let mut after = String::new();
            loop {
                let Ok(Answer::Names(page)) =
                    self.host.client.call(home, Query::Names((after, only_unfinished))).await
                else {
                    return Err(CoordinatorLoadInProgress);
                };
                let Some((last, _)) = page.last() else { break };
                after = last.clone();
                page.into_iter().for_each(|(name, state)| take(name, state));
            }
        }
        Ok(())
    }
}
