//! Makes a consumer check its position before it reads on through a new connection.
//!
//! A restore from a backup breaks every connection, and may leave a consumer's offset pointing past
//! records that it has never seen. Clients check for that with OffsetForLeaderEpoch, but only when they
//! have a reason to. Once a later batch has been served to them, it is too late.
//!
//! franz-go checks whenever it is refused, so it is refused once. Java and librdkafka check when they
//! learn of a leader's epoch. A new connection's first metadata has [none](crate::api::metadata), so
//! they are refused until they name one. One that they name at once may be from before the restore,
//! so then they are refused until they have checked, or have had time to ask for metadata.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{self, FencedLeaderEpoch};
use rustc_hash::{FxHashMap, FxHashSet};
use tagline_log::Tag;

use super::Want;
use crate::api::Library;
use crate::leader_epoch::NO_EPOCH;

/// Clients that use earlier versions of Fetch may know no epochs.
const EPOCH_VERSION: i16 = 12;
/// A client that has named no epoch after being refused for so long never will.
const PATIENCE: Duration = Duration::from_secs(10);
/// For so long after a connection's first fetch, the epochs that it names are in doubt.
const METADATA_TIME: Duration = Duration::from_secs(2);

/// What one connection has shown.
#[derive(Default)]
pub struct Validations {
    first_fetch: Option<Instant>,
    partitions: FxHashMap<Tag, Progress>,
    served: FxHashSet<Tag>,
}

#[derive(Clone, Copy)]
enum Progress {
    Refused,
    /// It has named no epoch since this time, so the next that it names is news to it.
    Forgotten(Instant),
    /// It was told that its position holds up to this offset. Java drops that answer if metadata
    /// without an epoch has come meanwhile.
    Checked(u64),
    Admitted,
}

impl Validations {
    /// Notes that fetches of these partitions have been let through.
    pub(super) fn note_served(&mut self, tags: impl Iterator<Item = Tag>) {
        self.served.extend(tags);
    }

    /// Whether the partition is served through this connection. No restore has come since that began.
    pub fn is_served(&self, tag: Tag) -> bool {
        self.served.contains(&tag)
    }

    /// Notes that the client has been told where its epoch of this partition ends.
    pub fn note_check(&mut self, tag: Tag, end: u64) {
        if !matches!(self.partitions.get(&tag), Some(Progress::Admitted)) {
            self.partitions.insert(tag, Progress::Checked(end));
        }
    }

    pub(super) fn admit(
        &mut self,
        (library, version): (Library, i16),
        tag: Tag,
        want: &Want,
    ) -> Result<Tag, ResponseError> {
        if matches!(library, Library::Unknown | Library::Other) || version < EPOCH_VERSION {
            return Ok(tag);
        }
        let is_new = self.first_fetch.get_or_insert_with(Instant::now).elapsed() < METADATA_TIME;
        let has_epoch = want.leader_epoch != NO_EPOCH;
        let progress = match self.partitions.get(&tag).copied() {
            Some(Progress::Admitted) => return Ok(tag),
            _ if want.offset == 0 => Progress::Admitted,
            Some(Progress::Checked(end)) if want.offset <= end => Progress::Admitted,
            None if library == Library::FranzGo => Progress::Refused,
            _ if library == Library::FranzGo => Progress::Admitted,
            Some(Progress::Forgotten(at)) if has_epoch || at.elapsed() > PATIENCE => {
                Progress::Admitted
            }
            Some(forgotten @ Progress::Forgotten(_)) => forgotten,
            _ if !has_epoch => Progress::Forgotten(Instant::now()),
            _ if is_new => Progress::Refused,
            _ => Progress::Admitted,
        };
        self.partitions.insert(tag, progress);
        if matches!(progress, Progress::Admitted) { Ok(tag) } else { Err(FencedLeaderEpoch) }
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::super::Topic;
    use super::*;

    /// Whether a new connection's first fetch from the middle of a partition is refused.
    fn is_made_to_check(version: i16) -> bool {
        let tag = Tag::local(ShardId(1), 100, 0);
        let want = Want {
            topic: Topic::Name(Default::default()),
            partition: 0,
            offset: 200,
            max_bytes: 1,
            leader_epoch: NO_EPOCH,
            tag: Ok(tag),
            standing: None,
            confirmed_end: None,
            records: Default::default(),
            told_end: None,
        };
        Validations::default().admit((Library::Librdkafka, version), tag, &want).is_err()
    }

    #[test]
    fn a_consumer_is_not_served_through_a_new_connection_before_it_has_checked() {
        assert!(is_made_to_check(EPOCH_VERSION));
    }

    #[test]
    #[should_panic(expected = "it reads on unchecked")]
    fn known_issue_a_consumer_with_an_old_version_of_fetch_skips_after_a_restore() {
        assert!(is_made_to_check(EPOCH_VERSION - 1), "it reads on unchecked");
    }
}
