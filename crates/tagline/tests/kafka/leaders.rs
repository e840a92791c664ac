//! How clients find a new leader: epochs, hints, and the topic ids that those need.

use std::thread::scope;
use std::time::Duration;

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::offset_for_leader_epoch_request::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;

use crate::harness::{Cluster, PATIENCE, freeze, persist, until};
use crate::wire::*;

/// A leader's id, and its epoch.
type Led = (i32, i32);

pub fn call_in<R: Request>(wire: &mut Wire, version: i16, request: &R) -> Outcome<R::Response> {
    wire.send_frame(&encode(version, request).unwrap()).map_err(lost)?;
    wire.receive_version::<R>(version).map_err(lost)
}

fn describe(wire: &mut Wire) -> Outcome<MetadataResponseTopic> {
    let mut answer = call_in(wire, 12, &MetadataRequest::default().with_topics(None))?;
    let topic = answer.topics.pop().ok_or(UnknownTopicOrPartition)?;
    outcome(topic.partitions[0].error_code, topic)
}

fn led(wire: &mut Wire) -> Outcome<Led> {
    describe(wire).map(|topic| (*topic.partitions[0].leader_id, topic.partitions[0].leader_epoch))
}

/// The hint with which a batch is refused. It must come with the leader's address.
fn produce_hint(wire: &mut Wire) -> Outcome<Led> {
    let answer = call_in(wire, 10, &produce([(0, batch(&["astray"], None))]))?;
    let partition = &answer.responses[0].partition_responses[0];
    let (hint, endpoint) = (&partition.current_leader, answer.node_endpoints.first());
    let endpoint = endpoint.ok_or(LeaderNotAvailable)?;
    assert_eq!(
        (partition.error_code, endpoint.node_id),
        (NotLeaderOrFollower.code(), hint.leader_id)
    );
    Ok((*hint.leader_id, hint.leader_epoch))
}

fn fetch_by_id(wire: &mut Wire, topic: &MetadataResponseTopic, wait: Duration) -> FetchResponse {
    let mut request = fetch([(0, 0)], wait);
    request.topics[0].topic_id = topic.topic_id;
    call_in(wire, 16, &request).unwrap()
}

fn fetch_hint(answer: &FetchResponse) -> Outcome<Led> {
    let partition = &answer.responses[0].partitions[0];
    assert_eq!(partition.error_code, NotLeaderOrFollower.code());
    let endpoint = answer.node_endpoints.first().ok_or(LeaderNotAvailable)?;
    assert_eq!(endpoint.node_id, partition.current_leader.leader_id);
    Ok((*endpoint.node_id, partition.current_leader.leader_epoch))
}

#[test]
fn a_follower_names_the_leader_when_it_refuses_and_a_new_leader_has_a_higher_epoch() {
    let cluster = Cluster::start(&[]);
    let leader = cluster.leader_index();
    let (processes, mut wire) = (cluster.processes(), cluster.connect((leader + 2) % 3));
    let (topic, first) = persist(|| Ok((describe(&mut wire)?, led(&mut wire)?)));
    assert_eq!(persist(|| produce_hint(&mut wire)), first);
    assert_eq!(persist(|| fetch_hint(&fetch_by_id(&mut wire, &topic, Duration::ZERO))), first);

    freeze(processes[leader]);
    until(|| {
        let next = led(&mut cluster.connect((leader + 2) % 3))?;
        assert!(next == first || next.0 != first.0 && next.1 > first.1, "{first:?}, {next:?}");
        Ok(next != first)
    });
}

/// Commits an offset with an epoch, and gives the two that a successor is told.
fn handed_on_by(cluster: &Cluster, library: &'static str, offset: i64, epoch: i32) -> (i64, i32) {
    let hello = ApiVersionsRequest::default().with_client_software_name(library.into());
    let mut commit = offset_commit(offset, String::new());
    commit.topics[0].partitions[0].committed_leader_epoch = epoch;
    cluster.with_leader(|wire| {
        call_in(wire, 3, &hello)?;
        outcome(call_in(wire, 6, &commit)?.topics[0].partitions[0].error_code, ())
    });
    let answer = cluster.with_leader(|wire| {
        let answer = call_in(wire, 5, &offset_fetch())?;
        outcome(answer.error_code, answer)
    });
    let position = &answer.topics[0].partitions[0];
    (position.committed_offset, position.committed_leader_epoch)
}

