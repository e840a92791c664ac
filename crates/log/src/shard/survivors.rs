//! Applying a [`Compact`].

use super::{Effect, ShardState};
use crate::{Compact, Refusal, Survivors, Tag};

impl ShardState {
    pub(super) fn compact(
        &mut self,
        Compact { version, tag, old, new }: Compact,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Refusal> {
        if self.tags.survivors(tag) == new.as_ref() {
            return Ok(());
        }
        self.enforced.check_version(version)?;
        let is_possible = !tag.is_shared()
            && self.tags.check_write(tag, self.shard).is_ok()
            && self.tags.survivors(tag) == old.as_ref()
            && new.as_ref().is_none_or(|new| self.can_stand_for(new, tag));
        is_possible.then_some(()).ok_or(Refusal::CopyOutdated)?;
        if let Some(new) = &new {
            self.tags.hold(new.tag, Survivors::HOLDER, new.first.previous());
            self.trim(tag, new.through, effects);
        }
        if let Some(old) = old.filter(|old| old.tag.anchor() == self.shard) {
            self.tags.release(old.tag, Survivors::HOLDER);
            self.trim(old.tag, old.last, effects);
        }
        self.tags.set_survivors(tag, new);
        Ok(())
    }

    fn can_stand_for(&self, copy: &Survivors, tag: Tag) -> bool {
        let tags = &self.tags;
        (copy.tag != tag && copy.tag.anchor() == self.shard && tags.holds(copy.tag).is_empty())
            && !tags.retired().has(copy.tag)
            && (tags.trimmed(copy.tag) < copy.first && tags.last_stamp(copy.tag) == copy.last)
            && !self.losses.overlaps(copy.tag, copy.first.previous(), copy.last)
            && copy.through <= tags.last_stamp(tag)
            && tags.holds(tag).iter().all(|&(_, above)| copy.through <= above)
    }
}
