//! Reading.

use std::time::{Duration, UNIX_EPOCH};

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::ForgottenTopic;
use serde_json::json;

use crate::configs::set;
use crate::harness::{Cluster, PATIENCE, persist, until};
use crate::wire::*;

#[test]
fn a_read_from_the_middle_of_a_batch_gets_that_batch_from_history_or_from_the_tail() {
    let cluster = Cluster::start(&["--partitions", "2"]);
    let mut wire = cluster.leader();
    // Only partition 0 has been fetched before, so only it has a tail.
    for values in [["a", "b"], ["c", "d"], ["e", "f"]] {
        wire.call(&produce([0, 1].map(|partition| (partition, batch(&values, None))))).unwrap();
    }
    let all = Ok((rows(2, &["c", "d", "e", "f"]), 6));
    let mut request = fetch([(0, 3), (1, 3)], PATIENCE);
    until(|| Ok(fetched(wire.call(&request).unwrap()) == [all.clone(), all.clone()]));

    request.topics[0].partitions.iter_mut().for_each(|it| it.partition_max_bytes = 1);
    let one = Ok((rows(2, &["c", "d"]), 6));
    assert_eq!(fetched(wire.call(&request).unwrap()), [one.clone(), one.clone()]);
    let answers = fetched(wire.call(&request.with_max_bytes(1)).unwrap());
    assert!(answers.contains(&one) && answers.contains(&Ok((vec![], 6))), "{answers:?}");
}

#[test]
fn readers_of_a_backlog_get_each_record_once_however_they_take_turns_and_while_it_grows() {
    let cluster = Cluster::start(&[]);
    let (mut wire, mut written) = (cluster.leader(), Vec::new());
    let mut write = |wire: &mut Wire| {
        let value = written.len().to_string().repeat([1, 3000, 20_000][written.len() % 3]);
        written.push((persist(|| wire.produce(batch(&[&value], None))), value));
    };
    (0..600).for_each(|_| write(&mut wire));
    let mut readers = [10_000, 100_000, 100_000, 1 << 20].map(|bytes| (bytes, Rows::new()));
    for round in 0.. {
        if round < 20 {
            write(&mut wire);
        } else if readers.iter().all(|(_, rows)| rows.len() >= 620) {
            break;
        }
        for (max_bytes, rows) in readers.iter_mut().filter(|(_, rows)| rows.len() < 620) {
            let mut request = fetch([(0, rows.len() as i64)], Duration::ZERO);
            request.topics[0].partitions[0].partition_max_bytes = *max_bytes;
            rows.extend(persist(|| fetched(wire.call(&request).unwrap()).remove(0)).0);
        }
    }
    assert!(readers.iter().all(|(_, rows)| *rows == written));
}

#[test]
fn a_long_poll_of_thousands_of_partitions_is_woken_by_a_commit_to_one() {
    let cluster = Cluster::start(&["--partitions", "3000"]);
    let (mut consumer, mut producer) = (cluster.leader(), cluster.leader());
    let request = fetch((0..3000).map(|partition| (partition, 0)), PATIENCE);
    let nothing = fetched(consumer.call(&request.clone().with_max_wait_ms(50)).unwrap());
    assert_eq!(nothing, vec![Ok((vec![], 0)); 3000]);

    consumer.send(&request).unwrap();
    producer.call(&produce([(2345, batch(&["news"], None))])).unwrap();
    // Had the poll not been woken, it would go on for 30 s.
    consumer.0.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let mut answers = fetched(consumer.receive::<FetchRequest>().unwrap());
    assert_eq!(answers.remove(2345), Ok((rows(0, &["news"]), 1)));
    assert_eq!(answers, nothing[1..]);
}

#[test]
fn a_fetch_may_name_more_partitions_than_the_log_takes_in_one_question() {
    let cluster = Cluster::start(&[]);
    let request = fetch(std::iter::repeat_n((0, 0), 120_000), Duration::ZERO);
    // On a crowded machine, so much work can cost the node its lead.
    let excused = Err(NotLeaderOrFollower);
    cluster.with_leader(|wire| {
        let answers = fetched(wire.call(&request).unwrap());
        assert_eq!(answers.len(), 120_000);
        assert_eq!(answers.iter().find(|it| **it != Ok((vec![], 0)) && **it != excused), None);
        if answers.contains(&excused) { Err(NotLeaderOrFollower) } else { Ok(()) }
    });
}

