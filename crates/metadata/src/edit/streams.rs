//! The rules for creating and changing streams, and for naming tags of the raw log.

use std::collections::BTreeSet;

use tagline_log::Tag;

use super::{Rejection, check_name, check_partitions};
use crate::{Catalog, Change, Limit, NAMED_SPACE, Retention, Stream};

/// Named tags cannot be deleted, so they must never fill a shard, or the catalog.
const MAX_NAMED_TAGS: usize = 100_000;
const MAX_NAMED_BYTES: usize = 2 << 20;

pub(super) fn limit(stream: Stream, limits: &[Limit]) -> Result<Change, Rejection> {
    let stream = stream.limited(limits);
    match stream.cleanup.was_ever_compacted && stream.retention.stream_bytes.is_some() {
        true => Err(Rejection::SizeOfCompacted(stream.name)),
        false => Ok(stream.into()),
    }
}

impl Catalog {
    pub(super) fn create_stream(
        &self,
        name: &str,
        partitions: Option<u32>,
        limits: &[Limit],
    ) -> Result<Change, Rejection> {
        let partitions = partitions.unwrap_or(self.settings.default_partitions);
        check_name(name)?;
        if self.stream(name).is_some() {
            return Err(Rejection::StreamExists(name.into()));
        }
        check_partitions(partitions)?;
        // Wide streams line up with each other. Narrow ones take turns, or all would share a shard.
        let (shards, space) = (self.data_shards(), self.next_space());
        let turn = if (partitions as usize) < shards.len() { space as usize } else { 0 };
        let homes = (0..partitions as usize).map(|i| shards[(turn + i) % shards.len()]).collect();
        limit(Stream::new(name, space, homes, Retention::DEFAULT), limits)
    }

    pub(super) fn grow_stream(&self, name: &str, partitions: u32) -> Result<Change, Rejection> {
        let mut stream = self.unused_stream(name)?;
        check_partitions(partitions)?;
        if partitions <= stream.partitions() {
            return Err(Rejection::InvalidPartitions(format!(
                "stream {name} has {} partitions, and they can only be added to",
                stream.partitions()
            )));
        }
        stream.homes.extend(&self.spread(partitions)[stream.homes.len()..]);
        Ok(stream.into())
    }

    pub(super) fn name_tags(&self, names: &[String]) -> Result<Vec<Change>, Rejection> {
        names.iter().try_for_each(|name| check_name(name))?;
        let new: BTreeSet<_> = names.iter().filter(|&name| !self.tags.contains_key(name)).collect();
        let bytes: usize = self.tags.keys().chain(new.iter().copied()).map(String::len).sum();
        if self.tags.len() + new.len() > MAX_NAMED_TAGS || bytes > MAX_NAMED_BYTES {
            return Err(Rejection::TooManyNamedTags);
        }
        let shards = self.data_shards();
        let tag =
            |index: usize| Tag::shared(shards[index % shards.len()], NAMED_SPACE, index as u32);
        let named = new.into_iter().zip(self.tags.len()..);
        Ok(named.map(|(name, index)| Change::Tag(name.clone(), tag(index))).collect())
    }

    pub(super) fn known_stream(&self, name: &str) -> Result<Stream, Rejection> {
        let stream = self.stream(name).ok_or_else(|| Rejection::UnknownStream(name.into()))?;
        Ok(Stream::clone(stream))
    }

    /// A stopped job counts as a user too, since its cursors and state refer to the stream.
    pub(super) fn unused_stream(&self, name: &str) -> Result<Stream, Rejection> {
        let stream = self.known_stream(name)?;
        if let Some((job, _)) = self.users(&stream).next() {
            return Err(Rejection::StreamInUse { stream: name.into(), job: job.plan.name.clone() });
        }
        Ok(stream)
    }
}
