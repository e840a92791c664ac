//! Where an output came from. It shares its position with the marker that committed it, so the
//! marker is the slice with that stamp in a changelog.

use std::time::UNIX_EPOCH;

use serde::Serialize;
use tagline_log::{Client, Failure, Position, Seek, ShardId, SliceMeta, Tag};
use tagline_metadata::{Catalog, Job, Stream};

use super::{InspectError, as_text, replay};
use crate::plan::PlannedJob;
use crate::replay::{FROM, UNTIL};
use crate::task::{OffsetReader, TaskError};

/// The marker that committed an output.
#[derive(Clone, Debug, Serialize)]
pub struct Explanation {
    /// Its position, which is also the output's.
    #[serde(serialize_with = "as_text")]
    pub position: Position,
    /// When it was logged, in milliseconds since the Unix epoch.
    pub logged_ms: u64,
    /// The job.
    pub job: String,
    /// The task.
    pub task: String,
    /// The instance of that task.
    pub instance: u64,
    /// The first offset that it wrote in the output's partition, and the one after its last.
    pub output: [u64; 2],
    /// What the task read between its commit before and this one.
    pub inputs: Vec<InputRange>,
    /// False if the task's earlier markers are trimmed so close that inputs may be missing.
    pub complete: bool,
}

/// Consecutive records of one input.
#[derive(Clone, Debug, Serialize)]
pub struct InputRange {
    /// A stream's name, or for a shuffle, its number and the stage that sends it.
    pub input: String,
    /// The stream's partition, if it is one.
    pub partition: Option<u32>,
    /// The shard that stores them. A shuffle has offsets of its own on each.
    pub shard: ShardId,
    /// The first offset, unless the marker that knew it has been trimmed, or this is the task's first
    /// reading of a partition whose beginning has been, or a replay has passed over that record.
    pub from: Option<u64>,
    /// The offset after the last.
    pub to: u64,
}

/// Finds the marker that committed a record of a job's output.
pub async fn explain(
    client: &Client,
    catalog: &Catalog,
    stream: &str,
    partition: u32,
    offset: u64,
) -> Result<Explanation, InspectError> {
    let unknown = InspectError::Unknown;
    let found = catalog.stream(stream).ok_or(unknown(format!("there is no stream {stream}")))?;
    let tag = found.tag(partition);
    let tag = tag.ok_or(unknown(format!("{stream} has no partition {partition}")))?;
    let job = found.owner.and_then(|job| catalog.jobs.get(&job));
    let job = job.ok_or(unknown(format!("no job writes {stream}, so it has no markers")))?;
    if job.plan.connector.is_some() {
        return Err(unknown(format!(
            "{stream} has a sink's rejects, and each names its own origin"
        )));
    }
    let mark = client.seek(tag.anchor(), tag, Seek::Offset(offset)).await?;
    let mark = mark.filter(|mark| mark.offset <= offset).ok_or(unknown(format!(
        "{stream} partition {partition} has no offset {offset}; \
         `tagline stream describe {stream}` shows what is kept"
    )))?;
    let mut homes = client.trace(&[tag]).await?.into_iter().flatten();
    let home = homes.find(|(_, info)| info.last.is_some_and(|it| it.end_offset() > offset));
    let position = Position { stamp: mark.stamp, shard: home.ok_or(Failure::Unknown)?.0 };

    let planned = PlannedJob::new(job.clone())?;
    let writers = writers(&planned, found, partition);
    let name = |index: u32| job.plan.tasks[index as usize].name.clone();
    for &index in &writers {
        let changelog = planned.changelog(index);
        let marker = client.seek(position.shard, changelog, Seek::Stamp(mark.stamp)).await?;
        if marker.is_some_and(|marker| marker.stamp == mark.stamp) {
            let explanation = retrace(client, &planned, index, mark, position).await?;
            let mut explanation =
                explanation.ok_or(InspectError::NotRetained { position, task: name(index) })?;
            doubt_beginnings(client, job, &mut explanation.inputs).await?;
            cut_ends(client, job, &mut explanation.inputs).await?;
            return Ok(explanation);
        }
    }
    let task = Vec::from_iter(writers.into_iter().map(name)).join(" or ");
    Err(InspectError::NotRetained { position, task })
}

/// A task begins at the oldest record that is retained, and no marker says which that was. So it is
/// known to have begun at zero only while nothing has been deleted. Nor does a marker say where a
/// replay stopped passing over the records from before its period.
async fn doubt_beginnings(
    client: &Client,
    job: &Job,
    inputs: &mut [InputRange],
) -> Result<(), Failure> {
    for input in inputs.iter_mut().filter(|it| it.from == Some(0)) {
        let Some(tag) = input.partition.and_then(|it| job.tag(&input.input, it)) else { continue };
        let first = client.seek(tag.anchor(), tag, Seek::Offset(0)).await?;
        input.from = first.filter(|mark| mark.bytes_before == 0).map(|mark| mark.offset);
    }
    let Some(start_ms) = replay_time_ms(job, FROM) else { return Ok(()) };
    for input in inputs {
        let tag = input.partition.and_then(|it| job.tag(&input.input, it));
        let Some((tag, from)) = tag.zip(input.from) else { continue };
        let first = client.seek(tag.anchor(), tag, Seek::Offset(from)).await?;
        if first.is_some_and(|mark| mark.logged_ms < start_ms) {
            input.from = None;
        }
    }
    Ok(())
}

