//! A shard that stops at an entry which no replica can decode: what `status` says, and the way on.

use std::sync::Arc;

use tagline_log::store::{Entry, FileDisk, Identity, Store, StoreConfig};
use tagline_log::{ClusterIdentity, NodeId, ShardId};
use tagline_testbed::cluster::LocalCluster;

use crate::rig::{cluster, connect, kill, log_node, status_when};

/// Adds one and the same entry of nonsense to a shard's log on each stopped node, and gives its
/// index. A log of an older term gets it from its next leader.
fn plant_nonsense(cluster: &LocalCluster, name: &ClusterIdentity, shard: ShardId) -> u64 {
    let stores = [1, 2, 3].map(|id| {
        let disk = FileDisk::open(cluster.home().join(format!("cluster/node-{id}"))).unwrap();
        let identity = Identity { cluster: name.clone(), node: NodeId(id) };
        let (store, found) =
            Store::open(Arc::new(disk), &identity, StoreConfig::default()).unwrap();
        let log = &found.shards[&shard];
        let base =
            log.checkpoint.as_ref().map(|checkpoint| (checkpoint.end.term, checkpoint.end.index));
        let end = log.entries.last().map(|entry| (entry.term, entry.index)).or(base).unwrap();
        (store, end, log.entries.clone())
    });
    let (_, (term, last), longest) = stores.iter().max_by_key(|&(_, end, _)| end).unwrap();
    let (term, last, mut entries) = (*term, *last, longest.clone());
    entries.push(Entry { term, index: last + 1, kind: 0, data: "nonsense".into() });
    // A log that ends in the same term is a prefix of the longest, and may lack an entry in flight.
    let prefixes = Vec::from_iter(stores.into_iter().filter(|(_, end, _)| end.0 == term));
    assert!(prefixes.len() >= 2, "there was no election");
    for (mut store, (_, end), _) in prefixes {
        store.append(shard, entries.iter().filter(|entry| entry.index > end).cloned().collect());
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

    let advice = format!("`tagline shard skip 0 {index}`");
    status_when(&admin, "all three say what to do", |status| {
        status.warnings.iter().filter(|warning| warning.contains(&advice)).count() == 3
    })
    .await;
    assert!(nodes.iter().all(|node| !node.has_ended()));
    assert!(cluster.output().contains(&format!("it cannot decode entry {index}")));
    let refusal = cluster.cli().run(&["shard", "skip", "0", "1"]).unwrap_err();
    assert!(refusal.to_string().contains("no replica of shard 0 has stopped at entry 1"));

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
