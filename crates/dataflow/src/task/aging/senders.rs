//! Age across a shuffle.
//!
//! A receiver cannot go by ticks, since an event that was logged long ago may still be with a sender that
//! is behind. So each sender announces its own age, behind the events that it covers. The receiver lets
//! state go by the least of those, and dates what it keeps by the greatest.
//!
//! ```text
//! slice = sender, an age that none of its events exceeds until its next slice, its settled age, [the log's time at that]
//! ```

use tagline_log::{Slice, Stamp, Tag};
use tagline_state::encoding::{DecodeError, put, take};
use tagline_state::{Age, SharedStore, Table, Time};

use super::first_grace::FirstGrace;
use crate::task::Part;
use crate::task::operator_chain::OperatorChain;
use crate::task::sorter::Sorter;

/// How much age passes between a sender's slices. Each goes to every receiver, and costs a commit.
const GRAIN_MS: Time = 2_000;
/// The same while the sender [dozes](super::doze).
const DOZING_GRAIN_MS: Time = 45_000;
/// Under this key, which no sender has, the table of ages keeps the stamp up to which notices of a shortage are stale.
const STALE_KEY: (Tag, u32) = (Tag::ticks(0), 0);

/// One task's age for one shuffle. It is not saved.
pub(super) struct AgeAnnouncer {
    pub tag: Tag,
    /// The task's number in its stage.
    sender: u32,
    /// One of the lanes that send.
    pub lane: usize,
    /// Whether state waits for it. If not, only the readers of an output do.
    is_for_state: bool,
    announced: Age,
}

impl AgeAnnouncer {
    pub fn new(tag: Tag, sender: u32, lane: usize, is_for_state: bool) -> Self {
        Self { tag, sender, lane, is_for_state, announced: Age::default() }
    }

    /// A new instance does not repeat an age that no state waits for. It was said with the commit that saved it.
    pub fn resume(&mut self, age: Age) {
        if !self.is_for_state {
            self.announced = age;
        }
    }

    pub fn is_due(&self, lane: &OperatorChain) -> bool {
        let Age { logged, settled } = lane.age;
        (logged > self.announced.logged || settled - self.announced.settled > GRAIN_MS)
            && (self.is_for_state || lane.graph.announces_age_from(lane.stage + 1))
    }

    /// Whether it is worth a commit of its own.
    pub fn needs_commit(&self, lane: &OperatorChain) -> bool {
        let is_recent = || lane.age.settled - self.announced.settled < DOZING_GRAIN_MS;
        self.is_due(lane) && !(lane.is_dozing && !self.is_for_state && is_recent())
    }

    pub fn announce(&mut self, lane: &OperatorChain) -> Option<Part> {
        self.is_due(lane).then(|| {
            let (age, mut data) = (lane.age, Vec::new());
            self.announced = Age { logged: age.logged.saturating_add(GRAIN_MS), ..age };
            put(&mut data, &(self.sender, self.announced.logged, self.announced.settled));
            lane.settled_ms.iter().for_each(|ms| put(&mut data, ms));
            Part { tag: self.tag, count: 1, data: data.into() }
        })
    }
}

/// The settled ages of all who shuffle to a task.
pub(super) struct Senders {
    shuffles: Vec<Shuffle>,
    saved: Table<(Tag, u32), Time>,
    first_grace: FirstGrace,
    awaited: Vec<Awaited>,
    /// Whether the least of them may be above a lane's.
    has_news: bool,
}

struct Shuffle {
    tag: Tag,
    lane: usize,
    /// Without those it feeds no state that ages, and counts only in a stage that announces its age.
    has_watermarks: bool,
    /// By sender.
    settled: Vec<Time>,
    /// The log's time at each of those ages, if this instance has heard it.
    settled_ms: Vec<Option<Time>>,
}

/// An age that all of a lane's senders have reached, but that events before it have not: they wait
/// in the lane's sorters.
struct Awaited {
    lane: usize,
    settled: Time,
    settled_ms: Option<Time>,
}

impl Senders {
    pub fn new(first_grace: FirstGrace) -> Self {
        Self {
            first_grace,
            shuffles: Vec::new(),
            saved: Table::new(),
            awaited: Vec::new(),
            has_news: true,
        }
    }

    pub fn add(&mut self, tag: Tag, lane: usize, senders: u32, has_watermarks: bool) {
        self.shuffles.push(Shuffle {
            tag,
            lane,
            has_watermarks,
            settled: vec![0; senders as usize],
            settled_ms: vec![None; senders as usize],
        });
    }

    pub fn has(&self, tag: Tag) -> bool {
        self.shuffles.iter().any(|it| it.tag == tag)
    }

