//! Rule 2 for the clicks of one id that wait, of which a broken client can make millions.
//!
//! No call changes many of them: what an impression means for the clicks that it finds waiting is noted once,
//! and applied to each as it is taken. An id's impressions may come in any order of time, but each counts
//! only once the one before it has been dropped. So there is one in `attribution + grace` at most.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tagline_stream::{Birth, ClusterFormat, Keys, Queues, State, Table, Time};

use crate::click_queues::ClickQueues;
use crate::events::Id;
use crate::outcomes::{Cause, Reason};
use crate::pending::Second;
use crate::version::Version;

/// A queue is searched as a tree, in which each node covers this many clicks or smaller nodes.
const FANOUT: u64 = 64;
/// Workers of earlier formats would not keep the counts of charged clicks up to date.
const COUNTING_FORMAT: u32 = 23;

/// How many of an id's clicks are compared to find the one that was logged first.
const MAX_COMPARED: usize = 4096;
/// The store that has the join's annexes.
pub const ANNEX_HOST: &str = "earliest waiting clicks";

/// A click that has had no `unbilled` row.
#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting {
    pub click_id: Id,
    pub ts: Time,
    /// Its reason when it came. It has none once it has been charged, and then only keeps its place.
    pub reason: Option<Reason>,
    #[serde(default)]
    pub birth: Birth,
    /// Whether it was logged over the grace after its `ts`.
    #[serde(default)]
    pub is_late: bool,
    /// Why it matched nothing when it came. Version 2 did not note that.
    pub cause: Option<Cause>,
    /// When it was logged, if the job has adjustments.
    pub second: Option<Second>,
}

impl Waiting {
    /// Rule 6: the watermark of `impressions` up to which it is held. An impression before this starts its grace again.
    pub fn deadline(&self, skew: Time) -> Time {
        self.ts + skew + 1
    }
}

/// The clicks that are no longer held at some moment: those that are before both of these.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Overdue {
    pub ts: Time,
    pub birth: Birth,
}

impl Overdue {
    fn has(self, click: &Waiting) -> bool {
        click.ts < self.ts && click.birth < self.birth
    }
}

/// The clicks that an impression found waiting behind the one that it charged.
#[derive(Serialize, Deserialize)]
struct Duplicates {
    /// They come before this number in the queue,
    end: u64,
    /// have these times,
    times: RangeInclusive<Time>,
    /// and are not among these.
    #[serde(default)]
    overdue: Overdue,
}

/// The last impression that found clicks waiting.
#[derive(Serialize, Deserialize)]
struct Sighting {
    /// They come before this number in the queue.
    end: u64,
    /// The times of the clicks that match it.
    times: RangeInclusive<Time>,
    is_refused: bool,
}

impl Sighting {
    /// The cause that it gives to the click with this number and `ts`, if any.
    fn cause(&self, number: u64, ts: Time) -> Option<Cause> {
        match self.times.contains(&ts) {
            _ if number >= self.end => None,
            true => self.is_refused.then_some(Cause::Expired),
            false => Some(Cause::OutsideAttribution),
        }
    }
}

/// A node of the tree: the clicks that have `width` numbers from `start`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Node {
    start: u64,
    width: u64,
}

/// What an impression looks for.
struct Search<'a> {
    id: &'a Id,
    numbers: Range<u64>,
    times: &'a RangeInclusive<Time>,
    overdue: Overdue,
}

/// What it finds in a node.
enum Finding {
    /// The number of the first click that matches.
    Match(u64),
    Nothing(Gap),
}

/// The times at which no click of a node can be matched.
#[derive(Clone, Copy)]
struct Gap {
    passed: Passed,
    /// The earliest click that was too late for the impression.
    end: Time,
}

/// The clicks that an impression passed over, although they were not too late for it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Passed {
    /// The latest that was too early.
    latest: Time,
    /// The latest time and birth of those that were overdue. A longer grace may hold them again.
    overdue: Option<(Time, Birth)>,
}

impl Gap {
    const WHOLE: Self =
        Self { passed: Passed { latest: Time::MIN, overdue: None }, end: Time::MAX };

    fn narrow(&mut self, Self { passed, end }: Self) {
        let both = self.passed.overdue.into_iter().chain(passed.overdue);
        self.passed.overdue = both.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)));
        self.passed.latest = self.passed.latest.max(passed.latest);
        self.end = self.end.min(end);
    }

    fn covers(self, Search { times, overdue, .. }: &Search<'_>) -> bool {
        self.passed.latest < *times.start()
            && self.end > *times.end()
            && self
                .passed
                .overdue
                .is_none_or(|(ts, birth)| ts < overdue.ts && birth < overdue.birth)
    }
}

