//! Each name's latest transaction as this node last saw it, and the connections that may end it.
//!
//! An `EndTxn` does not say which transaction it means. One that the network has delayed would therefore end
//! the next (KAFKA-17754). Its producer has given up that connection by then. So it is taken only on the connection
//! that opened the transaction, or on one that was accepted since. A living producer just connects again.
//!
//! Forgetting any of this is safe. It costs a question to the log, and perhaps one such connection.

use std::collections::HashMap;

use tagline_log::ShardId;
use tagline_log::transaction::{NameState, Phase, Transaction, TransactionId};

use super::Holder;

/// Beyond this many names, all are forgotten.
const MAX_NAMES: usize = 20_000;

/// The connection on which a request came. Connections are numbered as they are accepted.
#[derive(Clone, Copy)]
pub struct Connection {
    pub number: u64,
    /// The number that the node's next one would have got, once the request had come.
    pub next_number: u64,
}

#[derive(Default)]
pub(super) struct LatestTransactions(HashMap<String, Latest>);

struct Latest {
    guess: Guess,
    /// None if it has yet to be opened.
    enders: Option<Enders>,
    /// The one before it, if this node has yet to tell the home that that is finished.
    unfinished: Option<TransactionId>,
}

/// A producer's open transaction, or else its next.
#[derive(Clone)]
pub(super) struct Guess {
    owner: u64,
    pub id: TransactionId,
    pub timeout_ms: u32,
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
        Self { owner: state.owner, id, timeout_ms: state.timeout_ms, shards }
    }
}

struct Enders {
    opener: Option<u64>,
    first_later: u64,
}

impl LatestTransactions {
    /// Also says whether it is open.
    pub fn guess(&self, holder: Holder<'_>) -> Option<(Guess, bool)> {
        let Latest { guess, enders, .. } = self.0.get(holder.name)?;
        ((guess.owner, guess.id.producer) == (holder.owner, holder.producer))
            .then(|| (guess.clone(), enders.is_some()))
    }

    pub fn note_next(&mut self, name: &str, guess: Guess, unfinished: Option<TransactionId>) {
        if self.0.len() >= MAX_NAMES {
            self.0.clear();
        }
        self.0.insert(name.into(), Latest { guess, enders: None, unfinished });
    }

    /// Whoever gets it must finish it. With `only`, no other is taken.
    pub fn take_unfinished(
        &mut self,
        name: &str,
        only: Option<TransactionId>,
    ) -> Option<TransactionId> {
        self.0.get_mut(name)?.unfinished.take_if(|id| only.is_none_or(|it| it == *id))
    }

    pub fn note_open(&mut self, name: &str, guess: &Guess, via: Connection) {
        self.enders(name, guess, Enders { opener: Some(via.number), first_later: via.next_number });
    }

    /// Takes the shards of a transaction that is still the latest.
    pub fn note_shards(&mut self, name: &str, guess: Guess) {
        if let Some(latest) = self.0.get_mut(name).filter(|it| it.guess.id == guess.id) {
            latest.guess = guess;
        }
    }

    /// Of a transaction that was opened through another node, only connections from now on are known to be later.
    pub fn may_end(&mut self, name: &str, guess: &Guess, via: Connection) -> bool {
        let enders =
            self.enders(name, guess, Enders { opener: None, first_later: via.next_number });
        enders.opener == Some(via.number) || via.number >= enders.first_later
    }

    fn enders(&mut self, name: &str, guess: &Guess, if_new: Enders) -> &Enders {
        if self.0.get(name).is_none_or(|it| it.guess.id != guess.id) {
            self.note_next(name, guess.clone(), None);
        }
        self.0.get_mut(name).expect("it was just noted").enders.get_or_insert(if_new)
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::transaction::Producer;

    use super::*;

    const PRODUCER: Producer = Producer { source: 1, epoch: 0 };

    fn nth(number: u64) -> Guess {
        let id = TransactionId { producer: PRODUCER, number };
        Guess { owner: 7, id, timeout_ms: 1000, shards: Vec::new() }
    }

    fn via(number: u64, next_number: u64) -> Connection {
        Connection { number, next_number }
    }

    #[test]
    fn a_transaction_is_ended_on_the_connection_that_opened_it_or_on_a_later_one() {
        let mut latest = LatestTransactions::default();
        latest.note_open("a", &nth(4), via(5, 8));
        latest.note_open("a", &nth(4), via(3, 9));
        assert_eq!(
            [3, 5, 7, 8].map(|it| latest.may_end("a", &nth(4), via(it, 20))),
            [false, true, false, true]
        );
    }

    #[test]
    fn one_that_another_node_has_opened_takes_one_new_connection() {
        let mut latest = LatestTransactions::default();
        latest.note_open("a", &nth(3), via(5, 6));
        assert_eq!(
            [via(5, 9), via(9, 10)].map(|it| latest.may_end("a", &nth(4), it)),
            [false, true]
        );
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
