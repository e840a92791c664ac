//! Running the tasks of connectors, each on a thread of its own.
//!
//! A connector waits for another system, so it shares no thread with the tasks of jobs. The worker
//! knows it only as a function, so a program without connectors builds none of their clients.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tagline_log::Contact;
use tagline_metadata::{AssignedTask, AssignedTasks, CodeVersion, Job, Phase, TaskId, TaskReport};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use super::http::TaskMetrics;
use super::serve::Reports;
use super::watchdog::runtime;

const REPORT_PERIOD: Duration = Duration::from_millis(200);
const PAUSE_AFTER_PANIC: Duration = Duration::from_secs(5);

/// A kind of job whose tasks copy a stream to another system.
#[derive(Clone, Debug)]
pub struct Connector {
    /// What a worker that has it declares.
    pub code: CodeVersion,
    /// Runs one task, until the future is dropped.
    pub run: fn(ConnectorTask) -> LocalBoxFuture<'static, Infallible>,
}

/// All that a [`Connector`] is given to run one task.
#[derive(Clone)]
pub struct ConnectorTask {
    /// The way to the log.
    pub cluster: Contact,
    /// The task's job.
    pub job: Arc<Job>,
    /// The task.
    pub id: TaskId,
    /// See [`Assignment::claim`](tagline_metadata::Assignment::claim).
    pub claim: u64,
    /// The format that the cluster uses. A log client that only reads may not hear when it is raised.
    pub format: watch::Receiver<u32>,
    /// What the controller is told of it.
    pub report: watch::Sender<TaskReport>,
}

pub(crate) struct ConnectorThreads {
    connectors: Vec<Connector>,
    cluster: Contact,
    reports: Reports,
    task_metrics: TaskMetrics,
    format: watch::Sender<u32>,
    threads: BTreeMap<TaskId, Thread>,
}

struct Thread {
    assigned: AssignedTask,
    job: Arc<Job>,
    /// The thread ends when this is dropped.
    _stop: oneshot::Sender<()>,
}

impl ConnectorThreads {
    pub fn new(
        connectors: Vec<Connector>,
        cluster: Contact,
        reports: Reports,
        task_metrics: TaskMetrics,
    ) -> Self {
        Self {
            connectors,
            cluster,
            reports,
            task_metrics,
            format: watch::Sender::new(0),
            threads: BTreeMap::new(),
        }
    }

    /// Takes the connectors' tasks out of `all`, and runs those and no others.
    pub fn take_own(&mut self, all: &mut AssignedTasks) -> io::Result<()> {
        self.format.send_replace(all.format);
        let mut earlier = std::mem::take(&mut self.threads);
        for (&id, &assigned) in &all.tasks {
            let job = &all.jobs[&id.job];
            let connector = self.connectors.iter().find(|it| it.code == job.plan.release.code);
            let Some(connector) = connector else { continue };
            let thread = match earlier.remove(&id) {
                Some(it) if it.assigned == assigned && it.job.has_tasks_of(job) => it,
                _ => self.spawn(connector, id, assigned, job.clone())?,
            };
            self.threads.insert(id, thread);
        }
        all.tasks.retain(|id, _| !self.threads.contains_key(id));
        Ok(())
    }

    fn spawn(
        &self,
        &Connector { run, .. }: &Connector,
        id: TaskId,
        assigned: AssignedTask,
        job: Arc<Job>,
    ) -> io::Result<Thread> {
        let (stop, stopped) = oneshot::channel();
        let thread = Thread { assigned, job: job.clone(), _stop: stop };
        let (cluster, reports, runtime) = (self.cluster.clone(), self.reports.clone(), runtime()?);
        let (report, latest) =
            watch::channel(TaskReport { revision: job.revision, ..TaskReport::default() });
        let (format, task_metrics) = (self.format.subscribe(), self.task_metrics.clone());
        let work = async move || match assigned {
            AssignedTask::Run { claim } => {
                outlive_panics(run, ConnectorTask { cluster, job, id, claim, format, report }).await
            }
            // There is no state to follow, so it can take over at any time.
            AssignedTask::Standby => {
                report.send_modify(|it| it.phase = Phase::Following);
                std::future::pending().await
            }
        };
        let forward_reports = async move {
            while let Ok(permit) = reports.reserve().await {
                let report = latest.borrow().clone();
                task_metrics.post(id, &report);
                permit.send((id, report));
                sleep(REPORT_PERIOD).await;
            }
        };
        std::thread::Builder::new().name("connector".into()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    _ = stopped => {}
                    _ = work() => {}
                    () = forward_reports => {}
                }
            });
        })?;
        Ok(thread)
    }
}

async fn outlive_panics(
    run: fn(ConnectorTask) -> LocalBoxFuture<'static, Infallible>,
    task: ConnectorTask,
) -> Infallible {
    loop {
        let Err(_) = AssertUnwindSafe(run(task.clone())).catch_unwind().await;
        let error = Some("it panicked; the worker's log says where".into());
        task.report.send_modify(|it| (it.phase, it.error) = (Phase::Failed, error));
        sleep(PAUSE_AFTER_PANIC).await;
    }
}
