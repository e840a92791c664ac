//! Starting and ending a worker's task threads as its [`Supervisor`] says, and watching that they
//! turn.
//!
//! A thread counts as stuck only for time in which it ran or was blocked. Time in which it waited
//! for a core does not count, nor time in which the watchdog did not run either. So neither an
//! overloaded machine nor a paused process looks like a hang.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::bail;
use futures::future::select_all;
use rustix::process::Pid;
use tagline_metadata::{AssignedTasks, Hang, TaskId};
use tagline_state::ProgressCounter;
use tagline_state::progress::ProgressWatch;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use super::connectors::ConnectorThreads;
use super::http::TaskMetrics;
use crate::supervisor::{Supervisor, ThreadId};

const PERIOD: Duration = Duration::from_millis(200);
/// Linux counts a thread's time in these.
const CLOCK_TICK: Duration = Duration::from_millis(10);
/// Each abandoned thread beyond so many doubles the time that a hang takes to be reported, which
/// bounds their number whatever the cause.
const ABANDONED_FREELY: usize = 8;

/// What a new thread is given to run tasks with.
pub(crate) struct Launch {
    pub runtime: Runtime,
    /// It closes when the thread should end.
    pub duties: watch::Receiver<AssignedTasks>,
    pub progress_counter: Arc<ProgressCounter>,
}

struct Thread {
    duties: watch::Sender<AssignedTasks>,
    runtime: Handle,
    handle: JoinHandle<()>,
    kernel_id: Arc<OnceLock<Pid>>,
    progress_counter: Arc<ProgressCounter>,
    progress: ProgressWatch,
    stuck: Duration,
    /// Its processor time when it was last found stuck.
    used: Option<Duration>,
}

pub(crate) struct Watchdog<Run> {
    supervisor: Supervisor,
    threads: BTreeMap<ThreadId, Thread>,
    /// Threads that have been told to end, and have not.
    abandoned: Vec<JoinHandle<()>>,
    run: Run,
}

impl<Run: Fn(Launch) + Clone + Send + 'static> Watchdog<Run> {
    /// Starts so many threads, each of which calls `run`.
    pub fn start(threads: usize, run: Run) -> io::Result<Self> {
        let supervisor = Supervisor::new(threads);
        let mut watchdog = Self { supervisor, threads: BTreeMap::new(), abandoned: vec![], run };
        watchdog.share_out()?;
        Ok(watchdog)
    }

    /// Passes `duties` on to the threads, and tells `hangs` of those that are stuck. It returns
    /// only if a thread crashes or cannot be started.
    pub async fn watch(
        mut self,
        mut duties: watch::Receiver<AssignedTasks>,
        hangs: watch::Sender<BTreeMap<TaskId, Hang>>,
        task_metrics: TaskMetrics,
        mut connectors: ConnectorThreads,
    ) -> anyhow::Result<()> {
        let (mut samples, mut has_tasks) = (interval(PERIOD), false);
        samples.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let crash = select_all(self.threads.values().map(|it| Box::pin(it.duties.closed())));
            let has_news = tokio::select! {
                Ok(()) = duties.changed() => true,
                _ = samples.tick(), if has_tasks => false,
                _ = crash => bail!("a thread of the worker has crashed"),
            };
            if has_news {
                let mut duties = duties.borrow_and_update().clone();
                task_metrics.assign(&duties);
                connectors.take_own(&mut duties)?;
                has_tasks = !duties.tasks.is_empty();
                self.supervisor.assign(duties);
            }
            if has_news || self.sample() {
                self.share_out()?;
            }
            let now = self.supervisor.hangs();
            if *hangs.borrow() != now {
                hangs.send_replace(now);
            }
        }
    }

    /// Says whether the shares have changed.
    fn sample(&mut self) -> bool {
        self.abandoned.retain(|thread| !thread.is_finished());
        let excess = self.abandoned.len().saturating_sub(ABANDONED_FREELY).min(20);
        let mut has_changed = false;
        for (&id, thread) in &mut self.threads {
            let culprit = thread.sample();
            has_changed |= self.supervisor.observe(id, thread.stuck / (1 << excess), culprit);
        }
        has_changed
    }

    fn share_out(&mut self) -> io::Result<()> {
        let shares = self.supervisor.shares();
        for (id, thread) in self.threads.extract_if(.., |id, _| !shares.contains_key(id)) {
            if thread.stuck > PERIOD {
                let (thread_id, task) = (id.0, thread.progress_counter.read().1);
                tracing::error!(thread_id, ?task, "abandoning a thread that hangs");
                // It may be spinning, and should then have only cores that nothing else wants.
                let lower = |&id| rustix::process::setpriority_process(Some(id), 19);
                _ = thread.kernel_id.get().map(lower);
            }
            self.abandoned.push(thread.handle);
        }
        for (id, share) in shares {
            if !self.threads.contains_key(&id) {
                self.threads.insert(id, Thread::spawn(id, self.run.clone())?);
            }
            self.threads[&id].duties.send_replace(share);
        }
        Ok(())
    }
}

impl Thread {
    fn spawn(id: ThreadId, run: impl FnOnce(Launch) + Send + 'static) -> io::Result<Self> {
        let (duties, news) = watch::channel(AssignedTasks::default());
        let (progress_counter, kernel_id) =
            (Arc::<ProgressCounter>::default(), Arc::<OnceLock<_>>::default());
        let launch = Launch {
            runtime: runtime()?,
            duties: news,
            progress_counter: progress_counter.clone(),
        };
        let (runtime, own_id) = (launch.runtime.handle().clone(), kernel_id.clone());
        let handle =
            std::thread::Builder::new().name(format!("tasks-{}", id.0)).spawn(move || {
                let link = std::fs::read_link("/proc/thread-self").unwrap_or_default();
                let number = link.file_name().and_then(|name| name.to_str()?.parse().ok());
                _ = number.and_then(Pid::from_raw).map(|id| own_id.set(id));
                run(launch);
            })?;
        let (progress, stuck, used) = (ProgressWatch::default(), Duration::ZERO, None);
        Ok(Self { duties, runtime, handle, kernel_id, progress_counter, progress, stuck, used })
    }

    /// Brings `stuck` up to date, and gives the task whose turn it is.
    fn sample(&mut self) -> Option<TaskId> {
        let (count, task) = self.progress_counter.read();
        if self.progress.has_advanced(count, PERIOD) {
            (self.stuck, self.used) = (Duration::ZERO, None);
        } else if self.stuck.is_zero() {
            // It may only be idle, or waiting for the log. If so, it will run this.
            let progress_counter = self.progress_counter.clone();
            self.runtime.spawn(async move { progress_counter.note(None) });
            (self.stuck, self.used) = (PERIOD, task.and_then(|_| Some(self.usage()?.1)));
        } else {
            self.stuck += match self.usage() {
                Some((true, used)) => used.saturating_sub(self.used.replace(used).unwrap_or(used)),
                _ => PERIOD,
            };
        }
        task
    }

    /// Whether it is running or waiting for a core, and how much processor time it has had.
    fn usage(&self) -> Option<(bool, Duration)> {
        let path = format!("/proc/self/task/{}/stat", self.kernel_id.get()?.as_raw_nonzero());
        let line = std::fs::read_to_string(path).ok()?;
        let fields = Vec::from_iter(line.rsplit_once(')')?.1.split_whitespace());
        let ticks = |at: usize| fields.get(at)?.parse::<u32>().ok();
        Some((fields.first() == Some(&"R"), CLOCK_TICK * ticks(11)? + CLOCK_TICK * ticks(12)?))
    }
}

/// A runtime for the calling thread alone.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
