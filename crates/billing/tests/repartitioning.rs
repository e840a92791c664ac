//! What must survive a change of the partitioner, or of the number of partitions.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_stream::{Partitioner, Rehearsal, RescaleSpec};

use crate::placement::{PARTITIONS, START, heartbeats, partitioned_by, send, start};

fn rescale(job: &mut Rehearsal, spec: &RescaleSpec) {
    job.rescale_with(spec).unwrap();
    job.run();
    assert!(!job.is_rescaling());
    job.crash();
}

fn with_partitions(partitions: u32) -> RescaleSpec {
    RescaleSpec { input_partitions: Some(partitions), ..RescaleSpec::default() }
}

/// Sends an impression and a click for each id, and says how many were charged.
fn charges(job: &mut Rehearsal, ids: impl IntoIterator<Item = u32>, ts: i64) -> usize {
    for id in ids {
        let event =
            json!({"impression_id": id, "click_id": 1, "advertiser": 1, "cpc": 1, "ts": ts});
        ["impressions", "clicks"].iter().for_each(|stream| send(job, stream, 0, &event));
    }
    job.take::<Value>("charges").len()
}

/// Lets event time and age pass until all that was sent has been dropped.
fn drop_all(job: &mut Rehearsal, now: i64) {
    heartbeats(job, now);
    job.run();
    job.pass_age(Duration::from_secs(60));
    job.run();
}

#[test]
fn old_input_is_not_charged_again_after_any_number_of_repartitionings() {
    let mut job = start(Partitioner::Murmur2, 7);
    job.set_log_time(START);
    assert_eq!(charges(&mut job, 0..100, START), 100);
    drop_all(&mut job, START + 60_000);
    for spec in [partitioned_by(Partitioner::Crc32), with_partitions(8), with_partitions(13)] {
        rescale(&mut job, &spec);
        assert_eq!(charges(&mut job, 0..100, START), 0);
    }
}

#[test]
fn an_old_impression_is_judged_only_by_the_partitions_that_were_its_own() {
    let is_in_first =
        |id: &u32| Partitioner::Murmur2.partition(id.to_string().as_bytes(), PARTITIONS) == 0;
    let (dropped, others): (Vec<_>, Vec<_>) = (0..100).partition(is_in_first);
    let mut job = start(Partitioner::Murmur2, 7);
    job.set_log_time(START);
    assert_eq!(charges(&mut job, dropped.clone(), START), dropped.len());
    drop_all(&mut job, START + 60_000);
    rescale(&mut job, &partitioned_by(Partitioner::Crc32));
    rescale(&mut job, &with_partitions(8));
    assert_eq!(charges(&mut job, others.clone(), START), others.len());
    assert_eq!(charges(&mut job, dropped, START), 0);
}

#[test]
fn a_waiting_click_keeps_its_age_when_it_moves() {
    let mut job = start(Partitioner::Murmur2, 7);
    heartbeats(&mut job, START + 60_000);
    for id in 0..100 {
        send(&mut job, "clicks", 0, &json!({"impression_id": id, "click_id": 1, "ts": START}));
    }
    job.run();
    job.pass_age(Duration::from_secs(9));
    job.run();
    rescale(&mut job, &partitioned_by(Partitioner::Crc32));
    assert!(job.take::<Value>("unbilled").is_empty());
    job.pass_age(Duration::from_secs(7));
    assert_eq!(job.take::<Value>("unbilled").len(), 100);
}

#[test]
fn a_window_that_had_closed_stays_closed_while_new_partitions_are_empty() {
    let mut job = start(Partitioner::Murmur2, 7);
    drop_all(&mut job, START + 300_000);
    rescale(&mut job, &with_partitions(8));
    let bid = json!({"bid_id": "b", "advertiser": 1, "price": 1, "ts": START});
    send(&mut job, "bids", 0, &bid);
    assert_eq!(job.take::<Value>("spend").len(), 1);
}
