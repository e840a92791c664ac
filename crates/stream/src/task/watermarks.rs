//! Watermarks across a shuffle.
//!
//! A sender puts one slice in a tag that all receivers read, in the marker that has the last of
//! the events that it covers or a later one. Receivers read that tag together with their events,
//! so it never overtakes them. It is sent only when it passes a time that matters downstream.
//!
//! A sender that [closes](super::closing) says so in the same tag. So a receiver that has taken over in
//! a rescale waits for each old sender until then, and from then on for that sender's children.
//!
//! ```text
//! slice = sender, watermark or none if it has closed
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::Tag;

use super::marker::Part;
use crate::encoding::put;
use crate::state::SharedStore;
use crate::time::{Clock, floor};
use crate::{Table, Time};

/// What a stage's senders allow for each pair of a sender and a receiver, and the most in all.
const PAIR_TIME: Duration = Duration::from_micros(20);
const MAX_STAGGER: Duration = Duration::from_secs(2);

/// A slice of a tag of watermarks.
pub(super) type Announcement = (u32, Option<Time>);

/// How long a sender waits before it passes on the end of a window. Each has a message for every
/// receiver then, so in a large job they go one after another. A small job does not wait.
pub(super) fn stagger(sender: u32, senders: u32, receivers: u32) -> Duration {
    let all = MAX_STAGGER.min(PAIR_TIME * senders * receivers);
    Duration::from_millis((all * sender / senders).as_millis() as u64)
}

/// One task's watermark for one shuffle. It is not saved: a new instance just says it again.
pub(super) struct Announcer {
    pub tag: Tag,
    /// The task's number in its stage.
    sender: u32,
    /// The least of its lanes' clocks.
    clock: Clock,
    /// None if nothing downstream heeds event time.
    grain: Option<Time>,
    /// What the clock showed after the last turn, rounded down to the grain.
    reached: Time,
    announced: Time,
}

impl Announcer {
    pub fn new(tag: Tag, sender: u32, clock: Clock, grain: Option<Time>) -> Self {
        Self { tag, sender, clock, grain, reached: Time::MIN, announced: Time::MIN }
    }

    pub fn read_clock(&mut self) {
        if let Some(grain) = self.grain {
            self.reached = floor(self.clock.get(), grain);
        }
    }

    pub fn has_news(&self) -> bool {
        self.reached > self.announced
    }

    pub fn announce(&mut self) -> Part {
        self.announced = self.reached;
        self.part(Some(self.announced))
    }

    /// What says that the task will send nothing more.
    pub fn end_of_stream(&self) -> Part {
        self.part(None)
    }

    fn part(&self, watermark: Option<Time>) -> Part {
        let (announcement, mut data): (Announcement, _) = ((self.sender, watermark), Vec::new());
        put(&mut data, &announcement);
        Part { tag: self.tag, count: 1, data: data.into() }
    }
}

/// Whose watermark a receiver has stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Holder {
    /// A sender of the receiver's own generation.
    Sender(u32),
    /// One of the generation before, that has not closed yet.
    OldSender(u32),
    /// A lane, as its last task left it. That task may have been ahead of this one's other parents.
    Lane(u32),
}

/// The watermarks that a closed task had of one shuffle.
#[derive(Serialize, Deserialize)]
pub(super) struct Gathered {
    senders: Vec<Time>,
    lanes: BTreeMap<u32, Time>,
}

/// The watermarks of all senders of one shuffle, and the lanes' clocks that show the least of them.
pub(super) struct Gatherer {
    senders: u32,
    /// While there are old senders, it has every sender that counts. Otherwise all of this generation
    /// count, and one that is missing has no watermark yet.
    latest: Table<Holder, Time>,
    old_senders: u32,
    /// How many of the senders that count are at each watermark.
    census: BTreeMap<Time, u32>,
    clocks: BTreeMap<u32, Clock>,
    least: Time,
}

impl Gatherer {
    /// `clocks` has each lane's after its number.
    pub fn new(senders: u32, clocks: BTreeMap<u32, Clock>) -> Self {
        let (latest, census) = (Table::new(), BTreeMap::new());
        Self { senders, latest, old_senders: 0, census, clocks, least: Time::MIN }
    }

    pub fn store(&self) -> SharedStore {
        self.latest.store()
    }

    /// Whether senders of the generation before may still send.
    pub fn has_old_senders(&self) -> bool {
        self.old_senders > 0
    }

    /// Starts from what the task's parents had. A sender is only as far as the slowest of them knew.
    pub fn inherit(&mut self, parents: &[&Gathered]) {
        for sender in 0..parents[0].senders.len() {
            let least =
                parents.iter().map(|parent| parent.senders[sender]).fold(Time::MAX, Time::min);
            self.latest.insert(&Holder::OldSender(sender as u32), least);
        }
        for (&lane, &watermark) in parents.iter().flat_map(|parent| &parent.lanes) {
            if watermark > Time::MIN && self.clocks.contains_key(&lane) {
                self.latest.insert(&Holder::Lane(lane), watermark);
            }
        }
    }

    /// What the task's children start from.
    pub fn bequeath(&mut self) -> Gathered {
        let of = |sender| self.latest.get(&Holder::Sender(sender)).map_or(Time::MIN, |it| *it);
        let senders = (0..self.senders).map(of).collect();
        Gathered { senders, lanes: self.clocks.iter().map(|(&at, it)| (at, it.get())).collect() }
    }

    pub fn resume(&mut self) {
        let mut known = 0;
        self.latest.for_each(|holder, &watermark| {
            match holder {
                Holder::Lane(lane) => return self.clocks[&lane].raise(watermark),
                Holder::OldSender(_) => self.old_senders += 1,
                Holder::Sender(_) => known += 1,
            }
            *self.census.entry(watermark).or_default() += 1;
        });
        if self.old_senders == 0 && known < self.senders {
            *self.census.entry(Time::MIN).or_default() += self.senders - known;
        }
        self.raise_clocks();
    }

    /// Takes a sender's watermark, and says whether the clocks may have risen.
    pub fn receive(&mut self, sender: Holder, watermark: Time) -> bool {
        let before = self.latest.get(&sender).map_or(Time::MIN, |it| *it);
        if watermark <= before {
            return false;
        }
        self.latest.insert(&sender, watermark);
        *self.census.entry(watermark).or_default() += 1;
        self.discount(before)
    }

    /// Has an old sender's children count in its place, and says whether the clocks may have risen. A
    /// child cannot have sent anything yet, since it starts only after all of its parents have closed.
    pub fn replace(&mut self, old_sender: u32, children: impl Iterator<Item = u32>) -> bool {
        let Some(before) = self.latest.remove(&Holder::OldSender(old_sender)) else { return false };
        for child in children.map(Holder::Sender) {
            if self.latest.get(&child).is_none() {
                self.latest.insert(&child, self.least);
                *self.census.entry(self.least).or_default() += 1;
            }
        }
        self.old_senders -= 1;
        self.discount(before)
    }

    /// Takes one sender out of the census. The clocks can rise only if that leaves a watermark empty.
    fn discount(&mut self, watermark: Time) -> bool {
        if let Some(count @ 2..) = self.census.remove(&watermark) {
            self.census.insert(watermark, count - 1);
            return false;
        }
        self.raise_clocks()
    }

    fn raise_clocks(&mut self) -> bool {
        let least = *self.census.keys().next().expect("some sender counts");
        let has_risen = std::mem::replace(&mut self.least, least) < least;
        self.clocks.values().filter(|_| has_risen).for_each(|clock| clock.raise(least));
        has_risen
    }
}
