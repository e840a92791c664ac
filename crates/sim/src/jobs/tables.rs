//! A join to a table, and windows that an idle timeout closes, under all the faults of a job.
//!
//! The copies of a partition's payments are the versions of one row. Each payment is joined to the row of the previous
//! partition, which is often on another shard, and then counted in a window of the time at which it was logged.
//! The input never ends and is never trimmed, so the checker can read in the end where each record stands in the log.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use serde::de::DeserializeOwned;
use tagline_batch::{Batch, Unpacker};
use tagline_log::{Order, ReadKey, ReadSpec, Session, Slice, SliceMeta};
use tagline_stream::{AsOf, Decoded, Definition, Job, Sink, Source, TableSource, Time, Window};

use super::growth::Grower;
use super::job::{COPIES, PAYMENTS, Payment, WINDOW_MS, WINDOWS};
use super::rescale::Rescaler;
use super::trial::{Manager, draw_setup};
use super::{Deployment, Setup, tags};
use crate::check::{Verdict, require};
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{Breach, ClientId, Program, Promise, World, ms};

pub(super) const TABLES: Definition = Definition::new("tables", define);
const JOINED: &str = "joined";

/// A payment's partition and number, and the number of the version that it got.
type Joined = (u32, u64, Option<u64>);

fn define(job: &mut Job) {
    _ = (job.param("ahead", false), job.param("ballast", 0));
    job.grace(Duration::ZERO);
    let table = job.read_table(TableSource::new(COPIES, |message| {
        let copy: Payment = serde_json::from_slice(message.value.unwrap_or_default())
            .map_err(|error| error.to_string())?;
        Ok(Decoded::Event((copy.partition, Some(copy.number)), message.logged))
    }));
    let (joined, counted) = job
        .read(Source::json(PAYMENTS).idle_timeout(Duration::ZERO))
        .key_by(row_of)
        .left_join_as_of("versions", table, AsOf::LogOrder)
        .unordered()
        .map(|(payment, row)| -> Joined { (payment.partition, payment.number, row) })
        .branch(|it| it.0);
    joined.write(Sink::json(JOINED));
    let windows = counted.key_by(u32::clone).tumbling(ms(WINDOW_MS as u64));
    windows.count("counts").write(Sink::json(WINDOWS));
}

fn row_of(payment: &Payment) -> u32 {
    payment.partition.saturating_sub(1)
}

/// Has a job run amid faults, while its partitions are now and then quiet, and ends those. Also says whether the shards'
/// clocks can be trusted to be near each other.
pub(super) fn run_with_faults(
    world: &mut World,
    definition: Definition,
) -> Result<(Deployment, bool), Breach> {
    let mut nemesis = Nemesis::new(world);
    if world.rng.random() {
        nemesis.go_easy(world);
    }
    let has_one_bad_clock = nemesis.bad_clock.is_some();
    let (setup, is_growing) = (draw_setup(world), world.rng.random());
    let setup = Setup { tasks: setup.tasks * 3 / 2, ..setup };
    let deployment = Deployment::planned_from(world, definition, setup, None, |_| {});
    world.client(deployment.producer).retention_period = Duration::from_hours(1);
    world.client(deployment.producer).keeps_all = true;
    let ticker = deployment.start_ticker(world);
    let (mut manager, mut grower) = (Manager::new(world, deployment), Grower::default());
    let is_rescaled = world.rng.random_ratio(1, 3) || world.replaces_jobs;
    let rescaler = is_rescaled.then(|| Rescaler::new(world, true));

    let end = ms(world.rng.random_range(5000..12_000));
    while world.now() < end {
        nemesis.torment(world);
        manager.meddle(world);
        let deployment = &mut manager.deployment;
        if is_growing && world.rng.random_bool(0.2) {
            let nodes = nemesis.operator.survivors(world).collect();
            grower.meddle(world, deployment, nodes);
        }
        rescaler.iter().for_each(|it| _ = it.meddle(world, deployment));
        world.client(ticker).catalog = deployment.catalog.clone();
        // Each partition is quiet for two seconds in six.
        let partition = world.rng.random_range(0..setup.partitions);
        if !(world.now().as_secs() / 2 + u64::from(partition)).is_multiple_of(3) {
            deployment.pay(world, partition, 0);
        }
    }
    let mut deployment = manager.finish(world);
    nemesis.calm_down(world)?;
    grower.finish(world, &mut deployment)?;
    deployment.duties.keys().for_each(|&worker| deployment.brief(world, worker));
    deployment.finish_rescale(world)?;
    world.client(ticker).catalog = deployment.catalog.clone();
    Ok((deployment, has_one_bad_clock || !nemesis.has_set_clock_far_off))
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let (deployment, is_timely) = run_with_faults(world, TABLES)?;
    let count = world.client(deployment.producer).sent.iter().map(Vec::len).sum();
    let payments = read(world, &deployment, PAYMENTS, count)?;
    let (copies, joined) =
        (read(world, &deployment, COPIES, count)?, read(world, &deployment, JOINED, count)?);
    let closing = expect(world, "every window to close with no more input", |world| {
        let windows = world.client(deployment.consumer).output.windows.values();
        windows.map(|it| it.value as usize).sum::<usize>() >= count
    });
    // If most of a shard's clocks were hours off, its records are that far from the time of the other shards. Their
    // windows then close hours later, or have closed already.
    if is_timely {
        closing?;
    }
    let windows = world.client(deployment.consumer).output.windows.values();
    let verdict =
        judge_joins(&payments, &copies, joined).and(judge_windows(&payments, windows, is_timely));
    Ok(Vec::from_iter(verdict.err().map(|story| Breach { promise: Promise::ExactlyOnce, story })))
}

