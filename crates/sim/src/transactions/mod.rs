//! Transactions under faults, with the real settlers.
//!
//! Rival producers share a few names, and commit, abort and abandon transactions. Some leave the commit to
//! another process. Producers and sweepers are killed at any step, while tags move and backups are taken.

mod check;
mod clients;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_backup::{Backup, MemoryFiles};
use tagline_log::{Move, ShardId, Tag};

use crate::clients::async_client::AsyncClient;
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{BackupClient, Breach, ClientId, MovingClient, Promise, World, ms};
use check::Reading;
use clients::{Notes, Setting};

const SPACE: u32 = 100;

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let shards = Vec::from_iter((0..world.shape().shards).map(ShardId));
    let mut any_shard = || *shards.choose(&mut world.rng).expect("there are shards");
    let tags = Vec::from_iter((0..8).map(|index| Tag::local(any_shard(), SPACE, index)));
    let homes = Vec::from_iter((0..3).map(|_| any_shard()));
    let end = world.now() + ms(world.rng.random_range(3000..7000));
    let (setting, notes) = (Setting { shards, tags, homes, end }, Notes::default());

    let produce = |world: &mut World| {
        world.spawn(|link, seed| clients::produce(link, seed, setting.clone(), notes.clone()))
    };
    let sweep =
        |world: &mut World| world.spawn(|link, _| clients::sweep(link, setting.shards.clone()));
    let mut producers = Vec::from_iter((0..world.rng.random_range(2..=4)).map(|_| produce(world)));
    let mut sweepers = [sweep(world), sweep(world)];
    let resumer = world.spawn(|link, _| clients::resume(link, setting.clone(), notes.clone()));
    let mut movers = Movers::new(&setting);
    let mut backup = None;
    let mut moves_during_backup = BTreeMap::new();

    let mut nemesis = Nemesis::new(world);
    if world.rng.random_bool(0.6) {
        nemesis.go_easy(world);
    }
    while world.now() < end {
        nemesis.torment(world);
        movers.meddle(world, &setting);
        if world.rng.random_bool(0.01) {
            world.kill(producers.remove(0));
            producers.push(produce(world));
        } else if world.rng.random_bool(0.01) {
            sweepers.swap(0, 1);
            world.kill(sweepers[0]);
            sweepers[0] = sweep(world);
        } else if backup.is_none() && world.rng.random_bool(0.002) {
            let (files, began) = (MemoryFiles::new(1), world.now());
            backup = Some((
                world.launch(|it, seed| BackupClient::new(it, seed, &files, BackupClient::OPTIONS)),
                began,
            ));
        }
        if backup.is_some_and(|(it, _)| world.client(it).outcome.is_none()) {
            let moves = movers.running.iter().map(|(_, what)| (what.number, what.clone()));
            moves_during_backup.extend(moves);
        }
    }
    nemesis.calm_down(world)?;
    expect(world, "every producer, move and backup to end", |world| {
        producers.iter().chain([&resumer]).all(|&it| world.client(it).is_done())
            && movers.are_done(world)
            && backup.is_none_or(|(it, _)| world.client(it).outcome.is_some())
    })?;
    let reading = read_when_settled(world, &setting)?;

    let evidence = notes.borrow();
    evidence.tally(&mut world.trace.coverage);
    let mut verdict = evidence.judge(&reading, Duration::MAX);
    if let Some((client, began)) = backup
        && let Some(Ok(backup)) = world.client(client).outcome.take()
    {
        world.trace.coverage.add("transactions: restored from a backup", 1);
        let moves = Vec::from_iter(moves_during_backup.into_values());
        let reading = read_restored(&backup, moves, &setting, world.rng.random())?;
        verdict = verdict
            .and(evidence.judge(&reading, began).map_err(|it| format!("after a restore, {it}")));
    }
    Ok(Vec::from_iter(verdict.err().map(|story| Breach { promise: Promise::Transactions, story })))
}

fn read_when_settled(world: &mut World, setting: &Setting) -> Result<Reading, Breach> {
    let (auditor, reading) = world.spawn_for(|link| clients::audit(link, setting.clone()));
    expect(world, "every transaction to be settled, and its staged batches trimmed", |world| {
        world.client::<AsyncClient>(auditor).is_done()
    })?;
    Ok(reading.take().expect("it is done"))
}

/// The backup may have caught any of `moves` half way. A controller would find those in its catalog and
/// finish them, and until then their tags' transactions must wait.
fn read_restored(
    backup: &Backup,
    moves: Vec<Move>,
    setting: &Setting,
    seed: u64,
) -> Result<Reading, Breach> {
    let mut world =
        World::restored(backup, (3, 3), 0, seed).expect("a complete backup can be restored");
    world.spawn(|link, _| clients::sweep(link, setting.shards.clone()));
    for what in moves {
        let mover = world.launch(|it, seed| MovingClient::new(it, seed, what));
        expect(&mut world, "a move to end after a restore", |it| {
            it.client(mover).outcome.is_some()
        })?;
    }
    read_when_settled(&mut world, setting)
}

/// Moves tags, several at a time but each by one move at a time. A mover may be killed and replaced.
struct Movers {
    /// The homes that each tag has had, or is on its way to.
    trails: Vec<Vec<ShardId>>,
    running: Vec<(ClientId<MovingClient>, Move)>,
    last_number: u64,
}

impl Movers {
    fn new(setting: &Setting) -> Self {
        let trails = setting.tags.iter().map(|tag| vec![tag.anchor()]).collect();
        Self { trails, running: Vec::new(), last_number: 0 }
    }

    fn are_done(&mut self, world: &mut World) -> bool {
        self.running.retain(|&(mover, _)| world.client(mover).outcome.is_none());
        self.running.is_empty()
    }

    fn meddle(&mut self, world: &mut World, setting: &Setting) {
        if !self.are_done(world) && world.rng.random_bool(0.1) {
            // Its tags stay on their way meanwhile.
            let (mover, what) = &mut self.running[0];
            world.kill(*mover);
            *mover = world.launch(|it, seed| MovingClient::new(it, seed, what.clone()));
        }
        let tag = *setting.tags.choose(&mut world.rng).expect("there are tags");
        let trail = &mut self.trails[tag.index() as usize];
        let to = setting.shards.iter().filter(|it| !trail.contains(it)).choose(&mut world.rng);
        let is_moving = self.running.iter().any(|(_, what)| what.tags.contains(&tag));
        if let Some(&to) = to.filter(|_| !is_moving && world.rng.random_bool(0.04)) {
            self.last_number += 1;
            let from = *trail.last().expect("it began somewhere");
            let what =
                Move { number: self.last_number, from, to, writers: Vec::new(), tags: vec![tag] };
            trail.push(to);
            let mover = world.launch(|it, seed| MovingClient::new(it, seed, what.clone()));
            world.mark(mover, "moving a tag", format_args!("{what:?}"));
            self.running.push((mover, what));
        }
    }
}
