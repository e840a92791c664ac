//! Position timers, under all the faults of a job, and through its rescales and replacements.
//!
//! Payments are forwarded, and then shuffled to a process that reads ahead. That holds each until the first stage has
//! passed its position, and then numbers it. So each key's numbers must follow the order of the log.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tagline_stream::{
    Definition, Job, Out, Partitioner, PositionTimers, Process, Sink, SortedLists, Source, Table,
    Time,
};

use super::job::{PAYMENTS, Payment};
use super::tables::{Records, read, run_with_faults};
use crate::check::{Verdict, require};
use crate::{Breach, Promise, World};

pub(super) const POSITIONS: Definition = Definition::new("positions", define);
const NUMBERED: &str = "numbered";
const KEYS: u64 = 7;

/// A payment's position, its partition and its number there.
type Rank = (Time, u32, u64);

fn key_of(&(_, _, number): &Rank) -> u64 {
    number % KEYS
}

struct Numberer {
    waiting: SortedLists<u64, Rank>,
    counts: Table<u64, u64>,
    timers: PositionTimers<u64>,
}

impl Process for Numberer {
    type Key = u64;
    type In = Rank;
    type Out = (Rank, u64);

    fn on_event(&mut self, key: &u64, rank: Rank, _: &mut Out<'_, Self::Out>) {
        assert!(rank.0 >= self.timers.passed(), "{rank:?} came after its position was passed");
        self.waiting.insert(key, rank, |a, b| a <= b);
        self.timers.set(key, rank.0 + 1);
    }

    fn on_position(&mut self, key: &u64, out: &mut Out<'_, Self::Out>) {
        while self.waiting.first(key, 1).first().is_some_and(|it| it.0 < self.timers.passed()) {
            let (rank, mut count) = (self.waiting.remove_first(key), self.counts.entry(key));
            *count += 1;
            out.emit((rank.expect("it was just seen"), *count));
        }
    }
}

fn define(job: &mut Job) {
    _ = (job.param("ahead", false), job.param("ballast", 0));
    job.read(Source::<Payment>::json(PAYMENTS))
        .key_by(|payment| payment.number)
        .partitioned_by(Partitioner::Crc32)
        .shuffled()
        .map_with_position(|payment, position| (position, payment.partition, payment.number))
        .key_by(key_of)
        .ahead()
        .process(|state| {
            state.divide_by_key();
            let (waiting, counts) = (state.sorted_lists("waiting"), state.table("counts"));
            Numberer { waiting, counts, timers: state.position_timers("timers") }
        })
        .write(Sink::json(NUMBERED));
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    world.replaces_jobs = world.rng.random_ratio(1, 4);
    let (deployment, _) = run_with_faults(world, POSITIONS)?;
    // An idle job has a tick only every three seconds.
    world.run_for(Duration::from_secs(3));
    let count = world.client(deployment.producer).sent.iter().map(Vec::len).sum();
    let payments = read(world, &deployment, PAYMENTS, count)?;
    let verdict = judge(&payments, read(world, &deployment, NUMBERED, count)?);
    Ok(Vec::from_iter(verdict.err().map(|story| Breach { promise: Promise::InputOrder, story })))
}

fn judge(payments: &Records<Payment>, numbered: Records<(Rank, u64)>) -> Verdict {
    let ranks = payments.iter().map(|(mark, it)| (mark.stamp.0 as Time, it.partition, it.number));
    let (mut due, mut counts) = (BTreeMap::from_iter(ranks.map(|it| (it, 0))), [0; KEYS as usize]);
    for (rank, number) in &mut due {
        counts[key_of(rank) as usize] += 1;
        *number = counts[key_of(rank) as usize];
    }
    for (_, (rank, number)) in numbered {
        let due = due.remove(&rank);
        require!(due == Some(number), "{rank:?} got the number {number}, and not {due:?} once");
    }
    Ok(())
}
