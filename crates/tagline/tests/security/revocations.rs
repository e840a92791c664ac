//! A command that takes a user's access away succeeds only if no shard can go on serving that user.

use tagline_log::{Client, NodeId, ShardId};
use tagline_metadata::Admin;
use tagline_testbed::cluster::Role;

use crate::harness::{Harness, assert_refused, eventually, run};

#[test]
fn a_removal_is_not_confirmed_while_the_majority_of_a_shard_has_not_heard_of_it() {
    let rig = Harness::start(5, 0);
    let status = rig.cluster.cli().as_member(&rig.member).status().unwrap();
    let catalog = tokio::runtime::Runtime::new().unwrap().block_on(async {
        Admin::new(Client::connect(rig.contact("root")).await.unwrap()).catalog().await.unwrap()
    });
    let mut others = catalog.shards[&ShardId(1)].replicas.clone();
    others.retain(|&it| it != NodeId(1));
    let process = |node: NodeId| status.node(Role::Log, node.0.into()).unwrap().process();

    process(others[0]).pause().unwrap();
    let with_one_away = run(&mut rig.as_member(), "user remove ann");
    process(others[1]).pause().unwrap();
    let with_both_away = run(&mut rig.as_member(), "user remove rob");
    others.iter().for_each(|&it| process(it).resume().unwrap());
    with_one_away.unwrap();
    assert_refused(with_both_away, "cannot be confirmed until shard");
    for address in &rig.addresses {
        let knock = || run(rig.as_user("rob").env("TAGLINE_CLUSTER", address), "user list");
        eventually("every node refuses the user", || knock().is_err());
    }
}
