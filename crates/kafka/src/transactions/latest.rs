//! Each name's latest transaction as this node last saw it, which saves a question to the log for each request.
//!
//! Forgetting any of this is safe, and so is a guess that has become wrong.

use std::collections::HashMap;

use tagline_log::ShardId;
use tagline_log::transaction::{NameState, Phase, Transaction, TransactionId};

use super::Holder;

/// Beyond this many names, all are forgotten.
const MAX_NAMES: usize = 20_000;

#[derive(Default)]
pub(super) struct LatestTransactions(HashMap<String, Latest>);

struct Latest {
    guess: Guess,
    is_open: bool,
    /// The one before it, if this node has yet to tell the home that that is finished.
    unfinished: Option<TransactionId>,
}

/// A producer's open transaction, or else its next.
#[derive(Clone)]
pub(super) struct Guess {
    owner: u64,
    pub id: TransactionId,
    pub timeout_ms: u32,
    pub last_aborted: Option<u64>,
    /// Where it is known to have slots.
    pub shards: Vec<ShardId>,
}

impl Guess {
    pub fn of(state: &NameState) -> Self {
        let is_open = |it: &&Transaction| it.phase == Phase::Open;
        let (id, shards) = match state.last.as_ref().filter(is_open) {
            Some(open) => (open.id, open.shards.clone()),
            None => (state.next_id(), Vec::new()),
        };
        let &NameState { owner, timeout_ms, last_aborted, .. } = state;
        Self { owner, id, timeout_ms, last_aborted, shards }
    }
}

impl LatestTransactions {
    /// Also says whether it is open.
    pub fn guess(&self, holder: Holder<'_>) -> Option<(Guess, bool)> {
        let Latest { guess, is_open, .. } = self.0.get(holder.name)?;
        ((guess.owner, guess.id.producer) == (holder.owner, holder.producer))
            .then(|| (guess.clone(), *is_open))
    }

    pub fn note_next(&mut self, name: &str, guess: Guess, unfinished: Option<TransactionId>) {
        if self.0.len() >= MAX_NAMES {
            self.0.clear();
        }
        self.0.insert(name.into(), Latest { guess, is_open: false, unfinished });
    }

    /// Whoever gets it must finish it. With `only`, no other is taken.
    pub fn take_unfinished(
        &mut self,
        name: &str,
        only: Option<TransactionId>,
    ) -> Option<TransactionId> {
        self.0.get_mut(name)?.unfinished.take_if(|id| only.is_none_or(|it| it == *id))
    }

    pub fn note_open(&mut self, name: &str, guess: &Guess) {
        if self.0.get(name).is_none_or(|it| it.guess.id != guess.id) {
            self.note_next(name, guess.clone(), None);
        }
        self.0.get_mut(name).expect("it was just noted").is_open = true;
    }

    /// Takes the shards of a transaction that is still the latest.
    pub fn note_shards(&mut self, name: &str, guess: Guess) {
        if let Some(latest) = self.0.get_mut(name).filter(|it| it.guess.id == guess.id) {
            latest.guess = guess;
        }
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::transaction::Producer;

    use super::*;

    const PRODUCER: Producer = Producer { source: 1, epoch: 0 };

    fn nth(number: u64) -> Guess {
        let id = TransactionId { producer: PRODUCER, number };
        Guess { owner: 7, id, timeout_ms: 1000, last_aborted: None, shards: Vec::new() }
    }

    #[test]
    fn another_user_gets_no_guess_with_which_to_open_slots() {
        let mut latest = LatestTransactions::default();
        latest.note_next("a", nth(4), None);
        let has_guess =
            |owner| latest.guess(Holder { name: "a", owner, producer: PRODUCER }).is_some();
        assert_eq!([7, 8].map(has_guess), [true, false]);
    }
}
