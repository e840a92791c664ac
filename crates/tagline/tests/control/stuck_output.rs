//! Processes whose standard output and error are a full disk, or a pipe that nobody reads.

use std::fs::File;
use std::io::{BufRead, BufReader, PipeReader, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::process::{Child, Command};

use rustix::fs::{OFlags, fcntl_setfl};
use tagline_testbed::cluster::{Cli, Process, Role, Status, free_ports};
use tempfile::TempDir;

use crate::harness::{PATIENCE, TAGLINE, eventually};

/// A process that ends with the test.
struct Running(Child);

impl Running {
    fn start(arguments: &str, output: &OwnedFd) -> Self {
        let mut command = Command::new(TAGLINE);
        command.args(arguments.split(' ')).env("TAGLINE_LOG", "info");
        command.stdout(output.try_clone().unwrap()).stderr(output.try_clone().unwrap());
        Self(command.spawn().unwrap())
    }

    async fn exit_code(&mut self) -> Option<i32> {
        eventually("it has ended", async || self.0.try_wait().unwrap()).await.code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

fn full_disk() -> OwnedFd {
    File::options().write(true).open("/dev/full").unwrap().into()
}

/// A pipe in which the next write blocks.
fn full_pipe() -> (PipeReader, OwnedFd) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer.into())
}

/// A cluster of one node, and its address.
fn node(dir: &TempDir, output: &OwnedFd) -> (Running, Cli) {
    let (address, dir) = (format!("127.0.0.1:{}", free_ports(1).unwrap()), dir.path().display());
    let line = format!("node --id 1 --listen {address} --create 1={address} --dir {dir}");
    let (node, cli) = (Running::start(&line, output), Cli::new(TAGLINE, address));
    cli.run(&["init", "--timeout", "60s"]).unwrap();
    let is_led = |status: &Status| status.shards.iter().all(|shard| shard.leader.is_some());
    cli.wait_until("its shards have leaders", PATIENCE, is_led).unwrap();
    (node, cli)
}

fn dropped_lines(cli: &Cli) -> u64 {
    let (mut socket, mut page) = (TcpStream::connect(cli.address()).unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    socket.read_to_string(&mut page).unwrap();
    let count = page.lines().find_map(|line| line.strip_prefix("tagline_log_lines_dropped_total "));
    count.expect(&page).parse().unwrap()
}

#[tokio::test]
async fn a_node_and_a_worker_run_a_job_and_stop_when_asked() {
    let (_unread, pipe) = full_pipe();
    for output in [full_disk(), pipe] {
        let dir = TempDir::new().unwrap();
        let (node, cli) = node(&dir, &output);
        let worker = Running::start(&format!("worker --cluster {}", cli.address()), &output);
        cli.run(&["job", "start", "billing", "--partitions", "1"]).unwrap();
        cli.run(&["job", "stop", "billing"]).unwrap();
        for mut process in [worker, node] {
            Process::new(process.0.id()).terminate().unwrap();
            assert_eq!(process.exit_code().await, Some(0));
        }
    }
}

#[tokio::test]
async fn up_goes_on_restarting_its_processes() {
    let (_unread, pipe) = full_pipe();
    for output in [full_disk(), pipe] {
        let (dir, port) = (TempDir::new().unwrap(), free_ports(3).unwrap());
        let line = format!("up --workers 0 --port {port} --dir {}", dir.path().display());
        let _up = Running::start(&line, &output);
        let cli = Cli::new(TAGLINE, format!("127.0.0.1:{port}"));
        // A process that dies before the cluster is ready ends `up`, and nothing shows when that is.
        eventually("the cluster is whole", async || cli.run(&["wait"]).ok()).await;
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        let first = cli.status().unwrap().node(Role::Log, 2).unwrap().process();
        first.kill().unwrap();
        let is_back = |status: &Status| {
            status.node(Role::Log, 2).is_some_and(|node| node.up && node.process() != first)
        };
        cli.wait_until("node 2 is back", PATIENCE, is_back).unwrap();
    }
}

#[tokio::test]
async fn dropped_lines_are_counted_and_the_log_says_so_once_it_is_read_again() {
    let (dir, (reader, pipe)) = (TempDir::new().unwrap(), full_pipe());
    let (_node, cli) = node(&dir, &pipe);
    while dropped_lines(&cli) == 0 {
        for _ in 0..1000 {
            // Each of these is logged, as a client that does not speak the protocol.
            let mut socket = TcpStream::connect(cli.address()).unwrap();
            socket.write_all(b"\xffXYZ").unwrap();
            drop(socket.read(&mut [0]));
        }
    }
    let mut lines = BufReader::new(reader).lines();
    assert!(lines.any(|line| line.unwrap().contains("did not take some of the log")));
}

#[tokio::test]
async fn a_node_that_cannot_start_exits_with_its_usual_code_and_says_why_if_it_can() {
    let ((_unread, stuck), (reader, pipe)) = (full_pipe(), std::io::pipe().unwrap());
    for output in [full_disk(), stuck, pipe.into()] {
        let mut node = Running::start("node --id 1 --dir /nowhere --listen 127.0.0.1:1", &output);
        assert_eq!(node.exit_code().await, Some(1));
    }
    assert!(std::io::read_to_string(reader).unwrap().starts_with("error: "));
}
