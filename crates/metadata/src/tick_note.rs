//! What a [tick](crate::ticker) says besides its reading.

use serde::{Deserialize, Serialize};
use tagline_log::{Fullness, HolderId, Stamp};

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
pub struct ShortageNotice {
    /// That of the fullest shard.
    pub need: Need,
    /// This round's ticks are stamped above this, and no earlier round's is.
    pub after: Stamp,
    /// The tasks that are to give up state. Before format 23 it names none, and all are to.
    pub tasks: Option<Vec<HolderId>>,
    /// Whether every task is to commit, and so show that it is there.
    pub is_roll_call: bool,
}

impl ShortageNotice {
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
    pub shortage: Option<ShortageNotice>,
    /// Set while the job has had no input since it was restored from a backup. It is never set before format 23.
    pub awaits_input: bool,
}

/// How a note is stored. Format 22 has only the first two.
#[derive(Serialize, Deserialize)]
pub enum StoredNote {
    /// A notice for all tasks, and the stamp that its round is above.
    NearlyFull(Stamp),
    /// The same for full disks.
    Full(Stamp),
    /// Any other note.
    Whole(TickNote),
}

impl From<TickNote> for StoredNote {
    fn from(note: TickNote) -> Self {
        match note.shortage {
            Some(ShortageNotice { need: Need::Majority(fullness), after, tasks: None, .. }) => {
                if fullness == Fullness::Full {
                    Self::Full(after)
                } else {
                    Self::NearlyFull(after)
                }
            }
            _ => Self::Whole(note),
        }
    }
}

impl From<StoredNote> for TickNote {
    fn from(stored: StoredNote) -> Self {
        let notice = match stored {
            StoredNote::NearlyFull(after) => ShortageNotice::for_all(Fullness::NearlyFull, after),
            StoredNote::Full(after) => ShortageNotice::for_all(Fullness::Full, after),
            StoredNote::Whole(note) => return note,
        };
        notice.into()
    }
}

impl From<ShortageNotice> for TickNote {
    fn from(notice: ShortageNotice) -> Self {
        Self { shortage: Some(notice), awaits_input: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::encode;
    use crate::ticker::Reading;

    #[test]
    fn a_notice_for_all_tasks_has_the_bytes_of_format_22() {
        for fullness in [Fullness::NearlyFull, Fullness::Full] {
            let (reading, after) = (Reading { passed_ms: 1, bound_ms: 2 }, Stamp(300));
            let note = ShortageNotice::for_all(fullness, after).into();
            assert_eq!(reading.encode(note), encode(&(reading, fullness, after)));
        }
    }
}
