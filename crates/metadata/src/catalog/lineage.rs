//! What a job has from before a rescale, and a rescale that is under way.
//!
//! A rescale replaces all of a job's tasks by a new *generation*. That is a [`Job`] with an id and spaces of its
//! own, which takes the name. The old generation stays listed beside it until it has handed everything over,
//! and is then deleted like any job, but for the spaces that its successor still needs.
//!
//! A *replacement* goes the same way, to a generation that has other code, stages or streams.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, ShardId, Stamp, Tag};

use crate::{Catalog, CodeVersion, Job, JobId, Plan};

/// All that rescales have added to a job. It is empty until the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The first space of its first generation, which still has its ticks.
    pub clock_space: Option<u32>,
    /// The changelogs and archives of deleted generations that still have some of its state.
    pub changelogs: BTreeSet<Tag>,
    /// For each of those that was ever moved, all the shards that it has been on.
    #[serde(with = "FieldSince::<22>")]
    pub homes: BTreeMap<Tag, Vec<ShardId>>,
    /// The anchor of its [returned rejects](Job::returned_rejects), once a replacement has given it another plan.
    #[serde(with = "FieldSince::<22>")]
    pub rejects_anchor: Option<ShardId>,
    /// The spaces of the streams that it read until a replacement.
    #[serde(with = "FieldSince::<23>")]
    pub former_inputs: BTreeSet<u32>,
    /// See [`ReplacementPlan::lax_states`](crate::ReplacementPlan::lax_states).
    #[serde(with = "FieldSince::<23>")]
    pub lax_states: BTreeSet<String>,
    /// The [revision](Job::revision) with which it last began to read its inputs again.
    #[serde(with = "FieldSince::<23>")]
    pub reprocessed_at: Option<u32>,
    /// While one is under way, both generations have the same.
    pub rescale: Option<Rescale>,
}

/// A rescale that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rescale {
    /// The old generation.
    pub from: Generation,
    /// The new one.
    pub to: JobId,
    /// All tasks of both, in the order in which they change over.
    pub groups: Vec<HandoverGroup>,
    /// How many of those have been told to.
    pub started: usize,
    /// Whether all new tasks have taken over. They may still be reading what the old ones sent.
    pub is_handed_over: bool,
    /// Whether its tasks pass on the watermarks of partitions, and how keys were placed. It is false only for a
    /// rescale that began before release 0.5.0.
    #[serde(with = "FieldSince::<21>")]
    pub hands_over_time: bool,
    /// Whether inputs gain partitions, and the controller works out where their watermarks start.
    #[serde(with = "FieldSince::<22>")]
    pub gathers_watermarks: bool,
    /// That is the least of what the old tasks have reported, once all that read inputs have closed.
    #[serde(with = "FieldSince::<22>")]
    pub least_watermarks: Option<InputWatermarks>,
    /// Set if the new generation is a changed job, and not the same one with other tasks.
    #[serde(with = "FieldSince::<22>")]
    pub replaced: Option<ReplacedJob>,
    /// The greatest [`HandoverReport::last_event`], once all old tasks have reported one.
    #[serde(with = "FieldSince::<23>")]
    pub last_event: Option<Stamp>,
    /// See [`RescalePlan::kept_bytes`](crate::RescalePlan::kept_bytes).
    #[serde(with = "FieldSince::<23>")]
    pub kept_bytes: BTreeMap<ShardId, u64>,
}

/// What else sets the old generation apart, if the job is being replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedJob {
    /// Its [`Job::stream_spaces`].
    pub stream_spaces: Vec<u32>,
    /// Its [`Job::revision`].
    pub revision: u32,
    /// Its [`Job::schema_history`].
    pub schema_history: Vec<u8>,
    /// What the new generation keeps of it. Only the job's program looks into this.
    pub carryover: Vec<u8>,
    /// The [former owner](crate::Stream::former_owner) of each stream that has one, by its space. A new output gets that
    /// back if the replacement is cancelled.
    #[serde(with = "FieldSince::<23>")]
    pub former_owners: BTreeMap<u32, String>,
}

/// The least watermark among some partitions of each input, by its space.
pub type InputWatermarks = BTreeMap<u32, i64>;

/// What sets a job's earlier generation apart from the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Its [`Job::id`].
    pub id: JobId,
    /// Its [`Job::first_space`].
    pub first_space: u32,
    /// Its [`Job::plan`].
    pub plan: Plan,
}

/// Old tasks that close at the same time, because some new task waits for all of its parents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverGroup {
    /// The last stage that it has tasks of. It waits until the groups of later stages are done.
    pub stage: usize,
    /// The indexes of the old tasks.
    pub parents: Vec<u32>,
    /// The indexes of the new ones.
    pub children: Vec<u32>,
    /// Whether its parents in the job's last stage first take all that their senders have sent.
    pub drains: bool,
}

