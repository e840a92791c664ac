//! Compaction under faults, with the real controller, trimmers and cleaners.
//!
//! Producers overwrite and delete a few keys, while readers start from the beginning again and again.
//! An administrator changes the stream's settings and moves its partitions. Besides the usual faults,
//! cleaners are killed in the middle of a pass, and go on with old catalogs and shards that they have lost.

mod check;
mod clients;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_compaction::{Cleaner, Tuning};
use tagline_log::{ReplicaStatus, ShardId, Tag};
use tagline_metadata::{Catalog, CleanupPolicy, Edit, Limit, Movable, Settings};

use super::agent::Agent;
use super::controller::Administered;
use super::tell_agents;
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{Breach, ClientId, Link, Promise, World, ms};
use clients::{KEYS, Notes, VALUE_BYTES};

const STREAM: &str = "prices";
const PARTITIONS: u32 = 3;
/// Three times the values of all keys.
const MOST_BYTES: u64 = 3 * PARTITIONS as u64 * KEYS as u64 * VALUE_BYTES as u64;
/// So small that a copy has several chunks, and a pass runs out of memory for keys.
const TUNING: Tuning = Tuning {
    chunk_bytes: 2000,
    batch_bytes: 1200,
    key_bytes: 1300,
    small_bytes: 1000,
    small_wait_ms: 300,
    min_lag_ms: 0,
};

/// The catalog, and the replicas that a node leads, as its cleaner last heard of them.
pub(crate) type View = Rc<RefCell<(Catalog, Vec<ReplicaStatus>)>>;

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let first = Catalog::founded("simulated", world.topology(), Settings::default());
    let controller = world.launch(|topology, seed| Administered::new(topology, seed, first));
    let agents = Vec::from_iter(world.nodes().map(|node| (node, world.embed(node, Agent::new))));
    let (notes, tombstone_ms) =
        (Notes::default(), [None, Some(0), Some(500)][world.rng.random_range(0..3)]);
    notes.borrow_mut().do_tombstones_expire = tombstone_ms.is_some();
    let limits =
        vec![Limit::CleanupPolicy(CleanupPolicy::Compact), Limit::TombstoneMs(tombstone_ms)];
    let create = Edit::CreateStream { name: STREAM.into(), partitions: Some(PARTITIONS), limits };
    let catalog = edit(world, controller, create)?;
    let (tags, shards) = (Vec::from_iter(catalog.streams[STREAM].tags()), catalog.data_shards());

    let end = world.now() + ms(world.rng.random_range(4000..8000));
    let mut clients = Vec::from_iter(tags.iter().map(|&tag| {
        world.spawn(|link, seed| clients::produce(link, tag, seed, end, notes.clone()))
    }));
    for holds_on in [Vec::new(), shards.clone()] {
        clients.push(world.spawn(|link, seed| {
            keep_reading(link, seed, tags.clone(), holds_on, end, notes.clone())
        }));
    }
    let mut cleaners = Vec::from_iter(agents.iter().map(|_| {
        let view = View::default();
        (world.spawn(|link, seed| clean(link, seed, view.clone())), view, Duration::ZERO)
    }));
    let inform = |world: &mut World, cleaners: &[(_, View, Duration)]| {
        tell_agents(&agents, world);
        for (&(_, agent), (_, view, deaf_until)) in agents.iter().zip(cleaners) {
            if world.now() >= *deaf_until {
                view.replace((
                    world.client(agent).catalog.clone(),
                    world.client(agent).led.clone(),
                ));
            }
        }
    };

    let mut nemesis = Nemesis::new(world);
    if world.rng.random_bool(0.7) {
        nemesis.go_easy(world);
    }
    while world.now() < end {
        nemesis.torment(world);
        if world.client(controller).is_settled() && world.rng.random_bool(0.01) {
            let (now, catalog) = (world.now(), world.client(controller).catalog().clone());
            let edit = random_edit(&mut world.rng, &shards);
            if catalog.judge(&edit).is_ok() {
                world.mark(controller, "edit", format_args!("{edit:?}"));
                world.client(controller).edit(now, edit);
            }
        }
        let (cleaner, view, deaf_until) = &mut cleaners[world.rng.random_range(0..agents.len())];
        if world.rng.random_bool(0.02) {
            world.mark(*cleaner, "fault: cleaner killed", "");
            world.kill(*cleaner);
            *cleaner = world.spawn(|link, seed| clean(link, seed, view.clone()));
        } else if world.rng.random_bool(0.01) {
            world.mark(*cleaner, "fault: cleaner hears no news", "");
            *deaf_until = world.now() + world.up_to(ms(2500));
        }
        inform(world, &cleaners);
    }
    nemesis.calm_down(world)?;
    expect(world, "every write, read and move to end", |world| {
        let controller = world.client(controller);
        let is_settled = controller.is_settled() && controller.catalog().moves().next().is_none();
        is_settled && clients.iter().all(|&it| world.client(it).is_done())
    })?;

    let limits = vec![Limit::CleanupPolicy(CleanupPolicy::Compact), Limit::DirtyPpm(None)];
    edit(world, controller, Edit::LimitStream(STREAM.into(), limits))?;
    let auditor = world.spawn(|link, _| audit(link, tags, shards, notes.clone()));
    let mut next_news = world.now();
    expect(world, "the stream to shrink to three times its values", |world| {
        if world.now() >= next_news {
            next_news = world.now() + ms(100);
            inform(world, &cleaners);
        }
        world.client(auditor).is_done()
    })?;

    let evidence = notes.borrow();
    let is_overtaken = |it: &&check::Reading| it.restarts > 0;
    let overtaken = evidence.readings.iter().filter(is_overtaken).count();
    let last = evidence.readings.iter().next_back().into_iter().flat_map(|it| it.rows.values());
    let removed =
        evidence.written.values().flatten().count().saturating_sub(last.flatten().count());
    for (mark, count) in
        [("compaction: reads overtaken", overtaken), ("compaction: records removed", removed)]
    {
        if count > 0 {
            world.trace.coverage.add(mark, count as u64);
        }
    }
    Ok(Vec::from_iter(
        evidence.judge().err().map(|story| Breach { promise: Promise::Compaction, story }),
    ))
}

