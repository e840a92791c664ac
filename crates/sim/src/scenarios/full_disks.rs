//! A run on disks of unequal sizes, which a producer fills while random faults go on.
//!
//! The disks never grow. Once the faults have ended, trims must be enough to get work going again,
//! whatever state the disks are in, and in some runs although a node stays down.

use std::cell::Cell;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_log::{Command, NodeId, ShardId, Stamp, Tag};
use tagline_store::{Disk, FileName, StoreConfig};

use crate::final_check::{Overdue, PATIENCE, audit_with, expect, is_level};
use crate::nemesis::Nemesis;
use crate::{
    Breach, ClientId, Fate, Promise, RecordId, RecordingClient, SharedHistory, Stop, World, ms,
};

const SPACE: u32 = 100;
const TAGS_PER_SHARD: u32 = 4;
const CAPACITIES_KIB: [u64; 5] = [250, 300, 400, 700, 4000];
const MAX_OPEN_CALLS: usize = 8;
const TRIM_INTERVAL: Duration = ms(1000);

struct Flood<'a> {
    history: &'a SharedHistory,
    user: ClientId<RecordingClient>,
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
    let user = world.launch(|topology, seed| RecordingClient::new(history, topology, seed));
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
    flood.expect_catching_up(world)?;
    expect(world, "every call to be answered", |world| world.client(user).is_settled())?;
    audit_with(world, history, |world, overdue| flood.trim_if_filled(world, overdue))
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

    /// Replicas must catch up with no further trim, unless records that are still kept fill their
    /// disks. Only then is there one more, after which they explain nothing.
    fn expect_catching_up(&self, world: &mut World) -> Result<(), Breach> {
        if world.run_until(PATIENCE, |world| is_level(world)) {
            return Ok(());
        }
        if let Some((node, shard)) = self.lagging_with_room(world) {
            let story = format!("node {node} should have room for shard {shard}, but lags");
            return Err(Breach { promise: Promise::Progress, story });
        }
        self.keep_trimming(world);
        Ok(())
    }

    /// A replica that is behind although records that are still kept do not fill its disk.
    fn lagging_with_room(&self, world: &World) -> Option<(NodeId, ShardId)> {
        // A follower is left behind once a third of its reserve is gone.
        let limit_bytes = StoreConfig::tiny().low_space_bytes / 3 * 2;
        world.topology().shards.iter().find_map(|(&shard, placement)| {
            let applied = |node| world.replica(node, shard).map(|replica| replica.applied);
            let most = placement.replicas.iter().map(|&node| applied(node)).max().flatten();
            let mut behind = placement.replicas.iter().filter(|&&node| applied(node) < most);
            Some((*behind.find(|&&node| !self.has_filled(world, node, limit_bytes))?, shard))
        })
    }

    /// A shard must take a record with no further trim, unless records that are still kept leave no
    /// majority of its replicas with room. So must each replica, unless they fill its own disk. Trims
    /// once more if that excuses all that is overdue.
    fn trim_if_filled(&self, world: &mut World, overdue: Overdue) -> Result<bool, Breach> {
        let limit_bytes = StoreConfig::tiny().low_space_bytes;
        let is_full = |shard: &ShardId| {
            let replicas = &world.topology().shards[shard].replicas;
            let filled = replicas.iter().filter(|&&node| self.has_filled(world, node, limit_bytes));
            2 * filled.count() >= replicas.len()
        };
        let is_excused = match overdue {
            Overdue::Records(shards) => !shards.is_empty() && shards.iter().all(is_full),
            Overdue::Replicas => self.lagging_with_room(world).is_none(),
        };
        if !is_excused {
            return Ok(false);
        }
        self.keep_trimming(world);
        expect(world, "the last trims", |world| world.client(self.user).is_settled())?;
        Ok(true)
    }

    /// Whether a node has less than `limit_bytes` free beyond what it keeps for a manifest, and the records since
    /// the last trim explain most of its use.
    fn has_filled(&self, world: &World, node: NodeId, limit_bytes: u64) -> bool {
        let (history, last_trim) = (self.history.borrow(), self.next_trim.get() - TRIM_INTERVAL);
        let kept = history.records.iter().filter(|it| {
            it.fate != Fate::Refused
                && it.settled.is_none_or(|at| at >= last_trim)
                && world.topology().shards[&it.home].replicas.contains(&node)
        });
        let kept_bytes: usize = kept.flat_map(|it| &it.slices).map(|it| it.2.len()).sum();
        let disk = world.disk(node);
        let manifest_bytes =
            disk.list().ok().and_then(|it| it.get(&FileName::Manifest(0)).copied());
        let limit_bytes = limit_bytes + manifest_bytes.unwrap_or(0);
        disk.free_bytes().is_ok_and(|free| free + disk.ballast_bytes() < limit_bytes)
            && 2 * kept_bytes as u64 > disk.used_bytes()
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
