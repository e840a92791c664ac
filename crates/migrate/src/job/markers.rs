//! Reads the commits in an old changelog, and writes those of a new one.
//!
//! ```text
//! marker         = [consumed, reserved], instance * 8 + kind, commit or piece
//! commit         = (store + 1, delta)*, 0, reach, [stamp]          format 14 lacks what is in brackets
//! pieces, joined = commit, outputs
//! ```

use std::collections::VecDeque;

use anyhow::{Result, bail};
use bytes::Bytes;
use tagline_log::{Slice, Stamp, Tag};
use tagline_state::encoding::{put, take};

use crate::old_format::OldFormat;

const WHOLE: u64 = 0;
const FIRST: u64 = 1;
const MIDDLE: u64 = 2;
const LAST: u64 = 3;
const DELIVERED: u64 = 4;
/// A block of state is fetched with the rest of its marker, so markers are kept small.
const COMMIT_BYTES: usize = 32 << 10;
const PIECE_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct MarkerReader {
    pub instance: u64,
    /// The place in the changelog from which the last commit needs it.
    pub needed_from: u64,
    /// The outputs of the last commit that are not in their tags yet, each with its tag and count.
    pub undelivered: VecDeque<(Tag, u32, Bytes)>,
    /// The place and the pieces of a commit whose last piece has not come.
    staged: Option<(u64, Vec<u8>)>,
}

impl MarkerReader {
    /// Takes the next marker. If it ends a commit, `visit` gets each delta of that with its store.
    pub fn read(
        &mut self,
        format: OldFormat,
        slice: &Slice,
        mut visit: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut body = &slice.data[..];
        if format == OldFormat::V15 {
            take::<(u64, u64)>(&mut body)?;
        }
        let code: u64 = take(&mut body)?;
        self.instance = code / 8;
        let (place, mut commit) = match (code % 8, self.staged.take()) {
            (WHOLE | FIRST, _) => (slice.mark.bytes_before, Vec::new()),
            (MIDDLE | LAST, Some(staged)) => staged,
            (DELIVERED, _) if self.undelivered.pop_front().is_some() => return Ok(()),
            _ => bail!("its markers are out of order"),
        };
        commit.extend(body);
        if matches!(code % 8, FIRST | MIDDLE) {
            self.staged = Some((place, commit));
            return Ok(());
        }
        let mut rest = &commit[..];
        while let Some(store) = take::<usize>(&mut rest)?.checked_sub(1) {
            visit(store, take(&mut rest)?)?;
        }
        self.needed_from = place.saturating_sub(take(&mut rest)?);
        if format == OldFormat::V15 {
            take::<Stamp>(&mut rest)?;
        }
        if code % 8 == LAST {
            self.undelivered = take(&mut rest)?;
        }
        Ok(())
    }
}

/// Packs deltas into markers of format 18, each of which needs all that come before it.
#[derive(Default)]
pub struct MarkerWriter {
    commits: Vec<Vec<u8>>,
}

impl MarkerWriter {
    pub fn push(&mut self, store: usize, delta: &[u8]) {
        let mut commit = self.commits.pop_if(|it| it.len() < COMMIT_BYTES).unwrap_or_default();
        put(&mut commit, &(store + 1, delta.len()));
        commit.extend(delta);
        self.commits.push(commit);
    }

    /// `consumed` is how many records the task has read in all.
    pub fn finish(self, instance: u64, consumed: u64) -> Vec<Bytes> {
        let (mut markers, mut reach) = (Vec::new(), 0);
        for mut commit in self.commits {
            put(&mut commit, &(0_usize, reach, Stamp::ZERO));
            if commit.len() > PIECE_BYTES {
                let outputs: &[()] = &[];
                put(&mut commit, outputs);
            }
            let last = commit.len().div_ceil(PIECE_BYTES) - 1;
            for (number, piece) in commit.chunks(PIECE_BYTES).enumerate() {
                let kind = match (number == 0, number == last) {
                    (true, true) => WHOLE,
                    (true, false) => FIRST,
                    (false, false) => MIDDLE,
                    (false, true) => LAST,
                };
                let mut marker = Vec::new();
                put(&mut marker, &(consumed, 0_u64, instance * 8 + kind));
                marker.extend(piece);
                reach += marker.len();
                markers.push(marker.into());
            }
        }
        markers
    }
}
