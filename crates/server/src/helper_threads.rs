//! The threads that take work off the log's own, once its load calls for them.
//!
//! Some apply the entries of the shards that the node follows. Others read and write its sockets, but only while the log's
//! thread is nearly full, since each message then costs two more wake-ups. None is started before it is needed.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tagline_log::net::time_slice::ask_for_short_time_slice;
use tagline_node::ApplyJob;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

/// There is one thread of each kind for so many cores, up to [`MAX_THREADS`].
const CORES_PER_THREAD: usize = 4;
const MAX_THREADS: usize = 3;
/// The log thread's load is measured over this time.
const PERIOD: Duration = Duration::from_millis(100);
/// Sockets leave the log's thread once it has been busier than this for [`BUSY_PERIODS`] in a row.
const HIGH_LOAD: f64 = 0.9;
const BUSY_PERIODS: u32 = 3;
/// They return once it and their threads have together taken less than one core for so many.
const CALM_PERIODS: u32 = 10;

/// The thread ends when the sender is dropped.
type Thread = (Handle, oneshot::Sender<()>);
type Work = Pin<Box<dyn Future<Output = ()> + Send>>;

pub(crate) struct HelperThreads {
    appliers: Pool,
    sockets: Pool,
    has_sockets: AtomicBool,
}

/// Threads that are given work in turn.
struct Pool {
    name: &'static str,
    is_urgent: bool,
    /// None if the system has refused it.
    threads: Vec<OnceLock<Option<Thread>>>,
    turn: AtomicUsize,
}

/// Decides, on the log's thread, where the sockets are served.
pub(crate) struct LoadMeter {
    measured_at: Instant,
    /// The CPU time that the threads have reported since then.
    used_ns: Arc<AtomicU64>,
    /// How many periods in a row have called for a change.
    streak: u32,
}

impl HelperThreads {
    pub fn new() -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self::with_threads((cores / CORES_PER_THREAD).min(MAX_THREADS))
    }

    fn with_threads(count: usize) -> Arc<Self> {
        let pool = |name, is_urgent| {
            let threads = (0..count).map(|_| OnceLock::new()).collect();
            Pool { name, is_urgent, threads, turn: AtomicUsize::new(0) }
        };
        let (appliers, sockets) = (pool("log-apply", false), pool("log-sockets", true));
        Arc::new(Self { appliers, sockets, has_sockets: AtomicBool::new(false) })
    }

    /// Each shard keeps to one thread, whose cache has its state.
    pub fn apply(&self, shard: tagline_log::ShardId, job: ApplyJob) {
        match self.appliers.thread(shard.0.into()) {
            Some(thread) => drop(thread.spawn(async { job.run() })),
            None => job.run(),
        }
    }

    pub fn has_sockets(&self) -> bool {
        self.has_sockets.load(Relaxed)
    }

    /// Runs a connection's work wherever sockets are served. It moves when it is next woken after that has changed.
    pub async fn serve(self: Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let (mut work, mut away): (Work, _) = (Box::pin(work), JoinSet::new());
        while let Some(rest) = run_while(work, || !self.has_sockets()).await {
            let Some(thread) = self.sockets.thread(self.sockets.turn.fetch_add(1, Relaxed)) else {
                return rest.await;
            };
            let helpers = Arc::clone(&self);
            away.spawn_on(run_while(rest, move || helpers.has_sockets()), thread);
            let Some(Ok(Some(rest))) = away.join_next().await else { return };
            work = rest;
        }
    }
}

/// Gives back the work if it is not done.
async fn run_while(mut work: Work, goes_on: impl Fn() -> bool) -> Option<Work> {
    let poll = |context: &mut std::task::Context| match goes_on() {
        true => work.as_mut().poll(context).map(|()| false),
        false => Poll::Ready(true),
    };
    std::future::poll_fn(poll).await.then_some(work)
}

impl Pool {
    fn thread(&self, number: usize) -> Option<&Handle> {
        let slot = &self.threads[number.checked_rem(self.threads.len())?];
        let warn =
            |error: &std::io::Error| tracing::warn!(%error, "cannot start a thread for the log");
        slot.get_or_init(|| self.start().inspect_err(warn).ok()).as_ref().map(|it| &it.0)
    }

