//! Trimming the watermarks that a job [announces](Stream::announcements) for an output.
//!
//! They go with the stream's records, whether age, size or compaction removes those. A reader that misses some
//! only closes its windows later, but it needs the last ones to close them at all. So those stay, and so do all that
//! follow a record which a job has yet to read. Those that follow the stream's last record stay until each job has read them.

use tagline_log::{Command, Failure, Seek, Stamp, TagInfo};
use tagline_metadata::{Access, Stream};

use super::{Cluster, Round};

/// So much of the end of a shard's announcements is kept, which is thousands of them.
pub(super) const TAIL_BYTES: u64 = 1 << 20;

impl<C: Cluster> Round<'_, C> {
    pub async fn trim_announcements(&self, tags: &[TagInfo]) -> Result<(), Failure> {
        for info in tags.iter().filter(|it| it.tag.is_announcements()) {
            let Some(stream) = self.catalog.stream_in(info.tag.space()) else { continue };
            let end = self.last_needless_announcement(stream, info, tags).await?;
            if end > info.trimmed {
                let (version, trims) = (self.catalog.version, vec![(info.tag, end, 0)]);
                self.cluster.call(self.shard, Command::Expire { version, trims }.into()).await?;
            }
        }
        Ok(())
    }

    async fn last_needless_announcement(
        &self,
        stream: &Stream,
        info: &TagInfo,
        tags: &[TagInfo],
    ) -> Result<Stamp, Failure> {
        let limit = stream.retention.ms.filter(|_| stream.cleanup.deletes());
        let expired = limit.map_or(Stamp::ZERO, |ms| self.expired[&ms]);
        let last = info.last.map_or(Stamp::ZERO, |it| it.stamp);
        // They have copies of rows, which should not outlive those for nobody's sake.
        let unread = if self.catalog.is_input(stream) { Stamp::ZERO } else { expired.min(last) };
        if info.total_bytes <= TAIL_BYTES || last <= info.trimmed {
            return Ok(unread);
        }
        let tail = self.seek(info.tag, Seek::BytesBefore(info.total_bytes - TAIL_BYTES)).await?;
        let before_tail = tail.map_or(last, |it| it.stamp).previous();
        if before_tail <= info.trimmed {
            return Ok(unread);
        }
        let partitions = self.cluster.survey(&Vec::from_iter(stream.tags())).await?;
        // An idle writer goes on announcing, so the copy of its last row need not be in the tail.
        let gone = partitions.iter().map(|it| it.gone_through().previous());
        let awaited = partitions.iter().filter_map(|it| {
            let read = self.catalog.read_by_all(stream, it).max(it.gone_through());
            (read < it.last?.stamp).then_some(read)
        });
        let last_record = partitions.iter().filter_map(|it| it.last).map(|it| it.stamp).max();
        let heard = self.heard_by_all(stream, tags).max(last_record.unwrap_or_default().previous());
        let end = gone.fold(expired, Stamp::max).min(before_tail).min(heard);
        Ok(awaited.fold(end, Stamp::min).max(unread))
    }

    /// How far all jobs that read the stream have come on this shard. They hold no announcements, but take them together
    /// with their ticks, which they do hold.
    fn heard_by_all(&self, stream: &Stream, tags: &[TagInfo]) -> Stamp {
        let readers = self.catalog.users(stream).filter(|it| it.1 == Access::Read);
        let ticks = readers.filter_map(|(job, _)| tags.iter().find(|it| it.tag == job.ticks()));
        ticks.flat_map(|it| &it.holds).map(|&(_, above)| above).fold(Stamp::MAX, Stamp::min)
    }
}
