//! Every API in every announced version, first as a client would send it and then damaged.

use std::io::ErrorKind;
use std::time::Duration;

use kafka_protocol::ResponseError::UnsupportedVersion;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Request, StrBytes};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_batch::{BatchBuilder, Compression};

use crate::harness::{Cluster, persist};
use crate::transactions::{Teller, describe_producers, init_request};
use crate::wire::*;

/// Sound requests, which were all answered in a form that clients can decode.
struct Corpus {
    wire: Wire,
    announced: ApiVersionsResponse,
    frames: Vec<Vec<u8>>,
}

impl Corpus {
    /// Sends `request` in each announced version that can express it.
    fn add<R: Request>(&mut self, request: R) {
        let api = self.announced.api_keys.iter().find(|it| it.api_key == R::KEY).unwrap();
        for version in api.min_version..=api.max_version {
            let Some(frame) = encode(version, &request) else { continue };
            self.wire.send_frame(&frame).unwrap();
            let answer = self.wire.receive_version::<R>(version);
            assert!(answer.is_ok(), "version {version} of API {} got no answer", R::KEY);
            self.frames.push(frame);
        }
    }

    fn gather(mut wire: Wire) -> Vec<Vec<u8>> {
        let announced = wire.call(&ApiVersionsRequest::default()).unwrap();
        let mut corpus = Self { wire, announced, frames: Vec::new() };
        corpus.add_data_requests();
        corpus.add_group_requests();
        corpus.add_admin_requests();
        corpus.add_requests_by_id();
        corpus.add_tools_requests();
        corpus.add_transaction_requests();
        for api in &corpus.announced.api_keys {
            let start = [api.api_key.to_be_bytes(), api.max_version.to_be_bytes()].concat();
            assert!(corpus.frames.iter().any(|it| it.starts_with(&start)), "{api:?} is untried");
        }
        corpus.frames
    }

    fn add_data_requests(&mut self) {
        self.add(ApiVersionsRequest::default());
        self.add(MetadataRequest::default().with_topics(None));
        self.add(MetadataRequest::default().with_topics(Some(Vec::new())));
        self.add(InitProducerIdRequest::default());
        self.add(InitProducerIdRequest::default().with_transactional_id(None));
        self.add(produce([(0, batch(&["a", "b"], None)), (0, vec![1]), (9, Vec::new())]));
        self.add(fetch([(0, 0), (0, 1 << 40), (9, 0)], Duration::ZERO));
        self.add(list_offsets(0));
        let epochs = offset_for_leader_epoch_request::OffsetForLeaderTopic::default();
        let epochs = epochs.with_topic(topic()).with_partitions(vec![Default::default()]);
        self.add(OffsetForLeaderEpochRequest::default().with_topics(vec![epochs]));
    }

    fn add_group_requests(&mut self) {
        let range = join_group_request::JoinGroupRequestProtocol::default().with_name("r".into());
        let join = JoinGroupRequest::default()
            .with_group_id(group())
            .with_session_timeout_ms(1000)
            .with_protocol_type("consumer".into())
            .with_protocols(vec![range]);
        self.add(FindCoordinatorRequest::default().with_key(GROUP.into()));
        self.add(FindCoordinatorRequest::default().with_key_type(1));
        self.add(FindCoordinatorRequest::default().with_coordinator_keys(vec![GROUP.into()]));
        self.add(offset_delete());
        self.add(offset_commit(1, "note".into()));
        self.add(offset_fetch());
        self.add(OffsetFetchRequest::default().with_group_id(group()));
        self.add(join.clone().with_group_instance_id(Some("static".into())));
        self.add(DescribeGroupsRequest::default().with_groups(vec![group()]));
        self.add(join);
        self.add(SyncGroupRequest::default().with_group_id(group()));
        self.add(HeartbeatRequest::default().with_group_id(group()));
        self.add(ListGroupsRequest::default());
        self.add(LeaveGroupRequest::default().with_group_id(group()));
        self.add(DeleteGroupsRequest::default().with_groups_names(vec![group()]));
    }

    fn add_requests_by_id(&mut self) {
        let id = self.wire.topic_id().unwrap();
        let mut write = produce([(0, batch(&["a", "b"], None)), (9, Vec::new())]);
        write.topic_data[0].topic_id = id;
        self.add(write);
        let mut commit = offset_commit(1, "note".into());
        commit.topics[0].topic_id = id;
        self.add(commit);
        let mut offsets = offset_fetch_of(&[GROUP, "other"]);
        let wanted = offset_fetch_request::OffsetFetchRequestTopics::default().with_topic_id(id);
        offsets.groups[0].topics = Some(vec![wanted.with_partition_indexes(vec![0, 9])]);
        self.add(offsets);
        let unknown = delete_topics_request::DeleteTopicState::default().with_name(None);
        let unknown = unknown.with_topic_id(uuid::Uuid::max());
        self.add(DeleteTopicsRequest::default().with_topics(vec![unknown]));
    }