/// Each impression's clicks whose `unbilled` row is not due, or is behind one that is not.
pub struct WaitingClicks<V: Version> {
    clicks: ClickQueues<V>,
    /// In order of their ends.
    duplicates: Queues<Id, Duplicates>,
    /// The end of the last [`Gap`] of each full node that has been searched in vain.
    gap_ends: Table<(Id, Node), Time>,
    /// The rest of that gap. Version 2 does without, since an id's impressions only rise in time there.
    passed: Option<Table<(Id, Node), Passed>>,
    sightings: Option<Table<Id, Sighting>>,
    /// How many of each id's places are those of charged clicks.
    charged_places: Table<(Id, ()), u64>,
    format: ClusterFormat,
}

impl<V: Version> WaitingClicks<V> {
    pub fn new(state: &mut State<Id>) -> Self {
        Self {
            clicks: ClickQueues::new(state),
            duplicates: state.queues("waiting duplicates"),
            gap_ends: state.table(ANNEX_HOST),
            passed: V::REMEMBERS.then(|| state.table("passed waiting clicks")),
            sightings: V::REMEMBERS.then(|| state.table("impressions that found clicks")),
            charged_places: state.annexed_table(ANNEX_HOST),
            format: state.cluster_format(),
        }
    }

    pub fn push(&mut self, id: &Id, click: Waiting) {
        if click.reason.is_none() {
            self.count_charged_place(id);
        }
        self.clicks.push(id, click);
    }

    fn count_charged_place(&mut self, id: &Id) {
        if self.format.has(COUNTING_FORMAT) {
            *self.charged_places.entry(&(id.clone(), ())) += 1;
        }
    }

    /// Announces that the id's clicks are about to be used, and says whether they can be at once.
    #[inline]
    pub fn prefetch(&mut self, id: &Id) -> bool {
        self.clicks.prefetch(id)
    }

    pub fn ids(&self) -> Keys<Id> {
        self.clicks.ids()
    }

    pub fn has_any(&mut self, id: &Id) -> bool {
        !self.clicks.numbers(id).is_empty()
    }

    pub fn first(&mut self, id: &Id) -> Option<Waiting> {
        self.clicks.numbers(id).next().map(|number| self.get(id, number))
    }

    /// How many of the id's clicks have had no outcome, and the first of those with their reasons and causes so far.
    pub fn list(&mut self, id: &Id, most: usize) -> (u64, Vec<Waiting>) {
        let (numbers, mut clicks, mut charged) = (self.clicks.numbers(id), Vec::new(), 0);
        for number in numbers.clone() {
            let click = self.get(id, number);
            let sighting = self.sightings.as_mut().and_then(|it| it.get(id));
            let cause = sighting.and_then(|it| it.cause(number, click.ts)).or(click.cause);
            match click.reason {
                None => charged += 1,
                Some(_) if clicks.len() < most => clicks.push(Waiting { cause, ..click }),
                Some(_) => break,
            }
        }
        let counted = self.charged_places.get(&(id.clone(), ())).map_or(0, |it| *it);
        (numbers.end - numbers.start - counted.max(charged), clicks)
    }

    /// A click, with its reason so far.
    fn get(&mut self, id: &Id, number: u64) -> Waiting {
        let mut click = self.clicks.get(id, number);
        if click.reason == Some(Reason::NoImpression) && self.is_duplicate(id, number, &click) {
            click.reason = Some(Reason::Duplicate);
        }
        click
    }

    /// Gives the first held click with one of these times to be charged, and makes the others duplicates.
    pub fn charge_first(
        &mut self,
        id: &Id,
        times: RangeInclusive<Time>,
        overdue: Overdue,
    ) -> Option<Waiting> {
        let numbers = self.clicks.numbers(id);
        let end = numbers.end;
        let root = Node { start: 0, width: FANOUT.pow(end.checked_ilog(FANOUT)? + 1) };
        let search = Search { id, numbers, times: &times, overdue };
        let Finding::Match(number) = self.search(&search, root) else {
            return None;
        };
        if number + 1 < end {
            self.mark_duplicates(id, times.clone(), overdue);
        }
        self.count_charged_place(id);
        let mut click = Waiting { reason: None, ..self.clicks.get(id, number) };
        self.clicks.set(id, number, click.clone());
        // Rule 9: one that was forwarded may have been logged sooner.
        for later in (number + 1..end).take(click.second.map_or(0, |_| MAX_COMPARED)) {
            let other = self.clicks.get(id, later);
            if times.contains(&other.ts) && !overdue.has(&other) {
                click.second = click.second.min(other.second);
            }
        }
        Some(click)
    }