#[test]
fn a_session_hears_only_of_partitions_with_news() {
    let cluster = Cluster::start(&["--partitions", "3"]);
    let mut wire = cluster.leader();
    let opening = fetch([(0, 0), (1, 0), (2, 0)], Duration::ZERO).with_session_epoch(0);
    let opened = wire.call(&opening).unwrap();
    let id = opened.session_id;
    assert_eq!(fetched(opened).len(), 3);
    let next = |epoch, moved: &[(i32, i64)], wait| {
        fetch(moved.to_vec(), wait).with_session_id(id).with_session_epoch(epoch)
    };

    wire.produce(batch(&["a"], None)).unwrap();
    assert_eq!(fetched(wire.call(&next(1, &[], PATIENCE)).unwrap()), [Ok((rows(0, &["a"]), 1))]);
    assert_eq!(fetched(wire.call(&next(2, &[(0, 1)], Duration::ZERO)).unwrap()), []);

    wire.call(&produce([(0, batch(&["b"], None)), (2, batch(&["c"], None))])).unwrap();
    let forgotten = ForgottenTopic::default().with_topic(topic()).with_partitions(vec![0]);
    let request = next(3, &[], PATIENCE).with_forgotten_topics_data(vec![forgotten]);
    assert_eq!(fetched(wire.call(&request).unwrap()), [Ok((rows(0, &["c"]), 1))]);
    assert_eq!(fetched(wire.call(&next(4, &[(2, 1)], Duration::ZERO)).unwrap()), []);

    let elsewhere = cluster.leader().call(&next(5, &[], PATIENCE)).unwrap();
    assert_eq!(outcome(elsewhere.error_code, ()), Err(FetchSessionIdNotFound));
    let repeated = wire.call(&next(4, &[], PATIENCE)).unwrap();
    assert_eq!(outcome(repeated.error_code, ()), Err(InvalidFetchSessionEpoch));
}

#[test]
fn a_session_with_little_room_serves_its_partitions_in_turn() {
    let cluster = Cluster::start(&["--partitions", "4"]);
    let mut wire = cluster.leader();
    wire.call(&produce((1..4).map(|it| (it, batch(&[&it.to_string()], None))))).unwrap();
    let mut request = fetch((1..4).map(|it| (it, 0)), PATIENCE).with_max_bytes(1);
    let mut served = Vec::new();
    for epoch in 0..4 {
        let response = wire.call(&request.clone().with_session_epoch(epoch)).unwrap();
        request.session_id = response.session_id;
        served.extend(fetched(response).into_iter().flat_map(|it| it.unwrap().0).map(|it| it.1));
    }
    assert_eq!(served, ["1", "2", "3", "1"]);
}

#[test]
fn a_poll_holds_out_for_its_minimum_until_time_is_up() {
    let cluster = Cluster::start(&[]);
    let (mut consumer, mut producer) = (cluster.leader(), cluster.leader());
    let large = "x".repeat(1000);
    producer.produce(batch(&["small"], None)).unwrap();
    let impatient = fetch([(0, 0)], Duration::from_millis(20)).with_min_bytes(1000);
    until(|| Ok(fetched(consumer.call(&impatient).unwrap()) == [Ok((rows(0, &["small"]), 1))]));

    consumer.send(&fetch([(0, 1)], PATIENCE).with_min_bytes(1000)).unwrap();
    producer.produce(batch(&[&large], None)).unwrap();
    assert_eq!(fetched(consumer.receive::<FetchRequest>().unwrap()), [Ok((rows(1, &[&large]), 2))]);
}

#[test]
fn offsets_are_found_by_time_and_refused_beyond_the_end() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    assert_eq!([EARLIEST, LATEST, 0].map(|it| wire.list_offset(it)), [Ok(0), Ok(0), Ok(-1)]);
    for times in [["100", "300"], ["200", "250"], ["150", "400"]] {
        wire.produce(batch(&times, None)).unwrap();
    }
    let found = [EARLIEST, LATEST, 0, 101, 301, 401].map(|it| wire.list_offset(it).unwrap());
    assert_eq!(found, [0, 6, 0, 1, 5, -1]);
    assert_eq!(wire.fetch(6), Ok((vec![], 6)));
    assert_eq!([wire.fetch(7), wire.fetch(-1)], [Err(OffsetOutOfRange), Err(OffsetOutOfRange)]);
}

#[test]
fn a_search_by_time_goes_as_far_as_it_must_after_a_late_record_was_trimmed() {
    let cluster = Cluster::start(&["--retention", "1ms"]);
    cluster.with_leader(|wire| wire.produce(batch(&["9000"], None)));
    until(|| Ok(cluster.leader().list_offset(EARLIEST)? > 0));
    cluster.cli().run(&["stream", "alter", TOPIC, "--retention", "unlimited"]).unwrap();
    let filler = batch(&[&"x".repeat(500_000)], None);
    let kept = || cluster.with_leader(|it| Ok(it.list_offset(LATEST)? - it.list_offset(EARLIEST)?));
    while kept() < 40 {
        cluster.with_leader(|wire| wire.produce(filler.clone()));
    }
    let due = cluster.with_leader(|wire| wire.list_offset(LATEST));
    cluster.with_leader(|wire| wire.produce(batch(&["500"], None)));
    assert_eq!([100, 501].map(|time| cluster.with_leader(|it| it.list_offset(time))), [due, -1]);
}

