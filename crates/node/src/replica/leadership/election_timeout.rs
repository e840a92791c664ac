//! How long a replica waits before it gives up on a leader, or a leader on its followers.
//!
//! The usual wait is short, so that a dead leader costs little. Two kinds of setback double it. If
//! an fsync or a round trip takes longer than the wait, terms end as soon as they began. And if
//! everything stalls now and then, there are false alarms: those who were given up are heard again
//! before anyone could replace them. A leader that fails alone is replaced, and so is neither.
//!
//! The wait grows beyond 3.2 s only if that has proved too short: a vote came after its candidate had given up.
//!
//! Calm halves the wait again. A node that knows of long work ahead is also given a while of grace,
//! which ends with its leader or its connection.

use tagline_log::NodeId;

/// A follower refuses to vote, and a leader stays, for this long after last hearing the other.
pub(crate) const LEASE_TICKS: usize = 20;
/// A term that has a leader for less than this, times the present factor, was cut short.
const SHORT_TERM_TICKS: u64 = 100;
const CALM_TICKS: u64 = 1000;
/// A start and one split vote are no cause for concern.
const FREE_SETBACKS: u32 = 2;
const MAX_SETBACKS: u32 = 6;
const MAX_SETBACKS_FOR_LATE_VOTES: u32 = 8;
const GRACE_TICKS: u64 = 200;
const GRACE_FACTOR: usize = 4;

#[derive(Default)]
pub(crate) struct ElectionTimeout {
    term: u64,
    /// For how long the term has had a leader.
    led_ticks: u64,
    /// For how long a shorter wait would have done.
    calm_ticks: u64,
    setbacks: u32,
    /// The term's leader, if this replica has given it up, or is it and has stepped down.
    given_up: Option<NodeId>,
    grace_ticks: u64,
    /// The last term in which it gave up waiting for votes after the longest usual wait.
    given_up_term: Option<u64>,
}

impl ElectionTimeout {
    /// `silence_ticks` is for how long those whom the lease depends on have not been heard, if
    /// there is a leader.
    pub fn handle_tick(&mut self, term: u64, silence_ticks: Option<u64>) {
        self.led_ticks += u64::from(silence_ticks.is_some());
        if term != self.term {
            if self.led_ticks < SHORT_TERM_TICKS * self.lasting_factor() as u64 {
                self.note_setback();
            }
            let Self { setbacks, given_up_term, .. } = *self;
            *self = Self { term, setbacks, given_up_term, ..Self::default() };
        } else if let Some(silence_ticks) = silence_ticks {
            self.grace_ticks = self.grace_ticks.saturating_sub(1);
            let shorter_wait = LEASE_TICKS * self.lasting_factor().div_ceil(2);
            let is_calm = silence_ticks < shorter_wait as u64;
            self.calm_ticks = if is_calm { self.calm_ticks + 1 } else { 0 };
            if self.calm_ticks == CALM_TICKS {
                (self.setbacks, self.calm_ticks) = (self.setbacks.saturating_sub(1), 0);
            }
        } else {
            self.grace_ticks = 0;
        }
    }

    /// Notes that silence has ended the reign of `leader`, in this replica's eyes.
    pub fn give_up(&mut self, leader: NodeId) {
        self.given_up = Some(leader);
    }

    /// Notes that `peer` is there, and knows of no term after `term`.
    pub fn hear(&mut self, peer: NodeId, term: u64, me: NodeId) {
        if term == self.term && self.given_up.take_if(|it| *it == peer || *it == me).is_some() {
            self.note_setback();
        }
    }

    pub fn give_up_election(&mut self, term: u64) {
        self.given_up_term = Some(term).filter(|_| self.setbacks >= MAX_SETBACKS);
    }

    /// Notes that a peer has voted for this replica in `term`.
    pub fn hear_vote(&mut self, term: u64) {
        if self.given_up_term.take_if(|it| *it == term).is_some() {
            self.setbacks = MAX_SETBACKS_FOR_LATE_VOTES.min(self.setbacks + 1);
        }
    }

    /// No wait would have been long enough for a peer that has restarted.
    pub fn note_restart(&mut self, peer: NodeId, me: NodeId) {
        self.given_up.take_if(|it| *it == peer || *it == me);
    }

    pub fn grant_grace(&mut self) {
        self.grace_ticks = GRACE_TICKS;
    }

    /// What the usual waits are multiplied by.
    pub fn factor(&self) -> usize {
        self.lasting_factor().max(if self.grace_ticks > 0 { GRACE_FACTOR } else { 1 })
    }

    fn lasting_factor(&self) -> usize {
        1 << self.setbacks.saturating_sub(FREE_SETBACKS)
    }

    fn note_setback(&mut self) {
        self.setbacks += u32::from(self.setbacks < MAX_SETBACKS);
        self.calm_ticks = 0;
    }
}