/// Sarama commits the epoch that it inherited, however far it has read, and applications may do so too.
#[test]
fn an_offset_that_is_committed_with_an_earlier_records_epoch_does_not_send_its_successor_back() {
    let cluster = Cluster::start(&[]);
    let (epoch, end) = with_two_epochs(&cluster);
    let processes = cluster.processes();
    processes.iter().copied().for_each(freeze);
    processes.iter().for_each(|process| process.kill().unwrap());
    for name in ["sarama", "", "apache-kafka-java", "librdkafka", "kgo", "kafka-python"] {
        assert_eq!(handed_on_by(&cluster, name, 1, epoch), (1, -1));
        assert_eq!(handed_on_by(&cluster, name, end, epoch), (end, -1), "it would go back");
    }
}

#[test]
fn a_leader_that_is_cut_off_ends_waiting_fetches_and_sends_its_clients_to_a_peer() {
    let cluster = Cluster::start(&[]);
    let (processes, leader) = (cluster.processes(), cluster.leader_index());
    let [mut producer, mut consumer] = [(); 2].map(|()| cluster.connect(leader));
    let (topic, first) = persist(|| Ok((describe(&mut producer)?, led(&mut producer)?)));
    let peers = || [1, 2].map(|step| processes[(leader + step) % 3]);

    let guess = scope(|scope| {
        let waiting = scope.spawn(|| fetch_by_id(&mut consumer, &topic, Duration::from_secs(30)));
        peers().into_iter().for_each(freeze);
        fetch_hint(&waiting.join().unwrap()).unwrap()
    });
    assert!(guess.0 != first.0 && guess.1 > first.1, "{first:?}, {guess:?}");
    assert_eq!(produce_hint(&mut producer), Ok(guess));
    // It has nothing to tell, and must not make the client forget the leaders of other shards.
    until(|| Ok(led(&mut cluster.connect(leader)) == Err(NetworkException)));

    peers().iter().for_each(|peer| peer.resume().unwrap());
    let next = persist(|| led(&mut cluster.connect(leader)));
    assert!(next.1 > guess.1, "whoever leads next outbids the guess: {guess:?}, {next:?}");
}

#[test]
fn the_epoch_rises_when_a_partition_moves_to_a_shard_in_an_earlier_term() {
    let cluster = Cluster::start(&[]);
    let leader = cluster.leader_index();
    let (process, first) = (cluster.processes()[leader], cluster.with_leader(led));
    process.kill().unwrap();
    until(|| Ok(led(&mut cluster.connect((leader + 1) % 3))?.1 > first.1 + 2));

    let before = cluster.with_leader(led);
    cluster.cli().run(&["shard", "add"]).unwrap();
    let what = ["shard", "move", "--stream", TOPIC, "--partition", "0", "--to", "2"];
    cluster.cli().run(&what).unwrap();
    until(|| Ok(cluster.with_leader(led).1 > before.1 + 1000));
}

#[test]
fn a_topic_that_is_made_again_has_another_id_and_is_not_served_under_the_old_one() {
    let cluster = Cluster::start(&[]);
    let old = cluster.with_leader(describe);
    cluster.cli().run(&["stream", "delete", TOPIC]).unwrap();
    cluster.cli().run(&["stream", "create", TOPIC]).unwrap();
    until(|| Ok(cluster.with_leader(describe).topic_id != old.topic_id));
    cluster.with_leader(|wire| wire.produce(batch(&["new"], None)));

    let new = cluster.with_leader(describe);
    let read = |topic, wire: &mut Wire| fetched(fetch_by_id(wire, topic, Duration::ZERO)).remove(0);
    assert_eq!(cluster.with_leader(|wire| read(&new, wire)).0[0], (0, "new".into()));
    assert_eq!(read(&old, &mut cluster.leader()), Err(UnknownTopicId));

    let by_id = |it: &MetadataResponseTopic| {
        MetadataRequestTopic::default().with_name(None).with_topic_id(it.topic_id)
    };
    let request = MetadataRequest::default().with_topics(Some(vec![by_id(&new), by_id(&old)]));
    let told = cluster.with_leader(|wire| call_in(wire, 12, &request)).topics;
    let told = Vec::from_iter(told.into_iter().map(|it| outcome(it.error_code, it.name)));
    assert_eq!(told, [Ok(Some(topic())), Err(UnknownTopicId)]);
}

