//! Idempotent producers that come, go and fall silent, on shards whose producer tables are so small
//! that they are forgotten.
//!
//! They behave as the least careful of Kafka's clients do. They take the acknowledgement of a batch
//! for that of all before it, and they send what is unanswered again under a new epoch when they are
//! told that they are unknown.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{
    Answer, CallId, Command, Event, Failure, ProducerLimits, ProducerSequence, PublishItem,
    Refusal, Session, ShardId, Stamp, Tag, Topology,
};

use crate::final_check::expect;
use crate::history::Sent;
use crate::nemesis::Nemesis;
use crate::{Breach, Fate, Program, Promise, RecordId, SharedHistory, World, audit, ms};

pub(crate) const LIMITS: ProducerLimits =
    ProducerLimits { windows: 16, producers: 12, idle_ms: 150 };

const SPACE: u32 = 100;
const LIVE_PRODUCERS: usize = 10;
const MAX_PENDING: usize = 8;

/// One producer's batches for one tag. Each has one record.
struct Lane {
    tag: Tag,
    /// That of the first batch that is pending.
    serial: ProducerSequence,
    pending: VecDeque<RecordId>,
    /// How many more it will make.
    left: u32,
    acknowledged: Vec<RecordId>,
    /// The answers of this round, by place in `pending`, and how many are still to come.
    answers: BTreeMap<usize, Result<(), Failure>>,
    unanswered: usize,
    silent_until: Duration,
}

struct Producers {
    session: Session,
    history: SharedHistory,
    rng: StdRng,
    shards: u16,
    lanes: Vec<Lane>,
    calls: BTreeMap<CallId, (usize, usize)>,
    is_winding_down: bool,
    marks: Vec<&'static str>,
}

impl Producers {
    fn new(history: &SharedHistory, topology: Topology, seed: u64) -> Self {
        let (lanes, calls, is_winding_down, marks) = Default::default();
        Self {
            shards: topology.shards.len() as u16,
            session: Session::new(topology, seed),
            history: history.clone(),
            rng: StdRng::seed_from_u64(seed),
            lanes,
            calls,
            is_winding_down,
            marks,
        }
    }

    fn start_producer(&mut self, now: Duration) {
        let (source, owner) = (1 + self.lanes.len() as u64, self.rng.random_range(0..2));
        let shard = ShardId(self.rng.random_range(0..self.shards));
        for index in 0..self.rng.random_range(1..=2) {
            let (pending, acknowledged, answers, unanswered) = Default::default();
            self.lanes.push(Lane {
                tag: Tag::local(shard, SPACE, index),
                serial: ProducerSequence { source, epoch: 0, first: 0, owner },
                pending,
                left: self.rng.random_range(1..16),
                acknowledged,
                answers,
                unanswered,
                silent_until: now + ms(self.rng.random_range(0..600) * u64::from(index)),
            });
        }
    }

    /// Makes some more batches, and sends all that are pending.
    fn start_round(&mut self, index: usize, now: Duration) {
        let (lane, records) = (&mut self.lanes[index], &mut self.history.borrow_mut().records);
        let room = (MAX_PENDING - lane.pending.len()) as u32;
        for _ in 0..self.rng.random_range(1..4).min(lane.left).min(room) {
            let (id, home) = (RecordId(records.len()), lane.tag.anchor());
            let slices = vec![(lane.tag, 1, id.payload(lane.tag, 16))];
            let (cause, fate) = (Stamp::ZERO, Fate::Unknown);
            records.push(Sent { home, slices, cause, sent: now, fate, settled: None });
            lane.pending.push_back(id);
            lane.left -= 1;
        }
        for (place, id) in lane.pending.iter().enumerate() {
            // It is refused on its way, and those behind it go on.
            if self.rng.random_bool(0.15) {
                continue;
            }
            let serial =
                ProducerSequence { first: lane.serial.first + place as u32, ..lane.serial };
            let item =
                PublishItem::new(lane.tag, 1, Some(serial), records[id.0].slices[0].2.clone());
            let publish = Command::Publish(vec![PublishItem { time_ms: id.0 as u64, ..item }]);
            self.calls.insert(self.session.call(lane.tag.anchor(), publish), (index, place));
            lane.unanswered += 1;
        }
    }

