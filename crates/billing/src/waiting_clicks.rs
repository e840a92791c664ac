//! Rule 2 for the clicks of one id that wait, of which a broken client can make millions.
//!
//! No call does work in proportion to their number again and again, and none changes many of them. That
//! rests on one fact: the times at which an id's impressions match clicks only rise. An impression
//! counts only once the one before it has been let go, and then only if it is later than that one.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tagline_stream::{Birth, Keys, Queues, State, Table, Time};

use crate::events::Id;
use crate::join::Reason;

/// A queue is searched as a tree, in which each node covers this many clicks or smaller nodes.
const FANOUT: u64 = 64;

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
}

impl Waiting {
    /// Whether it can still be charged.
    fn is_held(&self, overdue: Overdue) -> bool {
        self.reason == Some(Reason::NoImpression) && !overdue.has(self)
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
    /// Nothing. This is the least time there that a later impression could match.
    Earliest(Time),
}

/// Each impression's clicks whose `unbilled` row is not due, or is behind one that is not.
pub struct WaitingClicks {
    clicks: Queues<Id, Waiting>,
    /// In order of both their ends and their times.
    duplicates: Queues<Id, Duplicates>,
    /// The last [`Finding::Earliest`] of each full node that has been searched in vain.
    earliest: Table<(Id, Node), Time>,
}

impl WaitingClicks {
    pub fn new(state: &mut State<Id>) -> Self {
        Self {
            clicks: state.queues("waiting clicks"),
            duplicates: state.queues("waiting duplicates"),
            earliest: state.table("earliest waiting clicks"),
        }
    }

    pub fn push(&mut self, id: &Id, click: Waiting) {
        self.clicks.push(id, click);
    }

    pub fn ids(&self) -> Keys<Id> {
        self.clicks.keys()
    }

    pub fn has_any(&mut self, id: &Id) -> bool {
        !self.clicks.numbers(id).is_empty()
    }

    pub fn first(&mut self, id: &Id) -> Option<Waiting> {
        self.clicks.numbers(id).next().map(|number| self.get(id, number))
    }

    /// A click, with its reason so far.
    fn get(&mut self, id: &Id, number: u64) -> Waiting {
        let mut click = self.clicks.get(id, number).expect("a queue has no gaps").clone();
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
            self.mark_duplicates(id, times, overdue);
        }
        let mut click = self.clicks.get_mut(id, number).expect("it was just found");
        click.reason = None;
        Some(click.clone())
    }

    /// Makes duplicates of the held clicks that have one of these times.
    pub fn mark_duplicates(&mut self, id: &Id, times: RangeInclusive<Time>, overdue: Overdue) {
        self.duplicates.push(id, Duplicates { end: self.clicks.numbers(id).end, times, overdue });
    }

    /// A node is searched in vain again only if one more of its clicks has been passed for good, or if it has
    /// overdue clicks that would match. An id gets one search in `attribution + grace` at most.
    fn search(&mut self, search: &Search<'_>, node: Node) -> Finding {
        let (&Search { id, ref numbers, times, overdue }, end) = (search, node.start + node.width);
        if node.width == 1 {
            let click = self.get(id, node.start);
            return match click.ts {
                ts if ts < *times.start() || click.reason != Some(Reason::NoImpression) => {
                    Finding::Earliest(Time::MAX)
                }
                // A longer grace may hold an overdue click again, so it is not passed for good.
                ts if ts > *times.end() || overdue.has(&click) => Finding::Earliest(ts),
                _ => Finding::Match(node.start),
            };
        }
        if let Some(earliest) =
            self.earliest.get(&(id.clone(), node)).filter(|it| **it > *times.end())
        {
            return Finding::Earliest(*earliest);
        }
        let (width, mut earliest) = (node.width / FANOUT, Time::MAX);
        let first = node.start.max(numbers.start) / width * width;
        for start in (first..end.min(numbers.end)).step_by(width as usize) {
            match self.search(search, Node { start, width }) {
                Finding::Earliest(time) => earliest = earliest.min(time),
                found => return found,
            }
        }
        if end <= numbers.end {
            self.earliest.insert(&(id.clone(), node), earliest);
        }
        Finding::Earliest(earliest)
    }

    /// Takes the first click, with its final reason, unless it is still held.
    pub fn pop_due(&mut self, id: &Id, overdue: Overdue) -> Option<Waiting> {
        self.pop_if(id, |click| !click.is_held(overdue))
    }

    /// Takes the first click, with its reason so far, if it passes the test.
    pub fn pop_if(&mut self, id: &Id, test: impl FnOnce(&Waiting) -> bool) -> Option<Waiting> {
        let number = self.clicks.numbers(id).next()?;
        let click = Some(self.get(id, number)).filter(test)?;
        self.clicks.pop_if(id, |_| true);
        let end = number + 1;
        while self.duplicates.pop_if(id, |it| it.end <= end).is_some() {}
        let widths = std::iter::successors(Some(FANOUT), |width| width.checked_mul(FANOUT));
        for width in widths.take_while(|&width| end.is_multiple_of(width)) {
            self.earliest.remove(&(id.clone(), Node { start: end - width, width }));
        }
        Some(click)
    }

    /// Whether an impression found this click waiting, and matched it.
    ///
    /// A binary search gives the first that came after the click and reached as far as its time. If that
    /// one was too late for it, so were all after it.
    fn is_duplicate(&mut self, id: &Id, number: u64, click: &Waiting) -> bool {
        let (mut candidates, mut is_matched) = (self.duplicates.numbers(id), false);
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            let found = self.duplicates.get(id, middle).expect("a queue has no gaps");
            if number < found.end && click.ts <= *found.times.end() {
                is_matched = found.times.contains(&click.ts) && !found.overdue.has(click);
                candidates.end = middle;
            } else {
                candidates.start = middle + 1;
            }
        }
        is_matched
    }
}
