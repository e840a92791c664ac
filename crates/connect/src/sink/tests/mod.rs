//! The sink's task under seeded faults: lost calls and answers, tasks that are killed or pause and wake
//! as zombies, a database that crashes and loses commits, trims, and restores of the cluster.
//!
//! `SINK_SEEDS=7..8 cargo test -p tagline-connect` replays a seed.

mod keyed;
mod model;

use std::cell::RefCell;
use std::ops::Range;
use std::task::{Context, Waker};

use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::Stamp;

use super::*;
use model::{Connection, Database, Entry, Log, Member, World};

const FAULTY_STEPS: u32 = 6_000;
const CALM_STEPS: u32 = 4_000;
const REWIND_MS: u64 = 3_000;

fn seeds() -> Range<u64> {
    let range = std::env::var("SINK_SEEDS").unwrap_or("0..100".into());
    let (start, end) = range.split_once("..").expect("SINK_SEEDS is like 7..8");
    start.parse().unwrap()..end.parse().unwrap()
}

async fn run_task(
    member: Member<'_>,
    claim: u64,
    [has_key, has_rejects]: [bool; 2],
    errors: &RefCell<Vec<String>>,
) {
    let limit = RowLimit::default();
    loop {
        let fence = member.world.borrow_mut().rng.random();
        let owner = Owner { cluster: member.cluster.to_string(), claim, fence };
        let policy = Policy {
            has_key,
            has_rejects,
            owns_all_rejects: true,
            rewind: Duration::from_millis(REWIND_MS),
        };
        let Err(stop) =
            attempt(&member, &mut Connection::open(member.world, fence), &owner, policy, &limit)
                .await;
        errors.borrow_mut().push(stop.to_string());
        member.sleep(Duration::from_millis(20)).await;
    }
}

/// Does what the guide tells an operator to do, once the newest cluster has proposed its cut.
fn agree(world: &mut World) {
    let cluster = (world.logs.len() - 1).to_string();
    let Database { rows, progress, proposed, .. } = &mut world.database;
    rows.retain(|(partition, offset, _)| proposed.get(partition).is_none_or(|cut| offset < cut));
    for (partition, offset) in std::mem::take(proposed) {
        let owner = Owner { cluster: cluster.clone(), claim: 0, fence: 0 };
        progress.insert(partition, (owner, SinkCursor { offset, stamp: Stamp::ZERO }));
        world.lock = None;
    }
}

/// Gives the world after the faults and a calm, and every error that a task had.
fn play(seed: u64, bad_share: f64, has_rejects: bool, has_restore: bool) -> (World, Vec<String>) {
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
    let errors = RefCell::default();
    let (mut tasks, mut backup, mut replica) = (Vec::new(), Log::default(), None);
    let restore_at = has_restore.then(|| rng.random_range(1_000..FAULTY_STEPS));
    for step in 0..FAULTY_STEPS + CALM_STEPS {
        let mut it = world.borrow_mut();
        it.now_ms += 5;
        let mut needs_task = step == 0;
        match rng.random_range(0..1_000) {
            _ if Some(step) == restore_at => {
                backup.partitions.iter_mut().for_each(|it| it.gaps.add(it.end()..1 << 40));
                // A recovery from lost disks is the same, but for keeping the cluster's id.
                if rng.random() {
                    it.logs.clear();
                    tasks.clear();
                }
                it.logs.push(backup.clone());
                needs_task = true;
            }
            _ if step == FAULTY_STEPS => {
                it.failure_rate = 0.0;
                tasks.retain(|&(_, _, cluster)| cluster == it.logs.len() - 1);
            }
            _ if step == FAULTY_STEPS + 1_000 && has_restore => agree(&mut it),
            _ if step > FAULTY_STEPS => {}
            0..30 => it.produce(bad_share),
            30..40 => {
                it.log().partitions.iter_mut().for_each(|it| it.trimmed = it.held.max(it.trimmed))
            }
            40..43 => {
                if let Some((_, paused_until, _)) = tasks.last_mut() {
                    *paused_until = step + rng.random_range(0..600);
                }
                tasks.retain(|_| rng.random_bool(0.6));
                needs_task = true;
            }
            43..48 => replica = Some((it.now_ms, it.database.clone())),
            48..50 => {
                (it.crashes, it.lock) = (it.crashes + 1, None);
                if let Some((_, older)) =
                    replica.take().filter(|(at_ms, _)| it.now_ms < at_ms + REWIND_MS)
                {
                    it.database = older;
                }
            }
            50 => backup = it.log().clone(),
            _ => {}
        }
        let cluster = it.logs.len() - 1;
        drop(it);
        if needs_task {
            let member = Member { world: &world, cluster, report: RefCell::default() };
            tasks.push((
                run_task(member, u64::from(step) + 1, [false, has_rejects], &errors).boxed_local(),
                0,
                cluster,
            ));
        }
        for (task, ..) in tasks.iter_mut().filter(|(_, paused_until, _)| *paused_until <= step) {
            assert!(task.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
        }
    }
    drop(tasks);
    (world.into_inner(), errors.into_inner())
}

/// It keeps the order within each partition, so that is compared too.
fn by_partition<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|it| it.0);
    entries
}

