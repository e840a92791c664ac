//! Scrubbing: a slow walk over every page in use, so that damage is found before it is needed.

use std::io;
use std::ops::Range;
use std::time::Duration;

use super::page::Pages;
use super::{FileName, StoreConfig};

/// Some pages to check.
pub(super) struct Stretch {
    pub file: FileName,
    pages: Range<u32>,
}

impl Stretch {
    pub fn is_intact(&self, pages: &Pages) -> io::Result<bool> {
        // The page cache would hide what has become of the medium.
        let bytes = pages.start_of(self.pages.start)..pages.start_of(self.pages.end);
        pages.disk.drop_cached(self.file, bytes);
        let mut buffer = Vec::new();
        Ok(pages
            .read(self.file, self.pages.clone(), &mut buffer)?
            .iter()
            .all(|page| page.payload.is_some()))
    }
}

#[derive(Default)]
pub(super) struct Scrubber {
    /// What is left of this pass, last first. Files made meanwhile wait for the next.
    remaining: Vec<Stretch>,
    due_at: Duration,
    pub scrubbed_bytes: u64,
}

impl Scrubber {
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.due_at
    }

    pub fn is_between_passes(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Starts a pass over these files, each with its number of pages.
    pub fn begin_pass(&mut self, files: impl Iterator<Item = (FileName, u32)>) {
        self.remaining = files.map(|(file, pages)| Stretch { file, pages: 0..pages }).collect();
    }

    pub fn next(
        &mut self,
        now: Duration,
        config: &StoreConfig,
        is_in_use: impl Fn(FileName) -> bool,
    ) -> Option<Stretch> {
        while self.remaining.pop_if(|rest| !is_in_use(rest.file)).is_some() {}
        let step_pages = config.step_bytes.div_ceil(config.page_bytes.into()) as u32;
        let stretch = self.remaining.last_mut().map(|rest| {
            let pages = rest.pages.start..rest.pages.end.min(rest.pages.start + step_pages);
            rest.pages.start = pages.end;
            Stretch { file: rest.file, pages }
        });
        self.remaining.pop_if(|rest| rest.pages.is_empty());
        let bytes =
            stretch.as_ref().map_or(0, |it| it.pages.len() as u64) * u64::from(config.page_bytes);
        self.scrubbed_bytes += bytes;
        self.due_at = match self.remaining.is_empty() {
            true => now + config.scrub_pause,
            false => {
                now + Duration::from_micros(
                    bytes * 1_000_000 / config.scrub_bytes_per_second.max(1),
                )
            }
        };
        stretch
    }
}
