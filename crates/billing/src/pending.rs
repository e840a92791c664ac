//! Rule 9: when an adjustment is judged, and by which total.
//!
//! The ledger takes charges in whatever order the join's tasks make them, which differs from run to run. So an adjustment
//! waits until all those tasks have passed its position in the log, and its total leaves out the charges that were
//! logged after it. No charge waits for an adjustment.

use serde::{Deserialize, Serialize};
use tagline_stream::{LogClocks, MAX_STAMP_LEAD, PositionTimers, SortedLists, State, Table, Time};

use crate::adjustments::Adjustment;
use crate::events::Id;

const NANOS_PER_SECOND: Time = 1_000_000_000;
/// An adjustment counts the charges of so many seconds, starting with its own. One shard's positions can be two seconds
/// ahead of another's, as after an election, and a refund that is sent once its charge has been read must still find it.
const COUNTED_SECONDS: Time = 3;
const _: () =
    assert!(MAX_STAMP_LEAD.as_nanos() <= ((COUNTED_SECONDS - 1) * NANOS_PER_SECOND) as u128);
/// Positions that are further ahead of the clocks than this hardly move until those have caught up.
const MAX_LEAD_SECONDS: Time = 30;
/// The most seconds of an advertiser's charges that one call lets go.
const SECONDS_AT_ONCE: usize = 64;

/// The whole seconds of a position in the log.
pub type Second = Time;

#[inline]
pub fn second_of(position: Time) -> Second {
    position / NANOS_PER_SECOND
}

/// The first second whose charges do not count for an adjustment at this position.
#[inline]
fn end_of_count(position: Time) -> Second {
    second_of(position) + COUNTED_SECONDS
}

/// An adjustment's place in the log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub position: Time,
    /// What the nodes' clocks showed when it was logged, or the steady time if that is later. Positions keep up with that.
    clock: Second,
}

impl Place {
    /// Its position is set later, since a decoder does not know that.
    pub fn new(clocks: LogClocks) -> Self {
        Self { position: 0, clock: clocks.wall.max(clocks.steady) / 1000 }
    }

    /// The position by which all charges that count for it have come.
    fn counted_by(self) -> Time {
        match second_of(self.position) > self.clock + MAX_LEAD_SECONDS {
            true => self.position + 1,
            false => end_of_count(self.position).saturating_mul(NANOS_PER_SECOND),
        }
    }
}

/// An adjustment's position, partition and offset.
type Rank = (Time, u32, u64);

/// The adjustments that have yet to be judged, and the charges that may not count for them.
pub struct Pending {
    adjustments: Table<(Id, Rank), Adjustment>,
    /// Those of each advertiser, in the order of the log.
    order: SortedLists<Id, Rank>,
    /// The sum of each second's charges, in order. It is empty unless some task of the join is seconds behind another.
    later_charges: SortedLists<Id, (Second, u128)>,
    /// The sum of each of those lists.
    later_totals: Table<Id, u128>,
    /// An advertiser has one for the first of each of its lists.
    timers: PositionTimers<Id>,
}

impl Pending {
    pub fn new(state: &mut State<Id>) -> Self {
        let adjustments = state.table("waiting adjustments");
        state.divide_by("waiting adjustments", |(advertiser, _): (Id, Rank)| advertiser);
        Self {
            adjustments,
            order: state.sorted_lists("order of adjustments"),
            later_charges: state.sorted_lists("later charges"),
            later_totals: state.table("later totals"),
            timers: state.position_timers("adjustment timers"),
        }
    }

    pub fn add(&mut self, adjustment: Adjustment) {
        let (advertiser, position) = (adjustment.advertiser.clone(), adjustment.place.position);
        if self.first(&advertiser).is_none_or(|first| position < first.0) {
            self.timers.set(&advertiser, position + 1);
        }
        let rank = (position, adjustment.partition, adjustment.offset);
        self.order.insert(&advertiser, rank, |a, b| a <= b);
        self.adjustments.insert(&(advertiser, rank), adjustment);
    }

