//! Paces a fleet of idempotent librdkafka producers on a crowded machine, so that their threads sleep.
//!
//! librdkafka sends a request for each partition. Once a partition has five *records* unanswered, it sends nothing more
//! for that one, and when the next batch's linger has passed, the connection's thread polls without a pause until the answer
//! comes. It sleeps only if another request is waiting for room in the window. So it spins unless answers take less than
//! a linger, or come more slowly than it has requests. Many such threads take all the cores, which keeps the answers slow.
//!
//! Here the answers come at a rate that gives each of a connection's partitions one in a [`CYCLE`]. A rate between that
//! and the full one would be worse than either, so a node paces in this way fully or not at all.

use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::SmallVec;
use tagline_log::Tag;
use tagline_log::net::CpuTime;
use tokio::time::Instant;

use super::{AnswerPace, PERIOD, Spacing};
use crate::compat::CLIENT_WINDOW;

const CYCLE: Duration = Duration::from_millis(52);
/// Fewer partitions cannot fill the window and have a request waiting too. More do so at any pace.
const PARTITIONS: RangeInclusive<usize> = CLIENT_WINDOW + 2..=3 * CLIENT_WINDOW;
/// Answers go in pairs, which halves the wake-ups. With more at once, the client takes its partitions less evenly.
const ANSWERS_AT_ONCE: usize = 2;
/// Pacing begins with this many producers for each core, and ends at half of that. Fewer can all be answered in a linger.
const PRODUCERS_PER_CORE: f64 = 1.25;
/// It begins with less than this share of the CPU to spare, and ends with so much that twice the work would fit.
const BUSY_SPARE_SHARE: f64 = 0.35;
const RELAXED_SPARE_SHARE: f64 = 0.6;

/// The partitions that a connection has lately written to.
#[derive(Default)]
pub struct RecentPartitions {
    /// Those of the present period, as long as they are few enough to matter.
    tags: SmallVec<[Tag; 1]>,
    /// Whether a batch of this period had enough records to hold up the next.
    may_spin: bool,
    /// How many the last period had, or zero if it had no such batch.
    in_last_period: usize,
}

impl RecentPartitions {
    pub fn note(&mut self, tag: Tag, records: u32) {
        self.may_spin |= records as usize >= CLIENT_WINDOW;
        if self.tags.len() <= *PARTITIONS.end() && !self.tags.contains(&tag) {
            self.tags.push(tag);
        }
    }

    fn end_period(&mut self) {
        self.in_last_period = if std::mem::take(&mut self.may_spin) { self.tags.len() } else { 0 };
        self.tags.clear();
    }
}

/// Whether one node paces its librdkafka producers.
pub struct Crowd {
    cores: u32,
    is_paced: bool,
    period_end: Instant,
    /// How many connections have had an answer in this period that could be held.
    producers: u32,
    cpu_time: Option<CpuTime>,
}

impl Crowd {
    pub fn new(cores: u32, now: Instant) -> Self {
        Self { cores, is_paced: false, period_end: now, producers: 0, cpu_time: None }
    }

    pub fn spacing(
        &mut self,
        now: Instant,
        pace: &mut AnswerPace,
        partitions: &mut RecentPartitions,
        read_cpu_time: impl FnOnce() -> Option<CpuTime>,
    ) -> Option<Spacing> {
        if now >= self.period_end {
            self.adjust(now, read_cpu_time);
        }
        if pace.is_first_in_period(self.period_end) {
            partitions.end_period();
            self.producers += u32::from(PARTITIONS.contains(&partitions.in_last_period));
        }
        let count = partitions.in_last_period;
        (self.is_paced && PARTITIONS.contains(&count))
            .then(|| Spacing { interval: CYCLE / count as u32, at_once: ANSWERS_AT_ONCE })
    }

    fn adjust(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Option<CpuTime>) {
        let producers = std::mem::take(&mut self.producers) << u32::from(self.is_paced);
        let is_fleet = f64::from(producers) >= PRODUCERS_PER_CORE * f64::from(self.cores)
            && now < self.period_end + PERIOD;
        let before = std::mem::replace(&mut self.cpu_time, is_fleet.then(read_cpu_time).flatten());
        let enough = if self.is_paced { RELAXED_SPARE_SHARE } else { BUSY_SPARE_SHARE };
        self.is_paced = (self.cpu_time.zip(before))
            .is_some_and(|(after, before)| after.spare_share_since(before) < enough);
        self.period_end = now + PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::*;

    /// A machine of four cores, whose producers always have two answers ready.
    struct Machine {
        crowd: Crowd,
        now: Instant,
        cpu_time: CpuTime,
        producers: Vec<(AnswerPace, RecentPartitions, Instant)>,
        /// In each batch.
        records: u32,
    }

    impl Machine {
        fn new(producers: usize) -> Self {
            let now = Instant::now();
            let producer = |_| (AnswerPace::default(), RecentPartitions::default(), now);
            let producers = (0..producers).map(producer).collect();
            Self {
                crowd: Crowd::new(4, now),
                now,
                cpu_time: CpuTime::default(),
                producers,
                records: 5,
            }
        }

        /// The answers to each producer in the last of five seconds. It gets 2,000 if it is not paced.
        fn answers_per_second(&mut self, partitions: u32, idle_percent: u64) -> usize {
            let (mut answers, each) = (0, self.producers.len());
            for ms in 0..5000 {
                self.now += Duration::from_millis(1);
                self.cpu_time.idle += idle_percent;
                self.cpu_time.total += 100;
                let (now, cpu_time) = (self.now, self.cpu_time);
                for (pace, recent, due) in self.producers.iter_mut().filter(|it| it.2 <= now) {
                    (0..partitions)
                        .for_each(|it| recent.note(Tag::local(ShardId(1), 70, it), self.records));
                    let spacing = self.crowd.spacing(now, pace, recent, || Some(cpu_time));
                    *due = spacing.map_or(now, |it| pace.pause(now, it, 2));
                    answers += if ms >= 4000 { 2 } else { 0 };
                }
            }
            answers / each
        }
    }

    #[test]
    fn a_crowd_is_paced_from_when_the_machine_is_full_until_twice_the_work_would_fit() {
        let mut machine = Machine::new(8);
        let answers = [50, 20, 50, 70, 50].map(|idle| machine.answers_per_second(13, idle));
        assert_eq!(answers, [2000, 250, 250, 2000, 2000]);
    }

    #[test]
    fn a_few_producers_and_those_whose_batches_are_too_small_to_spin_are_not_paced() {
        assert_eq!(Machine::new(4).answers_per_second(13, 0), 2000);
        assert_eq!(Machine { records: 4, ..Machine::new(8) }.answers_per_second(13, 0), 2000);
    }

    #[test]
    fn the_pace_follows_the_partitions_and_ends_with_too_few_or_too_many() {
        let mut machine = Machine::new(8);
        let answers = [200, 13, 6, 13].map(|partitions| machine.answers_per_second(partitions, 0));
        assert_eq!(answers, [2000, 250, 2000, 250]);
        assert!(machine.answers_per_second(15, 0).abs_diff(15 * 1000 / 52) <= 2);
    }
}
