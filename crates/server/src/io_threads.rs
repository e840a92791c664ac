//! The threads on which the store's blocking jobs run, unless a [`Ring`] takes them.

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use tagline_log::net::time_slice::ask_for_short_time_slice;
use tagline_log::phases::{self, Phase};
use tagline_store::{IoClass, IoJob, IoResult};

use crate::ring::Ring;

const VALUE_THREADS: usize = 2;
const READ_THREADS: usize = 4;

/// The queues need no limit of their own: the store limits the jobs that it has out.
pub(crate) struct IoThreads {
    queues: Vec<(IoClass, mpsc::Sender<IoJob>)>,
    threads: Vec<JoinHandle<()>>,
    ring: Option<Ring>,
}

impl IoThreads {
    pub fn start(
        done: &tokio::sync::mpsc::UnboundedSender<IoResult>,
        uses_io_uring: bool,
    ) -> std::io::Result<Self> {
        let report = |error: &std::io::Error| tracing::info!(%error, "io_uring is not available, so threads will write the log");
        let ring = uses_io_uring.then(|| Ring::open().inspect_err(report).ok()).flatten();
        let mut pools = Self { queues: Vec::new(), threads: Vec::new(), ring };
        let sizes = [
            (IoClass::Log, "log-write", 1),
            (IoClass::Values, "log-values", VALUE_THREADS),
            (IoClass::Read, "log-read", READ_THREADS),
            (IoClass::Background, "log-upkeep", 1),
        ];
        for (class, name, threads) in sizes {
            let (queue, jobs) = mpsc::channel::<IoJob>();
            let jobs = Arc::new(Mutex::new(jobs));
            pools.queues.push((class, queue));
            for _ in 0..threads {
                let (jobs, done) = (Arc::clone(&jobs), done.clone());
                let next = move || jobs.lock().recv().ok();
                let work = move || {
                    if matches!(class, IoClass::Log | IoClass::Values) {
                        ask_for_short_time_slice();
                    }
                    while next().is_some_and(|job| done.send(run_timed(job)).is_ok()) {}
                };
                pools.threads.push(std::thread::Builder::new().name(name.into()).spawn(work)?);
            }
        }
        Ok(pools)
    }

    pub fn run(&mut self, job: IoJob) {
        let Some(ring) = &mut self.ring else { return self.run_on_thread(job) };
        let phase = phase_of(job.class());
        match job.into_direct() {
            Ok(write) => ring.push(write, phase),
            Err(job) => self.run_on_thread(*job),
        }
    }

    /// Starts the writes that the ring has taken.
    pub fn submit(&mut self) {
        self.ring.iter_mut().for_each(Ring::submit);
    }

    /// Waits until [`Self::poll_ring`] has something to do. Cancel-safe.
    pub async fn ring_completed(&mut self) {
        match &mut self.ring {
            Some(ring) => ring.completed().await,
            None => std::future::pending().await,
        }
    }

    /// The next write that the ring has finished.
    pub fn poll_ring(&mut self) -> Option<IoResult> {
        loop {
            match self.ring.as_mut()?.poll_done()? {
                Ok(done) => return Some(done),
                Err(job) => self.run_on_thread(*job),
            }
        }
    }

    fn run_on_thread(&self, job: IoJob) {
        let (_, queue) = self
            .queues
            .iter()
            .find(|(class, _)| *class == job.class())
            .expect("every class has threads");
        assert!(queue.send(job).is_ok(), "a disk thread has died");
    }

    /// Whether a thread has panicked, taking with it a job that will never be done.
    pub fn is_broken(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }
}

/// The phase as which jobs of a class are timed.
fn phase_of(class: IoClass) -> Phase {
    match class {
        IoClass::Log => Phase::WalWrite,
        IoClass::Values => Phase::ValueWrite,
        IoClass::Read => Phase::StoreRead,
        IoClass::Background => Phase::StoreUpkeep,
    }
}

fn run_timed(job: IoJob) -> IoResult {
    let (phase, start) = (phase_of(job.class()), phases::now());
    let result = job.run();
    phase.observe_since(start);
    result
}

impl Drop for IoThreads {
    fn drop(&mut self) {
        self.queues.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