    fn start(&self) -> std::io::Result<Thread> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped), is_urgent) =
            (runtime.handle().clone(), oneshot::channel(), self.is_urgent);
        std::thread::Builder::new().name(self.name.into()).spawn(move || {
            if is_urgent {
                ask_for_short_time_slice();
            }
            runtime.block_on(stopped)
        })?;
        Ok((handle, stop))
    }
}

impl LoadMeter {
    pub fn new() -> Self {
        Self { measured_at: Instant::now(), used_ns: Arc::default(), streak: 0 }
    }

    pub fn handle_tick(&mut self, helpers: &HelperThreads) {
        let elapsed = self.measured_at.elapsed();
        if elapsed < PERIOD || helpers.sockets.threads.is_empty() {
            return;
        }
        self.measured_at += elapsed;
        let used = Duration::from_nanos(take_cpu_time_ns() + self.used_ns.swap(0, Relaxed));
        let has_sockets = self.decide(helpers.has_sockets(), used.div_duration_f64(elapsed));
        helpers.has_sockets.store(has_sockets, Relaxed);
        let started = helpers.sockets.threads.iter().filter_map(|it| it.get()?.as_ref());
        for (thread, _) in started.filter(|_| has_sockets) {
            let used_ns = Arc::clone(&self.used_ns);
            thread.spawn(async move { used_ns.fetch_add(take_cpu_time_ns(), Relaxed) });
        }
    }

    /// Whether helpers serve the sockets after a period in which so many cores were used.
    fn decide(&mut self, has_sockets: bool, load: f64) -> bool {
        let (wants_change, periods) = match has_sockets {
            true => (load < 1.0, CALM_PERIODS),
            false => (load > HIGH_LOAD, BUSY_PERIODS),
        };
        self.streak = if wants_change { (self.streak + 1) % periods } else { 0 };
        has_sockets ^ (wants_change && self.streak == 0)
    }
}

/// How long this thread has run.
pub(crate) fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How long this thread has run since it last asked.
fn take_cpu_time_ns() -> u64 {
    thread_local!(static TAKEN: Cell<Duration> = const { Cell::new(Duration::ZERO) });
    let total = thread_cpu_time();
    total.saturating_sub(TAKEN.replace(total)).as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[test]
    fn sockets_leave_only_under_a_lasting_load_and_return_when_one_thread_would_do() {
        let mut meter = LoadMeter::new();
        let mut after =
            |start, loads: &[f64]| loads.iter().fold(start, |it, &load| meter.decide(it, load));
        assert!(!after(false, &[0.7, 1.0, 1.0, 0.7, 1.0, 0.7]));
        assert!(after(false, &[1.0, 1.0, 1.0, 0.5, 1.4]));
        assert!(after(true, &[1.2; 30]));
        assert!(!after(true, &[0.8; 10]));
    }

    #[tokio::test]
    async fn work_moves_out_and_back_without_losing_its_place_and_ends_with_its_owner() {
        let helpers = HelperThreads::with_threads(2);
        let ((questions, mut asked), (answer, mut answers)) = (mpsc::channel(1), mpsc::channel(1));
        let echo = tokio::spawn(Arc::clone(&helpers).serve(async move {
            while let Some(number) = asked.recv().await {
                let is_away = std::thread::current().name() == Some("log-sockets");
                answer.send((number, is_away)).await.unwrap();
                tokio::task::yield_now().await;
            }
        }));
        for (number, is_away) in [false, true, true, false, true].into_iter().enumerate() {
            helpers.has_sockets.store(is_away, Relaxed);
            // It may have been running already, and so take one more question where it was.
            for is_settled in [false, true] {
                questions.send(number).await.unwrap();
                let echoed = answers.recv().await.unwrap();
                assert!(echoed.0 == number && (!is_settled || echoed.1 == is_away));
            }
        }
        echo.abort();
        assert_eq!(answers.recv().await, None);
    }
}
