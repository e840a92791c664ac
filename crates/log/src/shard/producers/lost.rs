//! Batches that were lost with an entry of the log, and whose producers had gone on beyond them.

use super::Verdict;
use crate::shard::ShardState;
use crate::{ProducerBatch, Published, Refusal, Tag};

impl ProducerBatch {
    /// The sequence number with which the batch after it begins.
    pub fn next_number(&self) -> u32 {
        self.serial.first.wrapping_add(self.count) & super::MAX_SEQUENCE
    }
}

impl ShardState {
    /// Lets a producer go on after a batch that is lost, if that was its next. A retry of the batch is not acknowledged.
    pub fn pass_lost_batch(&mut self, tag: Tag, part: ProducerBatch, time_ms: u64) {
        let (now_ms, logged_ms) = (self.clock.uptime_ms(), self.clock.logged_ms());
        let at = Published { offset: self.tags.end_offset(tag), logged_ms };
        let if_new = |verdict| match verdict? {
            Verdict::New => self.tags.check_write(tag, self.shard).map(|()| at),
            Verdict::Repeat(_) => Err(Refusal::AlreadyStored),
        };
        self.producers.limit_windows(self.tags.retired());
        if self.producers.judge((tag, part, time_ms), now_ms, if_new).is_ok() {
            let key = super::key_of(part);
            let window = self.producers.window(key, tag).map(super::Window::with_lost_batch);
            self.producers.set_window(key, tag, window, now_ms);
        }
    }
}
