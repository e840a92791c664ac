//! Producers that give each try new timestamps and never take a new epoch, as KafkaJS does.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{DeleteTopicsRequest, ProduceRequest};
use tagline_batch::{BatchBuilder, Compression, Producer, set_leader_epoch};

use crate::harness::{Cluster, persist};
use crate::wire::*;

/// One with a client id of its own.
struct Sender<'a> {
    cluster: &'a Cluster,
    wire: Wire,
    producer: Producer,
    timeout_ms: i32,
    time_ms: i64,
}

impl<'a> Sender<'a> {
    fn new(cluster: &'a Cluster, timeout_ms: i32) -> Self {
        let producer = cluster.with_leader(Wire::new_producer);
        Self { cluster, wire: cluster.leader(), producer, timeout_ms, time_ms: 0 }
    }

    /// Tries until it has an answer that a client would not retry.
    fn send(&mut self, sequence: i32, value: &str) -> Outcome<i64> {
        persist(|| {
            let (mut builder, mut batch) = (BatchBuilder::new(Compression::None), Vec::new());
            self.time_ms += 1;
            builder.push(self.time_ms, None, Some(value.as_bytes()));
            builder.finish(Some(Producer { sequence, ..self.producer }), &mut batch);
            set_leader_epoch(&mut batch, 0);
            let frame = encode(7, &produce([(0, batch)]).with_timeout_ms(self.timeout_ms)).unwrap();
            let sent = self.wire.send_frame(&frame);
            let answer = sent.and_then(|()| self.wire.receive_version::<ProduceRequest>(7));
            match answer.map_err(lost).and_then(|it| offsets(it)[0]) {
                Err(NotEnoughReplicas) => Err(NotEnoughReplicas),
                Err(error) if error.is_retriable() => {
                    self.wire = self.cluster.leader();
                    Err(error)
                }
                outcome => Ok(outcome),
            }
        })
    }
}

#[test]
fn the_retry_of_a_first_batch_is_recognised_whatever_its_client_id_and_timeout() {
    let cluster = Cluster::start(&[]);
    let mut sender = Sender::new(&cluster, 5_000);
    assert_eq!([sender.send(0, "a"), sender.send(0, "a")], [Ok(0); 2]);
    assert_eq!([sender.send(0, "b"), sender.send(1, "b")], [Err(OutOfOrderSequenceNumber), Ok(1)]);
    sender.producer.epoch = 1;
    sender.wire = cluster.leader();
    assert_eq!(sender.send(0, "a"), Err(UnknownServerError), "Sarama's retry would be doubled");
}

/// One that has changed its timeout too is not known for KafkaJS, and is refused once.
#[test]
fn a_producer_goes_on_with_its_count_in_a_topic_that_was_made_again() {
    let cluster = Cluster::start(&[]);
    for (timeout_ms, refusals) in [(30_000, 0), (5_000, 1)] {
        let outcomes = persist(|| {
            let (term, mut sender) = (cluster.term(), Sender::new(&cluster, timeout_ms));
            sender.send(0, "old").unwrap();
            let deletion = DeleteTopicsRequest::default().with_topic_names(vec![topic()]);
            let deleted = cluster.leader().call(&deletion).map_err(lost)?;
            outcome(deleted.responses[0].error_code, ())?;
            cluster.cli().run(&["stream", "create", TOPIC]).unwrap();
            let mut outcomes = Vec::from_iter((0..=refusals).map(|_| sender.send(1, "a")));
            outcomes.push(sender.send(2, "b"));
            // After an election, it would take a minute.
            (cluster.term() == term).then_some(outcomes).ok_or(NotLeaderOrFollower)
        });
        assert_eq!(outcomes[refusals..], [Ok(0), Ok(1)]);
        assert_eq!(cluster.read_all(), rows(0, &["a", "b"]));
    }
}

#[test]
fn a_second_batch_does_not_overtake_the_first_where_no_topic_was_deleted() {
    let cluster = Cluster::start(&[]);
    let mut sender = Sender::new(&cluster, 30_000);
    assert_eq!([1, 1].map(|it| sender.send(it, "b")), [Err(OutOfOrderSequenceNumber); 2]);
    assert_eq!(sender.send(0, "a"), Ok(0));
}

/// Sarama gives each try new timestamps too.
#[test]
fn saramas_retry_of_the_first_batch_of_its_next_epoch_is_acknowledged() {
    let cluster = Cluster::start(&[]);
    let mut sender = Sender::new(&cluster, 10_000);
    assert_eq!([sender.send(0, "a"), sender.send(0, "a")], [Ok(0); 2]);
    sender.producer.epoch = 1;
    assert_eq!(sender.send(0, "b"), Ok(1));
    sender.wire = cluster.leader();
    assert_eq!([sender.send(0, "b"), sender.send(0, "c")], [Ok(1), Err(OutOfOrderSequenceNumber)]);
    assert_eq!(cluster.read_all(), rows(0, &["a", "b"]));
}

/// Sends the same record twice at the start of epoch 2, on two connections. It may be a retry. Or the first
/// was numbered in epoch 1, and the second is a new record.
fn second_of_two_equal_starts() -> Outcome<i64> {
    let cluster = Cluster::start(&[]);
    let mut sender = Sender::new(&cluster, 10_000);
    assert_eq!(sender.send(0, "a"), Ok(0));
    sender.producer.epoch = 2;
    assert_eq!(sender.send(0, "b"), Ok(1));
    sender.wire = cluster.leader();
    let second = sender.send(0, "b");
    assert_eq!(cluster.read_all(), rows(0, &["a", "b"]));
    second
}

#[test]
fn a_new_record_of_saramas_that_equals_one_from_a_skipped_epoch_is_not_acknowledged_unstored() {
    assert_eq!(second_of_two_equal_starts(), Err(OutOfOrderSequenceNumber));
}

#[test]
#[should_panic(expected = "a stored batch gets an error")]
fn known_issue_saramas_retry_of_its_first_batch_after_a_skipped_epoch_is_refused() {
    assert_eq!(second_of_two_equal_starts(), Ok(1), "a stored batch gets an error");
}
