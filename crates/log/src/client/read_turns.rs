//! One allowance for all that a session's reads have been sent, and that their readers have not finished with.
//!
//! Windows alone bound nothing. There may be thousands, each is overdrawn by a whole slice, and credit cannot be taken
//! back. So while half of the allowance is in use, each window shrinks to an even *share* of it, and a read whose slices
//! are larger than that gets its credit in *turns*. A larger delivery for which there is no room is refused: its
//! subscription is ended, and is made again in the read's turn.
//!
//! A turn lasts until the reader has finished what it brought. One that makes no progress is ended, so a reader that is
//! stuck keeps what it has, and holds no other up for long.

use std::collections::VecDeque;

use super::merge::{Inlet, Merge};
use super::session::Work;
use super::{ReadKey, Session};
use crate::protocol::Request;
use crate::{ShardId, Slice};

/// No share is smaller, unless the allowance is tiny. A node reads its store once for each window.
const LEAST_SHARE_BYTES: usize = 8 << 10;
/// A turn waits so long for slices that may not exist.
const CREDIT_TICKS: u64 = 10;
/// It waits so long for those that were refused, or for its reader to show progress.
const STALL_TICKS: u64 = 100;

pub(super) struct ReadTurns {
    allowance_bytes: usize,
    /// The sum of what all reads hold.
    held_bytes: usize,
    /// How many shards are read, counting each read's.
    pub inlets: usize,
    line: VecDeque<ReadKey>,
    turns: Vec<Turn>,
}

struct Turn {
    read: ReadKey,
    /// What it is expected to bring.
    bytes: usize,
    /// It waits for no delivery after this.
    deadline_tick: u64,
}

/// One read's part in the allowance.
#[derive(Default)]
pub(super) struct Holding {
    /// What has come, and has not been taken.
    queued_bytes: usize,
    /// The part of that which a take is removing. It may drop some, such as the ticks of a shard that a tag has left.
    pub dequeued_bytes: usize,
    /// The last batch. Its reader has finished with it when it comes for the next.
    lent_bytes: usize,
    /// How much of those two must be finished before its turn is over.
    turn_bytes: usize,
    progress_tick: u64,
    place: Place,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    #[default]
    None,
    InLine,
    InTurn,
}

/// Whether a shard may send a read more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Admission {
    #[default]
    Open,
    /// Its credit waits for a turn.
    Withheld,
    /// A delivery of so many bytes was refused, and it has no subscription until its turn.
    Refused(usize),
    /// A turn has given it credit, and nothing has come since.
    Credited,
    /// The same after a refusal. Its next delivery is taken however late it comes, so a slow link still makes progress.
    Recalled,
}

impl Default for ReadTurns {
    fn default() -> Self {
        let (line, turns) = Default::default();
        Self { allowance_bytes: usize::MAX, held_bytes: 0, inlets: 0, line, turns }
    }
}

impl ReadTurns {
    fn share_bytes(&self) -> usize {
        let least = LEAST_SHARE_BYTES.min(self.allowance_bytes / 8).max(1);
        (self.allowance_bytes / 2 / self.inlets.max(1)).max(least)
    }

    /// The most that a window may have now.
    pub fn window_limit(&self) -> usize {
        let is_short = self.held_bytes > self.allowance_bytes / 2 || !self.line.is_empty();
        if is_short { self.share_bytes() } else { usize::MAX }
    }

    /// Whether some read waits, and so time matters.
    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// Notes that a reader has come for more, and whether it has been given a batch.
    pub fn note_take(&mut self, holding: &mut Holding, tick: u64, has_batch: bool) {
        let bytes = std::mem::take(&mut holding.dequeued_bytes);
        let lent_bytes = if has_batch { bytes } else { 0 };
        let finished = std::mem::replace(&mut holding.lent_bytes, lent_bytes) + bytes - lent_bytes;
        self.held_bytes -= finished;
        holding.turn_bytes = holding.turn_bytes.saturating_sub(finished);
        (holding.queued_bytes, holding.progress_tick) = (holding.queued_bytes - bytes, tick);
    }

    /// Notes slices that a read has been sent, and has kept.
    pub fn note_queued(&mut self, merge: &mut Merge, shard: ShardId, tick: u64, bytes: usize) {
        let holding = &mut merge.holding;
        self.held_bytes += bytes;
        holding.queued_bytes += bytes;
        let inlet = merge.inlets.get_mut(&shard).expect("deliveries come to inlets");
        if bytes > 0 && matches!(inlet.admission, Admission::Credited | Admission::Recalled) {
            inlet.admission = Admission::Open;
            holding.turn_bytes = holding.queued_bytes + holding.lent_bytes;
            holding.progress_tick = tick;
        }
    }

    pub fn note_closed(&mut self, merge: &Merge) {
        self.held_bytes -= merge.holding.queued_bytes + merge.holding.lent_bytes;
        self.inlets -= merge.inlets.len();
    }

    /// Whether a delivery of so many bytes may be kept.
    pub fn has_room(&self, merge: &Merge, shard: ShardId, bytes: usize) -> bool {
        let is_exempt = |inlet: &Inlet| {
            inlet.admission == Admission::Recalled
                || inlet.queue.iter().map(Slice::weight).sum::<usize>() + bytes
                    <= 2 * self.share_bytes()
        };
        self.held_bytes + bytes <= self.allowance_bytes
            || bytes == 0
            || merge.holding.place == Place::InTurn
            || is_exempt(&merge.inlets[&shard])
    }

