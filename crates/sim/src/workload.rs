//! A client that does a bit of everything, in proportions that differ from seed to seed.
//!
//! All clients draw on the same few tags and writer names, so they are each other's rivals.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tagline_log::{
    Command, Cursor, HolderId, Order, Position, ProducerSequence, Query, ReadSpec, Seek, Session,
    ShardId, Source, Stamp, Start, Tag, Topology, WriterId, WriterSpec,
};

use crate::clients::deleter;
use crate::world::EPOCH;
use crate::{Outline, Program, RecordId, RecordingClient, SharedHistory, ms};

const SPACE: u32 = 100;
const LOCAL_TAGS: u32 = 3;
const SHARED_TAGS: u32 = 4;
const WRITER_NAMES: u64 = 5;
const MAX_UNSAVED_BYTES: usize = 16 << 10;
const MAX_OPEN_CALLS: usize = 12;
const MAX_READS: usize = 4;
/// How many slices with serials a shard recognises when they come again.
const SERIALS_IN_FLIGHT: usize = 5;

type Habit = fn(&mut Workload);

/// Each habit, with how often in a tick it shows at most.
const HABITS: [(Habit, f64); 10] = [
    (Workload::open_writer, 0.03),
    (Workload::append, 0.5),
    (Workload::publish, 0.1),
    (Workload::publish_with_serials, 0.2),
    (Workload::start_read, 0.06),
    (Workload::disturb_read, 0.05),
    (Workload::trim, 0.08),
    (Workload::hold, 0.02),
    (Workload::release, 0.02),
    (Workload::query, 0.08),
];

pub(crate) struct Workload {
    pub user: RecordingClient,
    history: SharedHistory,
    rng: StdRng,
    now: Duration,
    shards: u16,
    rates: [f64; HABITS.len()],
    slice_bytes: usize,
    source: u64,
    /// For each tag, the next serial and the records published so far.
    serials: BTreeMap<Tag, (u32, Vec<RecordId>)>,
    holds: Vec<(ShardId, HolderId, Tag)>,
    /// If it uses short-lived spaces too: how late it hears of each new one.
    lag: Option<Duration>,
}

impl Workload {
    pub fn new(history: &SharedHistory, topology: Topology, seed: u64, is_deleting: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let rates = HABITS.map(|(_, rate)| rate * [0.0, 0.3, 1.0, 1.0][rng.random_range(0..4)]);
        let mut workload = Self {
            shards: topology.shards.len() as u16,
            user: RecordingClient::new(history, topology, seed),
            history: history.clone(),
            now: Duration::ZERO,
            rates,
            slice_bytes: [32, 100, 400][rng.random_range(0..3)],
            source: seed,
            serials: BTreeMap::new(),
            holds: Vec::new(),
            lag: is_deleting.then(|| ms(rng.random_range(0..300))),
            rng,
        };
        workload.open_writer();
        workload.start_read();
        workload
    }

    /// Starts nothing more, and takes from every read.
    pub fn wind_down(&mut self) {
        self.rates.fill(0.0);
        for read in self.user.reads().collect::<Vec<_>>() {
            self.user.stall(read, false);
        }
    }

    fn open_writer(&mut self) {
        if self.user.writers().count() >= 2 {
            let (writer, _) = self.user.writers().choose(&mut self.rng).expect("there are two");
            self.user.close(writer);
        }
        let name = self.rng.random_range(0..WRITER_NAMES);
        // Mostly the newest claim, but sometimes one that has long been overtaken.
        let age = if self.rng.random_bool(0.2) { self.rng.random_range(0..8) } else { 0 };
        let claim = (self.history.borrow().instances.len() as u64 / 2).saturating_sub(age);
        let home = ShardId(name as u16 % self.shards);
        self.user.open(WriterSpec { id: WriterId(name), home, claim, reserved: self.rng.random() });
    }

    fn append(&mut self) {
        let Some((writer, unsaved_bytes)) = self.user.writers().choose(&mut self.rng) else {
            return self.open_writer();
        };
        if unsaved_bytes > MAX_UNSAVED_BYTES {
            return;
        }
        let home = self.history.borrow()[writer].spec.home;
        // Shared tags come into use one by one, so shards join tags that are being read.
        let is_in_use = |tag: &Tag| {
            let turn = (tag.index() + u32::from(home.0)) % SHARED_TAGS;
            self.now >= ms(900) * turn
        };
        let mut tags: Vec<_> = self.shared_tags().filter(is_in_use).collect();
        tags.extend(self.local_tags(home));
        for _ in 0..self.few(6) {
            let count = self.few(4);
            let tags: Vec<_> = tags.sample(&mut self.rng, count).copied().collect();
            let slices: Vec<_> = tags.into_iter().map(|tag| self.slice(tag)).collect();
            self.user.append(writer, &slices);
        }
    }

    fn publish(&mut self) {
        let items: Vec<_> =
            self.some_local().into_iter().map(|it| (self.slice(it), None)).collect();
        self.user.publish(&items);
    }

    fn publish_with_serials(&mut self) {
        let mut items = Vec::new();
        for tag in self.some_local() {
            let slice @ (_, count, _) = self.slice(tag);
            let (next, sent) = self.serials.entry(tag).or_default();
            let mut old = sent.iter().rev().skip(SERIALS_IN_FLIGHT - 1).take(1);
            if old.all(|&record| self.history.borrow()[record].settled.is_some()) {
                items.push((
                    slice,
                    Some(ProducerSequence {
                        source: self.source,
                        epoch: 0,
                        first: *next,
                        owner: 0,
                    }),
                ));
                *next += count;
            }
        }
        if !items.is_empty() {
            for (record, ((tag, ..), _)) in self.user.publish(&items).into_iter().zip(items) {
                self.serials.entry(tag).or_default().1.push(record);
            }
        }
    }

