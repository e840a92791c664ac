//! A local cluster behind proxies, in which nothing restarts unless it is told to.
//!
//! Faults overlap, so every action is harmless when repeated: killing the dead does nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::network::{Member, Network};
use super::slow_sync::{SlowSync, Slowness};
use crate::cluster::{Cli, Layout, LocalCluster, Node, Process, Role, Status, free_ports};

/// How long the cluster has to heal.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct ProxiedCluster {
    pub(super) cli: Cli,
    /// Each member as it first appeared.
    cast: Vec<(Node, Vec<String>)>,
    /// The process that should be alive for each member.
    processes: Mutex<Vec<Option<Process>>>,
    /// Those that were asked to stop.
    terminated: Mutex<BTreeSet<Process>>,
    /// What starts a member in place of its first program.
    installed: Mutex<BTreeMap<Member, Vec<String>>>,
    cluster: Mutex<LocalCluster>,
    pub(super) network: Network,
    slow_sync: Option<SlowSync>,
}

impl ProxiedCluster {
    pub fn start(tagline: &Path, mut layout: Layout) -> Result<Self> {
        let back = free_ports(layout.ports() + layout.log_nodes)?;
        let front = back + layout.ports();
        let network = Network::start(front, back, layout.log_nodes)?;
        (layout.port, layout.restart) = (Some(back), false);
        layout.arguments.extend(["--advertise-port".into(), front.to_string()]);
        let cluster = LocalCluster::start(tagline, &layout)?;

        let mut nodes = cluster.cli().status()?.nodes;
        nodes.sort_by_key(|node| (node.role, node.dir.as_os_str().len(), node.dir.clone()));
        let mut cast = Vec::new();
        for (member, node) in nodes.into_iter().enumerate() {
            network.introduce(node.process(), member);
            let command_line = node.process().command_line()?;
            cast.push((node, command_line));
        }
        let addresses = (front..front + layout.log_nodes).map(|port| format!("127.0.0.1:{port}"));
        Ok(Self {
            cli: Cli::new(tagline, addresses.collect::<Vec<_>>().join(",")),
            processes: Mutex::new(cast.iter().map(|(node, _)| Some(node.process())).collect()),
            terminated: Mutex::default(),
            installed: Mutex::default(),
            cast,
            cluster: Mutex::new(cluster),
            network,
            slow_sync: None,
        })
    }

    /// Starts the log nodes again, such that their disks can be slowed.
    pub fn with_slow_disks(mut self) -> Result<Self> {
        let slow_sync = SlowSync::build(self.cluster.lock().home())?;
        self.slow_sync = Some(slow_sync);
        self.kill(&self.members(Role::Log))?;
        self.revive(&self.members(Role::Log), &[])?;
        self.wait_for_everything()?;
        Ok(self)
    }

    /// Slows the syncs of those that are alive, until they restart.
    pub(super) fn slow_down(
        &self,
        members: &[Member],
        ms: RangeInclusive<u32>,
    ) -> Result<Vec<Slowness>> {
        let slow_sync = self.slow_sync.as_ref().context("this cluster's disks cannot be slowed")?;
        let processes = self.processes.lock();
        let living = members.iter().filter_map(|&member| processes[member]);
        living.map(|process| slow_sync.slow_down(process, ms.clone())).collect()
    }

    /// The command line, with the address of every log node.
    pub fn cli(&self) -> &Cli {
        &self.cli
    }

    /// The processes that should be alive.
    pub fn living(&self) -> Vec<(Role, Process)> {
        let processes = self.processes.lock();
        let roles = self.cast.iter().map(|(node, _)| node.role);
        roles.zip(&*processes).filter_map(|(role, process)| Some((role, (*process)?))).collect()
    }

    /// The size of the log nodes' files.
    pub fn disk_bytes(&self) -> u64 {
        let folders =
            self.members(Role::Log).into_iter().map(|it| fs::read_dir(&self.node(it).dir));
        let files = folders.flatten().flatten().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }

    /// Restarts the processes that have ended, and names those that nobody asked to.
    pub fn revive_the_fallen(&self) -> Result<Vec<String>> {
        let (mut processes, mut fallen) = (self.processes.lock(), Vec::new());
        for (member, process) in processes.iter_mut().enumerate() {
            if let Some(ended) = process.filter(|it| it.has_ended()) {
                *process = Some(self.spawn(member, &[])?);
                fallen.extend((!self.terminated.lock().remove(&ended)).then(|| self.name(member)));
            }
        }
        Ok(fallen)
    }

