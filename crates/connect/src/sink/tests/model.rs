//! A log and a database in memory. Every call takes a random number of steps, and may fail before or
//! after it has had its effect.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use rand::RngExt;
use rand::rngs::SmallRng;
use tagline_batch::{BatchBuilder, Unpacker};
use tagline_log::{Batch, OffsetGaps, Seek, ShardId, Slice, SliceMeta, Stamp, Tag};
use tagline_metadata::TaskReport;

use crate::sink::*;

const TAG: Tag = Tag::local(ShardId(1), 100, 0);

/// A partition, an offset, and a value that no other record has.
pub type Entry = (u32, u64, String);

#[derive(Clone, Default)]
pub struct Partition {
    /// Those that were trimmed too.
    pub slices: Vec<Slice>,
    pub gaps: OffsetGaps,
    pub trimmed: Stamp,
    pub held: Stamp,
    pub compacted_below: u64,
    pub tombstones_dropped_below: u64,
}

#[derive(Clone, Default)]
pub struct Log {
    pub partitions: [Partition; 3],
    pub records: Vec<Entry>,
    pub rejects: Vec<Entry>,
    pub changelog: Vec<Slice>,
    reject_slices: Vec<Slice>,
    /// The claim and the instance of the last fence.
    writer: (u64, u64),
}

#[derive(Clone, Default)]
pub struct Database {
    pub rows: Vec<Entry>,
    pub progress: Progress,
    pub left_out: Rejected,
    histories: Histories,
    pub proposed: BTreeMap<u32, u64>,
}

pub struct World {
    pub rng: SmallRng,
    pub now_ms: u64,
    pub failure_rate: f64,
    /// One for each cluster. A restore adds one, and the workers of the earlier ones run on.
    pub logs: Vec<Log>,
    pub database: Database,
    /// A crash of the database ends all connections that were made before it.
    pub crashes: u32,
    /// The fence of the open transaction, which has the cursors locked.
    pub lock: Option<u64>,
}

impl Partition {
    pub fn end(&self) -> u64 {
        self.gaps.skip(self.slices.last().map_or(0, |it| it.mark.end_offset()))
    }

    fn retained(&self) -> impl Iterator<Item = &Slice> {
        self.slices.iter().filter(|it| it.mark.stamp > self.trimmed)
    }
}

impl World {
    pub fn slice(&mut self, offset: u64, count: u32, data: Bytes) -> Slice {
        self.now_ms += 1;
        let mark = SliceMeta { stamp: Stamp(self.now_ms), offset, count, ..SliceMeta::default() };
        Slice { tag: TAG, shard: TAG.anchor(), mark, data }
    }

    pub fn log(&mut self) -> &mut Log {
        self.logs.last_mut().unwrap()
    }

    /// Adds a slice, of which this share of the records does not fit.
    pub fn produce(&mut self, bad_share: f64) {
        let (partition, count) = (self.rng.random_range(0..3), self.rng.random_range(1..6));
        let offset = self.log().partitions[partition as usize].end();
        let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
        for index in 0..count {
            let kind = if self.rng.random_bool(bad_share) { "bad" } else { "good" };
            let value = format!("{kind} {} {index}", self.now_ms);
            builder.push(0, None, Some(value.as_bytes()));
            self.log().records.push((partition, offset + u64::from(index), value));
        }
        builder.finish(None, &mut data);
        let slice = self.slice(offset, count, data.into());
        self.log().partitions[partition as usize].slices.push(slice);
    }
}

/// One worker's view of one cluster.
pub struct Member<'a> {
    pub world: &'a RefCell<World>,
    pub cluster: usize,
    pub report: RefCell<TaskReport>,
}

