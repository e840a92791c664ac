//! Batches of one source's events.
//!
//! A batch first *runs ahead*: it goes through every operator that has no state and reads no clock, with one call
//! to each. In front of any other operator it is *held*, and that operator starts the cache misses of its lookups.
//! The source then *releases* the held events in the order of their records, between the rises of its watermark.
//! So whatever has an effect happens just as if each event had gone through the whole job by itself.
//!
//! A batch that is *scouted* runs ahead only to announce its keys, and is then dropped. See `task/scout.rs`.

use std::vec::IntoIter;

use tagline_state::Time;

use super::context::{OperatorContext, Origin};
use crate::watermark::Watermark;

/// An event of a batch.
pub(crate) struct Row<T> {
    /// The offset of the record that it was made from.
    pub offset: u64,
    pub time: Time,
    pub event: T,
}

/// Events of one partition, in order. No two are made from the same record.
pub(crate) type Batch<T> = Vec<Row<T>>;

/// A batch that waits in front of an operator.
pub(crate) trait HeldBatch {
    /// Hands the operator its events before offset `end`, as [`OperatorContext::release`] does.
    fn release(&mut self, step: &mut OperatorContext, end: u64) -> u64;
}

/// All that an operator can reach while a batch runs ahead.
pub(crate) struct RunAhead<'a> {
    /// The record that is to blame if the job's code panics.
    pub origin: &'a mut Origin,
    /// The watermark of its partition, and a time that this will not pass before the batch is released.
    pub watermark: (&'a Watermark, Time),
    /// In the order in which one event would reach their operators.
    pub held: &'a mut Vec<Box<dyn HeldBatch>>,
    /// Set if the batch is only scouted.
    pub scouting: Option<&'a mut Scouting>,
}

/// The scouting of one slice.
pub struct Scouting {
    /// Whether the stores answer each announcement at once, so that what is here can name further keys. That takes
    /// about twice as long.
    pub is_thorough: bool,
    /// How many events have lacked some state, as far as the stores have said so.
    pub misses: u64,
}

impl RunAhead<'_> {
    /// Whether the batch will never be released, so that operators may guess what they would make of it.
    #[inline]
    pub fn is_scouting(&self) -> bool {
        self.scouting.is_some()
    }

    /// The partition that the batch comes from.
    pub fn partition(&self) -> u32 {
        self.origin.tag.index()
    }

    /// Turns each event into another, or drops it.
    #[inline]
    pub fn filter_map<T, U>(
        &mut self,
        batch: Batch<T>,
        mut convert: impl FnMut(Row<T>) -> Option<U>,
    ) -> Batch<U> {
        let mut next = Batch::with_capacity(batch.len());
        for row in batch {
            let Row { offset, time, .. } = row;
            self.origin.move_to(offset);
            if let Some(event) = convert(row) {
                next.push(Row { offset, time, event });
            }
        }
        next
    }

    /// Makes another event of each.
    #[inline]
    pub fn derive<T, U>(&mut self, batch: &[Row<T>], derive: impl Fn(&T) -> U) -> Batch<U> {
        Batch::from_iter(batch.iter().map(|&Row { offset, time, ref event }| {
            self.origin.move_to(offset);
            Row { offset, time, event: derive(event) }
        }))
    }

    #[inline]
    pub fn for_each<T>(&mut self, batch: &[Row<T>], mut visit: impl FnMut(&Row<T>)) {
        for row in batch {
            self.origin.move_to(row.offset);
            visit(row);
        }
    }
}

impl OperatorContext {
    /// Whether the lane has to be settled, or the turn has to end, before the next event.
    #[inline(always)]
    pub(crate) fn must_pause(&self) -> bool {
        self.may_have_due || self.is_deferring() || self.outbox.is_full()
    }

    /// Pushes the rows before offset `end`, but none after it [must pause](Self::must_pause). Gives the offset
    /// before which all are pushed.
    #[inline(always)]
    pub(crate) fn release<T>(
        &mut self,
        rows: &mut IntoIter<Row<T>>,
        end: u64,
        mut push: impl FnMut(&mut Self, T),
    ) -> u64 {
        while rows.as_slice().first().is_some_and(|row| row.offset < end)
            && let Some(Row { offset, time, event }) = rows.next()
        {
            self.origin.iter_mut().for_each(|origin| origin.move_to(offset));
            self.time = time;
            push(self, event);
            if self.must_pause() {
                return offset + 1;
            }
        }
        end
    }
}
