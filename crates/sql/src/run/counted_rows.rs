//! The rows that each group has counted, if groups expire and rows can be retracted. A group subtracts no others.
//!
//! Events come only roughly in the order of their times. So one can start a group again, and an earlier one then
//! retract a row from before that.

use tagline_stream::{State, Table, Time};

use super::expiry::{RowExpiry, Ttl};
use super::flow::Change;
use crate::value::{GroupKey, PackedRow};

pub(super) struct CountedRows {
    /// How often each group has started again since the watermark last let it go.
    restarts: Table<GroupKey, u64>,
    /// Each with that number. Only timers let them go, so they outlast their retractions unless those are late.
    rows: RowExpiry<GroupKey, (u64, PackedRow)>,
}

impl CountedRows {
    pub fn new(state: &mut State<GroupKey>, name: &str, ttl: Ttl) -> Option<Self> {
        ttl.is_some().then(|| Self {
            restarts: state.table(&format!("{name} restarts")),
            rows: RowExpiry::new(state, &format!("{name} counted"), ttl),
        })
    }

    pub fn restart(&mut self, key: &GroupKey) {
        *self.restarts.entry(key) += 1;
    }

    /// Notes a change, and says whether its group must make it.
    pub fn admit(&mut self, key: &GroupKey, change: &Change<PackedRow>, now: Time) -> bool {
        let (restarts, row) = (self.restarts.get(key).map_or(0, |it| *it), &change.row);
        let is_from_before = change.weight < 0
            && restarts > 0
            && self.rows.is_live(key, (restarts - 1, row.clone()), now);
        let number = restarts - u64::from(is_from_before);
        self.rows.admit(key, || (number, row.clone()), change.weight, now) && !is_from_before
    }

    /// The groups' results stay as they are.
    pub fn expire_at_timer(&mut self, key: &GroupKey, now: Time, has_group_expired: bool) {
        self.rows.expire_at_timer(key, now);
        if has_group_expired {
            self.restarts.remove(key);
        }
    }
}
