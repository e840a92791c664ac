//! What a producer asks for under its name. A refusal means that it did not happen.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{join_all, join3, try_join, try_join_all};
use tagline_log::transaction::{
    HomeStep, NameState, Phase, Producer, SlotHeader, SlotStep, TransactionId, TransactionRefusal,
};
use tagline_log::{Answer, Command, Failure, Operation, Query, ShardId, Tag};

use crate::settler::{all_closed, by_shard, ending};
use crate::{Log, Settler};

/// One name, on its home.
pub struct Name<'a, L> {
    settler: Settler<'a, L>,
    home: ShardId,
    name: &'a str,
}

/// What has become of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// All of it can be read.
    Committed,
    /// None of it ever can.
    Aborted,
    /// It is not its name's last. It was never opened, or it is finished and its home has forgotten how.
    Unknown,
}

impl<'a, L: Log> Name<'a, L> {
    /// Everyone must give a name the same home.
    pub fn new(settler: Settler<'a, L>, home: ShardId, name: &'a str) -> Self {
        Self { settler, home, name }
    }

    /// What its home knows of it now.
    pub async fn state(&self) -> Result<Option<NameState>, Failure> {
        self.ask(Query::Name(self.name.into()).into()).await
    }

    /// See [`HomeStep::Register`]. When it returns, the earlier holders' transactions are finished.
    pub async fn register(
        &self,
        owner: u64,
        fresh_source: u64,
        timeout_ms: u32,
        renews: Option<Producer>,
    ) -> Result<NameState, Failure> {
        let step = HomeStep::Register { owner, fresh_source, timeout_ms, renews };
        let state = self.step(step).await?.ok_or(Failure::Unknown)?;
        self.settle(&state).await?;
        Ok(state)
    }

    /// Opens a transaction or adds to it, so that it can stage batches for these local tags. Each is listed
    /// with a shard that is or was its home. `timeout_ms` is as it was registered, and `last_aborted` as
    /// [its home has it](NameState::last_aborted).
    ///
    /// After a refusal, it may be open without some of the tags, or have empty slots that stay until that timeout.
    pub async fn open(
        &self,
        owner: u64,
        (id, last_aborted): (TransactionId, Option<u64>),
        timeout_ms: u32,
        tags: impl IntoIterator<Item = (Tag, ShardId)>,
    ) -> Result<NameState, Failure> {
        let mut wanted = by_shard(tags);
        loop {
            let open = |(&shard, tags): (&ShardId, &Vec<Tag>)| {
                let header = SlotHeader {
                    home: self.home,
                    name: self.name.into(),
                    owner,
                    timeout_ms,
                    last_aborted,
                };
                self.settler.step(shard, id, SlotStep::Open { header, tags: tags.clone() })
            };
            // A slot's refusal waits for the home's, which says more. The home's waits for nothing.
            let slots = try_join_all(Vec::from_iter(wanted.iter().map(open))).map(Ok);
            let (state, slots) = try_join(self.list_shards(owner, id, &wanted), slots).await?;
            wanted = by_shard(slots?.into_iter().flat_map(|it| it.departed));
            if wanted.is_empty() {
                return Ok(state);
            }
        }
    }

    async fn list_shards(
        &self,
        owner: u64,
        id: TransactionId,
        wanted: &BTreeMap<ShardId, Vec<Tag>>,
    ) -> Result<NameState, Failure> {
        let open =
            || self.step(HomeStep::Open { owner, id, shards: wanted.keys().copied().collect() });
        let mut opened = open().await;
        if opened == Err(Failure::Refused(TransactionRefusal::Unfinished.into())) {
            self.settle(&self.state().await?.ok_or(Failure::Unknown)?).await?;
            opened = open().await;
        }
        opened?.ok_or(Failure::Unknown)
    }

    /// As [`Name::conclude`], for a caller that wants only the outcome.
    pub async fn end(
        &self,
        owner: u64,
        id: TransactionId,
        commits: bool,
        likely_shards: &[ShardId],
    ) -> Result<Outcome, Failure> {
        let state = self.conclude(owner, id, commits, likely_shards).await?;
        match state.as_ref().and_then(|it| it.transaction(id)).map(|it| it.phase) {
            Some(Phase::Committing | Phase::Committed) => Ok(Outcome::Committed),
            Some(Phase::Aborting | Phase::Aborted) => Ok(Outcome::Aborted),
            Some(Phase::Open) => Err(Failure::Unknown),
            None => Ok(Outcome::Unknown),
        }
    }

