//! Signals to a process on this machine, and what `/proc` says it has used.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::getxattr;
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, Signal, kill_process};

/// A process on this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pid: u32,
    /// When it started, or none if it was gone already. Ids can come round within seconds.
    start_ticks: Option<u64>,
}

/// The resources a process has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time since it started, over all its threads.
    pub cpu: Duration,
    /// Its resident memory now.
    pub resident_bytes: u64,
}

impl Process {
    /// The process that has this id now, and no later one that is given it.
    pub fn new(pid: u32) -> Self {
        Self { pid, start_ticks: stat(&format!("/proc/{pid}/stat")).and_then(|it| start(&it)) }
    }

    /// The calling process.
    pub fn this() -> Self {
        Self::new(std::process::id())
    }

    /// Its id.
    pub fn pid(self) -> u32 {
        self.pid
    }

    /// Ends it at once, as a crash would.
    pub fn kill(self) -> Result<()> {
        self.signal(Signal::KILL)
    }

    /// Asks it to hand over its work and stop.
    pub fn terminate(self) -> Result<()> {
        self.signal(Signal::TERM)
    }

    /// Freezes it with its sockets open, as a long stall would.
    pub fn pause(self) -> Result<()> {
        self.signal(Signal::STOP)
    }

    /// Wakes it from [`pause`](Self::pause).
    pub fn resume(self) -> Result<()> {
        self.signal(Signal::CONT)
    }

    /// Whether all its threads have ended, so that its files and ports are free.
    pub fn has_ended(self) -> bool {
        self.stat().is_none_or(|stat| stat[STATE] == "Z" && stat[THREADS] == "1")
    }

    /// What it has used, or `None` if it is gone.
    pub fn usage(self) -> Option<Usage> {
        let stat = self.stat()?;
        let resident_pages: u64 = stat[RESIDENT_PAGES].parse().ok()?;
        Some(Usage { cpu: cpu(&stat)?, resident_bytes: resident_pages * page_size() as u64 })
    }

    /// The time that its first thread has used.
    pub fn main_thread_cpu(self) -> Option<Duration> {
        cpu(&stat(&format!("/proc/{0}/task/{0}/stat", self.pid))?)
    }

    /// Its resident memory without the program's file, which all processes share.
    pub fn private_bytes(self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
        let kib = line.and_then(|it| it.trim_end_matches("kB").trim().parse::<u64>().ok());
        Ok(kib.context("the kernel does not report private memory")? << 10)
    }

    /// How many TCP connections it has open, if it listens on one port.
    pub fn connections(self) -> Result<usize> {
        let is_connected = |file: &fs::DirEntry| {
            let mut protocol = [0; 16];
            let name = getxattr(file.path(), "system.sockprotoname", &mut protocol);
            name.is_ok() && protocol.starts_with(b"TCP")
        };
        let files = fs::read_dir(format!("/proc/{}/fd", self.pid))?;
        // One of them listens.
        Ok(files.flatten().filter(is_connected).count().saturating_sub(1))
    }

    /// Its program and arguments.
    pub fn command_line(self) -> Result<Vec<String>> {
        let words = fs::read_to_string(format!("/proc/{}/cmdline", self.pid))
            .with_context(|| format!("reading the command line of process {}", self.pid))?;
        Ok(words.split_terminator('\0').map(String::from).collect())
    }

    fn signal(self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid.try_into()?).context("the process id is not known")?;
        self.stat().with_context(|| format!("process {} is gone", self.pid))?;
        kill_process(pid, signal).with_context(|| format!("signalling process {}", self.pid))
    }

    fn stat(self) -> Option<Vec<String>> {
        stat(&format!("/proc/{}/stat", self.pid)).filter(|it| start(it) == self.start_ticks)
    }
}

/// The fields of a `stat` file that follow the program's name, which may hold spaces.
fn stat(path: &str) -> Option<Vec<String>> {
    let line = fs::read_to_string(path).ok()?;
    let fields: Vec<_> = line.rsplit_once(") ")?.1.split(' ').map(String::from).collect();
    (fields.len() > RESIDENT_PAGES).then_some(fields)
}

fn start(stat: &[String]) -> Option<u64> {
    stat[START_TICKS].parse().ok()
}

fn cpu(stat: &[String]) -> Option<Duration> {
    let ticks = stat[USER_TICKS].parse::<u64>().ok()? + stat[SYSTEM_TICKS].parse::<u64>().ok()?;
    Some(Duration::from_secs_f64(ticks as f64 / clock_ticks_per_second() as f64))
}

const STATE: usize = 0;
const USER_TICKS: usize = 11;
const SYSTEM_TICKS: usize = 12;
const THREADS: usize = 17;
const START_TICKS: usize = 19;
const RESIDENT_PAGES: usize = 21;

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_process_is_measured_until_it_is_killed() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let process = Process::new(child.id());
        assert!(!process.has_ended());
        assert!(Process::this().usage().unwrap().resident_bytes > 0);

        process.pause().unwrap();
        process.kill().unwrap();
        child.wait().unwrap();
        assert!(process.has_ended());
        assert!(process.usage().is_none());
    }

    #[test]
    fn a_process_whose_id_has_passed_to_another_has_ended_and_takes_no_signals() {
        let heir = Process::this();
        let earlier = Process { start_ticks: heir.start_ticks.map(|it| it - 1), ..heir };
        assert!(earlier.has_ended() && earlier.resume().is_err());
        assert!(!heir.has_ended() && heir.resume().is_ok());
    }

    #[test]
    fn an_unknown_pid_never_signals_the_callers_own_group() {
        assert!(Process::new(0).resume().is_err());
    }
}
