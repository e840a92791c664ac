//! Which of a worker's threads runs which task, and what becomes of a thread that hangs. No I/O.
//!
//! A thread cannot be killed, and its tasks cannot be taken from it. So a hang is first only
//! reported. Once the controller has replaced any of the thread's tasks, the thread is abandoned,
//! and whatever this worker still has to do starts again on others. Fences keep an abandoned thread
//! that wakes from committing anything.
//!
//! A task that has hung before gets a thread to itself, so that it stops no other task again. The
//! one exception is a standby that takes over after the first hang, since it would lose its state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_metadata::{AssignedTask, AssignedTasks, Hang, TaskId};

/// A thread that has been stuck for so long is reported.
const REPORT_AFTER: Duration = Duration::from_millis(600);
/// From then on it may be abandoned.
const ABANDON_AFTER: Duration = Duration::from_millis(1000);

/// Names a thread. None is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ThreadId(pub usize);

#[derive(Default)]
struct Thread {
    /// Whether it exists for one task alone.
    is_private: bool,
    tasks: BTreeMap<TaskId, AssignedTask>,
    stuck: Duration,
    culprit: Option<TaskId>,
    /// Whether it has been told to start or stop running a task since it got stuck.
    is_superseded: bool,
}

/// Shares a worker's duties among its threads.
///
/// Its driver passes on [duties](Supervisor::assign) and what it [sees](Supervisor::observe) of
/// each thread, keeps exactly the threads that have [shares](Supervisor::shares), and reports
/// [hangs](Supervisor::hangs).
pub struct Supervisor {
    shared_threads: usize,
    threads: BTreeMap<ThreadId, Thread>,
    threads_made: usize,
    duties: AssignedTasks,
    /// Tasks that have hung a thread here. The controller keeps no count for standbys.
    suspects: BTreeSet<TaskId>,
}

impl Supervisor {
    /// A supervisor that keeps so many threads for tasks that have never hung.
    pub fn new(shared_threads: usize) -> Self {
        let (threads, duties, suspects) = Default::default();
        let mut supervisor = Self { shared_threads, threads, threads_made: 0, duties, suspects };
        supervisor.seat();
        supervisor
    }

    /// Makes `duties` all that the worker does. A task keeps its thread, so that a standby keeps
    /// its state.
    pub fn assign(&mut self, duties: AssignedTasks) {
        self.suspects.retain(|task| duties.tasks.contains_key(task));
        self.duties = duties;
        self.seat();
    }

    /// Notes for how long a thread has made no progress, and in which task. Says whether the
    /// shares have changed.
    pub fn observe(&mut self, id: ThreadId, stuck: Duration, culprit: Option<TaskId>) -> bool {
        let Some(thread) = self.threads.get_mut(&id) else { return false };
        (thread.stuck, thread.culprit) = (stuck, culprit);
        thread.is_superseded &= !stuck.is_zero();
        let is_lost = thread.is_lost();
        if is_lost {
            self.seat();
        }
        is_lost
    }

    /// The threads that should exist, each with its duties.
    pub fn shares(&self) -> BTreeMap<ThreadId, AssignedTasks> {
        let share = |thread: &Thread| AssignedTasks {
            tasks: thread.tasks.clone(),
            jobs: self.duties.jobs.clone(),
            asked_at: self.duties.asked_at,
            format: self.duties.format,
            job_outputs: self.duties.job_outputs.clone(),
            reconnections: self.duties.reconnections,
            ..AssignedTasks::default()
        };
        self.threads.iter().map(|(&id, thread)| (id, share(thread))).collect()
    }

    /// What the controller should be told.
    pub fn hangs(&self) -> BTreeMap<TaskId, Hang> {
        let hung = self.threads.values().filter(|it| it.stuck >= REPORT_AFTER && !it.is_superseded);
        let tasks = hung.flat_map(|thread| {
            let hang = |task, duty| Hang { duty, is_culprit: thread.culprit == Some(task) };
            thread.tasks.iter().map(move |(&task, &duty)| (task, hang(task, duty)))
        });
        tasks.collect()
    }

    fn seat(&mut self) {
        let AssignedTasks { tasks, hangs, .. } = &self.duties;
        for thread in self.threads.values_mut() {
            let (before, is_private) = (thread.claims(), thread.is_private);
            thread.tasks.retain(|task, duty| {
                let Some(&new) = tasks.get(task) else { return false };
                *duty = new;
                is_private || hangs.get(task) < Some(&2)
            });
            thread.is_superseded |= !thread.stuck.is_zero() && thread.claims() != before;
        }
        let is_over = |it: &Thread| it.is_lost() || it.is_private && it.tasks.is_empty();
        for (_, thread) in self.threads.extract_if(.., |_, thread| is_over(thread)) {
            let culprit = thread.culprit.filter(|task| thread.tasks.contains_key(task));
            self.suspects.extend(culprit);
        }
        let shared = self.threads.values().filter(|thread| !thread.is_private).count();
        (shared..self.shared_threads).for_each(|_| _ = self.add_thread(false));

        let seated = self.threads.values().flat_map(|thread| thread.tasks.keys());
        let seated = BTreeSet::from_iter(seated.copied());
        let mut unseated = self.duties.tasks.clone();
        unseated.retain(|task, _| !seated.contains(task));
        for (task, duty) in unseated {
            let is_suspect = self.suspects.contains(&task) || self.duties.hangs.contains_key(&task);
            let thread = if is_suspect { self.add_thread(true) } else { self.emptiest(duty) };
            thread.tasks.insert(task, duty);
        }
    }

