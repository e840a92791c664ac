//! Applying a [`Command::Tick`](crate::Command::Tick).

use super::{Effects, ShardState};
use crate::{Refusal, Tag, Tick, Ticked};

impl ShardState {
    pub(super) fn tick<'a>(
        &mut self,
        tick: Tick<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Result<Ticked, Refusal> {
        let tag = Tag::ticks(tick.space);
        if self.tags.retired().has(tag) {
            return Err(Refusal::Retired(tag));
        }
        self.tags.check_room(tag)?;
        self.last_stamp = self.last_stamp.max(tick.after);
        let stamp = self.next_stamp();
        if !tick.data.is_empty() {
            self.counters.records += 1;
            let hold_s = self.transactions.longest_hold_s(&tick.input_spaces, &self.tags);
            self.store((tag, hold_s), 1, tick.time_ms, tick.data, effects);
        }
        let peak_ms = self.tags.describe(tag, self.shard).last.map_or(0, |last| last.peak_ms);
        let last_stamp = |&tag: &Tag| self.tags.describe(tag, self.shard).last.map(|it| it.stamp);
        let is_written_since_restore = self
            .restored_ticks
            .get(&tick.space)
            .map(|&restored| tick.inputs.iter().filter_map(last_stamp).any(|it| it > restored));
        let uptime_ms = self.clock.uptime_ms();
        Ok(Ticked { stamp, peak_ms, uptime_ms, is_written_since_restore, ..Ticked::default() })
    }
}
