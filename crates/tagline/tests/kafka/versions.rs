//! The newest versions of the APIs, which a client that is pinned to a release of Kafka sends unasked.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::*;
use uuid::Uuid;

use crate::harness::{Cluster, persist, until};
use crate::wire::*;

fn produce_to(id: Uuid, value: &str) -> ProduceRequest {
    let mut request = produce([(0, batch(&[value], None))]);
    request.topic_data[0].topic_id = id;
    request
}

fn commit_to(wire: &mut Wire, id: Uuid, offset: i64) -> Outcome<()> {
    let mut request = offset_commit(offset, String::new());
    request.topics[0].topic_id = id;
    let answer = wire.call_version(10, &request)?.topics.remove(0);
    assert_eq!(answer.topic_id, id);
    outcome(answer.partitions[0].error_code, ())
}

fn committed_in(wire: &mut Wire, id: Uuid) -> Outcome<i64> {
    let mut request = offset_fetch_of(&[GROUP]);
    let wanted = offset_fetch_request::OffsetFetchRequestTopics::default().with_topic_id(id);
    request.groups[0].topics = Some(vec![wanted.with_partition_indexes(vec![0])]);
    let group = wire.call_version(10, &request)?.groups.remove(0);
    outcome(group.error_code, ())?;
    let answer = &group.topics[0].partitions[0];
    outcome(answer.error_code, answer.committed_offset)
}

fn delete(wire: &mut Wire, id: Uuid) -> Outcome<Option<TopicName>> {
    let doomed = delete_topics_request::DeleteTopicState::default().with_name(None);
    let request = DeleteTopicsRequest::default().with_topics(vec![doomed.with_topic_id(id)]);
    let answer = wire.call_version(6, &request)?.responses.remove(0);
    outcome(answer.error_code, answer.name)
}

#[test]
fn every_served_api_is_announced_up_to_the_newest_version_that_the_library_has() {
    let cluster = Cluster::start(&[]);
    for api in cluster.with_leader(|it| it.call_version(5, &ApiVersionsRequest::default())).api_keys
    {
        let key = ApiKey::try_from(api.api_key).unwrap();
        let newest = match key {
            // Its version 6 is marked as unstable, so no release of Kafka serves it.
            ApiKey::InitProducerId => 5,
            // Only brokers send later ones.
            ApiKey::AddPartitionsToTxn => 3,
            // Later ones are for a cluster whose `transaction.version` is 2.
            ApiKey::EndTxn | ApiKey::TxnOffsetCommit => 4,
            _ => key.valid_versions().max,
        };
        assert_eq!(api.max_version, newest, "{key:?}");
    }
}

#[test]
fn records_that_name_their_topic_by_id_are_stored_with_or_without_acknowledgements() {
    let cluster = Cluster::start(&[]);
    let id = cluster.with_leader(Wire::topic_id);
    let mut wire = cluster.leader();
    wire.send_frame(&encode(13, &produce_to(id, "a").with_acks(0)).unwrap()).unwrap();
    let response = wire.call_version(13, &produce_to(id, "b")).unwrap();
    assert_eq!(response.responses[0].topic_id, id);
    assert_eq!(offsets(response), [Ok(1)]);
    assert_eq!(cluster.read_all(), rows(0, &["a", "b"]));

    let leader = cluster.leader_index();
    let mut follower = cluster.connect((leader + 1) % 3);
    until(|| {
        let mut response = follower.call_version(13, &produce_to(id, "c"))?;
        let answer = response.responses.remove(0).partition_responses.remove(0);
        Ok(answer.error_code == NotLeaderOrFollower.code() && *answer.current_leader.leader_id > 0)
    });
}

