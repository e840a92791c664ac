//! Producers that give the same records new sequence numbers, or new records old ones.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::ApiVersionsRequest;
use tagline_batch::{BatchBuilder, Compression, Producer, set_leader_epoch};

use crate::harness::{Cluster, persist};
use crate::wire::*;

pub fn connect_as(cluster: &Cluster, software: &'static str) -> Wire {
    let mut wire = cluster.leader();
    let hello = ApiVersionsRequest::default().with_client_software_name(software.into());
    wire.send_frame(&encode(3, &hello).unwrap()).unwrap();
    wire.receive_version::<ApiVersionsRequest>(3).unwrap();
    wire
}

/// Sends a batch through a new connection, until it has an answer that a client would not retry.
///
/// After an election, a gap is excused five times on each connection, so it keeps one for six tries.
fn send_as(cluster: &Cluster, software: &'static str, batch: Vec<u8>) -> (Outcome<i64>, Wire) {
    persist(|| {
        let mut wire = connect_as(cluster, software);
        let mut answers = (0..6).map(|_| wire.produce(batch.clone()));
        match answers.find(|it| *it != Err(NotEnoughReplicas)).ok_or(NotEnoughReplicas)? {
            Err(error) if error.is_retriable() => Err(error),
            outcome => Ok((outcome, wire)),
        }
    })
}

/// The same, through a connection that is kept while it works.
fn send_on(
    cluster: &Cluster,
    wire: &mut Wire,
    software: &'static str,
    batch: Vec<u8>,
) -> Outcome<i64> {
    let mut outcome = wire.produce(batch.clone());
    if outcome.is_err_and(|error| error.is_retriable()) {
        (outcome, *wire) = send_as(cluster, software, batch);
    }
    outcome
}

fn start() -> (Cluster, Producer) {
    let cluster = Cluster::start(&[]);
    let producer = persist(|| cluster.leader().new_producer());
    (cluster, producer)
}

#[test]
fn what_librdkafka_has_left_of_a_stored_batch_is_not_stored_again_under_a_new_epoch() {
    let (cluster, producer) = start();
    let send = |epoch, values: &[&str]| {
        send_as(&cluster, "librdkafka", batch(values, Some(Producer { epoch, ..producer }))).0
    };
    assert_eq!(send(0, &["1", "2", "3"]), Ok(0));
    assert_eq!(send(1, &["2", "3", "4"]), Err(UnknownServerError));
    assert_eq!(send(2, &["5", "6"]), Ok(3));
    assert_eq!(cluster.read_all(), rows(0, &["1", "2", "3", "5", "6"]));
}

#[test]
fn neither_piece_of_a_stored_batch_that_librdkafka_cuts_at_a_new_epoch_is_stored_again() {
    let (cluster, producer) = start();
    let send = |epoch, values: &[&str]| {
        send_as(&cluster, "librdkafka", batch(values, Some(Producer { epoch, ..producer }))).0
    };
    assert_eq!(send(0, &["1", "2", "3", "4", "5", "6"]), Ok(0));
    assert_eq!(send(1, &["2", "3", "4"]), Err(UnknownServerError));
    assert_eq!(send(2, &["5", "6"]), Err(UnknownServerError));
    assert_eq!(send(3, &["7"]), Ok(6));
}

#[test]
fn the_batches_behind_one_that_java_lets_expire_are_not_stored_again_under_a_new_epoch() {
    let (cluster, producer) = start();
    let send = |epoch, sequence, values: &[&str]| {
        let batch = batch(values, Some(Producer { epoch, sequence, ..producer }));
        send_as(&cluster, "apache-kafka-java", batch).0
    };
    assert_eq!([send(0, 0, &["1"]), send(0, 1, &["2", "3"])], [Ok(0), Ok(1)]);
    assert_eq!([send(0, 3, &["4"]), send(0, 0, &["1"])], [Ok(3), Ok(0)]);
    assert_eq!(send(1, 0, &["2", "3"]), Err(UnknownServerError));
    assert_eq!(send(2, 0, &["4"]), Err(UnknownServerError));
    assert_eq!([send(3, 0, &["5"]), send(3, 1, &["5"])], [Ok(4), Ok(5)]);
    assert_eq!(cluster.read_all(), rows(0, &["1", "2", "3", "4", "5", "5"]));
}

/// Each batch comes through a new connection, so nothing shows that Java has had any of the answers.
#[test]
fn a_batch_of_java_is_not_stored_again_under_a_new_epoch_however_many_are_stored_behind_it() {
    let (cluster, producer) = start();
    let send = |epoch, sequence, value: i32| {
        let batch = batch(&[&value.to_string()], Some(Producer { epoch, sequence, ..producer }));
        send_as(&cluster, "apache-kafka-java", batch).0
    };
    (0..17).for_each(|nth| assert_eq!(send(0, nth, nth), Ok(nth.into())));
    assert_eq!([send(1, 0, 1), send(2, 0, 9)], [Err(UnknownServerError); 2]);
    assert_eq!(send(3, 0, 17), Ok(17));
}

