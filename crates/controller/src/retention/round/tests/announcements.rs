//! The trims of the announcements for a stream of two partitions.

use tagline_metadata::{Access, Job, Plan, Priority, StreamUse};

use super::super::announcements::TAIL_BYTES;
use super::*;

/// Has an announcement at each stamp up to 100, and the last ten are its tail.
struct Shard {
    partitions: Vec<TagInfo>,
    end: RefCell<Option<u64>>,
}

const BYTES: u64 = TAIL_BYTES / 10;

impl Cluster for Shard {
    async fn call(&self, _: ShardId, operation: Operation) -> Result<Answer, Failure> {
        match operation {
            Operation::Query(Query::Seek(_, Seek::BytesBefore(before))) => {
                Ok(Answer::Found(Some(mark(Stamp(before.div_ceil(BYTES) + 1)))))
            }
            Operation::Command(Command::Expire { trims, .. }) => {
                self.end.replace(Some(trims[0].1.0));
                Ok(Answer::Done)
            }
            _ => Err(Failure::Unknown),
        }
    }

    async fn survey(&self, _: &[Tag]) -> Result<Vec<TagInfo>, Failure> {
        Ok(self.partitions.clone())
    }

    async fn ask(&self, _: NodeId, _: &Request) -> Option<Reply> {
        None
    }
}

fn reader() -> Job {
    let (name, homes) = ("orders".into(), vec![SHARD; 2]);
    let streams = vec![StreamUse { name, access: Access::Read, homes, priority: Priority::Normal }];
    Job {
        id: JobId(0),
        plan: Plan { streams, ..Plan::default() },
        stream_spaces: vec![100],
        first_space: 101,
        running: false,
        revision: 0,
        previous: None,
        schema_history: Vec::new(),
        lineage: Default::default(),
    }
}

/// The stamp through which they are trimmed, if records through `expired` are too old. A job reads the stream if it has a hold.
fn trim(retention: Retention, expired: u64, change: impl Fn(&mut [TagInfo])) -> Option<u64> {
    trim_with_ticks_read_to(Stamp::MAX, retention, expired, change)
}

fn trim_with_ticks_read_to(
    read: Stamp,
    retention: Retention,
    expired: u64,
    change: impl Fn(&mut [TagInfo]),
) -> Option<u64> {
    let (mut partitions, mut catalog) = orders(retention);
    let tag = catalog.stream("orders").unwrap().announcements();
    let info = TagInfo { tag, total_bytes: 100 * BYTES, ..partitions[0].clone() };
    let ticks = TagInfo { tag: reader().ticks(), holds: vec![(HolderId(0), read)], ..info.clone() };
    change(&mut partitions);
    if !partitions[0].holds.is_empty() {
        catalog.apply(&reader().into());
    }
    let cluster = Shard { partitions, end: RefCell::default() };
    let expired = retention.ms.map(|ms| (ms, Stamp(expired))).into_iter().collect();
    let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired };
    assert_eq!(round.trim_announcements(&[info, ticks]).now_or_never(), Some(Ok(())));
    cluster.end.take()
}

#[test]
fn announcements_expire_with_their_streams_records() {
    assert_eq!(trim(Retention::DEFAULT, 50, |_| {}), Some(50));
    assert_eq!(trim(Retention::DEFAULT, 200, |_| {}), Some(100));
}

#[test]
fn announcements_go_with_records_that_no_limit_by_age_has_removed_but_for_the_last() {
    let endless = Retention { ms: None, ..Retention::DEFAULT };
    assert_eq!(trim(endless, 0, |_| {}), None);
    assert_eq!(trim(endless, 0, |it| it[1].trimmed = Stamp(40)), Some(39));
    assert_eq!(trim(endless, 0, |it| it[1].trimmed = Stamp(100)), Some(90));
}

#[test]
fn a_stopped_reader_keeps_the_announcements_that_it_has_yet_to_read() {
    let held = |stamps: [u64; 2]| {
        trim(Retention::DEFAULT, 200, |partitions| {
            // The first partition has been quiet since stamp 5.
            partitions[0].last = Some(mark(Stamp(5)));
            for (partition, stamp) in partitions.iter_mut().zip(stamps) {
                partition.holds.push((HolderId(0), Stamp(stamp)));
            }
        })
    };
    assert_eq!([held([5, 30]), held([2, 30]), held([5, 100])], [Some(30), Some(2), Some(90)]);
}

#[test]
fn a_reader_that_stopped_just_after_the_last_record_keeps_the_announcements_that_follow_that() {
    let trimmed = |ticks_read_to| {
        trim_with_ticks_read_to(Stamp(ticks_read_to), Retention::DEFAULT, 200, |partitions| {
            for partition in partitions {
                partition.last = Some(mark(Stamp(20)));
                partition.holds.push((HolderId(0), Stamp(20)));
            }
        })
    };
    assert_eq!([10, 21, 100].map(trimmed), [Some(19), Some(21), Some(90)]);
}
