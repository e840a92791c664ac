//! A record goes only if a limit that was in force since it was sent allows that. Nothing is
//! written to what was deleted, removed or given to a job, once that has been confirmed.

use std::time::Duration;

use tagline_log::Tag;
use tagline_metadata::{Catalog, Stream};

use super::controller::Edited;
use super::writer::{Kept, RECORD_BYTES, Target, Write};
use crate::check::{Verdict, require};
use crate::{Breach, Coverage, Promise};

/// No run lasts this long, so no record comes to this age.
const FOR_EVER_MS: u64 = 3_600_000;

pub(super) struct Evidence {
    /// All confirmed. Each was asked for after the one before it had been.
    pub edits: Vec<Edited>,
    pub writes: Vec<Write>,
    pub kept: Kept,
}

impl Evidence {
    pub fn judge(&self) -> Vec<Breach> {
        let verdicts =
            [(Promise::Retention, self.check_kept()), (Promise::Deletion, self.check_refused())];
        let breach =
            |(promise, verdict): (_, Verdict)| Some(Breach { promise, story: verdict.err()? });
        verdicts.into_iter().filter_map(breach).collect()
    }

    pub fn tally(&self, coverage: &mut Coverage) {
        let is_gone = |it: &&Write| self.gone(it).is_some();
        let counts = [
            ("retention: records trimmed", self.writes.iter().filter(is_gone).count()),
            (
                "retention: writes forbidden",
                self.writes.iter().filter(|it| self.is_forbidden(it)).count(),
            ),
        ];
        for (mark, count) in counts.into_iter().filter(|it| it.1 > 0) {
            coverage.add(mark, count as u64);
        }
    }

    fn check_kept(&self) -> Verdict {
        for write in &self.writes {
            let Some((tag, offset)) = self.gone(write) else { continue };
            let allows = |(catalog, end): (&Catalog, Duration)| {
                let Some(Stream { retention, .. }) =
                    catalog.stream_in(tag.space()).map(AsRef::as_ref)
                else {
                    return false;
                };
                let is_over = |limit| self.bytes_sent(tag.space(), end) > limit;
                write.sent <= end
                    && (retention.ms.is_some_and(|ms| ms < FOR_EVER_MS)
                        || retention.stream_bytes.is_some_and(is_over))
            };
            let sent = write.sent;
            require!(
                self.reigns().any(allows),
                "offset {offset} of {tag} is gone, and no limit since {sent:?} allowed that"
            );
        }
        Ok(())
    }

    fn check_refused(&self) -> Verdict {
        for write @ Write { target, sent, offset, .. } in &self.writes {
            require!(
                offset.is_none() || !self.is_forbidden(write),
                "{target:?} took a write that was sent at {sent:?}, when that had been forbidden"
            );
        }
        Ok(())
    }

    /// Where a write was acknowledged, if its stream exists and no longer has it.
    fn gone(&self, write: &Write) -> Option<(Tag, u64)> {
        let (Target::Partition(tag), Some(offset)) = (write.target, write.offset) else {
            return None;
        };
        (!self.kept.get(&tag)?.0.contains(&offset)).then_some((tag, offset))
    }

    /// Whether every catalog that may have been in force while the write was under way forbids it.
    fn is_forbidden(&self, write: &Write) -> bool {
        let forbids = |catalog: &Catalog| match write.target {
            Target::Task(job, ..) => catalog.is_removed(job),
            Target::Partition(tag) => {
                catalog.is_dead_space(tag.space())
                    || catalog.stream_in(tag.space()).is_some_and(|it| it.owner.is_some())
            }
        };
        let starts = self.edits.iter().map(|edit| edit.asked);
        let overlaps =
            |&((_, end), start): &(_, Duration)| write.sent <= end && start <= write.ended;
        let mut catalogs = self.reigns().zip(starts).filter(overlaps).peekable();
        catalogs.peek().is_some() && catalogs.all(|((catalog, _), _)| forbids(catalog))
    }

    /// The catalog after each edit, and when the next edit was confirmed.
    fn reigns(&self) -> impl Iterator<Item = (&Catalog, Duration)> {
        let confirmed = self.edits.iter().filter_map(|edit| edit.confirmed.as_ref());
        let ends = confirmed.clone().skip(1).map(|(at, _)| *at).chain([Duration::MAX]);
        confirmed.map(|(_, catalog)| catalog).zip(ends)
    }

    fn bytes_sent(&self, space: u32, until: Duration) -> u64 {
        let counts = |it: &&Write| {
            it.sent <= until && matches!(it.target, Target::Partition(tag) if tag.space() == space)
        };
        self.writes.iter().filter(counts).count() as u64 * RECORD_BYTES
    }
}

/// Size alone never takes a partition's last record, so each may have one too many.
pub(super) fn is_within_limits(catalog: &Catalog, kept: &Kept) -> bool {
    catalog.streams.values().all(|stream| {
        let records: u64 = stream.tags().map(|tag| kept[&tag].1).sum();
        let bytes = records.saturating_sub(stream.partitions().into()) * RECORD_BYTES;
        (records == 0 || stream.retention.ms.is_none_or(|ms| ms >= FOR_EVER_MS))
            && stream.retention.stream_bytes.is_none_or(|limit| bytes <= limit)
    })
}
