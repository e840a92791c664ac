//! Planning the tasks of a job that replaces another.
//!
//! Its outputs stay where they are, and decide first. Beyond that, a stage is made like its *model*, the old stage
//! whose state it gets, so that each task can take one old task's stores whole.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::ShardId;
use tagline_metadata::{Access, Catalog, Plan};

use super::layout::PlannedJob;
use super::planner::{Planner, deal};
use super::{JobSpec, Seats};
use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::Graph;

impl Definition {
    /// The plan for a job that is built as `graph`, and replaces `old`. `models` has the old stage for some new ones.
    pub(crate) fn plan_replacement(
        &self,
        spec: &JobSpec,
        graph: &Graph,
        (old, models): (&PlannedJob, &BTreeMap<usize, usize>),
        catalog: &Catalog,
    ) -> Result<Plan, PlanError> {
        // No job has the empty name, so streams are taken to be where they are now.
        let mut planner = Planner::new(graph, catalog, "")?;
        let (stages, old_tasks) = (&old.layout.stages, old.job.plan.tasks.len() as u32);
        let outputs = || old.job.plan.streams.iter().filter(|it| it.access == Access::Write);
        planner.inherited = outputs().map(|it| it.name.clone()).collect();
        let (output, last) = (outputs().next(), stages.len() - 1);
        let partitions = output.map_or(stages[last].partitions(), |it| it.homes.len() as u32);
        if spec.partitions.is_some_and(|it| it != partitions) {
            return super::unfit(format!("its outputs keep their {partitions} partitions"));
        }
        planner.check_partitions(partitions)?;
        let model = |stage: usize| models.get(&stage).copied().unwrap_or(stage.min(last));
        let old_homes = |stage: usize| {
            let home = |&task: &u32| catalog.home(old.changelog(stages[stage].first_task + task));
            Vec::from_iter(stages[stage].owners.iter().take(partitions as usize).map(home))
        };

        let keeps_size = old_tasks == 1 || graph.stages() == stages.len();
        let tasks = spec.tasks.filter(|&it| it != old_tasks || !keeps_size);
        let is_lone = tasks.unwrap_or(old_tasks) == 1;
        let (_, mut counts) = planner.size(Some(partitions), is_lone.then_some(1).or(tasks))?;
        let lanes = planner.widest(Access::Read).unwrap_or(0).max(partitions);
        let is_free = |stage| tasks.is_none() && !is_lone && graph.why_narrow(stage).is_none();
        for stage in (0..counts.len()).filter(|&it| is_free(it)) {
            if stage == 0 {
                counts[0] = stages[0].tasks.min(lanes);
            } else if model(stage) > 0 {
                counts[stage] = stages[model(stage)].tasks;
            }
        }

        let mut order = Vec::from_iter(0..counts.len());
        order.sort_by_key(|&stage| (!planner.is_tied(stage), counts[stage]));
        let mut homes = vec![Vec::new(); counts.len()];
        for stage in order {
            let like = old_homes(model(stage));
            if planner.is_tied(stage) && is_free(stage) {
                homes[stage] = planner.place(stage, u32::MAX, partitions)?;
                counts[stage] = counts[stage].max(shards(&homes[stage]));
            } else if planner.is_tied(stage) || shards(&like) > counts[stage] {
                homes[stage] = planner.place(stage, counts[stage], partitions)?;
            } else {
                planner.place_on(stage, &like);
                homes[stage] = like;
            }
        }
        planner.add_lanes(&mut homes[0]);
        let owners = (0..counts.len()).map(|stage| {
            let (model, homes) = (&stages[model(stage)], &homes[stage]);
            let seats = BTreeSet::from_iter(model.owners.iter().zip(homes));
            let fits = (model.tasks, model.owners.len()) == (counts[stage], homes.len())
                && seats.len() == BTreeSet::from_iter(&model.owners).len();
            if fits { model.owners.clone() } else { deal(homes, counts[stage]) }
        });
        let seats = Seats { partitions, is_lone, owners: owners.collect(), counts, homes };
        self.assemble(spec, (graph, &planner), seats, catalog, |_| false)
    }
}

fn shards(homes: &[ShardId]) -> u32 {
    BTreeSet::from_iter(homes).len() as u32
}

#[cfg(test)]
mod tests {
    use tagline_log::{NodeId, Placement, Topology};
    use tagline_metadata::{Edit, Settings};

    use super::*;
    use crate::api::{Sink, Source};
    use crate::evolution::{Replacement, ReplacementSpec};

    const COPIES: Definition = Definition::new("copies", |job| {
        let (near, far) = job.read(Source::json("numbers")).branch(u32::clone);
        near.write(Sink::json("near"));
        far.key_by(u32::clone).shuffled().write(Sink::json("far"));
    });

    #[test]
    fn one_with_too_few_tasks_for_its_outputs_shards_is_told_how_many_will_do() {
        let shards = (0..=3).map(|it| (ShardId(it), Placement::new(vec![NodeId(1)]))).collect();
        let nodes = [(NodeId(1), String::new())].into();
        let topology = Topology { shards, nodes, version: 1, ..Topology::default() };
        let mut catalog = Catalog::founded("test", &topology, Settings::default());
        let spec = JobSpec { partitions: Some(6), ..JobSpec::default() };
        let plan = COPIES.plan(&spec, &catalog).unwrap();
        let start =
            Edit::StartJob { plan, input_retention: None, keeps_standbys: true, reprocess: false };
        catalog.judge(&start).unwrap().iter().for_each(|change| catalog.apply(change));
        let refusal = |tasks| {
            let spec = ReplacementSpec {
                job: JobSpec { tasks, ..JobSpec::default() },
                reprocesses: false,
            };
            let job = catalog.job("copies").unwrap();
            Replacement::plan(job, &COPIES, &spec, &[COPIES], &catalog)
                .err()
                .map(|it| it.to_string())
        };
        for advice in (1..6).map(|tasks| refusal(Some(tasks)).unwrap()) {
            assert!(
                advice.ends_with("leave the number of tasks out, or give at least 6"),
                "{advice}"
            );
        }
        assert_eq!([None, Some(6)].map(refusal), [None, None]);
    }
}
