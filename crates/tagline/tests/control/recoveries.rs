//! `tagline recover` on real processes. The simulator has the crashes, and the audit the Kafka clients.

use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use tagline_metadata::status::Status;
use tagline_testbed::cluster::{Cli, Role};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, log_node, recover, status_when};

fn refusal(cli: &Cli, line: &str) -> String {
    cli.run(&Vec::from_iter(line.split(' '))).unwrap_err().to_string()
}

fn has_three_voters(status: &Status) -> bool {
    status.shards.iter().all(|shard| shard.in_sync.len() == 3 && shard.replicas.len() == 3)
}

#[tokio::test]
async fn one_command_restarts_a_secured_cluster_after_a_power_cut_with_a_machine_gone() {
    let mut cluster = cluster(3, &["--secure"]);
    let cli = cluster.cli().as_member(&cluster.home().join("cluster/tls/localhost"));
    let succeeds = |line: &str| {
        let mut command = cli.command();
        command.envs(["TAGLINE_PASSWORD", "TAGLINE_NEW_PASSWORD"].map(|it| (it, "correct horse")));
        command.args(line.split(' ')).output().unwrap().status.success()
    };
    for line in [
        "user add ann --read *",
        "stream create orders --partitions 1",
        "stream write orders before",
    ] {
        assert!(succeeds(line));
    }
    let status = cli.status().unwrap();
    let commands = join_all(status.nodes_of(Role::Log).map(|node| kill(node.process()))).await;
    commands[..2].iter().for_each(|command| _ = cluster.spawn(command).unwrap());

    assert!(refusal(&cli, "wait --timeout 5s").contains("`tagline recover`"));
    assert!(refusal(&cli, "recover").contains("nothing was changed"));
    assert!(refusal(&cli, "recover --lost 2,3").contains("node 2 answers"));
    assert!(refusal(&cli, "recover --lost 2 --timeout 1s").contains("node 3 does not answer"));
    let shown = cli.run(&["recover", "--lost", "3"]).unwrap();
    assert!(shown.contains("Whatever it acknowledges before then is lost too"), "{shown}");
    cli.run(&["stream", "write", "orders", "after"]).unwrap();
    assert_eq!(cli.run(&["stream", "read", "orders"]).unwrap(), "before\nafter\n");
    eventually("a login works", async || succeeds("status --user ann").then_some(())).await;

    let log = cluster.home().join("banned.log");
    let banned = cluster.spawn_into(&commands[2], &log).unwrap();
    eventually("the lost node halts", async || banned.has_ended().then_some(())).await;
    assert!(std::fs::read_to_string(log).unwrap().contains("this node's disk was given up"));
    std::fs::remove_dir_all(cluster.home().join("cluster/node-3")).unwrap();
    cluster.spawn(&commands[2]).unwrap();
    cli.run(&["wait", "--timeout", "60s"]).unwrap();
}

#[tokio::test]
async fn nodes_that_stall_for_a_moment_are_not_taken_for_silent() {
    let cluster = cluster(3, &[]);
    let nodes = [1, 2, 3].map(|id| log_node(&cluster, id));
    let mut command = cluster.cli().command();
    let mut surveying = command.arg("recover").stdout(Stdio::null()).spawn().unwrap();

    // It surveys for three seconds. The log's client would give a node up after a third of one.
    tokio::time::sleep(Duration::from_secs(1)).await;
    nodes.iter().for_each(|node| node.pause().unwrap());
    tokio::time::sleep(Duration::from_millis(600)).await;
    nodes.iter().for_each(|node| node.resume().unwrap());
    assert!(surveying.wait().unwrap().success());
}

#[tokio::test]
async fn a_plan_that_may_lose_records_needs_its_id_acts_once_and_is_recorded() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    cluster.cli().run(&["settings", "--heal-after", "1s"]).unwrap();
    let commands = join_all([2, 3].map(|id| log_node(&cluster, id)).map(kill)).await;
    assert!(refusal(cluster.cli(), "recover --lost 2,3").contains("may lose records"));
    assert!(refusal(cluster.cli(), "recover --confirm 123").contains("Nothing was changed"));
    let plan = recover(cluster.cli())["plan"].as_str().unwrap().to_owned();
    assert!(
        refusal(cluster.cli(), &format!("recover --confirm {plan}")).contains("carried out before")
    );
    let shown = recover(cluster.cli());
    assert!(shown["plan"].is_null() && shown["past"][0]["plan"] == *plan, "{shown}");
    assert_eq!(shown["past"][0]["accepted_loss"], true);
    assert!(
        admin.status().await.warnings.iter().any(|it| it.contains("records that only node 1 has"))
    );

    // The lone voter is a majority, so new machines take the places of the lost ones.
    let port = tagline_testbed::cluster::free_ports(2).unwrap();
    for (id, port) in [(4, port), (5, port + 1)] {
        let (dir, seed) = (cluster.home().join(format!("new-{id}")), cluster.address().to_owned());
        let line = format!(
            "{} node --id {id} --dir {} --listen 127.0.0.1:{port} --join {seed}",
            commands[0][0],
            dir.display()
        );
        cluster.spawn(&Vec::from_iter(line.split(' ').map(String::from))).unwrap();
    }
    status_when(&admin, "every shard has three voters again", has_three_voters).await;
}

#[tokio::test]
async fn changes_that_the_control_shard_has_lost_are_taken_from_a_node_that_remembers_them() {
    let mut cluster = cluster(4, &[]);
    let status = cluster.cli().status().unwrap();
    let control = status.shard(0).unwrap().replicas.clone();
    let outsider = status.nodes_of(Role::Log).find(|it| !control.contains(&it.id)).unwrap();
    let cli = Cli::new(TAGLINE, outsider.address.clone());
    let process = |nth: usize| status.node(Role::Log, control[nth]).unwrap().process();

    let laggard = kill(process(0)).await;
    cli.run(&["stream", "create", "late"]).unwrap();
    let has_stream = |bytes: &Vec<u8>| bytes.windows(4).any(|it| it == b"late");
    let saved = async || std::fs::read(outsider.dir.join("catalog")).ok().filter(has_stream);
    eventually("the fourth node has the catalog", saved).await;
    join_all([1, 2].map(process).map(kill)).await;
    cluster.spawn(&laggard).unwrap();

    assert_eq!(recover(&cli)["may_lose_records"], true);
    cli.run(&["stream", "create", "later"]).unwrap();
    cli.run(&["stream", "write", "late", "kept"]).unwrap();
    assert_eq!(cli.run(&["stream", "read", "late"]).unwrap(), "kept\n");
    assert_eq!(cli.run(&["stream", "read", "later"]).unwrap(), "");
}