    /// Makes duplicates of the held clicks that have one of these times.
    pub fn mark_duplicates(&mut self, id: &Id, times: RangeInclusive<Time>, overdue: Overdue) {
        let (end, last) = (self.clicks.numbers(id).end, self.duplicates.numbers(id).next_back());
        let last = last.and_then(|number| self.duplicates.get(id, number));
        if last.is_none_or(|last| last.end < end || last.times != times) {
            self.duplicates.push(id, Duplicates { end, times, overdue });
        }
    }

    /// Notes for the causes of the clicks that wait that an impression has come, which matches these times.
    pub fn note_impression(&mut self, id: &Id, times: RangeInclusive<Time>, is_refused: bool) {
        let numbers = self.clicks.numbers(id);
        if let Some(sightings) = self.sightings.as_mut().filter(|_| !numbers.is_empty()) {
            sightings.insert(id, Sighting { end: numbers.end, times, is_refused });
        }
    }

    /// A node is searched in vain again only if one of its clicks lies between the times of the two searches, or is held again.
    fn search(&mut self, search: &Search<'_>, node: Node) -> Finding {
        let (&Search { id, ref numbers, times, overdue }, end) = (search, node.start + node.width);
        if node.width == 1 {
            let (click, mut gap) = (self.get(id, node.start), Gap::WHOLE);
            match click.ts {
                _ if click.reason != Some(Reason::NoImpression) => {}
                ts if ts < *times.start() => gap.passed.latest = ts,
                ts if ts > *times.end() => gap.end = ts,
                _ if !overdue.has(&click) => return Finding::Match(node.start),
                ts if V::REMEMBERS => gap.passed.overdue = Some((ts, click.birth)),
                ts => gap.end = ts,
            }
            return Finding::Nothing(gap);
        }
        let key = (id.clone(), node);
        if let Some(gap) = self.gap(&key).filter(|gap| gap.covers(search)) {
            return Finding::Nothing(gap);
        }
        let (width, mut gap) = (node.width / FANOUT, Gap::WHOLE);
        let first = node.start.max(numbers.start) / width * width;
        for start in (first..end.min(numbers.end)).step_by(width as usize) {
            match self.search(search, Node { start, width }) {
                Finding::Nothing(part) => gap.narrow(part),
                found => return found,
            }
        }
        if end <= numbers.end {
            self.passed.iter_mut().for_each(|passed| passed.insert(&key, gap.passed));
            self.gap_ends.insert(&key, gap.end);
        }
        Finding::Nothing(gap)
    }

    fn gap(&mut self, key: &(Id, Node)) -> Option<Gap> {
        let passed = match &mut self.passed {
            Some(passed) => *passed.get(key)?,
            None => Gap::WHOLE.passed,
        };
        Some(Gap { passed, end: *self.gap_ends.get(key)? })
    }

    /// Takes the first click, with its reason so far, if it passes the test.
    pub fn pop_if(&mut self, id: &Id, test: impl FnOnce(&Waiting) -> bool) -> Option<Waiting> {
        let number = self.clicks.numbers(id).next()?;
        let mut click = Some(self.get(id, number)).filter(test)?;
        self.clicks.pop(id);
        if click.reason.is_none()
            && let Some(count @ 2..) = self.charged_places.remove(&(id.clone(), ()))
        {
            self.charged_places.insert(&(id.clone(), ()), count - 1);
        }
        click.cause = self.take_sighting(id, number, click.ts).or(click.cause);
        let end = number + 1;
        while self.duplicates.pop_if(id, |it| it.end <= end).is_some() {}
        let widths = std::iter::successors(Some(FANOUT), |width| width.checked_mul(FANOUT));
        for width in widths.take_while(|&width| end.is_multiple_of(width)) {
            let key = (id.clone(), Node { start: end - width, width });
            self.passed.iter_mut().for_each(|passed| _ = passed.remove(&key));
            self.gap_ends.remove(&key);
        }
        Some(click)
    }

    /// The cause that an impression has given the first click since that came, if one has.
    fn take_sighting(&mut self, id: &Id, number: u64, ts: Time) -> Option<Cause> {
        let sightings = self.sightings.as_mut()?;
        let (end, cause) = sightings.get(id).map(|it| (it.end, it.cause(number, ts)))?;
        if number + 1 >= end {
            sightings.remove(id);
        }
        cause
    }

    /// Whether an impression that was charged found this click waiting, and matched it.
    fn is_duplicate(&mut self, id: &Id, number: u64, click: &Waiting) -> bool {
        self.duplicates.numbers(id).any(|it| {
            let found = self.duplicates.get(id, it).expect("a queue has no gaps");
            number < found.end && found.times.contains(&click.ts) && !found.overdue.has(click)
        })
    }
}
