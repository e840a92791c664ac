//! The names whose home is this shard: who holds each, and what became of its last transaction.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::{OWNERS_PER_SHARD, SETTLER_PATIENCE_MS};
use crate::shard::Clock;
use crate::transaction::{
    HomeStep, MAX_EPOCH, MAX_OPEN_PER_OWNER, NameState, Overdue, OverdueReason, Phase, Producer,
    Standing, Transaction, TransactionId, TransactionRefusal,
};
use crate::{Refusal, ShardId};

/// Above this [weight], some idle names are forgotten. It is about 100,000 of the usual length.
pub(super) const MAX_IDLE_BYTES: usize = 16 << 20;

/// No name is in both maps.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Names {
    /// Those with an unfinished transaction. None of them is ever forgotten.
    busy: BTreeMap<String, Entry>,
    idle: BTreeMap<String, Entry>,
    /// The weight of all that are idle.
    idle_bytes: usize,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Entry {
    state: NameState,
    /// The fresh source and the renewed holder of the last registration, by which its repeats are known.
    registration: (u64, Option<Producer>),
    /// The uptime of its last step.
    used_ms: u64,
}

/// About what an idle name takes in a checkpoint.
fn weight(name: &str) -> usize {
    name.len() + 80
}

impl Names {
    pub fn get(&self, name: &str) -> Option<&NameState> {
        self.busy.get(name).or_else(|| self.idle.get(name)).map(|entry| &entry.state)
    }

    /// The first so many names after this one.
    pub fn page(&self, after: &str, only_unfinished: bool, len: usize) -> Vec<(String, NameState)> {
        let rest = (Bound::Excluded(after), Bound::Unbounded);
        let idle = self.idle.range::<str, _>(rest).take(if only_unfinished { 0 } else { len });
        let names = BTreeMap::from_iter(self.busy.range::<str, _>(rest).take(len).chain(idle));
        names
            .into_iter()
            .take(len)
            .map(|(name, entry)| (name.clone(), entry.state.clone()))
            .collect()
    }

    pub fn unfinished(&self) -> usize {
        self.busy.len()
    }

    pub fn is_committing(&self) -> bool {
        self.busy
            .values()
            .filter_map(|it| it.state.unfinished())
            .any(|it| it.phase == Phase::Committing)
    }

    pub fn step(
        &mut self,
        name: &str,
        step: HomeStep,
        clock: &Clock,
        format: u32,
    ) -> Result<(), Refusal> {
        let now_ms = clock.uptime_ms();
        let mut entry = self.take(name);
        let outcome = self.apply(&mut entry, step, clock, format);
        if let Some(entry) = entry {
            let used_ms = if outcome.is_ok() { now_ms } else { entry.used_ms };
            self.put(name.into(), Entry { used_ms, ..entry });
        }
        outcome
    }

