//! A simulated worker's task threads, under the real [`Supervisor`]. Any of them can be made to hang.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tagline_log::{Event, Session};
use tagline_metadata::{AssignedTask, AssignedTasks, Hang, TaskId, TaskReport};
use tagline_stream::{Supervisor, ThreadId, Worker};

/// How often a real watchdog looks.
const SAMPLE_PERIOD: Duration = crate::ms(200);

struct Thread {
    worker: Worker,
    duties: AssignedTasks,
    has_news: bool,
    inbox: VecDeque<Event>,
    stall: Option<Stall>,
}

struct Stall {
    since: Duration,
    until: Duration,
    task: TaskId,
}

/// One thread for tasks that have never hung, and one for each that has. They share a session.
pub(super) struct Threads {
    make: Box<dyn Fn() -> Worker>,
    supervisor: Supervisor,
    threads: BTreeMap<ThreadId, Thread>,
    sample_at: Duration,
    /// A task that hangs for good any thread that is told to run it.
    pub poison: Option<TaskId>,
}

impl Threads {
    pub fn new(make: impl Fn() -> Worker + 'static) -> Self {
        let (make, supervisor, threads) = (Box::new(make), Supervisor::new(1), BTreeMap::new());
        Self { make, supervisor, threads, sample_at: Duration::ZERO, poison: None }
    }

    /// Stops the thread that has this task, if any has.
    pub fn hang(&mut self, task: TaskId, since: Duration, until: Duration) {
        for thread in self.threads.values_mut().filter(|it| it.duties.tasks.contains_key(&task)) {
            thread.stall.get_or_insert(Stall { since, until, task });
        }
    }

    pub fn hangs(&self) -> BTreeMap<TaskId, Hang> {
        self.supervisor.hangs()
    }

    pub fn assign(&mut self, session: &mut Session, duties: &AssignedTasks) {
        self.supervisor.assign(duties.clone());
        self.share_out(session);
    }

    pub fn handle_event(&mut self, now: Duration, session: &mut Session, event: &Event) {
        for thread in self.threads.values_mut() {
            match thread.stall {
                Some(_) => thread.inbox.push_back(event.clone()),
                None => thread.worker.handle_event(now, session, event),
            }
        }
    }

    pub fn work(&mut self, now: Duration, session: &mut Session) -> bool {
        if now >= self.sample_at {
            self.sample_at = now + SAMPLE_PERIOD;
            self.sample(now, session);
        }
        let mut is_busy = false;
        for thread in self.threads.values_mut() {
            let runs = |task: &TaskId| {
                thread.duties.tasks.get(task).is_some_and(|it| *it != AssignedTask::Standby)
            };
            if let Some(task) = self.poison.filter(runs) {
                thread.stall.get_or_insert(Stall { since: now, until: Duration::MAX, task });
            }
            thread.stall.take_if(|stall| now >= stall.until);
            if thread.stall.is_none() {
                thread.take_news(session);
                while let Some(event) = thread.inbox.pop_front() {
                    thread.worker.handle_event(now, session, &event);
                }
                is_busy |= thread.worker.work(now, session);
            }
        }
        is_busy
    }

    pub fn poll_report(&mut self) -> Option<(TaskId, TaskReport)> {
        self.threads.values_mut().find_map(|thread| thread.worker.poll_report())
    }

    fn sample(&mut self, now: Duration, session: &mut Session) {
        let mut has_changed = false;
        for (&id, Thread { stall, .. }) in &self.threads {
            let stuck = stall.as_ref().map_or(Duration::ZERO, |stall| now - stall.since);
            has_changed |= self.supervisor.observe(id, stuck, stall.as_ref().map(|it| it.task));
        }
        if has_changed {
            self.share_out(session);
        }
    }

    fn share_out(&mut self, session: &mut Session) {
        let shares = self.supervisor.shares();
        for (_, mut thread) in self.threads.extract_if(.., |id, _| !shares.contains_key(id)) {
            if thread.stall.is_some() {
                tracing::info!("abandoning a thread that hangs");
            }
            thread.worker.assign(session, &AssignedTasks::default());
        }
        for (id, duties) in shares {
            let thread = self.threads.entry(id).or_insert_with(|| {
                let (duties, has_news, inbox, stall) = Default::default();
                Thread { worker: (self.make)(), duties, has_news, inbox, stall }
            });
            (thread.duties, thread.has_news) = (duties, true);
            if thread.stall.is_none() {
                thread.take_news(session);
            }
        }
    }
}

impl Thread {
    fn take_news(&mut self, session: &mut Session) {
        if std::mem::take(&mut self.has_news) {
            self.worker.assign(session, &self.duties);
        }
    }
}
