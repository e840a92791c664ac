//! The batch that a source is decoding or releasing in one partition.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use tagline_state::Time;

use super::rejects::RecordContents;
use crate::graph::batch::{Batch, HeldBatch, Row};
use crate::graph::{OperatorContext, Origin};
use crate::message::{Decoded, Message};

pub(super) type Decoding<T> = Result<Decoded<T>, String>;
/// Takes an event's time from the event, in place of the one that its decoder gave.
pub(super) type TimeOf<T> = dyn Fn(&T) -> Time;

/// Consecutive records that are decoded, and not all released.
pub(super) struct SourceBatch<T> {
    first_offset: u64,
    pub next_offset: u64,
    /// The time of each record that is not among `singles`.
    times: Vec<Time>,
    /// Its events until they have run ahead, and afterwards.
    pub rows: Batch<T>,
    pub held: Vec<Box<dyn HeldBatch>>,
    /// The heartbeats and the records that may be rejected, each after its offset.
    pub singles: VecDeque<(u64, Decoding<T>, Option<Box<RecordContents>>)>,
    /// Whether one of those may have ended the partition.
    pub may_have_ended: bool,
    /// Whether the job wants the keys and values of its rejects.
    keeps_contents: Rc<Cell<bool>>,
}

impl<T> SourceBatch<T> {
    pub fn new(keeps_contents: Rc<Cell<bool>>) -> Self {
        let (first_offset, next_offset, times, rows, held, singles, may_have_ended) =
            Default::default();
        Self {
            first_offset,
            next_offset,
            times,
            rows,
            held,
            singles,
            may_have_ended,
            keeps_contents,
        }
    }

    /// What a reject of this record is to have of it.
    pub fn contents_of(&self, message: &Message<'_>) -> Option<Box<RecordContents>> {
        self.keeps_contents.get().then(|| RecordContents::of(message).into())
    }

    pub fn end_offset(&self) -> u64 {
        self.first_offset + self.times.len() as u64
    }

    /// The times of the records from the next one up to `end`.
    #[inline]
    pub fn times_before(&self, end: u64) -> &[Time] {
        &self.times
            [(self.next_offset - self.first_offset) as usize..(end - self.first_offset) as usize]
    }

    /// No event or heartbeat in it is later than this.
    pub fn latest_time(&self) -> Time {
        let singles = if self.singles.is_empty() { Time::MIN } else { Time::MAX };
        self.times.iter().copied().fold(singles, Time::max)
    }

    pub fn restart_at(&mut self, offset: u64) {
        (self.first_offset, self.next_offset, self.may_have_ended) = (offset, offset, false);
        self.times.clear();
        self.rows.clear();
        self.held.clear();
        self.singles.clear();
    }

    /// Releases the events from the next one up to `end` or a pause, and gives the offset after them.
    #[inline]
    pub fn release_held(&mut self, step: &mut OperatorContext, end: u64) -> u64 {
        if let [only] = &mut self.held[..] {
            return only.release(step, end);
        }
        // The branches may meet again, so each record goes down all of them before the next.
        for next in self.next_offset + 1..end + 1 {
            self.held.iter_mut().for_each(|held| _ = held.release(step, next));
            if step.must_pause() {
                return next;
            }
        }
        end
    }
}

/// Adds records that were logged at one time to a batch.
pub(super) struct BatchWriter<'a, T> {
    pub batch: &'a mut SourceBatch<T>,
    pub origin: &'a mut Origin,
    pub time_of: Option<&'a TimeOf<T>>,
    pub logged: Time,
}

impl<T> BatchWriter<'_, T> {
    /// Begins the next record, and gives its message without any contents.
    #[inline(always)]
    pub fn next_message(&mut self) -> Message<'static> {
        self.origin.move_to(self.batch.end_offset());
        empty_message(self.origin, self.logged)
    }

    /// Adds what that record turned out to be.
    #[inline(always)]
    pub fn add(&mut self, decoded: Decoding<T>) {
        self.add_or(decoded, |_| None);
    }

    /// The same for a record whose key and value are at hand.
    #[inline(always)]
    pub fn add_decoding(&mut self, decoded: Decoding<T>, message: &Message<'_>) {
        self.add_or(decoded, |batch| batch.contents_of(message));
    }

    #[inline(always)]
    fn add_or(
        &mut self,
        decoded: Decoding<T>,
        contents: impl FnOnce(&SourceBatch<T>) -> Option<Box<RecordContents>>,
    ) {
        let offset = self.origin.offset;
        match decoded {
            Ok(Decoded::Event(event, time)) if !self.batch.may_have_ended => {
                let row = self.batch.rows.push_mut(Row { offset, time, event });
                row.time = self.time_of.map_or(time, |time_of| time_of(&row.event));
                self.batch.times.push(row.time);
            }
            other => self.add_single(other, contents(self.batch)),
        }
    }

    #[cold]
    fn add_single(&mut self, decoded: Decoding<T>, contents: Option<Box<RecordContents>>) {
        self.batch.may_have_ended |= matches!(decoded, Ok(Decoded::Heartbeat(Time::MAX)));
        self.batch.singles.push_back((self.origin.offset, decoded, contents));
        self.batch.times.push(Time::MIN);
    }
}

#[inline(always)]
pub(super) fn empty_message(origin: &Origin, logged: Time) -> Message<'static> {
    let (partition, offset) = (origin.tag.index(), origin.offset);
    Message { key: None, value: None, headers: Default::default(), partition, offset, logged }
}