    fn apply(
        &self,
        entry: &mut Option<Entry>,
        step: HomeStep,
        clock: &Clock,
        format: u32,
    ) -> Result<(), Refusal> {
        let now_ms = clock.uptime_ms();
        if let HomeStep::Register { owner, .. }
        | HomeStep::Open { owner, .. }
        | HomeStep::Decide { owner, .. } = step
            && entry.as_ref().is_some_and(|it| it.state.owner != owner)
        {
            return Err(Refusal::Forbidden);
        }
        match (step, entry) {
            (HomeStep::Register { fresh_source, timeout_ms, renews, .. }, Some(entry)) => {
                entry.register((fresh_source, renews), timeout_ms, now_ms)?;
            }
            // A holder whose name was forgotten has nothing unfinished, so it may begin again.
            (HomeStep::Register { owner, fresh_source, timeout_ms, renews }, unknown @ None) => {
                let (holder, standing) =
                    (Producer { source: fresh_source, epoch: 0 }, Standing::Current);
                let state = NameState {
                    owner,
                    holder,
                    standing,
                    timeout_ms,
                    last: None,
                    last_aborted: None,
                };
                *unknown =
                    Some(Entry { state, registration: (fresh_source, renews), used_ms: now_ms });
            }
            (HomeStep::Open { .. }, None) => return Err(TransactionRefusal::UnknownName.into()),
            (HomeStep::Open { id, shards, .. }, Some(Entry { state, .. })) => {
                self.open(state, id, shards, clock)?;
            }
            (HomeStep::Decide { id, commits, .. }, Some(Entry { state, .. })) => {
                let phase = if commits { Phase::Committing } else { Phase::Aborting };
                let is_decided = state.transaction(id).is_some() && decide(state, phase, now_ms);
                if is_decided && !commits && format >= 23 {
                    state.last_aborted = Some(id.number);
                }
            }
            (HomeStep::Revoke { id, only_if_overdue }, Some(Entry { state, .. })) => {
                if state
                    .transaction(id)
                    .is_some_and(|it| !only_if_overdue || it.deadline_ms <= now_ms)
                {
                    revoke(state, now_ms);
                } else if state.may_open(id) && state.unfinished().is_none() {
                    // Its slots have come before it. They are about to be dropped, so it must never open.
                    // The holder was never told that it had, and may only have waited for this shard.
                    state.last = Some(Transaction {
                        id,
                        phase: Phase::Aborted,
                        opened_ms: clock.logged_ms(),
                        deadline_ms: now_ms,
                        shards: Vec::new(),
                        may_be_torn: false,
                    });
                }
            }
            (HomeStep::Finish(id), Some(Entry { state, .. })) => {
                if let Some(last) = state.last.as_mut().filter(|it| it.id == id) {
                    last.phase = match last.phase {
                        Phase::Committing => Phase::Committed,
                        Phase::Aborting => Phase::Aborted,
                        _ => return Ok(()),
                    };
                    last.shards = Vec::new();
                }
            }
            (HomeStep::Transfer((from, to)), Some(Entry { state, .. })) => {
                if state.owner == from {
                    state.owner = to;
                }
            }
            (_, None) => {}
        }
        Ok(())
    }

    fn open(
        &self,
        state: &mut NameState,
        id: TransactionId,
        mut shards: Vec<ShardId>,
        clock: &Clock,
    ) -> Result<(), Refusal> {
        if id.producer != state.holder || state.standing != Standing::Current {
            return Err(Refusal::Replaced);
        }
        let (opened_ms, deadline_ms) = match state.unfinished() {
            Some(open) if (open.id, open.phase) == (id, Phase::Open) => {
                shards.extend(&open.shards);
                (open.opened_ms, open.deadline_ms)
            }
            _ if id != state.next_id() => return Err(TransactionRefusal::NotOpen.into()),
            Some(_) => return Err(TransactionRefusal::Unfinished.into()),
            None if !self.has_room(state.owner) => {
                return Err(TransactionRefusal::TooManyOpen.into());
            }
            None => (clock.logged_ms(), clock.uptime_ms().saturating_add(state.timeout_ms.into())),
        };
        shards.sort_unstable();
        shards.dedup();
        state.last = Some(Transaction {
            id,
            phase: Phase::Open,
            opened_ms,
            deadline_ms,
            shards,
            may_be_torn: false,
        });
        Ok(())
    }

    fn has_room(&self, owner: u64) -> bool {
        let own = || self.busy.values().filter(|it| it.state.owner == owner).count();
        self.busy.len() < MAX_OPEN_PER_OWNER
            || self.busy.len() < OWNERS_PER_SHARD * MAX_OPEN_PER_OWNER && own() < MAX_OPEN_PER_OWNER
    }

    fn take(&mut self, name: &str) -> Option<Entry> {
        let idle = self.idle.remove(name).inspect(|_| self.idle_bytes -= weight(name));
        idle.or_else(|| self.busy.remove(name))
    }

    fn put(&mut self, name: String, entry: Entry) {
        if entry.state.unfinished().is_some() {
            self.busy.insert(name, entry);
            return;
        }
        if self.idle_bytes >= MAX_IDLE_BYTES {
            self.forget_idlest();
        }
        self.idle_bytes += weight(&name);
        self.idle.insert(name, entry);
    }

