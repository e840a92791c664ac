//! Watermarks across a shuffle.
//!
//! A sender puts one slice in a tag that all receivers read, in the marker that has the last of
//! the events that it covers or a later one. Receivers read that tag together with their events,
//! so it never overtakes them. It is sent only when it passes a time that matters downstream.
//!
//! Each slice reaches every receiver. So if no result waits for a watermark, as with a process that has no
//! timers, all senders together announce it at a fixed rate, however many tasks the job has.
//!
//! A sender whose partitions have ended, or that has none, says that its time has ended. An upgrade may then give it a
//! partition of a new input. Such a *revived* sender has an earlier end of time for each such input, so that receivers
//! can ignore what it said before.
//!
//! ```text
//! slice = sender, watermark
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::Tag;
use tagline_state::encoding::{DecodeError, put, take};
use tagline_state::{SharedStore, Table, Time};

use super::Part;
use crate::graph::OperatorContext;
use crate::watermark::{Watermark, floor};

/// What a stage's senders allow for each pair of a sender and a receiver, and the most in all.
const PAIR_TIME: Duration = Duration::from_micros(20);
const MAX_STAGGER: Duration = Duration::from_secs(2);
/// The same for a watermark that no result waits for. Its slices reach a thousand receivers a second.
const UNAWAITED_PAIR_TIME: Duration = Duration::from_millis(1);
/// A job with no more pairs than this announces every watermark as often as its commits allow.
const FEW_PAIRS: u64 = 100;
/// A watermark from here on means that time has ended. Lateness can put it a little below `Time::MAX`.
pub(super) const ENDED: Time = Time::MAX / 4;
const REVIVED_END: Time = Time::MAX / 2;

/// What a sender announces for the end of time, if it has been revived so often.
fn end_of_time(revivals: u32) -> Time {
    if revivals == 0 { Time::MAX } else { REVIVED_END - Time::from(revivals) }
}

/// How long a sender waits before it passes on the end of a window. Each has a message for every
/// receiver then, so in a large job they go one after another. A small job does not wait.
pub(super) fn stagger(sender: u32, senders: u32, receivers: u32) -> Duration {
    let all = MAX_STAGGER.min(PAIR_TIME * senders * receivers);
    Duration::from_millis((all * sender / senders).as_millis() as u64)
}

/// One task's watermark for one shuffle. It is not saved: a new instance just says it again.
pub(super) struct WatermarkSender {
    pub tag: Tag,
    /// The task's number in its stage.
    sender: u32,
    /// The least of its lanes' clocks.
    clock: Watermark,
    grain: Time,
    /// The most that it announces.
    end: Time,
    /// What the clock showed after the last turn, rounded down to the grain.
    reached: Time,
    announced: Time,
    /// The least time between two readings of the clock.
    period: Duration,
    /// How long the first reading waits, so that the senders take turns.
    phase: Duration,
    next_reading: Option<Duration>,
}

impl WatermarkSender {
    pub fn new(tag: Tag, sender: u32, clock: Watermark, grain: Time, revivals: u32) -> Self {
        Self {
            tag,
            sender,
            clock,
            grain,
            end: end_of_time(revivals),
            reached: Time::MIN,
            announced: Time::MIN,
            period: Duration::ZERO,
            phase: Duration::ZERO,
            next_reading: None,
        }
    }

    /// The same for a watermark that no result waits for.
    pub fn unawaited(self, senders: u32, receivers: u32) -> Self {
        if u64::from(senders) * u64::from(receivers) <= FEW_PAIRS {
            return self;
        }
        let each = UNAWAITED_PAIR_TIME * receivers;
        Self { period: each * senders, phase: each * self.sender, ..self }
    }

    pub fn read_clock(&mut self, now: Duration) {
        if now >= *self.next_reading.get_or_insert(now + self.phase) {
            self.next_reading = Some(now + self.period);
            self.reached = floor(self.clock.get(), self.grain).min(self.end);
        }
    }

    pub fn has_news(&self) -> bool {
        self.reached > self.announced
    }

    pub fn announce(&mut self) -> Part {
        self.announced = self.reached;
        let mut data = Vec::new();
        put(&mut data, &(self.sender, self.announced));
        Part { tag: self.tag, count: 1, data: data.into() }
    }
}

/// The watermarks of all senders of one shuffle, and the clock that shows the least of them.
pub(super) struct WatermarkMerger {
    senders: u32,
    revived: BTreeMap<u32, u32>,
    latest: Table<u32, Time>,
    /// How many senders are at each watermark.
    census: BTreeMap<Time, u32>,
    clock: Watermark,
}

impl WatermarkMerger {
    pub fn new(senders: u32, revived: BTreeMap<u32, u32>, clock: Watermark) -> Self {
        Self { senders, revived, latest: Table::new(), census: BTreeMap::new(), clock }
    }

    pub fn store(&self) -> SharedStore {
        self.latest.store()
    }

    /// The watermark that a sender's announcement stands for.
    fn meaning(&self, sender: u32, announced: Time) -> Time {
        match self.revived.get(&sender) {
            _ if announced < ENDED => announced,
            Some(&revivals) if announced > end_of_time(revivals) => Time::MIN,
            _ if announced <= REVIVED_END => Time::MAX,
            _ => announced,
        }
    }

    /// The watermark of each sender.
    pub fn by_sender(&self) -> Vec<Time> {
        let mut watermarks = vec![Time::MIN; self.senders as usize];
        self.latest.for_each(|sender, &it| watermarks[sender as usize] = self.meaning(sender, it));
        watermarks
    }

    pub fn resume(&mut self, step: &mut OperatorContext) {
        let mut known = Vec::new();
        self.latest.for_each(|sender, &it| known.push(self.meaning(sender, it)));
        self.census.insert(Time::MIN, self.senders);
        known.into_iter().for_each(|watermark| self.shift(step, Time::MIN, watermark));
    }

    pub fn receive(
        &mut self,
        step: &mut OperatorContext,
        mut slice: &[u8],
    ) -> Result<(), DecodeError> {
        let (sender, watermark): (u32, Time) = take(&mut slice)?;
        self.note(step, sender, watermark);
        Ok(())
    }

    pub fn note(&mut self, step: &mut OperatorContext, sender: u32, announced: Time) {
        let before = self.latest.get(&sender).map_or(Time::MIN, |it| *it);
        // This task may be upgraded after the sender, which will not say that again.
        let has_ended_again = (ENDED..=REVIVED_END).contains(&announced) && announced < before;
        let [before, watermark] = [before, announced].map(|it| self.meaning(sender, it));
        if watermark > before || has_ended_again {
            self.latest.insert(&sender, announced);
            self.shift(step, before, watermark);
        }
    }

    /// Moves one sender in the census. The clock can rise only if that leaves a watermark empty.
    fn shift(&mut self, step: &mut OperatorContext, from: Time, to: Time) {
        *self.census.entry(to).or_default() += 1;
        match self.census.remove(&from) {
            Some(count @ 2..) => drop(self.census.insert(from, count - 1)),
            _ => step.raise(&self.clock, *self.census.keys().next().expect("one was just added")),
        }
    }
}
