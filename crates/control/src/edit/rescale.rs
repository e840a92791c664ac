//! The rules for starting a rescale. The job's library works out the new tasks, and the catalog only
//! checks that they can take over from the ones that it has now.

use serde::{Deserialize, Serialize};
use tagline_log::Tag;

use super::Rejection;
use crate::{Ancestry, Catalog, Change, Handoff, Job, JobId, Plan, Rescale, Stream, TaskPlan};

/// A job's next generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RescalePlan {
    /// The generation that it was worked out from. If the job has another by now, it is refused.
    pub from: JobId,
    /// Its [tasks](Plan::tasks). Each is at home where its parents are now.
    pub tasks: Vec<TaskPlan>,
    /// Its [layout](Plan::layout).
    pub layout: Vec<u8>,
    /// See [`Rescale::handoffs`].
    pub handoffs: Vec<Handoff>,
}

impl Catalog {
    pub(super) fn rescale_job(
        &self,
        name: &str,
        next: &RescalePlan,
    ) -> Result<Vec<Change>, Rejection> {
        let (old, RescalePlan { from, tasks, layout, handoffs }) =
            (self.known_job(name)?, next.clone());
        let plan = Plan { tasks, layout, ..old.plan.clone() };
        let (id, first_space) = (self.next_job(), self.next_space());
        if from != old.id {
            return Err(Rejection::Outdated(name.into()));
        } else if old.ancestry.rescale.is_some() {
            return Err(Rejection::InvalidRescale(format!(
                "it is still being rescaled to {} tasks; wait until `tagline job show {name}` \
                 shows that this is over",
                old.plan.tasks.len()
            )));
        } else if first_space > Tag::MAX_SPACE - plan.spaces {
            return Err(Rejection::Full);
        }
        self.check_plan(&plan).map_err(|rejection| match rejection {
            Rejection::InvalidPlan(reason) => Rejection::InvalidRescale(reason),
            other => other,
        })?;
        self.check_handoffs(&old, &plan, &handoffs)?;

        let outputs = self.streams.values().filter(|stream| stream.owner == Some(from));
        let outputs = outputs.map(|it| Stream { owner: Some(id), ..Stream::clone(it) }.into());
        let ancestry = Ancestry {
            origin: old.ancestry.origin,
            rescale: Some(Rescale { from, handoffs }),
            inherited: [&old.ancestry.inherited[..], &[old.first_space]].concat(),
        };
        Ok(outputs.chain([Job { id, plan, first_space, ancestry, ..old }.into()]).collect())
    }

    /// A child writes its parents' outputs, and shuffles in their order, only if it is on their shard.
    fn check_handoffs(
        &self,
        old: &Job,
        plan: &Plan,
        handoffs: &[Handoff],
    ) -> Result<(), Rejection> {
        let covers = |tasks: usize, side: fn(&Handoff) -> &Vec<u32>| {
            let mut indexes = Vec::from_iter(handoffs.iter().flat_map(side).copied());
            indexes.sort_unstable();
            indexes.into_iter().eq(0..tasks as u32)
                && handoffs.iter().all(|it| !side(it).is_empty())
        };
        if !covers(old.plan.tasks.len(), |handoff| &handoff.parents)
            || !covers(plan.tasks.len(), |handoff| &handoff.children)
        {
            return Err(Rejection::InvalidRescale(
                "its handoffs do not cover each task once".into(),
            ));
        }
        for Handoff { parents, children, .. } in handoffs {
            let home = plan.tasks[children[0] as usize].home;
            let mut changelogs = parents.iter().map(|&parent| old.changelog(parent));
            if changelogs.any(|tag| self.home(tag) != home || self.is_moving(tag))
                || children.iter().any(|&child| plan.tasks[child as usize].home != home)
            {
                return Err(Rejection::Outdated(plan.name.clone()));
            }
        }
        Ok(())
    }
}
