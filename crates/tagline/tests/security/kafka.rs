//! Kafka's protocol inside TLS. Real clients, and so SCRAM, are tried by `.ci/suites/security`.

use std::io::{self, Read, Write};

use bytes::Bytes;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tagline_batch::BatchBuilder;
use tagline_testbed::cluster::Role;

use crate::harness::{Harness, PASSWORD, Tls, eventually, last_words, plain, run};

fn framed<R: Request>(version: i16, request: &R) -> Vec<u8> {
    let header =
        RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    let mut body = Vec::new();
    header.encode(&mut body, R::header_version(version)).unwrap();
    request.encode(&mut body, version).unwrap();
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

pub fn call<R: Request>(tls: &mut Tls, version: i16, request: &R) -> io::Result<R::Response> {
    tls.write_all(&framed(version, request))?;
    let mut len = [0; 4];
    tls.read_exact(&mut len)?;
    let mut body = vec![0; u32::from_be_bytes(len) as usize];
    tls.read_exact(&mut body)?;
    let mut body = Bytes::from(body);
    ResponseHeader::decode(&mut body, R::Response::header_version(version)).unwrap();
    Ok(R::Response::decode(&mut body, version).unwrap())
}

fn log_in(mut tls: Tls, user: &str, password: &str) -> (Tls, i16) {
    call(&mut tls, 1, &SaslHandshakeRequest::default().with_mechanism("PLAIN".into())).unwrap();
    let login = format!("\0{user}\0{password}").into();
    let answer = call(&mut tls, 2, &SaslAuthenticateRequest::default().with_auth_bytes(login));
    (tls, answer.unwrap().error_code)
}

pub fn session(rig: &Harness, user: &str) -> Tls {
    let (tls, code) = log_in(rig.tls(&rig.addresses[0], None), user, PASSWORD);
    assert_eq!(code, 0);
    tls
}

fn name(topic: &'static str) -> TopicName {
    TopicName(topic.into())
}

fn produce(tls: &mut Tls, topic: &'static str) -> i16 {
    let (mut builder, mut batch) = (BatchBuilder::default(), Vec::new());
    builder.push(0, None, Some(b"hello"));
    builder.finish(None, &mut batch);
    let data = produce_request::PartitionProduceData::default().with_records(Some(batch.into()));
    let data = produce_request::TopicProduceData::default().with_partition_data(vec![data]);
    let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000);
    let answer = call(tls, 8, &request.with_topic_data(vec![data.with_name(name(topic))])).unwrap();
    answer.responses[0].partition_responses[0].error_code
}

/// The error code, and whether there were records.
fn fetch(tls: &mut Tls, topic: &'static str) -> (i16, bool) {
    let wish = fetch_request::FetchPartition::default().with_partition_max_bytes(1 << 20);
    let wish = fetch_request::FetchTopic::default().with_partitions(vec![wish]);
    let request = FetchRequest::default().with_min_bytes(1).with_max_wait_ms(30_000);
    let answer = call(tls, 11, &request.with_topics(vec![wish.with_topic(name(topic))])).unwrap();
    let partition = &answer.responses[0].partitions[0];
    (partition.error_code, partition.records.as_ref().is_some_and(|it| !it.is_empty()))
}

#[test]
fn every_node_hangs_up_on_a_kafka_client_that_has_not_logged_in() {
    let rig = Harness::start(3, 0);
    let metadata = &framed(8, &MetadataRequest::default());
    let versions = &framed(0, &ApiVersionsRequest::default());
    for address in &rig.addresses {
        assert_eq!(last_words(plain(address), versions), "");
        assert_eq!(last_words(rig.tls(address, Some(&rig.impostor)), versions), "");
        assert_eq!(last_words(rig.tls(address, None), metadata), "");
        assert_eq!(last_words(rig.tls(address, None), &(1_u32 << 20).to_be_bytes()), "");
        let (tls, code) = log_in(rig.tls(address, None), "ann", "guess");
        assert_eq!(code, SaslAuthenticationFailed.code());
        assert_eq!(last_words(tls, metadata), "");
    }
}

