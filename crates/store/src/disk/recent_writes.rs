//! The last few seconds of the write-ahead log, which bypass the page cache.
//!
//! A takeover reads a page for each of a task's recent markers. From the disk, each of those would be a
//! request of its own, in front of the commits, just when a machine has died.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::FileName;

const CHUNK_BYTES: usize = 1 << 20;
const MAX_CHUNKS: usize = 512;
/// Nothing is kept for longer, so a quiet node needs little memory, and damage on disk is not hidden.
const MAX_AGE: Duration = Duration::from_secs(20);

/// Copies of the latest writes, oldest first. No byte is in two of them.
#[derive(Debug, Default)]
pub(super) struct RecentWrites(VecDeque<Chunk>);

#[derive(Debug)]
struct Chunk {
    file: FileName,
    offset: u64,
    data: Vec<u8>,
    expiry: Instant,
}

impl Chunk {
    fn end(&self) -> u64 {
        self.offset + self.data.len() as u64
    }
}

impl RecentWrites {
    /// Keeps a copy of a write. Anything that was kept of the file from `offset` on is dropped.
    pub fn add(&mut self, file: FileName, mut offset: u64, mut data: &[u8], now: Instant) {
        self.forget(file, offset);
        while !data.is_empty() {
            let has_room = |last: &Chunk| {
                (last.file, last.end()) == (file, offset)
                    && last.data.len() < CHUNK_BYTES
                    && now < last.expiry
            };
            if !self.0.back().is_some_and(has_room) {
                let data = self.reclaim(now);
                self.0.push_back(Chunk { file, offset, data, expiry: now + MAX_AGE });
            }
            let last = self.0.back_mut().expect("just made sure of one");
            let (fitting, rest) = data.split_at(data.len().min(CHUNK_BYTES - last.data.len()));
            last.data.extend_from_slice(fitting);
            (offset, data) = (last.end(), rest);
        }
    }

    /// Makes room for another chunk, and gives an empty buffer for it.
    fn reclaim(&mut self, now: Instant) -> Vec<u8> {
        let expired = self.0.partition_point(|chunk| chunk.expiry <= now);
        let mut dropped = self.0.drain(..expired.max(usize::from(self.0.len() == MAX_CHUNKS)));
        let mut buffer =
            dropped.next().map_or_else(|| Vec::with_capacity(CHUNK_BYTES), |it| it.data);
        buffer.clear();
        buffer
    }

    /// Drops what was kept of a file from `offset` on.
    pub fn forget(&mut self, file: FileName, offset: u64) {
        self.0.retain(|chunk| chunk.file != file || chunk.offset < offset);
        if let Some(last) = self.0.iter_mut().rfind(|chunk| chunk.file == file) {
            last.data.truncate((offset - last.offset) as usize);
        }
    }

    /// Fills `buffer`, and says whether it had all of those bytes.
    pub fn read(
        &self,
        file: FileName,
        mut offset: u64,
        mut buffer: &mut [u8],
        now: Instant,
    ) -> bool {
        for chunk in self.0.iter().filter(|it| it.file == file && now < it.expiry) {
            if (chunk.offset..chunk.end()).contains(&offset) {
                let data = &chunk.data[(offset - chunk.offset) as usize..];
                let (filled, rest) = buffer.split_at_mut(data.len().min(buffer.len()));
                filled.copy_from_slice(&data[..filled.len()]);
                (offset, buffer) = (offset + filled.len() as u64, rest);
            }
        }
        buffer.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_read_gives_the_latest_write_or_nothing() {
        let (mut rng, mut now) = (SmallRng::seed_from_u64(1), Instant::now());
        let (mut recent, mut files) = (RecentWrites::default(), [Vec::new(), Vec::new()]);
        for round in 0..300 {
            let number = rng.random_range(0..2);
            let (name, file) = (FileName::Segment(number as u32), &mut files[number]);
            let start =
                if rng.random_bool(0.9) { file.len() } else { rng.random_range(0..=file.len()) };
            file.truncate(start);
            file.resize(start + rng.random_range(1..3 * CHUNK_BYTES / 2), round as u8);
            now += MAX_AGE.mul_f64(rng.random_range(0.0..0.2));
            recent.add(name, start as u64, &file[start..], now);
            for from in [start, rng.random_range(0..=start)] {
                let mut buffer = vec![0; rng.random_range(1..=file.len() - from)];
                let is_kept = recent.read(name, from as u64, &mut buffer, now);
                assert!(if is_kept { file[from..].starts_with(&buffer) } else { from < start });
                assert!(!recent.read(name, from as u64, &mut buffer, now + MAX_AGE));
            }
        }
    }

    #[test]
    fn the_oldest_writes_make_room() {
        let (mut recent, file, now) =
            (RecentWrites::default(), FileName::Segment(1), Instant::now());
        let chunk = vec![1; CHUNK_BYTES];
        (0..=MAX_CHUNKS).for_each(|nth| recent.add(file, (nth * CHUNK_BYTES) as u64, &chunk, now));
        assert_eq!(
            [0, CHUNK_BYTES].map(|at| recent.read(file, at as u64, &mut [0], now)),
            [false, true]
        );
    }
}