pub(super) type Records<T> = Vec<(SliceMeta, T)>;

fn judge_joins(
    payments: &Records<Payment>,
    copies: &Records<Payment>,
    joined: Records<Joined>,
) -> Verdict {
    let mut due = BTreeMap::from_iter(payments.iter().map(|(mark, payment)| {
        let seen =
            copies.iter().filter(|it| it.1.partition == row_of(payment) && it.0.stamp < mark.stamp);
        ((payment.partition, payment.number), seen.map(|it| it.1.number).max())
    }));
    for (_, joined @ (partition, number, version)) in joined {
        let due = due.remove(&(partition, number));
        require!(due == Some(version), "{joined:?} should have come once, with version {due:?}");
    }
    Ok(())
}

/// Unless it `is_timely`, a window may have further rows for late events.
fn judge_windows<'a>(
    payments: &Records<Payment>,
    windows: impl Iterator<Item = &'a Window<u32, u64>>,
    is_timely: bool,
) -> Verdict {
    let mut due = BTreeMap::<_, u64>::new();
    for (mark, payment) in payments {
        *due.entry((payment.partition, mark.logged_ms as Time / WINDOW_MS * WINDOW_MS))
            .or_default() += 1;
    }
    for window in windows {
        let left = due.entry((window.key, window.start)).or_default();
        require!(
            window.value == *left || !is_timely && window.value < *left,
            "{window:?} should count {left}"
        );
        *left -= window.value;
    }
    Ok(())
}

/// All records of a stream, once it has at least so many.
pub(super) fn read<T: DeserializeOwned>(
    world: &mut World,
    deployment: &Deployment,
    stream: &str,
    count: usize,
) -> Result<Records<T>, Breach> {
    let reader: ClientId<Reader> = world.launch(|topology, seed| {
        let mut session = Session::new(topology, seed);
        let spec = ReadSpec { order: Order::Ahead, ..ReadSpec::new(tags(&deployment.job, stream)) };
        Reader { read: session.read(spec), session, slices: Vec::new() }
    });
    expect(world, &format!("{count} records of {stream}"), |world| {
        world.client(reader).slices.iter().map(|it| it.mark.count as usize).sum::<usize>() >= count
    })?;
    // Anything that is doubled is on its way by now.
    world.run_for(ms(300));
    let (mut unpacker, mut records) = (Unpacker::new(), Vec::new());
    for slice in &world.client(reader).slices {
        let batch = Batch::parse(&slice.data).expect("the batch is sound");
        for record in unpacker.records(batch).into_iter().flatten().flatten() {
            let value = serde_json::from_slice(record.value.unwrap_or_default());
            records.push((slice.mark, value.expect("the stream has such values")));
        }
    }
    Ok(records)
}

struct Reader {
    session: Session,
    read: ReadKey,
    slices: Vec<Slice>,
}

impl Program for Reader {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, _: Duration, _: bool) -> bool {
        let batch = self.session.take(self.read).expect("nobody trims the stream");
        self.slices.extend(batch.unwrap_or_default().slices);
        while self.session.poll_event().is_some() {}
        false
    }
}
