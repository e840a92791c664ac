//! Billing from end to end on real processes, with every output judged by the oracle.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tagline_testbed::cluster::{Cli, Layout, LocalCluster, Node, Role, Status, free_ports};

const TAGLINE: &str = env!("CARGO_BIN_EXE_tagline");
const MESSY_LOAD: &str = "bench billing --json --rate 3000 --seconds 4 --attribution 1s --lateness 500ms \
                          --grace 2s --late 0.1 --duplicates 0.1 --orphans 0.1 --garbage 0.25 \
                          --shards 3 --input-retention 10s \
                          --linger-bids 50ms --linger-impressions 50ms --linger-clicks 2ms";
const MESSY_PARAMS: &str = "--param attribution=1s --param lateness=500ms --param grace=2s";

fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

/// The report of a run, and whether it exited with success.
fn report(command: &mut Command) -> (Value, bool) {
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    (serde_json::from_slice(&output.stdout).unwrap(), output.status.success())
}

/// A benchmark, aimed at this cluster.
fn bench(cluster: &LocalCluster, line: &str) -> Command {
    let mut command = Command::new(TAGLINE);
    command.args(words(line)).args(["--cluster", cluster.address()]);
    command
}

fn with_job(job: &str) -> LocalCluster {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    cluster.cli().run(&words(job)).unwrap();
    cluster
}

fn await_load(cli: &Cli) {
    let has_load = |status: &Status| status.tasks.iter().any(|task| task.markers > 20);
    cli.wait_until("the load has begun", Duration::from_secs(60), has_load).unwrap();
}

/// A messy and audited load that goes on for so long, and then until it is told to finish.
struct OpenEndedLoad(Child);

impl OpenEndedLoad {
    fn start(cluster: &LocalCluster, least_seconds: u64) -> Self {
        let length = format!("--seconds {least_seconds} --until-eof --audit");
        let mut command = bench(cluster, &MESSY_LOAD.replace("--seconds 4", &length));
        Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Checks that the load has lasted until now, and that every answer was right.
    #[track_caller]
    fn finish(mut self) {
        assert_eq!(self.0.try_wait().unwrap(), None, "the load had ended before the last fault");
        let output = self.0.wait_with_output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success(), "{:#}", report["violations"]);
    }
}

#[test]
fn the_benchmark_starts_a_cluster_and_finds_every_kind_of_output_right() {
    let mut command = Command::new(TAGLINE);
    command.args(words(MESSY_LOAD));
    let (report, success) = report(command.args(words("--workers 2 --tasks 6 --audit")));

    assert!(success, "{:#}", report["violations"]);
    assert!(report["rows"].as_object().unwrap().values().all(|count| count.as_u64() > Some(0)));
    assert!(report["audited"].as_u64() > Some(0));
    assert!(["per_second", "p50_ms", "p99_ms"].iter().all(|it| report[it].as_f64() > Some(0.0)));
}

#[test]
fn every_answer_is_right_when_a_fleet_writes_to_every_partition() {
    let line = "bench billing --json --rate 3000 --seconds 4 --attribution 1s --duplicates 0.1 \
                --orphans 0.1 --producers 40 --tasks 6";
    let (report, success) = report(Command::new(TAGLINE).args(words(line)));

    assert!(success, "{:#}", report["violations"]);
    assert!(
        ["charges", "unbilled", "spend"].iter().all(|it| report["rows"][it].as_u64() > Some(0))
    );
}

#[test]
fn every_valid_click_is_charged_once_however_producers_place_stamp_and_delay_it() {
    for producers in ["--mixed-producers", "--misplace"] {
        let mut command = Command::new(TAGLINE);
        command.args(words(MESSY_LOAD)).args(words("--workers 2 --tasks 8 --skew 100ms --audit"));
        let (report, success) = report(command.arg(producers));
        assert!(success, "{producers}: {:#}", report["violations"]);
    }
}

#[test]
fn a_marker_storm_that_cannot_be_held_fails_and_reports_the_rate_reached_for_both_orders() {
    let line = "bench markers --json --writers 4 --interval 1us --tags 2 --readers 4 --threads 1 \
                --seconds 2";
    let (report, success) = report(Command::new(TAGLINE).args(words(line)));

    assert!(!success);
    for order in ["ahead", "ordered"] {
        assert_eq!((&report[order]["held"], &report[order]["wrong"]), (&false.into(), &0.into()));
        assert!(report[order]["per_second"].is_number());
    }
}

#[test]
fn benchmarks_leave_alone_a_cluster_that_only_the_environment_names() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let pids = || Vec::from_iter(cluster.cli().status().unwrap().nodes.iter().map(|it| it.pid));
    let before = pids();
    for line in [
        "bench recovery --json --job tally --state-mb 1 --history-mb 2",
        "bench billing --json --rate 1000 --seconds 1 --attribution 1s --lateness 500ms",
    ] {
        let mut command = Command::new(TAGLINE);
        command.env("TAGLINE_CLUSTER", cluster.address()).env("TAGLINE_TLS", "/nowhere");
        command.args(words(line));
        let (report, success) = report(command.args(words("--workers 2 --racks 2 --tasks 4")));
        assert_eq!(cluster.cli().run(&words("stream list --json")).unwrap(), "[]\n");
        assert_eq!(pids(), before);
        assert!(success, "{report:#}");
    }
}

