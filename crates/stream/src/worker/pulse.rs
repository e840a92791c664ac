//! How a thread that runs tasks shows another thread that it is making progress.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tagline_control::{JobId, TaskId};

/// Written by one thread and read by its watchdog.
#[derive(Default)]
#[repr(align(64))]
pub struct Pulse {
    count: AtomicU64,
    /// The task whose turn it is. No job has the id zero.
    task: AtomicU64,
}

impl Pulse {
    /// Notes that the thread begins a turn of this task, or work of its own.
    pub fn note(&self, task: Option<TaskId>) {
        let packed = task.map_or(0, |task| u64::from(task.job.0) << 32 | u64::from(task.index));
        self.task.store(packed, Relaxed);
        self.count.store(self.count.load(Relaxed) + 1, Relaxed);
    }

    /// A number that stays the same while the thread is stuck, and the task that it is in.
    pub fn read(&self) -> (u64, Option<TaskId>) {
        let packed = self.task.load(Relaxed);
        let task = TaskId { job: JobId((packed >> 32) as u32), index: packed as u32 };
        (self.count.load(Relaxed), (packed != 0).then_some(task))
    }
}
