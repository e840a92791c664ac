//! Running a job over a part of its input, and under other names for its outputs.
//!
//! These are parameters that every job has. So they are kept in its release, and stay across upgrades.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tagline_log::TagInfo;
use tagline_state::Time;

pub(crate) const FROM: &str = "replay.from";
pub(crate) const UNTIL: &str = "replay.until";
pub(crate) const SUFFIX: &str = "replay.output-suffix";
/// Followed by the name that the job's code gives an output.
pub(crate) const OUTPUT: &str = "replay.output.";

/// Which input a job reads, and where it writes. The default is all of it, and where its code says.
#[derive(Clone, Debug, Default)]
pub struct Replay {
    /// Records that were logged before this are passed over.
    pub from: Option<SystemTime>,
    /// So are those that were logged at this time or later. Event time ends there, which closes all windows.
    pub until: Option<SystemTime>,
    /// The names of some outputs, each with the name to use instead.
    pub outputs: Vec<(String, String)>,
    /// What is added to the names of all other outputs.
    pub output_suffix: Option<String>,
}

impl Replay {
    /// Whether a parameter of this name is one of those that [`Replay::params`] gives.
    pub fn has_param(name: &str) -> bool {
        [FROM, UNTIL, SUFFIX].contains(&name) || name.starts_with(OUTPUT)
    }

    /// The parameters that say so.
    pub fn params(&self) -> BTreeMap<String, String> {
        let time = |time: SystemTime| humantime::Timestamp::from(time).to_string();
        let own = [
            (FROM, self.from.map(time)),
            (UNTIL, self.until.map(time)),
            (SUFFIX, self.output_suffix.clone()),
        ];
        let own = own.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
        let outputs = self.outputs.iter().map(|(old, new)| (format!("{OUTPUT}{old}"), new.clone()));
        own.chain(outputs).collect()
    }
}

/// When the records that a job takes were logged.
#[derive(Clone, Copy, Default)]
pub struct InputSpan {
    pub from: Option<Time>,
    pub until: Option<Time>,
}

impl InputSpan {
    /// The time through which a partition has lost records, if a job that has yet to read it would lack any.
    ///
    /// Without `from`, a job reads whatever retention has left. But compaction must not have passed `until`, or it
    /// may have replaced a record by one that the job skips.
    pub fn shortfall(self, partition: &TagInfo) -> Option<SystemTime> {
        let needed_from = match partition.survivors {
            Some(_) => self.from.or(self.until.filter(|_| partition.live_survivors().is_some())),
            None => self.from.filter(|_| partition.expired_below > 0),
        };
        let gone = Duration::from_nanos(partition.gone_through().min(partition.last?.stamp).0);
        (gone.as_millis() as Time >= needed_from?).then_some(UNIX_EPOCH + gone)
    }

    #[inline]
    pub(crate) fn contains(self, logged_ms: u64) -> bool {
        self.from.is_none_or(|from| logged_ms as Time >= from) && !self.has_ended_by(logged_ms)
    }

    #[inline]
    pub(crate) fn has_ended_by(self, logged_ms: u64) -> bool {
        self.until.is_some_and(|until| logged_ms as Time >= until)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tagline_log::{ShardId, SliceMeta, Stamp, Survivors, Tag};

    use super::*;

    pub(crate) fn compacted_through_50_ms(tag: Tag) -> TagInfo {
        let at = |ms: u64| Stamp(ms * 1_000_000);
        let survivors = Survivors {
            tag,
            first: at(60),
            last: at(60),
            bytes: 1,
            through: at(50),
            offsets: 0..10,
            tombstones_dropped_below: 0,
        };
        TagInfo {
            tag,
            last: Some(SliceMeta { stamp: at(90), ..SliceMeta::default() }),
            total_bytes: 100,
            trimmed: at(50),
            holds: Vec::new(),
            guests: Vec::new(),
            is_joined: false,
            arrival_offset: 0,
            moved_to: None,
            first_lost: None,
            expired_below: 0,
            gaps: Default::default(),
            survivors: Some(survivors.into()),
        }
    }

    #[test]
    fn a_replay_is_refused_once_compaction_has_passed_either_of_its_ends() {
        let partition = compacted_through_50_ms(Tag::local(ShardId(1), 1, 0));
        let lacks = |from, until| InputSpan { from, until }.shortfall(&partition).is_some();
        assert!(lacks(Some(50), None) && lacks(None, Some(50)) && lacks(Some(40), Some(70)));
        assert!(!lacks(Some(51), None) && !lacks(None, Some(51)) && !lacks(None, None));
    }
}
