//! What keeps librdkafka from settling on a node that does not lead.

use std::thread::{scope, sleep};
use std::time::Duration;

use kafka_protocol::ResponseError::NotLeaderOrFollower;
use kafka_protocol::messages::{ApiVersionsRequest, MetadataRequest};
use tagline_testbed::cluster::Layout;

use crate::harness::{Cluster, freeze, until};
use crate::wire::*;

const NOBODY: i32 = -1;

fn as_librdkafka(mut wire: Wire) -> Wire {
    let hello = ApiVersionsRequest::default().with_client_software_name("librdkafka".into());
    wire.call(&hello.with_client_software_version("2.0.0".into())).unwrap();
    wire
}

/// Each partition's leader. Producers allow topics to be created, and consumers do not.
fn leaders(wire: &mut Wire, is_producer: bool) -> Outcome<Vec<i32>> {
    let request = MetadataRequest::default().with_allow_auto_topic_creation(is_producer);
    let answer = wire.call(&request.with_topics(None)).map_err(lost)?;
    let partitions = answer.topics.iter().flat_map(|topic| &topic.partitions);
    Ok(partitions.map(|it| *it.leader_id).collect())
}

#[test]
fn a_client_that_keeps_coming_to_a_follower_hears_once_that_its_partition_has_no_leader() {
    let cluster = Cluster::start(&["--partitions", "2"]);
    let follower = (cluster.leader_index() + 1) % 3;
    for is_producer in [true, false] {
        let mut wire = as_librdkafka(cluster.connect(follower));
        until(|| {
            let outcome = match is_producer {
                true => wire.produce(batch(&["astray"], None)).map(drop),
                false => wire.fetch(0).map(drop),
            };
            assert_eq!(outcome, Err(NotLeaderOrFollower));
            Ok(matches!(leaders(&mut wire, is_producer)?[..], [NOBODY, 0..=i32::MAX]))
        });
        let next = leaders(&mut wire, is_producer).unwrap();
        assert_eq!(next[0], next[1]);
    }
}

#[test]
fn so_does_a_producer_that_wants_no_answers_and_is_hung_up_on() {
    let cluster = Cluster::start(&["--partitions", "2"]);
    let follower = (cluster.leader_index() + 1) % 3;
    let mut wire = as_librdkafka(cluster.connect(follower));
    let is_shaken_loose = (0..20).any(|_| {
        sleep(Duration::from_millis(100));
        _ = wire.send(&produce([(0, batch(&["astray"], None))]).with_acks(0));
        sleep(Duration::from_millis(50));
        let told = leaders(&mut wire, true).or_else(|_| {
            wire = as_librdkafka(cluster.connect(follower));
            leaders(&mut wire, true)
        });
        matches!(told.as_deref(), Ok([NOBODY, 0..=i32::MAX]))
    });
    assert!(is_shaken_loose, "it is never shaken loose");
}

/// The race that leaves librdkafka on a follower cannot be had at will, so this asks only for its
/// cure. Both partitions have one leader, so an election takes it from both and does not count.
#[test]
#[should_panic(expected = "no other node shakes it loose")]
fn known_issue_a_client_stays_at_a_follower_that_is_down() {
    let cluster = Cluster::start(&["--partitions", "2"]);
    let (processes, leader) = (cluster.processes(), cluster.leader_index());
    let (follower, other) = ((leader + 1) % 3, (leader + 2) % 3);
    _ = as_librdkafka(cluster.connect(follower)).produce(batch(&["astray"], None));
    freeze(processes[follower]);
    let mut wires = [leader, other].map(|index| as_librdkafka(cluster.connect(index)));
    let is_shaken_loose = (0..30).any(|turn| {
        sleep(Duration::from_millis(100));
        matches!(leaders(&mut wires[turn % 2], true).as_deref(), Ok([NOBODY, 0..=i32::MAX]))
    });
    assert!(is_shaken_loose, "no other node shakes it loose");
}

#[test]
fn no_node_stands_in_for_a_leader_to_a_client_that_writes_or_reads() {
    let cluster = Cluster::start(&[]);
    let (processes, leader) = (cluster.processes(), cluster.leader_index());
    let (follower, other) = ((leader + 1) % 3, (leader + 2) % 3);
    let [producer, mut consumer] = [(); 2].map(|()| as_librdkafka(cluster.connect(follower)));
    assert_eq!(consumer.fetch(0), Err(NotLeaderOrFollower));
    // The leader is last, or the other two could elect `follower` between the two signals.
    [other, leader].into_iter().for_each(|index| freeze(processes[index]));
    sleep(Duration::from_millis(100));

    // Both ask at once, because the node will soon know that it is alone, and hang up.
    scope(|scope| {
        for (mut wire, is_producer) in [(producer, true), (consumer, false)] {
            scope.spawn(move || {
                let told = leaders(&mut wire, is_producer).unwrap_or_default();
                assert!(!told.contains(&(follower as i32 + 1)), "{told:?}");
            });
        }
    });
}

#[test]
fn nor_does_one_that_is_sure_to_answer_and_that_stands_in_to_an_idle_client() {
    // Three of five nodes stay, so this one does not take itself for cut off.
    let cluster = Cluster::laid_out(Layout { log_nodes: 5, ..Layout::default() }, &[]);
    let (processes, status) = (cluster.processes(), cluster.cli().status().unwrap());
    let [leader, follower, other] = status.shards[1].wanted[..] else { panic!("{status:?}") };
    [other, leader].into_iter().for_each(|node| freeze(processes[node as usize - 1]));
    until(|| {
        let [mut producer, mut consumer, mut idler] =
            [(); 3].map(|()| as_librdkafka(cluster.connect(follower as usize - 1)));
        assert_eq!(consumer.fetch(0), Err(NotLeaderOrFollower));
        if leaders(&mut idler, false)? != [follower as i32] {
            return Ok(false);
        }
        // librdkafka counts its requests from 1, and franz-go from 0.
        for (correlation_id, leader) in [(1, follower as i32), (0, NOBODY)] {
            let mut renamed = cluster.connect(follower as usize - 1);
            let hello = ApiVersionsRequest::default().with_client_software_name("monitor".into());
            let mut frame = encode(3, &hello).unwrap();
            frame[7] = correlation_id;
            renamed.send_frame(&frame).and_then(|()| renamed.receive_frame()).map_err(lost)?;
            assert_eq!(leaders(&mut renamed, false)?, [leader]);
        }
        assert_eq!(leaders(&mut producer, true)?, [NOBODY]);
        assert_eq!(leaders(&mut consumer, false)?, [NOBODY]);
        Ok(true)
    });
}
