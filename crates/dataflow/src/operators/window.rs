//! Tumbling and hopping windows, aggregated before the shuffle.
//!
//! Each partition first folds its events into *panes*: for each key, one partial aggregate for
//! each stretch of time that no window's edge cuts. Only closed panes are shuffled, so a hot key
//! costs its task one row from each partition, however many events it had.
//!
//! Whether an event is late is decided there too, by its own partition's watermark, since how far the
//! others have been read depends on timing. A late event is shuffled at once, as a pane of its own.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Time, TimeQueue};

use super::distinct::{DistinctSets, EarlyPanes, WindowValues, is_large};
use super::late_events::{LateEvents, first_free};
use super::pane_aggregator::PaneAggregator;
use super::pane_chunks::hash_of;
use super::row_watermarks::RowWatermarks;
use crate::api::{Keyed, Stream};
use crate::graph::annex::SavedWatermark;
use crate::graph::blocked_events::MAX_DEFERRED_DUE;
use crate::graph::division::Division;
use crate::graph::keeping::Keeping;
use crate::graph::{Downstream, Due, Operator, OperatorContext};
use crate::watermark::{Owner, Watermark, floor, gcd, millis};

/// All partitions close their panes at the same moment. They send them in this many pieces or so,
/// one each period, so that the log and the next stage see a swell instead of a wall.
const PIECES: usize = 16;
const PIECE_PERIOD: Duration = Duration::from_millis(125);
const MIN_PIECE_ROWS: usize = 512;
/// So many rows from all partitions together are no wall, so a job with few has larger pieces.
const MIN_STAGE_PIECE_ROWS: usize = 16 << 10;

/// The aggregate of one key's events in one window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window<K, A> {
    /// The key.
    pub key: K,
    /// The window's first millisecond.
    pub start: Time,
    /// The millisecond after its last.
    pub end: Time,
    /// The aggregate.
    pub value: A,
}

/// A keyed stream cut into windows of a fixed size, aligned to the epoch.
#[must_use = "events that go nowhere are dropped"]
pub struct Windowed<K, T> {
    keyed: Keyed<K, T>,
    size: Time,
    hop: Time,
    merges_late_events: bool,
}

/// A partial aggregate. That of one late event has the watermark that its partition had then.
type Pane<A> = (A, Option<Time>);

/// Takes what a partial aggregate has so far, if that is too much to log again and again.
pub(super) type Shed<K, A> = Box<dyn Fn(&K, &mut A) -> Option<A>>;

/// What becomes of an event whose pane has closed in its own partition.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LateEvent {
    /// It is folded like any other, and timing may decide with which.
    Merges,
    /// It is folded like any other if that pane then closes at once, and otherwise goes alone.
    JoinsItsPane,
    GoesAlone,
}

