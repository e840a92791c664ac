//! Metrics, health and logs of real processes.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::Value;
use tagline_metadata::status::Role;
use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, log_node};

/// The status code and the body.
fn get_as(host: &str, address: &str, path: &str) -> (u16, String) {
    let (mut connection, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    let request = format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n");
    connection.write_all(request.as_bytes()).unwrap();
    connection.read_to_string(&mut answer).unwrap();
    (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.into())
}

pub fn get(address: &str, path: &str) -> (u16, String) {
    get_as(address, address, path)
}

/// The sum of a metric over all its series in all the pages.
pub fn total(pages: &str, metric: &str) -> f64 {
    let series = pages.lines().filter(|line| line.split(['{', ' ']).next() == Some(metric));
    series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[tokio::test]
async fn every_process_serves_metrics_and_health_and_logs_json_if_asked() {
    let arguments = vec!["--log-format".into(), "json".into()];
    let cluster = LocalCluster::start(TAGLINE, &Layout { arguments, ..Layout::default() }).unwrap();
    assert!(cluster.output().contains(&format!("console at http://{}/", cluster.address())));
    cluster.cli().run(&["job", "start", "tally", "--partitions", "2"]).unwrap();
    cluster.cli().run(&["stream", "write", "touches", "-K", ":", "a:", "b:", "c:"]).unwrap();
    let processes = connect(&cluster).await.status().await.nodes;
    assert_eq!(processes.iter().filter(|it| it.role == Role::Worker).count(), 2);

    eventually("the work shows in the metrics", async || {
        let pages: String = processes.iter().map(|it| get(&it.address, "/metrics").1).collect();
        let is = |metric, value| total(&pages, metric) == value;
        let is_counted = is("tagline_task_records_total", 3.0)
            && total(&pages, "tagline_task_latency_seconds_count") >= 1.0
            && is("tagline_job_tasks_running", 2.0)
            && is("tagline_process_up", 5.0)
            && is("tagline_replica_leader", 3.0);
        is_counted.then_some(())
    })
    .await;
    for process in &processes {
        let passes = |path| get(&process.address, path) == (200, "ok\n".into());
        eventually("it is well", async || (passes("/healthz") && passes("/readyz")).then_some(()))
            .await;
    }
    for name in ["node-1", "worker-1"] {
        let log = std::fs::read_to_string(cluster.home().join(format!("cluster/{name}.log")));
        let first: Value = serde_json::from_str(log.unwrap().lines().next().unwrap()).unwrap();
        assert!(first["level"].is_string() && first["message"].is_string(), "{first}");
    }
}

#[tokio::test]
async fn a_node_without_its_peers_is_alive_but_not_ready() {
    let cluster = cluster(3, &[]);
    for peer in [2, 3].map(|id| log_node(&cluster, id)) {
        kill(peer).await;
    }
    let unready = async || Some(get(cluster.address(), "/readyz")).filter(|it| it.0 == 503);
    let (_, problems) = eventually("it is not ready", unready).await;
    assert!(problems.contains("no leader"), "{problems}");
    assert_eq!(get(cluster.address(), "/healthz").0, 200);
    assert_eq!(get(cluster.address(), "/api/overview").0, 200);
}

#[test]
fn a_web_site_cannot_read_a_local_cluster_under_a_name_of_its_own() {
    let cluster = cluster(1, &[]);
    assert_eq!(get_as("localhost:9092", cluster.address(), "/api/streams").0, 200);
    assert_eq!(get_as("localhost.example.com", cluster.address(), "/api/streams").0, 403);
}

#[tokio::test]
async fn a_worker_without_its_cluster_is_alive_but_not_ready_whether_it_has_tasks_or_not() {
    let layout = Layout { log_nodes: 1, restart: false, ..Layout::default() };
    let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    cluster.cli().run(&["job", "start", "tally", "--partitions", "1"]).unwrap();
    let mut workers = connect(&cluster).await.status().await.nodes;
    workers.retain(|it| it.role == Role::Worker);
    assert_eq!(workers.len(), 2);
    let all_say = async |path, code| {
        let do_all =
            async || workers.iter().all(|it| get(&it.address, path).0 == code).then_some(());
        eventually(&format!("{path} gives {code}"), do_all).await
    };
    all_say("/readyz", 200).await;
    kill(log_node(&cluster, 1)).await;
    all_say("/readyz", 503).await;
    all_say("/healthz", 200).await;
}