#[test]
fn every_epoch_ends_where_the_partition_does() {
    let cluster = Cluster::start(&[]);
    let end = 2 + cluster.with_leader(|wire| wire.produce(batch(&["a", "b"], None)));
    let partitions = vec![OffsetForLeaderPartition::default().with_leader_epoch(7)];
    let asked = OffsetForLeaderTopic::default().with_topic(topic()).with_partitions(partitions);
    let request = OffsetForLeaderEpochRequest::default().with_topics(vec![asked]);
    let told = cluster.with_leader(|wire| {
        let answer = wire.call(&request).map_err(lost)?.topics.remove(0).partitions.remove(0);
        outcome(answer.error_code, (answer.leader_epoch, answer.end_offset))
    });
    assert_eq!(told, (7, end));
}

/// A partition whose last batch has a later epoch than its first. Gives the first's, and the end.
fn with_two_epochs(cluster: &Cluster) -> (i32, i64) {
    let write_and_read_epoch = || {
        let offset = cluster.with_leader(|wire| wire.produce(batch(&["a"], None)));
        let epoch = cluster.with_leader(|wire| {
            let mut response = wire.call(&fetch([(0, offset)], PATIENCE)).map_err(lost)?;
            let answer = response.responses.remove(0).partitions.remove(0);
            let records = outcome(answer.error_code, answer.records)?.unwrap();
            Ok(i32::from_be_bytes(records[12..16].try_into().unwrap()))
        });
        (epoch, offset + 1)
    };
    let (first, _) = write_and_read_epoch();
    loop {
        std::thread::sleep(Duration::from_millis(200));
        match write_and_read_epoch() {
            (last, end) if last > first => return (first, end),
            _ => {}
        }
    }
}

fn ask_end_of_epoch(wire: &mut Wire, epoch: i32) -> Outcome<i64> {
    let partitions = vec![OffsetForLeaderPartition::default().with_leader_epoch(epoch)];
    let asked = OffsetForLeaderTopic::default().with_topic(topic()).with_partitions(partitions);
    let request = OffsetForLeaderEpochRequest::default().with_topics(vec![asked]);
    let answer = wire.call(&request).map_err(lost)?.topics.remove(0).partitions.remove(0);
    outcome(answer.error_code, answer.end_offset)
}

fn end_of_epoch(cluster: &Cluster, epoch: i32) -> i64 {
    cluster.with_leader(|wire| ask_end_of_epoch(wire, epoch))
}

/// A partition in which retention has deleted all of an epoch. Gives that epoch, and the end.
fn with_an_expired_epoch() -> (Cluster, i32, i64) {
    let cluster = Cluster::start(&["--partition-bytes", "10KiB"]);
    let (first, after_first) = with_two_epochs(&cluster);
    let filler = batch(&[&"x".repeat(1000)], None);
    let offsets = (0..30).map(|_| cluster.with_leader(|wire| wire.produce(filler.clone())));
    let end = offsets.max().unwrap() + 1;
    until(|| Ok(cluster.leader().list_offset(EARLIEST)? >= after_first));
    (cluster, first, end)
}

#[test]
fn a_consumer_that_is_being_served_is_not_sent_back_because_its_epoch_has_expired() {
    let (cluster, expired, end) = with_an_expired_epoch();
    let told = cluster.with_leader(|wire| {
        let hello = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
        call_in(wire, 3, &hello)?;
        ask_end_of_epoch(wire, -1)?;
        fetched(call_in(wire, 12, &fetch([(0, end - 1)], PATIENCE))?).remove(0)?;
        ask_end_of_epoch(wire, expired)
    });
    assert!(told >= end, "it would be told of a truncation");
}

