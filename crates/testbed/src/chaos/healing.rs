//! Faults that the cluster must get over by itself, while they last.

use std::fs;
use std::thread::{self, sleep};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use nix::sys::ptrace::{self, Options};
use nix::unistd::Pid;
use rand::seq::IndexedRandom;

use super::faults::{FaultInjector, log_node};
use super::network::Member;
use crate::cluster::{Role, Status};

impl FaultInjector<'_> {
    /// Stops a worker's task threads, as a debugger would, while its beats go on. They wake as
    /// zombies once their tasks run elsewhere.
    pub fn hang(&mut self) -> Result<()> {
        let (stage, lasts) = (self.stage, self.lasts);
        let before = stage.wait_for_everything()?;
        let task = before.tasks.choose(&mut self.dice).context("there is no task")?;
        let worker =
            task.worker.and_then(|id| before.node(Role::Worker, id)).context("no worker")?;
        let tasks = Vec::from_iter(before.tasks.iter().filter(|it| it.worker == Some(worker.id)));
        (self.announce)(format!("{}, which runs {} tasks", worker.name(), tasks.len()));

        // The kernel lets the threads go when their tracer ends.
        let trace = || {
            let began = Instant::now();
            stop_task_threads(worker.pid)?;
            let are_replaced = |now: &Status| tasks.iter().all(|it| now.successor(it).is_some());
            stage.cli().wait_until("the hung tasks are replaced", lasts, are_replaced)?;
            anyhow::Ok(began.elapsed())
        };
        let took = thread::scope(|scope| scope.spawn(trace).join().expect("it does not panic"))?;
        (self.announce)(format!("all run again after {} ms", took.as_millis()));
        Ok(())
    }

    /// Cuts links between machines, of which each has the log node and the worker of its number.
    /// The cluster must be whole again while that lasts, and stop relaying afterwards.
    pub fn cut_links(&mut self, count: usize) -> Result<()> {
        let stage = self.stage;
        let processes = stage.members(Role::Log).into_iter().zip(stage.members(Role::Worker));
        let machines = Vec::from_iter(processes.map(<[Member; 2]>::from));
        let ends = (0..machines.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
        let links = Vec::from_iter(ends.map(|(one, other)| (machines[one], machines[other])));
        let mut directions = Vec::new();
        for (near, far) in links.sample(&mut self.dice, count) {
            (self.announce)(format!("{} from {}", self.names(near), self.names(far)));
            directions
                .extend(near.iter().flat_map(|&a| far.iter().flat_map(move |&b| [(a, b), (b, a)])));
        }
        let cut = stage.network.cut(directions);
        sleep(self.lasts);
        ensure!(stage.wait_for_everything()?.has_relays(), "status does not tell of the cut");
        drop(cut);
        stage.cli().wait_until("nothing is relayed", self.lasts, |it| !it.has_relays()).map(drop)
    }

    /// Kills one replica of a shard, and restarts the other two in turn with SIGTERM.
    pub fn restart_beside_a_dead_peer(&mut self) -> Result<()> {
        let stage = self.stage;
        let status = stage.wait_for_everything()?;
        let mut replicas = status.shard(1).context("there is no data shard")?.replicas.clone();
        let dead = replicas.pop().context("the shard has no replicas")?;
        (self.announce)(format!("{} is dead", stage.name(log_node(dead))));
        stage.kill(&[log_node(dead)])?;
        let is_served = |status: &Status| {
            status.shards.iter().all(|shard| {
                let mut living = shard.replicas.iter().filter(|&&node| node != dead);
                shard.leader.is_some() && living.all(|node| shard.in_sync.contains(node))
            })
        };
        let commits =
            |status: &Status| status.tasks.iter().map(|it| it.markers).collect::<Vec<_>>();
        for node in replicas.into_iter().map(log_node) {
            stage.cli().wait_until("every shard is served", self.lasts, is_served)?;
            sleep(self.lasts / 10);
            self.restart(node)?;
            let then =
                stage.cli().wait_until("every shard is served again", self.lasts, is_served)?;
            let goes_on =
                |now: &Status| commits(now).iter().zip(commits(&then)).all(|(a, b)| *a != b);
            stage.cli().wait_until("every task commits again", self.lasts, goes_on)?;
            (self.announce)(format!("{} is back, and every task commits", stage.name(node)));
        }
        stage.revive(&[log_node(dead)], &[])
    }
}

fn stop_task_threads(pid: u32) -> Result<()> {
    let mut stopped = 0;
    for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
        let entry = entry?;
        if fs::read_to_string(entry.path().join("comm")).is_ok_and(|it| it.starts_with("tasks-")) {
            let thread = Pid::from_raw(entry.file_name().to_string_lossy().parse()?);
            ptrace::seize(thread, Options::empty())
                .context("this fault needs the right to trace")?;
            ptrace::interrupt(thread)?;
            stopped += 1;
        }
    }
    ensure!(stopped > 0, "process {pid} has no task threads");
    Ok(())
}
