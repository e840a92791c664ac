//! A shard that stops at an entry which no replica can decode: what `status` says, and the way on.

use std::sync::Arc;

use tagline_log::{ClusterIdentity, Identity, NodeId, ShardId};
use tagline_store::{DurableRaftState, Entry, FileDisk, RecoveredShard, Store, StoreConfig};
use tagline_testbed::cluster::LocalCluster;

use crate::harness::{cluster, connect, eventually, kill, log_node, status_when};

/// Gives each stopped node the newest log of a shard, with an entry of nonsense after it, whose
/// index it returns. The logs may differ, since an entry or an election may have been under way.
fn plant_nonsense(cluster: &LocalCluster, name: &ClusterIdentity, shard: ShardId) -> u64 {
    let stores = [1, 2, 3].map(|id| {
        let disk = FileDisk::open(cluster.home().join(format!("cluster/node-{id}"))).unwrap();
        let identity = Identity { cluster: name.clone(), node: NodeId(id) };
        let (store, mut found) =
            Store::open(Arc::new(disk), &identity, StoreConfig::default()).unwrap();
        (store, found.shards.remove(&shard).unwrap())
    });
    let base = |log: &RecoveredShard| log.checkpoint.as_ref().map(|it| (it.end.term, it.end.index));
    let end = |log: &RecoveredShard| log.entries.last().map(|it| (it.term, it.index)).or(base(log));
    let (_, newest) = stores.iter().max_by_key(|(_, log)| end(log)).unwrap();
    let ((term, last), mut entries) = (end(newest).unwrap(), newest.entries.clone());
    entries.push(Entry { term, index: last + 1, kind: 0, data: "nonsense".into() });
    for (mut store, log) in stores {
        if log.ballot.term < term {
            store.set_ballot(shard, DurableRaftState { term, vote: 0, ..log.ballot });
        }
        let has = |entry: &&Entry| {
            base(&log).is_some_and(|(_, index)| entry.index <= index)
                || log.entries.iter().any(|it| (it.term, it.index) == (entry.term, entry.index))
        };
        store.append(shard, entries.iter().skip_while(has).cloned().collect());
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run());
        }
    }
    last + 1
}

#[tokio::test]
async fn status_names_the_command_that_skips_an_entry_even_on_the_catalogs_own_shard() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    cluster.cli().run(&["stream", "create", "before"]).unwrap();
    let name = admin.client().cluster().clone();
    let mut commands = Vec::new();
    let nodes = [1, 2, 3].map(|id| log_node(&cluster, id));
    // Otherwise the last two would hold an election.
    nodes.iter().for_each(|node| node.pause().unwrap());
    for node in nodes {
        commands.push(kill(node).await);
    }
    let index = plant_nonsense(&cluster, &name, ShardId::CONTROL).to_string();
    let nodes = Vec::from_iter(commands.iter().map(|command| cluster.spawn(command).unwrap()));

    let advice = format!("before a restart, so `tagline shard skip 0 {index}` is refused");
    status_when(&admin, "all three say what to do", |status| {
        status.warnings.iter().filter(|warning| warning.contains(&advice)).count() == 3
    })
    .await;
    assert!(nodes.iter().all(|node| !node.has_ended()));
    // A thread of its own writes a node's log, so the line can come after the status.
    let complaint = format!("it cannot decode entry {index}");
    eventually("a node logs why", async || cluster.output().contains(&complaint).then_some(()))
        .await;
    let refusal = cluster.cli().run(&["shard", "skip", "0", "1"]).unwrap_err();
    assert!(refusal.to_string().contains("no replica of shard 0 has stopped at entry 1"));
    // For all that the nodes know, they applied the entry before they were killed.
    let refusal = cluster.cli().run(&["shard", "skip", "0", &index]).unwrap_err();
    assert!(refusal.to_string().contains("before a restart"), "{refusal}");

    kill(nodes[2]).await;
    let refusal = cluster.cli().run(&["shard", "skip", "0", &index]).unwrap_err();
    assert!(refusal.to_string().contains("node 3 does not answer"), "{refusal}");
    cluster.cli().run(&["shard", "skip", "0", &index, "--force"]).unwrap();
    cluster.spawn(&commands[2]).unwrap();
    status_when(&admin, "all is well", |status| {
        status.warnings.is_empty() && status.shards.iter().all(|shard| shard.in_sync.len() == 3)
    })
    .await;
    cluster.cli().run(&["stream", "create", "after"]).unwrap();
    let streams = cluster.cli().run(&["stream", "list"]).unwrap();
    assert!(streams.contains("before") && streams.contains("after"), "{streams}");
}