    /// Frees an eighth of the room. Each owner keeps as much of its newest as any other, or all that it has.
    #[cold]
    fn forget_idlest(&mut self) {
        let mut names =
            Vec::from_iter(self.idle.iter().map(|(name, it)| (it.used_ms, it.state.owner, name)));
        names.sort_unstable();
        let mut newer_bytes = BTreeMap::new();
        for (rank, owner, name) in names.iter_mut().rev() {
            let bytes = newer_bytes.entry(*owner).or_insert(0);
            *rank = std::mem::replace(bytes, *bytes + weight(name) as u64);
        }
        names.sort_unstable();
        let mut forgotten = Vec::new();
        while self.idle_bytes > MAX_IDLE_BYTES / 8 * 7
            && let Some((.., name)) = names.pop()
        {
            self.idle_bytes -= weight(name);
            forgotten.push(name.clone());
        }
        forgotten.iter().for_each(|name| _ = self.idle.remove(name));
    }

    pub fn overdue(&self, home: ShardId, now_ms: u64) -> impl Iterator<Item = Overdue> {
        self.busy.iter().filter_map(move |(name, entry)| {
            let id = entry.state.unfinished().filter(|it| it.deadline_ms <= now_ms)?.id;
            Some(Overdue { home, name: name.clone(), id, reason: OverdueReason::Home })
        })
    }

    /// These shards may lose batches that they have acknowledged. Aborts the open transactions that
    /// have written there, and reports the committed ones.
    pub fn doubt(&mut self, lossy: &[ShardId], now_ms: u64) {
        for (name, Entry { state, .. }) in &mut self.busy {
            let is_touched = |it: &&mut Transaction| it.shards.iter().any(|it| lossy.contains(it));
            let Some(last) = state.last.as_mut().filter(is_touched) else { continue };
            if last.phase == Phase::Committing && !std::mem::replace(&mut last.may_be_torn, true) {
                tracing::warn!(name, "a recovery may lose part of a committed transaction");
            }
            revoke(state, now_ms);
        }
    }

    /// This shard may have forgotten any number of later steps. See [`Standing::Void`].
    pub fn void_all(&mut self, now_ms: u64) {
        for Entry { state, .. } in self.busy.values_mut().chain(self.idle.values_mut()) {
            revoke(state, now_ms);
            state.standing = Standing::Void;
        }
    }

    pub fn is_sound(&self) -> bool {
        self.idle_bytes == self.idle.keys().map(|name| weight(name)).sum::<usize>()
            && self.idle.keys().all(|name| !self.busy.contains_key(name))
    }
}

impl Entry {
    fn register(
        &mut self,
        (fresh_source, renews): (u64, Option<Producer>),
        timeout_ms: u32,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let state = &mut self.state;
        let is_void = state.standing == Standing::Void;
        // A holder that has not heard of its renewal asks for it again, perhaps through another node.
        let is_repeat = fresh_source == self.registration.0
            || renews.is_some() && renews == self.registration.1;
        if is_repeat && !is_void {
            return Ok(());
        } else if is_repeat || renews.is_some_and(|it| is_void || it != state.holder) {
            return Err(Refusal::Replaced);
        }
        decide(state, Phase::Aborting, now_ms);
        state.holder = match state.holder {
            Producer { epoch: MAX_EPOCH.., .. } => Producer { source: fresh_source, epoch: 0 },
            Producer { epoch, .. } if is_void => {
                Producer { source: fresh_source, epoch: epoch + 1 }
            }
            Producer { source, epoch } => Producer { source, epoch: epoch + 1 },
        };
        (state.standing, state.timeout_ms, state.last_aborted) =
            (Standing::Current, timeout_ms, None);
        self.registration = (fresh_source, renews);
        Ok(())
    }
}

/// Decides the last transaction, and says whether it was still open.
fn decide(state: &mut NameState, phase: Phase, now_ms: u64) -> bool {
    let Some(open) = state.last.as_mut().filter(|it| it.phase == Phase::Open) else { return false };
    (open.phase, open.deadline_ms) = (phase, now_ms.saturating_add(SETTLER_PATIENCE_MS));
    true
}

fn revoke(state: &mut NameState, now_ms: u64) {
    if decide(state, Phase::Aborting, now_ms) {
        state.standing = Standing::Lapsed;
    }
}
