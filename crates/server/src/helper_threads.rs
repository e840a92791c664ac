//! The threads that take work off the log's own, once its load calls for them.
//!
//! Some apply the entries of the shards that the node follows. Others read and write its sockets, but only while the log's
//! thread is nearly full, since each message then costs two more wake-ups. None is started before it is needed.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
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
/// Sockets leave the log's thread when it is busier than this. They return once it has been below
/// [`LOW_LOAD`] for [`CALM_TIME`].
const HIGH_LOAD: f64 = 0.8;
const LOW_LOAD: f64 = 0.4;
const CALM_TIME: Duration = Duration::from_secs(2);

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
    cpu_time: Duration,
    calm_since: Instant,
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
        Self { measured_at: Instant::now(), cpu_time: Duration::ZERO, calm_since: Instant::now() }
    }

    pub fn handle_tick(&mut self, helpers: &HelperThreads) {
        let now = Instant::now();
        if now < self.measured_at + PERIOD || helpers.sockets.threads.is_empty() {
            return;
        }
        let cpu_time =
            Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let load = cpu_time.saturating_sub(self.cpu_time).div_duration_f64(now - self.measured_at);
        (self.measured_at, self.cpu_time) = (now, cpu_time);
        if load > LOW_LOAD {
            self.calm_since = now;
        }
        if load > HIGH_LOAD || now > self.calm_since + CALM_TIME {
            helpers.has_sockets.store(load > HIGH_LOAD && std::env::var("NOSOCK").is_err(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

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
