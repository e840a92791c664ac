//! Clients that take a node's memory or its file descriptors, and then do nothing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::{scope, sleep};
use std::time::Duration;

use kafka_protocol::messages::{ApiVersionsRequest, LeaveGroupRequest, ProduceRequest};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tagline_testbed::cluster::Process;

use crate::harness::{Cluster, until};
use crate::wire::*;

const MIB: usize = 1 << 20;

/// The start of a Produce request of `len` bytes.
fn start_of_produce(len: usize, sent: usize) -> Vec<u8> {
    [&(len as u32).to_be_bytes()[..], &vec![0; sent]].concat()
}

/// Sends as much of `bytes` as the node takes.
fn hog(cluster: &Cluster, node: usize, bytes: &[u8]) -> TcpStream {
    let Wire(mut socket) = cluster.connect(node);
    socket.set_write_timeout(Some(Duration::from_millis(50))).unwrap();
    drop(socket.write_all(bytes));
    socket
}

fn evicted(cluster: &Cluster, node: usize, reason: &str) -> u64 {
    let (Wire(mut socket), mut page) = (cluster.connect(node), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    socket.read_to_string(&mut page).unwrap();
    let name = format!("tagline_connections_evicted_total{{reason=\"{reason}\"}} ");
    page.lines().find_map(|line| line.strip_prefix(&name)).expect(&page).parse().unwrap()
}

/// A request with a batch of this size for each of so many partitions.
fn request(partitions: i32, batch_bytes: usize) -> ProduceRequest {
    produce((0..partitions).map(|partition| (partition, batch(&[&"x".repeat(batch_bytes)], None))))
}

fn store(cluster: &Cluster, request: &ProduceRequest) {
    cluster.with_leader(|wire| {
        offsets(wire.call(request).map_err(lost)?).into_iter().try_for_each(|fate| fate.map(drop))
    });
}

#[test]
fn half_sent_requests_of_every_size_take_bounded_memory_and_others_are_still_served() {
    let cluster = Cluster::start(&["--partitions", "6"]);
    let leader = cluster.leader_index();
    let process = cluster.processes()[leader];
    let before = process.private_bytes().unwrap();
    let mut hogs = Vec::new();
    for (count, len) in [(24, 64 * MIB), (24, 16 * MIB), (100, 2 * MIB), (200, MIB / 8)] {
        let half = start_of_produce(len, len / 4 * 3);
        hogs.extend((0..count).map(|_| hog(&cluster, leader, &half)));
    }
    let taken = process.private_bytes().unwrap().saturating_sub(before);
    assert!(taken < 500 * MIB as u64, "the node took {taken} bytes");

    for (partitions, batch_bytes) in [(1, 100), (1, MIB / 8), (1, MIB), (2, 3 * MIB), (6, 3 * MIB)]
    {
        store(&cluster, &request(partitions, batch_bytes));
    }
    assert!(evicted(&cluster, leader, "slow") > 0);
}

#[test]
fn more_large_requests_than_fit_in_the_budget_at_once_are_all_stored() {
    let cluster = Cluster::start(&[]);
    let request = request(1, 3 * MIB);
    scope(|threads| (0..60).for_each(|_| _ = threads.spawn(|| store(&cluster, &request))));
}

/// franz-go fills a request up to Kafka's limit of 100 MiB, and sends the same one after a hang-up.
#[test]
fn a_request_of_nearly_the_size_that_kafka_takes_is_stored() {
    let cluster = Cluster::start(&["--partitions", "33"]);
    store(&cluster, &request(33, 3 * MIB));
    assert_eq!(cluster.read_all()[0].1.len(), 3 * MIB);
}

#[test]
fn a_slow_sender_is_served_while_nobody_needs_its_memory() {
    let cluster = Cluster::start(&[]);
    let (mut wire, frame) = (cluster.leader(), encode(8, &request(1, MIB)).unwrap());
    wire.0.write_all(&(frame.len() as u32).to_be_bytes()).unwrap();
    for part in frame.chunks(MIB / 16) {
        sleep(Duration::from_millis(200));
        wire.0.write_all(part).unwrap();
    }
    assert_eq!(offsets(wire.receive::<ProduceRequest>().unwrap()), [Ok(0)]);
}

fn limit_open_files(process: Process, files: u64) {
    let limit = Rlimit { current: Some(files), maximum: Some(files) };
    prlimit(Pid::from_raw(process.pid() as i32), Resource::Nofile, limit).unwrap();
}

#[test]
fn idle_connections_leave_file_descriptors_for_the_store_for_peers_and_for_new_clients() {
    const FILES: u64 = 320;
    let cluster = Cluster::start(&[]);
    let (leader, processes) = (cluster.leader_index(), cluster.processes());
    limit_open_files(processes[leader], FILES);
    let silent = || cluster.connect(leader);
    let idle = || {
        let mut wire = cluster.connect(leader);
        drop(wire.call(&ApiVersionsRequest::default()));
        wire
    };
    let _hogs = Vec::from_iter((0..FILES).flat_map(|_| [silent(), idle()]));
    assert!(evicted(&cluster, leader, "idle") > FILES);

    // This is more than a segment holds, so the store must open new files.
    (0..30).for_each(|_| store(&cluster, &request(1, 3 * MIB)));
    let follower = processes[(leader + 1) % 3];
    follower.kill().unwrap();
    until(|| Ok(follower.has_ended() && cluster.is_in_sync()));
    assert!(!processes[leader].has_ended());
}

#[test]
fn a_leave_of_more_members_than_a_group_can_have_is_refused() {
    let request = LeaveGroupRequest::default().with_members(vec![Default::default(); 2001]);
    let answer = Cluster::start(&[]).connect(0).call(&request).unwrap();
    assert_eq!(answer.error_code, kafka_protocol::ResponseError::InvalidRequest.code());
}
