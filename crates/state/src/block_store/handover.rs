//! The two ways in which an arena's entries pass to another task.
//!
//! They can be *copied*, entry by entry, which can also divide or merge arenas. Or the whole arena is *taken
//! over*: its blocks and indexes stay in the old changelog, and one more index in the new one leads to them.

use super::blocks::Body;
use super::cutoff::{Clocks, Cutoff};
use super::delta::Delta;
use super::entry::{Entry, entries, entry_at, header_bytes};
use super::{BlockStore, ExpireBy};
use crate::encoding::{DecodeError, Time};
use crate::store_copy::CopySource;
use crate::{Grace, ProgressCounter, Store};

use tagline_log::Stamp;

/// The place of a block that is in an earlier task's changelog, and so older than any in this one.
pub(super) const INHERITED: u64 = 0;

/// What is known of an arena whose entries are being copied.
pub(crate) struct CopiedBlocks {
    clocks: Clocks,
    first_live: u64,
    end: u64,
    /// The first block whose start was seen.
    first_seen: Option<u64>,
    /// The bytes of the last block, if its start was seen.
    last_block: Vec<u8>,
    /// Each block that has got copies, with the least expiry and the least birth among those.
    written: Vec<(u64, Time, Time)>,
}

impl Default for CopiedBlocks {
    fn default() -> Self {
        let clocks = Clocks::new(Grace::of(0), 0, ExpireBy::Watermark);
        let (first_live, end, first_seen, last_block, written) = Default::default();
        Self { clocks, first_live, end, first_seen, last_block, written }
    }
}

impl CopiedBlocks {
    pub fn lacks_older_blocks(&self) -> bool {
        self.first_live < self.first_seen.unwrap_or(self.end)
    }

    fn note_written(&mut self, number: u64, Entry { expiry, born, .. }: Entry<'_>) {
        match self.written.last_mut().filter(|last| last.0 == number) {
            Some(last) => *last = (number, last.1.min(expiry), last.2.min(born)),
            None => self.written.push((number, expiry, born)),
        }
    }
}

impl BlockStore {
    pub(super) fn copy_entries(
        &mut self,
        CopySource { keeps, has_key, blocks: source, .. }: &mut CopySource,
        delta: &[u8],
    ) -> Result<(), DecodeError> {
        let (clocks, mut delta) = Delta::parse(delta)?;
        source.clocks.apply(clocks);
        // What is written to a block is never logged if that block is forgotten first, removals included.
        if source.first_seen.is_some()
            && (source.first_live + 1..=delta.first).contains(&source.end)
        {
            self.remove_from(0, |entry| has_key(entry.key));
            source.written.clear();
        }
        // An arena that was empty at a takeover starts again from block 0.
        if delta.first < source.first_live {
            (source.first_seen, source.end) = (None, 0);
        }
        source.first_live = delta.first;
        source.end = source.end.max(delta.seal.as_ref().map_or(0, |seal| seal.end));
        while let Some((number, mut offset, piece)) = delta.next_piece()? {
            source.end = number + 1;
            if offset == 0 {
                source.first_seen.get_or_insert(number);
                source.last_block.clear();
                offset = header_bytes(piece);
            } else if offset != source.last_block.len() {
                continue;
            }
            let mut block = std::mem::take(&mut source.last_block);
            block.extend_from_slice(piece);
            while offset < block.len() {
                let stored = entry_at(&block, offset)?;
                offset += stored.bytes;
                if keeps(stored.entry.key) {
                    self.write(stored.entry);
                    if !matches!(stored.entry.expiry, Time::MIN | Time::MAX) {
                        source.note_written(self.ring.live().end - 1, stored.entry);
                    }
                }
            }
            source.last_block = block;
        }
        Ok(())
    }

    /// Takes the clocks of the source that is furthest behind, and removes what the others had let go.
    pub(crate) fn finish_copies(&mut self, sources: &[&CopySource]) {
        self.clocks.follow_slowest(sources.iter().map(|source| &source.blocks.clocks));
        self.last_lookup.1 = None;
        self.unlogged
            .note_news(self.may_log() && (self.clocks.cutoff != Cutoff::FIRST || !self.is_empty()));
        for CopySource { has_key, blocks: CopiedBlocks { clocks, written, .. }, .. } in sources {
            let is_gone =
                |it: Entry<'_>| !clocks.cutoff.holds(it.expiry, it.born) && has_key(it.key);
            let suspects =
                written.iter().filter(|it| !clocks.cutoff.holds(it.1, it.2)).map(|it| it.0);
            if clocks.cutoff != self.clocks.cutoff {
                self.remove_written_to(suspects, is_gone);
            }
        }
    }

