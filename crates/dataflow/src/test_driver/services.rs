//! What a rehearsal's log does for a task, besides giving it input and saving its markers.

use std::collections::BTreeMap;

use tagline_log::{ShardClocks, Tag};
use tagline_schema::{SchemaId, SchemaTexts};
use tagline_state::{Fetch, Time};

use super::{Rehearsal, Tail};
use crate::task::{Task, TaskError, is_archive};

/// Gives a task all that it has asked for of its changelog.
pub(super) fn supply(log: &BTreeMap<Tag, Tail>, task: &mut Task) -> Result<(), TaskError> {
    while let Some(fetch) = task.poll_fetch() {
        answer(log, task, fetch)?;
    }
    Ok(())
}

pub(super) fn answer(
    log: &BTreeMap<Tag, Tail>,
    task: &mut Task,
    fetch: Fetch,
) -> Result<(), TaskError> {
    let slices = &log[&fetch.ancestor.unwrap_or(task.changelog())].slices;
    let start = slices.partition_point(|slice| slice.mark.stamp < fetch.span.from);
    let wanted = slices.range(start..).take_while(|it| it.mark.stamp <= fetch.span.through);
    task.supply(fetch, &Vec::from_iter(wanted.cloned()))
}

pub(super) fn tell_of_schema(registry: &BTreeMap<SchemaId, SchemaTexts>, task: &mut Task) {
    if let Some(id) = task.schemas().wanted() {
        task.schemas().learn(id, registry.get(&id)).expect("a task would wait for good");
    }
}

impl Rehearsal {
    /// Runs the job, but answers fetches only when no task can do anything else. Gives how often that was.
    #[doc(hidden)]
    pub fn run_counting_round_trips(&mut self) -> usize {
        let (mut round_trips, mut is_stalled) = (0, false);
        loop {
            let before = self.stamp;
            if !self.step_answering(is_stalled) {
                return round_trips;
            }
            let mut tasks = self.tasks.iter().map(|reader| &reader.task);
            is_stalled = self.stamp == before
                && tasks.clone().any(Task::is_fetching)
                && tasks.all(|task| task.due().is_none_or(|due| due > self.now));
            round_trips += usize::from(is_stalled);
        }
    }

    /// Puts a schema in the registry, for sources that read [with schemas](crate::Source::with_schemas).
    pub fn register_schema(&mut self, id: SchemaId, schema: SchemaTexts) {
        self.schemas.insert(id, schema);
    }

    /// The schemas with which it writes its outputs, by their subjects.
    pub fn output_schemas(&self) -> BTreeMap<String, SchemaTexts> {
        let schemas = self.tasks[0].task.graph().outputs.iter().flat_map(|it| it.schemas());
        schemas.map(|(schema, subject, _)| (subject, schema.texts.clone())).collect()
    }

    /// Frees the records and shuffled events that the tasks have been given. No crash or rescale may follow.
    #[doc(hidden)]
    pub fn forget_input(&mut self) {
        let mut given = BTreeMap::new();
        for (_, tags, offered) in self.tasks.iter().flat_map(|reader| &reader.feeds) {
            for tag in tags {
                let through = given.entry(tag).or_insert(offered);
                *through = offered.min(through);
            }
        }
        for (tag, through) in given {
            let Some(Tail { slices, .. }) = self.log.get_mut(tag) else { continue };
            // The last stays, because each tick goes on from the one before.
            let count = slices.partition_point(|slice| slice.mark.stamp <= *through);
            slices.drain(..count.saturating_sub(1));
        }
    }

    pub(super) fn clocks(&self) -> ShardClocks {
        let lead_s = Time::from(self.lead.wall_ahead_s()) - Time::from(self.lead.logged_s());
        let wall_ms = self.logged.saturating_add(1000 * lead_s) as u64;
        ShardClocks { wall_ms, last_stamp: self.stamp }
    }
}

pub(super) fn tell_of_clocks(clocks: ShardClocks, task: &mut Task) {
    while let Some(question) = task.clock_question() {
        task.hear_of_clocks(question, Some(clocks));
    }
}

/// Only changelogs and archives are trimmed, so that a crash replays no more than on a cluster.
pub(super) fn trim(log: &mut BTreeMap<Tag, Tail>, task: &mut Task) {
    let Some(pins) = task.sweep() else { return };
    for (_, holder, tag, stamp) in pins.holds {
        let held = log.entry(tag).or_default().holds.entry(holder).or_default();
        *held = stamp.max(*held);
    }
    for (_, tag, stamp) in pins.trims.into_iter().filter(|it| !it.1.is_shared() || is_archive(it.1))
    {
        let Tail { slices, holds, .. } = log.entry(tag).or_default();
        let stamp = holds.values().fold(stamp, |least, &held| least.min(held));
        slices.drain(..slices.partition_point(|slice| slice.mark.stamp <= stamp));
    }
}
