//! Applying a [`Command::Publish`](crate::Command::Publish): each item is judged alone, and stored
//! unless it is a retry or is refused.

use rustc_hash::FxHashSet;

use super::producers::{Producers, Verdict};
use super::{Effects, ShardState};
use crate::{PublishItem, Published, Refusal};

impl ShardState {
    pub(super) fn publish<'a>(
        &mut self,
        items: Vec<PublishItem<&'a [u8]>>,
        effects: &mut Effects<'a>,
    ) -> Vec<Result<Published, Refusal>> {
        self.begin_record();
        let (mut producers, mut sent_back) =
            (std::mem::take(&mut self.producers), FxHashSet::default());
        let publish = |item: PublishItem<&'a [u8]>| {
            producers.limit_windows(self.tags.retired());
            match item.parts[..] {
                _ if item.tag.is_shared() => Err(Refusal::ForeignTag(item.tag)),
                _ if sent_back.contains(&item.tag) => Err(Refusal::SendSingly),
                [] => self.settle(&item, Ok(Verdict::New), effects),
                [part] => {
                    let now_ms = self.clock.uptime_ms();
                    let opening = item.opening.as_deref();
                    let time_ms = item.plausible_ms.unwrap_or(item.time_ms);
                    // A question is refused for good even if it is out of order, so it must be
                    // recognised wherever it comes in a new epoch.
                    let overlaps = opening
                        .is_some_and(|it| producers.may_overlap(item.tag, part, it))
                        || item.is_repeat && producers.may_be_renumbered(item.tag, part, time_ms);
                    // Any other item brings its records' checksums only if it begins its epoch. So a
                    // later one is not told that its tag is closed, and has to come again.
                    let must_retry = !item.is_repeat
                        && self.enforced.closed.has(item.tag)
                        && producers.follows_opening(item.tag, part);
                    producers.judge((item.tag, part, time_ms), now_ms, |verdict| match verdict {
                        Err(refusal) if must_retry => {
                            self.tags.check_write(item.tag, self.shard).and(Err(refusal))
                        }
                        _ if overlaps => self.settle(&item, Err(Refusal::MayBeStored), effects),
                        _ => self.settle(&item, verdict, effects),
                    })
                }
                _ if self.admit_merged(&item, &mut producers) => {
                    Ok(self.store_item(&item, effects))
                }
                _ => {
                    sent_back.insert(item.tag);
                    Err(Refusal::SendSingly)
                }
            }
        };
        let fates = items.into_iter().map(publish).collect();
        self.producers = producers;
        fates
    }

    /// Stores an item or not, given the verdict on its serial.
    #[inline]
    fn settle<'a>(
        &mut self,
        item: &PublishItem<&'a [u8]>,
        verdict: Result<Verdict, Refusal>,
        effects: &mut Effects<'a>,
    ) -> Result<Published, Refusal> {
        self.settle_by(item, verdict, |shard| shard.store_item(item, effects))
    }

    /// The same, with another way to store it.
    #[inline]
    pub(super) fn settle_by(
        &mut self,
        item: &PublishItem<&[u8]>,
        verdict: Result<Verdict, Refusal>,
        store: impl FnOnce(&mut Self) -> Published,
    ) -> Result<Published, Refusal> {
        // A repeat is not refused, even if the tag has moved since.
        if let Ok(Verdict::Repeat(first)) = verdict {
            self.counters.repeats += 1;
            return first.ok_or(Refusal::AlreadyStored);
        }
        self.check_item(item).map_err(|refusal| match refusal {
            // These are final, and would tell the producer that the records are not stored.
            Refusal::Forbidden | Refusal::Closed
                if matches!(verdict, Err(Refusal::MayBeStored)) =>
            {
                Refusal::MayBeStored
            }
            Refusal::AheadOfLog(skew) => {
                self.clock.note_producer_ahead(skew);
                refusal
            }
            _ => refusal,
        })?;
        self.counters.producers_refused += u64::from(matches!(verdict, Err(Refusal::NoRoom(_))));
        verdict.map(|_| store(self))
    }

    /// If an item of several parts can be stored, remembers them all as stored at its tag's end.
    fn admit_merged(&self, item: &PublishItem<&[u8]>, producers: &mut Producers) -> bool {
        let at =
            Published { offset: self.tags.end_offset(item.tag), logged_ms: self.clock.logged_ms() };
        self.check_item(item).is_ok()
            && producers.record_if_all_new(
                (item.tag, &item.parts, item.time_ms),
                at,
                self.clock.uptime_ms(),
            )
    }

    /// All that can be said against an item that is not a retry, but for its serials.
    fn check_item(&self, item: &PublishItem<&[u8]>) -> Result<(), Refusal> {
        self.tags.check_write(item.tag, self.shard)?;
        match (item.is_repeat, self.clock.skew()) {
            (true, _) => Err(Refusal::Forbidden),
            _ if self.enforced.closed.has(item.tag) => Err(Refusal::Closed),
            (false, Some(skew)) => Err(Refusal::ClockSkew(skew)),
            (false, None) if item.is_input => {
                self.clock.check_producer(item.time_ms).map_err(Refusal::AheadOfLog)
            }
            (false, None) => Ok(()),
        }
    }

    pub(super) fn store_item<'a>(
        &mut self,
        item: &PublishItem<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Published {
        // A record has at most one slice for each tag.
        if self.tags.last_stamp(item.tag) == self.last_stamp {
            self.begin_record();
        }
        let hold_s = self.transactions.hold_s(item.tag);
        let mark = self.store((item.tag, hold_s), item.count, item.time_ms, item.data, effects);
        Published { offset: mark.offset, logged_ms: mark.logged_ms }
    }

    pub(super) fn begin_record(&mut self) {
        self.next_stamp();
        self.counters.records += 1;
    }
}
