//! The last few seconds of the write-ahead log, which bypass the page cache.
//!
//! A takeover reads a page for each of a task's recent markers. From the disk, each of those would be a
//! request of its own, in front of the commits, just when a machine has died.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::FileName;

const CHUNK_BYTES: usize = 1 << 20;
/// Nothing is kept for longer, so a quiet node needs little memory, and damage on disk is not hidden.
const MAX_AGE: Duration = Duration::from_secs(15);

/// Copies of the latest writes. No byte is in two of them.
#[derive(Debug)]
pub(super) struct RecentWrites {
    /// By file and offset. That is the order in which the log is written, so the first is the oldest.
    chunks: BTreeMap<(FileName, u64), Chunk>,
    max_chunks: usize,
}

#[derive(Debug)]
struct Chunk {
    data: Vec<u8>,
    expiry: Instant,
}

impl RecentWrites {
    pub fn new(max_bytes: u64) -> Self {
        Self { chunks: BTreeMap::new(), max_chunks: (max_bytes as usize / CHUNK_BYTES).max(1) }
    }

    /// Keeps a copy of a write. Anything that was kept of the file from `offset` on is dropped.
    pub fn add(&mut self, file: FileName, mut offset: u64, mut data: &[u8], now: Instant) {
        self.forget(file, offset);
        while !data.is_empty() {
            let last = self.chunks.range_mut((file, 0)..=(file, offset)).next_back();
            let Some((_, last)) = last.filter(|((_, start), last)| {
                start + last.data.len() as u64 == offset
                    && last.data.len() < CHUNK_BYTES
                    && now < last.expiry
            }) else {
                let chunk = Chunk { data: self.reclaim(now), expiry: now + MAX_AGE };
                self.chunks.insert((file, offset), chunk);
                continue;
            };
            let (fitting, rest) = data.split_at(data.len().min(CHUNK_BYTES - last.data.len()));
            last.data.extend_from_slice(fitting);
            (offset, data) = (offset + fitting.len() as u64, rest);
        }
    }

    /// Makes room for another chunk, and gives an empty buffer for it.
    fn reclaim(&mut self, now: Instant) -> Vec<u8> {
        let mut buffer = Vec::new();
        while let is_full = self.chunks.len() >= self.max_chunks
            && let Some(oldest) =
                self.chunks.first_entry().filter(|it| is_full || it.get().expiry <= now)
        {
            buffer = oldest.remove().data;
        }
        buffer.clear();
        buffer.reserve_exact(CHUNK_BYTES);
        buffer
    }

    /// Drops what was kept of a file from `offset` on.
    pub fn forget(&mut self, file: FileName, offset: u64) {
        self.chunks.extract_if((file, offset)..=(file, u64::MAX), |_, _| true).for_each(drop);
        if let Some(((_, start), last)) =
            self.chunks.range_mut((file, 0)..(file, offset)).next_back()
        {
            last.data.truncate((offset - start) as usize);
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
        while !buffer.is_empty()
            && let Some(((_, start), chunk)) =
                self.chunks.range((file, 0)..=(file, offset)).next_back()
            && let Some(data @ [_, ..]) = chunk.data.get((offset - start) as usize..)
            && now < chunk.expiry
        {
            let (filled, rest) = buffer.split_at_mut(data.len().min(buffer.len()));
            filled.copy_from_slice(&data[..filled.len()]);
            (offset, buffer) = (offset + filled.len() as u64, rest);
        }
        buffer.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const MAX_CHUNKS: usize = 32;

    #[test]
    fn a_read_gives_the_latest_write_or_nothing() {
        let (mut rng, mut now) = (SmallRng::seed_from_u64(1), Instant::now());
        let (mut recent, mut files) =
            (RecentWrites::new((MAX_CHUNKS * CHUNK_BYTES) as u64), [Vec::new(), Vec::new()]);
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
        let (mut recent, file, now) = (
            RecentWrites::new((MAX_CHUNKS * CHUNK_BYTES) as u64),
            FileName::Segment(1),
            Instant::now(),
        );
        let chunk = vec![1; CHUNK_BYTES];
        (0..=MAX_CHUNKS).for_each(|nth| recent.add(file, (nth * CHUNK_BYTES) as u64, &chunk, now));
        assert_eq!(
            [0, CHUNK_BYTES].map(|at| recent.read(file, at as u64, &mut [0], now)),
            [false, true]
        );
    }
}
