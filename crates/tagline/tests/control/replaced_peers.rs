//! A node that comes back after every node that it knew has been replaced.

use tagline_log::Client;
use tagline_metadata::status::Status;
use tagline_metadata::{Admin, Edit};
use tagline_testbed::cluster::{Cli, free_ports};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, log_node, status_when};

#[tokio::test]
async fn a_node_whose_peers_were_all_replaced_while_it_was_off_is_found_and_can_be_removed_for_good()
 {
    let mut cluster = cluster(1, &[]);
    let (admin, port) = (connect(&cluster).await, free_ports(2).unwrap());
    let [sleeper, successor] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
    let [start_sleeper, start_successor] = [(2, &sleeper), (3, &successor)].map(|(id, address)| {
        let (seed, dir) = (cluster.address(), cluster.home().join(format!("joined-{id}")));
        let line = format!("node --id {id} --listen {address} --join {seed} --dir");
        let words = [TAGLINE].into_iter().chain(line.split(' ')).chain(dir.to_str());
        Vec::from_iter(words.map(String::from))
    });
    let is_up = |id| move |status: &Status| status.nodes.iter().any(|it| it.id == id && it.up);

    let founder = log_node(&cluster, 1);
    let process = cluster.spawn(&start_sleeper).unwrap();
    status_when(&admin, "node 2 has joined", is_up(2)).await;
    cluster.cli().run(&["drain", "2"]).unwrap();
    kill(process).await;

    cluster.spawn(&start_successor).unwrap();
    status_when(&admin, "node 3 has joined", is_up(3)).await;
    cluster.cli().run(&["drain", "1"]).unwrap();
    let admin = Admin::new(Client::connect(successor.as_str()).await.unwrap());
    admin.edit(Edit::Forget(1)).await.unwrap();
    kill(founder).await;

    let process = cluster.spawn(&start_sleeper).unwrap();
    let cli = Cli::new(TAGLINE, sleeper);
    let has_found = async || cli.run(&["status"]).ok().filter(|it| it.contains(&successor));
    eventually("node 2 has found its cluster", has_found).await;

    kill(process).await;
    admin.edit(Edit::Forget(2)).await.unwrap();
    let process = cluster.spawn(&start_sleeper).unwrap();
    eventually("the removed node gives up", async || process.has_ended().then_some(())).await;
    assert!(admin.status().await.nodes.iter().all(|node| node.id != 2));
}