/// A marker counts the records that a replay passed over after its period as read. This leaves them out.
async fn cut_ends(client: &Client, job: &Job, inputs: &mut Vec<InputRange>) -> Result<(), Failure> {
    let Some(end_ms) = replay_time_ms(job, UNTIL) else { return Ok(()) };
    for input in inputs.iter_mut() {
        let Some(tag) = input.partition.and_then(|it| job.tag(&input.input, it)) else { continue };
        // The log has no index of the times at which it logged records, so this is a binary search.
        let mut unknown = input.from.unwrap_or(0)..input.to;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            match client.seek(tag.anchor(), tag, Seek::Offset(middle)).await? {
                Some(mark) if mark.logged_ms >= end_ms => {
                    // If the record is gone, this is a later one.
                    (input.to, unknown.end) = (input.to.min(mark.offset), middle.min(mark.offset));
                }
                _ => unknown.start = middle + 1,
            }
        }
    }
    inputs.retain(|it| it.partition.is_none() || it.to > it.from.unwrap_or(0));
    Ok(())
}

/// One end of a replay's period, by the name of its parameter.
fn replay_time_ms(job: &Job, name: &str) -> Option<u64> {
    let time = humantime::parse_rfc3339_weak(job.plan.release.fixed.get(name)?).ok()?;
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

/// The tasks that may write a partition. If an input is wider than the stream, several may.
fn writers(planned: &PlannedJob, stream: &Stream, partition: u32) -> Vec<u32> {
    let leads_there = |own: &u32| own % stream.partitions() == partition;
    let stages = planned.layout.stages.iter().zip(&planned.layout.outline.stages);
    let writing = stages.filter(|(_, outline)| outline.writes.contains(&stream.name));
    let tasks = writing.flat_map(|(stage, _)| {
        let owners = (0..stage.tasks).filter(|&it| stage.partitions_of(it).iter().any(leads_there));
        owners.map(|task| stage.first_task + task)
    });
    tasks.collect()
}

/// Gives nothing if the marker's commit is not retained, or not all of it.
async fn retrace(
    client: &Client,
    planned: &PlannedJob,
    index: u32,
    mark: SliceMeta,
    position: Position,
) -> Result<Option<Explanation>, TaskError> {
    let changelog = planned.changelog(index);
    let begin = || Ok((OffsetReader::new(changelog), None));
    let follow = replay(client, changelog, mark.stamp, begin, |(trail, marker), slice| {
        match slice.mark.stamp == mark.stamp {
            true => *marker = Some(slice.clone()),
            false => trail.pass(slice)?,
        }
        Ok::<_, TaskError>(())
    });
    let commit = match follow.await {
        Err(error @ TaskError::Read(_)) => return Err(error),
        followed => followed.ok().and_then(|(trail, marker)| trail.finish(&marker?).ok()),
    };
    let Some((instance, stride)) = commit else { return Ok(None) };
    let range = |((tag, shard), from, to)| {
        let (input, partition) = name_input(planned, tag);
        InputRange { input, partition, shard, from, to }
    };
    Ok(Some(Explanation {
        position,
        logged_ms: mark.logged_ms,
        job: planned.job.plan.name.clone(),
        task: planned.job.plan.tasks[index as usize].name.clone(),
        instance,
        output: [mark.offset, mark.end_offset()],
        inputs: stride.moves.into_iter().map(range).collect(),
        complete: stride.is_whole,
    }))
}

fn name_input(planned: &PlannedJob, tag: Tag) -> (String, Option<u32>) {
    let (Job { plan, stream_spaces, .. }, outline) = (&*planned.job, &planned.layout.outline);
    if let Some(at) = stream_spaces.iter().position(|&space| space == tag.space()) {
        return (plan.streams[at].name.clone(), Some(tag.index()));
    }
    if Some(tag) == planned.job.returned_rejects() {
        return ("rejects of later stages".into(), None);
    } else if tag.space() == planned.job.first_space && tag.is_shared() {
        let is_events = tag.index() < planned.layout.stages[0].tasks;
        return (
            if is_events { "forwarded events" } else { "progress of forwarding" }.into(),
            None,
        );
    }
    let names = outline.shuffles.iter().enumerate().find_map(|(shuffle, &(from, to))| {
        let name = format!("shuffle {shuffle} from {}", outline.stages[from].name);
        let is_events = tag.space() == planned.events(shuffle, to, 0).space();
        let is_watermarks = tag == planned.watermarks(shuffle, to);
        is_watermarks.then(|| format!("watermarks of {name}")).or(is_events.then_some(name))
    });
    (names.unwrap_or_else(|| format!("tag {tag}")), None)
}