/// How far a task of a new generation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HandoverStep {
    /// It is reading its parents' state.
    Copying,
    /// It has caught up with them, and waits for them to close.
    Ready,
    /// It has taken over, and also reads what the old tasks sent each other.
    Draining,
    /// It has had all of that.
    Settled,
}

/// What a task of a job that has been rescaled says of that. It says only what the log has saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandoverReport {
    /// How far it has come.
    pub step: HandoverStep,
    /// The changelogs and archives of earlier tasks that still have some of its state.
    pub changelogs: BTreeSet<Tag>,
    /// Those of its partitions, once it has closed in a rescale that [gathers them](Rescale::gathers_watermarks).
    #[serde(with = "FieldSince::<22>")]
    pub watermarks: Option<InputWatermarks>,
    /// The stamp of the last input record that it has taken, once it takes no others but those of tables. Only the old
    /// tasks of a replacement report it, and only if events must be finished that wait for a table.
    #[serde(with = "FieldSince::<23>")]
    pub last_event: Option<Stamp>,
}

impl HandoverReport {
    /// One that says nothing but the step.
    pub fn at(step: HandoverStep) -> Self {
        Self { step, changelogs: BTreeSet::new(), watermarks: None, last_event: None }
    }
}

impl Job {
    /// Whether it is the old generation of a rescale.
    pub fn is_outgoing(&self) -> bool {
        self.lineage.rescale.as_ref().is_some_and(|rescale| rescale.from.id == self.id)
    }

    /// The old generation, if this is the new one of a rescale.
    pub fn predecessor(&self) -> Option<Self> {
        let rescale = self.lineage.rescale.as_ref().filter(|rescale| rescale.to == self.id)?;
        let Generation { id, first_space, plan } = rescale.from.clone();
        let clock_space = self.lineage.clock_space.filter(|&space| space != first_space);
        let rejects_anchor = self.lineage.rejects_anchor;
        let lineage = Lineage { clock_space, rejects_anchor, ..Lineage::default() };
        let old = Self { id, first_space, plan, lineage, ..self.clone() };
        Some(match rescale.replaced.clone() {
            Some(ReplacedJob { stream_spaces, revision, schema_history, .. }) => {
                Self { stream_spaces, revision, schema_history, ..old }
            }
            None => old,
        })
    }

    /// The replacement of which it is either generation, if one is under way.
    pub fn replacement(&self) -> Option<&ReplacedJob> {
        self.lineage.rescale.as_ref()?.replaced.as_ref()
    }

    /// Whether its last change was a replacement that read its inputs again.
    pub fn has_reprocessed(&self) -> bool {
        self.lineage.reprocessed_at == Some(self.revision)
    }

    /// The code that a worker needs for its tasks. Those that replace a job read its state with its own code.
    pub fn needed_codes(&self) -> impl Iterator<Item = &CodeVersion> {
        let rescale = self.lineage.rescale.iter().filter(|it| !it.is_handed_over);
        let replaced = rescale.filter(|it| it.replaced.is_some());
        replaced.map(|it| &it.from.plan.release.code).chain([&self.plan.release.code])
    }

    /// The group of its task with this index, once that has been told to change over.
    pub fn started_group(&self, index: u32) -> Option<&HandoverGroup> {
        let Rescale { groups, started, .. } = self.lineage.rescale.as_ref()?;
        groups.iter().take(*started).find(|group| match self.is_outgoing() {
            true => group.parents.contains(&index),
            false => group.children.contains(&index),
        })
    }

    /// Whether its task with this index is surely the one that should be processing its input.
    pub fn is_on_duty(&self, index: u32) -> bool {
        match self.is_outgoing() {
            true => self.started_group(index).is_none(),
            false => self.lineage.rescale.as_ref().is_none_or(|rescale| rescale.is_handed_over),
        }
    }

    /// Its own spaces, and those that it keeps of earlier generations.
    pub fn live_spaces(&self) -> impl Iterator<Item = Range<u32>> {
        let Lineage { clock_space, changelogs, .. } = &self.lineage;
        let kept = changelogs.iter().map(|tag| tag.space()).chain(*clock_space);
        kept.map(|space| space..space + 1).chain([self.spaces()])
    }
}

impl Catalog {
    /// Whether a tag is of a deleted generation, and lives on only because something else in its space is needed.
    pub fn is_abandoned(&self, tag: Tag) -> bool {
        let is_in = |spaces: Range<u32>| spaces.contains(&tag.space());
        let is_kept_by =
            |job: &Job| job.lineage.clock_space.is_some() && job.live_spaces().any(is_in);
        let is_needed_by = |job: &Job| {
            is_in(job.spaces())
                || job.lineage.changelogs.contains(&tag)
                || job.returned_rejects() == Some(tag)
        };
        !tag.is_ticks()
            && self.stream_in(tag.space()).is_none()
            && !self.jobs.values().any(|job| is_needed_by(job))
            && self.jobs.values().any(|job| is_kept_by(job))
    }
}
