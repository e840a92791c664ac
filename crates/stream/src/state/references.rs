//! Entries of an [`Expiring`](super::Expiring) that are logged as references into the task's input.
//!
//! The changelog says only which records made an entry. The task holds those records in the log
//! until their entries expire, and a takeover reads and decodes them again.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tagline_log::Stamp;

use crate::encoding::{Misfit, put, take};
use crate::{Message, Time};

/// Encodes the key and value of the entry that a record makes, and gives its expiry.
pub(crate) type Derive = Box<dyn Fn(&Message<'_>, &mut Vec<u8>, &mut Vec<u8>) -> Option<Time>>;

/// Consecutive records of one slice, each of which made an entry.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    stamp: Stamp,
    offset: u64,
    count: u64,
    last_expiry: Time,
}

pub(crate) struct References {
    pub stream: String,
    pub derive: Derive,
    /// The stamp and offset of the record that is being processed.
    pub current: (Stamp, u64),
    fresh: Vec<Run>,
    /// Each with its place, oldest first.
    logged: VecDeque<(u64, Run)>,
}

impl References {
    pub fn new(stream: String, derive: Derive) -> Self {
        let (current, fresh, logged) = Default::default();
        Self { stream, derive, current, fresh, logged }
    }

    /// Notes that the current record has made an entry.
    pub fn note(&mut self, expiry: Time) {
        let (stamp, offset) = self.current;
        match self.fresh.last_mut().filter(|it| (it.stamp, it.offset + it.count) == self.current) {
            Some(run) => {
                (run.count, run.last_expiry) = (run.count + 1, run.last_expiry.max(expiry))
            }
            None => self.fresh.push(Run { stamp, offset, count: 1, last_expiry: expiry }),
        }
    }

    pub fn pending_bytes(&self) -> usize {
        self.fresh.len() * size_of::<Run>()
    }

    pub fn write_delta(&mut self, place: u64, watermark: Time, out: &mut Vec<u8>) {
        put(out, &self.fresh);
        self.file(place, watermark);
    }

    pub fn apply(&mut self, place: u64, watermark: Time, delta: &mut &[u8]) -> Result<(), Misfit> {
        self.fresh = take(delta)?;
        self.file(place, watermark);
        Ok(())
    }

    fn file(&mut self, place: u64, watermark: Time) {
        self.logged.extend(self.fresh.drain(..).map(|run| (place, run)));
        while self.logged.pop_front_if(|(_, run)| run.last_expiry < watermark).is_some() {}
    }

    pub fn oldest(&self) -> Option<u64> {
        self.logged.front().map(|it| it.0)
    }

    /// The input that is needed: after the first stamp, and through the second.
    pub fn span(&self) -> Option<(Stamp, Stamp)> {
        Some((self.logged.front()?.1.stamp.previous(), self.logged.back()?.1.stamp))
    }

    /// Whether the record at this offset made an entry.
    pub fn covers(&self, offset: u64) -> bool {
        let at = self.logged.partition_point(|(_, run)| run.offset + run.count <= offset);
        self.logged.get(at).is_some_and(|(_, run)| run.offset <= offset)
    }
}
