//! A worker's `/metrics`, `/healthz` and `/readyz`, made from the reports that its tasks send
//! anyway.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use parking_lot::Mutex;
use tagline_log::{Contact, Membership, Tag};
use tagline_metadata::{
    AssignedTask, AssignedTasks, InputReport, Latencies, Phase, TaskId, TaskReport,
};
use tagline_monitor::{Challenge, Distribution, Health, HttpServer, Labels, Metrics};
use tagline_security::refer_basic;
use tokio::net::TcpListener;

use super::reachability::Reachability;

/// The worker's duties, and the last report on each. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct TaskMetrics(Arc<Mutex<Notices>>);

#[derive(Clone, Default)]
struct Notices {
    duties: AssignedTasks,
    reports: BTreeMap<TaskId, TaskReport>,
}

struct Row {
    job: String,
    task: String,
    duty: AssignedTask,
    report: TaskReport,
}

impl TaskMetrics {
    pub fn assign(&self, duties: &AssignedTasks) {
        let Notices { duties: known, reports } = &mut *self.0.lock();
        reports.retain(|task, _| duties.tasks.get(task) == known.tasks.get(task));
        known.clone_from(duties);
    }

    pub fn post(&self, task: TaskId, report: &TaskReport) {
        let notices = &mut *self.0.lock();
        if notices.duties.tasks.contains_key(&task) {
            notices.reports.insert(task, report.clone());
        }
    }

    /// Serves on `listener` for ever. A member speaks only TLS, and has the nodes check passwords.
    pub async fn serve(
        self,
        listener: TcpListener,
        cluster: Contact,
        membership: Option<Membership>,
    ) -> std::io::Result<()> {
        let guard = from_fn_with_state(Arc::new((cluster.clone(), membership.clone())), admit);
        let log = Arc::new(Reachability::new(cluster));
        let routes = Router::new()
            .route("/metrics", get(metrics).layer(guard.clone()))
            .route("/metrics/timing", get(async || Metrics::of_timing()).layer(guard))
            .route("/healthz", get(async || Health::default()))
            .route("/readyz", get(move |task_metrics| readiness(task_metrics, log)));
        let site = HttpServer::start(routes.with_state(self))?;
        loop {
            match (listener.accept().await, membership.clone()) {
                (Ok((socket, from)), None) => site.serve(from.ip(), None, async { Ok(socket) }),
                (Ok((socket, from)), Some(member)) => {
                    site.serve(from.ip(), None, async move { Ok(member.accept(socket).await?.0) })
                }
                (Err(_), _) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    fn changelogs(&self) -> Vec<Tag> {
        let duties = &self.0.lock().duties;
        duties.tasks.keys().map(|task| duties.jobs[&task.job].changelog(task.index)).collect()
    }

    fn rows(&self) -> Vec<Row> {
        let Notices { duties, mut reports } = self.0.lock().clone();
        let row = |(id, &duty): (&TaskId, _)| {
            let plan = &duties.jobs[&id.job].plan;
            let (job, task) = (plan.name.clone(), plan.tasks[id.index as usize].name.clone());
            Row { job, task, duty, report: reports.remove(id).unwrap_or_default() }
        };
        duties.tasks.iter().map(row).collect()
    }
}

impl Row {
    fn labels(&self) -> Labels {
        vec![("name", self.job.clone()), ("task", self.task.clone())]
    }

    fn phase(&self) -> String {
        format!("{:?}", self.report.phase).to_lowercase()
    }
}

async fn admit(
    State(cluster): State<Arc<(Contact, Option<Membership>)>>,
    request: Request,
    next: Next,
) -> Result<Response, Challenge> {
    if let (nodes, Some(member)) = &*cluster {
        let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
        refer_basic(nodes, member, header.unwrap_or_default()).await.or(Err(Challenge))?;
    }
    Ok(next.run(request).await)
}

async fn readiness(State(task_metrics): State<TaskMetrics>, log: Arc<Reachability>) -> Health {
    let is_cut_off = !log.can_reach(&task_metrics.changelogs()).await;
    let rows = task_metrics.rows().into_iter();
    let unready = rows.filter(|it| !matches!(it.report.phase, Phase::Running | Phase::Following));
    let problems = unready.map(|it| format!("{} {}: {}", it.job, it.task, it.phase()));
    Health(problems.chain(is_cut_off.then(|| "the log does not answer".into())).collect())
}

async fn metrics(State(task_metrics): State<TaskMetrics>) -> Metrics {
    let (rows, mut page) = (task_metrics.rows(), Metrics::of_this_process());
    let mut phases = BTreeMap::<Labels, f64>::new();
    for row in &rows {
        *phases.entry(vec![("name", row.job.clone()), ("phase", row.phase())]).or_default() += 1.0;
    }
    page.gauge("worker_tasks", "The worker's tasks and standbys in each phase", phases);

    let running = || rows.iter().filter(|row| row.duty != AssignedTask::Standby);
    let each = |of: fn(&TaskReport) -> u64| running().map(move |it| (it.labels(), of(&it.report)));
    let level = |of| each(of).map(|(labels, value)| (labels, value as f64));
    page.counter("task_records", "Records and shuffled events processed", each(|it| it.records));
    page.counter("task_markers", "Markers saved", each(|it| it.markers));
    page.gauge("task_instance", "Rises with each takeover", level(|it| it.instance));
    page.gauge("task_lag_records", "Input left, by the task's own word", level(|it| it.lag));
    page.gauge("task_state_bytes", "Live state, as encoded", level(|it| it.state_bytes));
    page.gauge(
        "task_memory_bytes",
        "Its share of the worker's memory",
        level(|it| it.memory_bytes),
    );
    let watermark = |it: &Row| Some((it.labels(), it.report.watermark_ms? as f64 / 1e3));
    page.gauge("task_watermark_seconds", "Event time", running().filter_map(watermark));
    let inputs = |of: fn(&InputReport) -> u64| {
        running().flat_map(move |row| {
            row.report.inputs.iter().map(move |input| {
                ([row.labels(), vec![("stream", input.stream.clone())]].concat(), of(input))
            })
        })
    };
    page.counter("task_events", "Input records that were events", inputs(|it| it.events));
    page.counter("task_rejects", "Input records that were rejected", inputs(|it| it.rejects.count));
    let late = inputs(|it| it.late_events.count);
    page.counter("task_late_events", "Events logged over the grace after they happened", late);
    page.histogram(
        "task_latency_seconds",
        "From an input's place in the log to that of the marker with its output",
        running().map(|it| (it.labels(), distribution(&it.report.latencies))),
    );
    page
}

fn distribution(latencies: &Latencies) -> Distribution {
    Distribution::of_times(&Latencies::BOUNDS_MS, &latencies.counts, latencies.sum_us)
}
