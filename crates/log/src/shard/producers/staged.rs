//! What the table keeps of transactional producers: only the number at which each has stopped on each tag.
//!
//! Their retries are recognised by their slots. So to forget one is safe, and costs it one more try.

use super::window::Window;
use super::{Producers, key_of};
use crate::{ProducerBatch, Tag};

impl Producers {
    /// The number after the last batch that the part's producer has staged for the tag in this epoch.
    pub fn staged_end(&self, tag: Tag, part: ProducerBatch) -> Option<u32> {
        self.window(key_of(part), tag).filter(|it| it.epoch == part.serial.epoch).map(|it| it.next)
    }

    /// Call [`Self::limit_windows`] first.
    pub fn note_staged(&mut self, tag: Tag, part: ProducerBatch, now_ms: u64) {
        let key = key_of(part);
        if self.hear(key, tag, now_ms).is_some() || self.fits_new_window(key) {
            self.set_window(key, tag, Some(Window::after(part)), now_ms);
        }
    }
}
