//! Noticing that this process has gone back in time, as when a virtual machine is restored with its
//! memory. It has then forgotten votes and acknowledgements, without the restart that makes it poll.
//!
//! Each letter carries a count, and echoes the highest count that its sender has heard from the
//! receiver. A replica raises its count for a peer only after that peer has echoed it. So a restored
//! replica cannot catch up with the counts that it has forgotten, however long it runs. The peer
//! ignores its letters, and the first echo tells it what has happened.

use std::collections::BTreeMap;

use rand::RngExt;

use super::Replica;
use super::message::{Letter, Life, Message};
use crate::node::{Context, Route};
use crate::{Halt, NodeId};

/// The least time between two rises of a count.
const RISE_TICKS: u64 = 10;

#[derive(Default)]
pub(super) struct Counts(BTreeMap<NodeId, Count>);

#[derive(Clone, Copy, Default)]
struct Count {
    /// What this replica sends. It never falls, not even when a new life begins.
    own: u64,
    rose_at_tick: u64,
    /// The highest that has come from the peer's present life.
    heard: u64,
}

impl Counts {
    fn of(&self, peer: NodeId) -> Count {
        self.0.get(&peer).copied().unwrap_or_default()
    }

    pub fn note_new_life(&mut self, peer: NodeId) {
        self.0.entry(peer).or_default().heard = 0;
    }
}

impl Replica {
    /// Puts the counts in a letter that is about to leave.
    pub(super) fn fill_counts(&self, to: NodeId, letter: &mut Letter) {
        let Count { own, heard, .. } = self.counts.of(to);
        let is_for_present_life = letter.to == self.lives.get(&to).copied();
        (letter.count, letter.echo) = (own, if is_for_present_life { heard } else { 0 });
    }

    /// Takes in a letter's counts. False if the peer has sent much later ones, so that it is either
    /// long delayed or from a process that has gone back in time.
    pub(super) fn check_counts(&mut self, from: NodeId, letter: &Letter, cx: &mut Context) -> bool {
        let count = self.counts.0.entry(from).or_default();
        count.heard = count.heard.max(letter.count);
        let is_echoed = letter.to == Some(self.life) && letter.echo == count.own;
        if is_echoed && cx.ticks >= count.rose_at_tick + RISE_TICKS {
            (count.own, count.rose_at_tick) = (count.own + 1, cx.ticks);
        }
        // Bulk messages may wait for long, and carry only what has committed.
        let is_current = count.heard - letter.count <= 1 || letter.message.route() == Route::Bulk;
        if !is_current {
            self.send(from, Message::Introduce, cx);
        }
        is_current
    }

    /// Whether `letter` echoes a count that this replica does not remember sending.
    pub fn is_shown_rewound(&self, from: NodeId, letter: &Letter) -> bool {
        letter.to == Some(self.life) && letter.echo > self.counts.of(from).own
    }

    /// Returns like a replica on an old disk. A leader may also have written entries in place of those
    /// that it has forgotten, with the same term and index. Raft would keep them, so it is copied anew.
    pub fn handle_rewind(&mut self, cx: &mut Context) {
        let (end, committed) = (self.log_end(), self.raft.raft.raft_log.committed);
        if self.peers(cx).is_empty() {
            return;
        } else if end.term == self.last_led_term && end.index > committed {
            self.halt(Halt::Diverged { index: committed + 1 }, cx);
        }
        // The random generator has gone back too.
        self.begin_life(Life(cx.rng.random::<u64>() ^ cx.wall_ns()), cx);
    }
}
