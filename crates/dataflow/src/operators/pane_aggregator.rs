//! Folding events into their panes a few dozen at a time, so that the lookups of their keys overlap.
//!
//! Events wait here only within a turn. The folder is advanced before the operator that closes its
//! panes, and so before any watermark passes them or any marker is made.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use tagline_state::{Data, Key, KeyBatch, Time, TimeQueue};

use crate::graph::Origin;
use crate::graph::{Due, Operator, OperatorContext};
use crate::spare;
use crate::watermark::{Watermark, floor};

/// More cache misses than a core can have under way, in less memory than its first cache has.
const BATCH_EVENTS: usize = 32;

struct EventBatch<T> {
    /// Each with its time, and the record that is to blame if `add` panics.
    events: Vec<(T, Time, Option<Origin>)>,
    keys: KeyBatch,
}

impl<T> Default for EventBatch<T> {
    fn default() -> Self {
        Self { events: Vec::new(), keys: KeyBatch::default() }
    }
}

pub(crate) struct PaneAggregator<K, T, A, F> {
    panes: Rc<RefCell<TimeQueue<K, A>>>,
    width: Time,
    key_of: Rc<dyn Fn(&T) -> K>,
    add: F,
    /// `None` while no event waits.
    batch: Option<Box<EventBatch<T>>>,
    /// Whether its panes are closed between events, and not only at the end of a turn. Those of a
    /// stage's only lane always are, and so are those whose order matters.
    is_prompt: bool,
    /// The pane of the last event, which is nearly always that of the next.
    last_pane: Range<Time>,
    /// The watermark that closes the panes.
    input: Watermark,
    /// The watermark of the closed panes.
    output: Watermark,
}

impl<K: Key, T: 'static, A: Data + Default, F: Fn(&mut A, Time, T)> PaneAggregator<K, T, A, F> {
    pub fn new(
        panes: Rc<RefCell<TimeQueue<K, A>>>,
        width: Time,
        key_of: Rc<dyn Fn(&T) -> K>,
        add: F,
        is_prompt: bool,
        [input, output]: [Watermark; 2],
    ) -> Self {
        Self { panes, width, key_of, add, batch: None, is_prompt, last_pane: 0..0, input, output }
    }

    #[inline]
    pub fn push(&mut self, step: &mut OperatorContext, event: T) {
        if !self.last_pane.contains(&step.time) {
            let start = floor(step.time, self.width);
            self.last_pane = start..start.saturating_add(self.width);
        }
        let end = self.last_pane.end;
        if self.last_pane.start == Time::MIN {
            // It may be cut short, and then ends before this says.
            self.last_pane = 0..0;
        }
        step.may_have_due |= self.is_prompt && end <= self.input.get();
        let batch = self.batch.get_or_insert_with(spare::take);
        batch.keys.push(end, &(self.key_of)(&event));
        batch.events.push((event, step.time, step.origin));
        if batch.events.len() == BATCH_EVENTS {
            self.advance(step);
        }
    }
}

impl<K: Key, T: 'static, A: Data + Default, F: Fn(&mut A, Time, T)> Operator
    for PaneAggregator<K, T, A, F>
{
    fn poll(&mut self, step: &mut OperatorContext) -> Option<Due> {
        self.is_prompt |= step.stage_lanes == 1 || self.output.needs_order();
        if self.is_prompt {
            self.advance(step);
        }
        None
    }

    fn advance(&mut self, step: &mut OperatorContext) {
        let Some(mut batch) = self.batch.take() else { return };
        let (mut panes, current) = (self.panes.borrow_mut(), step.origin);
        let keys = panes.prefetch(&mut batch.keys);
        for (key, (event, time, origin)) in keys.zip(batch.events.drain(..)) {
            step.origin = origin;
            (self.add)(panes.encoded_entry(key, || (self.key_of)(&event)), time, event);
        }
        batch.keys.clear();
        spare::give_back(batch);
        step.origin = current;
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::time::Duration;

    use tagline_batch::Unpacker;

    use crate::api::{Definition, Job, Sink, Source};
    use crate::test_driver::Rehearsal;

    fn fussy(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("numbers")).key_by(u32::clone);
        let add = |_: &mut u8, number| assert_ne!(number, 7);
        let windows = numbers.tumbling(Duration::from_secs(1)).aggregate("none", add, |_, _| {});
        windows.write(Sink::json("windows"));
    }

    #[test]
    fn a_panic_in_an_aggregate_is_blamed_on_its_own_record_although_later_ones_were_read() {
        for records in [10, 100] {
            let mut job = Rehearsal::new(Definition::new("fussy", fussy));
            (0..records).for_each(|number| job.send("numbers", "", &number));
            let mut task = job.into_first_task();
            let turn = || task.turn(Duration::ZERO, &mut Unpacker::new());
            assert!(catch_unwind(AssertUnwindSafe(turn)).is_err());
            assert_eq!(task.culprit().unwrap().1, "numbers partition 0 offset 7");
        }
    }
}
