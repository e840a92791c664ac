//! Telling a node that has nothing to say from one that is gone, with as few pings as will do.
//!
//! Silence is counted in ticks rather than by a clock, so a client that was itself paused does not
//! wake up blaming every node. A wrong judgement costs time only.

use rustc_hash::FxHashMap;

use crate::ShardId;
use crate::protocol::RequestId;

/// A node that owes us something is pinged after this many silent ticks.
const PING_TICKS: u32 = 12;
/// After a pong it may be silent this long, unless it is sent something new.
const RESPITE_TICKS: u32 = 30;
/// The same for a node whose owner keeps a question. The ping shows whether its machine has
/// forgotten the connection.
const HELD_PING_TICKS: u32 = 70;
/// The same for a node that only feeds reads, and of whose replacement others would tell us.
const COVERED_PING_TICKS: u32 = 200;
/// A node is suspected if a ping stays unanswered for this long, or for a few of its round trips if
/// that is longer. Each time, the wait doubles, so that a very slow network still works.
const PATIENCE_TICKS: u32 = 20;
const MAX_PATIENCE_TICKS: u32 = 320;
/// The wait for a node that has only [lingering](super::Session::linger) questions.
const LINGER_TICKS: u32 = 1000;
/// A ping's wait is counted in at least so many steps, so a client that is held up waits longer.
const STEPS: u32 = 8;
/// The pause before a node whose connection broke is tried again.
const REDIAL_TICKS: u32 = 5;

/// What an open request lets us expect of its node.
#[derive(Clone, Copy)]
pub(super) enum Debt {
    /// Word of some kind, soon.
    Answer,
    /// A shard's slices, whenever there are any, for as long as the node leads it.
    Feed(ShardId),
    /// A reply in the node's own time. The asker sees to it if none comes.
    Held,
}

/// What a tick calls for.
pub(super) enum Step {
    Ping,
    HangUp,
}

/// The watch that is kept on one node.
#[derive(Default)]
pub(super) struct Vigil {
    answers: usize,
    feeds: FxHashMap<RequestId, ShardId>,
    held: Vec<RequestId>,
    /// Whether any node that took the lead of one of the feeds from it would tell us so.
    pub is_covered: bool,
    silent_ticks: u32,
    /// Whether the last that passed either way was a pong.
    has_respite: bool,
    /// The age of the ping that is on its way.
    ping_ticks: Option<u32>,
    /// How long an answer is thought to take at worst.
    slowness_ticks: u32,
    /// It gets nothing but pings until it answers one.
    pub is_suspect: bool,
}

impl Vigil {
    pub fn is_idle(&self) -> bool {
        self.answers == 0 && self.feeds.is_empty() && self.held.is_empty()
    }

    /// The shard of each subscription that it serves as the leader.
    pub fn feeds(&self) -> impl Iterator<Item = ShardId> {
        self.feeds.values().copied()
    }

    pub fn open(&mut self, id: RequestId, debt: Debt) {
        if self.ping_ticks.is_none() && self.allowance() != Some(PING_TICKS) {
            self.silent_ticks = 0;
        }
        self.has_respite = false;
        match debt {
            Debt::Answer => self.answers += 1,
            Debt::Feed(shard) => drop(self.feeds.insert(id, shard)),
            Debt::Held => self.held.push(id),
        }
    }

    /// Says whether the request was a feed.
    pub fn close(&mut self, id: RequestId) -> bool {
        let was_feed = self.feeds.remove(&id).is_some();
        match self.held.iter().position(|&it| it == id) {
            Some(at) => drop(self.held.swap_remove(at)),
            None => self.answers -= usize::from(!was_feed),
        }
        was_feed
    }

    /// Notes a message, and says whether to ping.
    pub fn heard(&mut self, is_pong: bool) -> bool {
        (self.silent_ticks, self.has_respite) = (0, is_pong);
        if let Some(round_trip_ticks) = self.ping_ticks.take_if(|_| is_pong) {
            self.slowness_ticks = 4 * round_trip_ticks;
        }
        // That round trip may have been the end of an outage, so another is timed.
        let is_due = std::mem::take(&mut self.is_suspect) && self.ping_ticks.is_none();
        if is_due {
            self.ping_ticks = Some(0);
        }
        is_due
    }