    /// Waits until every process is up, and every shard is whole where it should be.
    pub fn wait_for_the_log(&self) -> Result<Status> {
        self.cli.wait_until("the log is whole", PATIENCE, Status::is_log_whole)
    }

    /// The same, and until every task runs.
    pub fn wait_for_everything(&self) -> Result<Status> {
        self.cli.wait_until("all is up and running", PATIENCE, |status| {
            status.is_log_whole()
                && status.nodes.iter().all(|node| node.up)
                && status.tasks.iter().all(|task| task.is_running())
        })
    }

    /// Copies what the processes have printed, and the status, to a folder that outlives them.
    pub fn save_logs(&self) -> Result<PathBuf> {
        let saved = tempfile::Builder::new().prefix("tagline-logs-").tempdir()?.keep();
        for (member, (node, _)) in self.cast.iter().enumerate() {
            fs::copy(self.log(member), saved.join(format!("{}.log", node.name())))?;
        }
        if let Ok(status) = self.cli.run(&["status", "--json"]) {
            fs::write(saved.join("status.json"), status)?;
        }
        Ok(saved)
    }

    pub(super) fn everyone(&self) -> Range<Member> {
        0..self.cast.len()
    }

    pub(super) fn members(&self, role: Role) -> Vec<Member> {
        self.everyone().filter(|&member| self.node(member).role == role).collect()
    }

    pub(super) fn node(&self, member: Member) -> &Node {
        &self.cast[member].0
    }

    pub(super) fn name(&self, member: Member) -> String {
        self.node(member).name()
    }

    /// The member that has `id` in `status`.
    pub(super) fn member(&self, status: &Status, role: Role, id: u64) -> Result<Member> {
        let node =
            status.node(role, id).context("the status names a node that it does not list")?;
        self.everyone().find(|&it| self.node(it).dir == node.dir).context("a stranger has joined")
    }

    /// Kills them all at once, and returns when they are gone.
    pub(super) fn kill(&self, members: &[Member]) -> Result<()> {
        let mut processes = self.processes.lock();
        let doomed: Vec<_> = members.iter().filter_map(|&it| processes[it].take()).collect();
        for process in &doomed {
            // One that was asked to stop may have done so.
            process
                .kill()
                .or_else(|it| self.terminated.lock().remove(process).then_some(()).ok_or(it))?;
        }
        while !doomed.iter().all(|process| process.has_ended()) {
            sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Asks it to stop, if it is alive, and returns its process.
    pub(super) fn terminate(&self, member: Member) -> Result<Option<Process>> {
        let processes = self.processes.lock();
        let living = processes[member].filter(|process| !process.has_ended());
        self.terminated.lock().extend(living);
        living.map(|process| process.terminate().map(|()| process)).transpose()
    }

    /// Has its next process be started by these words, in place of its program's name.
    pub(super) fn install(&self, member: Member, program: &[String]) {
        self.installed.lock().insert(member, program.into());
    }

    /// Starts those that are dead, with `arguments` after their own.
    pub(super) fn revive(&self, members: &[Member], arguments: &[String]) -> Result<()> {
        let mut processes = self.processes.lock();
        for &member in members {
            if processes[member].is_none() {
                processes[member] = Some(self.spawn(member, arguments)?);
            }
        }
        Ok(())
    }

    /// Sends a signal to those that are alive.
    pub(super) fn signal(&self, members: &[Member], send: fn(Process) -> Result<()>) -> Result<()> {
        let processes = self.processes.lock();
        let living = members.iter().filter_map(|&member| processes[member]);
        living.filter(|process| !process.has_ended()).try_for_each(send)
    }

    fn spawn(&self, member: Member, arguments: &[String]) -> Result<Process> {
        let (node, command_line) = &self.cast[member];
        if node.role == Role::Worker {
            // A worker's disk is at most a cache.
            super::disk::wipe(&node.dir)?;
        }
        let prefix = self.slow_sync.as_ref().map(SlowSync::prefix).unwrap_or_default();
        let program = self.installed.lock().get(&member).cloned();
        let program = program.as_deref().unwrap_or(&command_line[..1]);
        let command_line = [&prefix, program, &command_line[1..], arguments].concat();
        let mut cluster = self.cluster.lock();
        self.network.start_member(member, || cluster.spawn_into(&command_line, &self.log(member)))
    }

    /// Where `tagline up` has the member print.
    fn log(&self, member: Member) -> PathBuf {
        self.node(member).dir.with_extension("log")
    }
}
