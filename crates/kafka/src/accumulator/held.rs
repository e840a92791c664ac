//! The batches that a queue holds back, in front of those that are free to go.
//!
//! A producer that also sends something more urgent is never held back, since its answers go in order.
//! Its batches pass those of other producers, but never its own.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

/// Whose batches must stay in order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sender {
    /// An idempotent producer, on whichever connection.
    Numbered(u64),
    Connection(u64),
}

pub struct Held<T> {
    batches: VecDeque<(Sender, T)>,
    /// How many each sender has here, if it has any.
    counts: HashMap<Sender, usize>,
}

impl<T> Default for Held<T> {
    fn default() -> Self {
        Self { batches: VecDeque::new(), counts: HashMap::default() }
    }
}

impl<T> Held<T> {
    pub fn len(&self) -> usize {
        self.batches.len()
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn push(&mut self, sender: Sender, batch: T) {
        *self.counts.entry(sender).or_default() += 1;
        self.batches.push_back((sender, batch));
    }

    /// Takes out the oldest, if it meets the condition.
    pub fn pop_if(&mut self, condition: impl FnOnce(&T) -> bool) -> Option<T> {
        let (sender, batch) = self.batches.pop_front_if(|it| condition(&it.1))?;
        match self.counts.entry(sender).and_modify(|count| *count -= 1) {
            Entry::Occupied(count) if *count.get() == 0 => _ = count.remove(),
            _ => {}
        }
        Some(batch)
    }

    /// Moves all of one sender's batches to the end of `free`.
    pub fn release_all(&mut self, sender: Sender, free: &mut VecDeque<T>) {
        if !self.is_empty() && self.counts.remove(&sender).is_some() {
            for (its_sender, batch) in std::mem::take(&mut self.batches) {
                match its_sender == sender {
                    true => free.push_back(batch),
                    false => self.batches.push_back((its_sender, batch)),
                }
            }
        }
    }
}