    fn add_thread(&mut self, is_private: bool) -> &mut Thread {
        self.threads_made += 1;
        let id = ThreadId(self.threads_made - 1);
        self.threads.entry(id).or_insert(Thread { is_private, ..Thread::default() })
    }

    /// Tasks that run and tasks that follow are each spread evenly. A standby will run where it is, so it also
    /// keeps away from the tasks that run.
    fn emptiest(&mut self, duty: AssignedTask) -> &mut Thread {
        let is_alike = |other: &&AssignedTask| {
            (**other == AssignedTask::Standby) == (duty == AssignedTask::Standby)
        };
        let cost = |thread: &&mut Thread| {
            let alike = thread.tasks.values().filter(is_alike).count();
            (thread.stuck >= REPORT_AFTER, alike, thread.tasks.len())
        };
        let shared = self.threads.values_mut().filter(|thread| !thread.is_private);
        shared.min_by_key(cost).expect("a worker has at least one thread")
    }
}

impl Thread {
    fn claims(&self) -> Vec<(TaskId, AssignedTask)> {
        let running = self.tasks.iter().filter(|(_, duty)| **duty != AssignedTask::Standby);
        running.map(|(&task, &duty)| (task, duty)).collect()
    }

    /// The controller replaces no standbys, so a thread that has only those is not waited for.
    fn is_lost(&self) -> bool {
        self.stuck >= ABANDON_AFTER
            && (self.is_superseded || !self.is_private && self.claims().is_empty())
    }
}

#[cfg(test)]
mod tests {
    use tagline_metadata::JobId;

    use super::*;

    const STUCK: Duration = ABANDON_AFTER;

    fn task(index: u32) -> TaskId {
        TaskId { job: JobId(1), index }
    }

    /// A claim of zero stands for a standby. The first task has hung so often.
    fn duties(claims: &[u64], hangs: u32) -> AssignedTasks {
        let duty =
            |&claim| if claim == 0 { AssignedTask::Standby } else { AssignedTask::Run { claim } };
        let tasks = (0..).map(task).zip(claims.iter().map(duty)).collect();
        let hangs = [(task(0), hangs)].into_iter().filter(|_| hangs > 0).collect();
        AssignedTasks { tasks, hangs, ..AssignedTasks::default() }
    }

    fn seats(supervisor: &Supervisor) -> Vec<(usize, Vec<u32>)> {
        let indexes = |share: AssignedTasks| share.tasks.keys().map(|task| task.index).collect();
        supervisor.shares().into_iter().map(|(id, share)| (id.0, indexes(share))).collect()
    }

    #[test]
    fn a_hung_thread_is_kept_until_the_controller_replaces_its_tasks() {
        let mut supervisor = Supervisor::new(2);
        supervisor.assign(duties(&[1, 1, 1, 1], 0));
        assert!(!supervisor.observe(ThreadId(0), 100 * STUCK, Some(task(0))));
        let blame = supervisor.hangs().into_iter().map(|(it, hang)| (it.index, hang.is_culprit));
        assert_eq!(Vec::from_iter(blame), [(0, true), (2, false)]);

        supervisor.assign(duties(&[2, 1, 2, 1], 1));
        assert_eq!(seats(&supervisor), [(1, vec![1, 3]), (2, vec![2]), (3, vec![0])]);
        assert!(supervisor.hangs().is_empty());
    }

    #[test]
    fn a_long_turn_that_ends_costs_no_thread_although_duties_changed_meanwhile() {
        let mut supervisor = Supervisor::new(1);
        supervisor.assign(duties(&[1, 1], 0));
        supervisor.observe(ThreadId(0), REPORT_AFTER, Some(task(0)));
        supervisor.assign(duties(&[1], 0));
        supervisor.observe(ThreadId(0), Duration::ZERO, None);
        supervisor.observe(ThreadId(0), STUCK, Some(task(0)));
        assert_eq!(seats(&supervisor), [(0, vec![0])]);
    }

    #[test]
    fn a_standby_takes_over_where_it_is_after_one_hang_and_alone_after_two() {
        for (hangs, expected) in [(1, vec![(0, vec![0, 1])]), (2, vec![(0, vec![1]), (1, vec![0])])]
        {
            let mut supervisor = Supervisor::new(1);
            supervisor.assign(duties(&[0, 1], 0));
            supervisor.assign(duties(&[2, 1], hangs));
            assert_eq!(seats(&supervisor), expected);
        }
    }

    /// A task that moves is a standby first.
    #[test]
    fn tasks_that_arrive_one_by_one_as_standbys_end_up_on_different_threads() {
        let mut supervisor = Supervisor::new(3);
        for claims in [&[1][..], &[1, 0], &[1, 1], &[1, 1, 0], &[1, 1, 1]] {
            supervisor.assign(duties(claims, 0));
        }
        assert_eq!(seats(&supervisor), [(0, vec![0]), (1, vec![1]), (2, vec![2])]);
    }

    #[test]
    fn a_standby_that_hangs_is_set_apart_once_and_then_left_alone() {
        let mut supervisor = Supervisor::new(1);
        supervisor.assign(duties(&[0, 0], 0));
        assert!(supervisor.observe(ThreadId(0), STUCK, Some(task(0))));
        assert!(!supervisor.observe(ThreadId(2), STUCK, Some(task(0))));
        assert_eq!(seats(&supervisor), [(1, vec![1]), (2, vec![0])]);
    }
}
