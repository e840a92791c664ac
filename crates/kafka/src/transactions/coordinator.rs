//! What a producer asks of its coordinator. Its requests name only an id and an epoch, so the transaction that they
//! mean is guessed from what this node last saw. A wrong guess changes nothing in the log, and is put right.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, join};
use kafka_protocol::ResponseError::{self, *};
use tagline_log::transaction::{
    NameState, Phase, Producer, Standing, TransactionId, TransactionRefusal,
};
use tagline_log::{Failure, Refusal, ShardId, Tag};
use tokio::time::sleep;

use super::late_requests::{Lead, Series};
use super::latest::Guess;
use super::{Arrival, Transactions};

/// After this long the client is told to ask again, before it gives up its connection. The work goes on meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// For so long, finishing a transaction waits to share a round with the opening of the next. In a round of its own
/// just before that, it would make the home's leader keep to its beat: see journal/transactions.md.
const FINISH_DELAY: Duration = Duration::from_millis(10);

/// Whom a request says that it is from.
#[derive(Clone, Copy)]
pub struct Holder<'a> {
    pub name: &'a str,
    pub owner: u64,
    pub producer: Producer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionError {
    Code(ResponseError),
    /// The connection must be closed. See [`late_requests`](super::late_requests).
    MayBeLate,
}

impl From<ResponseError> for TransactionError {
    fn from(error: ResponseError) -> Self {
        Self::Code(error)
    }
}

/// Whatever may have happened, or may succeed later, gets an error after which every client asks again.
fn explain(failure: Failure) -> ResponseError {
    use TransactionRefusal::*;
    let Failure::Refused(refusal) = failure else { return CoordinatorLoadInProgress };
    match refusal {
        Refusal::NotLeader(_) => NotCoordinator,
        Refusal::Replaced => ProducerFenced,
        Refusal::Forbidden => TransactionalIdAuthorizationFailed,
        Refusal::Transaction(UnknownName) => InvalidProducerIdMapping,
        Refusal::Transaction(Unfinished | NotOpen) => ConcurrentTransactions,
        Refusal::Transaction(TooManyOpen | TooManyTags | TooManyBytes) | Refusal::NoRoom(_) => {
            // These answers have no room for words.
            tracing::warn!("refused a transaction: {refusal}");
            PolicyViolation
        }
        Refusal::Invalid(_) => InvalidRequest,
        _ => CoordinatorLoadInProgress,
    }
}

impl Holder<'_> {
    fn is_current(&self, state: &NameState) -> bool {
        state.holder == self.producer && state.standing == Standing::Current
    }

    /// Its transaction, if that is the name's last.
    fn last(&self, state: &NameState) -> Option<(TransactionId, Phase)> {
        state.last.as_ref().filter(|it| it.id.producer == self.producer).map(|it| (it.id, it.phase))
    }

    /// The answer to its `EndTxn`, given the state after that.
    fn verdict(&self, state: &NameState, commits: bool) -> Result<(), ResponseError> {
        let is_committed = match self.last(state) {
            // The request may be about a later transaction, which a restore has undone.
            _ if state.standing == Standing::Void
                || state.holder.source != self.producer.source =>
            {
                return Err(ProducerFenced);
            }
            Some((_, Phase::Open)) => return Err(ConcurrentTransactions),
            Some((_, Phase::Committing | Phase::Committed)) => true,
            Some((_, Phase::Aborting | Phase::Aborted)) | None => false,
        };
        match (is_committed == commits, self.is_current(state)) {
            // One whose transaction has timed out may still abort it, and then renew its epoch.
            (true, _) if commits || state.holder == self.producer => Ok(()),
            (_, true) => Err(InvalidTxnState),
            (_, false) => Err(ProducerFenced),
        }
    }
}

impl Transactions {
    pub fn lead(&self, shard: ShardId) -> Result<Lead, ResponseError> {
        let term = *self.host.leading.borrow().get(&shard).ok_or(NotCoordinator)?;
        let noted = self.lead_times.lock().get(&shard).copied().filter(|it| it.0 == term);
        Ok(Lead { term, began: noted.map_or_else(Instant::now, |it| it.1) })
    }

    /// Does `work`, for as long as this node's present lead of the name's home lasts.
    async fn coordinate<T, E: From<ResponseError>, F: Future<Output = Result<T, E>>>(
        &self,
        name: &str,
        work: impl FnOnce(Lead) -> F,
    ) -> Result<T, E> {
        let (home, mut leading) = (self.home_of(name), self.host.leading.clone());
        let lead = self.lead(home)?;
        tokio::select! {
            biased;
            () = async { drop(leading.wait_for(|it| it.get(&home) != Some(&lead.term)).await) } => Err(NotCoordinator.into()),
            outcome = work(lead) => outcome,
            () = sleep(LONGEST_WAIT) => Err(CoordinatorLoadInProgress.into()),
        }
    }

