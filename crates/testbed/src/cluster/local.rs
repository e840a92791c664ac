//! A `tagline up` cluster on free ports and in a temporary folder.
//!
//! It leaves no process and no file behind, however its owner ends: by `kill -9` too.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::fd::OwnedFd;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

use super::{Cli, Process};

const PATIENCE: Duration = Duration::from_secs(60);

/// The shape of a local cluster: the options of `tagline up`.
#[derive(Clone, Debug)]
pub struct Layout {
    /// Processes that hold the log.
    pub log_nodes: u16,
    /// Data shards.
    pub shards: u16,
    /// Processes that run tasks.
    pub workers: u16,
    /// Failure domains that the processes are spread over.
    pub racks: u16,
    /// Whether `up` restarts a process that dies. If not, see [`LocalCluster::spawn`].
    pub restart: bool,
    /// The first port; free ones are found if this is `None`.
    pub port: Option<u16>,
    /// Further arguments for `tagline up`.
    pub arguments: Vec<String>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            log_nodes: 3,
            shards: 2,
            workers: 2,
            racks: 3,
            restart: true,
            port: None,
            arguments: Vec::new(),
        }
    }
}

impl Layout {
    /// How many consecutive ports the cluster may use.
    pub fn ports(&self) -> u16 {
        self.log_nodes + self.workers + 3
    }
}

/// A running cluster. Dropping it kills every process and deletes the data.
#[derive(Debug)]
pub struct LocalCluster {
    cli: Cli,
    home: PathBuf,
    /// `tagline up`, which leads a process group that holds the whole cluster.
    up: Child,
    /// Processes started by [`Self::spawn`], in the same group.
    spawned: Vec<Child>,
    /// A shell that clears everything away when its input closes, as it does when we end.
    janitor: Child,
}

impl LocalCluster {
    /// Starts a cluster with the `tagline` binary at `executable`, and waits until it is ready.
    pub fn start(executable: impl AsRef<Path>, layout: &Layout) -> Result<Self> {
        let port = layout.port.map_or_else(|| free_ports(layout.ports()), Ok)?;
        let Layout { log_nodes, shards, workers, racks, .. } = layout;
        let shape = format!(
            "--log-nodes {log_nodes} --shards {shards} --workers {workers} --racks {racks}"
        );
        let options = (shape.split(' ').chain((!layout.restart).then_some("--no-restart")))
            .chain(layout.arguments.iter().map(String::as_str));
        Self::start_with(executable.as_ref(), port, options)
    }

    /// The same, with only these options for `tagline up`, so that it decides the rest.
    pub(crate) fn start_with<'a>(
        executable: &Path,
        port: u16,
        options: impl Iterator<Item = &'a str>,
    ) -> Result<Self> {
        let home = tempfile::Builder::new().prefix("tagline-").tempdir()?;
        let output = File::options().create(true).append(true).open(home.path().join(OUTPUT))?;
        let up = Command::new(executable)
            .args(["up", "--dir"])
            .arg(home.path().join("cluster"))
            .args(["--port", &port.to_string()])
            .args(options)
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("starting {}", executable.display()))?;
        let janitor = Command::new("sh")
            .args([
                "-c",
                r#"read _; kill -s KILL -- "-$0"; rm -rf "$1" || { sleep 1; rm -rf "$1"; }"#,
            ])
            .arg(up.id().to_string())
            .arg(home.path())
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        let cli = Cli::new(executable, format!("127.0.0.1:{port}"));
        let cluster = Self { cli, home: home.keep(), up, spawned: Vec::new(), janitor };
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// The command line, pointed at this cluster.
    pub fn cli(&self) -> &Cli {
        &self.cli
    }

    /// Where Tagline's and Kafka's clients connect.
    pub fn address(&self) -> &str {
        self.cli.address()
    }

    /// A folder that is deleted with the cluster, whose data is under `cluster` in it.
    pub fn home(&self) -> &Path {
        &self.home
    }

    /// Everything that `tagline up` and spawned processes have printed.
    pub fn output(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.home.join(OUTPUT)).unwrap_or_default()).into_owned()
    }

    /// Everything in the logs of the nodes and workers that `tagline up` has started.
    pub fn logs(&self) -> String {
        let files = fs::read_dir(self.home.join("cluster")).into_iter().flatten().flatten();
        let logs = files.map(|it| it.path()).filter(|it| it.extension() == Some("log".as_ref()));
        logs.flat_map(fs::read).map(|it| String::from_utf8_lossy(&it).into_owned()).collect()
    }

    /// Starts a process that ends with the cluster. To restart a node by hand, save its
    /// [`Process::command_line`], kill it, and pass the line here.
    pub fn spawn(&mut self, command_line: &[String]) -> Result<Process> {
        self.spawn_into(command_line, &self.home.join(OUTPUT))
    }

    /// The same, with what it prints added to the file `log`.
    pub fn spawn_into(&mut self, command_line: &[String], log: &Path) -> Result<Process> {
        self.spawned.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        let (program, arguments) = command_line.split_first().context("no program to run")?;
        let output = File::options().create(true).append(true).open(log)?;
        let child = Command::new(program)
            .args(arguments)
            .process_group(self.up.id().try_into()?)
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("starting {program}"))?;
        let process = Process::new(child.id());
        self.spawned.push(child);
        Ok(process)
    }

    fn wait_until_ready(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !self.output().lines().any(|line| line.starts_with("ready")) {
            let waiting = !Process::new(self.up.id()).has_ended() && Instant::now() < deadline;
            ensure!(waiting, "`tagline up` did not get ready. It printed:\n{}", self.output());
            sleep(Duration::from_millis(10));
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("The cluster printed:\n{}\nIts logs have:\n{}", self.output(), self.logs());
        }
        // Waiting closes the janitor's input. `up` is reaped after it, so that the group's id
        // cannot have passed to a stranger.
        for child in [&mut self.janitor, &mut self.up].into_iter().chain(&mut self.spawned) {
            let _ = child.wait();
        }
    }
}

const OUTPUT: &str = "output.log";

/// The first of `count` consecutive ports that are free now.
///
/// They lie below the range that the kernel gives to outgoing connections, so a node that is down
/// for a while finds its port still free.
///
/// No other caller, in any process, gets them while this one lives. The claim is a UDP socket on
/// the first port of each block, which leaves the TCP ports themselves free.
pub fn free_ports(count: u16) -> Result<u16> {
    const BLOCK: u16 = 16;
    static CLAIMS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    for _ in 0..100 {
        let first = rand::random_range(10_000..32_000 - count).next_multiple_of(BLOCK);
        let mut addresses = (first..first + count).map(|port| (Ipv4Addr::LOCALHOST, port));
        let claims = addresses.clone().step_by(BLOCK.into()).map(UdpSocket::bind);
        if let Ok(claims) = claims.collect::<Result<Vec<_>, _>>()
            && addresses.all(|(_, port)| probe(port).is_ok())
        {
            CLAIMS.lock().extend(claims);
            return Ok(first);
        }
    }
    bail!("found no {count} consecutive free ports")
}

/// Binds a port, which fails if something listens there.
///
/// The probe itself must not listen. A child that another thread spawns holds a copy of it until
/// its exec, and a copy that listened would keep the port from the process that it was meant for.
fn probe(port: u16) -> Result<OwnedFd> {
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_probe_that_lives_on_in_a_child_keeps_nobody_from_the_port() {
        let port = free_ports(1).unwrap();
        let _copy = probe(port).unwrap();
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        assert!(probe(port).is_err(), "a port that is in use was taken for free");
    }
}
