//! Letting a seek to a partition's beginning arrive, although retention moves that beginning.
//!
//! A seek is a ListOffsets and then a Fetch. If a trim comes between them, the fetch is out of range, and a consumer
//! at its defaults goes to the end without a word. So that fetch is served as if its ListOffsets had come later.
//! A consumer whose own place has been deleted must still get the error, so two kinds of connection do not count:
//! one that has read up to the offset, and one that has read nothing and has also asked for the end, as to check a
//! saved offset against both.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{NotLeaderOrFollower, OffsetOutOfRange};
use rustc_hash::FxHashMap;
use tagline_log::Tag;

use super::Want;
use crate::api::RequestContext;
use crate::api::list_offsets::describe;
use crate::partitions::log_start;
use crate::rope::Rope;

/// How long after its ListOffsets a fetch may come.
const SEEK_TIME: Duration = Duration::from_secs(10);
const MAX_PARTITIONS: usize = 10_000;

/// What one connection has been told of partitions' ends.
#[derive(Default)]
pub struct Beginnings {
    told: FxHashMap<Tag, Told>,
    /// The offset of its last fetch that got records.
    served_from: FxHashMap<Tag, u64>,
}

struct Told {
    earliest: Option<u64>,
    has_asked_for_end: bool,
    until: Instant,
}

impl Beginnings {
    pub fn note_earliest(&mut self, tag: Tag, offset: u64, now: Instant) {
        self.note(tag, now, |it| it.earliest = Some(offset));
    }

    pub fn note_latest(&mut self, tag: Tag, now: Instant) {
        self.note(tag, now, |it| (it.earliest, it.has_asked_for_end) = (None, true));
    }

    fn note(&mut self, tag: Tag, now: Instant, change: impl FnOnce(&mut Told)) {
        let has_asked_for_end =
            self.told.remove(&tag).is_some_and(|it| it.has_asked_for_end && now < it.until);
        let mut told = Told { earliest: None, has_asked_for_end, until: now + SEEK_TIME };
        change(&mut told);
        if self.told.len() < MAX_PARTITIONS {
            self.told.insert(tag, told);
        }
    }

    pub(super) fn note_served(&mut self, fetches: impl Iterator<Item = (Tag, u64)>) {
        self.served_from.extend(fetches);
    }

    fn is_seek(&self, tag: Tag, offset: u64, now: Instant) -> bool {
        let told = self.told.get(&tag).filter(|it| now < it.until && it.earliest == Some(offset));
        told.is_some_and(|told| match self.served_from.get(&tag) {
            Some(&last) => last >= offset,
            None => !told.has_asked_for_end,
        })
    }

    /// The index and the tag of each that is a seek to the beginning.
    pub(super) fn seeks(&mut self, wants: &[Want]) -> Vec<(usize, Tag)> {
        if self.told.is_empty() {
            return Vec::new();
        }
        let now = Instant::now();
        self.told.retain(|_, it| now < it.until);
        let seek = |(at, want): (usize, &Want)| {
            Some((at, want.tag.ok().filter(|&tag| self.is_seek(tag, want.offset, now))?))
        };
        wants.iter().enumerate().filter_map(seek).collect()
    }
}

/// Moves those of the `seeks` that were out of range to the present beginning. If there are any, it says so, and
/// drops all that was gathered.
pub(super) async fn follow(
    call: &RequestContext<'_>,
    wants: &mut [Want],
    seeks: &[(usize, Tag)],
) -> bool {
    let missed = Vec::from_iter(seeks.iter().filter(|it| wants[it.0].tag == Err(OffsetOutOfRange)));
    if missed.is_empty() {
        return false;
    }
    let infos = describe(call.broker, missed.iter().map(|it| it.1).collect()).await;
    let mut has_moved = false;
    for &(at, tag) in missed {
        let start = match infos.get(&tag) {
            Some(info) => log_start(&call.broker.host.client, info).await,
            None => Err(NotLeaderOrFollower),
        };
        let want = &mut wants[at];
        match start {
            Ok(start) if start > want.offset => {
                (want.offset, want.tag, has_moved) = (start, Ok(tag), true);
            }
            Ok(_) => {}
            Err(error) => want.tag = Err(error),
        }
    }
    if has_moved {
        wants.iter_mut().for_each(|it| it.records = Rope::default());
    }
    has_moved
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::*;

    const TAG: Tag = Tag::local(ShardId(1), 100, 0);

    #[test]
    fn a_fetch_is_a_seek_only_if_its_offset_cannot_be_the_consumers_own_place() {
        let (mut it, now) = (Beginnings::default(), Instant::now());
        assert!(!it.is_seek(TAG, 5, now));
        it.note_earliest(TAG, 5, now);
        assert!(
            it.is_seek(TAG, 5, now)
                && !it.is_seek(TAG, 6, now)
                && !it.is_seek(TAG, 5, now + SEEK_TIME)
        );
        it.note_latest(TAG, now);
        it.note_earliest(TAG, 5, now);
        assert!(!it.is_seek(TAG, 5, now));
        it.note_served([(TAG, 4)].into_iter());
        assert!(!it.is_seek(TAG, 5, now));
        it.note_served([(TAG, 9)].into_iter());
        assert!(it.is_seek(TAG, 5, now));
    }
}