    /// Refuses a request that may be a late one. It must be asked after the transaction to act on has been chosen.
    fn admit(&self, series: Series<'_>, lead: Lead, arrival: Arrival) -> Result<(), ResponseError> {
        let is_current =
            self.late_requests.lock().admit(series, (lead, None), arrival, Instant::now());
        is_current.then_some(()).ok_or(ConcurrentTransactions)
    }

    async fn state_of(&self, holder: Holder<'_>) -> Result<NameState, ResponseError> {
        let state = self
            .name(holder.name)
            .state()
            .await
            .map_err(explain)?
            .ok_or(InvalidProducerIdMapping)?;
        (state.owner == holder.owner).then_some(state).ok_or(TransactionalIdAuthorizationFailed)
    }

    /// The holder's open transaction, if offsets for a group of `shard` that have come in this way were sent for it.
    pub async fn meant_by_offsets(
        &self,
        holder: Holder<'_>,
        shard: ShardId,
        arrival: Arrival,
    ) -> Result<TransactionId, ResponseError> {
        let (lead, producer) = (self.lead(shard)?, holder.producer);
        let state = self.state_of(holder).await?;
        let id = match holder.last(&state) {
            _ if !holder.is_current(&state) => return Err(ProducerFenced),
            Some((id, Phase::Open)) => id,
            _ => return Err(InvalidTxnState),
        };
        let (series, aborted) =
            (Series::Offsets(producer, shard), state.last_aborted.map(|it| (producer, it)));
        let is_current =
            self.late_requests.lock().admit(series, (lead, aborted), arrival, Instant::now());
        is_current.then_some(id).ok_or(CoordinatorLoadInProgress)
    }

    /// Gives a name its next holder, once the last one's transaction has been settled.
    pub async fn register(
        &self,
        (name, owner): (&str, u64),
        fresh_source: u64,
        timeout_ms: u32,
        renews: Option<Producer>,
        arrival: Arrival,
    ) -> Result<Producer, ResponseError> {
        self.coordinate(name, |lead| async move {
            // Sarama would take the usual error for fatal.
            self.admit(Series::Registrations(name), lead, arrival)
                .or(Err(CoordinatorLoadInProgress))?;
            let state = self
                .name(name)
                .register(owner, fresh_source, timeout_ms, renews)
                .await
                .map_err(explain)?;
            self.latest.lock().note_next(name, Guess::of(&state), None);
            self.late_requests.lock().note_new(state.holder, lead, Instant::now());
            Ok(state.holder)
        })
        .await
    }

    /// Adds tags to the holder's open transaction, or opens its next with them. Each is given with its shard.
    pub async fn add(
        &self,
        holder: Holder<'_>,
        arrival: Arrival,
        tags: &[(Tag, ShardId)],
    ) -> Result<(), ResponseError> {
        let Holder { name, owner, producer } = holder;
        self.coordinate(name, |lead| async move {
            let mut remembered = self.latest.lock().guess(holder).map(|it| it.0);
            loop {
                let (is_remembered, guess) = match remembered.take() {
                    Some(guess) => (true, guess),
                    None => (false, self.ask_what_to_add_to(holder).await?),
                };
                self.admit(Series::Steps(producer), lead, arrival)?;
                // It may be open even if this fails.
                self.latest.lock().note_open(name, &guess);
                let home = self.name(name);
                let open = home.open(
                    owner,
                    (guess.id, guess.last_aborted),
                    guess.timeout_ms,
                    tags.to_vec(),
                );
                match join(self.finish_last(name, None), open).await.1 {
                    Ok(state) => {
                        self.latest.lock().note_shards(name, Guess::of(&state));
                        return Ok(());
                    }
                    Err(Failure::Refused(Refusal::Transaction(
                        TransactionRefusal::NotOpen | TransactionRefusal::Unfinished,
                    ))) if is_remembered => {}
                    Err(failure) => return Err(explain(failure)),
                }
            }
        })
        .await
    }

    async fn ask_what_to_add_to(&self, holder: Holder<'_>) -> Result<Guess, ResponseError> {
        let state = self.state_of(holder).await?;
        holder.is_current(&state).then(|| Guess::of(&state)).ok_or(ProducerFenced)
    }

    /// If this is not done, whoever next needs the name does it, or else the sweep.
    async fn finish_last(&self, name: &str, only: Option<TransactionId>) {
        let (home, unfinished) = (self.name(name), self.latest.lock().take_unfinished(name, only));
        OptionFuture::from(unfinished.map(|id| home.finish(id))).await;
    }