#[test]
fn a_kafka_client_has_its_users_rights_and_no_more() {
    let rig = Harness::start(1, 0);
    let (ann, rob) = (&mut session(&rig, "ann"), &mut session(&rig, "rob"));
    let denied = TopicAuthorizationFailed.code();
    assert_eq!(produce(ann, "ads.clicks"), 0);
    assert_eq!(fetch(rob, "ads.clicks"), (0, true));
    assert_eq!(produce(rob, "ads.clicks"), denied);
    for topic in ["payroll", "missing"] {
        assert_eq!(produce(ann, topic), denied);
        assert_eq!(fetch(ann, topic), (denied, false));
    }

    let all = call(rob, 8, &MetadataRequest::default().with_topics(None)).unwrap().topics;
    assert_eq!(Vec::from_iter(all.into_iter().flat_map(|it| it.name)), [name("ads.clicks")]);
    let delete = DeleteTopicsRequest::default().with_topic_names(vec![name("ads.clicks")]);
    assert_eq!(call(rob, 3, &delete).unwrap().responses[0].error_code, denied);
    assert_eq!(call(ann, 3, &delete).unwrap().responses[0].error_code, 0);

    let mut is_denied = |group: &'static str| {
        let join = HeartbeatRequest::default().with_group_id(GroupId(group.into()));
        call(rob, 3, &join).unwrap().error_code == GroupAuthorizationFailed.code()
    };
    assert!(is_denied("payroll-readers") && !is_denied("ads.readers"));
}

#[test]
fn a_topics_id_gives_no_more_rights_than_its_name() {
    let rig = Harness::start(1, 0);
    let all = MetadataRequest::default().with_topics(None);
    let topics = call(&mut session(&rig, "root"), 13, &all).unwrap().topics;
    let id_of = |topic| topics.iter().find(|it| it.name == Some(name(topic))).unwrap().topic_id;
    let (rob, group) = (&mut session(&rig, "rob"), GroupId("ads.readers".into()));
    for (topic, error) in [("ads.clicks", TopicAuthorizationFailed), ("payroll", UnknownTopicId)] {
        let data = produce_request::TopicProduceData::default().with_topic_id(id_of(topic));
        let data = data.with_partition_data(vec![Default::default()]);
        let write = ProduceRequest::default().with_acks(-1).with_topic_data(vec![data]);
        let written = call(rob, 13, &write).unwrap().responses.remove(0);
        assert_eq!(written.partition_responses[0].error_code, error.code());
        let doomed = delete_topics_request::DeleteTopicState::default().with_name(None);
        let delete =
            DeleteTopicsRequest::default().with_topics(vec![doomed.with_topic_id(id_of(topic))]);
        let deleted = call(rob, 6, &delete).unwrap().responses.remove(0);
        assert_eq!(deleted.error_code, error.code());
        assert_ne!(deleted.name, Some(name("payroll")));
    }

    let offset = offset_commit_request::OffsetCommitRequestTopic::default();
    let offset = offset.with_topic_id(id_of("payroll")).with_partitions(vec![Default::default()]);
    let commit =
        OffsetCommitRequest::default().with_group_id(group.clone()).with_topics(vec![offset]);
    let code = |tls: &mut Tls| call(tls, 10, &commit).unwrap().topics[0].partitions[0].error_code;
    let root = &mut session(&rig, "root");
    eventually("an offset is committed", || code(root) == 0);
    assert_eq!(code(rob), UnknownTopicId.code());
    let wanted = offset_fetch_request::OffsetFetchRequestTopics::default();
    let wanted = wanted.with_topic_id(id_of("payroll")).with_partition_indexes(vec![0]);
    let question = offset_fetch_request::OffsetFetchRequestGroup::default().with_group_id(group);
    let questions = [Some(vec![wanted]), None].map(|it| question.clone().with_topics(it));
    let answers =
        call(rob, 10, &OffsetFetchRequest::default().with_groups(questions.into())).unwrap().groups;
    let answer = &answers[0].topics[0].partitions[0];
    assert_eq!((answer.error_code, answer.committed_offset), (UnknownTopicId.code(), -1));
    assert_eq!((answers[1].error_code, answers[1].topics.len()), (0, 0));
}

