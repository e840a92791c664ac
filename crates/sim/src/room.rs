//! A run on disks of unequal sizes, which a producer fills while random faults go on.
//!
//! The disks never grow. Once the faults have ended, trims must be enough to get work going again,
//! whatever state the disks are in, and in some runs although a node stays down.

use std::cell::Cell;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_log::{Command, ShardId, Stamp, Tag};

use crate::audit::{expect, is_level};
use crate::nemesis::Nemesis;
use crate::{Breach, ClientId, Fate, RecordId, SharedHistory, Stop, User, World, audit, ms};

const SPACE: u32 = 100;
const TAGS_PER_SHARD: u32 = 4;
const CAPACITIES_KIB: [u64; 5] = [250, 300, 400, 700, 4000];
const MAX_OPEN_CALLS: usize = 8;
const TRIM_INTERVAL: Duration = ms(1000);

struct Flood<'a> {
    history: &'a SharedHistory,
    user: ClientId<User>,
    tags: Vec<Tag>,
    next_trim: Cell<Duration>,
}

pub(crate) fn play(world: &mut World, history: &SharedHistory) -> Result<(), Breach> {
    let mut nemesis = Nemesis::new(world);
    history.borrow_mut().clocks_were_wild = nemesis.bad_clock.is_none();
    if world.rng.random() {
        nemesis.go_easy(world);
    }
    for node in world.nodes() {
        let capacity_kib = CAPACITIES_KIB.choose(&mut world.rng).expect("there are choices");
        nemesis.limit_disk(world, node, capacity_kib << 10);
    }
    let user = world.launch(|topology, seed| User::new(history, topology, seed));
    let tags_of = |shard| (0..TAGS_PER_SHARD).map(move |it| Tag::local(ShardId(shard), SPACE, it));
    let tags = (0..world.shape().shards).flat_map(tags_of).collect();
    let flood = Flood { history, user, tags, next_trim: Cell::default() };

    let end = ms(world.rng.random_range(4000..10_000));
    let trim_chance = *[0.0, 0.005, 0.03].choose(&mut world.rng).expect("there are choices");
    while world.now() < end {
        nemesis.torment(world);
        flood.pour(world);
        if world.rng.random_bool(trim_chance) {
            let tag = *flood.tags.choose(&mut world.rng).expect("there are tags");
            flood.trim(world, tag);
        }
    }
    // A move cannot end before there is room for it, so the trims go out as soon as faults stop.
    nemesis.calm_down_with(world, |_, world| flood.keep_trimming(world))?;
    flood.expect_room(world)?;

    if world.shape().replicas > 1 && nemesis.operator.harmed.is_empty() {
        let nodes = nemesis.operator.survivors(world);
        let node = nodes.choose(&mut world.rng).expect("some node is left");
        flood.pour_for_a_while(world);
        world.mark(node, "fault: down while disks fill", "");
        world.stop(node, Stop::PowerCut);
        flood.pour_for_a_while(world);
        flood.expect_room(world)?;
        nemesis.calm_down_with(world, |_, world| flood.keep_trimming(world))?;
    }
    // What was written since the last trim may be more than the smallest disk holds.
    expect(world, "every replica to catch up after the trims", |world| {
        is_level(world) || {
            flood.keep_trimming(world);
            false
        }
    })?;
    expect(world, "every call to be answered", |world| world.client(user).is_settled())?;
    audit(world, history)
}

impl Flood<'_> {
    fn pour(&self, world: &mut World) {
        while world.client(self.user).open_calls() < MAX_OPEN_CALLS {
            let tag = *self.tags.choose(&mut world.rng).expect("there are tags");
            let slice = (tag, 1, world.rng.random_range(200..1500));
            world.client(self.user).publish(&[(slice, None)]);
        }
    }

    fn pour_for_a_while(&self, world: &mut World) {
        for _ in 0..world.rng.random_range(0..200) {
            self.pour(world);
            world.run_for(ms(10));
        }
    }

    fn trim(&self, world: &mut World, tag: Tag) {
        world.client(self.user).call(tag.anchor(), Command::Trim(vec![(tag, Stamp::MAX)]));
    }

    /// Trims everything now and then, as retention does.
    fn keep_trimming(&self, world: &mut World) {
        if world.now() >= self.next_trim.get() {
            self.next_trim.set(world.now() + TRIM_INTERVAL);
            self.tags.iter().for_each(|&tag| self.trim(world, tag));
        }
    }

    fn outcome(&self, record: RecordId) -> Option<Fate> {
        let sent = &self.history.borrow()[record];
        sent.settled.map(|_| sent.fate)
    }

    fn expect_room(&self, world: &mut World) -> Result<(), Breach> {
        for &tag in self.tags.iter().step_by(TAGS_PER_SHARD as usize) {
            let publish =
                |world: &mut World| world.client(self.user).publish(&[((tag, 1, 100), None)])[0];
            let mut record = publish(world);
            expect(world, "producers to be served after the trims", |world| {
                self.keep_trimming(world);
                let outcome = self.outcome(record);
                if matches!(outcome, Some(Fate::Refused | Fate::Unknown)) {
                    record = publish(world);
                }
                matches!(outcome, Some(Fate::Published(_)))
            })?;
        }
        Ok(())
    }
}