    fn start_read(&mut self) {
        if self.user.reads().count() >= MAX_READS {
            return;
        }
        let count = self.few(5);
        let mut spec = ReadSpec::new(self.tags().sample(&mut self.rng, count).copied());
        let earlier = self.history.borrow().reads.choose(&mut self.rng).map(|it| it.cursor.clone());
        spec.from = match (self.rng.random_range(0..3), earlier) {
            (0, Some(cursor)) => Start::After(cursor),
            (1, _) => {
                let position = Position { stamp: self.stamp(), shard: self.shard() };
                Start::After(Cursor::after(position))
            }
            _ => Start::Earliest,
        };
        spec.order = if self.rng.random() { Order::Ordered } else { Order::Ahead };
        spec.source = if self.rng.random() { Source::Leader } else { Source::Follower };
        spec.through = self.rng.random_bool(0.3).then(|| self.stamp().plus(500_000_000));
        spec.window_bytes = [200, 2 << 10, 64 << 10][self.rng.random_range(0..3)];
        self.user.read(spec);
    }

    fn disturb_read(&mut self) {
        let Some(read) = self.user.reads().choose(&mut self.rng) else { return };
        match self.rng.random_range(0..4) {
            0 => self.user.stop_reading(read),
            chance => self.user.stall(read, chance == 1),
        }
    }

    /// Tags with index 0 are never trimmed, so long-lived slices lie among short-lived ones.
    fn trim(&mut self) {
        let (shard, tag) = self.place();
        if tag.index() > 0 {
            let trim = Command::Trim(vec![(tag, self.stamp())]);
            self.user.call(shard, trim);
        }
    }

    fn hold(&mut self) {
        let ((shard, tag), holder) = (self.place(), HolderId(self.rng.random()));
        let hold = Command::Hold(vec![(holder, tag, self.stamp())]);
        self.user.call(shard, hold);
        self.holds.push((shard, holder, tag));
    }

    fn release(&mut self) {
        if let Some((shard, holder, tag)) = self.holds.pop() {
            self.user.call(shard, Command::Release(vec![(holder, tag)]));
        }
    }

    fn query(&mut self) {
        let (shard, tag) = self.place();
        let query = match self.rng.random_range(0..4) {
            0 => Query::Describe(vec![tag]),
            1 => Query::Last(tag),
            2 => Query::Seek(tag, Seek::Stamp(self.stamp())),
            _ => Query::Seek(tag, Seek::Offset(self.rng.random_range(0..200))),
        };
        self.user.call(shard, query);
    }

    /// From one to `most`, and mostly few.
    fn few(&mut self, most: usize) -> usize {
        self.rng.random_range(1..=most).min(self.rng.random_range(1..=most))
    }

    fn slice(&mut self, tag: Tag) -> Outline {
        let most_bytes = if self.rng.random_bool(0.005) { 6 << 10 } else { self.slice_bytes };
        (tag, self.few(3) as u32, self.rng.random_range(0..most_bytes))
    }

    /// The last stamp seen, or one from the last second or so.
    fn stamp(&mut self) -> Stamp {
        let past = EPOCH + self.now - ms(self.rng.random_range(0..1500));
        if self.rng.random_bool(0.3) { self.user.seen() } else { Stamp(past.as_nanos() as u64) }
    }

    fn shard(&mut self) -> ShardId {
        ShardId(self.rng.random_range(0..self.shards))
    }

    /// A shard, and a tag that it may have slices of.
    fn place(&mut self) -> (ShardId, Tag) {
        let shard = self.shard();
        let tag = self.shared_tags().chain(self.local_tags(shard)).choose(&mut self.rng);
        (shard, tag.expect("there are tags"))
    }

    fn some_local(&mut self) -> Vec<Tag> {
        let (shard, count) = (self.shard(), self.few(3));
        self.local_tags(shard).sample(&mut self.rng, count)
    }

    fn tags(&self) -> Vec<Tag> {
        let local = (0..self.shards).flat_map(|shard| self.local_tags(ShardId(shard)));
        self.shared_tags().chain(local).collect()
    }

    fn shared_tags(&self) -> impl Iterator<Item = Tag> + use<> {
        let shards = self.shards;
        let tag = move |(space, nth)| Tag::shared(ShardId(nth as u16 % shards), space, nth);
        self.names(SHARED_TAGS).map(tag)
    }

    fn local_tags(&self, shard: ShardId) -> impl Iterator<Item = Tag> + use<> {
        self.names(LOCAL_TAGS).map(move |(space, index)| Tag::local(shard, space, index))
    }

    /// The spaces and indices of so many lasting tags, and of two short-lived ones if it uses such.
    fn names(&self, lasting: u32) -> impl Iterator<Item = (u32, u32)> + use<> {
        let brief = self.lag.map(|lag| deleter::space_at(self.now.saturating_sub(lag)));
        let brief = brief.into_iter().flat_map(|space| [(space, 0), (space, 1)]);
        (0..lasting).map(|index| (SPACE, index)).chain(brief)
    }
}

impl Program for Workload {
    fn session(&mut self) -> &mut Session {
        self.user.session()
    }

    fn advance(&mut self, now: Duration, is_tick: bool) -> bool {
        self.now = now;
        self.user.advance(now, is_tick);
        if is_tick && self.user.open_calls() < MAX_OPEN_CALLS {
            for ((habit, _), rate) in HABITS.into_iter().zip(self.rates) {
                if self.rng.random_bool(rate) {
                    habit(self);
                }
            }
        }
        false
    }
}
