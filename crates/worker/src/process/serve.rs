//! The worker process: one thread that attends to the controller, and a few that run tasks.
//!
//! Each task thread has its own session and connections, and shares nothing with the others. The
//! attendant runs no job code, so a busy worker is never taken for a dead one.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use tagline_dataflow::Definition;
use tagline_log::net::time_slice::ask_for_short_time_slice;
use tagline_log::{Contact, Membership, Transport};
use tagline_metadata::{AssignedTasks, TaskId, TaskReport, WorkerSession};
use tagline_security::check_exposure;
use tagline_state::{Memory, Sizes, UnnamedFile};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep_until;

use super::connectors::{Connector, ConnectorThreads};
use super::http::TaskMetrics;
use super::memory_budget::{ProcessBudget, ThreadBudget, machine_memory_bytes};
use super::watchdog::{Launch, Watchdog};
use crate::Worker;

/// Reports that may wait for the attendant. Further ones wait in their [`Worker`], merged.
const REPORTS: usize = 1024;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

pub(super) type Reports = mpsc::Sender<(TaskId, TaskReport)>;

/// The arguments of `tagline worker`.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    /// Unique in the cluster, and best kept across restarts [default: HOST-PID]
    #[arg(long)]
    name: Option<String>,
    /// Processes that are expected to fail together [default: the host's name]
    #[arg(long)]
    rack: Option<String>,
    /// Where state that does not fit in memory is cached. All state is in the log, so the folder may
    /// be deleted at any time [default: the system's temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The memory that the process keeps within, such as 4GiB [default: three quarters of the
    /// machine's or the container's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Threads that run tasks [default: one for each core, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    // This keeps a few log threads from being crowded out by many task threads. It is off because it gained nothing on a quiet
    // machine. Set it where task threads outnumber the cores, as `tagline up` does. See `journal/a-starved-crowd.md`.
    /// Lower those threads' priority by this much, so that log nodes on this machine go first
    #[arg(long, default_value_t = 0, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(..20))]
    nice: u8,
    /// Where to serve /metrics, /healthz and /readyz [default: nowhere]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Serve those beyond this machine, although the cluster is not secured
    #[arg(long)]
    insecure: bool,
    #[arg(skip)]
    connectors: Vec<Connector>,
}

impl WorkerArgs {
    /// Has the worker run this connector's tasks too.
    pub fn with_connector(mut self, connector: Connector) -> Self {
        self.connectors.push(connector);
        self
    }