/// Its position is beyond the end, as after a restore, and the log has grown since the cut.
#[test]
fn librdkafka_whose_fetch_gave_it_nothing_is_sent_back_to_the_cut_and_not_to_the_end() {
    let cluster = Cluster::start(&[]);
    let (first, end) = with_two_epochs(&cluster);
    let told = cluster.with_leader(|wire| {
        let hello = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
        call_in(wire, 3, &hello)?;
        let refusal = fetched(call_in(wire, 12, &fetch([(0, end + 100)], PATIENCE))?).remove(0);
        assert!(refusal.is_err());
        loop {
            match ask_end_of_epoch(wire, first) {
                Err(RequestTimedOut) => std::thread::sleep(Duration::from_millis(100)),
                told => return told,
            }
        }
    });
    assert_eq!(told, end - 1, "it would skip what was written since the cut");
}

/// What librdkafka is first told through a new connection, and what once it has kept asking.
fn ask_as_librdkafka(cluster: &Cluster, epoch: i32) -> (Outcome<i64>, i64) {
    ask_as(cluster, "librdkafka", epoch)
}

fn ask_as(cluster: &Cluster, software: &'static str, epoch: i32) -> (Outcome<i64>, i64) {
    cluster.with_leader(|wire| {
        let hello = ApiVersionsRequest::default().with_client_software_name(software.into());
        call_in(wire, 3, &hello)?;
        let first = match ask_end_of_epoch(wire, epoch) {
            Err(NotLeaderOrFollower) => return Err(NotLeaderOrFollower),
            first => first,
        };
        std::thread::sleep(Duration::from_millis(500));
        Ok((first, ask_end_of_epoch(wire, epoch)?))
    })
}

/// It compares the answer with its position after a fetch that was in flight when it first asked.
#[test]
fn librdkafka_whose_epoch_has_expired_is_not_sent_back_while_an_old_leader_may_serve_it() {
    let (cluster, expired, _) = with_an_expired_epoch();
    let (first, _) = ask_as_librdkafka(&cluster, expired);
    assert_eq!(first, Err(RequestTimedOut), "it would be told of a truncation");
}

#[test]
fn librdkafka_is_told_where_an_epoch_ends_only_once_it_has_stood_still() {
    let cluster = Cluster::start(&[]);
    let (first, end) = with_two_epochs(&cluster);
    assert_eq!(ask_as_librdkafka(&cluster, first), (Err(RequestTimedOut), end - 1));
    assert_eq!(ask_as_librdkafka(&cluster, first - 60), (Err(RequestTimedOut), 0));
}

#[test]
fn a_consumer_with_an_unknown_name_may_be_librdkafka_and_must_stand_still_too() {
    let cluster = Cluster::start(&[]);
    let (first, end) = with_two_epochs(&cluster);
    assert_eq!(ask_as(&cluster, "exchange", first), (Err(RequestTimedOut), end - 1));
}

/// The log is as after a restore from a snapshot of running nodes, taken within the first epoch. The
/// consumer had read on within that epoch, up to an offset that a later batch has now.
#[test]
fn a_consumer_whose_last_batch_was_undone_within_the_second_of_the_backup_is_sent_back() {
    let cluster = Cluster::start(&[]);
    let (first, position) = with_two_epochs(&cluster);
    assert_eq!(end_of_epoch(&cluster, first), position - 1);
    assert_eq!(end_of_epoch(&cluster, first - 60), 0);
}

/// A fetch on another connection stands for the one that a stalled leader answers late.
#[test]
#[should_panic(expected = "it sees a truncation")]
fn known_issue_a_fetch_that_is_half_a_second_late_takes_librdkafka_past_the_end_of_its_epoch() {
    let cluster = Cluster::start(&[]);
    let (first, end) = with_two_epochs(&cluster);
    let (_, told) = ask_as_librdkafka(&cluster, first);
    let (late, _) = cluster.with_leader(|wire| wire.fetch(end - 1));
    assert!(told >= end - 1 + late.len() as i64, "it sees a truncation");
}