    /// [Decides](HomeStep::Decide) a transaction unless it has been decided, and gives the state after that, once it has
    /// taken effect on every shard. The caller should then [finish](Name::finish) it, but need not wait for that.
    ///
    /// The slots on `likely_shards` are read while a commit is being decided, which saves a round. Any list is safe.
    pub async fn conclude(
        &self,
        owner: u64,
        id: TransactionId,
        commits: bool,
        likely_shards: &[ShardId],
    ) -> Result<Option<NameState>, Failure> {
        let decision = self.step(HomeStep::Decide { owner, id, commits }).shared();
        let decided = || async {
            let last = decision.clone().await.ok()??.last.filter(|it| it.id == id)?;
            Some((ending(&last)?, last.shards))
        };
        let early = if commits { likely_shards } else { &[] };
        let publish_early = early.iter().map(|&shard| async move {
            let is_due = decided().map(|it| match it {
                Some((true, shards)) if shards.contains(&shard) => Ok(()),
                _ => Err(()),
            });
            match try_join(self.settler.read_ahead(shard, id).map(Ok), is_due).await {
                Ok((Some(piece), ())) => {
                    self.settler.close_from(shard, id, SlotStep::Publish(piece)).await
                }
                Ok((None, ())) => self.settler.close(shard, id, true).await,
                Err(()) => Ok(()),
            }
        });
        let close_others = async {
            let Some((commits, mut shards)) = decided().await else { return Vec::new() };
            shards.retain(|it| !(commits && early.contains(it)));
            join_all(shards.into_iter().map(|shard| self.settler.close(shard, id, commits))).await
        };
        let publish_early = join_all(Vec::from_iter(publish_early));
        let (state, early, others) = join3(decision.clone(), publish_early, close_others).await;
        all_closed(early.into_iter().chain(others)).and(state)
    }

    /// Has the decision on the last transaction in `state` take effect on every shard.
    pub async fn close_slots(&self, state: &NameState) -> Result<(), Failure> {
        match &state.last {
            Some(last) => self.settler.close_slots(last).await,
            None => Ok(()),
        }
    }

    /// Tells the home that a transaction has [ended](Name::end). Otherwise its slots are looked for once more.
    pub async fn finish(&self, id: TransactionId) -> Result<(), Failure> {
        self.step(HomeStep::Finish(id)).await.map(drop)
    }

    /// See [`HomeStep::Transfer`].
    pub async fn transfer(&self, from: u64, to: u64) -> Result<(), Failure> {
        self.step(HomeStep::Transfer((from, to))).await.map(drop)
    }

    /// See [`HomeStep::Revoke`]. It then settles the name, and gives its state from before that.
    pub async fn revoke(
        &self,
        id: TransactionId,
        only_if_overdue: bool,
    ) -> Result<Option<NameState>, Failure> {
        let Some(state) = self.step(HomeStep::Revoke { id, only_if_overdue }).await? else {
            return Ok(None);
        };
        if state.transaction(id).is_some() {
            self.settle(&state).await?;
        }
        Ok(Some(state))
    }

    /// Publishes or drops the name's last transaction everywhere and finishes it, if `state` has it as decided.
    pub async fn settle(&self, state: &NameState) -> Result<(), Failure> {
        let Some(decided) = state.unfinished().filter(|it| it.phase != Phase::Open) else {
            return Ok(());
        };
        self.settler.close_slots(decided).await?;
        self.finish(decided.id).await.or(Err(Failure::Unknown))
    }

    async fn step(&self, step: HomeStep) -> Result<Option<NameState>, Failure> {
        self.ask(Command::Home((self.name.into(), step).into()).into()).await
    }

    async fn ask(&self, operation: Operation) -> Result<Option<NameState>, Failure> {
        match self.settler.log.call(self.home, operation).await? {
            Answer::Name(state) => Ok(state.map(|it| *it)),
            _ => Err(Failure::Unknown),
        }
    }
}