impl<K: Key, T: 'static> Keyed<K, T> {
    /// Windows that follow each other without gap or overlap.
    pub fn tumbling(self, size: Duration) -> Windowed<K, T> {
        self.hopping(size, size)
    }

    /// Windows of which one starts every `hop`. An event counts in all that cover it.
    pub fn hopping(self, size: Duration, hop: Duration) -> Windowed<K, T> {
        let (size, hop) = (millis(size).max(1), millis(hop).max(1));
        Windowed { keyed: self, size, hop, merges_late_events: false }
    }

    /// Each key's partial aggregates, in the task that has the key, each timed at its pane's last
    /// millisecond.
    pub(crate) fn panes<A: Data + Default>(
        self,
        name: &str,
        width: Time,
        late_event: LateEvent,
        shed: Option<Shed<K, A>>,
        add: impl Fn(&mut A, Time, T) + 'static,
    ) -> Stream<(K, Pane<A>)> {
        let (name, key_of) = (format!("{name} panes"), self.key_of);
        let pace = self.shuffle.map(|_| FiringPace::new(self.stream.stage + 1));
        let (stream, agenda) = (self.stream, Rc::new(RefCell::new(TimeQueue::new())));
        let (is_prompt, place) = (pace.is_none(), stream.graph.borrow().operators.len());
        if late_event != LateEvent::Merges {
            stream.graph.borrow_mut().read_stamps(&stream.clock);
        }
        let may_wait = late_event != LateEvent::Merges && stream.stage > 0;
        let (waiting, released) =
            may_wait.then(|| LateEvents::behind(&stream, &name, width)).unzip();
        let input = released.as_ref().map_or_else(|| stream.sibling::<()>(), Stream::sibling);
        let panes =
            input.emit_when_due::<K, _, _>(agenda.clone(), &name, width, Owner::Panes, pace);
        let panes = panes.map(|(key, partial)| (key, (partial, None)));
        let end_of = move |time| floor(time, width).saturating_add(width);
        if let Some(released) = released {
            let late = panes.outlet.clone();
            released.outlet.attach(move |step, (key, time, partial)| {
                late.push_at(step, end_of(time) - 1, (key, (partial, Some(step.time))));
            });
        }

        let (add, clocks) = (Rc::new(add), [input.clock.clone(), panes.clock.clone()]);
        let add_late = add.clone();
        let (parts, part_key) = (Rc::new(RefCell::new(Vec::new())), key_of.clone());
        let sheds = shed.is_some();
        if sheds {
            let early = EarlyPanes { parts: parts.clone(), outlet: panes.outlet.clone() };
            let early = Rc::new(RefCell::new(early));
            stream.graph.borrow_mut().operators.insert(place, (stream.stage, early));
        }
        let add = move |partial: &mut A, time, event| match &shed {
            Some(shed) => {
                let key = part_key(&event);
                add(partial, time, event);
                let part = shed(&key, partial).map(|part| (end_of(time) - 1, (key, (part, None))));
                parts.borrow_mut().extend(part);
            }
            None => add(partial, time, event),
        };
        let mut folder = PaneAggregator::new(agenda, width, key_of.clone(), add, is_prompt, clocks);
        folder.sheds = sheds;
        let folder = Rc::new(RefCell::new(folder));
        stream.graph.borrow_mut().operators.insert(place, (stream.stage, folder.clone()));
        let (clock, output, late) =
            (stream.clock.clone(), panes.clock.clone(), panes.outlet.clone());
        let (singly, shared) = (Downstream::new(), (folder.clone(), clock.clone()));
        let (for_events, for_batches) = (singly.clone(), singly.clone());
        stream.outlet.attach(move |step, event| for_events.push(step, event));
        stream.outlet.pass_batches(move |run, batch| {
            if !run.is_scouting() {
                PaneAggregator::hold(&shared.0, run, batch, &shared.1, &for_batches);
            }
        });
        singly.attach_in_order(move |step, event| {
            if late_event == LateEvent::Merges
                || folder.borrow_mut().pane_end(step.time) > step.stamp(&clock)
            {
                return folder.borrow_mut().push(step, event);
            }
            let waiting = waiting.as_ref().filter(|_| output.wants_order() && clock.lacks_order());
            if waiting.is_none() && late_event == LateEvent::JoinsItsPane {
                return folder.borrow_mut().push(step, event);
            }
            let (stamp, key, mut partial) = (step.stamp(&clock), key_of(&event), A::default());
            add_late(&mut partial, step.time, event);
            match waiting {
                Some(waiting) => waiting.add(step, stamp, key, partial),
                None => late.push_at(step, end_of(step.time) - 1, (key, (partial, Some(stamp)))),
            }
        });
        match self.shuffle {
            Some(_) => panes.shuffle_panes(&name),
            None => panes.key_by(|(key, _): &(K, _)| key.clone()).still_partitioned().shuffled(),
        }
    }
}

