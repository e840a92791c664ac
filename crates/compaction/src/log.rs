//! The way to the log, and what can go wrong on it.

use futures::Stream;
use tagline_batch::BatchError;
use tagline_log::{
    Answer, Failure, Operation, Query, ReadError, RecordError, Seek, ShardId, Slice, SliceMeta,
    Stamp, Tag, TagInfo,
};

/// A client of the log. Each method gives up after a while.
pub trait Log {
    /// As [`Client::call`](tagline_log::Client::call).
    fn call(
        &self,
        shard: ShardId,
        operation: Operation,
    ) -> impl Future<Output = Result<Answer, Failure>>;

    /// A local tag's slices above `after`, and at or below `through`.
    fn read(
        &self,
        tag: Tag,
        after: Stamp,
        through: Stamp,
    ) -> impl Stream<Item = Result<Slice, Error>> + Unpin;
}

/// Why survivors could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A shard refused, or did not answer.
    #[error(transparent)]
    Call(#[from] Failure),
    /// A read ended early, as when a newer copy has replaced the one that was being read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// A slice of the partition is no batch.
    #[error(transparent)]
    Batch(#[from] BatchError),
    /// A chunk or the index does not fit in a record of the log.
    #[error(transparent)]
    TooLarge(#[from] RecordError),
    /// A chunk or the index is not what the cleaner writes.
    #[error("the survivors of a compacted partition cannot be decoded")]
    Undecodable,
    /// A pass has removed records that a read had yet to reach, and what is left cannot stand for them.
    #[error(
        "compaction has overtaken the read of partition {}, so its result would be incomplete; read \
         again, or raise the stream's {setting}",
        tag.index()
    )]
    Overtaken {
        /// The partition.
        tag: Tag,
        /// The setting that would have given the reader more time.
        setting: &'static str,
    },
    /// An operator has given up the partition's first records.
    #[error("the first records of tag {0} were lost")]
    GivenUp(Tag),
}

pub(crate) async fn describe(
    log: &impl Log,
    shard: ShardId,
    tags: Vec<Tag>,
) -> Result<Vec<TagInfo>, Failure> {
    let count = tags.len();
    match log.call(shard, Query::Describe(tags).into()).await? {
        Answer::Tags(infos) if infos.len() == count => Ok(infos),
        _ => Err(Failure::Unknown),
    }
}

/// The state of a local tag over all its homes.
pub async fn survey(log: &impl Log, tag: Tag) -> Result<TagInfo, Failure> {
    let mut whole = describe(log, tag.anchor(), vec![tag]).await?.remove(0);
    while let Some(next) = whole.moved_to {
        whole = whole.followed_by(describe(log, next, vec![tag]).await?.remove(0));
    }
    Ok(whole)
}

pub(crate) async fn seek(
    log: &impl Log,
    tag: Tag,
    seek: Seek,
) -> Result<Option<SliceMeta>, Failure> {
    match log.call(tag.anchor(), Query::Seek(tag, seek).into()).await? {
        Answer::Found(mark) => Ok(mark),
        _ => Err(Failure::Unknown),
    }
}
