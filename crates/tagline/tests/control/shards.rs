//! Adding shards to a running cluster, and moving partitions between them.

use serde_json::{Value, json};
use tagline_log::{Command, Move, PublishItem, ShardId};
use tagline_metadata::{Edit, Limit, Movable};
use tagline_testbed::cluster::{LocalCluster, free_ports};

use crate::harness::{
    TAGLINE, cluster, connect, eventually, hundred_bytes, kill, log_node, status_when,
};

fn run(cluster: &LocalCluster, line: &str) -> Result<String, String> {
    cluster.cli().run(&Vec::from_iter(line.split(' '))).map_err(|it| format!("{it:#}"))
}

fn json(cluster: &LocalCluster, line: &str) -> Value {
    serde_json::from_str(&run(cluster, &format!("{line} --json")).unwrap()).unwrap()
}

#[test]
fn a_partition_keeps_its_records_and_offsets_wherever_it_is_moved() {
    let cluster = cluster(3, &[]);
    let ok = |line: &str| run(&cluster, line).unwrap();
    ok("stream create notes --partitions 2");
    ok("stream write notes -p 0 a b");
    let shards = json(&cluster, "shard add 2");
    assert_eq!(shards[3]["id"], 4);
    assert_eq!(shards[3]["replicas"].as_array().unwrap().len(), 3);
    for (to, records) in [(4, "c d"), (2, "e")] {
        ok(&format!("shard move --stream notes --partition 0 --to {to}"));
        ok(&format!("stream write notes -p 0 {records}"));
    }

    assert_eq!(ok("stream read notes"), "a\nb\nc\nd\ne\n");
    assert_eq!(ok("stream read notes -p 0 --offset 3"), "d\ne\n");
    let extent = &json(&cluster, "stream describe notes")["offsets"][0];
    assert_eq!(json!([extent["shard"], extent["start"], extent["end"]]), json!([2, 0, 5]));
    for (to, reason) in [(2, "already"), (4, "nothing can return"), (9, "no data shard 9")] {
        let line = format!("shard move --stream notes --partition 0 --to {to}");
        assert!(run(&cluster, &line).unwrap_err().contains(reason));
    }
}

#[tokio::test]
async fn retention_counts_a_moved_partition_as_one_and_clears_what_it_left_behind() {
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    let limits = vec![Limit::StreamBytes(Some(1_000))];
    let create = Edit::CreateStream { name: "notes".into(), partitions: Some(1), limits };
    let catalog = admin.catalog_with(admin.edit(create).await.unwrap()).await.unwrap();
    let (client, tag) = (admin.client(), catalog.stream("notes").unwrap().tag(0).unwrap());
    let write = async |slices| {
        for _ in 0..slices {
            client.call(tag.anchor(), Command::Publish(vec![hundred_bytes(tag)])).await.unwrap();
        }
    };
    let start = async || {
        client.first(&client.survey(&[tag]).await.unwrap()[0]).await.unwrap().unwrap().offset
    };
    write(5).await;
    run(&cluster, "shard add").unwrap();
    run(&cluster, "shard move --stream notes --partition 0 --to 3").unwrap();
    write(4).await;
    tokio::time::sleep(std::time::Duration::from_millis(2_500)).await;
    assert_eq!(start().await, 0);

    write(11).await;
    eventually("the new home is trimmed", async || (start().await == 10).then_some(())).await;
    let is_cleared = async || client.list(tag.anchor()).await.unwrap().is_empty().then_some(());
    eventually("the old home is cleared", is_cleared).await;
}

#[tokio::test]
async fn a_move_whose_controller_died_after_the_seal_is_finished_by_the_next() {
    let cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    run(&cluster, "stream create notes --partitions 2").unwrap();
    run(&cluster, "stream write notes -p 0 a").unwrap();
    let tag = admin.catalog().await.unwrap().stream("notes").unwrap().tag(0).unwrap();
    let (from, to) = (tag.anchor(), ShardId(2));
    let what = Move { number: 0, from, to, writers: Vec::new(), tags: vec![tag] };
    admin.client().call(to, Command::Expect(what.clone())).await.unwrap();
    admin.client().call(from, Command::Seal(what)).await.unwrap();

    let controller = log_node(&cluster, admin.status().await.controller.unwrap().0);
    let partition = Movable::Partition { stream: "notes".into(), partition: 0 };
    admin.edit(Edit::Move(partition, to)).await.unwrap();
    kill(controller).await;

    let is_over = async || (admin.catalog().await.ok()?.home(tag) == to).then_some(());
    eventually("the move is over", is_over).await;
    let item = PublishItem::new(tag, 1, None, vec![0].into());
    admin.client().call(from, Command::Publish(vec![item])).await.unwrap();
    assert_eq!(admin.client().describe(to, vec![tag]).await.unwrap()[0].end_offset(), 2);
}

#[tokio::test]
async fn a_wiped_founder_comes_back_although_shards_have_been_added() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    run(&cluster, "shard add").unwrap();
    let command = kill(log_node(&cluster, 1)).await;
    std::fs::remove_dir_all(cluster.home().join("cluster/node-1")).unwrap();
    cluster.spawn(&command).unwrap();
    status_when(&admin, "node 1 has caught up", |status| {
        status.shards.len() == 4 && status.shards.iter().all(|shard| shard.in_sync.len() == 3)
    })
    .await;
}

#[tokio::test]
async fn a_node_that_joins_gets_replicas_of_the_shards_that_are_added() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    let (dir, port) = (cluster.home().join("node-4"), free_ports(1).unwrap());
    let (dir, seed) = (dir.display(), cluster.address());
    let line = format!("{TAGLINE} node --id 4 --dir {dir} --listen 127.0.0.1:{port} --join {seed}");
    cluster.spawn(&Vec::from_iter(line.split(' ').map(String::from))).unwrap();
    status_when(&admin, "it is up", |it| it.nodes.iter().any(|node| node.id == 4 && node.up)).await;

    let shards = json(&cluster, "shard add");
    assert!(shards[2]["replicas"].as_array().unwrap().contains(&json!(4)), "{shards}");
}
