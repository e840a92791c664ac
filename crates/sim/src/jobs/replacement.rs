//! Replacing the job at any moment by a generated edition of it, by the catalog's own rules.
//!
//! An edition has its own number of further stages in front of the accounts and of the windows, and signs each entry
//! twice: before those stages, and after them. Its accounts and windows must go on as if nothing had happened.

use std::collections::BTreeMap;

use rand::RngExt;
use tagline_metadata::{Change, Job, Worker, WorkerId};
use tagline_stream::{Data, Out, Replacement, ReplacementSpec, Stream};

use super::Deployment;
use super::check::Run;
use super::job::{Entry, TALLY};
use crate::World;
use crate::check::{Verdict, require};

const EDITION: &str = "edition";
const HOPS: [&str; 2] = ["hops-to-accounts", "hops-to-windows"];
/// The places of the two signatures in [`Noted::recalled`](super::job::Noted::recalled), above any amount.
const SIGNATURES: [u64; 2] = [10_000, 100_000_000];

/// What sets an edition apart. The job as it starts has zeros.
#[derive(Clone, Copy)]
pub(super) struct Edition {
    number: u64,
    hops: [u64; 2],
}

impl Edition {
    pub fn of(job: &mut tagline_stream::Job) -> Self {
        let [number, hops @ ..] = [EDITION, HOPS[0], HOPS[1]].map(|name| {
            job.adjustable(name);
            job.param_if_given(name, 0).unwrap_or(0)
        });
        Self { number, hops }
    }

    /// Adds its first or its second signature.
    pub fn sign(self, which: usize, recalled: &mut Option<u64>) {
        *recalled = recalled.map(|it| it + self.number * SIGNATURES[which]);
    }

    /// The same events after its stages on the way to the accounts, or else to the windows.
    pub fn hop<T: Data>(
        self,
        way: usize,
        mut events: Stream<T>,
        account: fn(&T) -> u32,
    ) -> Stream<T> {
        for hop in 0..self.hops[way] {
            let count = |count: &mut u64, event, out: &mut Out<'_, T>| {
                *count += 1;
                out.emit(event);
            };
            events = events.key_by(account).scan(&format!("hop {way}.{hop}"), count).unordered();
        }
        events
    }
}

impl Deployment {
    /// Starts to replace the job, unless that must wait or no tasks would fit. A job that has no editions is replaced by
    /// itself. Nobody is told yet.
    pub fn replace(&mut self, world: &mut World) -> bool {
        let (definition, mut spec) = (self.definition(), ReplacementSpec::default());
        spec.job.params.clone_from(&self.job.plan.release.params);
        if definition.kind() == TALLY.kind() {
            spec.job.params.insert(EDITION.into(), (edition_of(&self.job) + 1).to_string());
            spec.job
                .params
                .extend(HOPS.map(|it| (it.into(), world.rng.random_range(0..3).to_string())));
        }
        spec.job.tasks = world.rng.random_ratio(1, 4).then(|| world.rng.random_range(1..=12));
        let planned =
            Replacement::plan(&self.job, &definition, &spec, &[definition], &self.catalog);
        let Ok(Replacement { edit, losses, .. }) = planned else { return false };
        if let Some(loss) = losses.iter().find(|it| !it.starts_with("drops state \"hop ")) {
            // A stage may have to follow its outputs to other shards.
            assert!(loss.ends_with("cannot be divided by key"), "an unchanged operator {loss}");
            return false;
        }
        // The catalog here lists no workers.
        let (mut catalog, codes) = (self.catalog.clone(), vec![definition.code()]);
        catalog
            .apply(&Change::Worker(WorkerId::FIRST, Worker { codes, ..Worker::default() }.into()));
        let Ok(changes) = catalog.judge(&edit) else { return false };
        self.add_generation(world, &changes);
        true
    }
}

fn edition_of(job: &Job) -> u64 {
    job.plan.release.params.get(EDITION).map_or(0, |it| it.parse().expect("it is a number"))
}

/// The editions that have signed an entry first and last.
fn signatures(entry: &Entry) -> [u64; 2] {
    let recalled = entry.noted.recalled.unwrap_or(0);
    [recalled % SIGNATURES[1] / SIGNATURES[0], recalled / SIGNATURES[1]]
}

/// What the signatures add to the amount that an entry recalls, if the job has had such an edition.
pub(super) fn signed_amount(run: &Run, entry: &Entry) -> u64 {
    let [edition, _] = signatures(entry);
    let has_run = run.jobs.iter().any(|job| edition_of(job) == edition);
    if has_run { edition * (SIGNATURES[0] + SIGNATURES[1]) } else { 0 }
}

/// An account's payments from one partition are the old job's up to some point, and the new one's after it. No row of
/// an old job follows one of a new job in a partition of the output.
pub(super) fn editions_change_at_one_cut(run: &Run) -> Verdict {
    let (mut by_input, mut latest) = (BTreeMap::new(), BTreeMap::new());
    for (&(tag, _), (entry, _)) in &run.output.entries {
        let ([first, last], payment) = (signatures(entry), entry.noted.payment);
        require!(first == last, "{entry:?} took effect in editions {first} and {last}");
        let before = latest.insert(tag, last);
        require!(
            before <= Some(last),
            "{entry:?} of edition {last} follows a row of edition {before:?}"
        );
        by_input.insert((payment.partition, payment.number), first);
    }
    // Events that wait for a partner or are forwarded are signed when they go on.
    let is_signed_at_once = |job: &&Job| {
        ["late", "forwarding", "deadlines"]
            .iter()
            .all(|it| !job.plan.release.params.contains_key(*it))
    };
    let mut pairs = by_input
        .iter()
        .zip(by_input.iter().skip(1))
        .filter(|_| run.jobs.iter().all(is_signed_at_once));
    let back = pairs.find(|(one, next)| one.0.0 == next.0.0 && one.1 > next.1);
    require!(back.is_none(), "a later payment went to an earlier edition: {back:?}");
    Ok(())
}
