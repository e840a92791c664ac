//! The transactional batches of one connection that the log has asked to see again.
//!
//! Only a living producer repeats a batch after an error, and it begins with its oldest. So the retry shows both
//! that the connection is in use, and that no earlier batch is missing.

use std::num::NonZeroU32;

use foldhash::HashMap;
use smallvec::SmallVec;
use tagline_log::transaction::TransactionRefusal;
use tagline_log::{ProducerBatch, Refusal, Tag};

use crate::compat::CLIENT_WINDOW;

const MAX_PAIRS: usize = 20_000;

/// By producer and partition, in the order of their refusals.
#[derive(Default)]
pub struct DoubtedBatches(HashMap<(u64, Tag), SmallVec<[Doubt; 1]>>);

#[derive(Clone, Copy)]
pub struct Doubt {
    /// Its epoch and its sequence number.
    numbers: (u16, u32),
    checksum: Option<NonZeroU32>,
    /// The aborted transaction of which it might have been, if that was the doubt.
    pub aborted: Option<u64>,
}

impl DoubtedBatches {
    /// Notes a refusal, if it is one of those.
    pub fn note(&mut self, tag: Tag, part: ProducerBatch, refusal: Refusal) {
        let aborted = match refusal {
            Refusal::Transaction(TransactionRefusal::MayBeAborted(number)) => Some(number),
            Refusal::Transaction(TransactionRefusal::MayNotBeFirst(())) => None,
            _ => return,
        };
        let key = (part.serial.source, tag);
        if self.0.len() == MAX_PAIRS && !self.0.contains_key(&key) {
            // Half stay, so that even a very wide producer's refusals come to an end.
            let mut room = MAX_PAIRS / 2;
            self.0.retain(|_, _| room.checked_sub(1).map(|left| room = left).is_some());
        }
        let doubts = self.0.entry(key).or_default();
        if doubts.len() == 2 * CLIENT_WINDOW {
            doubts.remove(0);
        }
        let numbers = (part.serial.epoch, part.serial.first);
        doubts.push(Doubt { numbers, checksum: part.evidence.checksum, aborted });
    }

    /// Must see each batch as it comes. Gives its doubt, if it is the retry of one and no earlier batch has come since.
    pub fn resolve(&mut self, tag: Tag, part: ProducerBatch) -> Option<Doubt> {
        let (key, numbers) = ((part.serial.source, tag), (part.serial.epoch, part.serial.first));
        let doubts = self.0.get_mut(&key)?;
        let is_same = |it: &&Doubt| (it.numbers, it.checksum) == (numbers, part.evidence.checksum);
        let doubt = doubts.iter().rfind(is_same).copied();
        doubts.retain(|it| it.numbers < numbers);
        if doubts.is_empty() {
            self.0.remove(&key);
        }
        doubt
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ProducerSequence;

    use super::*;

    #[test]
    fn only_the_oldest_of_the_batches_that_come_again_is_known_to_be_the_first() {
        let (mut doubted, tag) = (DoubtedBatches::default(), Tag::from_bits(0));
        let part = |first| {
            ProducerBatch::new(ProducerSequence { source: 1, epoch: 0, first, owner: 0 }, 1)
        };
        for first in [5, 6, 7] {
            assert!(doubted.resolve(tag, part(first)).is_none());
            doubted.note(tag, part(first), TransactionRefusal::MayNotBeFirst(()).into());
        }
        assert_eq!(
            [5, 6, 7].map(|it| doubted.resolve(tag, part(it)).is_some()),
            [true, false, false]
        );

        doubted.note(tag, part(6), TransactionRefusal::MayNotBeFirst(()).into());
        doubted.note(tag, part(5), Refusal::Busy);
        assert_eq!([5, 6].map(|it| doubted.resolve(tag, part(it)).is_some()), [false; 2]);
    }
}
