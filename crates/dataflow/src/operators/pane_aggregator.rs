//! Folding events into their panes a few dozen at a time, so that the lookups of their keys overlap.
//!
//! A source's batch is folded as it is released. Events that come singly are gathered first.
//! They wait here only within a turn. The folder is advanced before the operator that closes its
//! panes, and so before any watermark passes them or any marker is made.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::vec::IntoIter;

use tagline_state::{Data, Key, KeyBatch, Time, TimeQueue};

use crate::graph::Origin;
use crate::graph::batch::{Batch, HeldBatch, Row, RunAhead};
use crate::graph::{Downstream, Due, Operator, OperatorContext};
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
    /// Whether `add` may set [parts](super::distinct::EarlyPanes) aside, which must not pile up for a whole turn.
    pub sheds: bool,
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
        Self {
            panes,
            width,
            key_of,
            add,
            batch: None,
            is_prompt,
            last_pane: 0..0,
            input,
            output,
            sheds: false,
        }
    }

    /// The end of the pane that has this time.
    #[inline]
    pub fn pane_end(&mut self, time: Time) -> Time {
        if self.last_pane.contains(&time) {
            return self.last_pane.end;
        }
        let start = floor(time, self.width);
        let end = start.saturating_add(self.width);
        // The first of all may be cut short, and then ends before this says.
        self.last_pane = if start == Time::MIN { 0..0 } else { start..end };
        end
    }

    /// Holds a batch. An event is folded as it is released, unless others wait for their state or `clock` has
    /// passed its pane. Then it goes to `push`.
    pub fn hold(
        this: &Rc<RefCell<Self>>,
        run: &mut RunAhead<'_>,
        batch: Batch<T>,
        clock: &Watermark,
        push: &Downstream<T>,
    ) where
        F: 'static,
    {
        let (aggregator, mut keys) = (&mut *this.borrow_mut(), spare::take::<KeyBatch>());
        run.for_each(&batch, |row| {
            keys.push(aggregator.pane_end(row.time), &(aggregator.key_of)(&row.event))
        });
        aggregator.panes.borrow().prefetch(&mut keys);
        run.held.push(Box::new(HeldEvents {
            rows: batch.into_iter(),
            keys: Some(keys),
            released: 0,
            aggregator: this.clone(),
            clock: clock.clone(),
            push: push.clone(),
        }));
    }

    /// Folds the rows before offset `end`, up to the first whose pane the watermark has reached. Their keys
    /// start at number `first`. Says how many it folded.
    #[inline]
    fn fold(
        &mut self,
        step: &mut OperatorContext,
        rows: &mut IntoIter<Row<T>>,
        (keys, first): (&KeyBatch, usize),
        (end, watermark): (u64, Time),
    ) -> usize {
        if self.batch.is_some() {
            self.advance(step);
        }
        step.may_have_due |= self.sheds;
        let (mut panes, mut folded) = (self.panes.borrow_mut(), 0);
        let origin = step.origin.as_mut().expect("a partition is being read");
        while let Some(row) = rows.as_slice().first().filter(|row| row.offset < end) {
            let key = keys.get(first + folded);
            if key.due <= watermark {
                break;
            }
            origin.move_to(row.offset);
            let pane = panes.encoded_entry(key, || (self.key_of)(&row.event));
            let Row { time, event, .. } = rows.next().expect("it was just seen");
            (self.add)(pane, time, event);
            folded += 1;
        }
        folded
    }

    #[inline]
    pub fn push(&mut self, step: &mut OperatorContext, event: T) {
        let end = self.pane_end(step.time);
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
        step.may_have_due |= self.sheds;
        let (mut panes, current) = (self.panes.borrow_mut(), step.origin);
        panes.prefetch(&mut batch.keys);
        for (number, (event, time, origin)) in batch.events.drain(..).enumerate() {
            step.origin = origin;
            let key = batch.keys.get(number);
            (self.add)(panes.encoded_entry(key, || (self.key_of)(&event)), time, event);
        }
        batch.keys.clear();
        spare::give_back(batch);
        step.origin = current;
    }

    fn buffers_events(&self) -> bool {
        self.batch.is_some()
    }
}

/// A source's events, whose panes are on their way to the cache.
struct HeldEvents<K, T, A, F> {
    rows: IntoIter<Row<T>>,
    /// `None` once all are released.
    keys: Option<Box<KeyBatch>>,
    released: usize,
    aggregator: Rc<RefCell<PaneAggregator<K, T, A, F>>>,
    clock: Watermark,
    push: Downstream<T>,
}

impl<K: Key, T: 'static, A: Data + Default, F: Fn(&mut A, Time, T)> HeldBatch
    for HeldEvents<K, T, A, F>
{
    fn release(&mut self, step: &mut OperatorContext, end: u64) -> u64 {
        let Self { rows, keys: Some(keys), released, aggregator, clock, push } = self else {
            return end;
        };
        let mut next = end;
        while rows.as_slice().first().is_some_and(|row| row.offset < end) {
            if !step.is_deferring() {
                *released +=
                    aggregator.borrow_mut().fold(step, rows, (keys, *released), (end, clock.get()));
            }
            if let Some(offset) =
                rows.as_slice().first().map(|row| row.offset).filter(|&it| it < end)
            {
                *released += 1;
                step.release(rows, offset + 1, |step, event| push.push(step, event));
                if step.must_pause() {
                    next = offset + 1;
                    break;
                }
            }
        }
        if let Some(mut keys) = self.keys.take_if(|_| self.rows.len() == 0) {
            keys.clear();
            spare::give_back(keys);
        }
        next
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