    pub fn store(&self) -> SharedStore {
        self.saved.store()
    }

    pub fn stale_through(&mut self) -> Stamp {
        self.saved.get(&STALE_KEY).map_or(Stamp::ZERO, |it| Stamp(*it as u64))
    }

    /// For a parent in a rescale, which has only been replayed.
    pub fn pass_stale_through_to(&self, heir: &mut Self) {
        self.saved.for_each(|key, &stamp| {
            if key == STALE_KEY {
                heir.raise_stale_through(Stamp(stamp as u64));
            }
        });
    }

    pub fn raise_stale_through(&mut self, stamp: Stamp) {
        if stamp > self.stale_through() {
            self.saved.insert(&STALE_KEY, stamp.0 as Time);
        }
    }

    /// Goes on in a stage from one of a parent's.
    pub fn inherit(&mut self, parent: &Self, (old_stage, stage): (usize, usize)) {
        if let Some(first) = parent.first_grace.start(&parent.saved, old_stage) {
            self.first_grace.inherit(&mut self.saved, stage, first);
        }
    }

    pub fn resume(&mut self) {
        for Shuffle { tag, settled, .. } in &mut self.shuffles {
            for (sender, settled) in (0..).zip(settled) {
                *settled = self.saved.get(&(*tag, sender)).map_or(0, |it| *it);
            }
        }
    }

    pub fn receive(&mut self, slice: &Slice, lane: &mut OperatorChain) -> Result<(), DecodeError> {
        let mut data = &slice.data[..];
        let (sender, logged, settled): (u32, Time, Time) = take(&mut data)?;
        lane.raise_age(Age { logged, ..lane.age });
        lane.age_heard_ms = lane.age_heard_ms.max(Some(slice.mark.logged_ms as Time));
        self.note(slice.tag, sender, settled)?;
        let shuffle = self.shuffles.iter_mut().find(|it| it.tag == slice.tag).ok_or(DecodeError)?;
        shuffle.settled_ms[sender as usize] =
            (!data.is_empty()).then(|| take(&mut data)).transpose()?;
        Ok(())
    }

    /// The settled age of each sender to this tag.
    pub fn settled(&self, tag: Tag) -> Vec<Time> {
        self.shuffles.iter().filter(|it| it.tag == tag).flat_map(|it| it.settled.clone()).collect()
    }

    pub fn note(&mut self, tag: Tag, sender: u32, settled: Time) -> Result<(), DecodeError> {
        let shuffle = self.shuffles.iter_mut().find(|it| it.tag == tag).ok_or(DecodeError)?;
        let known = shuffle.settled.get_mut(sender as usize).ok_or(DecodeError)?;
        if settled > *known {
            (*known, self.has_news) = (settled, true);
            self.saved.insert(&(tag, sender), settled);
        }
        Ok(())
    }

    /// Raises each lane's settled age as far as its senders and sorters allow. Says whether any rose.
    pub fn settle(&mut self, lanes: &mut [OperatorChain]) -> bool {
        let mut has_risen = self.end_waits(lanes);
        if std::mem::take(&mut self.has_news) {
            for (index, lane) in lanes.iter_mut().enumerate() {
                let needs_all = lane.graph.announces_age_from(lane.stage);
                let shuffles = self.shuffles.iter();
                let shuffles =
                    shuffles.filter(|it| it.lane == index && (it.has_watermarks || needs_all));
                let all = shuffles.flat_map(|it| it.settled.iter().zip(&it.settled_ms));
                if let Some((&settled, &settled_ms)) = all.min_by_key(|it| (it.0, it.1.is_none()))
                    && settled > lane.age.settled
                    && self.awaited.iter().all(|it| it.lane != index)
                    && !self.first_grace.holds_back(&mut self.saved, lane, settled)
                {
                    lane.sorters.iter_mut().for_each(Sorter::mark_waiting);
                    self.awaited.push(Awaited { lane: index, settled, settled_ms });
                }
            }
            has_risen |= self.end_waits(lanes);
        }
        has_risen
    }

    fn end_waits(&mut self, lanes: &mut [OperatorChain]) -> bool {
        let before = self.awaited.len();
        self.awaited.retain(|&Awaited { lane, settled, settled_ms }| {
            let lane = &mut lanes[lane];
            let must_wait = lane.sorters.iter().any(Sorter::has_marked);
            if !must_wait {
                lane.raise_age(Age { settled, ..lane.age });
                lane.settled_ms = settled_ms;
            }
            must_wait
        });
        self.has_news |= self.awaited.len() < before;
        self.awaited.len() < before
    }
}