impl<K: Key, T: 'static> Windowed<K, T> {
    /// Counts a late event in its window's first aggregate, if other partitions still hold that open,
    /// and lets late events share a further one. The sums stay the same and there are fewer rows, but
    /// an outage can then move a late event from one of its window's rows to another.
    pub fn merging_late_events(self) -> Self {
        Self { merges_late_events: true, ..self }
    }

    /// One aggregate for each key and window that had events, once the watermark of all
    /// partitions has reached the window's end.
    ///
    /// An aggregate starts as the default; `add` folds an event into it, and `merge` another
    /// aggregate. Neither is called in the order of event time.
    ///
    /// An event that comes after its own partition's watermark has reached the window's end is not
    /// dropped: it gets a further aggregate to itself, once the window has closed. To set such events
    /// aside instead, use [`Stream::split_late`] first.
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
    pub fn aggregate_with_sets<A: Data + Default, V: Data + Clone + Ord>(
        self,
        name: &str,
        add: impl Fn(&mut A, T) + 'static,
        merge: impl Fn(&mut A, &A) + 'static,
        sets: Option<Rc<dyn DistinctSets<A, V>>>,
    ) -> Stream<Window<K, A>> {
        let Self { keyed, size, hop, merges_late_events } = self;
        let span = (format!("window {name:?}"), format!("{size} ms, every {hop} ms"));
        keyed.stream.graph.borrow_mut().constants.push(span);
        let width = gcd(size, hop);
        let late_event = if merges_late_events { LateEvent::Merges } else { LateEvent::GoesAlone };
        let add = move |partial: &mut A, _, event| add(partial, event);
        let shed = sets.clone().map(|sets| -> Shed<K, A> {
            Box::new(move |key, pane| is_large(&sets, key, pane).then(|| std::mem::take(pane)))
        });
        let panes = keyed.panes(name, width, late_event, shed, add);
        let agenda = Rc::new(RefCell::new(TimeQueue::new()));
        let mut windows =
            panes.emit_when_due::<K, _, _>(agenda.clone(), name, width, Owner::Rows, None);
        let mut values = sets.map(|sets| WindowValues::new(&windows, name, hop, sets));
        let further = Rc::new(RefCell::new(LateFirings::new()));
        let stamps = RowWatermarks::new();
        if !merges_late_events {
            let rows = panes.emit_when_due::<K, _, _>(
                further.clone(),
                &format!("{name} rows of late events"),
                width,
                Owner::Rows,
                None,
            );
            let kept = stamps.clone();
            windows = windows.merge_here(rows.then(move |step, ((key, number), row), next| {
                let stamp = kept.take((step.time, number, &key));
                let Some(row) = row else { return };
                step.with_row_stamp(stamp, |step| next.push(step, (key, row)));
            }));
            stamps.keep_if_needed(&windows, name);
        }
        let clock = panes.clock.clone();
        panes.outlet.attach_in_order(move |step, (key, (mut pane, closed_through))| {
            let (mut agenda, time) = (agenda.borrow_mut(), step.time);
            let values = values.as_mut();
            let mut open_ends = Vec::new();
            let starts = std::iter::successors(Some(floor(time, hop)), |it| it.checked_sub(hop));
            for end in starts.map(|start| start.saturating_add(size)).take_while(|&it| it > time) {
                step.may_have_due |= end <= clock.get();
                let Some(stamp) = closed_through.filter(|&stamp| end <= stamp) else {
                    match values {
                        Some(_) => open_ends.push(end),
                        None => merge(agenda.entry(end, &key), &pane),
                    }
                    continue;
                };
                let mut further = further.borrow_mut();
                let first = stamps.first_number(&clock, end - 1, stamp);
                let (number, row) = new_row(&mut further, end, &key, first);
                stamps.insert((end - 1, number, &key), stamp);
                merge(row, &pane);
            }
            if let Some(values) = values {
                values.count(&mut agenda, &open_ends, &key, &mut pane);
                open_ends.iter().for_each(|&end| merge(agenda.entry(end, &key), &pane));
            }
        });
        windows.timed().map(move |(last, (key, value))| Window {
            key,
            start: (last + 1).saturating_sub(size),
            end: last + 1,
            value,
        })
    }

    /// How many events each key had in each window.
    pub fn count(self, name: &str) -> Stream<Window<K, u64>> {
        self.aggregate(name, |count, _| *count += 1, |count, more| *count += more)
    }
}

/// The rows of late events that wait for their windows to close, each under its key and some number.
type LateFirings<K, A> = TimeQueue<(K, usize), Option<A>>;

/// Adds a row. If it is given a `first` number, it takes the lowest free one from there on.
fn new_row<'a, K: Key, A: Data + Default>(
    rows: &'a mut LateFirings<K, A>,
    end: Time,
    key: &K,
    first: Option<usize>,
) -> (usize, &'a mut A) {
    let mut name = (key.clone(), rows.len());
    if let Some(first) = first {
        name.1 = first_free(first..first + rows.len(), |it| rows.contains(end, &(key.clone(), it)));
    }
    while rows.entry(end, &name).is_some() {
        name.1 += 1;
    }
    (name.1, rows.entry(end, &name).insert(A::default()))
}