    /// Puts a read in line, if it needs a turn. One that has something to take is left until its reader comes for that.
    pub fn line_up(&mut self, read: ReadKey, merge: &mut Merge) {
        if merge.holding.place == Place::None
            && merge.inlets.values().any(needs_turn)
            && !merge.is_readable()
        {
            merge.holding.place = Place::InLine;
            self.line.push_back(read);
        }
    }
}

/// A shard whose slices wait for another's is sent no more until they have been taken.
fn needs_turn(inlet: &Inlet) -> bool {
    matches!(inlet.admission, Admission::Withheld | Admission::Refused(_)) && inlet.queue.is_empty()
}

impl Turn {
    fn is_over(&self, merge: &Merge, tick: u64) -> bool {
        let is_awaited =
            |it: &Inlet| matches!(it.admission, Admission::Credited | Admission::Recalled);
        let Holding { lent_bytes, turn_bytes, progress_tick, .. } = merge.holding;
        let is_at_work = turn_bytes > 0 && (lent_bytes > 0 || merge.is_readable());
        !(tick < self.deadline_tick && merge.inlets.values().any(is_awaited)
            || is_at_work && tick < progress_tick + STALL_TICKS)
    }
}

impl Session {
    /// Has all reads together hold about this much that their readers have not finished with. A reader has finished with
    /// a batch when it calls [`Session::take`] again.
    pub fn limit_unread_bytes(&mut self, bytes: usize) {
        self.read_turns.allowance_bytes = bytes;
    }

    /// What they hold.
    pub fn unread_bytes(&self) -> usize {
        self.read_turns.held_bytes
    }

    /// Notes that a reader is still working through its last batch, so that it is not taken to be stuck.
    #[inline]
    pub fn note_progress(&mut self, read: ReadKey) {
        if self.read_turns.has_line()
            && let Some(merge) = self.reads.get_mut(&read)
        {
            merge.holding.progress_tick = self.ticks;
        }
    }

    /// Gives back a read's credit, as far as that needs no turn.
    pub(super) fn give_credit(&mut self, read: ReadKey) {
        let merge = self.reads.get_mut(&read).expect("it has just been taken from");
        let (most, mut is_waiting) = (self.read_turns.window_limit().saturating_mul(2), false);
        for inlet in merge.inlets.values_mut() {
            match (inlet.admission, inlet.subscription) {
                (Admission::Withheld | Admission::Refused(_), _) => is_waiting = true,
                (_, None) => {}
                _ if inlet.window.owed_bytes() > most => {
                    (inlet.admission, is_waiting) = (Admission::Withheld, true);
                }
                (_, Some((node, id))) => {
                    let credit = inlet.window.take_credit();
                    credit.inspect(|&bytes| self.router.send(node, Request::Credit(id, bytes)));
                }
            }
        }
        if is_waiting {
            self.read_turns.line_up(read, merge);
        }
    }

    /// Drops a delivery whole. That leaves the read as a broken connection would.
    pub(super) fn refuse_delivery(&mut self, read: ReadKey, shard: ShardId, bytes: usize) {
        let merge = self.reads.get_mut(&read).expect("a closed read has no subscriptions");
        let inlet = merge.inlets.get_mut(&shard).expect("deliveries come to inlets");
        let (node, id) = inlet.subscription.take().expect("it came on that");
        inlet.admission = Admission::Refused(bytes);
        self.read_turns.line_up(read, merge);
        self.finish(id);
        self.router.send(node, Request::Unsubscribe(id));
    }

    /// Ends the turns that are over, and begins as many as fit in half of the allowance, or else one.
    pub(super) fn take_turns(&mut self) {
        if self.read_turns.turns.is_empty() && self.read_turns.line.is_empty() {
            return;
        }
        for turn in std::mem::take(&mut self.read_turns.turns) {
            match self.reads.get_mut(&turn.read) {
                None => {}
                Some(merge) if turn.is_over(merge, self.ticks) => {
                    (merge.holding.place, merge.holding.turn_bytes) = (Place::None, 0);
                    let unused =
                        merge.inlets.values_mut().filter(|it| it.admission == Admission::Credited);
                    unused.for_each(|it| it.admission = Admission::Open);
                    self.read_turns.line_up(turn.read, merge);
                }
                Some(_) => self.read_turns.turns.push(turn),
            }
        }
        let mut bytes: usize = self.read_turns.turns.iter().map(|it| it.bytes).sum();
        while bytes <= self.read_turns.allowance_bytes / 2
            && let Some(read) = self.read_turns.line.pop_front()
        {
            bytes += self.begin_turn(read);
        }
    }

    /// Gives how much it is expected to bring.
    fn begin_turn(&mut self, read: ReadKey) -> usize {
        let Some(merge) = self.reads.get_mut(&read) else { return 0 };
        let (mut bytes, mut ticks) = (0, CREDIT_TICKS);
        for (&shard, inlet) in merge.inlets.iter_mut().filter(|it| needs_turn(it.1)) {
            if let Admission::Refused(refused_bytes) = inlet.admission {
                self.ready.push(Work::Read(read, shard));
                (inlet.admission, bytes, ticks) =
                    (Admission::Recalled, bytes + refused_bytes, STALL_TICKS);
                continue;
            }
            inlet.admission = Admission::Credited;
            if let (Some((node, id)), Some(credit)) =
                (inlet.subscription, inlet.window.take_credit())
            {
                self.router.send(node, Request::Credit(id, credit));
                bytes += credit as usize;
            }
        }
        merge.holding.place = Place::InTurn;
        self.read_turns.turns.push(Turn { read, bytes, deadline_tick: self.ticks + ticks });
        bytes
    }
}

#[cfg(test)]
mod tests;
