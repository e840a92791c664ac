//! What a [tick](crate::ticker) says besides its reading.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{Fullness, HolderId, Stamp};

use crate::protocol::{decode, encode};
use crate::ticker::Reading;

/// How short of room the log is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// A majority of each shard's voters has room, and one of the others is about to fall out of sync.
    OneVoter,
    /// The disks that commits need are short.
    Majority(Fullness),
}

/// Says that the log is short of room. It is in all ticks of one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomNotice {
    /// That of the fullest shard.
    pub need: Need,
    /// This round's ticks are stamped above this, and no earlier round's is.
    pub after: Stamp,
    /// The tasks that are to give up state. Before format 23 it names none, and all are to.
    pub tasks: Option<Vec<HolderId>>,
    /// Whether every task is to commit, and so show that it is there.
    pub is_roll_call: bool,
}

impl RoomNotice {
    /// One for all tasks, as format 22 has it.
    pub fn for_all(fullness: Fullness, after: Stamp) -> Self {
        Self { need: Need::Majority(fullness), after, tasks: None, is_roll_call: false }
    }

    /// Whether this task is to give up state.
    pub fn is_for(&self, task: HolderId) -> bool {
        self.tasks.as_ref().is_none_or(|tasks| tasks.contains(&task))
    }
}

/// Follows the reading, unless it is the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TickNote {
    /// Set if the job is to hear of a shortage.
    pub shortage: Option<RoomNotice>,
    /// Set while the job has had no input since it was restored from a backup. It is never set before format 23.
    pub awaits_input: bool,
}

/// The only note of format 22.
#[derive(Serialize, Deserialize)]
struct ShortageNotice {
    fullness: Fullness,
    after: Stamp,
}

/// Starts any other note. No [`Fullness`] is stored as this.
const WHOLE_NOTE: u8 = 2;

impl Reading {
    /// The slice of a tick.
    pub fn encode(self, note: &TickNote) -> Bytes {
        match note.shortage {
            None if !note.awaits_input => encode(&self),
            Some(RoomNotice { need: Need::Majority(fullness), after, tasks: None, .. }) => {
                encode(&(self, ShortageNotice { fullness, after }))
            }
            _ => encode(&(self, WHOLE_NOTE, note)),
        }
    }

    /// What the slice of a tick says, if it is one.
    pub fn decode(slice: &[u8]) -> Option<(Self, TickNote)> {
        let (reading, rest) = tagline_log::format::take(slice).ok()?;
        let note = match rest {
            [] => TickNote::default(),
            [WHOLE_NOTE, ..] => decode::<(Self, u8, TickNote)>(slice)?.2,
            _ => {
                let (_, ShortageNotice { fullness, after }): (Self, _) = decode(slice)?;
                RoomNotice::for_all(fullness, after).into()
            }
        };
        Some((reading, note))
    }
}

impl From<RoomNotice> for TickNote {
    fn from(notice: RoomNotice) -> Self {
        Self { shortage: Some(notice), awaits_input: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_for_all_tasks_has_the_bytes_of_format_22() {
        for fullness in [Fullness::NearlyFull, Fullness::Full] {
            let (reading, after) = (Reading { passed_ms: 1, bound_ms: 2 }, Stamp(300));
            let note = RoomNotice::for_all(fullness, after).into();
            assert_eq!(reading.encode(&note), encode(&(reading, fullness, after)));
            assert_eq!(Reading::decode(&reading.encode(&note)), Some((reading, note)));
        }
    }
}
