//! Rules 1 and 6: whether an impression may have been charged before, and so must be marked or refused.
//!
//! A copy may have a slightly later `ts` than the impression that was charged, and match the same click. So a charge is
//! kept until the floor that refuses impressions is a *margin* above it: any copy is then either recognised or refused.
//! Where a charge has gone without that margin, or version 2 made it, its impression's mark counts while that is kept.

use std::ops::RangeInclusive;

use tagline_stream::{Novelty, Once, Packed, Time};

use super::Join;
use crate::events::Impression;
use crate::version::Version;

/// The floor of the charges when none has been forgotten. No `ts` is negative.
pub(super) const NONE_FORGOTTEN: Time = -1;
/// Workers of earlier formats refuse by the floor that drops charges.
pub(super) const MARGIN_FORMAT: u32 = 23;

impl<V: Version> Join<V> {
    /// Earlier versions remembered no charges. So the first time that this is called, all that they dropped or still
    /// hold comes to count as forgotten, but for what was dated ahead. That is read, and its charges are remembered.
    ///
    /// It must be called before the join takes an event or an entry.
    #[inline]
    pub fn inherit_charges(&mut self) {
        let offset = self.expiry_offset;
        if let Some(charges) = self.charges.as_mut().filter(|it| it.floor() < NONE_FORGOTTEN) {
            let latest = self.held.coming_floor();
            let unread = self.held.visit_after(latest, |key, held, expiry| {
                if held.is_charged() {
                    charges.insert(&key, expiry - offset, latest.saturating_sub(offset));
                }
            });
            charges.raise_floor(unread.saturating_sub(offset).max(NONE_FORGOTTEN));
        }
    }

    /// The latest `ts` of an impression whose charge, or that of a copy, may have been forgotten. Version 2 has none, nor
    /// has a task that has yet to [inherit](Join::inherit_charges).
    pub(super) fn forgotten_through(&self) -> Option<Time> {
        self.charges.as_ref().filter(|it| it.floor() >= NONE_FORGOTTEN).map(Once::upper_floor)
    }

    /// The latest `ts` of an impression that may be a copy of one whose charge `when-full=shorten` has dropped with the margin.
    /// Nothing tells such a copy from a new impression, so all are refused.
    pub(super) fn unguarded_through(&self) -> Time {
        self.charges.as_ref().map_or(Time::MIN, Once::unguarded_through)
    }

    /// Has the floor of impressions cover the charges that were dropped with the margin, so that [`Join::novelty`] does
    /// not pass over a copy of one.
    pub(super) fn cover_unguarded(&mut self) {
        if let Some(last) = self.unguarded_through().checked_sub_unsigned(self.tolerance()) {
            self.held.raise_floor(self.expiry(last));
        }
    }

    /// Judges an impression that repeats no young one. `old` is the expiry of an old one with its id, if the index has one.
    #[inline]
    pub(super) fn novelty(
        &mut self,
        key: &Packed,
        impression: &Impression,
        ts: Time,
        old: Option<Time>,
    ) -> Novelty {
        if self.old_floors.cover(impression, self.expiry(ts)) {
            return Novelty::TooOld;
        } else if ts > self.latest_repeat() && old.is_none() {
            return Novelty::New;
        }
        // Had it come before, the index would still have it.
        let is_first = ts > self.latest_dropped() && Some(self.expiry(ts)) > old;
        let is_too_old = !is_first && self.forgotten_through().is_none_or(|it| ts <= it);
        let is_unguarded = ts <= self.unguarded_through();
        let tolerance = self.tolerance();
        let is_seen = self.charges.as_mut().is_some_and(|charges| {
            charges.check_within(key, ts, tolerance) == Novelty::Seen
                && (!is_too_old || charges.is_within_horizon(key, ts, tolerance))
        });
        match (is_seen, is_too_old || is_unguarded) {
            (true, _) => Novelty::Seen,
            (false, true) => Novelty::TooOld,
            (false, false) if self.has_charged_original(key, ts) => Novelty::Seen,
            (false, false) => Novelty::New,
        }
    }

    /// Asks for the pages that [`Join::novelty`] needs.
    #[cold]
    pub(super) fn prefetch_novelty(&mut self, key: &Packed, ts: Time) {
        self.prefetch_charge(key, ts);
        if let Some(expiries) = self.unremembered_originals(ts) {
            self.held.prefetch_archived(key, expiries);
        }
    }

    /// The expiries of the impressions that one with this `ts` may be a copy of, and whose charges may not be remembered.
    fn unremembered_originals(&self, ts: Time) -> Option<RangeInclusive<Time>> {
        let (floor, tolerance) = (self.charges.as_ref()?.floor(), self.tolerance());
        let first = ts.saturating_sub_unsigned(tolerance).max(0);
        let last = ts.saturating_add_unsigned(tolerance).min(floor);
        (first <= last).then(|| self.expiry(first)..=self.expiry(last))
    }

    /// Whether one of those is still kept, and is marked as charged.
    fn has_charged_original(&mut self, key: &Packed, ts: Time) -> bool {
        self.unremembered_originals(ts).is_some_and(|expiries| {
            let indexed = self.held.get_held(key).filter(|it| expiries.contains(&it.1));
            let archived = self.held.get_archived(key, expiries);
            indexed.into_iter().chain(archived).any(|it| it.0.is_charged())
        })
    }

    /// Rule 1: how far an impression may be from one that was charged, and still count as charged.
    pub(super) fn tolerance(&self) -> u64 {
        (self.attribution + self.skew) as u64
    }
}
