//! Correcting what tasks say of their lag by what the log has, and pointing out jobs that are stuck.

use std::collections::BTreeSet;
use std::time::Duration;

use tagline_log::{Client, Refusal};

use super::{JobStatus, Status, TaskStatus};
use crate::lag::{Lag, measure, quiet_tasks};
use crate::{Catalog, TaskId};

/// A task that has saved a marker within this time, and has not failed, is believed. So a busy and
/// healthy job costs one round of questions, however many inputs it has.
const BELIEVED_FOR: Duration = Duration::from_secs(2);
/// A task is stalled once input has waited this long without a commit.
const STALLED_AFTER: Duration = Duration::from_secs(5);

impl Status {
    /// Puts the log's figures in place of those of each task that is not evidently committing.
    pub(super) async fn judge_by_log(&mut self, client: &Client, catalog: &Catalog) {
        let rows = self.tasks.iter().map(|row| (row.id, row));
        let failed = rows.filter(|(_, row)| row.report.error.is_some()).map(|(task, _)| task);
        let leaders = self.shards.iter().filter(|shard| shard.leader.is_some());
        let led = BTreeSet::from_iter(leaders.map(|shard| shard.id));
        let is_on_duty = |task: &TaskId| catalog.jobs[&task.job].is_on_duty(task.index);
        let has_leader = |task: &TaskId| {
            led.contains(&catalog.home(catalog.jobs[&task.job].changelog(task.index)))
        };
        let tasks = catalog.jobs.values().flat_map(|job| job.tasks()).map(|(task, _)| task);
        let tasks = Vec::from_iter(tasks.filter(has_leader).filter(is_on_duty));
        let quiet = quiet_tasks(client, catalog, &tasks, BELIEVED_FOR).await;
        if quiet.values().any(|it| *it == Err(Refusal::Forbidden.into())) {
            self.warnings.push(
                "this user cannot tell whether a job is stalled, and is shown only the lag that its \
                 tasks report: that takes the right to read every stream"
                    .into(),
            );
            return;
        }
        let idle = quiet.iter().filter(|(_, it)| **it == Ok(true)).map(|(&task, _)| task);
        let doubted = BTreeSet::from_iter(failed.filter(has_leader).filter(is_on_duty).chain(idle));
        let lags = measure(client, catalog, &Vec::from_iter(doubted.iter().copied())).await;
        let is_confirmed = |task: &TaskId| {
            lags.contains_key(task)
                || quiet.get(task) == Some(&Ok(false)) && !doubted.contains(task)
        };

        for row in &mut self.tasks {
            lags.get(&row.id).into_iter().for_each(|lag| row.take_lag(lag));
        }
        for (row, job) in self.jobs.iter_mut().zip(catalog.jobs.values()) {
            let tasks = Vec::from_iter(self.tasks.iter().filter(|task| task.id.job == job.id));
            let of_stopped = job.tasks().filter(|_| !job.running).filter_map(|it| lags.get(&it.0));
            let each = tasks.iter().map(|task| task.report.lag);
            row.lag = each.chain(of_stopped.map(|lag| lag.records)).fold(0, u64::saturating_add);
            row.tasks_stalled = tasks.iter().filter(|task| task.stalled).count();
            row.tasks_unconfirmed = job.tasks().filter(|it| !is_confirmed(&it.0)).count();
            row.waiting_ms = tasks.iter().map(|task| task.waiting_ms).max().unwrap_or(0);
            let worst =
                tasks.into_iter().filter(|task| task.stalled).max_by_key(|it| it.waiting_ms);
            self.warnings.extend(worst.map(|task| warning(row, task)));
        }
    }
}

impl TaskStatus {
    fn take_lag(&mut self, lag: &Lag) {
        self.report.lag = lag.records;
        self.waiting_ms = lag.waiting.as_millis() as u64;
        self.stalled = lag.waiting >= STALLED_AFTER;
    }
}

fn warning(job: &JobStatus, worst: &TaskStatus) -> String {
    let JobStatus { name, tasks, tasks_stalled, .. } = job;
    let (task, seconds, records) = (&worst.name, worst.waiting_ms / 1000, worst.report.lag);
    let phase = format!("{:?}", worst.report.phase).to_lowercase();
    let cause = match (worst.worker, &worst.report.error) {
        (None, _) => "It has no worker".into(),
        (Some(_), Some(_)) => format!("It keeps failing; `tagline job show {name}` has the error"),
        (Some(_), None) if let Some(schema) = &worst.report.awaited_schema => {
            format!("It waits for {schema}")
        }
        (Some(worker), None) if worst.report.hang.is_some_and(|hang| hang.is_culprit) => format!(
            "The job's code does not return, on worker {worker}. It is tried again ever less \
             often; to end that, mend the code and upgrade the job"
        ),
        (Some(worker), None) => {
            format!("It is {phase} on worker {worker}; if this lasts, restart that worker")
        }
    };
    format!(
        "job {name} is stalled in {tasks_stalled} of its {tasks} tasks: {task} has committed \
         nothing for {seconds} s of waiting input, and is {records} records behind. {cause}"
    )
}
