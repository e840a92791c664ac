//! Finding the offsets that a table's `scan.startup.mode` stands for. That is done once, before a query starts.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tagline_dataflow::{START_PARAM, StartOffset, StartOffsets};
use tagline_kafka::{GroupSummary, first_offset_at, survey_groups};
use tagline_log::{Client, Seek, Tag, TagInfo};
use tagline_metadata::{Access, Catalog, Rejection};
use tagline_sql::{Insert, Startup};
use tokio::time::{Instant, sleep};

const CONCURRENT_SEARCHES: usize = 32;
/// For how long a start waits for the transactions that have sent offsets to its group, and how often it looks.
const TRANSACTION_PATIENCE: Duration = Duration::from_secs(10);
const TRANSACTION_POLL: Duration = Duration::from_millis(250);
const FORMAT: u32 = 22;

/// Gives a statement's job its starts as parameters. Where it goes on from the job that has its name, it has that one's.
pub(super) async fn pin(
    insert: &mut Insert,
    reads_again: bool,
    client: &Client,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    let earlier =
        insert.spec.name.as_deref().and_then(|it| catalog.job(it)).filter(|_| !reads_again);
    for (stream, startup) in &insert.startups {
        let param = format!("{START_PARAM}{stream}");
        let reader = earlier.filter(|job| {
            job.plan.streams.iter().any(|it| it.name == *stream && it.access == Access::Read)
        });
        let value = match reader {
            Some(job) => job.plan.release.params.get(&param).cloned(),
            None => {
                ensure!(
                    *startup == Startup::Earliest || catalog.format() >= FORMAT,
                    Rejection::NeedsFormat(FORMAT)
                );
                let starts = resolve(stream, startup, client, catalog).await?;
                starts.0.iter().any(|it| it.offset > 0).then(|| starts.to_string())
            }
        };
        insert.spec.params.extend(value.map(|it| (param, it)));
    }
    Ok(())
}

/// A stream that does not exist yet will be read whole.
pub(super) async fn resolve(
    name: &str,
    startup: &Startup,
    client: &Client,
    catalog: &Catalog,
) -> anyhow::Result<StartOffsets> {
    let stream = match (catalog.stream(name), startup) {
        (None, Startup::Offsets(_) | Startup::Group { reset: None, .. }) => {
            bail!("there is no stream {name}, so it has no offsets to start at")
        }
        (None, _) | (_, Startup::Earliest) => return Ok(StartOffsets::default()),
        (Some(stream), _) => stream,
    };
    let chosen = match startup {
        Startup::Group { id, .. } => committed(id, client, catalog).await?,
        Startup::Offsets(offsets) => {
            let tag = |partition| {
                stream
                    .tag(partition)
                    .with_context(|| format!("{name} has no partition {partition}"))
            };
            offsets
                .iter()
                .map(|(&partition, &offset)| Ok((tag(partition)?, offset)))
                .collect::<anyhow::Result<_>>()?
        }
        _ => BTreeMap::new(),
    };
    // This comes second, so that no committed offset is beyond the end.
    let mut infos = client.survey(&Vec::from_iter(stream.tags())).await?;
    infos.sort_unstable_by_key(|it| it.tag.index());
    let searches = infos.iter().map(|info| {
        let chosen = chosen.get(&info.tag).copied();
        async move {
            let place = || format!("cannot start in partition {} of {name}", info.tag.index());
            let offset = first_offset(startup, chosen, info, client).await.with_context(place)?;
            locate(offset, info, client).await.with_context(place)
        }
    });
    let searches = futures::stream::iter(Vec::from_iter(searches));
    Ok(StartOffsets(searches.buffered(CONCURRENT_SEARCHES).try_collect().await?))
}

/// The group's offsets, once they include those of every transaction that had sent any when this was called.
async fn committed(
    group: &str,
    client: &Client,
    catalog: &Catalog,
) -> anyhow::Result<BTreeMap<Tag, u64>> {
    let (deadline, mut awaited) = (Instant::now() + TRANSACTION_PATIENCE, None);
    while let Some(summary) = find_group(group, client, catalog).await? {
        let awaited: &Vec<_> = awaited.get_or_insert_with(|| summary.pending.clone());
        if !awaited.iter().any(|it| summary.pending.contains(it)) {
            return Ok(summary.offsets.into_iter().collect());
        } else if Instant::now() > deadline {
            bail!(
                "an open transaction may yet change the offsets of group {group}. Commit or abort it, and try again"
            );
        }
        sleep(TRANSACTION_POLL).await;
    }
    Ok(BTreeMap::new())
}

async fn find_group(
    group: &str,
    client: &Client,
    catalog: &Catalog,
) -> anyhow::Result<Option<GroupSummary>> {
    let shards = catalog.first_shards();
    let surveys = shards.iter().map(|&shard| survey_groups(client, catalog, shard));
    let groups = try_join_all(surveys)
        .await
        .with_context(|| format!("cannot read the offsets of group {group}"))?;
    Ok(groups.into_iter().flatten().find(|it| it.name == group))
}

/// `chosen` is the offset that the statement or its group has for the partition.
async fn first_offset(
    startup: &Startup,
    chosen: Option<u64>,
    info: &TagInfo,
    client: &Client,
) -> anyhow::Result<u64> {
    let kept = info.gaps.rewind(info.expired_below)..=info.end_offset();
    Ok(match (startup, chosen) {
        (_, Some(offset)) if kept.contains(&offset) => offset,
        (Startup::Group { reset: Some(reset), .. }, _) if **reset == Startup::Latest => {
            info.written_end()
        }
        (Startup::Group { reset: Some(_), .. } | Startup::Earliest, _)
        | (Startup::Offsets(_), None) => 0,
        (Startup::Latest, _) => info.written_end(),
        (&Startup::Timestamp(time), _) => {
            let found = first_offset_at(client, info, time).await.ok();
            found
                .context("the search by time was interrupted; try again")?
                .unwrap_or(info.written_end())
        }
        (Startup::Group { id, .. }, _) => bail!(
            "group {id} has committed no offset there that is still kept. Set 'properties.auto.offset.reset' to 'earliest' or 'latest'"
        ),
        (Startup::Offsets(_), Some(offset)) => {
            bail!("offset {offset} is outside {} to {}", kept.start(), kept.end())
        }
    })
}

async fn locate(offset: u64, info: &TagInfo, client: &Client) -> anyhow::Result<StartOffset> {
    let Some(last_passed) = info.gaps.rewind(offset).checked_sub(1) else {
        return Ok(StartOffset::default());
    };
    // A later slice is found if that record has been trimmed or compacted. Survivors may then be wanted.
    let found = client.seek(info.tag.anchor(), info.tag, Seek::Offset(last_passed)).await?;
    let stamp = found.filter(|it| it.offset <= last_passed).map(|it| it.stamp.previous());
    Ok(StartOffset { offset, unread_through: stamp.unwrap_or_default() })
}
