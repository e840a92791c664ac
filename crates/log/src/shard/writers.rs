//! Fencing. A run is taken only from a writer's current instance and only with its next number,
//! so zombies, gaps in a pipeline and retries are all one check. This state outlives trimming.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::moves::{MoveRecord, MoveTable};
use crate::command::RUNS_IN_FLIGHT;
use crate::validation::MAX_COUNT;
use crate::{
    Append, ColdStart, Counters, Fence, Position, Refusal, ShardLimit, Spaces, Stamp, WriterId,
};

/// Beyond this many writers, the idler half of those without a claim is forgotten.
const MAX_WRITERS: usize = 50_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Writers {
    writers: FxHashMap<WriterId, Writer>,
    /// The highest instance of any forgotten writer. Unknown writers count on from here, so that
    /// a forgotten one's zombie cannot pass for its successor.
    forgotten_instance: u64,
    pub stays: MoveTable<WriterId>,
    retired: Spaces,
    last_cold_start: Option<LastColdStart>,
}

/// The first fence after a cold start names it, from its own stamp and its random token.
#[derive(Default, Serialize, Deserialize)]
struct LastColdStart {
    name: Option<ColdStart>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Writer {
    claim: u64,
    token: u64,
    fence: Fence,
    next_number: u64,
    /// The last record of this or any earlier instance.
    last: Option<Position>,
    /// The first number and first stamp of each of the latest runs, to answer their retries.
    recent: VecDeque<(u64, Stamp)>,
    /// Whether there has been a cold start since its fence.
    is_interrupted: bool,
}

impl Writer {
    pub fn is_sound(&self) -> bool {
        self.fence.instance.max(self.next_number) < MAX_COUNT && self.recent.is_empty()
    }
}

impl super::ShardState {
    /// Whether a later instance of its writer has been fenced, so that no entry can save this run any more.
    pub fn is_from_zombie<B>(&self, run: &Append<B>) -> bool {
        self.writers.writers.get(&run.writer).is_some_and(|it| it.fence.instance > run.instance)
    }
}

impl Writers {
    pub fn has(&self, id: WriterId) -> bool {
        self.writers.contains_key(&id)
    }

    pub fn has_saved(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|writer| writer.last.is_some())
    }

    pub fn is_retired(&self, id: WriterId) -> bool {
        self.retired.contains(id.space())
    }

    /// Their zombies stay refused: none is known any more, and none can be fenced.
    pub fn retire(&mut self, spaces: &Spaces) -> Result<(), Refusal> {
        let retired = self.retired.union(spaces);
        if retired.ranges().len() > MAX_WRITERS {
            return Err(Refusal::NoRoom(ShardLimit::Retirements));
        }
        self.retired = retired;
        self.writers.retain(|id, _| !spaces.contains(id.space()));
        self.stays.forget(|id| spaces.contains(id.space()));
        Ok(())
    }

    pub fn fence(
        &mut self,
        id: WriterId,
        claim: u64,
        token: u64,
        position: Position,
        counters: &mut Counters,
    ) -> Result<Fence, Refusal> {
        if self.is_retired(id) {
            return Err(Refusal::Replaced);
        }
        self.stays.get(id).map_or(Ok(()), MoveRecord::check)?;
        if self.writers.len() >= MAX_WRITERS {
            self.forget_idle();
        }
        let (instance, last) = match self.writers.get(&id) {
            Some(old) if claim < old.claim => {
                counters.zombies_refused += 1;
                return Err(Refusal::StaleClaim(old.claim));
            }
            Some(old) if (claim, token) == (old.claim, old.token) => return Ok(old.fence),
            Some(old) => (old.fence.instance + 1, old.last),
            None => (self.forgotten_instance + 1, None),
        };
        counters.fences += 1;
        let previous = self.writers.get(&id).map(|old| old.fence.position);
        let own = ColdStart { stamp: position.stamp, token };
        let name = |it: &mut LastColdStart| *it.name.get_or_insert(own);
        let cold_start = self.last_cold_start.as_mut().map(name);
        let fence = Fence { instance, position, last, previous, cold_start };
        let recent = VecDeque::new();
        let (next_number, is_interrupted) = (1, false);
        let writer = Writer { claim, token, fence, next_number, last, recent, is_interrupted };
        self.writers.insert(id, writer);
        Ok(fence)
    }

