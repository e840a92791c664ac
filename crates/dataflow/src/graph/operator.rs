//! How events pass between operators, and how those act on event time.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::vec::IntoIter;

use tagline_state::Time;

use super::batch::{Batch, HeldBatch, Row, RunAhead};
use super::context::OperatorContext;
use crate::api::Shortage;
use crate::watermark::Watermark;

trait Consumer<T> {
    fn push(&mut self, step: &mut OperatorContext, event: T);

    /// See [`OperatorContext::release`].
    fn release(&mut self, step: &mut OperatorContext, rows: &mut IntoIter<Row<T>>, end: u64)
    -> u64;
}

impl<T, F: FnMut(&mut OperatorContext, T)> Consumer<T> for F {
    fn push(&mut self, step: &mut OperatorContext, event: T) {
        self(step, event);
    }

    fn release(
        &mut self,
        step: &mut OperatorContext,
        rows: &mut IntoIter<Row<T>>,
        end: u64,
    ) -> u64 {
        step.release(rows, end, self)
    }
}

/// Where an operator's events go. Its consumer is attached later; without one they are dropped.
pub(crate) struct Downstream<T>(Rc<Attached<T>>);

struct Attached<T> {
    consumer: RefCell<Option<Box<dyn Consumer<T>>>>,
    batch_consumer: OnceCell<BatchConsumer<T>>,
    previewer: OnceCell<Previewer<T>>,
}

/// Takes a batch that runs ahead, and gives back the events that are to be held for the consumer.
type BatchConsumer<T> = Box<dyn Fn(&mut RunAhead<'_>, Batch<T>) -> Batch<T>>;

type Previewer<T> = Box<dyn Fn(&T)>;

struct HeldRows<T> {
    rows: IntoIter<Row<T>>,
    outlet: Downstream<T>,
}

impl<T> HeldBatch for HeldRows<T> {
    fn release(&mut self, step: &mut OperatorContext, end: u64) -> u64 {
        let mut consumer = self.outlet.0.consumer.borrow_mut();
        consumer.as_mut().map_or(end, |it| it.release(step, &mut self.rows, end))
    }
}

impl<T> Downstream<T> {
    pub fn new() -> Self {
        Self(Rc::new(Attached {
            consumer: RefCell::new(None),
            batch_consumer: OnceCell::new(),
            previewer: OnceCell::new(),
        }))
    }

    pub fn attach(&self, consumer: impl FnMut(&mut OperatorContext, T) + 'static) {
        *self.0.consumer.borrow_mut() = Some(Box::new(consumer));
    }

    pub fn is_attached(&self) -> bool {
        self.0.consumer.borrow().is_some()
    }

    pub fn attach_previewer(&self, previewer: impl Fn(&T) + 'static) {
        self.0.previewer.get_or_init(|| Box::new(previewer));
    }

    /// Shows a shuffled event that is not to be pushed now. It changes no result.
    #[inline]
    pub fn preview(&self, event: &T) {
        self.0.previewer.get().inspect(|previewer| previewer(event));
    }

    /// Lets batches run ahead into the operator. It passes on what it can, and gives back the events that are
    /// to be held for its consumer.
    pub fn attach_batches(
        &self,
        consumer: impl Fn(&mut RunAhead<'_>, Batch<T>) -> Batch<T> + 'static,
    ) {
        self.0.batch_consumer.get_or_init(|| Box::new(consumer));
    }

    /// The same for an operator that gives none back.
    pub fn pass_batches(&self, consumer: impl Fn(&mut RunAhead<'_>, Batch<T>) + 'static) {
        self.attach_batches(move |run, batch| {
            consumer(run, batch);
            Batch::new()
        });
    }

    /// The same for an operator that lets only scouted batches pass.
    pub fn pass_scouted(&self, consumer: impl Fn(&mut RunAhead<'_>, Batch<T>) + 'static) {
        self.attach_batches(move |run, mut batch| {
            if run.is_scouting() {
                consumer(run, std::mem::take(&mut batch));
            }
            batch
        });
    }

    /// Runs a batch ahead as far as it can go.
    pub fn push_batch(&self, run: &mut RunAhead<'_>, mut batch: Batch<T>)
    where
        T: 'static,
    {
        if let Some(consumer) = self.0.batch_consumer.get().filter(|_| !batch.is_empty()) {
            batch = consumer(run, batch);
        }
        if !batch.is_empty() && self.is_attached() && !run.is_scouting() {
            run.held.push(Box::new(HeldRows { rows: batch.into_iter(), outlet: self.clone() }));
        }
    }

    /// Pushes an event that has `time`, and everything that follows from it.
    #[inline]
    pub fn push_at(&self, step: &mut OperatorContext, time: Time, event: T) {
        if let Some(consumer) = &mut *self.0.consumer.borrow_mut() {
            let before = std::mem::replace(&mut step.time, time);
            consumer.push(step, event);
            step.time = before;
        }
    }

    #[inline]
    pub fn push(&self, step: &mut OperatorContext, event: T) {
        self.push_at(step, step.time, event);
    }
}

impl<T> Clone for Downstream<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// Something that acts when event time passes.
pub trait Operator {
    /// Raises its own watermark as far as what it has done allows, and says what its input's watermark
    /// has made due next. All of that is done before the lane takes another event.
    ///
    /// It is called again only when a clock that it has watched (`Watermark::watch`) rises, or when
    /// [`OperatorContext::may_have_due`] is set, as it must be by whatever adds work that is due already.
    fn poll(&mut self, step: &mut OperatorContext) -> Option<Due>;

    /// Does the one thing that [`Operator::poll`] has just named.
    fn fire(&mut self, _step: &mut OperatorContext) {}

    /// Whether too much may fall due in the work that is [deferred](OperatorContext::deferred) to put it all in one
    /// commit. The answer affects only when things happen.
    fn may_have_much_due(&self, _: &OperatorContext) -> bool {
        false
    }

    /// Does one of its [chores](crate::api::Chores), if it has any and the turn allows. Says whether it did.
    fn do_chore(&mut self, _step: &mut OperatorContext) -> bool {
        false
    }

    /// Gives up state, if it is meant to. Its lane is settled.
    fn shed(&mut self, _step: &mut OperatorContext, _shortage: &mut Shortage) {}

    /// At the end of a turn, does what no event has to wait for, as far as [`OperatorContext::spend`] allows.
    fn advance(&mut self, step: &mut OperatorContext);

    /// Whether it may have events that are in no store until it is next [advanced](Operator::advance).
    fn buffers_events(&self) -> bool {
        false
    }
}

/// A timer or a window that the watermark has reached.
#[derive(Clone, Copy, PartialEq)]
pub struct Due {
    /// The event time for which it was set.
    pub time: Time,
    /// Whether it was set for a time that its operator's own watermark had passed. A commit may come before it
    /// only if that watermark can be saved.
    pub is_overdue: bool,
}

impl Due {
    /// The next step with an [unfinished](crate::api::Unfinished) event. If several operators have one, the last
    /// goes first, so that what an earlier one makes does not pile up.
    pub const UNFINISHED: Self = Self { time: Time::MIN, is_overdue: true };

    /// Raises `output` to `input`, or to just before what is due.
    #[inline]
    pub fn holding_back(time: Option<Time>, input: &Watermark, output: &Watermark) -> Option<Self> {
        output.raise(input.watch().min(time.map_or(Time::MAX, |time| time.saturating_sub(1))));
        time.map(|time| Self { time, is_overdue: time <= output.get() })
    }
}
