//! What a producer asks for under its name. A refusal means that it did not happen.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tagline_log::transaction::{
    HomeStep, NameState, Phase, Producer, SlotHeader, SlotStep, TransactionId, TransactionRefusal,
};
use tagline_log::{Answer, Command, Failure, Operation, Query, ShardId, Tag};

use crate::settler::by_shard;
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
    /// with a shard that is or was its home. After a refusal, it may be open without some of them.
    pub async fn open(
        &self,
        owner: u64,
        id: TransactionId,
        tags: impl IntoIterator<Item = (Tag, ShardId)>,
    ) -> Result<NameState, Failure> {
        let mut wanted = by_shard(tags);
        loop {
            let state = self.list_shards(owner, id, &wanted).await?;
            let (home, timeout_ms) = (self.home, state.timeout_ms);
            let open = |(shard, tags)| {
                let header = SlotHeader { home, name: self.name.into(), owner, timeout_ms };
                self.settler.step(shard, id, SlotStep::Open { header, tags })
            };
            let slots = try_join_all(wanted.into_iter().map(open)).await?;
            wanted = by_shard(slots.into_iter().flat_map(|it| it.departed));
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

    /// Decides a transaction unless it has been decided, and returns once that has taken effect on every shard.
    /// The caller should then [finish](Name::finish) it, but need not wait for that.
    pub async fn end(
        &self,
        owner: u64,
        id: TransactionId,
        commits: bool,
    ) -> Result<Outcome, Failure> {
        let state = self.decide(owner, id, commits).await?;
        let Some(transaction) = state.as_ref().and_then(|it| it.transaction(id)) else {
            return Ok(Outcome::Unknown);
        };
        self.settler.close_slots(transaction).await?;
        match transaction.phase {
            Phase::Committing | Phase::Committed => Ok(Outcome::Committed),
            Phase::Aborting | Phase::Aborted => Ok(Outcome::Aborted),
            Phase::Open => Err(Failure::Unknown),
        }
    }

    /// The first half of [`Name::end`]. See [`HomeStep::Decide`].
    pub async fn decide(
        &self,
        owner: u64,
        id: TransactionId,
        commits: bool,
    ) -> Result<Option<NameState>, Failure> {
        self.step(HomeStep::Decide { owner, id, commits }).await
    }

    /// The second half, for the last transaction in `state`.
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
