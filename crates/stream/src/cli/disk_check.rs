//! Whether the log's disks have room for the state that an upgrade would have a job hold.
//!
//! A changelog is kept from its oldest live entry. So it takes its rate of growth times the time for which
//! entries are held, and a longer [grace](crate::Job::grace) makes it larger in proportion. The rate is read
//! from the log, since the job may not be running.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail};
use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use tagline_dataflow::graph::Graph;
use tagline_dataflow::plan::PlannedJob;
use tagline_log::{Client, NodeId};
use tagline_metadata::{Admin, Catalog, Job};

use crate::Time;

/// For entries that are written again, and for those of the old release, whose age starts at the upgrade.
const MARGIN: f64 = 1.25;
/// A shorter burst says little about the rate, unless entries are held for even less.
const LEAST_SPAN_MS: Time = 60_000;
/// A node that does not answer in this time is left out.
const PATIENCE: Duration = Duration::from_secs(2);

/// One task's changelog.
#[derive(Clone, Copy)]
struct Usage {
    retained_bytes: u64,
    /// From its first retained marker to its last.
    span_ms: Time,
    /// How much longer than the grace its entries are to be held.
    lifetime_ms: Time,
}

impl Usage {
    fn growth_bytes(self, grace_ms: Time) -> u64 {
        let held_ms = self.lifetime_ms.saturating_add(grace_ms);
        if held_ms <= self.span_ms {
            return 0;
        }
        let least_ms = Some(self.lifetime_ms).filter(|it| (1..LEAST_SPAN_MS).contains(it));
        let span_ms = self.span_ms.max(least_ms.unwrap_or(LEAST_SPAN_MS));
        let needed = self.retained_bytes as f64 * MARGIN * held_ms as f64 / span_ms as f64;
        (needed as u64).saturating_sub(self.retained_bytes)
    }
}

/// A log node, and the changelogs of which it has replicas.
struct Disk {
    node: NodeId,
    room_bytes: u64,
    changelogs: Vec<Usage>,
}

impl Disk {
    fn growth_bytes(&self, grace_ms: Time) -> u64 {
        self.changelogs.iter().map(|it| it.growth_bytes(grace_ms)).fold(0, u64::saturating_add)
    }

    /// The longest grace that fits, in whole minutes or else seconds. It is below `too_long_ms`.
    fn longest_grace(&self, too_long_ms: Time) -> Option<Duration> {
        let (mut fitting, mut failing) = (-1, too_long_ms / 1000 + 1);
        while failing - fitting > 1 {
            match fitting + (failing - fitting) / 2 {
                seconds if self.growth_bytes(seconds * 1000) <= self.room_bytes => {
                    fitting = seconds
                }
                seconds => failing = seconds,
            }
        }
        let seconds = u64::try_from(fitting).ok()?;
        Some(Duration::from_secs(if seconds < 120 { seconds } else { seconds / 60 * 60 }))
    }
}

/// Fails if some node lacks the room for the job as `graph` has it, and says what grace would fit.
pub(super) async fn check_disks(admin: &Admin, job: &Job, graph: &Graph) -> anyhow::Result<()> {
    let usages = usages(admin.client(), &admin.catalog().await?, job, graph).await;
    let usages = usages.context("the size of the job's state is unknown; see --skip-disk-check")?;
    let client = admin.client().with_patience(PATIENCE);
    let disks = usages.into_iter().map(async |(node, changelogs)| {
        Some(Disk { node, room_bytes: client.status(node).await.ok()?.room_bytes, changelogs })
    });
    judge(&Vec::from_iter(join_all(disks).await.into_iter().flatten()), graph.promised_grace.get())
}

async fn usages(
    client: &Client,
    catalog: &Catalog,
    job: &Job,
    graph: &Graph,
) -> anyhow::Result<BTreeMap<NodeId, Vec<Usage>>> {
    let planned = PlannedJob::new(job.clone().into())?;
    let aged = job.tasks().filter_map(|(task, _)| {
        let (stages, _) = planned.locate(task.index);
        let lifetimes = graph.lifetimes.iter().filter(|(stage, _)| stages.contains(stage));
        Some((job.changelog(task.index), lifetimes.map(|&(_, ms)| ms).max()?))
    });
    let (tags, lifetimes): (Vec<_>, Vec<_>) = aged.unzip();
    let infos = client.survey(&tags).await?;
    let firsts = try_join_all(infos.iter().map(|it| client.first(it))).await?;
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    for ((info, first), lifetime_ms) in infos.iter().zip(firsts).zip(lifetimes) {
        let Some((first, last)) = first.zip(info.last) else { continue };
        let retained_bytes = info.total_bytes.saturating_sub(first.bytes_before);
        let span_ms = last.logged_ms.saturating_sub(first.logged_ms) as Time;
        for &node in &catalog.shards[&catalog.home(info.tag)].replicas {
            by_node.entry(node).or_default().push(Usage { retained_bytes, span_ms, lifetime_ms });
        }
    }
    Ok(by_node)
}

fn judge(disks: &[Disk], grace_ms: Time) -> anyhow::Result<()> {
    let too_small = disks.iter().filter(|disk| disk.growth_bytes(grace_ms) > disk.room_bytes);
    let Some(disk) = too_small.min_by_key(|disk| disk.longest_grace(grace_ms)) else {
        return Ok(());
    };
    let advice = match disk.longest_grace(grace_ms).map(humantime::format_duration) {
        Some(grace) => format!(
            "A grace of {grace} would fit (--param grace={})",
            grace.to_string().replace(' ', "")
        ),
        None => "No grace would fit".into(),
    };
    bail!(
        "nothing was changed, since the disks lack room: with a grace of {} and at its recent rate, \
         the job's state would take {} more on node {}, which has room for {}. {advice}. Or add \
         disk space, or pass --skip-disk-check",
        humantime::format_duration(Duration::from_millis(grace_ms as u64)),
        ByteSize(disk.growth_bytes(grace_ms)),
        disk.node,
        ByteSize(disk.room_bytes),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_MS: Time = 60_000;

    /// Nodes with so many GiB of room, each with ten minutes of a changelog that grows by 1 GiB a minute.
    fn verdict(rooms_gib: &[u64], grace_minutes: Time) -> Result<(), String> {
        let span_ms = 10 * MINUTE_MS;
        let usage = Usage { retained_bytes: 10 << 30, span_ms, lifetime_ms: span_ms };
        let disk = |(id, gib): (_, &u64)| Disk {
            node: NodeId(id),
            room_bytes: gib << 30,
            changelogs: vec![usage],
        };
        let disks = Vec::from_iter((1..).zip(rooms_gib).map(disk));
        judge(&disks, grace_minutes.saturating_mul(MINUTE_MS)).map_err(|error| error.to_string())
    }

    #[test]
    fn the_fullest_node_decides_and_the_grace_that_is_advised_is_the_longest_that_fits() {
        let refusal = verdict(&[100, 40, 60], 60).unwrap_err();
        assert!(refusal.contains("77.5 GiB more on node 2"), "{refusal}");
        assert!(refusal.contains("--param grace=30m"), "{refusal}");
        assert!(verdict(&[100, 40, 60], 30).is_ok() && verdict(&[100, 40, 60], 31).is_err());
        assert!(verdict(&[40], Time::MAX).is_err_and(|it| it.contains("grace=30m")));
    }

    #[test]
    fn state_that_is_held_no_longer_than_before_fits_a_full_disk() {
        assert_eq!(verdict(&[0], 0), Ok(()));
    }
}