    fn add_transaction_requests(&mut self) {
        self.add(init_request("other", 1000));
        let teller = persist(|| Teller::new(&mut self.wire, "teller", 1000));
        self.add(teller.add_request(&[0]));
        self.add(teller.add_offsets_request());
        self.add(teller.offset_request(1));
        self.add(describe_producers());
        self.add(
            DescribeTransactionsRequest::default()
                .with_transactional_ids(vec![TransactionalId("teller".into())]),
        );
        self.add(
            ListTransactionsRequest::default().with_transactional_id_pattern(Some("t.*".into())),
        );
        self.add(ListTransactionsRequest::default());
        self.add(teller.end_request(false));
    }

    fn add_tools_requests(&mut self) {
        self.add(delete_records(0));
        self.add(AlterConfigsRequest::default().with_resources(vec![Default::default()]));
        self.add(DescribeLogDirsRequest::default().with_topics(None));
        self.add(DescribeAclsRequest::default());
        self.add(CreateAclsRequest::default().with_creations(vec![Default::default()]));
        self.add(DeleteAclsRequest::default().with_filters(vec![Default::default()]));
    }

    fn add_admin_requests(&mut self) {
        use incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
        let (name, retention) = (TopicName("other".into()), StrBytes::from("retention.ms"));
        let new = create_topics_request::CreatableTopic::default().with_name(name.clone());
        let new = new.with_num_partitions(2).with_replication_factor(3);
        self.add(CreateTopicsRequest::default().with_topics(vec![new]));
        let more = create_partitions_request::CreatePartitionsTopic::default().with_count(3);
        self.add(
            CreatePartitionsRequest::default().with_topics(vec![more.with_name(name.clone())]),
        );
        let resource = describe_configs_request::DescribeConfigsResource::default();
        let resource = resource.with_resource_type(2).with_resource_name(name.0.clone());
        self.add(DescribeConfigsRequest::default().with_resources(vec![resource]));
        let config = AlterableConfig::default().with_name(retention).with_value(Some("9".into()));
        let resource = AlterConfigsResource::default().with_resource_type(2);
        let resource = resource.with_resource_name(name.0.clone()).with_configs(vec![config]);
        self.add(IncrementalAlterConfigsRequest::default().with_resources(vec![resource]));
        self.add(DeleteTopicsRequest::default().with_topic_names(vec![name]));
    }
}

fn damage(bytes: &mut Vec<u8>, from: usize, random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(from..bytes.len());
        match random.random_range(0..8) {
            0 => bytes.truncate(at + 1),
            1 => bytes.insert(at, random.random()),
            2 => bytes[at..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
            3..6 => bytes[at] = *[0, 1, 0x7f, 0x80, 0xff].choose(random).unwrap(),
            _ => bytes[at] = random.random(),
        }
    }
}

#[test]
fn damaged_requests_harm_only_their_own_connections() {
    let cluster = Cluster::start(&[]);
    let frames = Corpus::gather(cluster.leader());
    let (processes, leader) = (cluster.processes(), cluster.leader_index());
    let mut random = StdRng::seed_from_u64(1);
    let mut wire = cluster.connect(leader);
    for _ in 0..5000 {
        let mut frame = frames.choose(&mut random).unwrap().clone();
        damage(&mut frame, 0, &mut random);
        // It may have become a long poll, or a request that has no answer.
        wire.0.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        if wire.send_frame(&frame).and_then(|()| wire.receive_frame()).is_err() {
            wire = cluster.connect(leader);
        }
    }
    assert!(!processes.iter().any(|process| process.has_ended()));
    assert!(!cluster.local.output().contains("could not be encoded"));
    let offset = cluster.with_leader(|wire| wire.produce(batch(&["after"], None)));
    assert_eq!(cluster.read_all()[offset as usize].1, "after");
}

#[test]
fn every_damaged_batch_that_is_acknowledged_can_be_read() {
    let cluster = Cluster::start(&[]);
    let (mut wire, mut random) = (cluster.leader(), StdRng::seed_from_u64(2));
    let mut builders = Compression::ALL.map(BatchBuilder::new);
    let mut acknowledged = 0;
    for _ in 0..50 {
        let batches = (0..100).map(|index| {
            let (builder, mut bytes) = (&mut builders[index % 5], Vec::new());
            for time in 0..3 {
                builder.push_with_headers(time, Some(b"key"), Some(&[b'v'; 30]), &[("h", None)]);
            }
            builder.finish(None, &mut bytes);
            damage(&mut bytes, 21, &mut random);
            (0, reseal(bytes))
        });
        acknowledged += offsets(wire.call(&produce(batches)).unwrap()).iter().flatten().count();
    }
    assert!((100..4900).contains(&acknowledged), "some damage is harmless, and some is not");
    assert_eq!(cluster.read_all().len(), 3 * acknowledged);
}

#[test]
fn a_client_from_the_future_is_told_the_versions_and_a_stranger_is_hung_up_on() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    wire.send_frame(&[0, 18, 0, 99, 0, 0, 0, 7, 1, 2, 3]).unwrap();
    let answer = wire.receive_version::<ApiVersionsRequest>(0).unwrap();
    assert_eq!(outcome(answer.error_code, ()), Err(UnsupportedVersion));
    let listed = Vec::from_iter(answer.api_keys.iter().map(|it| it.api_key));
    assert_eq!(
        listed,
        [18],
        "told of all APIs, franz-go would not ask again, and would stay unnamed"
    );

    std::io::Write::write_all(&mut wire.0, b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(wire.receive_frame().unwrap_err().kind(), ErrorKind::UnexpectedEof);
}
