//! Each name's latest transaction as this node last saw it, and the connections that may end it.
//!
//! An `EndTxn` does not say which transaction it means. One that the network has delayed would therefore end
//! the next (KAFKA-17754). Its producer has given up that connection by then. So it is taken only on the connection
//! that opened the transaction, or on one that was accepted since. A living producer just connects again.
//!
//! Forgetting any of this is safe. It costs a question to the log, and perhaps one such connection.

use std::collections::HashMap;

use tagline_log::transaction::{Producer, TransactionId};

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
    id: TransactionId,
    /// None if it has yet to be opened.
    enders: Option<Enders>,
}

struct Enders {
    opener: Option<u64>,
    first_later: u64,
}

impl LatestTransactions {
    /// The producer's open transaction or else its next, and whether it is open.
    pub fn guess(&self, name: &str, producer: Producer) -> Option<(TransactionId, bool)> {
        self.0
            .get(name)
            .filter(|it| it.id.producer == producer)
            .map(|it| (it.id, it.enders.is_some()))
    }

    pub fn note_next(&mut self, name: &str, id: TransactionId) {
        self.set(name, Latest { id, enders: None });
    }

    pub fn note_open(&mut self, name: &str, id: TransactionId, via: Connection) {
        self.enders(name, id, Enders { opener: Some(via.number), first_later: via.next_number });
    }

    /// Of a transaction that was opened through another node, only connections from now on are known to be later.
    pub fn may_end(&mut self, name: &str, id: TransactionId, via: Connection) -> bool {
        let enders = self.enders(name, id, Enders { opener: None, first_later: via.next_number });
        enders.opener == Some(via.number) || via.number >= enders.first_later
    }

    fn enders(&mut self, name: &str, id: TransactionId, if_new: Enders) -> &Enders {
        if self.0.get(name).is_none_or(|it| it.id != id) {
            self.note_next(name, id);
        }
        self.0.get_mut(name).expect("it was just noted").enders.get_or_insert(if_new)
    }

    fn set(&mut self, name: &str, latest: Latest) {
        if self.0.len() >= MAX_NAMES {
            self.0.clear();
        }
        self.0.insert(name.into(), latest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: TransactionId =
        TransactionId { producer: Producer { source: 1, epoch: 0 }, number: 4 };

    fn via(number: u64, next_number: u64) -> Connection {
        Connection { number, next_number }
    }

    #[test]
    fn a_transaction_is_ended_on_the_connection_that_opened_it_or_on_a_later_one() {
        let mut latest = LatestTransactions::default();
        latest.note_open("a", ID, via(5, 8));
        latest.note_open("a", ID, via(3, 9));
        assert_eq!(
            [3, 5, 7, 8].map(|it| latest.may_end("a", ID, via(it, 20))),
            [false, true, false, true]
        );
    }

    #[test]
    fn one_that_another_node_has_opened_takes_one_new_connection() {
        let mut latest = LatestTransactions::default();
        latest.note_open("a", TransactionId { number: 3, ..ID }, via(5, 6));
        assert_eq!([via(5, 9), via(9, 10)].map(|it| latest.may_end("a", ID, it)), [false, true]);
    }
}
