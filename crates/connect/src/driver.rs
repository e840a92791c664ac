//! Running a sink's task on a worker: the real log, the real clock, and one attempt after another.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use tagline_compaction::CompactedReader;
use tagline_log::{
    Batch, Client, Command, Cursor, Failure, HolderId, Order, Position, ReadSpec, Record, Refusal,
    Seek, ShardId, Slice, SliceMeta, Stamp, Start, Tag, TagInfo, Writer, WriterSpec,
};
use tagline_metadata::{Access, Admin, InputReport, Phase, TaskId, TaskReport};
use tagline_worker::{Connector, ConnectorTask};
use tokio::time::{Instant, sleep};

use crate::SinkSpec;
use crate::plan::{SinkLayout, code, owns_all_rejects};
use crate::postgres::{PostgresTable, Session};
use crate::sink::{Cluster, Extent, Owner, Policy, RowLimit, Stop, attempt};

const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A conversion that has failed waits this many times as long as it took, since it is heavy for the database.
const CONVERSION_BACKOFF: u32 = 10;
/// What the log may send to one task that it has not taken yet, over all its partitions.
const READ_AHEAD_BYTES: usize = 16 << 20;

/// What a worker needs to run the tasks of sinks to Postgres.
pub fn postgres_connector() -> Connector {
    Connector { code: code(), run: |task| run(task).boxed_local() }
}

async fn run(task: ConnectorTask) -> Infallible {
    let client = loop {
        match Client::connect(task.cluster.clone()).await {
            Ok(client) => break client,
            Err(_) => sleep(FIRST_BACKOFF).await,
        }
    };
    let tags = task.job.partitions(task.id, Access::Read).map(|tag| (tag.index(), tag)).collect();
    let driver = Driver {
        client,
        tags,
        task: &task,
        limit: RowLimit::default(),
        failed_conversion: RefCell::default(),
    };
    let mut backoff = FIRST_BACKOFF;
    loop {
        let began = Instant::now();
        let Err(stop) = driver.attempt().await;
        if began.elapsed() > MAX_BACKOFF {
            backoff = FIRST_BACKOFF;
        }
        driver.report(|report| {
            if report.error.replace(stop.to_string()) != report.error {
                let (sink, task) = (&driver.task.job.plan.name, driver.task.id.index);
                tracing::warn!(sink, task, "{stop}");
            }
            report.phase = Phase::Failed;
            report.higher_claim = match stop {
                Stop::Replaced { higher_claim } => higher_claim,
                Stop::HasOldKeys | Stop::Failed(_) => None,
            };
        });
        sleep(backoff).await;
        backoff = MAX_BACKOFF.min(2 * backoff);
    }
}

struct Driver<'a> {
    client: Client,
    /// The tag of each of the task's partitions.
    tags: BTreeMap<u32, Tag>,
    task: &'a ConnectorTask,
    limit: RowLimit,
    /// Why the table's keys could not be converted, and when to try again.
    failed_conversion: RefCell<Option<(String, Instant)>>,
}

