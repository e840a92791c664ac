//! A command that takes a user's access away succeeds only if no shard can go on serving that user.

use kafka_protocol::ResponseError::RequestTimedOut;
use kafka_protocol::messages::DeleteAclsRequest;
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use tagline_log::{Client, NodeId, ShardId};
use tagline_metadata::Admin;
use tagline_testbed::cluster::Role;

use crate::harness::{Harness, assert_refused, eventually, run};
use crate::kafka::{call, session};

/// The error code of a filter for all of rob's rights.
fn delete_acls(rig: &Harness) -> i16 {
    let any = 1;
    let filter = DeleteAclsFilter::default()
        .with_resource_type_filter(any)
        .with_resource_name_filter(None)
        .with_pattern_type_filter(any)
        .with_principal_filter(Some("User:rob".into()))
        .with_host_filter(None)
        .with_operation(any)
        .with_permission_type(any);
    let request = DeleteAclsRequest::default().with_filters(vec![filter]);
    call(&mut session(rig, "root"), 2, &request).unwrap().filter_results[0].error_code
}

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
    let first_deletion = delete_acls(&rig);
    let (second_deletion, removals) = std::thread::scope(|scope| {
        // One of these finds that there is no such user.
        let removals =
            [(); 2].map(|()| scope.spawn(|| run(&mut rig.as_member(), "user remove rob")));
        (delete_acls(&rig), removals.map(|it| it.join().unwrap()))
    });
    others.iter().for_each(|&it| process(it).resume().unwrap());
    with_one_away.unwrap();
    removals.into_iter().for_each(|it| assert_refused(it, "cannot be confirmed until shard"));
    assert_eq!([first_deletion, second_deletion], [RequestTimedOut.code(); 2]);
    eventually("the deletion is confirmed", || delete_acls(&rig) == 0);
    for address in &rig.addresses {
        let knock = || run(rig.as_user("rob").env("TAGLINE_CLUSTER", address), "user list");
        eventually("every node refuses the user", || knock().is_err());
    }
}