/// The test polls each task at every step, but a task polls only those of its reads that were woken.
async fn until(mut is_so: impl FnMut() -> bool) {
    poll_fn(|context| {
        context.waker().wake_by_ref();
        if is_so() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

async fn call<T>(
    world: &RefCell<World>,
    act: impl FnOnce(&mut World) -> Result<T, Stop>,
) -> Result<T, Stop> {
    let hop = async || {
        until(|| world.borrow_mut().rng.random_bool(0.6)).await;
        let World { rng, failure_rate, .. } = &mut *world.borrow_mut();
        if rng.random_bool(*failure_rate) { Err(Stop::Failed("no answer".into())) } else { Ok(()) }
    };
    hop().await?;
    let outcome = act(&mut world.borrow_mut());
    hop().await.and(outcome)
}

impl Member<'_> {
    async fn on_log<T>(&self, act: impl FnOnce(&mut Log) -> T) -> Result<T, Stop> {
        call(self.world, |world| Ok(act(&mut world.logs[self.cluster]))).await
    }
}

impl Cluster for Member<'_> {
    type Writer = u64;

    async fn format(&self) -> Result<u32, Stop> {
        self.on_log(|_| 21).await
    }

    async fn survey(&self) -> Result<BTreeMap<u32, Extent>, Stop> {
        let extent = |it: &Partition| Extent {
            end: it.end(),
            last: it.slices.last().map_or(Stamp::ZERO, |it| it.mark.stamp).max(it.trimmed),
            trimmed: it.trimmed,
            gaps: it.gaps.clone(),
            held: Some(it.held),
            compacted: 0..it.compacted_below,
            tombstones_dropped_below: it.tombstones_dropped_below,
            ..Extent::default()
        };
        self.on_log(|log| (0..).zip(log.partitions.iter().map(extent)).collect()).await
    }

    async fn seek(&self, partition: u32, seek: Seek) -> Result<Option<SliceMeta>, Stop> {
        self.on_log(|log| {
            log.partitions[partition as usize]
                .retained()
                .map(|it| it.mark)
                .find(|it| seek.is_met_by(it))
        })
        .await
    }

    fn read(
        &self,
        partition: u32,
        Range { end: compacted_end, .. }: Range<u64>,
        after: Stamp,
    ) -> impl Stream<Item = Result<Batch, Stop>> {
        futures::stream::try_unfold(after, move |after| async move {
            let next = self.on_log(|log| {
                let Partition { slices, gaps, trimmed, compacted_below, .. } =
                    &log.partitions[partition as usize];
                let slices: Vec<Slice> =
                    slices.iter().filter(|it| it.mark.stamp > after).take(3).cloned().collect();
                let is_overtaken = *compacted_below > compacted_end
                    && slices.first().is_some_and(|it| it.mark.offset < *compacted_below);
                (*trimmed <= after && !is_overtaken).then(|| Batch {
                    slices,
                    gaps: vec![(TAG, gaps.clone())],
                    ..Batch::default()
                })
            });
            let batch = next.await?.ok_or(Stop::Failed("trimmed".into()))?;
            let after = batch.slices.last().map_or(after, |it| it.mark.stamp);
            Ok(Some((batch, after)))
        })
    }

    async fn first_survivor(
        &self,
        partition: u32,
        compacted: Range<u64>,
    ) -> Result<Option<u64>, Stop> {
        let first = self.seek(partition, Seek::Offset(compacted.start)).await?;
        Ok(first.map(|it| it.offset.max(compacted.start)).filter(|it| compacted.contains(it)))
    }

    fn read_rejects(&self) -> impl Stream<Item = Result<Batch, Stop>> {
        futures::stream::once(
            self.on_log(|log| Batch { slices: log.reject_slices.clone(), ..Batch::default() }),
        )
    }

    async fn hold_back(&self, stamps: BTreeMap<u32, Stamp>) -> Result<(), Stop> {
        let lower = |(it, stamp): (&mut Partition, Stamp)| it.held = it.held.min(stamp);
        self.on_log(|log| log.partitions.iter_mut().zip(stamps.into_values()).for_each(lower)).await
    }

    async fn hold(&self, stamps: BTreeMap<u32, Stamp>) -> Result<(), Stop> {
        let raise = |(it, stamp): (&mut Partition, Stamp)| it.held = it.held.max(stamp);
        self.on_log(|log| log.partitions.iter_mut().zip(stamps.into_values()).for_each(raise)).await
    }

    async fn fence(&self, claim: u64) -> Result<(u64, Stamp, Vec<Slice>), Stop> {
        call(self.world, |world| {
            let log = &mut world.logs[self.cluster];
            if claim < log.writer.0 {
                return Err(Stop::Replaced { higher_claim: None });
            }
            log.writer = (claim, log.writer.1 + 1);
            Ok((log.writer.1, Stamp(world.now_ms), log.changelog.clone()))
        })
        .await
    }

    async fn append(
        &self,
        &writer: &u64,
        marker: Bytes,
        rejects: Option<Bytes>,
    ) -> Result<Stamp, Stop> {
        call(self.world, |world| {
            let slice = world.slice(0, 1, marker);
            let (log, stamp) = (&mut world.logs[self.cluster], slice.mark.stamp);
            if log.writer.1 != writer {
                return Err(Stop::Replaced { higher_claim: None });
            }
            log.reject_slices.extend(rejects.clone().map(|data| Slice { data, ..slice.clone() }));
            log.changelog.push(slice);
            for batch in tagline_batch::batches(&rejects.unwrap_or_default()) {
                for record in Unpacker::new().records(batch).unwrap() {
                    let it: serde_json::Value =
                        serde_json::from_slice(record.unwrap().value.unwrap()).unwrap();
                    let [partition, offset] =
                        ["partition", "offset"].map(|name| it[name].as_u64().unwrap());
                    log.rejects.push((
                        partition as u32,
                        offset,
                        it["value"].as_str().unwrap().into(),
                    ));
                }
            }
            Ok(stamp)
        })
        .await
    }

    async fn trim(&self, through: Stamp) -> Result<(), Stop> {
        self.on_log(|log| log.changelog.retain(|it| it.mark.stamp > through)).await
    }

    fn now_ms(&self) -> u64 {
        self.world.borrow().now_ms
    }

    async fn sleep(&self, time: Duration) {
        let end_ms = self.now_ms() + time.as_millis() as u64;
        until(|| self.now_ms() >= end_ms).await;
    }

    fn report(&self, change: impl FnOnce(&mut TaskReport)) {
        change(&mut self.report.borrow_mut());
    }
}

pub struct Connection<'a> {
    world: &'a RefCell<World>,
    crashes: u32,
    fence: u64,
    rows: Vec<Entry>,
    cursors: Cursors,
}