    fn end_round(&mut self, index: usize, now: Duration) {
        let lane = &mut self.lanes[index];
        let answers = std::mem::take(&mut lane.answers);
        if !self.is_winding_down && self.rng.random_bool(0.3) {
            lane.silent_until = now + ms(self.rng.random_range(0..900));
            // It was cut off before it had the answers.
            if self.rng.random() {
                return;
            }
        }
        if let Some((&last, _)) = answers.iter().rfind(|(_, answer)| answer.is_ok()) {
            lane.acknowledged.extend(lane.pending.drain(..=last));
            lane.serial.first += last as u32 + 1;
            return;
        }
        match answers.get(&0) {
            Some(Err(Failure::Refused(Refusal::UnknownProducer))) => {
                self.marks.push("producers: told that they are unknown");
            }
            Some(Err(Failure::Refused(Refusal::MayBeStored))) => {
                self.marks.push("producers: batches left in doubt");
                lane.pending.pop_front();
            }
            _ => return,
        }
        lane.serial = ProducerSequence { epoch: lane.serial.epoch + 1, first: 0, ..lane.serial };
    }

    fn is_settled(&self) -> bool {
        self.lanes.iter().all(|lane| lane.pending.is_empty())
    }
}

impl Program for Producers {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, is_tick: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            let Event::Answered { call, result } = event else { continue };
            let answer = result.and_then(|answer| match answer {
                Answer::Published(fates) if fates[0] == Err(Refusal::AlreadyStored) => Ok(()),
                Answer::Published(fates) => Ok(fates[0].map(drop)?),
                other => panic!("a publish was answered with {other:?}"),
            });
            let (index, place) = self.calls.remove(&call).expect("it was sent");
            self.lanes[index].answers.insert(place, answer);
            self.lanes[index].unanswered -= 1;
            if self.lanes[index].unanswered == 0 {
                self.end_round(index, now);
            }
        }
        if is_tick {
            let is_live = |lane: &&Lane| lane.left > 0 && lane.silent_until <= now;
            if !self.is_winding_down && self.lanes.iter().filter(is_live).count() < LIVE_PRODUCERS {
                self.start_producer(now);
            }
            for index in 0..self.lanes.len() {
                let lane = &self.lanes[index];
                if lane.unanswered == 0 && lane.silent_until <= now && self.rng.random_bool(0.3) {
                    self.start_round(index, now);
                }
            }
        }
        false
    }
}

/// Runs producers under faults. What was stored twice is left to the checkers of the history.
pub(crate) fn play(world: &mut World, history: &SharedHistory) -> Result<(), Breach> {
    let mut nemesis = Nemesis::new(world);
    history.borrow_mut().clocks_were_wild = nemesis.bad_clock.is_none();
    let client = world.launch(|topology, seed| Producers::new(history, topology, seed));
    let end = ms(world.rng.random_range(2000..5000));
    while world.now() < end {
        nemesis.torment(world);
    }
    world.client(client).is_winding_down = true;
    world.client(client).lanes.iter_mut().for_each(|lane| lane.left = 0);
    nemesis.calm_down(world)?;
    expect(world, "every batch to be answered", |world| world.client(client).is_settled())?;
    for mark in std::mem::take(&mut world.client(client).marks) {
        world.trace.coverage.add(mark, 1);
    }
    audit(world, history)?;

    let history = history.borrow();
    let read = &history[history.audit.as_ref().expect("the audit is over").reads[0]];
    let offsets = read.slices().filter_map(|slice| Some((RecordId::of(slice)?, slice.mark.offset)));
    let offsets = BTreeMap::from_iter(offsets);
    for Lane { acknowledged, .. } in &world.client(client).lanes {
        let found = Vec::from_iter(acknowledged.iter().map(|id| offsets.get(id)));
        if found.contains(&None) || !found.is_sorted() {
            let story = format!("{acknowledged:?} were acknowledged in turn, and are at {found:?}");
            return Err(Breach { promise: Promise::Durability, story });
        }
    }
    Ok(())
}
