//! Age under all the faults of a job, while partitions move and tickers freeze and are replaced.
//!
//! Each payment sets an aged timer in its own partition, and another after a shuffle. Whichever instance
//! of a task fires one notes which payments it had seen, even if it never commits that. A timer is for a time well after
//! its payment's, so its grace starts again at each of the payments until then.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_stream::{AgedTimers, Job, Out, Process, State, Stream, Table, Time, millis};

use super::Deployment;
use super::growth::Grower;
use super::job::Payment;
use super::rescale::Rescaler;
use super::trial::{Manager, draw_setup};
use crate::check::{Verdict, require};
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{Breach, Promise, World, ms};

const GRACE: Duration = Duration::from_secs(2);
/// From a payment's time to its timer's.
const LEAD_MS: Time = 3_000;
/// The key of all payments after the shuffle. Before it, a payment's key is its partition.
const ALL: u32 = u32::MAX;

thread_local! {
    static FIRINGS: RefCell<Vec<Firing>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug, PartialEq)]
struct Firing {
    key: u32,
    /// It counts the key's firings from 1.
    number: u64,
    /// When its payment was made.
    time: Time,
    /// How many payments of each partition had been seen.
    seen: BTreeMap<u32, u64>,
}

struct Deadlines {
    seen: Table<u32, u64>,
    fired: Table<u32, u64>,
    timers: AgedTimers<u32>,
}

impl Deadlines {
    fn new(state: &mut State<u32>) -> Self {
        let timers = state.timers("deadlines");
        let timers = state.aged_timers("young deadlines", timers);
        Self { seen: state.table("payments seen"), fired: state.table("deadlines met"), timers }
    }
}

impl Process for Deadlines {
    type Key = u32;
    type In = Payment;
    type Out = ();

    fn on_event(&mut self, key: &u32, payment: Payment, _: &mut Out<'_, ()>) {
        *self.seen.entry(&payment.partition) += 1;
        self.timers.set(key, payment.time + LEAD_MS + 1);
    }

    fn on_timer(&mut self, &key: &u32, out: &mut Out<'_, ()>) {
        let (mut number, mut seen) = (self.fired.entry(&key), BTreeMap::new());
        *number += 1;
        self.seen.for_each(|partition, &count| seen.extend([(partition, count)]));
        FIRINGS.with_borrow_mut(|all| {
            all.push(Firing { key, number: *number, time: out.time() - LEAD_MS, seen })
        });
    }
}

/// Has the payments set their timers on the side.
pub(super) fn with_deadlines(job: &mut Job, payments: Stream<Payment>) -> Stream<Payment> {
    job.grace(GRACE);
    let (payments, near) = payments.branch(Payment::clone);
    let (near, far) = near.branch(Payment::clone);
    _ = near.key_by(|payment| payment.partition).already_partitioned().process(Deadlines::new);
    _ = far.key_by(|_| ALL).ahead().process(Deadlines::new);
    payments
}

