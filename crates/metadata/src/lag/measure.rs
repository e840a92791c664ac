//! Asking the log for what [`Lag::judge`] needs. Nothing here runs unless somebody wants to know.
//!
//! A task is not measured if a shard that it depends on does not reply within the
//! client's patience.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all, try_join, try_join_all};
use tagline_log::{
    Answer, Client, Failure, OffsetGaps, Query, Seek, ShardId, SliceMeta, Tag, TagInfo,
};

use super::{Input, Lag, Progress};
use crate::{Access, Catalog, Job, TaskId};

/// A tag's state on each home that it has had, oldest first.
type Trail = Vec<(ShardId, TagInfo)>;

/// Whether each of `tasks` has saved no marker for `time`. It takes two questions to each home.
pub async fn quiet_tasks(
    client: &Client,
    catalog: &Catalog,
    tasks: &[TaskId],
    time: Duration,
) -> BTreeMap<TaskId, Result<bool, Failure>> {
    let changelog = |task: &TaskId| catalog.jobs[&task.job].changelog(task.index);
    let homes = group(tasks.iter().map(|task| (catalog.home(changelog(task)), *task)));
    let ask = async |(home, tasks): (ShardId, Vec<TaskId>)| {
        let tags = tasks.iter().map(changelog).collect();
        let answer = try_join(client.describe(home, tags), client.time_ms(home)).await;
        let is_quiet = |at: usize| {
            let (infos, now_ms) = answer.as_ref().map_err(Failure::clone)?;
            let oldest_ms = now_ms.saturating_sub(time.as_millis() as u64);
            let last = infos.get(at).ok_or(Failure::Unknown)?.last;
            Ok(last.is_none_or(|mark| mark.logged_ms <= oldest_ms))
        };
        Vec::from_iter(tasks.into_iter().zip((0..).map(is_quiet)))
    };
    join_all(homes.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// The lag of each of `tasks`. It reads each one's last marker, asks every shard where their
/// shuffles end, and searches each input that has grown since.
pub async fn measure(
    client: &Client,
    catalog: &Catalog,
    tasks: &[TaskId],
) -> BTreeMap<TaskId, Lag> {
    let ends = Ends::ask(client, catalog, tasks).await;
    let ends = &ends;
    let judge = async |&task: &TaskId| Some((task, ends.judge(client, catalog, task).await.ok()?));
    join_all(tasks.iter().map(judge)).await.into_iter().flatten().collect()
}

/// Where some tasks' changelogs and inputs end, as far as their shards have answered.
struct Ends {
    local: BTreeMap<Tag, Trail>,
    shuffles: BTreeMap<(Tag, ShardId), TagInfo>,
    /// Each data shard's time.
    times_ms: BTreeMap<ShardId, u64>,
}

impl Ends {
    async fn ask(client: &Client, catalog: &Catalog, tasks: &[TaskId]) -> Self {
        let (mut local, mut shared) = (Vec::new(), Vec::new());
        for &task in tasks {
            let job = &catalog.jobs[&task.job];
            local.extend(job.partitions(task, Access::Read).chain([job.changelog(task.index)]));
            shared.extend(job.shuffles(task));
            let reads_streams = job.partitions(task, Access::Read).next().is_some();
            shared.extend(seldom_written(job, task).filter(|_| reads_streams));
        }
        let anchors = group(local.into_iter().map(|tag| (tag.anchor(), tag)));
        let trails = join_all(anchors.values().map(|tags| client.trace(tags)));
        let shards = if tasks.is_empty() { Vec::new() } else { catalog.data_shards() };
        let ask = async |shard| {
            let infos = client.describe(shard, shared.clone());
            Some((shard, try_join(infos, client.time_ms(shard)).await.ok()?))
        };
        let (trails, answers) = join(trails, join_all(shards.into_iter().map(ask))).await;

        let local = trails.into_iter().flatten().flatten().map(|trail| (trail[0].1.tag, trail));
        let (mut shuffles, mut times_ms) = (BTreeMap::new(), BTreeMap::new());
        for (shard, (infos, time_ms)) in answers.into_iter().flatten() {
            shuffles.extend(infos.into_iter().map(|info| ((info.tag, shard), info)));
            times_ms.insert(shard, time_ms);
        }
        Self { local: local.collect(), shuffles, times_ms }
    }

    async fn judge(
        &self,
        client: &Client,
        catalog: &Catalog,
        task: TaskId,
    ) -> Result<Lag, Failure> {
        let job = &catalog.jobs[&task.job];
        let trail = |tag| self.local.get(&tag).ok_or(Failure::Unknown);
        let changelog = job.changelog(task.index);
        let now_ms = *self.times_ms.get(&catalog.home(changelog)).ok_or(Failure::Unknown)?;
        let mut lasts = Vec::new();
        for tag in job.partitions(task, Access::Read) {
            lasts.extend(last_to_read(trail(tag)?, task).map(|last| (tag.anchor(), tag, last)));
        }
        for tag in job.shuffles(task) {
            for shard in catalog.data_shards() {
                let info = self.shuffles.get(&(tag, shard)).ok_or(Failure::Unknown)?;
                lasts.extend(info.last.map(|last| (shard, tag, last)));
            }
        }
        // Most shards forward nothing to a task, so it is measured without those that are silent.
        for tag in seldom_written(job, task) {
            for shard in catalog.data_shards() {
                let last = self.shuffles.get(&(tag, shard)).and_then(|info| info.last);
                lasts.extend(last.map(|last| (shard, tag, last)));
            }
        }
        let marker = last_marker(client, trail(changelog)?).await?;
        let marked = marker.map(|(mark, _)| mark.stamp).unwrap_or_default();
        let search = async |(shard, tag, last): (ShardId, Tag, SliceMeta)| {
            let first_new = match last.stamp > marked {
                true => client.seek(shard, tag, Seek::Stamp(marked.plus(1))).await?,
                false => None,
            };
            let mut gaps = OffsetGaps::default();
            self.local.get(&tag).into_iter().flatten().for_each(|(_, it)| gaps.merge(&it.gaps));
            let first_new =
                first_new.map(|it| SliceMeta { offset: gaps.count(0..it.offset), ..it });
            Ok::<_, Failure>(Input { end: gaps.count(0..last.end_offset()), first_new })
        };
        Ok(Lag::judge(marker, &try_join_all(lasts.into_iter().map(search)).await?, now_ms))
    }
}

/// The tags in which a task of the first stage gets what other tasks forward or return to it.
fn seldom_written(job: &Job, task: TaskId) -> impl Iterator<Item = Tag> {
    let rejects = job.returned_rejects().filter(|_| task.index == 0);
    [job.forwarded(task.index)].into_iter().chain(rejects)
}

/// A partition's last slice, unless all of it was trimmed before the task read any.
fn last_to_read(trail: &Trail, task: TaskId) -> Option<SliceMeta> {
    let infos = || trail.iter().map(|(_, info)| info);
    let last = infos().rev().find_map(|info| info.last)?;
    let is_held = infos().flat_map(|info| &info.holds).any(|hold| hold.0 == task.holder());
    (is_held || infos().all(|info| info.trimmed < last.stamp)).then_some(last)
}

async fn last_marker(
    client: &Client,
    trail: &Trail,
) -> Result<Option<(SliceMeta, Progress)>, Failure> {
    let written = trail
        .iter()
        .rfind(|(_, info)| info.last.is_some_and(|it| it.end_offset() > info.arrival_offset));
    let Some((home, info)) = written else { return Ok(None) };
    let Answer::Last(Some(slice)) = client.call(*home, Query::Last(info.tag)).await? else {
        return Err(Failure::Unknown);
    };
    let (progress, _) = tagline_log::format::take(&slice.data).or(Err(Failure::Unknown))?;
    Ok(Some((slice.mark, progress)))
}

fn group<T>(items: impl Iterator<Item = (ShardId, T)>) -> BTreeMap<ShardId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.for_each(|(shard, item)| groups.entry(shard).or_default().push(item));
    groups
}
