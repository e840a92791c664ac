//! A leader gathers operations into proposals, answers them, and promises frontiers.
//!
//! Only a few proposals are in flight, so under load they grow instead of multiplying. A query
//! rides with a proposal and is answered after it, which proves that the answer is not stale.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tagline_log::backup::BackupStep;
use tagline_log::phases::Phase;
use tagline_log::shard::{Proposal, ShardState};
use tagline_log::transaction::{MAX_NAME_BYTES, SlotStep};
use tagline_log::{
    Answer, Command, FORMAT, Failure, Intake, NodeId, Operation, PublishItem, Query,
    RESERVED_STAMP_LEAD, Refusal, ShardId, Stamp,
};
use tagline_store::{DiskSpace, Room};

use super::cut_pause::CutPause;
use super::entry::{self, Payload};
use super::expiry_check::{Holds, drop_held_trims};
use super::round_pacer::RoundPacer;
use crate::admitted::Admitted;
use crate::context::Context;
use crate::interface::ClientRequest;
use crate::replica::clock::reader::ClockReader;
use crate::replica::clock::tick_answers;
use crate::replica::disk_full::awaited_input::{AwaitedInput, LeftOut};
use crate::replica::disk_full::budget::{self, ReserveGuard, fits};
use crate::replica::disk_full::fullness;
use crate::tuning::Tuning;

/// How far the ceiling is above a promise that is further ahead of the clock than [`RESERVED_STAMP_LEAD`].
const LEAST_CEILING_MARGIN_NS: u64 = 1_000_000;
/// An entry takes no more operations once its queries describe so many tags. They are answered in one
/// step, in which the leader sends no heartbeat.
const MAX_DESCRIBED_TAGS: usize = 10_000;

pub(super) struct Proposer {
    shard: ShardId,
    /// Whether its next proposal must be a [cold start](crate::replica::rejoin::cold_start).
    owes_cold_start: bool,
    /// The last format that the shard has switched to, or is about to. Once the cluster's is later, the
    /// next proposal follows another switch.
    proposed_format: u32,
    queue: VecDeque<Queued>,
    pause: CutPause<Queued>,
    queued_bytes: usize,
    in_flight: VecDeque<InFlight>,
    pacer: RoundPacer,
    /// Proposals not yet made will be stamped above this.
    promised: Stamp,
    /// The ceiling that readers need, and the highest that has been proposed.
    wanted_ceiling: Stamp,
    proposed_ceiling: Stamp,
    awaited_input: AwaitedInput,
    reserve_guard: ReserveGuard,
    intake: Intake,
    /// The group's room when the last operation came.
    group_space: DiskSpace,
    clock_reader: ClockReader,
}

struct Queued {
    asker: ClientRequest,
    operation: Operation,
    /// See [`weight`].
    weight: usize,
    left_out: LeftOut,
    since: Duration,
}

struct InFlight {
    index: u64,
    proposed_at: Duration,
    floor: Stamp,
    bytes: usize,
    is_in_value_log: bool,
    /// One for each command, with its space if it is a tick.
    askers: Vec<(ClientRequest, LeftOut, Option<u32>)>,
    queries: Vec<(ClientRequest, Query)>,
    holds: Holds,
}

