//! Where a partition starts and ends, after deletions, moves, backups and jumps of its offsets.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::OffsetOutOfRange;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_log::backup::{BackupId, BackupStep};
use tagline_log::{Answer, Client, Command, ShardId};

use crate::compaction::{consume, delete, write};
use crate::harness::{Cluster, freeze, until};
use crate::wire::*;

pub fn call(cluster: &Cluster, shard: u16, command: Command) -> Answer {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect(cluster.local.address()).await.unwrap();
        client.call(ShardId(shard), command).await.unwrap()
    })
}

/// The start and the end that a fetch at this offset gives, and whether it gives any batch.
pub fn fetched_extent(wire: &mut Wire, offset: i64) -> Outcome<(i64, i64, bool)> {
    let response = wire.call(&fetch([(0, offset)], Duration::ZERO)).map_err(lost)?;
    let it = &response.responses[0].partitions[0];
    let has_batches = it.records.as_ref().is_some_and(|records| !records.is_empty());
    outcome(it.error_code, (it.log_start_offset, it.high_watermark, has_batches))
}

pub fn move_to_new_shard(cluster: &Cluster, shard: u16) {
    cluster.cli().run(&["shard", "add"]).unwrap();
    let what = ["shard", "move", "--stream", TOPIC, "--partition", "0", "--to", &shard.to_string()];
    cluster.cli().run(&what).unwrap();
    cluster.cli().run(&["wait"]).unwrap();
}

/// Has a shard keep all that it has for a backup, until the result is called.
pub fn begin_backup(cluster: &Cluster, shard: u16, id: BackupId) -> impl FnOnce() {
    let step = move |step| call(cluster, shard, Command::Backup((id, step)));
    let Answer::Reached(prepared) = step(BackupStep::Prepare { timeout_ms: 10_000 }) else {
        panic!("the shard gave another answer")
    };
    let cut = prepared.plus(10_000_000_000);
    step(BackupStep::SetCut { prepared, cut });
    call(cluster, shard, Command::Advance(cut));
    step(BackupStep::Renew { lease_ms: 600_000, copied: Vec::new() });
    move || drop(step(BackupStep::End))
}

/// A partition as the offsets of all records that it has had, of which the first few are deleted.
#[derive(Default)]
struct Model {
    offsets: Vec<i64>,
    deleted: usize,
    next: i64,
}

impl Model {
    /// The offset after so many records.
    fn after(&self, records: usize) -> i64 {
        self.offsets[..records].last().map_or(0, |it| it + 1)
    }

    fn check(&self, wire: &mut Wire) -> Outcome<()> {
        let (start, end) = (self.after(self.deleted), self.after(self.offsets.len()));
        assert_eq!((wire.list_offset(EARLIEST)?, wire.list_offset(LATEST)?), (start, end));
        let kept = self.offsets[self.deleted..].iter().map(|it| format!("{it}:k=v"));
        assert_eq!(consume(wire, start)?, Vec::from_iter(kept));
        for offset in [end, end.midpoint(self.next), self.next] {
            let (told_start, told_end, has_batches) = fetched_extent(wire, offset)?;
            assert!([start, -1].contains(&told_start), "{told_start} is given for {start}");
            assert_eq!((told_end, has_batches), (offset, false));
        }
        for offset in [start - 1, self.next + 1].into_iter().filter(|&it| it >= 0) {
            match fetched_extent(wire, offset) {
                Err(OffsetOutOfRange) => {}
                other => panic!("a fetch at {offset} gave {:?}", other?),
            }
        }
        Ok(())
    }
}

#[test]
fn offsets_and_fetches_agree_with_a_model_through_deletions_moves_and_jumps() {
    for seed in 0..2 {
        let cluster = Cluster::start(&["--partitions", "1"]);
        let (mut rng, mut model, mut shard) = (StdRng::seed_from_u64(seed), Model::default(), 1);
        for step in 1..60 {
            match rng.random_range(0..4) {
                _ if step % 20 == 0 => {
                    shard += 1;
                    move_to_new_shard(&cluster, shard);
                }
                0 => {
                    model.next += 1 << 40;
                    call(&cluster, shard, Command::SkipOffsets(model.next as u64));
                }
                1 => {
                    model.deleted = rng.random_range(model.deleted..=model.offsets.len());
                    let start = model.after(model.deleted);
                    assert_eq!(cluster.with_leader(|wire| delete(wire, start)), start);
                }
                _ => {
                    write(&mut cluster.leader(), &["k=v"; 3]);
                    model.offsets.extend(model.next..model.next + 3);
                    model.next += 3;
                }
            }
            cluster.with_leader(|wire| model.check(wire));
        }
    }
}

#[test]
fn a_deletion_in_a_gap_confirms_the_first_offset_that_is_then_listed() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    write(&mut cluster.leader(), &["k=v"; 3]);
    call(&cluster, 1, Command::SkipOffsets(1000));
    write(&mut cluster.leader(), &["k=v"; 3]);
    for (offset, start) in [(500, 3), (500, 3), (1000, 3), (1001, 1001)] {
        assert_eq!(cluster.with_leader(|wire| delete(wire, offset)), start);
        assert_eq!(cluster.with_leader(|wire| wire.list_offset(EARLIEST)), start);
    }
}

