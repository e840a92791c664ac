//! A sink with a key, on a stream that is compacted, while its database goes back by any time.
//!
//! The model's table lists the changes that it got: `KEY=VALUE`, or `KEY` for a deletion.

use std::collections::BTreeMap;

use bytes::Bytes;
use tagline_batch::BatchBuilder;

use super::*;

/// Each slice begins with a record that no other replaces, so compaction leaves none empty.
fn batch_of(changes: &[String]) -> Bytes {
    let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
    for change in changes {
        let value = change.contains('=').then_some(change.as_bytes());
        builder.push(0, Some(key_of(change).as_bytes()), value);
    }
    builder.finish(None, &mut data);
    data.into()
}

fn key_of(change: &str) -> &str {
    change.split_once('=').map_or(change, |it| it.0)
}

fn table_of(changes: &[Entry]) -> BTreeMap<(u32, &str), &str> {
    let mut table = BTreeMap::new();
    table.extend(changes.iter().map(|(partition, _, it)| ((*partition, key_of(it)), it.as_str())));
    table.retain(|_, it| it.contains('='));
    table
}

fn produce(world: &mut World) {
    let (partition, key) = (world.rng.random_range(0..3), world.rng.random_range(0..8));
    let now = world.now_ms;
    let change = if world.rng.random_bool(0.3) { key.to_string() } else { format!("{key}={now}") };
    let changes = [format!("once{now}=1"), change];
    let offset = world.log().partitions[partition].end();
    let slice = world.slice(offset, 2, batch_of(&changes));
    world.log().partitions[partition].slices.push(slice);
    world.log().records.extend((offset..).zip(changes).map(|(at, it)| (partition as u32, at, it)));
}

/// Removes the tombstones and the replaced records that the sink does not hold.
fn compact(Log { partitions, records, .. }: &mut Log) {
    for (index, partition) in (0..).zip(partitions) {
        let free = partition.slices.partition_point(|it| it.mark.stamp <= partition.held);
        let own = records.iter().filter(|it| it.0 == index).map(|it| it.2.clone());
        let own = Vec::from_iter(own.take(2 * free));
        for slice in &mut partition.slices[..free] {
            let (at, end) = (slice.mark.offset as usize, slice.mark.end_offset());
            let (change, is_tombstone) = (&own[at + 1], !own[at + 1].contains('='));
            if is_tombstone || own[at + 2..].iter().any(|it| key_of(it) == key_of(change)) {
                slice.data = batch_of(&own[at..=at]);
            }
            if is_tombstone {
                partition.tombstones_dropped_below = end.max(partition.tombstones_dropped_below);
            }
            partition.compacted_below = end.max(partition.compacted_below);
        }
    }
}

/// Gives the world after the faults and a calm, and whether the sink had its table filled again.
fn play(seed: u64) -> (World, bool) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let world = RefCell::new(World {
        rng: SmallRng::seed_from_u64(!seed),
        now_ms: 1,
        failure_rate: rng.random_range(0.0..0.01),
        logs: vec![Log::default()],
        database: Database::default(),
        crashes: 0,
        lock: None,
    });
    let errors = RefCell::<Vec<String>>::default();
    let (mut tasks, mut copies, mut is_refilled) = (Vec::new(), vec![Database::default()], false);
    for step in 0..FAULTY_STEPS + CALM_STEPS {
        let (mut it, mut needs_task) = (world.borrow_mut(), step == 0);
        it.now_ms += 5;
        let mut older = None;
        match rng.random_range(0..4_000) {
            _ if step == FAULTY_STEPS => it.failure_rate = 0.0,
            _ if step == FAULTY_STEPS + 1_000 => errors.borrow_mut().clear(),
            _ if step == FAULTY_STEPS + 2_000 => {
                is_refilled = errors.borrow().iter().any(|it| it.contains("lacks deletions"));
                older = is_refilled.then(Database::default);
            }
            _ if step > FAULTY_STEPS => {}
            0..120 => produce(&mut it),
            120..160 => compact(it.log()),
            160..172 => {
                if let Some((_, paused_until)) = tasks.last_mut() {
                    *paused_until = step + rng.random_range(0..600);
                }
                tasks.retain(|_| rng.random_bool(0.6));
                needs_task = true;
            }
            172..192 => copies.push(it.database.clone()),
            192 => older = Some(copies[rng.random_range(0..copies.len())].clone()),
            _ => {}
        }
        if let Some(older) = older {
            (it.crashes, it.lock, it.database) = (it.crashes + 1, None, older);
        }
        drop(it);
        if needs_task {
            let member = Member { world: &world, cluster: 0, report: RefCell::default() };
            tasks.push((
                run_task(member, u64::from(step) + 1, [true, false], &errors).boxed_local(),
                0,
            ));
        }
        for (task, _) in tasks.iter_mut().filter(|(_, paused_until)| *paused_until <= step) {
            assert!(task.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
        }
    }
    drop(tasks);
    (world.into_inner(), is_refilled)
}

#[test]
fn an_upserted_table_equals_its_stream_unless_the_sink_says_that_it_lacks_deletions() {
    let mut refills = 0;
    for seed in seeds() {
        let (world, is_refilled) = play(seed);
        assert!(table_of(&world.database.rows) == table_of(&world.logs[0].records), "seed {seed}");
        refills += usize::from(is_refilled);
    }
    let (all, tenth) = (seeds().count(), seeds().count() / 10);
    assert!((tenth..=all - tenth).contains(&refills), "{refills} tables were filled again");
}