#[test]
fn a_batch_that_begins_a_new_count_is_not_acknowledged_unstored_although_it_equals_the_first() {
    let (cluster, producer) = start();
    let (stored, mut wire) = send_as(&cluster, "kgo", batch(&["1"], Some(producer)));
    assert_eq!(stored, Ok(0));
    assert!(wire.produce(batch(&["1"], Some(producer))).is_err(), "it was called stored");
    let (retried, _) = send_as(&cluster, "kgo", batch(&["1"], Some(producer)));
    assert_eq!(retried, Ok(0), "a retry comes through a new connection");
}

#[test]
fn franz_go_is_told_to_send_a_damaged_batch_again_by_an_error_that_it_retries() {
    let (cluster, producer) = start();
    let mut damaged = batch(&["1"], Some(producer));
    *damaged.last_mut().unwrap() ^= 1;
    let (stored, mut wire) = send_as(&cluster, "kgo", batch(&["0"], None));
    assert_eq!((stored, wire.produce(damaged)), (Ok(0), Err(NetworkException)));
    assert_eq!(wire.produce(batch(&["1"], Some(producer))), Ok(1));
}

#[test]
fn franz_go_under_another_name_loses_no_records_when_it_counts_again() {
    let (cluster, producer) = start();
    let send = |value| send_as(&cluster, "exchange", batch(&[value], Some(producer))).0;
    assert_eq!([send("2"), send("1")], [Ok(0), Err(OutOfOrderSequenceNumber)]);
}

/// Before 1.21, franz-go gives no name on the connection through which it produces.
#[test]
fn a_producer_without_a_name_is_never_told_that_other_records_are_stored_under_its_old_numbers() {
    let (cluster, producer) = start();
    let send = |sequence, time_ms, value: &str| {
        let (mut builder, mut batch) = (BatchBuilder::new(Compression::None), Vec::new());
        builder.push(time_ms, None, Some(value.as_bytes()));
        builder.finish(Some(Producer { sequence, ..producer }), &mut batch);
        send_as(&cluster, "", batch).0
    };
    assert_eq!([send(0, 9, "tick"), send(1, 9, "a"), send(0, 9, "tick")], [Ok(0), Ok(1), Ok(0)]);
    assert_eq!(send(1, 8, "a"), Ok(1), "Sarama gives a retry a new timestamp");
    assert_eq!([send(0, 8, "tick"), send(1, 9, "b")], [Err(OutOfOrderSequenceNumber); 2]);

    (2..8).for_each(|nth| assert_eq!(send(nth, 9, "tick"), Ok(nth.into())));
    let again = [send(0, 9, "tick"), send(0, 1, "other"), send(1, 1, "other")];
    assert_eq!(again, [Err(OutOfOrderSequenceNumber); 3]);
}

#[test]
fn a_retry_is_recognised_although_only_one_of_its_two_connections_gave_a_name() {
    let (cluster, producer) = start();
    let send = |software, epoch, sequence, value| {
        send_as(&cluster, software, batch(&[value], Some(Producer { epoch, sequence, ..producer })))
            .0
    };
    assert_eq!([send("kgo", 0, 0, "1"), send("", 0, 0, "1")], [Ok(0); 2]);
    assert_eq!([send("", 0, 1, "2"), send("kgo", 0, 1, "2")], [Ok(1); 2]);
    assert_eq!([send("", 1, 0, "1"), send("kgo", 2, 0, "2")], [Err(UnknownServerError); 2]);
    assert_eq!(cluster.read_all(), rows(0, &["1", "2"]));
}

#[test]
fn librdkafka_under_another_name_may_retry_its_first_batch_after_a_second_is_stored() {
    let (cluster, producer) = start();
    let send = |sequence, value| {
        let mut batch = batch(&[value], Some(Producer { sequence, ..producer }));
        set_leader_epoch(&mut batch, 0);
        send_as(&cluster, "exchange", batch).0
    };
    assert_eq!([send(0, "1"), send(1, "2"), send(0, "1")], [Ok(0), Ok(1), Ok(0)]);
}

/// Byte for byte, this is also the retry of a batch whose answer was lost with its connection.
#[test]
#[should_panic(expected = "it was called stored")]
fn known_issue_a_new_count_loses_its_first_batch_if_that_is_the_same_and_the_connection_is_new() {
    let (cluster, producer) = start();
    let send = || send_as(&cluster, "kgo", batch(&["1"], Some(producer))).0;
    assert!(send() != send(), "it was called stored");
}