#[test]
fn a_jobs_output_is_searched_by_the_times_of_its_records_and_not_of_their_commits() {
    let cluster = Cluster::with_workers(1, &["--partitions", "1"]);
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    run("job start billing --partitions 1");
    let mut times = Vec::new();
    for id in 0..3 {
        let ts = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 + 30_000;
        let shown = json!({"impression_id": id.to_string(), "advertiser": "a", "cpc": 1, "ts": ts});
        let click = json!({"click_id": id.to_string(), "impression_id": id.to_string(), "ts": ts});
        run(&format!("stream write impressions {shown}"));
        run(&format!("stream write clicks {click}"));
        until(|| Ok(run("stream read charges").lines().count() > id));
        times.push(ts);
    }
    for (due, time) in (0..).zip(times) {
        let mut request = list_offsets(time);
        request.topics[0].name.0 = "charges".into();
        let told = cluster.with_leader(|wire| {
            let answer = &wire.call(&request).map_err(lost)?.topics[0].partitions[0];
            outcome(answer.error_code, answer.offset)
        });
        assert_eq!(told, due);
    }
}

#[test]
fn retention_by_size_and_then_by_time_moves_the_earliest_offset() {
    let cluster = Cluster::start(&["--partition-bytes", "10KiB"]);
    let mut wire = cluster.leader();
    for _ in 0..50 {
        wire.produce(batch(&[&"x".repeat(1000)], None)).unwrap();
    }
    until(|| Ok((39..=41).contains(&wire.list_offset(EARLIEST)?)));
    until(|| Ok(wire.fetch(0) == Err(OffsetOutOfRange)));
    assert_eq!(wire.fetch(45).unwrap().0.len(), 5);
    until(|| {
        let answer = wire.call(&fetch([(0, 45)], PATIENCE)).map_err(lost)?;
        Ok(answer.responses[0].partitions[0].log_start_offset == wire.list_offset(EARLIEST)?)
    });

    cluster.cli().run(&["stream", "alter", TOPIC, "--retention", "1ms"]).unwrap();
    until(|| Ok(wire.list_offset(EARLIEST)? == 50));
    assert_eq!(wire.fetch(50), Ok((vec![], 50)));
}

#[test]
fn a_consumer_that_was_just_told_the_beginning_can_read_it_although_retention_moves_on() {
    for limit in [["--partition-bytes", "1"], ["--retention", "1ms"]] {
        let cluster = Cluster::start(&["--partitions", "1"]);
        let (mut seeker, mut other) = (cluster.leader(), cluster.leader());
        ["a", "b", "c"].into_iter().for_each(|it| _ = other.produce(batch(&[it], None)).unwrap());
        assert_eq!(seeker.list_offset(EARLIEST), Ok(0));
        cluster.cli().run(&[&["stream", "alter", TOPIC][..], &limit].concat()).unwrap();
        until(|| Ok(other.fetch(0) == Err(OffsetOutOfRange)));
        assert_eq!(seeker.fetch(0), Ok((rows(0, &["a", "b", "c"]), 3)), "{limit:?}");

        let describe = || cluster.cli().run(&["stream", "describe", TOPIC, "--json"]).unwrap();
        let bytes = || {
            serde_json::from_str::<serde_json::Value>(&describe()).unwrap()["offsets"][0]["bytes"]
                .as_u64()
        };
        until(|| Ok(bytes().unwrap() <= batch(&["c"], None).len() as u64));
        until(|| Ok(seeker.fetch(0) == Err(OffsetOutOfRange)));
    }
}

#[test]
fn expired_records_that_were_kept_for_a_consumer_free_their_room_although_the_limit_is_lifted() {
    for (earlier_policy, later_batches) in [("delete", 1), ("compact", 0), ("compact", 1)] {
        let cluster = Cluster::start(&["--partitions", "1"]);
        let (mut seeker, mut other) = (cluster.leader(), cluster.leader());
        set(&mut other, "cleanup.policy", earlier_policy);
        set(&mut other, "cleanup.policy", "delete");
        persist(|| other.produce(batch(&["a"], None)));
        assert_eq!(seeker.list_offset(EARLIEST), Ok(0));
        set(&mut other, "retention.ms", 1);
        until(|| Ok(other.fetch(0) == Err(OffsetOutOfRange)));
        set(&mut other, "retention.ms", -1);
        let later = batch(&["b"], None);
        (0..later_batches).for_each(|_| _ = other.produce(later.clone()).unwrap());
        drop(seeker);

        until(|| {
            let printed = cluster.cli().run(&["stream", "describe", TOPIC, "--json"]).unwrap();
            let described: serde_json::Value = serde_json::from_str(&printed).unwrap();
            Ok(described["offsets"][0]["bytes"] == later_batches * later.len())
        });
        assert_eq!(other.fetch(1).unwrap().0.len(), later_batches);
    }
}

#[test]
fn a_topic_that_is_created_again_has_neither_old_records_nor_old_commits() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    wire.produce(batch(&["old"], None)).unwrap();
    wire.commit(&offset_commit(1, String::new())).unwrap();
    for action in ["delete", "create"] {
        cluster.cli().run(&["stream", action, TOPIC]).unwrap();
    }
    until(|| Ok(wire.fetch(0)? == (vec![], 0)));
    assert_eq!(wire.committed(), Ok(None));
}