#[test]
fn a_crowd_loses_a_tenth_of_its_workers_and_every_kind_of_process_is_counted() {
    let line = words("bench crowd --json --workers 10 --seconds 1");
    let (report, success) = report(Command::new(TAGLINE).args(line));

    assert!(success, "{:#}", report["violations"]);
    assert_eq!(report["killed"].as_array().unwrap().len(), 1);
    for kind in ["controller", "log_node", "join"] {
        for figure in ["connections", "messages_per_second", "bytes_per_second", "memory_bytes"] {
            assert!(report["most"][kind][figure].as_f64() > Some(0.0), "{kind} has no {figure}");
        }
    }
}

#[test]
fn every_answer_is_right_on_a_secured_cluster_too() {
    let mut command = Command::new(TAGLINE);
    command.args(words(MESSY_LOAD));
    let (report, success) = report(command.args(words("--workers 2 --tasks 6 --secure")));
    assert!(success, "{:#}", report["violations"]);
}

#[test]
fn the_benchmark_fails_a_job_that_keeps_other_rules() {
    let cluster = with_job(&format!("job start billing {}", MESSY_PARAMS.replace("=1s", "=1m")));
    let (report, success) = report(bench(&cluster, MESSY_LOAD).args(["--seed", "1"]));

    assert!(!success);
    assert_eq!(report["violations"]["examples"][0]["rule"], "outcome");
}

#[test]
fn one_process_judges_all_that_two_others_send() {
    spread_over_three("");
}

#[test]
fn one_process_judges_all_that_two_others_send_and_read() {
    spread_over_three(&format!("--relay 127.0.0.1:{}", free_ports(1).unwrap()));
}

fn spread_over_three(options: &str) {
    // A process that is not ready by the agreed time refuses to start, which shows nothing.
    let is_late = |it: &Output| String::from_utf8_lossy(&it.stderr).contains("time to start");
    let mut runs = [10, 30, 90].into_iter().map(|lead_s| run_three_shares(options, lead_s));
    let outputs = runs.find(|it| !it.iter().any(is_late)).expect("they never started together");

    for Output { status, stdout, stderr } in outputs {
        let [stdout, stderr] = [&stdout, &stderr].map(|it| String::from_utf8_lossy(it));
        assert!(status.success(), "{stdout}\n{stderr}");
    }
}

fn run_three_shares(options: &str, lead_s: u64) -> [Output; 3] {
    let job = &format!("job start billing --partitions 3 {MESSY_PARAMS}");
    let cluster = with_job(job);
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + lead_s;
    let share = |index| {
        let mut command = bench(&cluster, MESSY_LOAD);
        command.args(words(&format!("--seed 2 --start-at {start} --share {index}/2")));
        command.args(options.split_whitespace()).output().unwrap()
    };
    std::thread::scope(|scope| {
        [0, 1, 2].map(|index| scope.spawn(move || share(index))).map(|it| it.join().unwrap())
    })
}

#[test]
fn a_log_node_and_a_worker_are_drained_and_switched_off_under_load() {
    let layout = Layout { log_nodes: 4, restart: false, ..Layout::default() };
    let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let job = &format!("job start billing --tasks 6 {MESSY_PARAMS}");
    cluster.cli().run(&words(job)).unwrap();
    let status = cluster.cli().status().unwrap();
    let leaving = [status.node(Role::Log, 2), status.nodes_of(Role::Worker).next()];

    let load = OpenEndedLoad::start(&cluster, 10);
    await_load(cluster.cli());
    for node in leaving.map(Option::unwrap) {
        cluster.cli().run(&["drain", &node.id.to_string()]).unwrap();
        node.process().kill().unwrap();
    }
    load.finish();
    assert!(cluster.cli().status().unwrap().shards.iter().all(|it| !it.replicas.contains(&2)));
}

#[test]
fn shards_are_added_and_the_job_is_spread_over_them_under_load() {
    let job = &format!("job start billing --tasks 12 {MESSY_PARAMS}");
    let cluster = with_job(job);
    let json = |line| serde_json::from_str::<Value>(&cluster.cli().run(&words(line)).unwrap());

    let load = OpenEndedLoad::start(&cluster, 8);
    await_load(cluster.cli());
    json("shard add 3 --json").unwrap();
    let moves = json("shard rebalance --json").unwrap();
    assert_ne!(moves, Value::Array(Vec::new()));
    load.finish();
    let shards = json("shard list --json").unwrap();
    let mut tasks = shards.as_array().unwrap().iter().map(|it| it["tasks"].as_u64().unwrap());
    assert!(tasks.all(|count| (2..=3).contains(&count)), "{shards}");
    assert_eq!(json("shard rebalance --json").unwrap(), Value::Array(Vec::new()));
}

