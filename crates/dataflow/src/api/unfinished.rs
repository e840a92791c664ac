//! Events that make too much for one commit.
//!
//! A process puts such an event here, and [goes on](super::Process::go_on) with it in small steps. Those come before
//! any timer or further event of its lane, and meanwhile its watermark stands still and none of its state expires.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Table, Time};

use super::process::{Out, State};
use crate::graph::Origin;
use crate::graph::annex::AnnexKind;

/// What is left to do, and what the context showed when the event came.
#[derive(Serialize, Deserialize)]
struct Entry<T> {
    time: Time,
    row_stamp: Time,
    /// With its stamp, birth and position, which an origin does not store itself.
    origin: Option<(Origin, Option<Time>, Option<Time>, Time)>,
    work: T,
}

/// The events that a process has yet to finish, in order. Made by [`State::unfinished`].
#[doc(hidden)]
pub struct Unfinished<T> {
    entries: Table<u64, Entry<T>>,
    /// Their numbers, once those have been looked up.
    numbers: Option<Range<u64>>,
}

impl<K: Key> State<K> {
    /// Keeps unfinished events in an annex of the store with this name.
    #[doc(hidden)]
    pub fn unfinished<T: Data>(&mut self, host: &str) -> Unfinished<T> {
        let (mut graph, entries) = (self.graph.borrow_mut(), Table::of_own_types());
        graph.host(host).add_annex(AnnexKind::Transient, entries.store());
        self.watermark_host.get_or_insert(graph.stores.len() - 1);
        Unfinished { entries, numbers: None }
    }
}

impl<T: Data> Unfinished<T> {
    #[inline]
    fn numbers(&mut self) -> &mut Range<u64> {
        self.numbers.get_or_insert_with(|| {
            let (mut count, mut end) = (0, 0);
            self.entries.for_each(|number, _| (count, end) = (count + 1, end.max(number + 1)));
            end - count..end
        })
    }

    #[inline]
    pub fn has_any(&mut self) -> bool {
        !self.numbers().is_empty()
    }

    /// Whether an event has to be [added](Unfinished::push), and not be handled at once.
    pub fn must_take(&mut self, is_large: bool) -> bool {
        is_large || self.has_any()
    }

    /// Adds the event that is being handled.
    pub fn push<U>(&mut self, work: T, out: &mut Out<'_, U>) {
        let (number, step) = (self.numbers().end, &mut *out.step);
        let origin = step.origin.map(|it| (it, it.stamp, it.birth, it.position));
        self.entries
            .insert(&number, Entry { time: step.time, row_stamp: step.row_stamp, origin, work });
        self.numbers().end += 1;
        step.may_have_due = true;
    }

    /// Shows what is left to do for the first event. There must be one.
    pub fn inspect(&mut self, look: impl FnOnce(&T)) {
        let number = self.numbers().start;
        look(&self.entries.get(&number).expect("an event is unfinished").work);
    }

    /// Takes a step with the first event, as if that had just come. The step says whether it was the last.
    pub fn go_on<U>(
        &mut self,
        out: &mut Out<'_, U>,
        step: impl FnOnce(&mut T, &mut Out<'_, U>) -> bool,
    ) {
        let number = self.numbers().start;
        let mut entry = self.entries.get_mut(&number).expect("an event is unfinished");
        (out.step.time, out.step.row_stamp) = (entry.time, entry.row_stamp);
        out.step.origin = entry.origin.map(|(it, stamp, birth, position)| Origin {
            stamp,
            birth,
            position,
            ..it
        });
        let is_finished = step(&mut entry.work, out);
        drop(entry);
        (out.step.origin, out.step.row_stamp) = (None, Time::MIN);
        if is_finished {
            self.entries.remove(&number);
            self.numbers().start += 1;
        }
    }
}
