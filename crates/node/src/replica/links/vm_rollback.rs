//! Noticing that this process has gone back in time, as when a virtual machine is restored with its
//! memory. It has then forgotten votes and acknowledgements, without the restart that makes it poll.
//!
//! Each message carries a count, and echoes the highest count that its sender has heard from the
//! receiver. A replica raises its count for a peer only after that peer has echoed it. So a restored
//! replica cannot catch up with the counts that it has forgotten, however long it runs. The peer
//! ignores its messages, and the first echo tells it what has happened.
//!
//! From format 23, a peer that has heard nothing of that time [can tell it too](super::peer_pace).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use tagline_log::{Halt, NodeId, Route};

use super::peer_pace::PeerPace;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, PeerMessage};
use crate::replica::Replica;
use crate::replica::links::PeerLinks;

/// The least time between two rises of a count.
const RISE_TICKS: u64 = 10;
/// How many of a peer's lives are remembered. One snapshot may be restored again and again.
const KEPT_LIVES: usize = 64;
/// How many of them a returning peer is told of.
const TOLD_LIVES: usize = 8;

#[derive(Default)]
pub(crate) struct Counts(BTreeMap<NodeId, Count>);

#[derive(Default)]
struct Count {
    /// What this replica sends. It never falls, not even when a new incarnation begins.
    own: u64,
    rose_at_tick: u64,
    /// The same moment, by the monotonic clock.
    rose_at: Duration,
    pace: PeerPace,
    /// The highest that has come from each incarnation of the peer, with the last one heard at the back.
    heard: VecDeque<(Incarnation, Heard)>,
}

#[derive(Clone, Copy, Default)]
struct Heard {
    count: u64,
    running_ms: Option<u64>,
    /// It has answered a message that was sent at this tick or later.
    alive_at_tick: u64,
}

impl Count {
    /// Whether `message` is about as recent as any from its incarnation. Bulk messages travel apart from the
    /// others, so either may overtake the other by far, and they carry only what has committed.
    fn hear(&mut self, letter: &PeerMessage) -> bool {
        if letter.message.route() == Route::Bulk {
            return true;
        }
        let known = self.heard.iter().rposition(|&(incarnation, _)| incarnation == letter.from);
        let earlier =
            known.and_then(|at| self.heard.remove(at)).map(|(_, it)| it).unwrap_or_default();
        if self.heard.len() >= KEPT_LIVES {
            self.heard.pop_front();
        }
        let (count, running_ms) =
            (earlier.count.max(letter.count), earlier.running_ms.max(letter.running_ms));
        self.heard.push_back((letter.from, Heard { count, running_ms, ..earlier }));
        earlier.count.saturating_sub(letter.count) <= 1
    }
}

impl PeerLinks {
    /// Puts the counts in a message that is about to leave.
    pub(crate) fn fill_counts(&self, to: NodeId, letter: &mut PeerMessage, cx: &Context) {
        if cx.topology.format() >= 23 {
            letter.running_ms = Some(cx.running_time().as_millis() as u64);
        }
        let Some(Count { own, heard, .. }) = self.counts.0.get(&to) else {
            return;
        };
        let echo = heard.iter().rfind(|&&(incarnation, _)| Some(incarnation) == letter.to);
        (letter.count, letter.echo) = (*own, echo.map_or(0, |(_, it)| it.count));
    }

    /// For how long it has heard each of a peer's last incarnations run, except the present one. If this node has been
    /// frozen since one last answered, a recovery may have let that peer go on without it, for any length of time.
    pub(crate) fn earlier_incarnations_of(
        &self,
        peer: NodeId,
        cx: &Context,
    ) -> Vec<(Incarnation, u64)> {
        let heard = self.counts.0.get(&peer).into_iter().flat_map(|it| it.heard.iter().rev());
        let earlier = heard.filter(|(it, _)| Some(*it) != self.incarnation_of(peer));
        let running_ms = |heard: Heard| match cx.was_frozen_since(heard.alive_at_tick) {
            true => Some(u64::MAX),
            false => heard.running_ms,
        };
        earlier.filter_map(|&(it, heard)| Some((it, running_ms(heard)?))).take(TOLD_LIVES).collect()
    }

    /// Takes in a message's counts. False if the peer has sent much later ones, so that it is either
    /// long delayed or from a process that has gone back in time.
    pub(crate) fn check_counts(
        &mut self,
        from: NodeId,
        letter: &PeerMessage,
        cx: &mut Context,
    ) -> bool {
        let count = self.counts.0.entry(from).or_default();
        let is_echoed = letter.to == Some(self.incarnation) && letter.echo == count.own;
        if let Some(running_ms) = letter.running_ms.filter(|_| is_echoed) {
            count.pace.note_answer(letter.from, running_ms, count.rose_at);
        }
        let asked_at_tick = if is_echoed { count.rose_at_tick } else { 0 };
        if is_echoed && cx.ticks >= count.rose_at_tick + RISE_TICKS {
            (count.own, count.rose_at_tick, count.rose_at) = (count.own + 1, cx.ticks, cx.time());
        }
        let is_current = count.hear(letter);
        if let Some((_, heard)) = count.heard.back_mut().filter(|(it, _)| *it == letter.from) {
            heard.alive_at_tick = heard.alive_at_tick.max(asked_at_tick);
        }
        if !is_current {
            self.send(from, Message::Introduce, cx);
        }
        is_current
    }

    /// Whether `letter` echoes a count that this replica does not remember sending, or comes from its future.
    pub fn is_shown_rewound(&self, from: NodeId, letter: &PeerMessage, cx: &Context) -> bool {
        let count = self.counts.0.get(&from);
        let is_outrun = |(count, running_ms): (&Count, u64)| {
            count.pace.is_outrun(letter.from, running_ms, cx.time())
        };
        letter.to == Some(self.incarnation) && letter.echo > count.map_or(0, |it| it.own)
            || count.zip(letter.running_ms).is_some_and(is_outrun)
    }
}

impl Replica {
    /// Returns like a replica on an old disk. A leader may also have written entries in place of those that it has
    /// forgotten, with the same term and index. Raft would keep them, so it drops all of its own that have not
    /// committed. If it cannot tell those from its predecessors', it is copied anew.
    pub fn handle_rewind(&mut self, cx: &mut Context) {
        self.links.counts.0.values_mut().for_each(|count| count.pace = PeerPace::default());
        let (end, committed) = (self.log.end(), self.log.committed());
        if self.log.peers(cx).is_empty() {
            return;
        } else if end.term == self.history.last_led_term() && end.index > committed {
            let is_dropped = self.log.applied.term == end.term && self.drop_uncommitted(cx);
            if !is_dropped {
                self.halt(Halt::Diverged { index: committed + 1 }, cx);
            }
        }
        // The random generator has gone back too.
        self.begin_incarnation(Incarnation(cx.rng.random::<u64>() ^ cx.wall_ns()), cx);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn letters_are_not_dropped_because_the_pages_of_a_copy_have_overtaken_them() {
        let letter = |count, message| PeerMessage {
            from: Incarnation(1),
            to: None,
            count,
            echo: 0,
            running_ms: None,
            message,
        };
        let mut count = Count::default();
        assert!(count.hear(&letter(9, Message::Copied { id: 0, page: None })));
        assert!(count.hear(&letter(5, Message::Wake)));
        assert!(!count.hear(&letter(3, Message::Wake)));
    }
}
