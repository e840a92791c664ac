//! What a user learns of a stream that another member of a group reads.

use bytes::Bytes;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Encodable;

use crate::harness::{Harness, eventually};
use crate::kafka::{call, session};

const BOTH: [&str; 2] = ["ads.clicks", "payroll"];

fn group() -> GroupId {
    GroupId("ads.readers".into())
}

fn encoded(message: &impl Encodable) -> Bytes {
    let mut bytes = vec![0, 0];
    message.encode(&mut bytes, 0).unwrap();
    bytes.into()
}

/// A subscription and an assignment, each with this data of the assignor's.
fn reading(topics: &[&'static str], data: &'static str) -> [Bytes; 2] {
    let subscription = ConsumerProtocolSubscription::default()
        .with_topics(topics.iter().map(|&it| it.into()).collect())
        .with_user_data(Some(data.into()));
    let share = |&topic: &&'static str| {
        TopicPartition::default().with_topic(TopicName(topic.into())).with_partitions(vec![0])
    };
    let assignment = ConsumerProtocolAssignment::default()
        .with_assigned_partitions(topics.iter().map(share).collect())
        .with_user_data(Some(data.into()));
    [encoded(&subscription), encoded(&assignment)]
}

/// Waits for the group's next generation.
fn join(rig: &Harness, user: &str, member: &str, subscription: &Bytes) -> JoinGroupResponse {
    let protocol = JoinGroupRequestProtocol::default().with_name("range".into());
    let request = JoinGroupRequest::default()
        .with_group_id(group())
        .with_member_id(member.to_owned().into())
        .with_session_timeout_ms(600_000)
        .with_rebalance_timeout_ms(600_000)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![protocol.with_metadata(subscription.clone())]);
    let (mut tls, mut joined) = (session(rig, user), JoinGroupResponse::default());
    eventually("it has joined", || {
        joined = call(&mut tls, 3, &request).unwrap();
        joined.error_code == 0
    });
    joined
}

/// Each member's subscription and assignment.
fn shown_to(rig: &Harness, user: &str) -> Vec<[Bytes; 2]> {
    let request = DescribeGroupsRequest::default().with_groups(vec![group()]);
    let (mut tls, mut members) = (session(rig, user), Vec::new());
    eventually("the group is described", || {
        let described = call(&mut tls, 4, &request).unwrap().groups.remove(0);
        members = described.members;
        described.error_code == 0
    });
    members.into_iter().map(|it| [it.member_metadata, it.member_assignment]).collect()
}

#[test]
fn a_groups_description_names_only_the_streams_that_its_user_may_know_of() {
    let rig = Harness::start(1, 0);
    let [subscription, assignment] = reading(&BOTH, "payroll");
    let joined = join(&rig, "root", "", &subscription);
    let share = SyncGroupRequestAssignment::default().with_member_id(joined.member_id.clone());
    let sync = SyncGroupRequest::default()
        .with_group_id(group())
        .with_generation_id(joined.generation_id)
        .with_member_id(joined.member_id)
        .with_assignments(vec![share.with_assignment(assignment.clone())]);
    let mut root = session(&rig, "root");
    eventually("it has its share", || call(&mut root, 2, &sync).unwrap().error_code == 0);

    assert_eq!(shown_to(&rig, "root"), [[subscription, assignment]]);
    assert_eq!(shown_to(&rig, "rob"), [reading(&["ads.clicks"], "")]);
    let borrowed = call(&mut session(&rig, "rob"), 2, &sync).unwrap().assignment;
    assert_eq!(borrowed, reading(&["ads.clicks"], "")[1], "nor does a member's id show more");
}

#[test]
fn the_lead_goes_to_a_member_whose_user_may_know_of_every_subscribed_stream() {
    let rig = Harness::start(1, 0);
    let ([own, _], [other, _]) = (reading(&["ads.clicks"], ""), reading(&BOTH, ""));
    let leader = join(&rig, "rob", "", &own).member_id;
    let (rob, root) = std::thread::scope(|scope| {
        let root = scope.spawn(|| join(&rig, "root", "", &other));
        eventually("the other is joining", || shown_to(&rig, "root").len() == 2);
        (join(&rig, "rob", &leader, &own), root.join().unwrap())
    });
    assert_eq!(rob.members, [], "the leader is told of a hidden stream");
    assert_eq!((root.members.len(), root.leader), (2, root.member_id));
}
