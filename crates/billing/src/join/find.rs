//! Which impression a click finds, and whether that may still be charged.
//!
//! The index has an id's last impression, and the archive its earlier ones. When an impression goes from one to the other
//! depends on timing and on moves, so no outcome does. What counts is whether it is *old*: whether its promised
//! hold is over.

use std::ops::RangeInclusive;

use tagline_stream::{Novelty, Packed, Time};

use super::Join;
use crate::held::Held;
use crate::pending::Second;
use crate::version::Version;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    /// In the index, and not old. Any charge that counts for it has marked it.
    Young,
    /// In the index, and old.
    Old,
    Archive,
}

/// An impression that is held.
pub(super) struct Found<C> {
    pub held: Held<C>,
    pub expiry: Time,
    pub place: Place,
}

impl<V: Version> Join<V> {
    /// The impression that the index has for this id.
    #[inline]
    pub(super) fn find_indexed(&mut self, key: &Packed) -> Option<Found<V::Charged>> {
        let (held, expiry) = self.held.get_held(key)?;
        let place = if self.held.is_archivable(key) { Place::Old } else { Place::Young };
        Some(Found { held, expiry, place })
    }

    /// Rule 1: the impression that a click with this `ts` matches. Of several, it is the one that came last.
    pub(super) fn find(&mut self, key: &Packed, ts: Time) -> Option<Found<V::Charged>> {
        let expiries = self.matching_expiries(ts);
        let indexed = self.find_indexed(key).filter(|it| expiries.contains(&it.expiry));
        indexed.or_else(|| {
            let mut all = self.held.get_archived(key, expiries);
            let (mut held, expiry) = all.pop()?;
            // One that is charged late is archived a second time.
            if all.iter().any(|it| it.1 == expiry && it.0.is_charged()) {
                held.mark_charged();
            }
            Some(Found { held, expiry, place: Place::Archive })
        })
    }

    /// Rule 2: whether an impression has had its charge. Every charge is made only after this has said no.
    ///
    /// It does not trust the impression's own mark, but asks the remembered charges too. Their archive is read only for
    /// an old impression, since every click would otherwise wait for the log.
    pub(super) fn is_charged(&mut self, key: &Packed, found: &Found<V::Charged>) -> bool {
        let (ts, tolerance) = (found.expiry - self.expiry_offset, self.tolerance());
        found.held.is_charged()
            || self.charges.as_mut().is_some_and(|charges| match found.place {
                Place::Young => charges.has_indexed_within(key, ts, tolerance),
                _ => charges.check_within(key, ts, tolerance) == Novelty::Seen,
            })
    }

    /// Keeps the mark of an impression that a click has just found and charged.
    pub(super) fn save_charged(&mut self, key: &Packed, found: &Found<V::Charged>) {
        if found.place != Place::Archive {
            return self.held.replace(key, &found.held);
        }
        // Rule 1: the charge counts for a repeat with another `ts` too.
        let repeat = self.find_indexed(key);
        if let Some(mut repeat) =
            repeat.filter(|it| it.expiry.abs_diff(found.expiry) <= self.tolerance())
        {
            repeat.held.mark_charged();
            self.held.replace(key, &repeat.held);
        }
        self.held.replace_archived(key, &found.held, found.expiry);
    }

    /// Rule 9: the second in which the first copy of an impression was logged, given that of this one. A click finds only the
    /// last copy, so that must stand for the old ones. One that is older than the job's adjustments has no second.
    pub(super) fn first_second(
        &mut self,
        key: &Packed,
        (second, ts): (Second, Time),
        indexed: &Option<Found<V::Charged>>,
    ) -> Option<Second> {
        let expiry = self.expiry(ts);
        let archived = self.held.get_archived(key, expiry..=expiry);
        let indexed = indexed.iter().filter(|it| it.expiry == expiry).map(|it| &it.held);
        let copies = indexed.chain(archived.iter().map(|it| &it.0));
        copies.map(|it| it.logged_second(ts)).fold(Some(second), Ord::min)
    }

    /// Asks for the pages that [`Join::first_second`] needs.
    pub(super) fn prefetch_copies(&mut self, key: &Packed, ts: Time) {
        if self.has_adjustments {
            self.held.prefetch_archived(key, self.expiry(ts)..=self.expiry(ts));
        }
    }

    /// Rule 1: the expiries of the impressions that match a click with this `ts`.
    pub(super) fn matching_expiries(&self, ts: Time) -> RangeInclusive<Time> {
        self.expiry(ts) - self.attribution..=self.expiry(ts).saturating_add(self.skew)
    }

    /// Asks for the pages that a click with this `ts` needs.
    #[inline]
    pub(super) fn prefetch_click(&mut self, key: &Packed, ts: Time) {
        let may_be_archived = *self.matching_expiries(ts).start() <= self.held.latest_archived();
        if may_be_archived || self.held.is_archivable(key) {
            self.prefetch_old_click(key, ts);
        }
    }

    #[cold]
    fn prefetch_old_click(&mut self, key: &Packed, ts: Time) {
        let expiries = self.matching_expiries(ts);
        let is_indexed = self.held.get_held(key).is_some_and(|it| expiries.contains(&it.1));
        if (is_indexed || self.held.prefetch_archived(key, expiries))
            && let Some(Found { held, expiry, place: Place::Old | Place::Archive }) =
                self.find(key, ts)
            && !held.is_charged()
        {
            self.prefetch_charge(key, expiry - self.expiry_offset);
        }
    }

    /// Asks for the pages that have any charge which counts for an impression with this `ts`.
    #[cold]
    pub(super) fn prefetch_charge(&mut self, key: &Packed, ts: Time) {
        let tolerance = self.tolerance();
        if let Some(charges) = &mut self.charges {
            charges.prefetch(key);
            charges.prefetch_archived(key, ts, tolerance);
        }
    }
}
