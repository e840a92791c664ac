//! The batches of a queue that have not been sent, in two lines.
//!
//! Only those of producers that send nothing but bulk may be held back. Any other producer's
//! answers, which go in order, would be held up with them. So its batches overtake those that are
//! held, and take along whatever their own connection has there.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::merge::ProducedBatch;

pub struct Waiting {
    pub batch: ProducedBatch,
    /// Its submission's number, and its place in that.
    pub origin: (u64, usize),
    pub connection: u64,
    pub expires: Duration,
}

#[derive(Default)]
pub struct WaitingLines {
    prompt: VecDeque<Waiting>,
    held: VecDeque<Waiting>,
    /// At least the connections that have something in `held`.
    held_connections: FxHashSet<u64>,
}

impl WaitingLines {
    pub fn push(&mut self, waiting: Waiting, may_be_held: bool) {
        let connection = waiting.connection;
        if self.held.is_empty() && !self.held_connections.is_empty() {
            self.held_connections.clear();
        }
        if may_be_held {
            self.held_connections.insert(connection);
            return self.held.push_back(waiting);
        }
        if self.held_connections.remove(&connection) {
            let (own, others) = self.held.drain(..).partition(|held| held.connection == connection);
            self.held = others;
            self.prompt.extend::<VecDeque<_>>(own);
        }
        self.prompt.push_back(waiting);
    }

    /// Puts back a batch that has to be sent again, ahead of all others.
    pub fn push_front(&mut self, waiting: Waiting) {
        self.prompt.push_front(waiting);
    }

    pub fn front(&self) -> Option<&Waiting> {
        self.prompt.front().or(self.held.front())
    }

    /// Whether nothing is waiting but what may be held back.
    pub fn may_all_be_held(&self) -> bool {
        self.prompt.is_empty()
    }

    pub fn pop_front_if(&mut self, is_due: impl FnOnce(&mut Waiting) -> bool) -> Option<Waiting> {
        if self.prompt.is_empty() { &mut self.held } else { &mut self.prompt }.pop_front_if(is_due)
    }
}
