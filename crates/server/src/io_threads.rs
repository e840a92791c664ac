//! The threads on which the store's blocking jobs run.

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use tagline_store::{IoClass, IoJob, IoResult};

const VALUE_THREADS: usize = 2;
const READ_THREADS: usize = 4;

/// The queues need no limit of their own: the store limits the jobs that it has out.
pub(crate) struct IoThreads {
    queues: Vec<(IoClass, mpsc::Sender<IoJob>)>,
    threads: Vec<JoinHandle<()>>,
}

impl IoThreads {
    pub fn start(done: &tokio::sync::mpsc::UnboundedSender<IoResult>) -> std::io::Result<Self> {
        let mut lanes = Self { queues: Vec::new(), threads: Vec::new() };
        let crews = [
            (IoClass::Log, "log-write", 1),
            (IoClass::Values, "log-values", VALUE_THREADS),
            (IoClass::Read, "log-read", READ_THREADS),
            (IoClass::Background, "log-upkeep", 1),
        ];
        for (lane, name, threads) in crews {
            let (queue, jobs) = mpsc::channel::<IoJob>();
            let jobs = Arc::new(Mutex::new(jobs));
            lanes.queues.push((lane, queue));
            for _ in 0..threads {
                let (jobs, done) = (Arc::clone(&jobs), done.clone());
                let next = move || jobs.lock().recv().ok();
                let work = move || {
                    if tagline_log::races("slice") {
                        crate::time_slice::ask_for_short_time_slice();
                    }
                    while next().is_some_and(|job| done.send(job.run()).is_ok()) {}
                };
                lanes.threads.push(std::thread::Builder::new().name(name.into()).spawn(work)?);
            }
        }
        Ok(lanes)
    }

    pub fn run(&self, job: IoJob) {
        let (_, queue) = self
            .queues
            .iter()
            .find(|(lane, _)| *lane == job.class())
            .expect("every lane has a crew");
        assert!(queue.send(job).is_ok(), "a disk thread has died");
    }

    /// Whether a thread has panicked, taking with it a job that will never be done.
    pub fn is_broken(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }
}

impl Drop for IoThreads {
    fn drop(&mut self) {
        self.queues.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