#[test]
fn an_administrator_grants_and_revokes_through_acls_and_none_is_widened() {
    let rig = Harness::start(1, 0);
    run(&mut rig.as_member(), "user grant ann --admin *").unwrap();
    let (ann, rob) = (&mut session(&rig, "ann"), &mut session(&rig, "rob"));
    let (topic, literal, prefixed, write, allow, any) = (2, 3, 4, 4, 3, 1);
    let acl = create_acls_request::AclCreation::default()
        .with_resource_type(topic)
        .with_resource_name("pay".into())
        .with_principal("User:rob".into())
        .with_host("*".into())
        .with_operation(write)
        .with_permission_type(allow);
    let create = |tls: &mut Tls, pattern| {
        let acls = vec![acl.clone().with_resource_pattern_type(pattern)];
        call(tls, 3, &CreateAclsRequest::default().with_creations(acls)).unwrap().results[0]
            .error_code
    };
    let describe = DescribeAclsRequest::default()
        .with_resource_type_filter(any)
        .with_resource_name_filter(Some("pay".into()))
        .with_pattern_type_filter(any)
        .with_principal_filter(None)
        .with_host_filter(None)
        .with_operation(any)
        .with_permission_type(any);
    let filter = delete_acls_request::DeleteAclsFilter::default()
        .with_resource_type_filter(topic)
        .with_resource_name_filter(None)
        .with_pattern_type_filter(any)
        .with_principal_filter(Some("User:rob".into()))
        .with_host_filter(None)
        .with_operation(write)
        .with_permission_type(any);
    let delete = DeleteAclsRequest::default().with_filters(vec![filter]);

    let denied = ClusterAuthorizationFailed.code();
    assert_eq!(create(rob, prefixed), denied);
    assert_eq!(call(rob, 3, &describe).unwrap().error_code, denied);
    assert_eq!(call(rob, 3, &delete).unwrap().filter_results[0].error_code, denied);
    assert_eq!(call(rob, 4, &DescribeLogDirsRequest::default()).unwrap().error_code, denied);
    let purge = delete_records_request::DeleteRecordsTopic::default().with_name(name("ads.clicks"));
    let purge = DeleteRecordsRequest::default()
        .with_topics(vec![purge.with_partitions(vec![Default::default()])]);
    assert_eq!(
        call(rob, 2, &purge).unwrap().topics[0].partitions[0].error_code,
        TopicAuthorizationFailed.code()
    );

    let metadata =
        MetadataRequest::default().with_topics(None).with_include_topic_authorized_operations(true);
    let read_and_describe = 1 << 3 | 1 << 8 | 1 << 10;
    assert_eq!(
        call(rob, 8, &metadata).unwrap().topics[0].topic_authorized_operations,
        read_and_describe
    );

    assert_eq!([literal, prefixed].map(|it| create(ann, it)), [InvalidRequest.code(), 0]);
    assert_eq!(&*call(ann, 3, &describe).unwrap().resources[0].acls[0].principal, "User:rob");
    assert_eq!(produce(&mut session(&rig, "rob"), "payroll"), 0);
    assert_eq!(call(ann, 3, &delete).unwrap().filter_results[0].matching_acls.len(), 1);
    assert_eq!(produce(&mut session(&rig, "rob"), "payroll"), TopicAuthorizationFailed.code());
}

#[test]
fn an_old_client_can_log_in_with_a_message_that_has_no_header() {
    let rig = Harness::start(1, 0);
    let attempt = |password| {
        let mut tls = rig.tls(&rig.addresses[0], None);
        call(&mut tls, 0, &SaslHandshakeRequest::default().with_mechanism("PLAIN".into()))?;
        let login = format!("\0ann\0{password}");
        tls.write_all(&[&(login.len() as u32).to_be_bytes(), login.as_bytes()].concat())?;
        tls.read_exact(&mut [0; 4]).map(|()| produce(&mut tls, "ads.clicks"))
    };
    assert!(attempt("guess").is_err());
    assert_eq!(attempt(PASSWORD).unwrap(), 0);
}

#[test]
fn a_kafka_connection_ends_with_its_account() {
    let rig = Harness::start(1, 0);
    let (ann, rob) = (&mut session(&rig, "ann"), &mut session(&rig, "rob"));
    run(&mut rig.as_member(), "user remove rob").unwrap();
    eventually("it is closed", || call(rob, 0, &ApiVersionsRequest::default()).is_err());
    assert_eq!(produce(ann, "ads.clicks"), 0);
}