impl<'a> Connection<'a> {
    pub fn open(world: &'a RefCell<World>, fence: u64) -> Self {
        Self {
            world,
            crashes: world.borrow().crashes,
            fence,
            rows: Vec::new(),
            cursors: Cursors::new(),
        }
    }

    async fn run<T>(&self, act: impl FnOnce(&mut World) -> Option<T>) -> Result<T, Stop> {
        let act =
            |world: &mut World| Some(world).filter(|it| it.crashes == self.crashes).and_then(act);
        call(self.world, |world| act(world).ok_or(Stop::Failed("refused".into()))).await
    }
}

impl Table for Connection<'_> {
    async fn load(&mut self) -> Result<Progress, Stop> {
        self.run(|world| Some(world.database.progress.clone())).await
    }

    async fn load_surplus(&mut self) -> Result<Progress, Stop> {
        Ok(Progress::new())
    }

    async fn began(&mut self) -> Result<Option<Stamp>, Stop> {
        let began =
            |it: &Database, at: &u32| it.histories.get(at).map_or(Stamp::ZERO, |it| it.began);
        self.run(|World { database, .. }| {
            Some(database.progress.keys().map(|at| began(database, at)).min())
        })
        .await
    }

    async fn check_has_offsets(&mut self) -> Result<(), Stop> {
        Ok(())
    }

    async fn claim(&mut self, owner: &Owner, claim: &Claim) -> Result<(), Stop> {
        self.run(|World { database, lock, .. }| {
            for at in claim.seen.keys().chain(claim.added.keys()) {
                let fence = |progress: &Progress| progress.get(at).map(|it| it.0.fence);
                if fence(&database.progress) != fence(&claim.seen) {
                    continue;
                }
                let (other, _) = database
                    .progress
                    .entry(*at)
                    .or_insert_with(|| (owner.clone(), claim.added[at]));
                if other.cluster == owner.cluster && other.claim <= owner.claim {
                    lock.take_if(|fence| *fence == other.fence);
                    *other = owner.clone();
                    database.histories.extend(claim.histories.get(at).map(|it| (*at, it.clone())));
                }
            }
            Some(())
        })
        .await
    }

    async fn note_first_format(&mut self, _: u32) -> Result<(), Stop> {
        self.run(|_| Some(())).await
    }

    async fn histories(&mut self) -> Result<Histories, Stop> {
        self.run(|world| Some(world.database.histories.clone())).await
    }

    async fn save_histories(&mut self, owner: &Owner, histories: &Histories) -> Result<(), Stop> {
        self.run(|World { database, .. }| {
            let own =
                histories.clone().into_iter().filter(|(at, _)| database.progress[at].0 == *owner);
            database.histories.extend(own);
            Some(())
        })
        .await
    }

    async fn propose(&mut self, seen: &Progress, offsets: &BTreeMap<u32, u64>) -> Result<(), Stop> {
        self.run(|World { database, .. }| {
            for (at, _) in
                seen.iter().filter(|(at, it)| database.progress[at].1.offset == it.1.offset)
            {
                database.proposed.remove(at);
                database.proposed.extend(offsets.get_key_value(at));
            }
            Some(())
        })
        .await
    }

    fn how_to_resume(&self, _: &str) -> String {
        "Agree.".into()
    }

    async fn begin(&mut self, owner: &Owner, from: &Cursors, to: &Cursors) -> Result<(), Stop> {
        (self.rows, self.cursors) = (Vec::new(), to.clone());
        self.run(|world| {
            let is_own = |at| world.database.progress[at] == (owner.clone(), from[at]);
            to.keys()
                .all(is_own)
                .then(|| world.lock = to.keys().next().map(|_| owner.fence).or(world.lock))
        })
        .await
    }

    async fn write(&mut self, rows: &[Row]) -> Result<Result<(), Misfit>, Stop> {
        self.run(|_| Some(())).await?;
        let text = |row: &Row| {
            String::from_utf8_lossy(row.value.as_ref().or(row.key.as_ref()).unwrap()).into_owned()
        };
        if rows.iter().any(|row| text(row).starts_with("bad")) {
            return Ok(Err(Misfit("it is bad".into())));
        }
        self.rows.extend(rows.iter().map(|row| (row.partition, row.offset, text(row))));
        Ok(Ok(()))
    }

    async fn left_out(&mut self, from: &Cursors) -> Result<Rejected, Stop> {
        let mut all = self.run(|world| Some(world.database.left_out.clone())).await?;
        all.retain(|(at, offset, _)| from.get(at).is_some_and(|it| it.offset <= *offset));
        Ok(all)
    }

    async fn commit(&mut self, left_out: &Rejected) -> Result<(), Stop> {
        self.run(|World { database, lock, .. }| {
            if !self.cursors.is_empty() {
                lock.take_if(|fence| *fence == self.fence)?;
            }
            for (partition, &cursor) in &self.cursors {
                database.progress.get_mut(partition).unwrap().1 = cursor;
                database.proposed.remove(partition);
            }
            database.left_out.extend(left_out);
            database.rows.extend_from_slice(&self.rows);
            Some(())
        })
        .await
    }

    async fn roll_back(&mut self) -> Result<(), Stop> {
        self.run(|world| world.lock.take_if(|fence| *fence == self.fence)).await.map(drop)
    }
}