    /// Notes a charge whose click and impression had both been logged by this second.
    pub fn note_charge(&mut self, advertiser: &Id, second: Second, amount: u64) {
        let first = self.first(advertiser);
        if second < self.counted_by_all(first) {
            return;
        }
        if self.first_later(advertiser).is_none_or(|(earliest, _)| second < earliest) {
            self.set_timer_for_charges(advertiser, second);
        }
        let same = self.later_charges.remove(advertiser, |it| it.0.cmp(&second));
        let sum = same.map_or(0, |it| it.1) + u128::from(amount);
        self.later_charges.insert(advertiser, (second, sum), |a, b| a.0 <= b.0);
        *self.later_totals.entry(advertiser) += u128::from(amount);
    }

    /// Gives a charge that has been noted an earlier second.
    pub fn redate_charge(&mut self, advertiser: &Id, (from, to): (Second, Second), amount: u64) {
        let first = self.first(advertiser);
        if from < self.counted_by_all(first) {
            return;
        }
        // It is not listed if it came before an upgrade had brought this task the adjustments.
        let Some((_, sum)) = self.later_charges.remove(advertiser, |it| it.0.cmp(&from)) else {
            return;
        };
        let moved = sum.min(amount.into());
        if sum > moved {
            self.later_charges.insert(advertiser, (from, sum - moved), |a, b| a.0 <= b.0);
        }
        self.lower_later_total(advertiser, moved);
        self.note_charge(advertiser, to, moved as u64);
    }

    fn lower_later_total(&mut self, advertiser: &Id, by: u128) {
        let left = self.later_totals.remove(advertiser).unwrap_or(0) - by;
        if left > 0 {
            self.later_totals.insert(advertiser, left);
        }
    }

    /// Handles a timer of an advertiser whose ledger has this `total`. Gives the adjustment that is to be judged now, if
    /// any is, and the part of the total that counts for it. `is_safe` says of such a part whether the verdict would be
    /// the same if some more charges counted.
    pub fn take_due(
        &mut self,
        advertiser: &Id,
        total: u128,
        is_safe: impl Fn(&Adjustment, u128) -> bool,
    ) -> Option<(Adjustment, u128)> {
        let (first, passed) = (self.first(advertiser), self.timers.passed());
        let end = self.counted_by_all(first);
        let next_second = self.count_before(advertiser, end);
        if next_second.is_some_and(|it| it < end) {
            self.timers.set(advertiser, passed);
            return None;
        }
        let Some(rank) = first else {
            next_second.inspect(|&it| self.set_timer_for_charges(advertiser, it));
            return None;
        };
        let counted = total - self.later_totals.get(advertiser).map_or(0, |it| *it);
        let key = (advertiser.clone(), rank);
        let first = self.adjustments.get(&key).expect("it is listed");
        let due = match passed <= first.place.position || is_safe(&first, counted) {
            true => first.place.position + 1,
            false => first.place.counted_by(),
        };
        drop(first);
        // If this is due already, it goes on to whatever is next.
        self.timers.set(advertiser, due);
        if due > passed {
            return None;
        }
        self.order.remove_first(advertiser);
        Some((self.adjustments.remove(&key)?, counted))
    }

    /// The id of an advertiser's next adjustment.
    pub fn next_id(&mut self, advertiser: &Id) -> Option<Id> {
        let key = (advertiser.clone(), self.first(advertiser)?);
        Some(self.adjustments.get(&key)?.adjustment_id.clone())
    }

    /// Charges before this second count for every adjustment that waits or has yet to come.
    fn counted_by_all(&self, first: Option<Rank>) -> Second {
        end_of_count(first.map_or(Time::MAX, |it| it.0).min(self.timers.passed()))
    }

    /// Lets go of some of the charges before a second. Gives the second of the first that is left.
    fn count_before(&mut self, advertiser: &Id, end: Second) -> Option<Second> {
        for _ in 0..SECONDS_AT_ONCE {
            let (second, sum) = self.first_later(advertiser)?;
            if second >= end {
                return Some(second);
            }
            self.later_charges.remove_first(advertiser);
            self.lower_later_total(advertiser, sum);
        }
        Some(self.first_later(advertiser)?.0)
    }

    fn set_timer_for_charges(&mut self, advertiser: &Id, second: Second) {
        self.timers.set(advertiser, (second + 1 - COUNTED_SECONDS) * NANOS_PER_SECOND);
    }

    fn first(&mut self, advertiser: &Id) -> Option<Rank> {
        self.order.first(advertiser, 1).pop()
    }

    fn first_later(&mut self, advertiser: &Id) -> Option<(Second, u128)> {
        self.later_charges.first(advertiser, 1).pop()
    }
}