impl Proposer {
    pub fn new(shard: ShardId, owes_cold_start: bool, state: &ShardState, gap: Duration) -> Self {
        Self {
            shard,
            owes_cold_start,
            proposed_format: state.format,
            queue: VecDeque::new(),
            pause: CutPause::new(),
            queued_bytes: 0,
            in_flight: VecDeque::new(),
            pacer: RoundPacer::default(),
            promised: Stamp::ZERO,
            wanted_ceiling: Stamp::ZERO,
            proposed_ceiling: Stamp::ZERO,
            awaited_input: AwaitedInput::default(),
            reserve_guard: ReserveGuard::default(),
            intake: Intake::default(),
            group_space: DiskSpace::Plenty,
            clock_reader: ClockReader::after(gap),
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Entries for value logs have a limit of their own, so that markers never wait for their room.
    fn has_room(&self, tuning: &Tuning) -> bool {
        let is_for_value_log = self.next_value_log_key(tuning).is_some();
        let alike = self.in_flight.iter().filter(|entry| entry.is_in_value_log == is_for_value_log);
        let (count, bytes) = (alike.clone().count(), alike.map(|entry| entry.bytes).sum());
        let is_worthwhile =
            self.queued_bytes + tuning.proposal_slack_bytes >= tuning.proposal_bytes.min(bytes);
        count < tuning.proposals_in_flight && (count < 2 || is_worthwhile || is_for_value_log)
    }

    /// When it will propose what now waits only for the next beat.
    pub fn next_round_at(&self, cx: &Context) -> Option<Duration> {
        self.pacer.held_until(cx.time()).filter(|_| self.has_work() && self.has_room(&cx.tuning))
    }

    /// See [`RoundPacer::beat_started`].
    pub fn beat_started(&self, now: Duration) -> Option<Range<Duration>> {
        self.pacer.beat_started(now)
    }

    fn start_round(&mut self, cx: &Context) -> bool {
        let is_full = self.queued_bytes >= cx.tuning.proposal_bytes;
        self.pacer.admit(cx.now, &cx.tuning, is_full)
    }

    /// The space that the next operation publishes to, if it is large and has only that one.
    fn next_value_log_key(&self, tuning: &Tuning) -> Option<u32> {
        let Operation::Command(Command::Publish(items)) = &self.queue.front()?.operation else {
            return None;
        };
        let (space, bytes) = (items.first()?.tag.space(), items.iter().map(|item| item.data.len()));
        let is_large = bytes.sum::<usize>() >= tuning.value_log_bytes;
        (is_large && items.iter().all(|item| item.tag.space() == space)).then_some(space)
    }

    /// Cuts an operation of this weight down to what the group's disks have room for.
    fn admit(
        &mut self,
        (operation, weight): (&mut Operation, u64),
        state: &ShardState,
        room: Room,
        cx: &Context,
    ) -> Result<LeftOut, Refusal> {
        self.reserve_guard.check(operation, room.after(weight).space(), state)?;
        let space = budget::space_for(operation, weight, room, (self.shard, state));
        tick_answers::note_call(&mut self.intake, operation, space, &state.clock);
        // Jobs are to give up no state for room that is only kept.
        self.group_space = room.space();
        if space == DiskSpace::Plenty {
            self.awaited_input = AwaitedInput::default();
        }
        let does_fit = fits(operation, self.shard, space);
        let must_wait =
            does_fit && budget::exceeds_share(operation, weight, (self.shard, room), cx);
        self.reserve_guard.note(operation, does_fit && !must_wait);
        if must_wait {
            return Err(Refusal::Busy);
        } else if does_fit {
            return Ok(LeftOut::default());
        }
        self.admit_awaited(operation, state, space, cx).ok_or(Refusal::DiskFull)
    }

    fn admit_awaited(
        &mut self,
        operation: &mut Operation,
        state: &ShardState,
        space: DiskSpace,
        cx: &Context,
    ) -> Option<LeftOut> {
        let Operation::Command(command) = operation else { return None };
        let items = command.items_mut()?;
        let allowance_bytes = cx.store.awaited_input_allowance_bytes();
        self.awaited_input.admit(
            items,
            state,
            space,
            allowance_bytes,
            cx.shards_here().max(1) as u64,
        )
    }

    fn has_work(&self) -> bool {
        !self.queue.is_empty()
            || self.wanted_ceiling > self.proposed_ceiling
            || self.clock_reader.is_due
    }

    /// Queues an operation. `room` is the group's, and `run_bytes` is as in
    /// [`ValidOperation`](tagline_log::validation::ValidOperation).
    pub fn enqueue(
        &mut self,
        asker: ClientRequest,
        (mut operation, run_bytes): (Operation, usize),
        state: &ShardState,
        room: Room,
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        if self.queued_bytes > cx.tuning.backlog_bytes || is_premature(&operation, state) {
            return Err(Refusal::Busy);
        }
        let whole = weight(&operation, run_bytes, &cx.tuning);
        let left_out = self.admit((&mut operation, whole as u64), state, room, cx)?;
        let weight =
            if left_out.is_empty() { whole } else { weight(&operation, run_bytes, &cx.tuning) };
        self.queued_bytes += weight;
        cx.admitted.queued_bytes += weight as u64;
        if !self.is_quiet() {
            self.pacer.note_overlap(cx.time(), &cx.tuning);
        }
        let queued = Queued { asker, operation, weight, left_out, since: cx.time() };
        if self.pause.must_hold(&queued.operation, cx.time()) {
            self.pause.hold(queued);
        } else {
            self.queue.push_back(queued);
            self.queue.extend(self.pause.release(cx.time()));
        }
        Ok(())
    }

    pub fn admitted(&self) -> Admitted {
        let proposed_bytes = self.in_flight.iter().map(|it| it.bytes as u64).sum();
        Admitted { queued_bytes: self.queued_bytes as u64, proposed_bytes }
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Other leaders, or other programs, may have taken the room by which these were admitted.
    pub fn refuse_queued_for_space(&mut self, cx: &mut Context) {
        self.queue.retain(|Queued { asker, operation, weight, .. }| {
            let stays = fits(operation, self.shard, DiskSpace::Critical);
            if !stays {
                self.queued_bytes -= weight;
                cx.answer(*asker, Err(Refusal::DiskFull.into()));
            }
            stays
        });
    }

    /// The data of the next entry, which must be appended at `index`, if one is due. `is_current` says
    /// whether `state` has all entries of earlier terms.
    pub fn poll_entry(
        &mut self,
        index: u64,
        state: &ShardState,
        is_current: bool,
        cx: &Context,
    ) -> Option<Vec<u8>> {
        if !self.has_work() || !self.has_room(&cx.tuning) || !self.start_round(cx) {
            return None;
        } else if self.proposed_format < cx.topology.format() {
            self.proposed_format = cx.topology.format();
            return Some(entry::encode(&Payload::Format(self.proposed_format), 0));
        }
        let (mut askers, mut commands, mut queries) = (Vec::new(), Vec::new(), Vec::new());
        let (mut bytes, key) = (0, self.next_value_log_key(&cx.tuning));
        let mut described = 0;
        while bytes < cx.tuning.proposal_bytes
            && described < MAX_DESCRIBED_TAGS
            && self.next_value_log_key(&cx.tuning) == key
            && let Some(Queued { asker, operation, weight, left_out, since }) =
                self.queue.pop_front()
        {
            Phase::Proposal.observe(cx.time() - since);
            bytes += weight;
            if let Operation::Query(Query::Describe(tags)) = &operation {
                described += tags.len();
            }
            match operation {
                Operation::Query(query) => queries.push((asker, query)),
                Operation::Command(command) => {
                    let space =
                        if let Command::Tick(it) = &command { Some(it.space) } else { None };
                    askers.push((asker, left_out, space));
                    commands.push(command);
                }
            }
        }
        self.queued_bytes -= bytes;
        let unapplied = self.in_flight.iter().map(|entry| &entry.holds);
        let unapplied = is_current.then_some(unapplied);
        let holds = drop_held_trims(&mut commands, state, unapplied);

        let (clock, now) = self.clock_reader.take(self.shard, &state.clock, cx);
        self.promised = self.promised.max(now);
        self.proposed_ceiling = self.wanted_ceiling;
        let (floor, ceiling) = (self.promised, self.wanted_ceiling);
        // The floor orders these appends already, and a stamp of zero takes eight bytes less.
        for command in &mut commands {
            if let Command::Append(append) = command
                && append.after <= floor
            {
                append.after = Stamp::ZERO;
            }
        }
        let proposal = Proposal { floor, ceiling, clock, commands };
        let payload = match key {
            _ if std::mem::take(&mut self.owes_cold_start) => Payload::ColdStart(proposal),
            Some(space) => Payload::Values(space, proposal),
            None => Payload::Proposal(proposal),
        };
        let is_in_value_log = matches!(payload, Payload::Values(..));
        let data = entry::encode_in(state.format, payload, bytes);
        self.in_flight.push_back(InFlight {
            index,
            proposed_at: cx.time(),
            floor,
            bytes,
            is_in_value_log,
            askers,
            queries,
            holds,
        });
        Some(data)
    }

    /// Answers the commands of the entry that was just applied, and returns its queries.
    pub fn handle_applied(
        &mut self,
        index: u64,
        outcomes: Vec<Result<Answer, Refusal>>,
        state: &ShardState,
        cx: &mut Context,
    ) -> Vec<(ClientRequest, Query)> {
        let done = self.in_flight.pop_front().expect("this term's proposals are ours");
        assert_eq!(done.index, index, "proposals commit in order");
        let latency = cx.time() - done.proposed_at;
        Phase::Commit.observe(latency);
        self.pacer.note_commit(cx.time(), done.bytes, latency, &cx.tuning);
        cx.catch_up_throttle.note_commit(latency);
        let has_all_voters = state.members.voters.iter().all(|&it| it == cx.me || cx.is_heard(it));
        cx.health.commit_time.note_commit(latency, done.bytes, has_all_voters);
        self.clock_reader.handle_applied(self.shard, &state.clock);
        for ((asker, left_out, space), mut outcome) in done.askers.into_iter().zip(outcomes) {
            if let (Ok(answer), Some(space)) = (&mut outcome, space) {
                fullness::report(answer, space, self.group_space, state, cx);
            }
            let is_paused = space.is_some_and(|it| cx.paused_ages.has(it, cx.ticks));
            let outcome = outcome
                .map(|it| tick_answers::complete(&mut self.intake, it, &state.clock, is_paused));
            cx.answer(asker, outcome.map(|it| left_out.complete(it)).map_err(Failure::from));
        }
        done.queries
    }

    pub fn handle_tick(&mut self, state: &ShardState, cx: &mut Context) {
        self.clock_reader.handle_tick(self.shard, &state.clock, cx);
        self.reserve_guard.handle_tick();
        self.queue.extend(self.pause.release(cx.time()));
    }

    /// All that it has yet to apply will be stamped above this.
    pub fn floor(&self) -> Stamp {
        self.in_flight.front().map_or(self.promised, |oldest| oldest.floor)
    }

    /// Sees to it that the frontier reaches `stamp`.
    ///
    /// The next leader starts at the ceiling, and readers then ask all shards for that stamp. So the ceiling is measured
    /// from the clock, lest each election add to the last: see [`MAX_STAMP_LEAD`](tagline_log::MAX_STAMP_LEAD).
    pub fn promise(&mut self, stamp: Stamp, state: &ShardState, cx: &Context) {
        let now = self.clock_reader.stamp(self.shard, &state.clock, cx);
        self.promised = self.promised.max(stamp).max(now);
        let reserved = now.plus(RESERVED_STAMP_LEAD.as_nanos() as u64);
        let ceiling = reserved.max(self.promised.plus(LEAST_CEILING_MARGIN_NS));
        // It is raised when half of the room is left, so that readers seldom wait for that commit.
        if self.promised.plus((ceiling.0 - self.promised.0) / 2) > self.wanted_ceiling {
            self.wanted_ceiling = ceiling;
        }
    }

    /// Answers all who still wait, since the replica no longer leads.
    pub fn close(mut self, next_leader: Option<NodeId>, cx: &mut Context) {
        self.queue.extend(self.pause.release(std::time::Duration::MAX));
        let not_leader = Err(Refusal::NotLeader(next_leader).into());
        for proposal in self.in_flight {
            proposal
                .askers
                .into_iter()
                .for_each(|(asker, ..)| cx.answer(asker, Err(Failure::Unknown)));
            proposal
                .queries
                .into_iter()
                .for_each(|(asker, _)| cx.answer(asker, not_leader.clone()));
        }
        self.queue.into_iter().for_each(|it| cx.answer(it.asker, not_leader.clone()));
    }
}

/// Whether an operation must wait until the shard has switched to a later format.
fn is_premature(operation: &Operation, state: &ShardState) -> bool {
    let in_use = state.format.max(tagline_log::WIRE_VERSION);
    in_use < FORMAT && tagline_log::format::needed_for(operation) > in_use
}

/// About what an operation takes in a proposal, or more. Small slices weigh more than their bytes,
/// which limits how long the entries in flight take to apply.
fn weight(operation: &Operation, run_bytes: usize, tuning: &Tuning) -> usize {
    64 + match operation {
        Operation::Command(command) => match command {
            Command::Append(_) => run_bytes,
            Command::Publish(_) | Command::Stage(_) => {
                let items = command.items().unwrap_or_default();
                let opening =
                    |it: &PublishItem| it.opening.as_ref().map_or(0, |it| 5 * it.checksums.len());
                items.iter().map(|it| 32 + 24 * it.parts.len() + it.data.len() + opening(it)).sum()
            }
            Command::Home(step) => step.0.len(),
            Command::Slot(step) => match &step.1 {
                SlotStep::Publish(piece) => piece.batches.iter().map(|it| 32 + it.1.len()).sum(),
                other => MAX_NAME_BYTES + 10 * other.width(),
            },
            Command::Admit { tags, .. } | Command::Join { tags, .. } => 10 * tags.len(),
            Command::Backup((_, BackupStep::Renew { copied, .. })) => 20 * copied.len(),
            Command::Backup(_) => 0,
            Command::Hold(holds) => 30 * holds.len(),
            Command::AcceptLoss(ranges) => 30 * ranges.len(),
            Command::DoubtSeals(shards) => 4 * shards.len(),
            Command::Release(holds) => 20 * holds.len(),
            Command::Trim(trims) => 20 * trims.len(),
            Command::Expire { trims, .. } => 30 * trims.len(),
            Command::Enforce(policy) => 10 * policy.ranges(),
            Command::Expect(it) | Command::Seal(it) | Command::SealRest { what: it, .. } => {
                10 * (it.writers.len() + it.tags.len())
            }
            Command::Adopt(handover) => 200 * handover.len(),
            Command::Retire(spaces) | Command::RetireWriters(spaces) => 10 * spaces.ranges().len(),
            Command::Fence { .. }
            | Command::Advance(_)
            | Command::SkipOffsets(_)
            | Command::Withdraw(_) => 0,
            Command::Tick(tick) => tick.data.len(),
            Command::AcceptClocks(_) => 0,
            Command::Compact(_) => 2 * size_of::<tagline_log::Compact>(),
        },
        Operation::Query(Query::Describe(tags)) => 10 * tags.len(),
        // Its answer can be megabytes, and a proposal's answers are all in memory at once.
        Operation::Query(Query::List | Query::Overdue(()) | Query::Names(_) | Query::Staged(_)) => {
            tuning.proposal_bytes / 4
        }
        Operation::Query(_) => 0,
    }
}
