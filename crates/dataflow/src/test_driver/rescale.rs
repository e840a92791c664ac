//! Rescaling a rehearsed job, by the same rules as on a cluster.

use std::collections::BTreeMap;
use std::rc::Rc;

use tagline_metadata::Change;

use super::services::supply;
use super::{Reader, Rehearsal};
use crate::error::PlanError;
use crate::plan::{PlannedJob, RescaleSpec};
use crate::task::TaskError;

impl Rehearsal {
    /// Has the job go on with so many tasks, as `tagline job rescale` does. They take over as it runs. Gives
    /// what becomes of each stage, in words.
    pub fn rescale(&mut self, tasks: u32) -> Result<Vec<String>, PlanError> {
        self.rescale_with(&RescaleSpec::tasks(tasks))
    }

    /// The same for a rescale that may also change the partitioner, or the partitions of the inputs.
    pub fn rescale_with(&mut self, spec: &RescaleSpec) -> Result<Vec<String>, PlanError> {
        let job = &self.catalog.jobs[&self.planned.job.id];
        let rescaling = self.definition.rescale(job, spec, &self.catalog)?;
        let Some(edit) = &rescaling.edit else { return Ok(rescaling.stages) };
        let changes = self.catalog.judge(edit).map_err(|it| PlanError::Unfit(it.to_string()))?;
        self.add_generation(&changes);
        Ok(rescaling.stages)
    }

    /// Makes the changes that begin a rescale, and starts the new tasks.
    pub(super) fn add_generation(&mut self, changes: &[Change]) {
        self.change_catalog(changes);
        for index in 0..self.planned.job.plan.tasks.len() as u32 {
            let task = self.follower(&self.planned, index).and_then(|task| self.take_over(task));
            self.tasks.push(task.unwrap_or_else(|fault| panic!("{fault}")));
        }
    }

    /// Whether some tasks from before the last [rescale](Rehearsal::rescale) are still there.
    pub fn is_rescaling(&self) -> bool {
        self.planned.job.lineage.rescale.is_some()
    }

    /// How many partitions one of the job's streams has now.
    pub fn partitions(&self, stream: &str) -> u32 {
        self.catalog.stream(stream).map_or(0, |stream| stream.partitions())
    }

    /// Does what the controller would about a rescale. Says whether there was anything.
    pub(super) fn advance_rescale(&mut self) -> bool {
        let reports =
            self.tasks.iter().filter_map(|it| Some((it.task.id(), it.task.handover_report()?)));
        let reports = BTreeMap::from_iter(reports);
        let changes = self.catalog.advance_rescale(&self.planned.job, |task| reports.get(&task));
        if !changes.is_empty() {
            self.change_catalog(&changes);
        }
        !changes.is_empty()
    }

    fn change_catalog(&mut self, changes: &[Change]) {
        let catalog = &mut self.catalog;
        changes.iter().for_each(|change| catalog.apply(change));
        let job = catalog.job(&self.planned.job.plan.name).expect("it is never removed").clone();
        let planned = PlannedJob::new(job).expect("the layout was written here");
        self.planned = Rc::new(planned.with_old_code(self.replaced.as_slice()));
        self.log
            .retain(|&tag, _| !catalog.is_dead_space(tag.space()) && !catalog.is_abandoned(tag));
        self.tasks.retain(|reader| catalog.jobs.contains_key(&reader.task.id().job));
        for Reader { task, .. } in &mut self.tasks {
            task.follow_rescale(&catalog.jobs[&task.id().job]);
        }
    }

    /// Gives a task that has yet to take over all its parents' markers. It starts again if a trim was faster.
    pub(super) fn catch_up_with_parents(&self, reader: &mut Reader) -> Result<(), TaskError> {
        match self.follow_parents(reader, usize::MAX) {
            Err(TaskError::Lost(_) | TaskError::Diverged { .. }) => {
                let task = self.follower(self.next_wiring(&reader.task), reader.task.id().index)?;
                *reader = self.take_over(task)?;
                self.follow_parents(reader, usize::MAX)
            }
            followed => followed,
        }
    }

