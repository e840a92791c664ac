//! Writing.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{DeleteTopicsRequest, MetadataRequest, ProduceRequest, TopicName};
use tagline_batch::{BatchBuilder, Compression, MAX_UNPACKED_BYTES, Producer};
use tagline_kafka::MAX_BATCH_BYTES;

use crate::harness::{Cluster, persist, until};
use crate::wire::*;

#[test]
fn pipelined_requests_are_stored_and_answered_in_order_whatever_their_acks() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    let acks = |number: i64| (number % 3 - 1) as i16;
    for number in 0..600 {
        let request = produce([(0, batch(&[&number.to_string()], None))]);
        wire.send(&request.with_acks(acks(number))).unwrap();
    }
    for number in (0..600).filter(|&number| acks(number) != 0) {
        assert_eq!(offsets(wire.receive::<ProduceRequest>().unwrap()), [Ok(number)]);
    }
    assert!(cluster.read_all().into_iter().eq((0..600).map(|it| (it, it.to_string()))));
}

/// A client that is told which Kafka it talks to asks for no versions. With `acks=0` it would not
/// notice that its records were dropped.
#[test]
fn a_producer_that_is_pinned_to_a_recent_version_loses_nothing() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    for (version, offset) in [(11, 1), (12, 3)] {
        for acks in [0, -1] {
            let request = produce([(0, batch(&["click"], None))]).with_acks(acks);
            wire.send_frame(&encode(version, &request).unwrap()).unwrap();
        }
        assert_eq!(offsets(wire.receive_version::<ProduceRequest>(version).unwrap()), [Ok(offset)]);
    }
    assert_eq!(cluster.read_all(), rows(0, &["click"; 4]));
}

#[test]
fn retries_among_batches_that_are_merged_get_their_first_offsets_also_from_the_next_leader() {
    let cluster = Cluster::start(&[]);
    let producers = Vec::from_iter((0..20).map(|_| persist(|| cluster.leader().new_producer())));
    let send = |sequences: &[i32]| {
        let of = |sequence| {
            producers.iter().map(move |&producer| {
                let value = format!("{} {sequence}", producer.id);
                (0, batch(&[&value], Some(Producer { sequence, ..producer })))
            })
        };
        let request = produce(sequences.iter().copied().flat_map(of));
        cluster.with_leader(|wire| {
            offsets(wire.call(&request).map_err(lost)?).into_iter().collect::<Outcome<Vec<_>>>()
        })
    };
    assert!(send(&[0, 1]).into_iter().eq(0..40));
    assert!(send(&[1, 2]).into_iter().eq(20..60));
    cluster.processes()[cluster.leader_index()].kill().unwrap();
    assert!(send(&[0, 1, 2, 3]).into_iter().eq(0..80));
    let sent =
        (0..4).flat_map(|sequence| producers.iter().map(move |it| format!("{} {sequence}", it.id)));
    assert!(cluster.read_all().into_iter().eq((0..).zip(sent)));
}

#[test]
fn a_bad_batch_gets_its_error_and_harms_no_other() {
    let cluster = Cluster::start(&[]);
    let good = || batch(&["good", "too"], None);
    let changed = |at: usize, byte| {
        let mut bytes = good();
        bytes[at] = byte;
        bytes
    };
    let (mut builder, mut bomb) = (BatchBuilder::new(Compression::Zstd), Vec::new());
    builder.push(0, None, Some(&vec![0; MAX_UNPACKED_BYTES]));
    builder.finish(None, &mut bomb);
    let cases = [
        (0, good(), Ok(0)),
        (0, changed(70, b'!'), Err(CorruptMessage)),
        (0, Vec::new(), Err(CorruptMessage)),
        (0, reseal(changed(60, 3)), Err(InvalidRecord)),
        (0, reseal(changed(22, Compression::Gzip as u8)), Err(InvalidRecord)),
        (0, reseal(changed(22, 7)), Err(UnsupportedCompressionType)),
        (0, reseal(changed(22, 1 << 4)), Err(TransactionalIdAuthorizationFailed)),
        (0, reseal(changed(22, 1 << 5)), Err(InvalidRecord)),
        (0, changed(16, 1), Err(UnsupportedForMessageFormat)),
        (0, bomb, Err(MessageTooLarge)),
        (0, batch(&[&"x".repeat(MAX_BATCH_BYTES)], None), Err(MessageTooLarge)),
        (1, good(), Err(UnknownTopicOrPartition)),
        (0, good(), Ok(2)),
    ];
    let expected: Vec<_> = cases.iter().map(|case| case.2).collect();
    let request = produce(cases.map(|(partition, batch, _)| (partition, batch)));
    assert_eq!(offsets(cluster.leader().call(&request).unwrap()), expected);
    assert_eq!(cluster.read_all(), rows(0, &["good", "too", "good", "too"]));
}

#[test]
fn a_request_larger_than_a_record_of_the_log_is_stored_whole() {
    let cluster = Cluster::start(&["--partitions", "4"]);
    let value = "x".repeat(MAX_BATCH_BYTES - 100);
    let request = produce((0..4).map(|partition| (partition, batch(&[&value], None))));
    assert_eq!(offsets(cluster.leader().call(&request).unwrap()), [Ok(0); 4]);
    assert!(cluster.read_all() == rows(0, &[&value]));
}