    /// Commits or aborts the holder's transaction, and returns once that has taken effect everywhere.
    pub async fn end(
        self: &Arc<Self>,
        holder: Holder<'_>,
        arrival: Arrival,
        commits: bool,
    ) -> Result<(), TransactionError> {
        self.coordinate(holder.name, |lead| async move {
            // Only the home's own state says which transaction is meant. This node may have lost the lead and
            // got it back, and the producer may have gone on elsewhere meanwhile.
            let admit = || {
                self.admit(Series::Steps(holder.producer), lead, arrival)
                    .or(Err(TransactionError::MayBeLate))
            };
            let guess = self.latest.lock().guess(holder);
            let mut meant = guess.filter(|(_, is_open)| *is_open).map(|it| it.0);
            meant.iter().try_for_each(|_| admit())?;
            let mut state = match &meant {
                Some(guess) => self.conclude(holder, guess, commits).await?,
                None => self.state_of(holder).await?,
            };
            if let Some((_, Phase::Open)) = holder.last(&state) {
                admit()?;
                state = self.conclude(holder, meant.insert(Guess::of(&state)), commits).await?;
            }
            if let Some(aborted) = state
                .last_aborted
                .filter(|&it| meant.as_ref().is_some_and(|meant| meant.id.number == it))
            {
                // Whatever follows the abort on its own connection was sent after it.
                let mut late_requests = self.late_requests.lock();
                late_requests.note_abort(holder.producer, aborted, Instant::now());
                late_requests.clear(holder.producer, aborted, arrival.via);
            }
            if let Some((id, Phase::Committing | Phase::Aborting)) = holder.last(&state) {
                if meant.is_none_or(|it| it.id != id) {
                    self.name(holder.name).close_slots(&state).await.map_err(explain)?;
                }
                self.latest.lock().note_next(holder.name, Guess::of(&state), Some(id));
                let (this, name) = (Arc::clone(self), holder.name.to_owned());
                tokio::spawn(async move {
                    sleep(FINISH_DELAY).await;
                    this.finish_last(&name, Some(id)).await;
                });
            }
            Ok(holder.verdict(&state, commits)?)
        })
        .await
    }

    async fn conclude(
        &self,
        holder: Holder<'_>,
        guess: &Guess,
        commits: bool,
    ) -> Result<NameState, ResponseError> {
        self.name(holder.name)
            .conclude(holder.owner, guess.id, commits, &guess.shards)
            .await
            .map_err(explain)?
            .ok_or(InvalidProducerIdMapping)
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::transaction::Transaction;

    use super::*;

    const PRODUCER: Producer = Producer { source: 1, epoch: 3 };

    /// What a commit and an abort are told.
    fn verdicts(
        phase: Option<Phase>,
        holder: Producer,
        standing: Standing,
    ) -> [Option<ResponseError>; 2] {
        let id = TransactionId { producer: PRODUCER, number: 0 };
        let last = phase.map(|phase| Transaction {
            id,
            phase,
            opened_ms: 0,
            deadline_ms: 0,
            shards: Vec::new(),
            may_be_torn: false,
        });
        let state =
            NameState { owner: 0, holder, standing, timeout_ms: 1, last, last_aborted: None };
        [true, false].map(|commits| {
            Holder { name: "", owner: 0, producer: PRODUCER }.verdict(&state, commits).err()
        })
    }

    #[test]
    fn a_repeat_gets_the_same_answer_and_the_opposite_is_refused() {
        let told = |phase| verdicts(phase, PRODUCER, Standing::Current);
        assert_eq!(told(Some(Phase::Committed)), [None, Some(InvalidTxnState)]);
        assert_eq!([Some(Phase::Aborted), None].map(told), [[Some(InvalidTxnState), None]; 2]);
        assert_eq!(told(Some(Phase::Open)), [Some(ConcurrentTransactions); 2]);
    }

    #[test]
    fn a_replaced_producer_still_hears_of_its_commit_unless_a_restore_may_have_undone_a_later_one()
    {
        let (committed, fenced) = (Some(Phase::Committed), Some(ProducerFenced));
        assert_eq!(
            verdicts(committed, Producer { epoch: 4, ..PRODUCER }, Standing::Current),
            [None, fenced]
        );
        assert_eq!(verdicts(committed, PRODUCER, Standing::Void), [fenced; 2]);
        assert_eq!(
            verdicts(committed, Producer { source: 2, epoch: 4 }, Standing::Current),
            [fenced; 2]
        );
    }

    #[test]
    fn a_transaction_that_has_timed_out_can_be_aborted_unless_its_producer_has_been_replaced() {
        let (aborted, fenced) = (Some(Phase::Aborted), Some(ProducerFenced));
        assert_eq!(verdicts(aborted, PRODUCER, Standing::Lapsed), [fenced, None]);
        assert_eq!(
            verdicts(aborted, Producer { epoch: 4, ..PRODUCER }, Standing::Current),
            [fenced; 2]
        );
    }
}