    /// Notes a broken connection.
    pub fn lost(&mut self) {
        (self.is_suspect, self.has_respite, self.ping_ticks) = (true, false, None);
        self.silent_ticks = PING_TICKS - REDIAL_TICKS;
    }

    pub fn tick(&mut self) -> Option<Step> {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        let patience = self.patience();
        if let Some(age) = &mut self.ping_ticks {
            *age = MAX_PATIENCE_TICKS.min(*age + 1);
            return (self.silent_ticks >= PING_TICKS + patience).then(|| {
                self.slowness_ticks = 2 * self.slowness_ticks.clamp(PATIENCE_TICKS, patience);
                Step::HangUp
            });
        }
        (self.silent_ticks >= self.allowance()?).then(|| {
            (self.ping_ticks, self.silent_ticks) = (Some(0), PING_TICKS);
            Step::Ping
        })
    }

    /// How many ticks may come at once. None of them but the last calls for anything.
    pub fn stride(&self) -> Option<u32> {
        let (end, most) = match self.ping_ticks {
            Some(_) => (PING_TICKS + self.patience(), self.patience() / STEPS),
            None => (self.allowance()?, u32::MAX),
        };
        Some(end.saturating_sub(self.silent_ticks).clamp(1, most))
    }

    /// For how long it may be silent before it is pinged.
    fn allowance(&self) -> Option<u32> {
        let short = if self.has_respite { RESPITE_TICKS } else { PING_TICKS };
        if self.is_suspect || self.answers > 0 {
            Some(short)
        } else if !self.feeds.is_empty() {
            Some(if self.is_covered { COVERED_PING_TICKS } else { short })
        } else {
            (!self.held.is_empty()).then_some(HELD_PING_TICKS)
        }
    }

    fn patience(&self) -> u32 {
        match self.answers == 0 && self.feeds.is_empty() && !self.held.is_empty() {
            true => LINGER_TICKS,
            false => self.slowness_ticks.clamp(PATIENCE_TICKS, MAX_PATIENCE_TICKS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which a node that never answers is pinged, and is hung up on.
    fn steps(vigil: &mut Vigil) -> [u32; 2] {
        let mut steps = (1..).filter(|_| vigil.tick().is_some());
        [(); 2].map(|()| steps.next().expect("ticks never end"))
    }

    fn owing(debt: Debt, is_covered: bool) -> Vigil {
        let mut vigil = Vigil { is_covered, ..Vigil::default() };
        vigil.open(RequestId(1), debt);
        vigil
    }

    #[test]
    fn a_node_is_watched_as_closely_as_what_it_owes_needs() {
        let feed = Debt::Feed(ShardId(1));
        assert_eq!(steps(&mut owing(Debt::Answer, true)), [12, 32]);
        assert_eq!(steps(&mut owing(feed, false)), [12, 32]);
        assert_eq!(steps(&mut owing(feed, true)), [200, 220]);
        assert_eq!(steps(&mut owing(Debt::Held, false)), [70, 1070]);
    }

    #[test]
    fn a_silence_that_was_allowed_does_not_count_against_the_next_call() {
        let mut vigil = owing(Debt::Feed(ShardId(1)), true);
        assert!((0..150).all(|_| vigil.tick().is_none()));
        vigil.open(RequestId(2), Debt::Answer);
        assert_eq!(steps(&mut vigil), [12, 32]);
    }

    #[test]
    fn a_client_that_waits_for_a_slow_node_need_not_wake_at_every_tick() {
        let mut vigil = owing(Debt::Answer, false);
        assert_eq!(vigil.stride(), Some(12));
        vigil.close(RequestId(1));
        assert_eq!(vigil.stride(), None);
    }
}