    /// Runs whatever tasks of these kinds of job the cluster assigns. After SIGTERM it hands
    /// them over and returns. Call it on a runtime that nothing else blocks.
    pub async fn serve(
        self,
        cluster: impl Into<Contact>,
        membership: Option<Membership>,
        definitions: &[Definition],
    ) -> anyhow::Result<()> {
        tagline_log::phases::start_counting();
        let connector_codes = self.connectors.iter().map(|it| it.code.clone());
        // All threads use clones of one contact, so they cannot end up in different clusters.
        let cluster = cluster.into();
        self.dir.iter().try_for_each(std::fs::create_dir_all)?;
        if let Some(at) = &self.listen {
            check_exposure(at, membership.is_some(), self.insecure)?;
        }
        let listener = match &self.listen {
            Some(at) => Some(TcpListener::bind(at).await.context(format!("listening on {at}"))?),
            None => None,
        };
        let (task_metrics, listening) =
            (TaskMetrics::default(), listener.as_ref().map(TcpListener::local_addr));
        let listening = listening.transpose()?.filter(|it| !it.ip().is_unspecified());
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let folder = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        let cores = || std::thread::available_parallelism().map_or(1, |it| it.get().min(4));
        let threads = self.threads.map_or_else(cores, usize::from);
        let worker = tagline_metadata::Worker {
            name: self.name.unwrap_or_else(|| format!("{host}-{}", std::process::id())),
            incarnation: rand::random(),
            newest_format: tagline_log::format::newest(),
            rack: self.rack.unwrap_or_else(|| host.clone()),
            address: listening.map_or_else(|| host.clone(), |it| it.to_string()),
            host,
            threads: threads as u32,
            pid: std::process::id(),
            dir: self.dir.map(|dir| dir.display().to_string()).unwrap_or_default(),
            codes: definitions.iter().map(Definition::code).chain(connector_codes).collect(),
            certificate_expiry_s: membership.as_ref().and_then(Membership::expiry_s),
        };
        let (reports, all_reports) = mpsc::channel(REPORTS);
        let gauge = ProcessBudget::new(
            self.memory.map_or_else(|| machine_memory_bytes() / 4 * 3, |it| it.0),
            threads,
        );
        let connectors = ConnectorThreads::new(
            self.connectors,
            cluster.clone(),
            reports.clone(),
            task_metrics.clone(),
        );
        let run = {
            let (cluster, definitions, task_metrics, gauge) =
                (cluster.clone(), definitions.to_vec(), task_metrics.clone(), gauge.clone());
            move |Launch { runtime, duties, progress_counter }| {
                // A priority belongs to one thread, so the attendant keeps its own.
                if let Err(error) = rustix::process::nice(self.nice.into()) {
                    tracing::warn!(%error, "cannot lower a thread's priority");
                }
                if self.nice == 0 {
                    ask_for_short_time_slice();
                }
                let cache = Box::new(UnnamedFile::new(folder.clone()));
                let memory = Memory::new(gauge.budget.clone(), cache, Sizes::USUAL, rand::random());
                let worker =
                    Worker::new(&definitions).on_real_thread(progress_counter).with_memory(memory);
                let (reports, account) = (reports.clone(), ThreadBudget::new(gauge.clone()));
                runtime.block_on(drive(
                    &cluster,
                    worker,
                    duties,
                    reports,
                    task_metrics.clone(),
                    account,
                ));
            }
        };
        let watchdog = Watchdog::start(threads, run)?;
        tracing::info!(name = worker.name, threads, "worker started");

        let (duties, news) = watch::channel(AssignedTasks::default());
        let (hangs, all_hangs) = watch::channel(BTreeMap::new());
        let nodes = cluster.clone();
        let serve = async { Some(task_metrics.clone().serve(listener?, nodes, membership).await) };
        let mut terminate = signal(SignalKind::terminate())?;
        let stop = async {
            terminate.recv().await;
            tracing::info!("handing over its tasks");
        };
        tokio::select! {
            Some(Err(error)) = serve => Err(error.into()),
            () = WorkerSession::attend(cluster, worker, duties, all_reports, all_hangs, stop) => Ok(()),
            failure = gauge.watch() => failure,
            failure = watchdog.watch(news, hangs, task_metrics.clone(), connectors) => failure,
        }
    }
}

async fn drive(
    cluster: &Contact,
    mut worker: Worker,
    mut duties: watch::Receiver<AssignedTasks>,
    reports: Reports,
    task_metrics: TaskMetrics,
    mut account: ThreadBudget,
) {
    let (mut transport, mut session) = loop {
        match Transport::connect(cluster.clone()).await {
            Ok(connected) => break connected,
            Err(_) => tokio::time::sleep(RECONNECT_PAUSE).await,
        }
    };
    session.limit_unread_bytes(account.unread_bytes());
    let start = WorkerSession::epoch();
    let mut alarm = pin!(sleep_until(start));
    while let Ok(has_changed) = duties.has_changed() {
        let now = start.elapsed();
        if has_changed {
            let duties = duties.borrow_and_update().clone();
            worker.assign(&mut session, &duties);
            account.note_estimates(worker.memory_bytes(), worker.pinned_bytes());
        }
        while let Some(event) = session.poll_event() {
            worker.handle_event(now, &mut session, &event);
        }
        let is_busy = worker.work(now, &mut session);
        // If it was abandoned during that work, its tasks may be running on another thread.
        if duties.has_changed().is_err() {
            break;
        }
        if worker.has_reports() {
            account.note_estimates(worker.memory_bytes(), worker.pinned_bytes());
        }
        while worker.has_reports()
            && let Ok(permit) = reports.try_reserve()
        {
            let (task, mut report) = worker.poll_report().expect("it has one");
            report.memory_bytes = account.share(report.memory_bytes);
            if !account.has_room_for_standbys() {
                report.on_demand_bytes = 0;
            }
            task_metrics.post(task, &report);
            permit.send((task, report));
        }
        if alarm.deadline() != start + worker.next_alarm() {
            alarm.as_mut().reset(start + worker.next_alarm());
        }
        match is_busy {
            true => transport.exchange_now(&mut session).await,
            false => tokio::select! {
                biased;
                () = transport.exchange(&mut session) => {}
                () = &mut alarm => {}
                _ = duties.changed() => duties.mark_changed(),
            },
        }
    }
}
