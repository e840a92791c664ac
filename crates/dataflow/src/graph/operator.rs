//! How events pass between operators, and how those act on event time.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use tagline_state::Time;

use super::context::OperatorContext;
use crate::watermark::Watermark;

type Consumer<T> = Box<dyn FnMut(&mut OperatorContext, T)>;

/// Where an operator's events go. Its consumer is attached later; without one they are dropped.
pub(crate) struct Downstream<T>(Rc<Attached<T>>);

struct Attached<T> {
    consumer: RefCell<Option<Consumer<T>>>,
    previewer: OnceCell<Previewer<T>>,
}

/// Is shown an event some time before it is pushed, and gives it back. Says too whether that was of any use.
type Previewer<T> = Box<dyn Fn(T) -> (T, bool)>;

impl<T> Downstream<T> {
    pub fn new() -> Self {
        Self(Rc::new(Attached { consumer: RefCell::new(None), previewer: OnceCell::new() }))
    }

    pub fn attach(&self, consumer: impl FnMut(&mut OperatorContext, T) + 'static) {
        *self.0.consumer.borrow_mut() = Some(Box::new(consumer));
    }

    pub fn is_attached(&self) -> bool {
        self.0.consumer.borrow().is_some()
    }

    pub fn attach_previewer(&self, previewer: impl Fn(T) -> (T, bool) + 'static) {
        self.0.previewer.get_or_init(|| Box::new(previewer));
    }

    /// Has `next` preview the events, which all go there unchanged.
    pub fn preview_by(&self, next: &Self)
    where
        T: 'static,
    {
        let next = next.clone();
        self.attach_previewer(move |event| next.preview(event));
    }

    /// Lets the process that this event will reach start the cache misses of its lookups. Says whether there
    /// is one. It changes no result.
    #[inline]
    pub fn preview(&self, event: T) -> (T, bool) {
        match self.0.previewer.get() {
            Some(previewer) => previewer(event),
            None => (event, false),
        }
    }

    /// Pushes an event that has `time`, and everything that follows from it.
    #[inline]
    pub fn push_at(&self, step: &mut OperatorContext, time: Time, event: T) {
        if let Some(consumer) = &mut *self.0.consumer.borrow_mut() {
            let before = std::mem::replace(&mut step.time, time);
            consumer(step, event);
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

    /// At the end of a turn, does what no event has to wait for, as far as [`OperatorContext::spend`] allows.
    fn advance(&mut self, step: &mut OperatorContext);
}

/// A timer or a window that the watermark has reached.
#[derive(Clone, Copy)]
pub struct Due {
    pub time: Time,
    /// Whether it was set for a time that its operator's own watermark had passed. No commit may come
    /// before it, since a successor works out that watermark from what is still due.
    pub is_overdue: bool,
}

impl Due {
    /// Raises `output` to `input`, or to just before what is due.
    #[inline]
    pub fn holding_back(time: Option<Time>, input: &Watermark, output: &Watermark) -> Option<Self> {
        output.raise(input.watch().min(time.map_or(Time::MAX, |time| time.saturating_sub(1))));
        time.map(|time| Self { time, is_overdue: time <= output.get() })
    }
}
