//! The registry's tag in the real log.

use std::sync::Arc;

use bytes::Bytes;
use tagline_log::{
    Answer, Client, Cursor, Failure, Order, Position, Query, ReadSpec, Reader, Record, Refusal,
    ShardId, Source, Stamp, Start, Tag, WriterId, WriterSpec, offset_floor,
};
use tagline_metadata::{Catalog, ConfirmedCatalog, FollowedRegistry, REGISTRY_FORMAT, Rejection};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::{End, Log, RETRY_PAUSE, Store, Stored};
use crate::error::{RegistryError, Result};
use crate::ids::IdClock;

const HOME: ShardId = ShardId::CONTROL;
/// It shares the catalog's space, which no user can read on the log's own protocol.
const TAG: Tag = Tag::local(HOME, tagline_metadata::CATALOG_TAG.space(), 1);
/// It is never written, so it ends at the shard's offset floor.
const UNUSED_TAG: Tag = Tag::local(HOME, TAG.space(), Tag::MAX_INDEX);
const WRITER: WriterId = WriterId(104);
/// How many cores the parsing of offered schemas can keep busy, and how many more that of stored ones.
const CORES: usize = 2;

pub struct ControlShard {
    client: Client,
    catalog: watch::Receiver<Catalog>,
    logged_catalog: watch::Receiver<(Stamp, Catalog)>,
    cores: Arc<Semaphore>,
    converting_cores: Arc<Semaphore>,
}

impl ControlShard {
    pub fn new(
        client: Client,
        catalog: watch::Receiver<Catalog>,
        logged_catalog: watch::Receiver<(Stamp, Catalog)>,
    ) -> Self {
        let [cores, converting_cores] = [(); 2].map(|()| Arc::new(Semaphore::new(CORES)));
        Self { client, catalog, logged_catalog, cores, converting_cores }
    }

    /// Runs the conversion of a stored schema. It waits for no offered one, since consumers need it in order to start.
    pub async fn convert<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        run_on(&self.converting_cores, work).await
    }

    /// The registry that the cluster follows, as of the call.
    pub async fn followed_registry(&self) -> Result<Option<FollowedRegistry>> {
        let catalog = ConfirmedCatalog::read(&self.client, &self.logged_catalog).await;
        Ok(catalog.map_err(|_| Failure::Unknown)?.followed_registry.clone())
    }

    /// Whether the cluster may have readers of that format, as far as the node knows.
    pub fn is_in_format_22(&self) -> bool {
        self.check_has(crate::format_22::LENIENT_FORMAT).is_err()
    }

    /// Fails unless the node knows that the cluster has this format.
    pub fn check_has(&self, format: u32) -> Result<()> {
        match self.catalog.borrow().format() >= format {
            true => Ok(()),
            false => Err(RegistryError::Unavailable(Rejection::NeedsFormat(format).to_string())),
        }
    }

    /// Fails if the node knows that the cluster follows another registry.
    pub fn check_is_own(&self) -> Result<()> {
        self.catalog.borrow().followed_registry.as_ref().map_or(Ok(()), |it| {
            let urls = it.urls.join(",");
            Err(RegistryError::NotPermitted(format!(
                "this cluster follows the registry at {urls}; use that"
            )))
        })
    }

    /// See [`IdClock::floor_after_loss`]. Before format 23 the shard cannot be asked, so any skip counts.
    async fn floor_after_loss(&self, floor: u64) -> Result<u64, Failure> {
        let restored = {
            let catalog = self.catalog.borrow();
            catalog.shards.get(&HOME).filter(|_| catalog.format() >= 23).map(|it| it.offset_floor)
        };
        let Some(restored) = restored.filter(|&it| it < floor) else { return Ok(floor) };
        match self.client.call(HOME, Query::LastLoss(())).await? {
            Answer::Time(0) => Ok(restored),
            Answer::Time(at_ms) => Ok(offset_floor(at_ms).clamp(restored, floor)),
            _ => Err(Failure::Unknown),
        }
    }

    fn reader(&self, after: Stamp, through: Option<Stamp>, source: Source) -> Reader {
        let from = Start::After(Cursor::after(Position { stamp: after, shard: HOME }));
        self.client.reader(ReadSpec {
            from,
            through,
            source,
            order: Order::Ahead,
            ..ReadSpec::new([TAG])
        })
    }
}

impl Log for ControlShard {
    fn check_format(&self) -> Result<()> {
        let catalog = self.catalog.borrow();
        if catalog.version == 0 {
            Err(Failure::Unknown.into())
        } else if catalog.format() < REGISTRY_FORMAT {
            Err(RegistryError::NotPermitted(Rejection::NeedsFormat(REGISTRY_FORMAT).to_string()))
        } else {
            Ok(())
        }
    }

    async fn end(&self) -> Result<End, Failure> {
        let tags = self.client.describe(HOME, vec![TAG, UNUSED_TAG]);
        let (tags, now_ms) = futures::try_join!(tags, self.client.time_ms(HOME))?;
        let [tag, unused] = &tags[..] else { return Err(Failure::Unknown) };
        let mut clock = IdClock::new(now_ms, unused.end_offset());
        clock.floor_after_loss = self.floor_after_loss(clock.offset_floor).await?;
        Ok(End {
            stamp: tag.last.map_or(Stamp::ZERO, |it| it.stamp),
            offset: tag.end_offset(),
            clock,
        })
    }

    async fn read(&self, after: Stamp, through: Stamp) -> Result<Vec<Stored>, Failure> {
        let (mut reader, mut records) =
            (self.reader(after, Some(through), Source::Leader), Vec::new());
        while let Some(batch) = reader.next().await.map_err(|_| Failure::Unknown)? {
            records.extend(
                batch.slices.into_iter().map(|it| (it.mark.stamp, it.mark.offset, it.data)),
            );
        }
        Ok(records)
    }

    async fn append(&self, after: Stamp, entry: Bytes) -> Result<(), Failure> {
        let spec = WriterSpec { id: WRITER, home: HOME, claim: 0, reserved: false };
        let writer = self.client.writer(spec).await?;
        if writer.fence().last.map_or(Stamp::ZERO, |it| it.stamp) != after {
            return Err(Refusal::Replaced.into());
        }
        let appended = writer.append(Record::new().with(TAG, entry)).await;
        appended.map_err(|_| Failure::Unknown)?.await.map(drop)
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        run_on(&self.cores, work).await
    }
}

async fn run_on<T: Send + 'static>(
    cores: &Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let core = Arc::clone(cores).acquire_owned().await;
    let done = tokio::task::spawn_blocking(move || (work(), drop(core)).0).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

impl Store<ControlShard> {
    /// Keeps the copy up to date, so that it has all schemas if the control shard goes down.
    pub async fn follow(self: Arc<Self>) {
        loop {
            if let Ok((contents, _)) = self.catch_up().await {
                // A crowd that read from the leader would all call on the next one as it is elected.
                let is_crowd = self.log.client.topology().await.is_crowd();
                let source = if is_crowd { Source::Crowd(rand::random()) } else { Source::Leader };
                let mut reader = self.log.reader(contents.stamp, None, source);
                let next = loop {
                    match reader.next().await {
                        Ok(Some(batch)) if batch.slices.is_empty() => {}
                        next => break next,
                    }
                };
                if next.is_ok() {
                    continue;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