impl<T: 'static> Stream<T> {
    /// The entries of an agenda that is filled from this stream, each emitted when it is due. The
    /// watermark may come only in steps of `width`. The agenda's keys start with the events' key, a `Q`.
    pub(crate) fn emit_when_due<Q: Key, K: Data, A: Data + Default>(
        &self,
        agenda: Rc<RefCell<TimeQueue<K, A>>>,
        name: &str,
        width: Time,
        owner: Owner,
        pace: Option<FiringPace<K>>,
    ) -> Stream<(K, A)> {
        let input = self.clock.clone();
        self.graph.borrow_mut().read_time(&input, width);
        let output = Watermark::behind_window(owner, input.clone());
        let next = Stream {
            clock: output.clone(),
            origins: Vec::new(),
            is_spread: false,
            ..self.sibling()
        };
        let mut graph = self.graph.borrow_mut();
        let (kind, view) = (format!("panes of {width} ms"), TimeQueue::view(agenda.clone()));
        graph.keep::<K, A>((self.stage, &kind, name), agenda.clone(), view);
        graph.feed_last(std::slice::from_ref(&self.clock));
        graph.divide_last(Division::by_timed_key::<Q>());
        // A partial aggregate may go on to its window at any time.
        if owner != Owner::Rows {
            let (agenda, outlet) = (agenda.clone(), next.outlet.clone());
            graph.keep_last_as(Keeping::InTransit(Some(Rc::new(move |step| {
                let mut agenda = agenda.borrow_mut();
                let end = agenda.due_by(Time::MAX);
                end.map(|end| outlet.push_at(step, end.saturating_sub(1), agenda.pop())).is_some()
            }))));
        }
        let saved_output = SavedWatermark::new(graph.host(name), &output);
        let closer = WindowTrigger {
            agenda,
            pace,
            input,
            output,
            saved_output,
            outlet: next.outlet.clone(),
        };
        graph.operators.push((self.stage, Rc::new(RefCell::new(closer))));
        next
    }
}

pub struct FiringPace<K> {
    /// The stage that gets the panes, and the hash that chooses a key's task there.
    to: usize,
    hash_of: fn(&mut Vec<u8>, &K) -> u32,
    /// When the next piece may start.
    next: Duration,
    /// What is left of the current one.
    rows: usize,
    /// Panes that end by this time have had their [stagger](OperatorContext::stagger).
    staggered_through: Option<Time>,
}

impl<K> FiringPace<K> {
    fn new(to: usize) -> Self
    where
        K: Key,
    {
        Self { to, hash_of, next: Duration::ZERO, rows: 0, staggered_through: None }
    }

    /// Panes leave receiver by receiver, so that a piece is a few large slices and not one for every task.
    /// Each sender starts with another receiver.
    fn rank(&self, step: &OperatorContext, scratch: &mut Vec<u8>, key: &K) -> u32 {
        let receiver = step.outbox.task_for(self.to, (self.hash_of)(scratch, key));
        receiver.wrapping_sub(step.outbox.sender)
    }

    /// Puts off a pane that has just closed. All that are due share one wait, however many they
    /// are.
    fn stagger(&mut self, step: &OperatorContext, end: Time, watermark: Time) {
        if Some(end) > self.staggered_through && !step.stagger.is_zero() {
            self.staggered_through = Some(watermark);
            (self.next, self.rows) = (self.next.max(step.now + step.stagger), 0);
        }
    }

    /// Pieces grow with the `backlog`, so that pacing never limits throughput.
    fn allows(&mut self, step: &mut OperatorContext, backlog: usize) -> bool {
        if step.now >= self.next {
            self.next = step.now + PIECE_PERIOD;
            self.rows =
                MIN_PIECE_ROWS.max(MIN_STAGE_PIECE_ROWS / step.stage_lanes).max(backlog / PIECES);
        }
        if self.rows == 0 {
            step.wake_at(self.next);
        }
        self.rows > 0
    }
}

/// Emits the entries of an agenda as the watermark reaches them. With a pace they go to a shuffle, and
/// no event waits for that.
struct WindowTrigger<K, A> {
    agenda: Rc<RefCell<TimeQueue<K, A>>>,
    pace: Option<FiringPace<K>>,
    input: Watermark,
    output: Watermark,
    saved_output: SavedWatermark,
    outlet: Downstream<(K, A)>,
}