/// Sarama 1.45 groups a retry's records afresh. They keep their sequence numbers, but get the present
/// epoch and time.
#[test]
fn saramas_first_batch_is_not_stored_again_under_a_new_epoch() {
    for software in ["sarama", ""] {
        let (cluster, producer) = start();
        let send = |epoch, values: &[&str]| {
            let (mut builder, mut batch) = (BatchBuilder::new(Compression::None), Vec::new());
            for value in values {
                builder.push(1000 + i64::from(epoch), None, Some(value.as_bytes()));
            }
            builder.finish(Some(Producer { epoch, ..producer }), &mut batch);
            send_as(&cluster, software, batch).0
        };
        assert_eq!(send(0, &["1", "2"]), Ok(0));
        assert_eq!([send(1, &["1", "2"]), send(2, &["1"])], [Err(UnknownServerError); 2]);
        assert_eq!(send(3, &["3"]), Ok(2));
        assert_eq!(cluster.read_all(), rows(0, &["1", "2", "3"]));
    }
}

/// Sarama 1.45 gives a retry the new epoch, and then gives a new record the same numbers.
#[test]
fn a_new_record_that_sarama_numbers_as_a_stored_one_is_not_acknowledged_unstored() {
    let (cluster, producer) = start();
    let send = |value| send_as(&cluster, "sarama", batch(&[value], Some(producer))).0;
    assert_eq!([send("2"), send("2"), send("1")], [Ok(0), Ok(0), Err(OutOfOrderSequenceNumber)]);
}

/// A client that is held to old versions of the protocol gives no name.
#[test]
fn an_unnamed_librarys_later_batches_are_not_stored_again_under_a_new_epoch() {
    let (cluster, producer) = start();
    let numbered =
        |epoch, sequence, value| batch(&[value], Some(Producer { epoch, sequence, ..producer }));
    let values = ["1", "2", "3", "4", "5", "6"];
    for (sequence, value) in (0..).zip(values) {
        assert_eq!(send_as(&cluster, "", numbered(0, sequence, value)).0, Ok(sequence.into()));
    }
    let mut wire = connect_as(&cluster, "");
    for (epoch, value) in (1..).zip(&values[1..]) {
        let outcome = send_on(&cluster, &mut wire, "", numbered(epoch, 0, value));
        assert_eq!(outcome, Err(UnknownServerError), "it was stored twice");
    }
    assert_eq!(send_on(&cluster, &mut wire, "", numbered(6, 0, "7")), Ok(6));
}

/// A batch of one value as Sarama 1.45 would make it, with a later timestamp in each epoch.
fn restamped(producer: Producer, value: &str) -> Vec<u8> {
    let (mut builder, mut batch) = (BatchBuilder::new(Compression::None), Vec::new());
    builder.push(1000 + i64::from(producer.epoch), None, Some(value.as_bytes()));
    builder.finish(Some(producer), &mut batch);
    batch
}

/// No library is known to do this. Byte for byte, it is also Sarama's new record with an earlier one's value.
#[test]
#[should_panic(expected = "it was stored twice")]
fn known_issue_an_unnamed_librarys_later_batch_is_stored_again_if_it_gets_new_timestamps() {
    let (cluster, producer) = start();
    for (epoch, sequence, value) in [(0, 0, "1"), (0, 1, "2"), (1, 0, "2")] {
        _ = send_as(&cluster, "", restamped(Producer { epoch, sequence, ..producer }, value));
    }
    assert_eq!(cluster.read_all().len(), 2, "it was stored twice");
}

/// Stores five equal batches whose answers may be lost. Then sends one more of them under each new epoch,
/// through a connection that is kept while it works. Gives how many were refused before one was stored.
fn refusals_of_equal_batches(software: &'static str) -> usize {
    let (cluster, producer) = start();
    let tick = |epoch, sequence| batch(&["1"], Some(Producer { epoch, sequence, ..producer }));
    for sequence in 0..5 {
        assert_eq!(send_as(&cluster, software, tick(0, sequence)).0, Ok(sequence.into()));
    }
    let mut wire = connect_as(&cluster, software);
    let is_stored = |epoch| {
        let outcome = send_on(&cluster, &mut wire, software, tick(epoch, 0));
        assert!(matches!(outcome, Ok(5) | Err(UnknownServerError)), "{outcome:?}");
        outcome.is_ok()
    };
    (1..100).position(is_stored).expect("it is refused for good")
}

/// Java takes a new epoch after any record fails, on any partition, and another after each refusal.
#[test]
fn a_producer_of_equal_batches_goes_on_once_all_that_could_be_retries_have_been_refused() {
    assert!(refusals_of_equal_batches("apache-kafka-java") >= 5, "a retry was stored again");
}

/// It can be set to keep a connection on which requests time out, and to send them again on that.
#[test]
#[should_panic(expected = "it is refused for good")]
fn known_issue_a_librdkafka_producer_of_equal_batches_is_refused_from_its_next_epoch_on() {
    refusals_of_equal_batches("librdkafka");
}