    /// Gives a task that has yet to take over up to `most` markers of each of its parents.
    pub(super) fn follow_parents(&self, reader: &mut Reader, most: usize) -> Result<(), TaskError> {
        let task = &mut reader.task;
        let count = task.parents().count();
        let may_start_late =
            Vec::from_iter((0..count).map(|it| task.needs_only_recent_markers_of(it)));
        let mut has_all = count > 0;
        for (parent, may_start_late) in task.parents().zip(may_start_late) {
            let Some(markers) = self.log.get(&parent.changelog()).map(|it| &it.slices) else {
                continue;
            };
            let mut new =
                markers.iter().filter(|it| it.mark.stamp > parent.last_replayed().stamp).count();
            // Only a replay that keeps up can be sure that no trim overtakes it.
            let mut most = most;
            if parent.restored_slices == 0 {
                let last = markers.back().filter(|_| may_start_late);
                let start = last.map(|last| parent.recent_start(last)).transpose()?.flatten();
                (new, most) =
                    (markers.iter().filter(|it| Some(it.mark.stamp) >= start).count(), usize::MAX);
            }
            markers
                .range(markers.len() - new..)
                .take(most)
                .try_for_each(|slice| parent.replay(slice))?;
            parent.fetch_indexes();
            supply(&self.log, parent)?;
            has_all &= new <= most;
        }
        if has_all
            && !std::mem::replace(&mut reader.is_ready, true)
            && !task.note_parents_followed()?
        {
            reader.is_ready = false;
            return self.follow_parents(reader, most);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tagline_metadata::HandoverStep::Settled;

    use crate::api::{Definition, Job, Sink, Source};
    use crate::plan::JobSpec;
    use crate::test_driver::Rehearsal;

    #[test]
    fn a_task_starts_again_if_a_trim_overtakes_it_while_it_copies() {
        let define = |job: &mut Job| {
            let keyed = job.read(Source::<u32>::json("in")).key_by(|_| 0);
            let counts = keyed.scan("n", |(count, ballast): &mut (u32, String), _, out| {
                (*count, *ballast) = (*count + 1, "x".repeat(50_000));
                out.emit(*count);
            });
            counts.write(Sink::json("out"));
        };
        let spec = JobSpec { partitions: Some(1), tasks: Some(2), ..JobSpec::default() };
        let mut job = Rehearsal::with(Definition::new("count", define), &spec).unwrap();
        job.send("in", "", &0);
        job.run();
        job.rescale(3).unwrap();
        let mut slow = job.tasks.pop().unwrap();
        job.follow_parents(&mut slow, usize::MAX).unwrap();
        for _ in 0..1_000 {
            job.send("in", "", &0);
            job.idle(2);
        }
        job.tasks.push(slow);
        job.run();
        assert!(!job.is_rescaling());
        job.send("in", "", &0);
        assert!(job.take::<u32>("out").into_iter().eq(1..=1_002));
    }

    #[test]
    fn a_task_whose_log_has_lost_the_end_of_a_finished_rescale_stops_and_says_why() {
        let define = |job: &mut Job| {
            let numbers = job.read(Source::<u32>::json("in"));
            numbers.key_by(u32::clone).shuffled().write(Sink::json("out"));
        };
        let spec = JobSpec { partitions: Some(2), tasks: Some(3), ..JobSpec::default() };
        let mut job = Rehearsal::with(Definition::new("copy", define), &spec).unwrap();
        (0..20).for_each(|number| job.send("in", &number.to_string(), &number));
        job.rescale(4).unwrap();
        job.run();
        assert!(!job.is_rescaling());
        let (changelog, mut faults) = (job.planned.changelog(3), Vec::new());
        while job.log.get_mut(&changelog).unwrap().slices.pop_back().is_some() {
            let reader = job.follower(&job.planned, 3).and_then(|task| job.take_over(task));
            match reader {
                Ok(reader) => assert_eq!(reader.task.handover_report().unwrap().step, Settled),
                Err(fault) => faults.push(fault.to_string()),
            }
        }
        assert!(faults.len() > 1 && faults.iter().all(|it| it.contains("rescale")), "{faults:?}");
    }
}
