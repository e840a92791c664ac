//! `tagline job`, and what the commands offer to scripts and shells.

use tagline_metadata::Phase;
use tagline_metadata::status::Status;
use tagline_testbed::cluster::{Cli, Layout, LocalCluster, Process};

use crate::harness::{PATIENCE, TAGLINE, connect, status_when};

fn all_run(status: &Status) -> bool {
    status.tasks.len() == 6 && status.tasks.iter().all(|task| task.report.phase == Phase::Running)
}

#[tokio::test]
async fn a_paused_workers_tasks_are_taken_over_and_it_gets_a_share_again_when_it_wakes() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let admin = connect(&cluster).await;
    cluster.cli().run(&["job", "start", "billing", "--tasks", "6", "--standbys", "1"]).unwrap();
    let before = status_when(&admin, "the job runs", all_run).await;
    let id = before.tasks[0].worker;
    let worker = before.nodes.iter().find(|node| Some(node.id) == id.map(|it| it.0)).unwrap();
    let share = |status: &Status| status.tasks.iter().filter(|task| task.worker == id).count();

    Process::new(worker.pid).pause().unwrap();
    let after = status_when(&admin, "it is replaced", |it| all_run(it) && share(it) == 0).await;
    assert!(after.tasks[0].report.instance > before.tasks[0].report.instance);

    Process::new(worker.pid).resume().unwrap();
    status_when(&admin, "it has its share", |it| all_run(it) && share(it) == 3).await;
}

#[test]
fn a_stopped_job_resumes_as_it_was_and_a_removed_one_does_not_run_again_unasked() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    let refusal = |line| run(line).unwrap_err().to_string();
    assert!(refusal("job start billing --param speed=9").contains("no parameter speed"));
    run("job start billing --tasks 6 --param lateness=1s").unwrap();
    assert!(refusal("stream delete clicks").contains("in use by job billing"));

    run("job stop billing").unwrap();
    assert!(run("job list").unwrap().contains("stopped"));
    assert!(refusal("job start billing --param lateness=2s").contains("job upgrade billing"));
    assert!(refusal("stream delete rejects").contains("could not resume"));
    run("job start billing").unwrap();
    assert!(run("job show billing").unwrap().contains("lateness=1s"));

    run("job remove billing").unwrap();
    assert!(refusal("job show billing").contains("no job named billing"));
    for start in ["job start billing", "job start billing --name other --partitions 64"] {
        assert!(refusal(start).contains("are in charges, cutoffs, rejects, spend, unbilled"));
    }
    run("job start billing --param lateness=2s --reprocess").unwrap();

    run("job remove billing").unwrap();
    for output in ["charges", "cutoffs", "rejects", "spend", "unbilled"] {
        run(&format!("stream delete {output}")).unwrap();
    }
    run("job start billing").unwrap();
}

#[test]
fn reprocessing_takes_an_output_from_producers_only_if_it_is_told_to() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    let wait = |what, test: &dyn Fn() -> bool| cluster.cli().wait_until(what, PATIENCE, |_| test());
    run("job start billing --partitions 2").unwrap();
    run("stream write clicks nonsense").unwrap();
    wait("a reject", &|| !run("stream read rejects").unwrap().is_empty()).unwrap();
    run("job remove billing").unwrap();
    run("job start billing --reprocess").unwrap();

    run("job remove billing").unwrap();
    wait("a write", &|| run("stream write charges {}").is_ok()).unwrap();
    let said = run("job start billing --reprocess").unwrap_err().to_string();
    assert!(said.contains("--take-over charges"), "{said}");
    run("stream write charges {}").unwrap();
    run("job start billing --reprocess --take-over charges").unwrap();
}

#[test]
fn a_job_resumes_although_it_is_upgraded_at_that_moment() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    run("job start billing --tasks 2").unwrap();
    for round in 1..=20 {
        run("job stop billing").unwrap();
        std::thread::scope(|scope| {
            scope
                .spawn(|| run(&format!("job upgrade billing --param lateness={round}ms")).unwrap());
            run("job start billing").unwrap();
        });
    }
}

#[test]
fn everything_that_lists_can_list_as_json() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    run("job start billing --tasks 6");
    let lists = "status,job list,job show billing,job state billing,stream list,\
                 stream describe clicks,log tags,shard list,user list";
    for list in lists.split(',') {
        let said = run(&format!("{list} --json"));
        assert!(serde_json::from_str::<serde_json::Value>(&said).is_ok(), "{list} said {said}");
    }
}

#[test]
fn every_shell_can_complete_the_subcommands() {
    for shell in ["bash", "zsh", "fish"] {
        let script = Cli::new(TAGLINE, "").run(&["completions", shell]).unwrap();
        assert!(script.contains("rollback"), "{shell}");
    }
}

#[test]
fn a_repeated_rollback_does_not_bring_the_upgrade_back() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    let is_at = |lateness: &str| run("job list").contains(&format!("lateness={lateness}"));
    run("job start billing --partitions 1 --param lateness=30s");
    run("job upgrade billing --param lateness=0s");
    for _ in 0..2 {
        run("job rollback billing");
        assert!(is_at("30s"));
    }
    // An upgrade to what it had before is an upgrade like any other.
    run("job upgrade billing --param lateness=1s");
    run("job upgrade billing --param lateness=30s");
    run("job rollback billing");
    assert!(is_at("1s"));
}