impl Driver<'_> {
    async fn attempt(&self) -> Result<Infallible, Stop> {
        let ConnectorTask { job, id, claim, .. } = self.task;
        let layout = SinkLayout::of(job).ok_or(Stop::Failed("its plan cannot be read".into()))?;
        let input = InputReport { stream: layout.spec.stream.clone(), ..InputReport::default() };
        self.report(|report| report.inputs.resize(1, input));
        let cluster = self.client.cluster().id.to_string();
        let owner = Owner { cluster, claim: *claim, fence: rand::random_range(1..1 << 63) };
        let SinkSpec { postgres, key, rejects, rewind, .. } = &layout.spec;
        let policy = Policy {
            has_key: !key.is_empty(),
            has_rejects: rejects.is_some(),
            owns_all_rejects: owns_all_rejects(job),
            rewind: *rewind,
        };
        let password = job.plan.connector.as_ref().map(|it| it.password()).unwrap_or_default();
        let (session, watch) = Session::connect(postgres, password, owner.fence).await?;
        let copying = async {
            let (admin, format) = (Admin::new(self.client.clone()), self.task.format.clone());
            let mut table =
                PostgresTable::open(session, admin, format, job, id.index, &layout, &owner).await?;
            match attempt(self, &mut table, &owner, policy, &self.limit).await {
                Err(Stop::HasOldKeys) => Err(self.convert(&mut table, &owner).await),
                outcome => outcome,
            }
        };
        try_join(copying, watch).await.map(|(never, _)| never)
    }

    /// Converts the keys of all the sink's partitions, since a row's new key may be another's old one.
    async fn convert(&self, table: &mut PostgresTable, owner: &Owner) -> Stop {
        let failed = self.failed_conversion.borrow().clone();
        if let Some((error, _)) = failed.filter(|it| Instant::now() < it.1) {
            return Stop::Failed(error);
        }
        let ConnectorTask { job, id, .. } = self.task;
        let tasks = (0..job.plan.tasks.len() as u32).map(|index| TaskId { index, ..*id });
        let tags = tasks.flat_map(|it| job.partitions(it, Access::Read));
        let whole = Self {
            client: self.client.clone(),
            tags: tags.map(|tag| (tag.index(), tag)).collect(),
            task: self.task,
            limit: RowLimit::default(),
            failed_conversion: RefCell::default(),
        };
        let began = Instant::now();
        let converted = table.convert(&whole, whole.tags.keys().copied(), owner).await;
        let retry_at = Instant::now() + CONVERSION_BACKOFF * began.elapsed();
        self.failed_conversion
            .replace(converted.as_ref().err().map(|it| (it.to_string(), retry_at)));
        converted.err().unwrap_or(Stop::HasOldKeys)
    }

    fn changelog(&self) -> Tag {
        self.task.job.changelog(self.task.id.index)
    }

    fn rejects(&self) -> Tag {
        self.task.job.partitions(self.task.id, Access::Write).next().expect("it has such a stream")
    }

    fn survivors(
        &self,
        tag: Tag,
        offsets: Range<u64>,
    ) -> impl Stream<Item = Result<Batch, Stop>> + use<> {
        let spec = ReadSpec { window_bytes: self.window_bytes(), ..ReadSpec::new([tag]) };
        let reader = CompactedReader::new(&self.client, spec, Some(offsets.start));
        futures::stream::try_unfold((reader, offsets), async |(mut reader, mut left)| {
            if left.is_empty() {
                return Ok(None);
            }
            let slices = reader.next().await.map_err(|error| Stop::Failed(error.to_string()))?;
            let mut slices = slices.expect("the read has no end");
            left.start = slices.last().map_or(left.start, |it| it.mark.end_offset());
            slices.retain(|it| it.mark.offset < left.end);
            Ok(Some((Batch { slices, ..Batch::default() }, (reader, left))))
        })
    }

    fn window_bytes(&self) -> usize {
        READ_AHEAD_BYTES / self.tags.len().max(4)
    }

    fn batches(&self, spec: ReadSpec) -> impl Stream<Item = Result<Batch, Stop>> + use<> {
        futures::stream::try_unfold(self.client.reader(spec), async |mut reader| {
            let batch = reader.next().await.map_err(|error| Stop::Failed(error.to_string()))?;
            Ok(batch.map(|batch| (batch, reader)))
        })
    }
}

fn held_by(holder: HolderId, info: &TagInfo) -> Option<Stamp> {
    info.holds.iter().find(|it| it.0 == holder).map(|it| it.1)
}

impl From<Failure> for Stop {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(Refusal::Replaced) => Self::Replaced { higher_claim: None },
            failure => Self::Failed(format!("the log failed: {failure}")),
        }
    }
}