    /// The writers of space 0 use the shard's Raft term for their claim, and a new log begins in term 1.
    pub fn restart_terms(&mut self) {
        let by_term = self.writers.iter_mut().filter(|(id, _)| id.space() == 0);
        by_term.for_each(|(_, writer)| writer.claim = writer.claim.min(1));
    }

    /// Takes no new [bound](Append::is_bound) run from any instance that there is now.
    pub fn interrupt_all(&mut self) {
        self.last_cold_start = Some(LastColdStart::default());
        self.writers.values_mut().for_each(|writer| writer.is_interrupted = true);
    }

    /// Whether a run may be saved. If it was saved before, gives the stamp that it got.
    pub fn check<B>(
        &self,
        run: &Append<B>,
        counters: &mut Counters,
    ) -> Result<Option<Stamp>, Refusal> {
        let is_here = self.stays.get(run.writer).map_or(Ok(()), MoveRecord::check);
        let is_current = |it: &&Writer| (it.fence.instance, it.token) == (run.instance, run.token);
        let Some(writer) = self.writers.get(&run.writer).filter(is_current) else {
            is_here?;
            counters.zombies_refused += 1;
            return Err(Refusal::Replaced);
        };
        if run.first == writer.next_number && !(run.is_bound && writer.is_interrupted) {
            return is_here.map(|()| None);
        }
        // A run that was saved before a move is answered here, so the next home never sees it.
        let repeated = writer.recent.iter().find(|&&(first, _)| first == run.first);
        let &(_, stamp) = repeated.ok_or(Refusal::OutOfOrder)?;
        counters.repeats += 1;
        Ok(Some(stamp))
    }

    /// Notes that a checked run was saved with these stamps.
    pub fn record(&mut self, id: WriterId, first: Stamp, last: Position) {
        let writer = self.writers.get_mut(&id).expect("the run was checked");
        if writer.recent.len() == RUNS_IN_FLIGHT {
            writer.recent.pop_front();
        }
        writer.recent.push_back((writer.next_number, first));
        writer.next_number += last.stamp.0 - first.0 + 1;
        writer.last = Some(last);
    }

    /// A writer that was never fenced here goes as one whose next instance is above any forgotten.
    pub fn pack(&self, id: WriterId, position: Position) -> Writer {
        let recent = VecDeque::new();
        let Some(writer) = self.writers.get(&id) else {
            let fence = Fence {
                instance: self.forgotten_instance,
                position,
                last: None,
                previous: None,
                cold_start: None,
            };
            return Writer {
                claim: 0,
                token: position.stamp.0,
                fence,
                next_number: 0,
                last: None,
                recent,
                is_interrupted: false,
            };
        };
        Writer { recent, ..*writer }
    }

    /// It replaces an instance that was fenced here before it arrived, but not that one's claim.
    pub fn unpack(&mut self, id: WriterId, writer: Writer) {
        let claim = self.writers.get(&id).map_or(0, |early| early.claim).max(writer.claim);
        self.writers.insert(id, Writer { claim, ..writer });
    }

    /// A writer with a claim is kept until it is retired: its successor relies on [`Fence::last`].
    fn forget_idle(&mut self) {
        let unclaimed = self.writers.iter().filter(|(_, writer)| writer.claim == 0);
        let activity = |writer: &Writer| writer.last.max(Some(writer.fence.position));
        let mut idle: Vec<_> = unclaimed.map(|(&id, writer)| (activity(writer), id)).collect();
        idle.sort_unstable();
        for (_, id) in &idle[..idle.len().saturating_sub(MAX_WRITERS / 2)] {
            let forgotten = self.writers.remove(id).expect("just listed");
            self.forgotten_instance = self.forgotten_instance.max(forgotten.fence.instance);
        }
    }
}
