//! Rule 2 for the clicks of one id that wait, of which a broken client can make millions.
//!
//! No call does work in proportion to their number again and again, and none changes many of them. That
//! rests on one fact: the times at which an id's impressions can match waiting clicks never overlap, and
//! only rise. An impression counts only once the watermark has passed the one before it, and it matches
//! no click that the watermark has passed.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tagline_stream::{Queues, State, Table, Time};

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
}

/// The clicks that an impression found waiting behind the one that it charged.
#[derive(Serialize, Deserialize)]
struct Duplicates {
    /// They come before this number in the queue,
    end: u64,
    /// and have these times.
    times: RangeInclusive<Time>,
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

    /// Gives the first click with one of these times to be charged, and makes the others duplicates.
    pub fn charge_first(&mut self, id: &Id, times: RangeInclusive<Time>) -> Option<Waiting> {
        let numbers = self.clicks.numbers(id);
        if numbers.is_empty() || times.is_empty() {
            return None;
        }
        let end = numbers.end;
        let root = Node { start: 0, width: FANOUT.pow(end.ilog(FANOUT) + 1) };
        let Finding::Match(number) = self.search(&Search { id, numbers, times: &times }, root)
        else {
            return None;
        };
        if number + 1 < end {
            self.duplicates.push(id, Duplicates { end, times });
        }
        let mut click = self.clicks.get_mut(id, number).expect("it was just found");
        click.reason = None;
        Some(click.clone())
    }

    /// A node is searched in vain again only if one more of its clicks has been passed for good.
    fn search(&mut self, search: &Search<'_>, node: Node) -> Finding {
        let (&Search { id, ref numbers, times }, end) = (search, node.start + node.width);
        if node.width == 1 {
            return match self.clicks.get(id, node.start).expect("a queue has no gaps").ts {
                ts if ts < *times.start() => Finding::Earliest(Time::MAX),
                ts if ts > *times.end() => Finding::Earliest(ts),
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

    /// Takes the first click, with its final reason, if it has one at this watermark of `impressions`.
    pub fn pop_due(&mut self, id: &Id, watermark: Time) -> Option<Waiting> {
        let number = self.clicks.numbers(id).next()?;
        let mut click = self.clicks.get(id, number).expect("a queue has no gaps").clone();
        if click.reason == Some(Reason::NoImpression) {
            if self.is_duplicate(id, number, click.ts) {
                click.reason = Some(Reason::Duplicate);
            } else if watermark <= click.ts {
                return None;
            }
        }
        self.clicks.pop_if(id, |_| true);
        let end = number + 1;
        while self.duplicates.pop_if(id, |it| it.end <= end).is_some() {}
        let widths = std::iter::successors(Some(FANOUT), |width| width.checked_mul(FANOUT));
        for width in widths.take_while(|&width| end.is_multiple_of(width)) {
            self.earliest.remove(&(id.clone(), Node { start: end - width, width }));
        }
        Some(click)
    }

    /// Whether an impression found this click waiting, and matched it. It is a binary search.
    fn is_duplicate(&mut self, id: &Id, number: u64, ts: Time) -> bool {
        let mut candidates = self.duplicates.numbers(id);
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            let found = self.duplicates.get(id, middle).expect("a queue has no gaps");
            if ts < *found.times.start() {
                candidates.end = middle;
            } else if ts > *found.times.end() {
                candidates.start = middle + 1;
            } else {
                return number < found.end;
            }
        }
        false
    }
}
