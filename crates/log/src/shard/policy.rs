//! The commands that delete, and the [`CatalogPolicy`] that says who may still give them.

use serde::{Deserialize, Serialize};

use super::{Effect, Effects, ShardState};
use crate::{Answer, CatalogPolicy, FieldSince, Refusal, Spaces, Stamp, Tag};

/// What a shard keeps of its latest policy, apart from what that retired.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Enforced {
    pub version: u64,
    pub closed: Spaces,
    #[serde(with = "FieldSince::<23>")]
    kept_bytes: u64,
}

impl Enforced {
    pub fn check_version(&self, version: u64) -> Result<(), Refusal> {
        (version >= self.version).then_some(()).ok_or(Refusal::StalePolicy(self.version))
    }
}

impl ShardState {
    /// The room that producers may not have: what open transactions will take when they are published, and what
    /// [the policy](CatalogPolicy::kept_bytes) keeps.
    pub fn kept_bytes(&self) -> u64 {
        self.transactions.staged_bytes().saturating_add(self.enforced.kept_bytes)
    }

    pub(super) fn enforce(
        &mut self,
        policy: CatalogPolicy,
        effects: &mut Effects,
    ) -> Result<Answer, Refusal> {
        let CatalogPolicy { version, retired, retired_writers, closed, kept_bytes } = policy;
        self.enforced.check_version(version)?;
        self.writers.retire(&retired_writers)?;
        if !retired.ranges().is_empty() {
            self.retire(retired, effects)?;
        }
        let is_staged = self.transactions.may_publish_to(&closed, &self.tags);
        self.enforced = Enforced { version, closed, kept_bytes };
        Ok(if is_staged { Answer::StillStaged(()) } else { Answer::Done })
    }

    pub(super) fn retire(&mut self, spaces: Spaces, effects: &mut Effects) -> Result<(), Refusal> {
        let stamp = self.next_stamp();
        self.tags.retire(&spaces, stamp)?;
        effects.others.push(Effect::Retired(spaces));
        Ok(())
    }

    pub(super) fn expire(
        &mut self,
        version: u64,
        trims: &[(Tag, Stamp, u64)],
        effects: &mut Effects,
    ) -> Result<(), Refusal> {
        self.enforced.check_version(version)?;
        for &(tag, through, offset) in trims {
            if self.backups.admit_expiry(tag, through) {
                self.trim(tag, through, &mut effects.others);
                self.tags.note_expired(tag, through, offset);
            }
        }
        Ok(())
    }
}