#[test]
fn a_moved_partition_serves_no_deleted_record_and_names_no_start_that_is_gone() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    write(&mut cluster.leader(), &["k=v"; 3]);
    cluster.with_leader(|wire| delete(wire, 2));
    move_to_new_shard(&cluster, 2);
    cluster.with_leader(|wire| Model { offsets: vec![0, 1, 2], deleted: 2, next: 3 }.check(wire));
}

/// The former shard's leader may serve the records from its cache for two seconds.
#[test]
fn a_deletion_after_a_move_waits_out_the_former_leaders_lease() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    write(&mut cluster.leader(), &["k=v"; 3]);
    move_to_new_shard(&cluster, 2);
    let waited = cluster.with_leader(|wire| {
        wire.fetch(0)?;
        let began = Instant::now();
        delete(wire, 2).map(|_| began.elapsed())
    });
    assert!(waited >= Duration::from_secs(2), "it was confirmed after {waited:?}");
}

#[test]
fn records_that_are_deleted_at_a_follower_are_gone_from_the_leaders_cache() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    write(&mut cluster.leader(), &["k=v"; 3]);
    cluster.with_leader(|wire| consume(wire, 0));
    until(|| Ok(delete(&mut cluster.connect((cluster.leader_index() + 1) % 3), 2)? == 2));
    cluster.with_leader(|wire| Model { offsets: vec![0, 1, 2], deleted: 2, next: 3 }.check(wire));
}

#[test]
fn a_leader_that_has_stalled_does_not_serve_records_that_were_deleted_meanwhile() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    let (leader, processes) = (cluster.leader_index(), cluster.processes());
    let mut readers = [(); 8].map(|()| cluster.connect(leader));
    write(&mut cluster.leader(), &["k=v"; 3]);
    readers.iter_mut().for_each(|wire| drop(wire.fetch(0)));
    freeze(processes[leader]);
    until(|| Ok(delete(&mut cluster.connect((leader + 1) % 3), 2)? == 2));
    readers.iter_mut().for_each(|wire| wire.send(&fetch([(0, 0)], Duration::ZERO)).unwrap());
    processes[leader].resume().unwrap();
    for mut wire in readers {
        let answer = wire.receive::<kafka_protocol::messages::FetchRequest>().map_err(lost);
        let served = answer.and_then(|it| fetched(it).remove(0)).map_or(0, |it| it.0.len());
        assert_eq!(served, 0, "deleted records were served");
    }
}

/// librdkafka would seek to it later, find it gone, and go to the end.
#[test]
fn fetches_do_not_name_a_start_that_is_on_the_move() {
    let cluster = Cluster::start(&["--partitions", "1", "--partition-bytes", "1"]);
    let mut wire = cluster.leader();
    (0..2).for_each(|_| write(&mut wire, &["k=v"]));
    until(|| Ok(fetched_extent(&mut wire, 2)?.0 != 0));
    assert_eq!(fetched_extent(&mut wire, 2), Ok((-1, 2, false)));
}

#[test]
fn records_that_are_deleted_during_a_backup_are_freed_when_it_ends() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    let bytes = || {
        let described = cluster.cli().run(&["stream", "describe", TOPIC, "--json"]).unwrap();
        serde_json::from_str::<serde_json::Value>(&described).unwrap()["offsets"][0]["bytes"]
            .as_u64()
    };
    write(&mut cluster.leader(), &["k=v"; 3]);
    let end_backup = begin_backup(&cluster, 1, BackupId(1));
    assert_eq!(cluster.with_leader(|wire| delete(wire, -1)), 3);
    assert!(bytes() > Some(0), "the backup needs them");
    end_backup();
    until(|| Ok(bytes() == Some(0)));
}

/// Sarama gives up an offset that is beyond the latest, and starts afresh.
#[test]
fn an_offset_that_was_committed_in_the_last_gap_is_not_given_back_beyond_the_latest() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    write(&mut cluster.leader(), &["k=v"; 3]);
    call(&cluster, 1, Command::SkipOffsets(1 << 40));
    cluster.with_leader(|wire| wire.commit(&offset_commit(7, String::new())));
    // A real jump comes with a new term.
    cluster.processes()[cluster.leader_index()].kill().unwrap();
    until(|| Ok(cluster.with_leader(Wire::committed) == Some(3)));
    assert_eq!(cluster.with_leader(|wire| wire.list_offset(LATEST)), 3);
    cluster.with_leader(|wire| wire.produce(batch(&["v"], None)));
    assert_eq!(cluster.with_leader(Wire::committed), Some(7));
}

#[test]
fn a_groups_lag_leaves_out_the_records_that_expired_on_a_former_shard() {
    let cluster = Cluster::start(&["--partitions", "1"]);
    let lag = || {
        let (Wire(mut socket), mut page) = (cluster.connect(0), String::new());
        let request = b"GET /api/groups HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        socket.write_all(request).unwrap();
        socket.read_to_string(&mut page).unwrap();
        let body = page.split_once("\r\n\r\n")?.1;
        serde_json::from_str::<serde_json::Value>(body).ok()?["groups"][0]["lag"][TOPIC].as_i64()
    };
    let first = cluster.with_leader(|it| it.produce(batch(&["a", "b", "c"], None)));
    cluster.with_leader(|it| it.commit(&offset_commit(first + 1, String::new())));
    move_to_new_shard(&cluster, 2);
    until(|| Ok(lag() == Some(2)));
    cluster.cli().run(&["stream", "alter", TOPIC, "--retention", "1ms"]).unwrap();
    until(|| Ok(lag() == Some(0)));
}
