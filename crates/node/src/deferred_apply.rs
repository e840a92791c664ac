//! Applying a follower's entries later, and on another thread.
//!
//! Nobody waits for a follower to apply an entry, yet that is two thirds of all applying. So the shard's state
//! and its index are lent to a queue of entries, which [`ApplyJob`]s work through. Whoever uses either of them first
//! finishes the queue. To every rule an entry is therefore applied as soon as it is queued, and it makes no difference
//! when a job runs, or whether it does.

use std::collections::VecDeque;
use std::ops::{Deref, Range};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tagline_log::recovery::Recovery;
use tagline_log::shard::{
    Clock, Disks, Effect, Members, Proposal, ShardState, Stored, TermHistory,
};
use tagline_log::{Answer, Append, Command, PublishItem, Refusal, SliceMeta, Stamp, Tick};
use tagline_store::{EntryIndexer, Lendable, ShardIndex};

/// What an entry counts for besides its data.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// A shard's state, with copies of the parts that no command changes. Those can be read while the rest is lent.
pub(crate) struct ReplicaState {
    pub members: ReadOnly<Members>,
    pub disks: ReadOnly<Disks>,
    pub lineage: ReadOnly<TermHistory>,
    pub recoveries: ReadOnly<Vec<Recovery>>,
    /// Only its logged time is kept up to date, which is the same in every format.
    queued_clock: Clock,
    whole: Lendable<Box<ShardState>>,
    backlog: Arc<Backlog>,
    /// How much has been queued since the last job was made.
    unoffered_bytes: usize,
}

/// A copy, which must not be changed in place of its original.
pub(crate) struct ReadOnly<T>(T);

/// Work that spares the node's thread. It may be run on any thread at any time, or be dropped.
pub struct ApplyJob(Arc<Backlog>);

#[derive(Default)]
struct Backlog {
    queue: Mutex<Queue>,
    /// Locked for as long as entries are being applied.
    loans: Mutex<Loans>,
}

#[derive(Default)]
struct Queue {
    entries: VecDeque<QueuedEntry>,
    bytes: usize,
}

struct QueuedEntry {
    /// Its payloads are ranges of `data`.
    proposal: Proposal<Range<usize>>,
    data: Bytes,
    indexer: EntryIndexer,
}

/// Both are here while any entry is queued.
#[derive(Default)]
struct Loans {
    state: Option<Box<ShardState>>,
    index: Option<ShardIndex>,
}

impl ReplicaState {
    pub fn new(state: ShardState) -> Self {
        Self {
            members: ReadOnly(state.members.clone()),
            disks: ReadOnly(state.disks.clone()),
            lineage: ReadOnly(state.lineage.clone()),
            recoveries: ReadOnly(state.recoveries.clone()),
            queued_clock: state.clock.clone(),
            whole: Lendable::new(state.into()),
            backlog: Arc::default(),
            unoffered_bytes: 0,
        }
    }

    /// Changes the state in any way.
    pub fn edit<T>(&mut self, change: impl FnOnce(&mut ShardState) -> T) -> T {
        let (result, state) = (change(&mut self.whole), &self.whole);
        self.members.0.clone_from(&state.members);
        self.disks.0.clone_from(&state.disks);
        self.lineage.0.clone_from(&state.lineage);
        self.recoveries.0.clone_from(&state.recoveries);
        self.queued_clock.clone_from(&state.clock);
        result
    }

    /// As [`ShardState::apply`].
    pub fn apply<'a>(
        &mut self,
        proposal: Proposal<&'a [u8]>,
        take: impl FnMut(Stamp, &[Stored<'a>]),
    ) -> (Vec<Result<Answer, Refusal>>, Vec<Effect>) {
        let result = self.whole.apply(proposal, take);
        self.queued_clock.clone_from(&self.whole.clock);
        result
    }

    pub fn logged_ms(&self) -> u64 {
        self.queued_clock.logged_ms()
    }

    /// Whether a proposal can have no effects but slices and the trims that it names, and the queue has room.
    pub fn can_defer(&self, proposal: &Proposal<&[u8]>, max_bytes: usize) -> bool {
        // A backup can lapse at any entry, and none begins while the state is lent.
        proposal.commands.iter().all(is_deferrable)
            && (self.whole.is_lent() || self.whole.backups.is_empty())
            && lock(&self.backlog.queue).bytes < max_bytes
    }

    /// Queues a proposal that was decoded from `data`. Gives a job for every `job_bytes`.
    pub fn defer(
        &mut self,
        Proposal { floor, ceiling, clock, commands }: Proposal<&[u8]>,
        data: &Bytes,
        (indexer, index): (EntryIndexer, &mut Lendable<ShardIndex>),
        job_bytes: usize,
    ) -> Option<ApplyJob> {
        self.lend(index);
        self.queued_clock.advance(clock, tagline_log::format::FORMAT);
        let commands = map_payloads(commands, |payload| range_of(payload, data));
        let proposal = Proposal { floor, ceiling, clock, commands };
        let entry = QueuedEntry { proposal, data: data.clone(), indexer };
        self.unoffered_bytes += entry.weight();
        let mut queue = lock(&self.backlog.queue);
        queue.bytes += entry.weight();
        queue.entries.push_back(entry);
        (self.unoffered_bytes.min(queue.bytes) >= job_bytes).then(|| {
            self.unoffered_bytes = 0;
            ApplyJob(Arc::clone(&self.backlog))
        })
    }

    fn lend(&mut self, index: &mut Lendable<ShardIndex>) {
        if !self.whole.is_lent() {
            let backlog = Arc::clone(&self.backlog);
            let recall = move || backlog.finish().state.take().expect("it was lent");
            lock(&self.backlog.loans).state = self.whole.lend(recall);
        }
        if !index.is_lent() {
            let backlog = Arc::clone(&self.backlog);
            let recall = move || backlog.finish().index.take().expect("it was lent");
            lock(&self.backlog.loans).index = index.lend(recall);
        }
    }
}

impl Deref for ReplicaState {
    type Target = ShardState;

