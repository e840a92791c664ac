//! Where an output came from. It shares its position with the marker that committed it, so the
//! marker is the slice with that stamp in a changelog.

use std::collections::BTreeSet;

use serde::Serialize;
use tagline_control::{Catalog, Job, Stream};
use tagline_log::{Client, Failure, Mark, Position, Seek, ShardId, Tag};

use super::{InspectError, as_text, replay};
use crate::plan::Wiring;
use crate::task::{Fault, Trail};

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
    /// The first offset, unless the marker that knew it has been trimmed.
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
    let mark = client.seek(tag.anchor(), tag, Seek::Offset(offset)).await?;
    let mark = mark.filter(|mark| mark.offset <= offset).ok_or(unknown(format!(
        "{stream} partition {partition} has no offset {offset}; \
         `tagline stream describe {stream}` shows what is kept"
    )))?;
    let mut homes = client.trace(&[tag]).await?.into_iter().flatten();
    let home = homes.find(|(_, info)| info.end_offset() > offset);
    let position = Position { stamp: mark.stamp, shard: home.ok_or(Failure::Unknown)?.0 };

    let mut suspects = Vec::new();
    for job in [job].into_iter().chain(catalog.predecessor(job)) {
        let wiring = Wiring::new(job.clone())?;
        for index in writers(&wiring, found, partition) {
            let (changelog, task) =
                (job.changelog(index), job.plan.tasks[index as usize].name.clone());
            let marker = client.seek(position.shard, changelog, Seek::Stamp(mark.stamp)).await?;
            if marker.is_some_and(|marker| marker.stamp == mark.stamp) {
                let explanation = retrace(client, &wiring, index, mark, position).await;
                return explanation.ok_or(InspectError::NotRetained { position, task });
            }
            suspects.push(task);
        }
    }
    Err(InspectError::NotRetained { position, task: suspects.join(" or ") })
}

/// The tasks that may write a partition. If an input is wider than the stream, several may.
fn writers(wiring: &Wiring, stream: &Stream, partition: u32) -> Vec<u32> {
    let stages = wiring.current.stages.iter().zip(&wiring.outline.stages);
    let writing = stages.filter(|(_, outline)| outline.writes.contains(&stream.name));
    let tasks = writing.flat_map(|(stage, _)| {
        let owners =
            stage.owners.iter().skip(partition as usize).step_by(stream.partitions() as usize);
        owners.map(|task| stage.first_task + task)
    });
    Vec::from_iter(BTreeSet::from_iter(tasks))
}

/// Gives nothing if the marker's commit is not retained, or not all of it.
async fn retrace(
    client: &Client,
    wiring: &Wiring,
    index: u32,
    mark: Mark,
    position: Position,
) -> Option<Explanation> {
    let changelog = wiring.job.changelog(index);
    let (mut trail, mut marker) = (Trail::new(changelog, wiring.parents().is_some()), None);
    let follow = replay(client, changelog, mark.stamp, |slice| {
        match slice.mark.stamp == mark.stamp {
            true => marker = Some(slice.clone()),
            false => trail.pass(slice)?,
        }
        Ok::<_, Fault>(())
    });
    follow.await.ok()?;
    let (instance, stride) = trail.finish(&marker?).ok()?;
    let range = |((tag, shard), from, to)| {
        let (input, partition) = name_input(wiring, tag);
        InputRange { input, partition, shard, from, to }
    };
    Some(Explanation {
        position,
        logged_ms: mark.logged_ms,
        job: wiring.job.plan.name.clone(),
        task: wiring.job.plan.tasks[index as usize].name.clone(),
        instance,
        output: [mark.offset, mark.end_offset()],
        inputs: stride.moves.into_iter().map(range).collect(),
        complete: stride.is_whole,
    })
}

fn name_input(wiring: &Wiring, tag: Tag) -> (String, Option<u32>) {
    let (Job { plan, stream_spaces, .. }, outline) = (&*wiring.job, &wiring.outline);
    if let Some(at) = stream_spaces.iter().position(|&space| space == tag.space()) {
        return (plan.streams[at].name.clone(), Some(tag.index()));
    }
    let names = outline.shuffles.iter().enumerate().find_map(|(shuffle, &(from, to))| {
        let name = format!("shuffle {shuffle} from {}", outline.stages[from].name);
        let generations = || wiring.parents().into_iter().chain([&wiring.current]);
        let is_events = generations().any(|it| tag.space() == it.events(shuffle, to, 0).space());
        let is_watermarks = generations().any(|it| tag == it.watermarks(shuffle, to));
        is_watermarks.then(|| format!("watermarks of {name}")).or(is_events.then_some(name))
    });
    (names.unwrap_or_else(|| format!("tag {tag}")), None)
}