#[test]
fn a_node_that_cannot_confirm_its_catalog_denies_no_right_job_or_stream() {
    let rig = Harness::start(3, 0);
    let status = rig.cluster.cli().as_member(&rig.member).status().unwrap();
    let (root, any) = (&mut session(&rig, "root"), 1);
    let peers = [2, 3].map(|id| status.node(Role::Log, id).unwrap().process());
    peers.iter().for_each(|peer| peer.pause().unwrap());

    let filter = delete_acls_request::DeleteAclsFilter::default()
        .with_resource_type_filter(any)
        .with_pattern_type_filter(any)
        .with_principal_filter(Some("User:newcomer".into()))
        .with_operation(any)
        .with_permission_type(any);
    let deleted = call(root, 2, &DeleteAclsRequest::default().with_filters(vec![filter])).unwrap();
    let paths = ["/api/jobs/new/state/accounts/acme", "/api/records?stream=new&partition=0"];
    let codes = paths.map(|path| {
        let request = crate::http::request(path, Some(("root", PASSWORD)));
        last_words(rig.tls(&rig.addresses[0], None), &request)[9..12].parse::<u16>().unwrap()
    });
    peers.iter().for_each(|peer| peer.resume().unwrap());
    assert_eq!((deleted.filter_results[0].error_code, codes), (RequestTimedOut.code(), [503; 2]));
}

#[test]
fn a_transactional_id_needs_the_write_right_on_its_name_and_belongs_to_one_user() {
    let rig = Harness::start(1, 0);
    run(&mut rig.as_member(), "user grant rob --write ads.").unwrap();
    let id = |name: &'static str| TransactionalId(name.into());
    let init = |user, name| {
        let request = InitProducerIdRequest::default().with_transaction_timeout_ms(60_000);
        call(&mut session(&rig, user), 4, &request.with_transactional_id(Some(id(name)))).unwrap()
    };
    let denied = TransactionalIdAuthorizationFailed.code();
    assert_eq!(init("ann", "payroll").error_code, denied);
    eventually("both have an id", || {
        [init("ann", "ads.ann"), init("rob", "ads.rob")].iter().all(|it| it.error_code == 0)
    });
    let anns = init("ann", "ads.ann");
    assert_eq!(init("rob", "ads.ann").error_code, denied);

    let add = |user, topic| {
        let topic = add_partitions_to_txn_request::AddPartitionsToTxnTopic::default()
            .with_name(name(topic));
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(id("ads.ann"))
            .with_v3_and_below_producer_id(anns.producer_id)
            .with_v3_and_below_producer_epoch(anns.producer_epoch)
            .with_v3_and_below_topics(vec![topic.with_partitions(vec![0])]);
        let topics =
            call(&mut session(&rig, user), 3, &request).unwrap().results_by_topic_v3_and_below;
        topics[0].results_by_partition[0].partition_error_code
    };
    assert_eq!(
        [add("ann", "payroll"), add("rob", "ads.clicks"), add("ann", "ads.clicks")],
        [TopicAuthorizationFailed.code(), denied, 0]
    );
    let abort = EndTxnRequest::default()
        .with_transactional_id(id("ads.ann"))
        .with_producer_id(anns.producer_id);
    let abort = abort.with_producer_epoch(anns.producer_epoch);
    assert_eq!(
        ["rob", "ann"].map(|it| call(&mut session(&rig, it), 3, &abort).unwrap().error_code),
        [denied, 0]
    );
}

#[test]
fn an_administrator_can_fence_any_transactional_id_and_does_not_become_its_owner() {
    let rig = Harness::start(1, 0);
    let init = |user, name: &'static str| {
        let request = InitProducerIdRequest::default().with_transaction_timeout_ms(60_000);
        let request = request.with_transactional_id(Some(TransactionalId(name.into())));
        let answer = call(&mut session(&rig, user), 4, &request).unwrap();
        (answer.error_code, answer.producer_epoch)
    };
    eventually("ann has an id", || init("ann", "ads.used").0 == 0);
    let first = init("ann", "ads.used").1;
    assert_eq!(["root", "ann"].map(|it| init(it, "ads.used")), [(0, first + 1), (0, first + 2)]);
    eventually("root has fenced an unused id", || init("root", "ads.unused").0 == 0);
    assert_eq!(init("ann", "ads.unused").0, 0);
}