#[test]
fn a_grace_that_would_fill_the_disks_is_refused_with_one_that_fits() {
    let arguments = ["--disk-quota", "512MiB"].map(String::from).into();
    let cluster = LocalCluster::start(TAGLINE, &Layout { arguments, ..Layout::default() }).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    run("job start billing --partitions 1").unwrap();
    let impression = |id| format!(r#" {{"impression_id":{id},"advertiser":"a","cpc":1,"ts":1}}"#);
    run(&format!("stream write impressions{}", String::from_iter((0..2000).map(impression))))
        .unwrap();
    run(r#"stream write clicks {"click_id":"c","impression_id":1999,"ts":1}"#).unwrap();
    let is_charged = |_: &_| !run("stream read charges").unwrap().is_empty();
    cluster.cli().wait_until("the click is charged", PATIENCE, is_charged).unwrap();

    let refusal = run("job upgrade billing --param grace=1year").unwrap_err().to_string();
    assert!(!run("job show billing").unwrap().contains("1year"));
    let (_, advice) = refusal.split_once("would fit (").expect(&refusal);
    // The rate is measured again, so the very limit might not hold.
    let (days, _) = advice.trim_start_matches("--param grace=").split_once("day").expect(&refusal);
    run(&format!("job upgrade billing --param grace={}h", 20 * days.parse::<u32>().unwrap()))
        .unwrap();
    run("job upgrade billing --param grace=1year --skip-disk-check").unwrap();
    run("job upgrade billing --param grace=11months").unwrap();
}

#[test]
fn an_upgrade_waits_for_a_worker_that_is_just_starting() {
    let mut cluster = crate::harness::cluster(1, &[]);
    assert!(cluster.cli().run(&["job", "start", "billing", "--wait", "1s"]).is_err());
    let mut upgrade = cluster.cli().command();
    let mut upgrade =
        upgrade.args(["job", "upgrade", "billing", "--param", "grace=1m"]).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    let worker = [TAGLINE, "worker", "--cluster", cluster.address()].map(String::from);
    cluster.spawn(&worker).unwrap();
    assert!(upgrade.wait().unwrap().success());
}

#[test]
fn a_key_is_found_in_any_stage_with_or_without_its_quotes() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    run("job start billing --tasks 4");
    run(r#"stream write impressions {"impression_id":"i","advertiser":"acme","cpc":7,"ts":1}"#);
    run(r#"stream write clicks {"click_id":"c","impression_id":"i","ts":1}"#);
    let is_charged = |_: &_| !run("stream read charges").is_empty();
    cluster.cli().wait_until("the click is charged", PATIENCE, is_charged).unwrap();

    assert!(run("job state billing --key i").contains(r#"impressions["i"]"#));
    for key in ["acme", r#""acme""#] {
        let said = run(&format!("job state billing --state accounts --key {key}"));
        assert!(said.contains(r#"accounts["acme"] = {"seq":1,"total":7,"#), "{said}");
    }
}

#[test]
fn a_replay_writes_neither_the_live_jobs_streams_nor_those_of_clients() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    let replay = |rest: &str| run(&format!("job start billing --name copy --output-suffix {rest}"));
    let refusal = |rest| replay(rest).unwrap_err().to_string();
    run("job start billing --partitions 1").unwrap();
    run("stream create orders").unwrap();
    run("stream write orders first").unwrap();

    assert!(refusal("-2 --output unbilled=charges --reprocess").contains("written by job billing"));
    assert!(
        refusal("-2 --output charges=orders").contains("clients have written to stream orders")
    );
    assert!(refusal("--reprocess").contains("write it like -mended"));
    for param in ["output.charges=orders", "from=2020-01-01T00:00:00Z"] {
        let said = replay(&format!("-2 --param replay.{param}")).unwrap_err().to_string();
        assert!(said.contains("it is set by --from"), "{said}");
    }
    run("stream write orders second").unwrap();
    run("stream create charges-2").unwrap();
    replay("-2").unwrap();
}

#[test]
fn people_and_scripts_are_told_of_a_single_replica() {
    let cluster = crate::harness::cluster(1, &[]);
    for command in [&["status"][..], &["status", "--json"]] {
        let tells = |_: &_| cluster.cli().run(command).unwrap().contains("has a single replica");
        cluster.cli().wait_until("the status tells of it", PATIENCE, tells).unwrap();
    }
}

#[test]
fn a_refused_command_adds_no_partitions() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    run("stream create prices --partitions 2 --cleanup compact").unwrap();
    run("stream create charges --partitions 2").unwrap();
    let before = run("stream list").unwrap();
    for (line, reason) in [
        ("stream alter prices --partitions 8 --stream-bytes 1GiB", "compacted"),
        ("job start billing --partitions 8 --standbys 5", "standbys"),
    ] {
        assert!(run(line).unwrap_err().to_string().contains(reason), "{line}");
        assert_eq!(run("stream list").unwrap(), before, "{line}");
    }
}

#[test]
fn a_script_whose_second_insert_is_refused_starts_no_job() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let script = "CREATE TABLE sales (n BIGINT); CREATE TABLE copies (n BIGINT); \
                  INSERT INTO copies SELECT n FROM sales; INSERT INTO copies SELECT n + 1 FROM sales";
    let refusal = cluster.cli().run(&["sql", "-e", script]).unwrap_err().to_string();
    assert!(refusal.contains("another plan"), "{refusal}");
    assert!(!cluster.cli().run(&["job", "list"]).unwrap().contains("copies"));
}
