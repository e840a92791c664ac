//! The rules for starting to replace a job by a changed one. From there on it is a [rescale](super::rescale).
//!
//! Only a program that has both versions' code can judge what state goes over. The controller sees to it that
//! this was judged against the job as it still is, and that each output has one writer throughout.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, Tag};

use super::Rejection;
use super::rescale::generations;
use crate::{
    Access, Catalog, Change, CleanupPolicy, Generation, HandoverGroup, Job, JobId, Limit, Plan,
    ReplacedJob, Rescale, Stream,
};

/// The job that is to take the place of the one with its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacementPlan {
    /// The old job's id and revision when this was made. If they have changed, it is refused.
    pub from: (JobId, u32),
    /// The new job's [`Job::plan`].
    pub plan: Plan,
    /// Its [`Job::schema_history`].
    pub schema_history: Vec<u8>,
    /// See [`ReplacedJob::carryover`].
    pub carryover: Vec<u8>,
    /// The outputs that are to be compacted from now on.
    #[serde(with = "FieldSince::<23>")]
    pub compacted: Vec<String>,
    /// The names of the states that may hold events which the new job would leave out before they came there.
    #[serde(with = "FieldSince::<23>")]
    pub lax_states: BTreeSet<String>,
    /// Whether the new job reads all of its inputs again.
    #[serde(with = "FieldSince::<23>")]
    pub reprocesses: bool,
}

impl Catalog {
    pub(super) fn replace_job(&self, next: &ReplacementPlan) -> Result<Vec<Change>, Rejection> {
        let ReplacementPlan {
            from,
            plan,
            schema_history,
            carryover,
            compacted,
            lax_states,
            reprocesses,
        } = next.clone();
        let old = self.known_job(&plan.name)?;
        if from != (old.id, old.revision) {
            return Err(Rejection::Outdated(plan.name));
        }
        self.check_rescalable(&old).map_err(|error| match error {
            Rejection::Unscalable(why) => Rejection::InvalidPlan(why),
            error => error,
        })?;
        self.check_plan(&plan)?;
        self.check_homes(&plan)?;
        let (id, streams) = (self.next_job(), self.streams_of_replacement(&old, &plan)?);
        let first_space = streams.iter().map(|it| it.space + 1).fold(self.next_space(), u32::max);
        if first_space > Tag::MAX_SPACE - plan.spaces {
            return Err(Rejection::Full);
        }
        let marked = streams
            .iter()
            .filter(|_| self.format() >= 23)
            .filter_map(|it| Some((it.space, self.stream(&it.name)?.former_owner.clone()?)));
        let all = |plan: &Plan| (0..plan.tasks.len() as u32).collect();
        let rescale = Rescale {
            from: Generation { id: old.id, first_space: old.first_space, plan: old.plan.clone() },
            to: id,
            groups: vec![HandoverGroup {
                stage: 0,
                parents: all(&old.plan),
                children: all(&plan),
                drains: true,
            }],
            started: 0,
            is_handed_over: false,
            hands_over_time: true,
            gathers_watermarks: false,
            least_watermarks: None,
            last_event: None,
            kept_bytes: Default::default(),
            replaced: Some(ReplacedJob {
                stream_spaces: old.stream_spaces.clone(),
                revision: old.revision,
                schema_history: old.schema_history.clone(),
                carryover,
                former_owners: marked.collect(),
            }),
        };
        let [old, mut new] = generations(old, rescale, first_space, plan);
        new.lineage.lax_states = lax_states;
        new.lineage.reprocessed_at = reprocesses.then_some(old.revision + 1);
        if self.format() >= 23 {
            let used = old.plan.streams.iter().zip(&old.stream_spaces);
            new.lineage
                .former_inputs
                .extend(used.filter(|it| it.0.access == Access::Read).map(|it| it.1));
            new.lineage.former_inputs.retain(|&space| {
                self.stream_in(space).is_some() && streams.iter().all(|it| it.space != space)
            });
        }
        let stream_spaces = streams.iter().map(|it| it.space).collect();
        let new = Job {
            stream_spaces,
            schema_history,
            revision: old.revision + 1,
            previous: None,
            ..new
        };
        self.check_some_worker_has_both(&new)?;
        // An output that only the old job writes stays its own until it is deleted.
        let streams = streams.into_iter().map(|stream| match stream.owner == Some(old.id) {
            true => Stream { owner: Some(id), ..stream },
            false => stream,
        });
        let change = |stream: Stream| match compacted.contains(&stream.name) {
            true => super::streams::limit(stream, &[Limit::CleanupPolicy(CleanupPolicy::Compact)]),
            false => Ok(stream.into()),
        };
        let streams = streams.map(change).collect::<Result<Vec<_>, _>>()?;
        Ok(streams.into_iter().chain([old.into(), new.into()]).collect())
    }

    /// The new job's streams, as they would be if the old one used them.
    fn streams_of_replacement(&self, old: &Job, plan: &Plan) -> Result<Vec<Stream>, Rejection> {
        let (mut streams, mut next_space) = (Vec::new(), self.next_space());
        for used in &plan.streams {
            if old.plan.streams.iter().any(|it| it.name == used.name && it.access != used.access) {
                let role = if used.access == Access::Read { "an output" } else { "an input" };
                let reason = format!("stream {} is {role} of the job that it replaces", used.name);
                return Err(Rejection::InvalidPlan(reason));
            }
            let stream = self.fit_stream(old.id, used, next_space)?;
            next_space = next_space.max(stream.space + 1);
            streams.push(stream);
        }
        Ok(streams)
    }

    fn check_some_worker_has_both(&self, new: &Job) -> Result<(), Rejection> {
        if !new.running || self.workers.values().any(|it| it.can_run(new)) {
            return Ok(());
        }
        let mut codes = Vec::from_iter(new.needed_codes().map(ToString::to_string));
        codes.dedup();
        Err(Rejection::NoWorker(codes.join(" together with ")))
    }
}