pub(crate) fn play(world: &mut World, is_rescaled: bool) -> Result<Vec<Breach>, Breach> {
    FIRINGS.take();
    let mut nemesis = Nemesis::new(world);
    if world.rng.random_ratio(2, 3) {
        nemesis.go_easy(world);
    }
    let (setup, is_growing) = (draw_setup(world), world.rng.random());
    let deployment = Deployment::planned(world, setup, Some("deadlines"), |_| {});
    let (mut ticker, mut deposed) = (deployment.start_ticker(world), Vec::new());
    let (mut manager, mut grower) = (Manager::new(world, deployment), Grower::default());
    let mut saved = Vec::new();
    let rescaler = is_rescaled.then(|| Rescaler::new(world, true));

    let end = ms(world.rng.random_range(15_000..30_000));
    while world.now() < end {
        nemesis.torment(world);
        manager.meddle(world);
        let deployment = &mut manager.deployment;
        if is_growing && world.rng.random_bool(0.2) {
            let nodes = nemesis.operator.survivors(world).collect();
            grower.meddle(world, deployment, nodes);
        }
        rescaler.iter().for_each(|it| _ = it.meddle(world, deployment));
        // One that was deposed ends the round that it had begun, however much later.
        if world.rng.random_bool(0.001) {
            world.client(ticker).is_held = true;
            world.pause(ticker);
            world.mark(ticker, "age: ticker replaced", deposed.len());
            deposed.push(std::mem::replace(&mut ticker, deployment.start_ticker(world)));
        }
        if let Some(sleeper) = deposed.pop_if(|_| world.rng.random_bool(0.005)) {
            world.resume(sleeper);
        }
        world.client(ticker).catalog = deployment.catalog.clone();
        let partition = world.rng.random_range(0..setup.partitions);
        deployment.pay(world, partition, 0);
        let counts =
            world.client(deployment.producer).acknowledged().map(|(_, count)| count).collect();
        saved.push((millis(world.now()), counts));
    }
    let fired = FIRINGS.with_borrow(Vec::len) as u64;
    world.trace.coverage.add("age: timers fired among faults", fired);
    let mut deployment = manager.finish(world);
    nemesis.calm_down(world)?;
    grower.finish(world, &mut deployment)?;
    world.client(ticker).catalog = deployment.catalog.clone();

    let sent = world.client(deployment.producer).sent.clone();
    let lasts = sent.iter().filter_map(|partition| partition.last());
    let mut awaited =
        Vec::from_iter(lasts.flat_map(|it| [(it.partition, it.time), (ALL, it.time)]));
    let (mut breaches, mut looked_at) = (deployment.finish(world), 0);
    expect(world, "the last timers to come of age with no more input", |_| {
        FIRINGS.with_borrow(|all| {
            let new = &all[std::mem::replace(&mut looked_at, all.len())..];
            awaited.retain(|&last| new.iter().all(|it| (it.key, it.time) != last));
        });
        awaited.is_empty()
    })?;
    let story = judge(&FIRINGS.take(), &sent, &saved).err();
    breaches.extend(story.map(|story| Breach { promise: Promise::Age, story }));
    Ok(breaches)
}

/// `saved` has how many payments of each partition had been acknowledged at various times.
fn judge(firings: &[Firing], sent: &[Vec<Payment>], saved: &[(Time, Vec<u64>)]) -> Verdict {
    let mut firsts = BTreeMap::new();
    for firing in firings {
        let first = *firsts.entry((firing.key, firing.number)).or_insert(firing);
        require!(firing.key == ALL || first == firing, "a replay of {first:?} gave {firing:?}");
        let own = (0..).zip(sent).filter(|&(it, _)| [it, ALL].contains(&firing.key));
        let older = own.filter_map(|(_, it)| {
            it[..it.partition_point(|it| it.time <= firing.time + LEAD_MS)].last()
        });
        let grace_start = older.map(|it| it.time).max().unwrap_or(firing.time);
        let in_time = saved.partition_point(|&(at, _)| at <= grace_start + millis(GRACE));
        let due = (0..).zip(&saved[in_time - 1].1);
        for (partition, &count) in due.filter(|&(it, _)| [it, ALL].contains(&firing.key)) {
            let seen = firing.seen.get(&partition).copied().unwrap_or(0);
            require!(seen >= count, "{firing:?} did not wait for {count} of partition {partition}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Setup, Shape};

    #[test]
    fn a_replaced_instance_fires_no_timer_by_ticks_that_follow_records_which_were_trimmed() {
        let world = &mut World::new(Shape { nodes: 3, shards: 2, replicas: 3 }, 1);
        let setup = Setup { partitions: 1, tasks: 2, is_ahead: true, ballast_bytes: 0 };
        let mut job = Deployment::planned(world, setup, Some("deadlines"), |_| {});
        job.start_ticker(world);
        for (payments, is_cut_off) in [(200, true), (1000, false)] {
            let worker = job.hire(world);
            job.tasks().into_iter().for_each(|task| job.assign(task, worker));
            job.brief(world, worker);
            for _ in 0..payments {
                job.pay(world, 0, 0);
                world.run_for(ms(10));
            }
            if is_cut_off {
                world.isolate(worker);
            }
        }
        // The first instance can read at once, and hears only later that its marker was refused.
        world.nodes().for_each(|node| world.slow_disk(node, ms(150)));
        world.heal();
        world.run_for(ms(5000));
        let firings = FIRINGS.take();
        assert!(firings.iter().any(|it| it.key == 0));
        assert_eq!(judge(&firings, &[], &[(0, vec![0])]), Ok(()));
        assert!(world.coverage().count("replaced by a later instance") > 0);
    }
}