impl Cluster for Driver<'_> {
    type Writer = Writer;

    async fn format(&self) -> Result<u32, Stop> {
        Ok(self.client.topology().await.format().max(*self.task.format.borrow()))
    }

    async fn survey(&self) -> Result<BTreeMap<u32, Extent>, Stop> {
        let infos = self.client.survey(&Vec::from_iter(self.tags.values().copied())).await?;
        let extent = |info: TagInfo| Extent {
            end: info.end_offset(),
            last: info.last.unwrap_or_default().stamp.max(info.gone_through()),
            trimmed: info.gone_through(),
            compacted: info.live_survivors().map_or(0..0, |it| it.offsets.clone()),
            expired_below: info.expired_below,
            tombstones_dropped_below: info.tombstones_dropped_below(),
            held: held_by(self.task.id.holder(), &info),
            gaps: info.gaps,
        };
        Ok(self.tags.keys().copied().zip(infos.into_iter().map(extent)).collect())
    }

    async fn seek(&self, partition: u32, seek: Seek) -> Result<Option<SliceMeta>, Stop> {
        let tag = self.tags[&partition];
        Ok(self.client.seek(tag.anchor(), tag, seek).await?)
    }

    fn read(
        &self,
        partition: u32,
        compacted: Range<u64>,
        after: Stamp,
    ) -> impl Stream<Item = Result<Batch, Stop>> {
        let rest = self.batches(ReadSpec {
            order: Order::Ahead,
            from: Start::After(Cursor::after(Position { stamp: after, shard: ShardId::MAX })),
            window_bytes: self.window_bytes(),
            ..ReadSpec::new([self.tags[&partition]])
        });
        self.survivors(self.tags[&partition], compacted).chain(rest)
    }

    async fn first_survivor(
        &self,
        partition: u32,
        compacted: Range<u64>,
    ) -> Result<Option<u64>, Stop> {
        let tag = self.tags[&partition];
        let through = self.client.survey(&[tag]).await?[0].live_survivors().map(|it| it.through);
        let spec = ReadSpec {
            window_bytes: self.window_bytes(),
            through: through.or(Some(Stamp::ZERO)),
            ..ReadSpec::new([tag])
        };
        let mut reader = CompactedReader::new(&self.client, spec, Some(compacted.start));
        while let Some(slices) = reader.next().await.map_err(|it| Stop::Failed(it.to_string()))? {
            if let Some(first) = slices.first() {
                return Ok(Some(first.mark.offset.max(compacted.start)));
            }
        }
        Ok(None)
    }

    fn read_rejects(&self) -> impl Stream<Item = Result<Batch, Stop>> {
        let read = async {
            let tag = self.rejects();
            let last = self.client.survey(&[tag]).await?[0].last.unwrap_or_default();
            Ok(self.batches(ReadSpec { through: Some(last.stamp), ..ReadSpec::new([tag]) }))
        };
        read.try_flatten_stream()
    }

    /// A hold never falls, so it is released and set anew. Meanwhile a spare one stands in for it, which
    /// belongs to the same job, and so goes with that. Each step is safe wherever an earlier try has ended.
    async fn hold_back(&self, stamps: BTreeMap<u32, Stamp>) -> Result<(), Stop> {
        let id = self.task.id;
        let (own, spare) = (id.holder(), TaskId { index: !id.index, ..id }.holder());
        let trails = self.client.trace(&Vec::from_iter(self.tags.values().copied())).await?;
        let mut too_high = BTreeMap::<ShardId, Vec<_>>::new();
        for (shard, info) in trails.into_iter().flatten() {
            if held_by(own, &info) > Some(stamps[&info.tag.index()])
                || held_by(spare, &info).is_some()
            {
                too_high.entry(shard).or_default().push(info.tag);
            }
        }
        for (shard, tags) in too_high {
            let hold = |holder| {
                Command::Hold(tags.iter().map(|&it| (holder, it, stamps[&it.index()])).collect())
            };
            let release = |holder| Command::Release(tags.iter().map(|&it| (holder, it)).collect());
            for command in [hold(spare), release(own), hold(own), release(spare)] {
                self.client.call(shard, command).await?;
            }
        }
        Ok(())
    }

    /// Each home that a partition has had is trimmed by itself, and so needs its own hold.
    async fn hold(&self, stamps: BTreeMap<u32, Stamp>) -> Result<(), Stop> {
        let trails = self.client.trace(&Vec::from_iter(self.tags.values().copied())).await?;
        let mut holds = BTreeMap::<ShardId, Vec<_>>::new();
        for (shard, TagInfo { tag, .. }) in trails.into_iter().flatten() {
            holds.entry(shard).or_default().push((
                self.task.id.holder(),
                tag,
                stamps[&tag.index()],
            ));
        }
        let calls = holds.into_iter().map(|(shard, it)| self.client.call(shard, Command::Hold(it)));
        Ok(try_join_all(calls).await.map(drop)?)
    }

    async fn fence(&self, claim: u64) -> Result<(Writer, Stamp, Vec<Slice>), Stop> {
        let (id, home) = (self.task.id.writer(), self.changelog().anchor());
        let writer = self.client.writer(WriterSpec { id, home, claim, reserved: true }).await?;
        self.report(|report| report.instance = writer.fence().instance);
        let stamp = writer.fence().position.stamp;
        let markers =
            self.batches(ReadSpec { through: Some(stamp), ..ReadSpec::new([self.changelog()]) });
        Ok((writer, stamp, markers.map_ok(|batch| batch.slices).try_concat().await?))
    }

    async fn append(
        &self,
        writer: &Writer,
        marker: Bytes,
        rejects: Option<Bytes>,
    ) -> Result<Stamp, Stop> {
        let mut record = Record::new().with(self.changelog(), marker);
        if let Some(bytes) = rejects {
            let batch = tagline_batch::Batch::parse(&bytes).expect("the task has built it");
            let (count, time_ms) = (batch.count(), batch.max_timestamp_ms().max(0) as u64);
            record.push_timed(self.rejects(), count, Some(time_ms), bytes);
        }
        let pending = writer.append(record).await.map_err(|it| Stop::Failed(it.to_string()))?;
        Ok(pending.await?.stamp)
    }

    async fn trim(&self, through: Stamp) -> Result<(), Stop> {
        Ok(self.client.trim(self.changelog(), through).await?)
    }

    fn now_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    async fn sleep(&self, time: Duration) {
        sleep(time).await;
    }

    fn report(&self, change: impl FnOnce(&mut TaskReport)) {
        self.task.report.send_modify(change);
    }
}