fn edit(
    world: &mut World,
    controller: ClientId<Administered>,
    edit: Edit,
) -> Result<Catalog, Breach> {
    let now = world.now();
    world.client(controller).edit(now, edit);
    expect(world, "an edit to be confirmed", |world| world.client(controller).is_settled())?;
    Ok(world.client(controller).catalog().clone())
}

fn random_edit(rng: &mut StdRng, shards: &[ShardId]) -> Edit {
    let limit = match rng.random_range(0..10) {
        0 => Limit::CleanupPolicy(CleanupPolicy::Delete),
        1 | 2 => Limit::CleanupPolicy(CleanupPolicy::CompactAndDelete),
        3 | 4 => Limit::CleanupPolicy(CleanupPolicy::Compact),
        5 | 6 => Limit::DirtyPpm(Some(rng.random_range(0..500_000))),
        _ => {
            let what = Movable::Partition {
                stream: STREAM.into(),
                partition: rng.random_range(0..PARTITIONS),
            };
            return Edit::Move(what, *shards.choose(rng).expect("there are shards"));
        }
    };
    Edit::LimitStream(STREAM.into(), vec![limit])
}

pub(crate) async fn clean(link: Link, seed: u64, view: View) {
    let mut cleaners = BTreeMap::new();
    loop {
        let (catalog, led) = (|| view.borrow().0.clone(), view.borrow().1.clone());
        for replica in &led {
            let cleaner =
                cleaners.entry(replica.shard).or_insert_with(|| Cleaner::new(TUNING, seed));
            if let Err(failure) = cleaner.round(link.now(), &link, &catalog, replica).await {
                tracing::info!(%failure, "a round of compaction was refused");
            }
        }
        link.sleep(ms(100)).await;
    }
}

/// One in three reads holds the partitions on `shards`.
async fn keep_reading(
    link: Link,
    seed: u64,
    tags: Vec<Tag>,
    shards: Vec<ShardId>,
    end: Duration,
    notes: Notes,
) {
    let mut rng = StdRng::seed_from_u64(seed);
    while link.now() < end {
        let holds_on = if rng.random_ratio(1, 3) { &shards[..] } else { &[] };
        let number = notes.borrow().readings.len();
        let reading =
            clients::read(&link, &tags, (holds_on, number), ms(rng.random_range(0..60))).await;
        notes.borrow_mut().readings.push(reading);
        clients::release(&link, &tags, &shards, number).await;
        link.sleep(ms(rng.random_range(0..500))).await;
    }
}

async fn audit(link: Link, tags: Vec<Tag>, shards: Vec<ShardId>, notes: Notes) {
    let number = notes.borrow().readings.len();
    // A move may have carried a hold past its release.
    clients::release(&link, &tags, &shards, number).await;
    while clients::retained_bytes(&link, &shards, tags[0].space()).await > MOST_BYTES {
        link.sleep(ms(200)).await;
    }
    let reading = clients::read(&link, &tags, (&[], number), Duration::ZERO).await;
    notes.borrow_mut().readings.push(reading);
}