    #[inline]
    fn deref(&self) -> &ShardState {
        &self.whole
    }
}

impl<T> Deref for ReadOnly<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl ApplyJob {
    /// Applies the entries that are queued for one shard, unless another thread is doing that.
    pub fn run(self) {
        if let Ok(mut loans) = self.0.loans.try_lock() {
            self.0.apply_all(&mut loans);
        }
    }
}

impl Backlog {
    fn finish(&self) -> MutexGuard<'_, Loans> {
        let mut loans = lock(&self.loans);
        self.apply_all(&mut loans);
        loans
    }

    fn apply_all(&self, loans: &mut Loans) {
        let Loans { state: Some(state), index: Some(index) } = loans else { return };
        while let Some(QueuedEntry { proposal, data, mut indexer }) = self.next_entry() {
            let Proposal { floor, ceiling, clock, commands } = proposal;
            let commands = map_payloads(commands, |range| &data[range]);
            let (_, effects) = state
                .apply(Proposal { floor, ceiling, clock, commands }, |_, slices| {
                    indexer.index(index, slices[0].tag, locate(slices, &data))
                });
            for effect in effects {
                let Effect::Trimmed(tag, through) = effect else {
                    unreachable!("a deferred command has no other effect")
                };
                index.trim(tag, through);
            }
        }
    }

    fn next_entry(&self) -> Option<QueuedEntry> {
        let mut queue = lock(&self.queue);
        queue.entries.pop_front().inspect(|entry| queue.bytes -= entry.weight())
    }
}

impl QueuedEntry {
    fn weight(&self) -> usize {
        self.data.len() + ENTRY_OVERHEAD_BYTES
    }
}

/// A state that a panic has left half applied must never be used.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread that applies entries has died")
}

/// Where slices lie in the data of their entry.
pub(crate) fn locate(
    slices: &[Stored],
    entry: &[u8],
) -> impl Iterator<Item = (Range<usize>, SliceMeta)> {
    slices.iter().map(|slice| (range_of(slice.data, entry), slice.mark))
}

#[inline]
fn range_of(part: &[u8], whole: &[u8]) -> Range<usize> {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    start..start + part.len()
}

fn is_deferrable<B>(command: &Command<B>) -> bool {
    matches!(
        command,
        Command::Append(_)
            | Command::Publish(_)
            | Command::Tick(_)
            | Command::Hold(_)
            | Command::Trim(_)
            | Command::Expire { .. }
            | Command::Advance(_)
    )
}

fn map_payloads<A, B>(commands: Vec<Command<A>>, map: impl Fn(A) -> B) -> Vec<Command<B>> {
    let map_item = |item| {
        let PublishItem {
            tag,
            count,
            time_ms,
            parts,
            is_repeat,
            data,
            is_input,
            opening,
            plausible_ms,
        } = item;
        let data = map(data);
        PublishItem { tag, count, time_ms, parts, is_repeat, data, is_input, opening, plausible_ms }
    };
    let map_command = |command| match command {
        Command::Append(Append {
            writer,
            instance,
            token,
            first,
            after,
            reserved,
            run,
            is_bound,
        }) => {
            let run = map(run);
            Command::Append(Append {
                writer,
                instance,
                token,
                first,
                after,
                reserved,
                run,
                is_bound,
            })
        }
        Command::Publish(items) => Command::Publish(items.into_iter().map(map_item).collect()),
        Command::Tick(Tick { space, after, time_ms, data, inputs, input_spaces }) => {
            Command::Tick(Tick { space, after, time_ms, data: map(data), inputs, input_spaces })
        }
        Command::Hold(holds) => Command::Hold(holds),
        Command::Trim(trims) => Command::Trim(trims),
        Command::Expire { version, trims } => Command::Expire { version, trims },
        Command::Advance(stamp) => Command::Advance(stamp),
        _ => unreachable!("no other command is deferred"),
    };
    commands.into_iter().map(map_command).collect()
}
