//! What a slice's mark says of the clocks besides its logged time.

use serde::{Deserialize, Serialize};

/// Set in the first word if the lead has a hold. No logged time is 68 years ahead of the steady time.
const HAS_HOLD: u32 = 1 << 31;
/// With a hold, each of the three figures has so many bits, which is 24 days, or 12 either way.
const FIGURE_BITS: u32 = 21;
const MAX_FIGURE: u32 = (1 << FIGURE_BITS) - 1;

/// By how many seconds two times were ahead of a shard's *steady time*, which follows a leap of the
/// clocks only gradually, and for how many the tag's watermark is [held](ClockLead::hold_s). All are zero but
/// after an outage, a long pause or a step of the clocks.
///
/// It is stored as two words. A hold, which exists from format 23 on, shares those with the two leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockLead {
    /// The logged time's lead, unless it has [`HAS_HOLD`].
    logged_s: u32,
    /// Likewise that of the nodes' wall clocks, in two's complement. It is never negative before format 23.
    wall_s: u32,
}

impl ClockLead {
    /// The leads of the logged time and of the wall clocks, with no hold.
    pub fn new(logged_s: u32, wall_s: i32) -> Self {
        Self { logged_s: logged_s.min(!HAS_HOLD), wall_s: wall_s.cast_unsigned() }
    }

    /// The same leads with this hold. Leads of over 12 days leave no room for one.
    #[inline]
    pub fn with_hold(self, hold_s: u32) -> Self {
        if hold_s == 0 {
            return self;
        }
        let (logged_s, wall_s) = (self.logged_s(), self.wall_s());
        if logged_s.max(wall_s.unsigned_abs()) > MAX_FIGURE / 2 {
            return self;
        }
        let figures = [logged_s, wall_s.cast_unsigned() & MAX_FIGURE, hold_s.min(MAX_FIGURE)];
        let bits = figures.into_iter().fold(0, |bits, it| bits << FIGURE_BITS | u64::from(it));
        Self { logged_s: HAS_HOLD | (bits >> 32) as u32, wall_s: bits as u32 }
    }

    /// The two words that are stored and sent.
    #[inline(always)]
    pub fn to_words(self) -> [u32; 2] {
        [self.logged_s, self.wall_s]
    }

    /// The reverse of [`ClockLead::to_words`].
    #[inline(always)]
    pub const fn from_words([logged_s, wall_s]: [u32; 2]) -> Self {
        Self { logged_s, wall_s }
    }

    /// The figure that lies so many from the lowest bits, if it has a hold.
    #[inline]
    fn figure(self, place: u32) -> Option<u32> {
        let bits = u64::from(self.logged_s) << 32 | u64::from(self.wall_s);
        (self.logged_s & HAS_HOLD != 0).then(|| (bits >> (place * FIGURE_BITS)) as u32 & MAX_FIGURE)
    }

    /// Whether either lead is other than zero.
    #[inline]
    pub fn has_leap(self) -> bool {
        (self.logged_s(), self.wall_s()) != (0, 0)
    }

    /// By how many seconds the logged time was ahead of the steady time.
    pub fn logged_s(self) -> u32 {
        self.figure(2).unwrap_or(self.logged_s)
    }

    fn wall_s(self) -> i32 {
        let spare = u32::BITS - FIGURE_BITS;
        self.figure(1).map_or(self.wall_s.cast_signed(), |it| (it << spare).cast_signed() >> spare)
    }

    /// By how many seconds the wall clocks were ahead of the steady time, or zero if they were not.
    pub fn wall_ahead_s(self) -> u32 {
        self.wall_s().max(0).unsigned_abs()
    }

    /// By how many they were behind it, as they are after clocks that were ahead have been put right.
    pub fn wall_behind_s(self) -> u32 {
        self.wall_s().min(0).unsigned_abs()
    }

    /// For how many seconds outages had kept a transaction waiting that had yet to publish to the tag. Its records are
    /// that much older than they would have been, so a watermark must stay as far behind the logged time.
    /// A [tick](crate::Tick) has the longest hold of its job's inputs.
    #[inline]
    pub fn hold_s(self) -> u32 {
        self.figure(0).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_lead_without_a_hold_has_the_words_of_format_22() {
        assert_eq!(ClockLead::new(8, 9).with_hold(0).to_words(), [8, 9]);
    }

    proptest! {
        #[test]
        fn a_hold_changes_neither_lead(
            logged_s in prop_oneof![0..3u32, 0..1u32 << 22, 0..1u32 << 31],
            wall_s in prop_oneof![-2..3, -1i32 << 22..1 << 22, any::<i32>()],
            hold_s in prop_oneof![0..3u32, any::<u32>()],
        ) {
            let lead = ClockLead::from_words(ClockLead::new(logged_s, wall_s).with_hold(hold_s).to_words());
            prop_assert_eq!((lead.logged_s(), lead.wall_s()), (logged_s, wall_s));
            let has_room = logged_s.max(wall_s.unsigned_abs()) < 1 << 20;
            prop_assert_eq!(lead.hold_s(), if has_room { hold_s.min(MAX_FIGURE) } else { 0 });
        }
    }
}
