//! Stamps for the rows of windows and timers that are merged with other shuffled events.
//!
//! A row has no partition, so a later window or join judges it by the watermark at which it comes. After a
//! merge that can depend on timing. So there a row brings a [stamp](OperatorContext::stamp), as the events do. A further
//! row has that of its late event, and what a timer makes has the watermark of its own process.
//!
//! A further row also needs its stamp if its panes are left unsorted, because of a merge further on. Such a job
//! has no table for that, and a new one would change its shape. So there the stamp is part of the row's number:
//!
//! ```text
//! number = 01, milliseconds from the row's time to its stamp: 41 bits, serial number: 21 bits
//! ```

use std::cell::RefCell;
use std::rc::Rc;

use tagline_state::{Key, Table, Time};

use crate::api::Stream;
use crate::graph::division::Division;
use crate::graph::{Graph, OperatorContext};
use crate::watermark::Watermark;

/// Set in the number of a row if that holds its stamp.
const HOLDS_STAMP: usize = 1 << 62;
const SERIAL_BITS: u32 = 21;
/// About 69 years. The serial number has room to overflow into what is left.
const MAX_DELAY_MS: u64 = (1 << 41) - (1 << 20);

/// A further row's event time, its number and its key.
type Place<K> = (Time, usize, K);
type Stamps<K> = Table<Place<K>, Time>;

/// The stamps of one window's further rows that wait. There is no table unless the job needs them.
#[derive(Clone)]
pub(crate) struct RowWatermarks<K>(Rc<RefCell<Option<Stamps<K>>>>);

impl<K: Key> RowWatermarks<K> {
    pub fn new() -> Self {
        Self(Rc::default())
    }

    /// Adds the table once the whole job is known, if these `rows` then turn out to need stamps.
    pub fn keep_if_needed<T>(&self, rows: &Stream<T>, name: &str) {
        let (this, stage, clock) = (self.clone(), rows.stage, rows.clock.clone());
        let name = format!("{name} stamps of late events");
        rows.graph.borrow_mut().optional_stores.push(Box::new(move |graph| {
            if stage > 0 && clock.needs_row_stamps() {
                let table = Table::new();
                graph.keep::<Place<K>, Time>(
                    (stage, "a table", &name),
                    table.store(),
                    table.view(),
                );
                graph.divide_last(Division::by(|(_, _, key): Place<K>| key));
                *this.0.borrow_mut() = Some(table);
            }
        }));
    }

    /// The first number for the rows with this time and stamp, if their numbers must hold that stamp.
    pub fn first_number(&self, panes: &Watermark, time: Time, stamp: Time) -> Option<usize> {
        let is_needed = self.0.borrow().is_none() && panes.lacks_order() && !panes.needs_order();
        let delay_ms = stamp.abs_diff(time).min(MAX_DELAY_MS) as usize;
        (is_needed && panes.wants_order()).then_some(HOLDS_STAMP | delay_ms << SERIAL_BITS)
    }

    pub fn insert(&self, (time, number, key): (Time, usize, &K), stamp: Time) {
        if let Some(table) = &mut *self.0.borrow_mut() {
            table.insert(&(time, number, key.clone()), stamp);
        }
    }

    /// Gives `Time::MIN` if the row has no stamp.
    pub fn take(&self, (time, number, key): (Time, usize, &K)) -> Time {
        if number & HOLDS_STAMP != 0 {
            return time.saturating_add(((number - HOLDS_STAMP) >> SERIAL_BITS) as Time);
        }
        let mut table = self.0.borrow_mut();
        table.as_mut().and_then(|it| it.remove(&(time, number, key.clone()))).unwrap_or(Time::MIN)
    }
}

impl OperatorContext {
    /// Has all that `push` makes bring this stamp.
    #[inline]
    pub fn with_row_stamp(&mut self, stamp: Time, push: impl FnOnce(&mut Self)) {
        let before = std::mem::replace(&mut self.row_stamp, stamp);
        push(self);
        self.row_stamp = before;
    }
}

impl Graph {
    /// Notes that a window or a join asks for the stamps of the events that have this clock.
    pub(crate) fn read_stamps(&mut self, clock: &Watermark) {
        clock.demand_stamps();
        self.stamp_readers.push(clock.clone());
    }

    /// Whether the watermark of `other` may lower the stamps of `own`, whose events travel with its. It may
    /// if it holds back every reader of those stamps too. Otherwise a reader's watermark could be beyond a stamp.
    pub fn shares_stamps(&self, own: &Watermark, other: &Watermark) -> bool {
        let mut readers = self.stamp_readers.iter().filter(|it| it.follows(own));
        other.needs_stamps() && readers.all(|it| it.follows(other))
    }

    /// Decides which rows need stamps. It must be known by now which shuffles are sorted.
    pub(crate) fn choose_row_stamps(&mut self) {
        for merge in self.merges.iter().filter(|it| it.needs_stamps()) {
            // Its watermark is exact if one sorter decides it.
            let before =
                Vec::from_iter(self.shuffles.iter().filter(|it| merge.follows(&it.received)));
            if before.iter().any(|it| !it.received.needs_order() || it.group != before[0].group) {
                merge.demand_row_stamps();
            }
        }
        std::mem::take(&mut self.optional_stores).into_iter().for_each(|keep| keep(self));
    }
}
