//! The worker process: one thread that attends to the controller, and a few that run tasks.
//!
//! Each task thread has its own session and connections, and shares nothing with the others. The
//! attendant runs no job code, so a busy worker is never taken for a dead one.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail};
use tagline_control::{Attendant, Duties, Duty, TaskId, TaskReport};
use tagline_log::{Contact, Membership, Transport};
use tagline_security::check_exposure;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::board::Board;
use crate::{Definition, Worker};

/// Reports that may wait for the attendant. Further ones wait in their [`Worker`], merged.
const REPORTS: usize = 1024;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

type Reports = mpsc::Sender<(TaskId, TaskReport)>;

/// The arguments of `tagline worker`.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    /// Unique in the cluster, and best kept across restarts [default: HOST-PID]
    #[arg(long)]
    name: Option<String>,
    /// Processes that are expected to fail together [default: the host's name]
    #[arg(long)]
    rack: Option<String>,
    /// A folder that `status` shows as the worker's. All state is in the log, so it stays empty
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Threads that run tasks [default: one for each core, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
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
}

impl WorkerArgs {
    /// Runs whatever tasks of these kinds of job the cluster assigns. After SIGTERM it hands
    /// them over and returns. Call it on a runtime that nothing else blocks.
    pub async fn serve(
        self,
        cluster: impl Into<Contact>,
        membership: Option<Membership>,
        definitions: &[Definition],
    ) -> anyhow::Result<()> {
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
        let (board, listening) = (Board::default(), listener.as_ref().map(TcpListener::local_addr));
        let listening = listening.transpose()?.filter(|it| !it.ip().is_unspecified());
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let worker = tagline_control::Worker {
            name: self.name.unwrap_or_else(|| format!("{host}-{}", std::process::id())),
            incarnation: rand::random(),
            rack: self.rack.unwrap_or_else(|| host.clone()),
            address: listening.map_or_else(|| host.clone(), |it| it.to_string()),
            host,
            pid: std::process::id(),
            dir: self.dir.map(|dir| dir.display().to_string()).unwrap_or_default(),
            codes: definitions.iter().map(Definition::code).collect(),
        };
        let cores = || std::thread::available_parallelism().map_or(1, |it| it.get().min(4));
        let (reports, all_reports) = mpsc::channel(REPORTS);
        let threads = (0..self.threads.map_or_else(cores, usize::from))
            .map(|number| {
                let (reports, board) = (reports.clone(), board.clone());
                spawn(number, self.nice, cluster.clone(), definitions.into(), reports, board)
            })
            .collect::<std::io::Result<Vec<_>>>()?;
        tracing::info!(name = worker.name, threads = threads.len(), "worker started");

        let (duties, mut news) = watch::channel(Duties::default());
        let share_out = async {
            let mut seats = BTreeMap::new();
            while news.changed().await.is_ok() {
                let duties = news.borrow_and_update().clone();
                board.assign(&duties);
                let shares = share(&duties, &mut seats, threads.len());
                threads.iter().zip(shares).for_each(|(it, share)| drop(it.send_replace(share)));
            }
        };
        let nodes = cluster.addresses.clone();
        let serve = async { Some(board.clone().serve(listener?, nodes, membership).await) };
        let mut terminate = signal(SignalKind::terminate())?;
        let stop = async {
            terminate.recv().await;
            tracing::info!("handing over its tasks");
        };
        tokio::select! {
            Some(Err(error)) = serve => return Err(error.into()),
            () = Attendant::attend(cluster, worker, duties, all_reports, stop) => return Ok(()),
            () = share_out => {}
            _ = futures::future::select_all(threads.iter().map(|it| Box::pin(it.closed()))) => {}
        }
        bail!("a thread of the worker has crashed")
    }
}

/// Each thread's part of `duties`. A task keeps its seat, so that a standby keeps its state.
fn share(duties: &Duties, seats: &mut BTreeMap<TaskId, usize>, threads: usize) -> Vec<Duties> {
    seats.retain(|task, _| duties.tasks.contains_key(task));
    let mut shares = vec![Duties { jobs: duties.jobs.clone(), ..Duties::default() }; threads];
    // Tasks that run and tasks that follow are each spread evenly.
    let mut loads = vec![[0_usize; 2]; threads];
    let (seated, new): (Vec<_>, Vec<_>) =
        duties.tasks.iter().partition(|it| seats.contains_key(it.0));
    for (&task, &duty) in seated.into_iter().chain(new) {
        let kind = usize::from(duty == Duty::Standby);
        let emptiest = || (0..threads).min_by_key(|&it| loads[it][kind]).unwrap_or(0);
        let seat = *seats.entry(task).or_insert_with(emptiest);
        loads[seat][kind] += 1;
        shares[seat].tasks.insert(task, duty);
    }
    shares
}

fn spawn(
    number: usize,
    nice: u8,
    cluster: Contact,
    definitions: Vec<Definition>,
    reports: Reports,
    board: Board,
) -> std::io::Result<watch::Sender<Duties>> {
    let (runtime, (duties, news)) = (super::runtime()?, watch::channel(Duties::default()));
    let run = move || {
        // A priority belongs to one thread, so the attendant keeps its own.
        if let Err(error) = rustix::process::nice(nice.into()) {
            tracing::warn!(%error, "cannot lower a thread's priority");
        }
        runtime.block_on(drive(&cluster, Worker::new(&definitions), news, reports, board))
    };
    std::thread::Builder::new().name(format!("tasks-{number}")).spawn(run)?;
    Ok(duties)
}

async fn drive(
    cluster: &Contact,
    mut worker: Worker,
    mut duties: watch::Receiver<Duties>,
    reports: Reports,
    board: Board,
) {
    let (mut transport, mut session) = loop {
        match Transport::connect(cluster.clone()).await {
            Ok(connected) => break connected,
            Err(_) => tokio::time::sleep(RECONNECT_PAUSE).await,
        }
    };
    let start = Instant::now();
    let mut alarm = pin!(sleep_until(start));
    while let Ok(has_changed) = duties.has_changed() {
        let now = start.elapsed();
        if has_changed {
            let duties = duties.borrow_and_update().clone();
            worker.assign(&mut session, &duties);
        }
        while let Some(event) = session.poll_event() {
            worker.handle_event(now, &mut session, &event);
        }
        let is_busy = worker.work(now, &mut session);
        while worker.has_reports()
            && let Ok(permit) = reports.try_reserve()
        {
            let (task, report) = worker.poll_report().expect("it has one");
            board.post(task, &report);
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
                Ok(()) = duties.changed() => duties.mark_changed(),
            },
        }
    }
}