#[test]
fn the_id_of_a_deleted_topic_does_not_reach_a_new_one_of_its_name() {
    let cluster = Cluster::start(&[]);
    let old = cluster.with_leader(Wire::topic_id);
    cluster.with_leader(|wire| commit_to(wire, old, 7));
    assert_eq!(cluster.with_leader(|wire| committed_in(wire, old)), 7);
    let mut wire = cluster.leader();
    assert_eq!(delete(&mut wire, old), Ok(Some(topic())));

    let wish = create_topics_request::CreatableTopic::default().with_name(topic());
    let wish = wish.with_num_partitions(2).with_replication_factor(-1);
    let request = CreateTopicsRequest::default().with_topics(vec![wish]);
    let created = wire.call_version(7, &request).unwrap().topics.remove(0);
    assert_eq!((created.error_code, created.num_partitions, created.replication_factor), (0, 2, 3));
    assert!(created.configs.unwrap().iter().any(|it| it.name.as_str() == "retention.ms"));
    assert_eq!(Ok(created.topic_id), wire.topic_id());

    assert_eq!(
        offsets(wire.call_version(13, &produce_to(old, "a")).unwrap()),
        [Err(UnknownTopicId)]
    );
    assert_eq!(commit_to(&mut wire, old, 8), Err(UnknownTopicId));
    assert_eq!(committed_in(&mut wire, old), Err(UnknownTopicId));
    assert_eq!(delete(&mut wire, old), Err(UnknownTopicId));
    assert_eq!(cluster.with_leader(|wire| committed_in(wire, created.topic_id)), -1);
    // Without acknowledgements, only a closed connection makes a producer look for the new id.
    wire.send_frame(&encode(13, &produce_to(old, "a").with_acks(0)).unwrap()).unwrap();
    assert_eq!(wire.receive_frame().unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
}

#[test]
fn one_request_gives_the_offsets_of_many_groups() {
    let cluster = Cluster::start(&[]);
    let names = Vec::from_iter((0..70).map(|it| format!("group-{it}")));
    for (offset, name) in (0..).zip(&names) {
        let request =
            offset_commit(offset, String::new()).with_group_id(GroupId(name.clone().into()));
        cluster.with_leader(|wire| wire.commit(&request));
    }
    let request = offset_fetch_of(&Vec::from_iter(names.iter().map(String::as_str)));
    for version in 8..=10 {
        let found: Vec<_> = cluster.with_leader(|wire| {
            let groups = wire.call_version(version, &request)?.groups.into_iter();
            let offset = |it: offset_fetch_response::OffsetFetchResponseGroup| {
                outcome(it.error_code, ())?;
                Ok((it.group_id.to_string(), it.topics[0].partitions[0].committed_offset))
            };
            groups.map(offset).collect()
        });
        assert_eq!(found, Vec::from_iter(names.iter().cloned().zip(0..)));
    }
}

#[test]
fn a_group_names_its_protocol_and_one_that_does_not_exist_is_an_error_only_in_new_versions() {
    let cluster = Cluster::start(&[]);
    let describe = DescribeGroupsRequest::default().with_groups(vec![group()]);
    for (version, code) in [(5, 0), (6, GroupIdNotFound.code())] {
        let described = cluster.leader().call_version(version, &describe).unwrap().groups.remove(0);
        assert_eq!((described.error_code, described.group_state.as_str()), (code, "Dead"));
    }
    let range = join_group_request::JoinGroupRequestProtocol::default().with_name("range".into());
    let join = JoinGroupRequest::default()
        .with_group_id(group())
        .with_group_instance_id(Some("static".into()))
        .with_session_timeout_ms(600_000)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![range]);
    let mut wire = cluster.leader();
    let joined = persist(|| wire.call_version(9, &join).and_then(|it| outcome(it.error_code, it)));
    assert_eq!(joined.protocol_type.as_deref(), Some("consumer"));
    let sync = SyncGroupRequest::default()
        .with_group_id(group())
        .with_generation_id(joined.generation_id)
        .with_member_id(joined.member_id)
        .with_protocol_type(joined.protocol_type);
    let mut sync_as = |protocol: &'static str| {
        let synced =
            wire.call_version(5, &sync.clone().with_protocol_name(Some(protocol.into())))?;
        outcome(synced.error_code, synced.protocol_name)
    };
    assert_eq!(sync_as("sticky"), Err(InconsistentGroupProtocol));
    assert_eq!(sync_as("range"), Ok(joined.protocol_name));
}

#[test]
fn a_client_that_meant_to_reach_another_node_is_told_to_start_over() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    let metadata = wire.call_version(13, &MetadataRequest::default().with_topics(None)).unwrap();
    let port = i32::from(wire.0.peer_addr().unwrap().port());
    let node = *metadata.brokers.iter().find(|it| it.port == port).unwrap().node_id;
    let mut greet = |cluster, node| {
        let request = ApiVersionsRequest::default().with_cluster_id(cluster).with_node_id(node);
        outcome(wire.call_version(5, &request)?.error_code, ())
    };
    assert_eq!(greet(metadata.cluster_id.clone(), node), Ok(()));
    assert_eq!(greet(metadata.cluster_id, node + 1), Err(RebootstrapRequired));
    assert_eq!(greet(Some("another".into()), node), Err(RebootstrapRequired));
    assert_eq!(greet(None, node), Err(InvalidRequest));
}
