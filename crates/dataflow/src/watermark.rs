//! Event time, and the clocks that say how far it has come.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tagline_state::Time;

/// A duration in the unit of [`Time`].
pub fn millis(duration: Duration) -> Time {
    Time::try_from(duration.as_millis()).unwrap_or(Time::MAX)
}

pub(crate) fn gcd(a: Time, b: Time) -> Time {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// The greatest multiple of `grain` that is not after `time`.
pub(crate) fn floor(time: Time, grain: Time) -> Time {
    time.saturating_sub(time.rem_euclid(grain))
}

/// The watermark at one point in a job.
///
/// A clock also knows how finely anything downstream reads it, so that a shuffle sends only the
/// watermarks that can make a difference: one a minute for windows of a minute, or none at all.
#[derive(Clone)]
pub struct Watermark(Rc<WatermarkState>);

/// What raises a clock.
#[derive(Clone, Copy, PartialEq)]
pub enum Owner {
    /// The first half of a window, which closes each partition's partial aggregates.
    Panes,
    /// The second half.
    Rows,
    Other,
}

struct WatermarkState {
    /// `None` if the clock simply shows the least of its parents.
    time: Option<Cell<Time>>,
    /// Only multiples of this matter downstream. Zero if nothing does.
    grain: Cell<Time>,
    /// Whether any result waits for it.
    is_awaited: Cell<bool>,
    /// Whether results depend on what it shows at each event.
    needs_order: Cell<bool>,
    /// Whether only the results of late events depend on that.
    prefers_order: Cell<bool>,
    /// Whether it is the clock of a shuffle that is left unsorted in spite of that.
    is_denied_order: Cell<bool>,
    /// Whether its events, or what is made of them, are sorted after a later shuffle.
    leads_to_sorter: Cell<bool>,
    /// Whether a window or a join asks what its partition's watermark was at each event.
    needs_stamps: Cell<bool>,
    /// Whether a join to a table asks where each event is in the log.
    needs_positions: Cell<bool>,
    /// Whether the rows of windows and timers must bring stamps too.
    needs_row_stamps: Cell<bool>,
    /// Whether its events reach a sink without waiting in a window.
    is_prompt: Cell<bool>,
    owner: Owner,
    /// Whether timers follow it without the stream that it is connected to.
    is_followed_alone: Cell<bool>,
    /// See [`Watermark::expect`].
    expected: Cell<Time>,
    /// See [`Watermark::watch`].
    is_watched: Cell<bool>,
    parents: Vec<Watermark>,
    /// If it shows the least of its parents, the clocks with an owner of which that is the least.
    leaves: Vec<Watermark>,
}

impl WatermarkState {
    fn new(time: Option<Time>, parents: Vec<Watermark>) -> Self {
        Self {
            time: time.map(Cell::new),
            grain: Cell::new(0),
            is_awaited: Cell::new(false),
            needs_order: Cell::new(false),
            prefers_order: Cell::new(false),
            is_denied_order: Cell::new(false),
            leads_to_sorter: Cell::new(false),
            needs_stamps: Cell::new(false),
            needs_positions: Cell::new(false),
            needs_row_stamps: Cell::new(false),
            is_prompt: Cell::new(false),
            owner: Owner::Other,
            is_followed_alone: Cell::new(false),
            expected: Cell::new(Time::MIN),
            is_watched: Cell::new(false),
            parents,
            leaves: Vec::new(),
        }
    }
}

impl Watermark {
    /// A clock that its owner raises, never past any of `parents`.
    pub fn behind(parents: Vec<Watermark>) -> Self {
        Self(Rc::new(WatermarkState::new(Some(Time::MIN), parents)))
    }

    /// The same for one half of a window.
    pub fn behind_window(owner: Owner, parent: Watermark) -> Self {
        Self(Rc::new(WatermarkState {
            owner,
            ..WatermarkState::new(Some(Time::MIN), vec![parent])
        }))
    }

    /// A clock that shows the least of `parents`.
    pub fn least(parents: Vec<Watermark>) -> Self {
        let leaves_of =
            |it: &Self| if it.0.time.is_some() { vec![it.clone()] } else { it.0.leaves.clone() };
        let leaves = parents.iter().flat_map(leaves_of).collect();
        Self(Rc::new(WatermarkState { leaves, ..WatermarkState::new(None, parents) }))
    }

    #[inline]
    pub fn get(&self) -> Time {
        self.0.time.as_ref().map_or_else(|| self.least_of_parents(), Cell::get)
    }

    fn least_of_parents(&self) -> Time {
        self.0.leaves.iter().fold(Time::MAX, |least, it| least.min(it.own_time()))
    }

    #[inline]
    pub fn raise(&self, to: Time) {
        let time = self.0.time.as_ref().expect("only a clock's owner raises it");
        time.set(time.get().max(to));
    }

    /// Reads it, and asks to [hear](Watermark::take_watch) of its next rise. The least of several clocks
    /// rises only once the lowest has, so the others can run on unwatched.
    #[inline]
    pub fn watch(&self) -> Time {
        let (time, lowest) = self.lowest();
        lowest.is_watched.set(true);
        time
    }

    /// Its time, and the clock with an owner from which it has that.
    #[inline]
    fn lowest(&self) -> (Time, &WatermarkState) {
        self.0.time.as_ref().map_or_else(|| self.lowest_parent(), |time| (time.get(), &*self.0))
    }

    fn lowest_parent(&self) -> (Time, &WatermarkState) {
        let mut lowest = (Time::MAX, &*self.0);
        for leaf in &self.0.leaves {
            if leaf.own_time() < lowest.0 {
                lowest = (leaf.own_time(), &leaf.0);
            }
        }
        lowest
    }

    #[inline(always)]
    fn own_time(&self) -> Time {
        self.0.time.as_ref().map_or(Time::MAX, Cell::get)
    }

    /// Whether anything has watched it since this was last asked.
    #[inline]
    pub fn take_watch(&self) -> bool {
        self.0.is_watched.take()
    }

    /// Notes that deferred work will raise it this far.
    pub fn expect(&self, to: Time) {
        self.0.expected.set(self.0.expected.get().max(to));
    }

    /// No timer or window that follows it and is later than this falls due in the work that is deferred.
    pub fn ceiling(&self) -> Time {
        let WatermarkState { time, expected, parents, .. } = &*self.0;
        let inherited = parents.iter().map(Self::ceiling).min();
        let Some(time) = time else { return inherited.unwrap_or(Time::MAX) };
        time.get().max(expected.get()).max(inherited.unwrap_or(Time::MIN))
    }

    /// Asks to be told whenever the watermark passes a multiple of `grain`, since results wait for that.
    pub fn demand(&self, grain: Time) {
        self.0.grain.set(gcd(grain, self.0.grain.get()));
        self.0.is_awaited.set(true);
        self.0.parents.iter().for_each(|parent| parent.demand(grain));
    }

    /// Asks to be told of every change, although nothing waits for one.
    pub fn observe(&self) {
        self.0.grain.set(1);
        self.0.parents.iter().for_each(Self::observe);
    }

    /// Asks that the order of events, and what the clock shows at each, depend only on the input.
    pub fn demand_order(&self) {
        self.0.needs_order.set(true);
        match self.0.owner {
            Owner::Panes => self.0.parents.iter().for_each(Self::prefer_order),
            _ => self.0.parents.iter().for_each(Self::demand_order),
        }
    }

    /// The same where only late events are affected, which is no reason to hold up a prompt result.
    fn prefer_order(&self) {
        self.0.prefers_order.set(true);
        self.0.parents.iter().for_each(Self::prefer_order);
    }

    /// Turns the preference into a demand on the shuffle that has this clock, but on none before it.
    pub fn grant_order(&self) {
        if self.0.prefers_order.get() {
            self.0.needs_order.set(true);
            self.0
                .parents
                .iter()
                .filter(|it| it.0.owner == Owner::Panes)
                .for_each(Self::demand_order);
        }
    }

    /// Notes that the shuffle that has this clock will not be sorted for the sake of a preference.
    pub fn deny_order(&self) {
        self.0.is_denied_order.set(self.0.prefers_order.get());
    }

    /// Notes that the shuffle that has this clock has one sender, and so is in order without being sorted.
    pub fn note_lone_sender(&self) {
        self.0.is_denied_order.set(false);
    }

    /// Whether what it shows at each event depends on timing, because of such a shuffle.
    pub fn lacks_order(&self) -> bool {
        (self.0.is_denied_order.get() && !self.needs_order())
            || self.0.parents.iter().any(Self::lacks_order)
    }

    /// Notes that its events go through a shuffle after which they, or the late ones, wait for other senders'.
    pub fn lead_to_sorter(&self) {
        self.0.leads_to_sorter.set(true);
        self.0.parents.iter().for_each(Self::lead_to_sorter);
    }

    pub fn leads_to_sorter(&self) -> bool {
        self.0.leads_to_sorter.get()
    }

    /// Asks that shuffled events bring the watermark that their own partition had. A window's rows have
    /// no partition, so for them only an order will do.
    pub fn demand_stamps(&self) {
        if self.0.owner != Owner::Other {
            return self.prefer_order();
        }
        self.0.needs_stamps.set(true);
        self.0.parents.iter().for_each(Self::demand_stamps);
    }

    /// Asks that shuffled events bring their positions in the log. A window's rows have none.
    pub fn demand_positions(&self) {
        if self.0.owner == Owner::Other {
            self.0.needs_positions.set(true);
            self.0.parents.iter().for_each(Self::demand_positions);
        }
    }

    pub fn needs_positions(&self) -> bool {
        self.0.needs_positions.get()
    }

    /// Asks for stamps on the rows of the timers before it, and of the nearest windows.
    pub fn demand_row_stamps(&self) {
        for parent in self.0.parents.iter().filter(|it| it.0.owner == Owner::Other) {
            parent.0.needs_row_stamps.set(true);
            parent.demand_row_stamps();
        }
    }

    pub fn needs_row_stamps(&self) -> bool {
        self.0.needs_row_stamps.get()
    }

    /// Notes that its events are written to a stream.
    pub fn mark_prompt(&self) {
        if self.0.owner == Owner::Other {
            self.0.is_prompt.set(true);
            self.0.parents.iter().for_each(Self::mark_prompt);
        }
    }

    pub fn is_prompt(&self) -> bool {
        self.0.is_prompt.get()
    }

    pub fn needs_stamps(&self) -> bool {
        self.0.needs_stamps.get()
    }

    /// Notes that timers follow it without the stream that it is connected to.
    pub fn follow_alone(&self) {
        self.0.is_followed_alone.set(true);
        if self.0.owner != Owner::Panes {
            self.0.parents.iter().for_each(Self::follow_alone);
        }
    }

    /// Whether it is that clock, or is held back by it.
    pub fn follows(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0) || self.0.parents.iter().any(|it| it.follows(other))
    }

    pub fn is_followed_alone(&self) -> bool {
        self.0.is_followed_alone.get()
    }

    pub fn is_awaited(&self) -> bool {
        self.0.is_awaited.get()
    }

    pub fn needs_order(&self) -> bool {
        self.0.needs_order.get()
    }

    /// Whether any result depends on what it shows at each event, if only that of a late event.
    pub fn wants_order(&self) -> bool {
        self.needs_order() || self.0.prefers_order.get()
    }

    pub fn grain(&self) -> Option<Time> {
        Some(self.0.grain.get()).filter(|&grain| grain > 0)
    }
}