fn assert_each_record_is_once_in_its_place(seed: u64, world: &World) {
    let log = world.logs.last().unwrap();
    let all = |kind| by_partition(log.records.iter().filter(move |it| it.2.starts_with(kind)));
    assert!(by_partition(&world.database.rows) == all("good"), "seed {seed}: the table differs");
    assert!(by_partition(&log.rejects) == all("bad"), "seed {seed}: the rejects differ");
}

#[test]
fn each_record_is_once_in_the_table_or_once_among_the_rejects() {
    for seed in seeds() {
        let (mut world, _) = play(seed, 0.05, true, false);
        assert_each_record_is_once_in_its_place(seed, &world);
        let Log { partitions, changelog, .. } = world.log();
        assert_eq!(changelog.len(), 1, "seed {seed}: old markers are kept");
        for partition in partitions {
            let last = partition.slices.last().unwrap().mark.stamp;
            assert_eq!(partition.held, last.previous(), "seed {seed}: old records are held");
        }
    }
}

#[test]
fn without_a_stream_of_rejects_no_record_is_passed_over() {
    for seed in seeds() {
        let (world, errors) = play(seed, 0.05, false, false);
        let mut stoppers = Vec::new();
        for partition in 0..3 {
            let own =
                |all: &[Entry]| Vec::from_iter(all.iter().filter(|it| it.0 == partition).cloned());
            let (rows, records) = (own(&world.database.rows), own(&world.logs[0].records));
            assert!(records.starts_with(&rows), "seed {seed}");
            let bad = records.get(rows.len()).filter(|it| it.2.starts_with("bad"));
            stoppers.extend(
                bad.map(|it| format!("offset {} of partition {partition} does not fit", it.1)),
            );
        }
        assert!(
            stoppers.iter().any(|it| errors.iter().any(|error| error.contains(it))),
            "seed {seed}"
        );
    }
}

#[test]
fn after_a_restore_the_rows_past_the_proposed_cut_are_just_those_that_the_stream_has_lost() {
    let mut cuts = 0;
    for seed in seeds() {
        let (world, errors) = play(seed, 0.05, true, true);
        assert_each_record_is_once_in_its_place(seed, &world);
        cuts += usize::from(errors.iter().any(|it| it.contains("past the cut")));
    }
    assert!(cuts >= seeds().count() / 2);
}

#[test]
fn a_task_that_has_not_heard_of_its_stop_copies_nothing_that_comes_after_its_lease() {
    for seed in seeds() {
        let world = RefCell::new(World {
            rng: SmallRng::seed_from_u64(seed),
            now_ms: 1,
            failure_rate: 0.0,
            logs: vec![Log::default()],
            database: Database::default(),
            crashes: 0,
            lock: None,
        });
        let member = || Member { world: &world, cluster: 0, report: RefCell::default() };
        let (errors, mut context) = (RefCell::default(), Context::from_waker(Waker::noop()));
        let mut task = run_task(member(), 1, [false, false], &errors).boxed_local();
        let mut run_for = |time: Duration| {
            for _ in 0..time.as_millis() {
                world.borrow_mut().now_ms += 1;
                assert!(task.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
            }
        };
        world.borrow_mut().produce(0.0);
        run_for(SINK_LEASE);
        let (copied, stopper) = (world.borrow().logs[0].records.clone(), member());
        let mut fence = stopper.fence(2).boxed_local();
        while fence.poll_unpin(&mut context).is_pending() {}
        run_for(SINK_LEASE);
        world.borrow_mut().produce(0.0);
        run_for(SINK_LEASE);
        assert_eq!(world.borrow().database.rows, copied, "seed {seed}");
    }
}
