//! Workers that stop in the middle of their work, are replaced, and carry on as if they were not.
//!
//! A paused worker might learn that it was replaced before it sends anything more. So what it sends
//! in its last moments is held in the network, and arrives for certain when it wakes. What it sent
//! to a leader that is then killed is lost, so such a worker wakes deaf, and retries at the next one.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;

use super::faults::{FaultInjector, log_node};
use super::network::{Cut, Member};
use super::schedule::{Direction, Zombie};
use crate::cluster::{Process, Role, Status, Task};

/// Long enough to have markers on their way, and too short to be taken for dead.
const LAST_MOMENTS: Duration = Duration::from_millis(150);
/// Long enough to send those markers again to each other replica.
const DEAF_TIME: Duration = Duration::from_secs(1);

impl FaultInjector<'_> {
    pub fn haunt(&mut self, kind: Zombie) -> Result<()> {
        let stage = self.stage;
        let is_at_work = |status: &Status| status.tasks.iter().any(Task::is_running);
        let status = stage.cli().wait_until("a task runs", Duration::from_secs(60), is_at_work)?;
        let running: Vec<_> = status.tasks.iter().filter(|task| task.is_running()).collect();
        let task = *running.choose(&mut self.dice).context("no task runs")?;
        let first =
            stage.member(&status, Role::Worker, task.worker.context("it has no worker")?)?;
        (self.announce)(format!("{}, which runs {}", stage.name(first), task.name));

        let wake_at = Instant::now() + LAST_MOMENTS + self.lasts;
        let (mut zombies, mut killed) = (Vec::new(), Vec::new());
        if kind == Zombie::BeforeFence {
            // Half of the others are mute when the first dies. They hear of their new tasks, but
            // their fences are held.
            let mut heirs = stage.members(Role::Worker);
            heirs.retain(|&worker| worker != first);
            heirs.truncate(heirs.len() / 2);
            killed.push(first);
            zombies.push(self.freeze(heirs, &killed)?);
        } else {
            zombies.push(self.freeze(vec![first], &[])?);
        }
        if kind == Zombie::Double
            && let Some(heir) = self.heir(task, wake_at)
        {
            (self.announce)(format!("{}, which took {} over", stage.name(heir), task.name));
            zombies.push(self.freeze(vec![heir], &[])?);
        }
        if kind == Zombie::AcrossElection {
            self.heir(task, wake_at);
            killed.push(log_node(status.leader_of(task.shard).context("it has no leader")?.id));
            (self.announce)(format!("{}, which leads its shard", self.names(&killed)));
            stage.kill(&killed)?;
        }

        sleep(wake_at.saturating_duration_since(Instant::now()));
        let deafness =
            (kind == Zombie::AcrossElection).then(|| self.cut(&[first], Direction::Inward));
        for (members, cut) in zombies {
            drop(cut);
            stage.signal(&members, Process::resume)?;
        }
        if let Some(_until_dropped) = deafness {
            sleep(DEAF_TIME);
        }
        stage.revive(&killed, &[])
    }

    /// Mutes `workers`, kills `others`, and a moment later pauses `workers`.
    fn freeze(&mut self, workers: Vec<Member>, others: &[Member]) -> Result<(Vec<Member>, Cut)> {
        let cut = self.cut(&workers, Direction::Outward);
        self.stage.kill(others)?;
        sleep(LAST_MOMENTS);
        self.stage.signal(&workers, Process::pause)?;
        Ok((workers, cut))
    }

    /// The worker that runs `task` in a later instance, if one does before `deadline`.
    fn heir(&self, task: &Task, deadline: Instant) -> Option<Member> {
        let patience = deadline.saturating_duration_since(Instant::now());
        let heir = |status: &Status| status.successor(task)?.worker;
        let status =
            self.stage.cli().wait_until("a takeover", patience, |it| heir(it).is_some()).ok()?;
        self.stage.member(&status, Role::Worker, heir(&status)?).ok()
    }
}
