//! Judges a backup by the cluster that is made from it.
//!
//! That cluster has another size, and may start a month later. It must have just the output that the
//! first had at the cut. Given the input after the cut again, it must count every payment once.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tagline_backup::RestoreSource;
use tagline_log::{Slice, Source, Stamp, Tag};
use tagline_metadata::protocol::decode;

use super::{OFFSETS, broken};
use crate::final_check::expect;
use crate::jobs::consumer::Consumer;
use crate::jobs::producer::Producer;
use crate::jobs::{Deployment, job, tags};
use crate::world::EPOCH;
use crate::{Breach, ClientId, Promise, World};

const MONTH_MS: u64 = 30 * 86_400_000;

/// How many records a tag has had. A recovery may have skipped some of its offsets.
pub(super) fn total_count(backup: &dyn RestoreSource, tag: Tag) -> u64 {
    backup.snapshots().values().map(|snapshot| snapshot.total_count(tag)).max().unwrap_or(0)
}

/// A consumer whose committed offset were beyond the end would skip the rows that are made again.
pub(super) fn check_offsets(backup: &dyn RestoreSource) -> Result<(), Breach> {
    let mut commits: Vec<Slice> = Vec::new();
    let mut keep = |page| {
        commits.extend(page);
        Ok(())
    };
    backup
        .read_tags(OFFSETS.anchor(), &|tag| tag == OFFSETS, &|_| {}, &mut keep)
        .map_err(broken)?;
    let last: Option<BTreeMap<Tag, u64>> = commits.last().and_then(|slice| decode(&slice.data));
    match last.into_iter().flatten().find(|&(tag, offset)| offset > backup.end_offset(tag)) {
        Some((tag, offset)) => {
            Err(broken(format!("offset {offset} of {tag} is committed, not made")))
        }
        None => Ok(()),
    }
}

/// `reader` has been following the output in `old`, where the job has finished. A cold copy has no `cut`.
pub(super) fn check(
    old: &mut World,
    original: &Deployment,
    reader: ClientId<Consumer>,
    backup: &dyn RestoreSource,
    cut: Option<Stamp>,
) -> Result<Vec<Breach>, Breach> {
    let sent = old.client(original.producer).sent.clone();
    let payments = sent.iter().map(Vec::len).sum();
    expect(old, "a reader to have all", |old| old.client(reader).covers(payments))?;
    let mut before_cut = std::mem::take(&mut old.client(reader).output.entries);
    let undone_ends = BTreeMap::from_iter(before_cut.keys().copied());
    before_cut.retain(|_, (_, position)| Some(position.stamp) <= cut);

    let replicas = *[1, 3, 3, 5].choose(&mut old.rng).expect("there are choices");
    let (nodes, seed) = (replicas + old.rng.random_range(0..3), old.rng.random());
    // A restore comes after the history that it undoes.
    let until_now_ms = ((EPOCH + old.now()).as_millis() as u64).saturating_sub(backup.time_ms());
    let later_ms = until_now_ms + if old.rng.random() { 0 } else { MONTH_MS };
    let world = &mut World::restored(backup, (nodes, replicas), later_ms, seed).map_err(broken)?;
    world.narrate(old.trace.verbosity);

    let catalog = backup.catalog().map_err(broken)?;
    let job = &catalog.job(&original.job.plan.name).expect("it is never removed").clone();
    let consumer = world.launch(|it, seed| Consumer::new(it, seed, job, Source::Leader));
    let rows: u64 = tags(job, job::ENTRIES).into_iter().map(|tag| total_count(backup, tag)).sum();
    let [inputs, copies] = [job::PAYMENTS, job::COPIES].map(|stream| tags(job, stream));
    let producer = world.launch(|it, seed| Producer::new(it, seed, inputs, copies));
    world.client(producer).resume(sent, |tag| total_count(backup, tag));
    let duties = BTreeMap::new();
    let mut deployment =
        Deployment { catalog, job: job.clone(), producer, consumer, duties, ..original.clone() };

    for number in Vec::from_iter(deployment.catalog.moves().map(|(number, _)| number)) {
        old.mark(reader, "backup: restored in the middle of a move", number);
        deployment.dispatch(world, number);
    }
    expect(world, "the output to be there", |it| deployment.progress(it).0 as u64 >= rows)?;
    if let Some(cut) = cut
        && world.client(consumer).output.entries != before_cut
    {
        return Err(broken(format!("the output is not the {} rows up to {cut}", before_cut.len())));
    }
    if !before_cut.is_empty() && before_cut.len() < payments {
        old.mark(reader, "backup: restored with some of the work done", before_cut.len());
    }

    let workers = [(); 2].map(|()| deployment.hire(world));
    for task in deployment.tasks() {
        deployment.assign(task, *workers.choose(&mut world.rng).expect("there are workers"));
    }
    let survivor = world.launch(|it, seed| Consumer::new(it, seed, job, Source::Leader));
    // This world has seen none of the fences from before the cut.
    let mut breaches = deployment.finish(world);
    breaches.retain(|breach| breach.promise != Promise::NoZombies);
    let mut offsets = world.client(survivor).output.entries.keys();
    let is_reused = |&&(tag, offset): &&(Tag, u64)| {
        offset >= backup.end_offset(tag) && Some(&offset) <= undone_ends.get(&tag)
    };
    breaches
        .extend(offsets.find(is_reused).map(|it| broken(format!("{it:?} was given out twice"))));
    Ok(breaches)
}