#[test]
fn an_idempotent_producer_is_held_to_its_numbering() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    let producer = persist(|| wire.new_producer());
    let mut send = |epoch, sequence| {
        wire.produce(batch(&["a", "b"], Some(Producer { epoch, sequence, ..producer })))
    };
    // After a change of leader, five batches may be behind one that failed at the last.
    let answer = (0..6).map(|_| send(0, 2)).find(|answer| *answer != Err(NotEnoughReplicas));
    assert_eq!(answer, Some(Err(OutOfOrderSequenceNumber)), "its first batch is missing");
    assert_eq!([send(0, 0), send(0, 2), send(0, 0), send(0, 2)], [Ok(0), Ok(2), Ok(0), Ok(2)]);
    assert_eq!(send(0, 6), Err(OutOfOrderSequenceNumber));
    assert_eq!([send(1, 0), send(0, 4)], [Ok(4), Err(InvalidProducerEpoch)]);
}

#[test]
fn batches_behind_one_that_failed_for_now_are_not_called_out_of_order() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    let producer = persist(|| wire.new_producer());
    let numbered = |sequence| batch(&["a"], Some(Producer { sequence, ..producer }));
    let mut garbled = numbered(0);
    *garbled.last_mut().unwrap() ^= 1;
    for batch in [garbled].into_iter().chain([1, 2, 3, 4, 5, 6, 0, 1, 3].map(numbered)) {
        wire.send(&produce([(0, batch)])).unwrap();
    }
    let mut next = || offsets(wire.receive::<ProduceRequest>().unwrap())[0];
    assert_eq!(next(), Err(CorruptMessage));
    assert_eq!([(); 5].map(|()| next()), [Err(NotEnoughReplicas); 5]);
    assert_eq!(next(), Err(OutOfOrderSequenceNumber), "no producer has so many in flight");
    assert_eq!([next(), next(), next()], [Ok(0), Ok(1), Err(OutOfOrderSequenceNumber)]);
}

#[test]
fn a_node_that_does_not_lead_sends_producers_away() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.connect((cluster.leader_index() + 1) % 3);
    until(|| Ok(wire.produce(batch(&["a"], None)) == Err(NotLeaderOrFollower)));
    assert_eq!(wire.fetch(0), Err(NotLeaderOrFollower));
    assert_eq!(wire.committed(), Err(NotCoordinator));
    let hung_up = wire.call(&produce([(0, batch(&["a"], None))]).with_acks(0)).unwrap_err();
    assert_eq!(hung_up.kind(), std::io::ErrorKind::UnexpectedEof);
}

#[test]
fn the_output_of_a_job_refuses_producers_and_its_input_cannot_be_deleted() {
    let cluster = Cluster::with_workers(1, &[]);
    cluster.cli().run(&["job", "start", "billing", "--partitions", "1"]).unwrap();
    let mut wire = cluster.leader();
    let mut forgery = produce([(0, batch(&["{}"], None))]);
    forgery.topic_data[0].name = TopicName("charges".into());
    until(|| Ok(offsets(wire.call(&forgery).unwrap()) == [Err(InvalidTopicException)]));
    assert!(cluster.cli().run(&["stream", "write", "charges", "{}"]).is_err());
    assert_eq!(cluster.cli().run(&["stream", "read", "charges"]).unwrap(), "");

    let deletion = DeleteTopicsRequest::default().with_topic_names(vec![topic()]);
    let code = wire.call(&deletion).unwrap().responses[0].error_code;
    assert_eq!(outcome(code, ()), Err(PolicyViolation));
}

#[test]
fn a_typo_creates_a_topic_only_if_the_cluster_is_set_to() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    let typo = MetadataRequestTopic::default().with_name(Some(TopicName("clikcs".into())));
    let request = MetadataRequest::default().with_topics(Some(vec![typo]));
    let mut ask = || outcome(wire.call(&request).unwrap().topics[0].error_code, ());
    until(|| Ok(ask() == Err(UnknownTopicOrPartition)));
    assert!(!cluster.cli().run(&["stream", "list"]).unwrap().contains("clikcs"));
    cluster.cli().run(&["settings", "--auto-create"]).unwrap();
    persist(ask);
}

#[test]
fn thousands_of_short_lived_producers_are_served_and_the_retry_of_the_first_is_not_stored() {
    let cluster = Cluster::start(&["--partitions", "64"]);
    let mut wire = cluster.leader();
    let write = |wire: &mut Wire, producer| {
        let request = produce((0..64).map(|partition| (partition, batch(&["a"], Some(producer)))));
        offsets(wire.call(&request).unwrap())
    };
    let producers = Vec::from_iter((0..4000).map(|_| persist(|| wire.new_producer())));
    for (offset, &producer) in producers.iter().enumerate() {
        let all_stored = |fates: Vec<_>| fates.into_iter().collect::<Outcome<Vec<i64>>>();
        let stored = persist(|| all_stored(write(&mut wire, producer)));
        assert_eq!(stored, [offset as i64; 64]);
    }
    assert_eq!(write(&mut wire, producers[0]), [Err(DuplicateSequenceNumber); 64]);
    assert_eq!(cluster.read_all().len(), producers.len());
}

#[test]
fn a_producer_that_has_outlived_its_cluster_is_not_taken_for_one_of_the_next() {
    let survivor = Cluster::start(&[]).with_leader(Wire::new_producer);
    let cluster = Cluster::start(&[]);
    let newcomer = cluster.with_leader(Wire::new_producer);
    for (value, producer) in [("new", newcomer), ("old", survivor)] {
        cluster.with_leader(|wire| wire.produce(batch(&[value], Some(producer))));
    }
    assert_eq!(cluster.read_all(), [(0, "new".into()), (1, "old".into())]);
}
