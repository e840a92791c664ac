//! Session windows: runs of one key's events with no long gap in them.
//!
//! Events that share a pane shorter than the gap must share a session, so they too are aggregated
//! before the shuffle. Panes are then taken in the order of their partitions' watermarks, so which
//! sessions a late event finds open does not depend on timing.

use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Table, Time};

use super::distinct::{DistinctSets, SessionValues, is_large};
use super::window::{LateEvent, Shed, Window};
use crate::api::{Keyed, Out, Process, Stream, Timers};
use crate::watermark::{floor, millis};

const PANES_PER_GAP: Time = 4;

/// A keyed stream cut into sessions.
#[must_use = "events that go nowhere are dropped"]
pub struct Sessions<K, T> {
    keyed: Keyed<K, T>,
    gap: Time,
}

impl<K: Key, T: 'static> Keyed<K, T> {
    /// Windows that last for as long as each event is less than `gap` after the one before.
    ///
    /// An upgrade may change the gap, down to a quarter of the first. Each event keeps its session open for
    /// the gap that the job had when it read that event.
    pub fn sessions(self, gap: Duration) -> Sessions<K, T> {
        Sessions { keyed: self, gap: millis(gap).max(1) }
    }
}

impl<K: Key, T: 'static> Sessions<K, T> {
    /// One aggregate for each session, as in [`Windowed::aggregate`](super::window::Windowed::aggregate).
    ///
    /// A session ends `gap` after its last event, and is emitted by the time the watermark is a
    /// quarter of the gap beyond that. So its row's event time, unlike a fixed window's, may be up
    /// to that much after its end. An event that comes later starts a session of its own.
    pub fn aggregate<A: Data + Default>(
        self,
        name: &str,
        add: impl Fn(&mut A, T) + 'static,
        merge: impl Fn(&mut A, &A) + 'static,
    ) -> Stream<Window<K, A>> {
        self.aggregate_with_sets::<A, ()>(name, add, merge, None)
    }

    /// The same for an aggregate that may hold sets of distinct values.
    #[doc(hidden)]
    pub fn aggregate_with_sets<A: Data + Default, V: Data + Clone>(
        self,
        name: &str,
        add: impl Fn(&mut A, T) + 'static,
        merge: impl Fn(&mut A, &A) + 'static,
        sets: Option<Rc<dyn DistinctSets<A, V>>>,
    ) -> Stream<Window<K, A>> {
        let gap = self.gap;
        let width = {
            // Panes that are stored or on their way must keep their width when the gap changes.
            let mut graph = self.keyed.stream.graph.borrow_mut();
            let (first_gap, fact) = graph.initial_gaps.of(name, gap);
            graph.constants.push(fact);
            let width =
                if graph.closes_sessions_at_once { 1 } else { (first_gap / PANES_PER_GAP).max(1) };
            if gap < width {
                graph.refusal = Some(format!(
                    "the gap of {name:?} can shrink only to {width} ms, a quarter of what the job \
                     started with; for a shorter one, add sessions under another name"
                ));
            }
            width
        };
        let late = LateEvent::JoinsItsPane;
        let shed = sets.clone().map(|sets| -> Shed<K, Run<A>> {
            Box::new(move |key, run| {
                is_large(&sets, key, &run.value)
                    .then(|| Run { value: std::mem::take(&mut run.value), ..*run })
            })
        });
        let panes =
            self.keyed.panes(name, width, late, shed, move |run: &mut Run<A>, time, event| {
                run.cover(time, time.saturating_add(gap));
                add(&mut run.value, event);
            });
        let panes = panes.map(|(key, (run, _))| (key, run));
        let keyed = panes.key_by(|(key, _): &(K, _)| key.clone()).still_partitioned();
        keyed.process(|state| {
            state.divide_by_key();
            Sessionize {
                open: state.table(name),
                ends: state.timers(&format!("{name} ends")),
                values: sets.map(|sets| SessionValues::new(state, name, sets)),
                width,
                merge: Box::new(merge),
            }
        })
    }

    /// How many events each session had.
    pub fn count(self, name: &str) -> Stream<Window<K, u64>> {
        self.aggregate(name, |count, _| *count += 1, |count, more| *count += more)
    }
}

/// Events that belong to one session.
#[derive(Serialize, Deserialize)]
struct Run<A> {
    start: Time,
    end: Time,
    value: A,
}

impl<A: Default> Default for Run<A> {
    fn default() -> Self {
        Self { start: Time::MAX, end: Time::MIN, value: A::default() }
    }
}

impl<A> Run<A> {
    fn cover(&mut self, start: Time, end: Time) {
        (self.start, self.end) = (self.start.min(start), self.end.max(end));
    }

    /// The watermark by which every pane that could extend the run has arrived.
    fn settled_at(&self, width: Time) -> Time {
        floor(self.end.saturating_sub(1), width).saturating_add(width)
    }
}

type Merge<A> = Box<dyn Fn(&mut A, &A)>;

struct Sessionize<K, A, V> {
    open: Table<K, Vec<Run<A>>>,
    ends: Timers<K>,
    values: Option<SessionValues<K, A, V>>,
    width: Time,
    merge: Merge<A>,
}

impl<K: Key, A: Data + Default, V: Data + Clone> Process for Sessionize<K, A, V> {
    type Key = K;
    type In = (K, Run<A>);
    type Out = Window<K, A>;

    fn on_event(&mut self, key: &K, (_, mut run): Self::In, out: &mut Out<'_, Self::Out>) {
        let (mut open, start, end) = (self.open.entry(key), run.start, run.end);
        for other in open.extract_if(.., |other| other.start < end && start < other.end) {
            run.cover(other.start, other.end);
            (self.merge)(&mut run.value, &other.value);
        }
        if let Some(values) = &mut self.values {
            values.relieve(key, run.start..run.end, &mut run.value);
            out.step.outbox.state_bytes += std::mem::take(&mut values.uncounted_bytes);
        }
        self.ends.set(key, run.settled_at(self.width));
        open.push(run);
    }

    fn on_timer(&mut self, key: &K, out: &mut Out<'_, Self::Out>) {
        let Some(mut open) = self.open.remove(key) else { return };
        let reached = out.time() + 1;
        let mut settled = open.iter_mut().filter(|it| it.settled_at(self.width) <= reached);
        if let Some(values) = &mut self.values
            && settled.any(|run| values.count_some(key, run.start..run.end, &mut run.value))
        {
            out.step.outbox.state_bytes += std::mem::take(&mut values.uncounted_bytes);
            self.ends.set(key, reached);
            return self.open.insert(key, open);
        }
        for Run { start, end, value } in
            open.extract_if(.., |it| it.settled_at(self.width) <= reached)
        {
            out.emit(Window { key: key.clone(), start, end, value });
        }
        if !open.is_empty() {
            self.open.insert(key, open);
        }
    }
}