    /// Removes the entries that pass a test, of the keys that have been written to these blocks, which are in order.
    /// A collision or a renewal may since have taken such an entry to a later one.
    fn remove_written_to(
        &mut self,
        blocks: impl Iterator<Item = u64>,
        test: impl Fn(Entry<'_>) -> bool,
    ) {
        for number in blocks {
            match self.ring.get(number).filter(|it| !matches!(it.body, Body::Dropped)) {
                // Nothing says any more which keys it had.
                None => return self.remove_from(number, test),
                Some(block) if !self.may_hold_any(block) => continue,
                Some(_) => {}
            }
            let block = self.ring.read(number).to_vec();
            for key in entries(&block).map(|it| it.entry.key) {
                if self.get(key).is_some_and(&test) {
                    self.write(Entry::removal(key));
                }
            }
        }
    }

    /// Removes the entries that pass a test, and are now in block `next` or a later one.
    fn remove_from(&mut self, mut next: u64, test: impl Fn(Entry<'_>) -> bool) {
        let mut keys = Vec::new();
        while let Some(number) =
            self.visit_block_from(next, |it| keys.extend(test(it).then(|| it.key.to_vec())))
        {
            ProgressCounter::beat();
            keys.drain(..).for_each(|key| self.write(Entry::removal(&key)));
            next = number + 1;
        }
    }

    pub(super) fn remove_all(&mut self) {
        self.unlogged.note_news(!self.is_empty());
        self.close_block();
        self.forget_before(self.ring.live().end);
        self.last_lookup.1 = None;
    }

    /// Asks for a delta, so that the changelog has its present cutoff. An heir cannot work that out again, since
    /// its clocks may be behind.
    pub fn log_clocks(&mut self) {
        self.clocks.logs_samples = true;
        self.unlogged.note_news(self.may_log());
    }

    fn may_log(&self) -> bool {
        !self.is_annex || self.next_block() > 0
    }

    /// Has an arena that has never logged anything become `other`, which has replayed another task's
    /// changelog to its end. The next delta must be written before anything else is done with it.
    pub fn take_over(&mut self, other: &mut Self) {
        other.clocks.hold_like(&self.clocks);
        other.resume();
        std::mem::swap(self, other);
        std::mem::swap(&mut self.unlogged, &mut other.unlogged);
        std::mem::swap(&mut self.codec, &mut other.codec);
        std::mem::swap(&mut self.archive, &mut other.archive);
        (self.is_on_demand, self.is_seldom_read) = (other.is_on_demand, other.is_seldom_read);
        self.note_inherited(Stamp::MAX);
        if !self.is_empty() {
            self.seals.demand(self.ring.live().end);
        }
        self.unlogged.note_news(true);
    }

    /// Notes that the blocks which were logged through this stamp are in earlier tasks' changelogs.
    pub fn note_inherited(&mut self, through: Stamp) {
        for number in self.ring.live() {
            let summary = &mut self.ring.get_mut(number).expect("it is live").summary;
            if summary.from.stamp <= through {
                summary.place = INHERITED;
            }
        }
    }

    /// The first marker of an earlier task that it still needs, if it needs any.
    pub fn first_inherited(&self) -> Option<Stamp> {
        let first = self.ring.get(self.ring.live().start)?.summary;
        (first.place == INHERITED).then_some(first.from.stamp)
    }

    /// Asks for the block for want of which a read was last abandoned.
    pub fn fetch_missed(&mut self) {
        self.ring.missed.take().into_iter().for_each(|number| _ = self.fetch_if_absent(number));
    }

    /// Whether it can find all of its entries without the log. After a whole replay it can, unless it has inherited some.
    pub fn has_all_blocks(&self) -> bool {
        self.is_all_here() && self.ring.unknown_blocks() == 0
    }

    /// Asks for every block that is only in the log.
    pub fn fetch_all(&mut self) {
        self.ring.live().for_each(|number| _ = self.fetch_if_absent(number));
    }
}
