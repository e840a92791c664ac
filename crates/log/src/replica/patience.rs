//! How long a replica waits before it gives up on a leader, or a leader on its followers.
//!
//! The usual wait is short, so that a dead leader costs little. But if an fsync or a round trip
//! takes longer than that, every election is overtaken by the next. So terms that end as soon as
//! they began double the wait, and calm halves it again. A node that knows of long work ahead is
//! also given a while of grace, which ends with its leader or its connection.

/// A term that has a leader for less than this, times the present factor, was cut short.
const SHORT_TERM_TICKS: u64 = 100;
const CALM_TICKS: u64 = 1000;
const MAX_SHORT_TERMS: u32 = 6;
const GRACE_TICKS: u64 = 200;
const GRACE_FACTOR: usize = 4;

#[derive(Default)]
pub(super) struct Patience {
    term: u64,
    /// For how long the term has had a leader.
    ticks: u64,
    short_terms: u32,
    grace_ticks: u64,
}

impl Patience {
    pub fn handle_tick(&mut self, term: u64, has_leader: bool) {
        self.ticks += u64::from(has_leader);
        let has_same_leader = has_leader && term == self.term;
        self.grace_ticks = if has_same_leader { self.grace_ticks.saturating_sub(1) } else { 0 };
        if term != self.term {
            let was_short = self.ticks < SHORT_TERM_TICKS * self.lasting_factor() as u64;
            self.short_terms = MAX_SHORT_TERMS.min(self.short_terms + u32::from(was_short));
            (self.term, self.ticks) = (term, 0);
        } else if has_leader && self.ticks.is_multiple_of(CALM_TICKS) {
            self.short_terms = self.short_terms.saturating_sub(1);
        }
    }

    pub fn grant_grace(&mut self) {
        self.grace_ticks = GRACE_TICKS;
    }

    /// What the usual waits are multiplied by.
    pub fn factor(&self) -> usize {
        self.lasting_factor().max(if self.grace_ticks > 0 { GRACE_FACTOR } else { 1 })
    }

    /// A start and one split vote are no cause for alarm.
    fn lasting_factor(&self) -> usize {
        1 << self.short_terms.saturating_sub(2)
    }
}
