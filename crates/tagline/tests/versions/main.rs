//! Rolling out other builds of a job, on real processes.
//!
//! This has a `main` of its own, because it is also those builds: `BUILD` says which.

mod builds;
mod growing;

use std::collections::BTreeMap;
use std::io::Write;
use std::process::{Command, ExitCode, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tagline_testbed::cluster::{Layout, LocalCluster, Process, Role};

const TAGLINE: &str = env!("CARGO_BIN_EXE_tagline");
const PATIENCE: Duration = Duration::from_secs(60);

fn main() -> ExitCode {
    if let Ok(build) = std::env::var("BUILD") {
        return tagline_stream::main(&[builds::definition(&build)]);
    }
    thread::scope(|scope| {
        scope.spawn(billing_stays_right_through_an_upgrade_a_crash_in_it_and_a_rollback);
        scope.spawn(growing::billing_grows_through_crashes_and_no_lookup_is_behind_a_consumer);
        scope.spawn(new_code_goes_on_from_the_old_state_and_code_that_cannot_never_runs);
    });
    another_versions_program_finds_a_key_that_is_in_no_table();
    a_users_version_3_is_not_taken_for_the_built_in_one_and_version_2_is_asked_to_upgrade();
    ExitCode::SUCCESS
}

struct Fleet(LocalCluster);

impl Fleet {
    fn new(workers: u16) -> Self {
        let layout = Layout { workers, restart: false, ..Layout::default() };
        Self(LocalCluster::start(TAGLINE, &layout).unwrap())
    }

    fn words(&self, build: &str, line: &str) -> Vec<String> {
        let program = std::env::current_exe().unwrap().display().to_string();
        let start = ["env".into(), format!("BUILD={build}"), program];
        let line = format!("{line} --cluster {}", self.0.address());
        start.into_iter().chain(line.split(' ').map(String::from)).collect()
    }

    fn add_worker(&mut self, build: &str) -> Process {
        let worker = self.0.spawn(&self.words(build, "worker --threads 1")).unwrap();
        let joined = self.0.cli().wait_until("the worker has joined", PATIENCE, |status| {
            status.nodes.iter().any(|node| node.pid == worker.pid())
        });
        joined.map(|_| worker).unwrap()
    }

    /// Runs a command of a build, and gives its complaint if it fails.
    fn run(&self, build: &str, line: &str) -> Result<(), String> {
        let output = Command::new("env").args(&self.words(build, line)[1..]).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    fn tagline(&self, line: &str) -> String {
        self.0.cli().run(&Vec::from_iter(line.split_whitespace())).unwrap()
    }

    fn tasks_on(&self, worker: Process) -> usize {
        let status = self.0.cli().status().unwrap();
        let id = status.nodes_of(Role::Worker).find(|it| it.pid == worker.pid()).map(|it| it.id);
        status.tasks.iter().filter(|task| task.worker == id).count()
    }

    fn sums(&self) -> Vec<(u32, u64, String)> {
        let rows = self.tagline("stream read sums");
        rows.lines().map(|row| serde_json::from_str(row).unwrap()).collect()
    }

    fn await_sums(&self, wanted: impl Fn(&[(u32, u64, String)]) -> bool) {
        let start = Instant::now();
        while !wanted(&self.sums()) {
            assert!(start.elapsed() < PATIENCE, "the sums did not come");
            thread::sleep(Duration::from_millis(100));
        }
    }
}

fn billing_stays_right_through_an_upgrade_a_crash_in_it_and_a_rollback() {
    let mut fleet = Fleet::new(2);
    let times = "attribution=1s --param lateness=500ms --param grace=2s";
    fleet.tagline(&format!("job start billing --tasks 24 --standbys 1 --param {times}"));
    let new = [(); 2].map(|()| fleet.add_worker("billing-4"));
    let load = "bench billing --json --audit --rate 3000 --seconds 10 --attribution 1s --grace 2s \
                --lateness 500ms --late 0.1 --duplicates 0.1 --orphans 0.1 --garbage 0.25 \
                --linger-bids 50ms --linger-impressions 50ms --linger-clicks 2ms";
    thread::scope(|scope| {
        let load =
            scope.spawn(|| fleet.tagline(&format!("{load} --cluster {}", fleet.0.address())));
        thread::sleep(Duration::from_secs(2));
        let refusal = fleet.run("billing-4", "upgrade billing --param skew=2s").unwrap_err();
        assert!(refusal.contains("skew was 5s and would be 2s"), "{refusal}");
        assert_eq!(new.map(|it| fleet.tasks_on(it)), [0, 0]);

        let upgrade = scope.spawn(|| fleet.run("billing-4", "upgrade billing"));
        let mut victims_tasks = 0;
        while victims_tasks == 0 {
            let was_finished = upgrade.is_finished();
            victims_tasks = fleet.tasks_on(new[0]);
            assert!(victims_tasks > 0 || !was_finished, "the worker to be killed got no task");
        }
        new[0].kill().unwrap();
        assert!(!load.is_finished(), "the load had ended before the fault");
        upgrade.join().unwrap().unwrap();
        fleet
            .0
            .cli()
            .wait_until("the other has all", PATIENCE, |_| fleet.tasks_on(new[1]) == 24)
            .unwrap();

        thread::sleep(Duration::from_secs(1));
        fleet.tagline("job rollback billing");
        assert_eq!(fleet.tasks_on(new[1]), 0);
        assert_eq!(serde_json::from_str::<Value>(&load.join().unwrap()).unwrap()["correct"], true);
    });
}

fn new_code_goes_on_from_the_old_state_and_code_that_cannot_never_runs() {
    let mut fleet = Fleet::new(0);
    let builds =
        ["sums-1", "sums-2", "sums-misfit", "sums-unnumbered", "sums-broken", "sums-wider"];
    let [first, second, misfit, unnumbered, ..] = builds.map(|it| fleet.add_worker(it));
    fleet.run("sums-1", "start sums --partitions 20 --tasks 40").unwrap();
    let mut writer = fleet.0.cli().command();
    let mut writer =
        writer.args(["stream", "write", "keys"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut input = writer.stdin.take().unwrap();
    let has = |label| move |rows: &[(u32, u64, String)]| rows.iter().any(|row| row.2 == label);

    let sent = thread::scope(|scope| {
        let steps = scope.spawn(|| {
            fleet.await_sums(has("first"));
            for build in ["sums-misfit", "sums-unnumbered"] {
                let refusal = fleet.run(build, "upgrade sums").unwrap_err();
                assert!(refusal.contains("value.total was u64 and would be i64"), "{refusal}");
            }
            // It fails only at its first key, so the rollout may have been quicker than that.
            drop(fleet.run("sums-broken", "upgrade sums"));
            let shows = |_: &_| fleet.tagline("status").contains("this build is broken");
            fleet.0.cli().wait_until("the failure shows", PATIENCE, shows).unwrap();
            fleet.tagline("job rollback sums");
            assert_eq!([first, misfit, unnumbered].map(|it| fleet.tasks_on(it)), [40, 0, 0]);

            fleet.run("sums-2", "upgrade sums").unwrap();
            assert_eq!(fleet.tasks_on(second), 40);
            first.terminate().unwrap();
            fleet.await_sums(has("second"));

            fleet.run("sums-wider", "upgrade sums").unwrap();
            fleet.await_sums(has("wider"));
            assert!(fleet.tagline("job finalize sums").contains("is final"));
            let refusal = fleet.0.cli().run(&["job", "rollback", "sums"]).unwrap_err();
            assert!(refusal.to_string().contains("cannot be undone"), "{refusal}");
        });
        let mut sent = 0;
        while !steps.is_finished() {
            writeln!(input, "{}", sent % 50).unwrap();
            sent += 1;
            thread::sleep(Duration::from_millis(1));
        }
        sent
    });
    drop(input);
    assert!(writer.wait().unwrap().success());

    fleet.await_sums(|rows| rows.len() >= sent);
    let mut last = BTreeMap::<u32, (u64, String)>::new();
    for (key, total, label) in fleet.sums() {
        let (before, label_before) = last.insert(key, (total, label.clone())).unwrap_or_default();
        assert!(total == before + 1 && label_before <= label && label != "third");
    }
    assert_eq!(last.values().map(|it| it.0).sum::<u64>(), sent as u64);
}

fn another_versions_program_finds_a_key_that_is_in_no_table() {
    let mut fleet = Fleet::new(0);
    fleet.add_worker("billing-4");
    fleet.run("billing-4", "start billing --tasks 2").unwrap();
    let impression = r#"{"impression_id":"i","advertiser":"a","cpc":1,"ts":1}"#;
    fleet.tagline(&format!("stream write impressions {impression}"));
    let is_found = |_: &_| fleet.tagline("job state billing --key i").contains("impressions[");
    fleet.0.cli().wait_until("the impression is shown", PATIENCE, is_found).unwrap();
}

fn a_users_version_3_is_not_taken_for_the_built_in_one_and_version_2_is_asked_to_upgrade() {
    const NOTE: &str = "run `tagline job upgrade billing`";
    let mut fleet = Fleet::new(1);
    fleet.run("billing-2", "start billing --tasks 2").unwrap();
    assert!(fleet.tagline("status").contains(NOTE));

    let own = fleet.add_worker("billing-3");
    fleet.run("billing-3", "upgrade billing").unwrap();
    assert_eq!(fleet.tasks_on(own), 2);
    assert!(!fleet.tagline("status").contains(NOTE));
    let refusal = fleet.0.cli().run(&["job", "upgrade", "billing"]).unwrap_err().to_string();
    assert!(refusal.contains("billing is at version 3, and this program has only 2"), "{refusal}");

    fleet.tagline("job upgrade billing --to 2");
    assert!(fleet.tagline("job upgrade billing").contains("run billing version 3"));
    assert!(!fleet.tagline("status").contains(NOTE));
}