#[test]
fn every_answer_is_right_with_no_memory_for_state_when_caches_are_deleted_and_damaged() {
    let mut cluster =
        LocalCluster::start(TAGLINE, &Layout { workers: 0, ..Layout::default() }).unwrap();
    for name in ["one", "two"] {
        let (address, dir) = (cluster.address(), cluster.home().join(name));
        let options =
            format!("--cluster {address} --threads 1 --memory 1MiB --dir {}", dir.display());
        let line = [TAGLINE, "worker"].into_iter().chain(words(&options)).map(String::from);
        cluster.spawn(&Vec::from_iter(line)).unwrap();
    }
    let cli = cluster.cli().clone();
    cli.run(&words("job start billing --tasks 4 --param attribution=12s --param grace=2s"))
        .unwrap();
    let line = "bench billing --json --rate 60000 --seconds 16 --attribution 12s --grace 2s \
                --duplicates 0.1";
    let mut command = bench(&cluster, line);
    let run = std::thread::spawn(move || report(&mut command));
    let workers = || Vec::from_iter(cli.status().unwrap().nodes_of(Role::Worker).cloned());
    // A cache has no name, but the kernel shows the files that a process has open.
    let caches = || {
        let of_worker = |worker: Node| {
            let files = std::fs::read_dir(format!("/proc/{}/fd", worker.pid)).into_iter().flatten();
            let is_cache =
                move |it: &PathBuf| it.read_link().is_ok_and(|it| it.starts_with(&worker.dir));
            files.flatten().map(|file| file.path()).filter(is_cache)
        };
        Vec::from_iter(workers().into_iter().flat_map(of_worker))
    };
    let instances = || cli.status().unwrap().tasks.iter().map(|it| it.instance).sum::<u64>();

    std::thread::sleep(Duration::from_secs(4));
    workers().iter().for_each(|worker| std::fs::remove_dir_all(&worker.dir).unwrap());
    std::thread::sleep(Duration::from_secs(3));
    let (before, caches) = (instances(), caches());
    assert!(!caches.is_empty());
    for cache in caches {
        let bytes = vec![0x55; std::fs::metadata(&cache).unwrap().len() as usize];
        File::options().write(true).open(cache).unwrap().write_all(&bytes).unwrap();
    }
    cli.wait_until("the damage is noticed", Duration::from_secs(60), |_| instances() > before)
        .unwrap();
    std::thread::sleep(Duration::from_secs(3));
    workers()[0].process().kill().unwrap();

    let (report, success) = run.join().unwrap();
    assert!(success, "{:#}", report["violations"]);
}

#[test]
fn every_process_is_restarted_in_turn_and_every_answer_is_right() {
    let layout = Layout { restart: false, ..Layout::default() };
    let mut cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let cli = cluster.cli().clone();
    let job = &format!("job start billing --tasks 6 {MESSY_PARAMS}");
    cli.run(&words(job)).unwrap();
    let load = OpenEndedLoad::start(&cluster, 15);
    std::thread::sleep(Duration::from_secs(2));
    await_load(&cli);

    for node in cli.status().unwrap().nodes {
        let command_line = node.process().command_line().unwrap();
        node.process().terminate().unwrap();
        while !node.process().has_ended() {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(cli.run(&words("wait --timeout 0s")).is_err(), "{} is missed", node.name());
        cluster.spawn(&command_line).unwrap();
        cli.run(&words("wait --timeout 1m")).unwrap();
    }
    load.finish();
}

#[test]
fn a_founder_that_was_removed_is_not_missed_when_another_loses_its_disk() {
    let layout = Layout { log_nodes: 4, workers: 0, restart: false, ..Layout::default() };
    let mut cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let cli = cluster.cli().clone();
    let run = |line: &str| cli.run(&words(line)).map_err(|error| error.to_string());
    run("stream create kept --partitions 1").unwrap();
    run("stream write kept before").unwrap();
    let status = cli.status().unwrap();
    let [leaving, wiped] = [2, 3].map(|id| status.node(Role::Log, id).unwrap());

    assert!(run("remove 2").unwrap_err().contains("2 is running"));
    run("drain 2").unwrap();
    leaving.process().kill().unwrap();
    run("remove 2").unwrap();
    let command_line = wiped.process().command_line().unwrap();
    wiped.process().kill().unwrap();
    assert!(run("remove 3").unwrap_err().contains("still holds"));
    while !wiped.process().has_ended() {
        std::thread::sleep(Duration::from_millis(10));
    }
    std::fs::remove_dir_all(&wiped.dir).unwrap();
    cluster.spawn(&command_line).unwrap();

    run("wait --timeout 1m").unwrap();
    assert_eq!(cli.status().unwrap().nodes.len(), 3);
    assert_eq!(run("stream read kept").unwrap(), "before\n");
}