impl<K, A> WindowTrigger<K, A> {
    /// One lane makes no wall, and a pace would let timing decide the order of panes.
    fn is_paced(&self, step: &OperatorContext) -> bool {
        self.pace.is_some() && step.stage_lanes != 1 && !self.output.needs_order()
    }
}

impl<K: Data, A: Data + Default> Operator for WindowTrigger<K, A> {
    fn poll(&mut self, step: &mut OperatorContext) -> Option<Due> {
        if self.is_paced(step) {
            return None;
        }
        self.pace = None;
        self.saved_output.restore();
        Due::holding_back(self.agenda.borrow().due_by(self.input.get()), &self.input, &self.output)
    }

    fn fire(&mut self, step: &mut OperatorContext) {
        let mut agenda = self.agenda.borrow_mut();
        let end = agenda.due_by(Time::MAX).expect("an entry is due");
        self.outlet.push_at(step, end.saturating_sub(1), agenda.pop());
    }

    fn may_have_much_due(&self, step: &OperatorContext) -> bool {
        !self.is_paced(step)
            && self.agenda.borrow().has_more_due_than(MAX_DEFERRED_DUE, self.input.ceiling())
    }

    fn advance(&mut self, step: &mut OperatorContext) {
        let Some(pace) = &mut self.pace else {
            self.saved_output.restore();
            let is_overdue = self.agenda.borrow().due_by(self.output.get()).is_some();
            return self.saved_output.save_if(is_overdue);
        };
        let (mut agenda, watermark) = (self.agenda.borrow_mut(), self.input.get());
        while let Some(end) = agenda.due_by(watermark) {
            let last = end.saturating_sub(1);
            self.output.raise(last);
            pace.stagger(step, end, watermark);
            if !(pace.allows(step, agenda.len()) && step.spend(2)) {
                return;
            }
            pace.rows -= 1;
            let mut scratch = Vec::new();
            agenda.arrange_first(|key| pace.rank(step, &mut scratch, key));
            self.outlet.push_at(step, last, agenda.pop());
        }
        self.output.raise(watermark);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Definition, Job, Sink, Source};
    use crate::plan::JobSpec;
    use crate::test_driver::Rehearsal;

    fn count(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("numbers")).key_by(u32::clone);
        numbers.tumbling(Duration::from_secs(1)).count("counts").write(Sink::json("counts"));
    }

    /// How long the job takes to finish a window in which one partition had 9,000 keys, and how many slices
    /// it shuffles for that.
    fn close(partitions: u32, tasks: u32) -> (Duration, usize) {
        let spec =
            JobSpec { partitions: Some(partitions), tasks: Some(tasks), ..JobSpec::default() };
        let mut job = Rehearsal::with(Definition::new("count", count), &spec).unwrap();
        let values = Vec::from_iter((0..9_000).map(|number: u32| number.to_string()));
        job.set_log_time(0);
        job.send_batch("numbers", 0, values.iter().map(|value| (None, Some(value.as_bytes()))));
        job.run();
        let start = job.now();
        job.set_log_time(1_000);
        (0..partitions).for_each(|it| job.send_batch("numbers", it, [(None, Some(&b"0"[..]))]));
        let mut slices = std::collections::BTreeSet::new();
        while job.step() {
            let panes = job.stored().filter(|it| it.tag.is_shared() && it.mark.count > 1);
            slices.extend(panes.map(|it| (it.tag, it.mark.offset)));
        }
        assert_eq!(job.take_records("counts").len(), 9_000);
        (job.now() - start, slices.len())
    }

    #[test]
    fn a_pane_is_sent_in_pieces_only_if_the_job_has_many_partitions_that_could_swamp_the_log() {
        assert!(close(1, 2).0 < Duration::from_secs(1));
        assert!(close(64, 2).0 > Duration::from_secs(2));
    }

    #[test]
    fn each_receiver_gets_its_share_of_a_partitions_panes_in_one_or_two_slices() {
        let (_, slices) = close(64, 128);
        assert!((64..=128).contains(&slices), "{slices} slices");
    }
}
