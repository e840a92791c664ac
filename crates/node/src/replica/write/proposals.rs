//! What only a leader does: gathering operations into proposals, answering them, and promising
//! frontiers.
//!
//! Only a few proposals are in flight, so under load they grow instead of multiplying. A query
//! rides with a proposal and is answered after it, which proves that the answer is not stale.

use std::collections::VecDeque;
use std::time::Duration;

use raft::StateRole;
use tagline_log::backup::BackupStep;
use tagline_log::shard::{Proposal, ShardState};
use tagline_log::{
    Answer, Command, FORMAT, Failure, Intake, Operation, PublishItem, Query, Refusal, ShardId,
    Stamp,
};
use tagline_store::DiskSpace;

use super::entry::{self, Payload};
use super::expiry_check::{Holds, drop_held_trims};
use super::follower_lag::FollowerLag;
use crate::context::{ClientRequest, Context};
use crate::replica::Replica;
use crate::replica::clock::intake;
use crate::replica::clock::reader::ClockReader;
use crate::replica::disk_full::admission::{Stalls, UnansweredTicks, takes_room};
use crate::replica::disk_full::awaited_input::{AwaitedInput, LeftOut};
use crate::replica::leadership::reconcile::Reconciler;
use crate::tuning::Tuning;

/// How far above its promises a leader puts the ceiling. It raises it again halfway there.
const CEILING_MARGIN: u64 = 2_000_000_000;

pub(crate) struct Leadership {
    pub term: u64,
    /// Whether clients have been told of it.
    is_proclaimed: bool,
    /// Whether its next proposal must be a [cold start](crate::replica::rejoin::cold_start).
    owes_cold_start: bool,
    /// Whether its first proposal must follow a switch to this build's format.
    owes_format_switch: bool,
    /// Each with its [`weight`].
    queue: VecDeque<(ClientRequest, Operation, usize, LeftOut)>,
    queued_bytes: usize,
    in_flight: VecDeque<InFlight>,
    /// Proposals not yet made will be stamped above this.
    promised: Stamp,
    /// The ceiling that readers need, and the highest that has been proposed.
    wanted_ceiling: Stamp,
    proposed_ceiling: Stamp,
    awaited_input: AwaitedInput,
    intake: Intake,
    pub steering: Reconciler,
    pub follower_lag: FollowerLag,
    pub unanswered_ticks: UnansweredTicks,
    pub stalls: Stalls,
    pub clock_reader: ClockReader,
}

struct InFlight {
    index: u64,
    proposed_at: Duration,
    floor: Stamp,
    bytes: usize,
    is_in_value_log: bool,
    /// One for each command.
    askers: Vec<(ClientRequest, LeftOut)>,
    queries: Vec<(ClientRequest, Query)>,
    holds: Holds,
}

impl Leadership {
    fn new(term: u64, owes_cold_start: bool, state: &ShardState) -> Self {
        Self {
            term,
            is_proclaimed: false,
            owes_cold_start,
            owes_format_switch: state.format < FORMAT,
            queue: VecDeque::new(),
            queued_bytes: 0,
            in_flight: VecDeque::new(),
            promised: Stamp::ZERO,
            wanted_ceiling: Stamp::ZERO,
            proposed_ceiling: Stamp::ZERO,
            awaited_input: AwaitedInput::default(),
            intake: Intake::default(),
            steering: Reconciler::default(),
            follower_lag: FollowerLag::default(),
            unanswered_ticks: UnansweredTicks::default(),
            stalls: Stalls::default(),
            clock_reader: ClockReader::default(),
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

    /// The space that the next operation publishes to, if it is large and has only that one.
    fn next_value_log_key(&self, tuning: &Tuning) -> Option<u32> {
        let (_, Operation::Command(Command::Publish(items)), ..) = self.queue.front()? else {
            return None;
        };
        let (space, bytes) = (items.first()?.tag.space(), items.iter().map(|item| item.data.len()));
        let is_large = bytes.sum::<usize>() >= tuning.value_log_bytes;
        (is_large && items.iter().all(|item| item.tag.space() == space)).then_some(space)
    }

    /// Cuts an operation down to what the group's disks have room for. None if that is nothing.
    fn admit(
        &mut self,
        operation: &mut Operation,
        shard: ShardId,
        state: &ShardState,
        space: DiskSpace,
        cx: &Context,
    ) -> Option<LeftOut> {
        intake::note_call(&mut self.intake, operation, space, &state.clock);
        if space == DiskSpace::Plenty {
            self.awaited_input = AwaitedInput::default();
        }
        if fits(operation, shard, space) {
            return Some(LeftOut::default());
        }
        let Operation::Command(Command::Publish(items)) = operation else { return None };
        let allowance_bytes = cx.store.awaited_input_allowance_bytes();
        let shards = cx.topology.shards.values().filter(|it| it.replicas.contains(&cx.me)).count();
        self.awaited_input.admit(items, state, space, allowance_bytes, shards.max(1) as u64)
    }

    fn has_work(&self) -> bool {
        !self.queue.is_empty()
            || self.wanted_ceiling > self.proposed_ceiling
            || self.clock_reader.is_due
    }
}

impl Replica {
    /// `run_bytes` is as in [`Vetted`](tagline_log::validation::ValidOperation).
    pub fn handle_call(
        &mut self,
        asker: ClientRequest,
        mut operation: Operation,
        run_bytes: usize,
        cx: &mut Context,
    ) {
        let leader = self.leader().filter(|&leader| leader != cx.me);
        let (lacks_milestone, space) = (self.lacks_milestone(), self.group_space(cx));
        let is_unproven = self.is_unproven_loss(&operation, cx);
        let refusal = match self.leadership.as_mut().filter(|_| !lacks_milestone) {
            None => Refusal::NotLeader(leader),
            Some(_) if is_unproven => Refusal::Busy,
            Some(_)
                if space >= DiskSpace::Low && self.state.backups.prolongs_deferral(&operation) =>
            {
                Refusal::DiskFull
            }
            Some(it) if it.queued_bytes > cx.tuning.backlog_bytes => Refusal::Busy,
            Some(leadership) => {
                if let Some(left_out) =
                    leadership.admit(&mut operation, self.shard, &self.state, space, cx)
                {
                    let weight = weight(&operation, run_bytes, &cx.tuning);
                    leadership.queued_bytes += weight;
                    return leadership.queue.push_back((asker, operation, weight, left_out));
                }
                Refusal::DiskFull
            }
        };
        // The client may have come to a follower because the leader did not answer.
        self.wake_group(cx);
        cx.answer(asker, Err(refusal.into()));
    }

    /// What was admitted while there was room can be more than a small reserve holds.
    fn refuse_queued_if_full(&mut self, cx: &mut Context) {
        let has_queued = self.leadership.as_ref().is_some_and(|it| !it.queue.is_empty());
        let is_full = has_queued && self.group_space(cx) >= DiskSpace::Critical;
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_full) else { return };
        leadership.queue.retain(|(asker, operation, weight, _)| {
            let stays = fits(operation, self.shard, DiskSpace::Critical);
            if !stays {
                leadership.queued_bytes -= weight;
                cx.answer(*asker, Err(Refusal::DiskFull.into()));
            }
            stays
        });
    }

    pub(crate) fn propose(&mut self, cx: &mut Context) {
        self.follow_role(cx);
        self.refuse_queued_if_full(cx);
        // A plan to recover a shard that was rolled back is bound to the end of its log.
        let is_idle = self.leadership.as_ref().is_some_and(|it| it.queue.is_empty());
        let is_confirmed = self.is_confirmed() && !(is_idle && self.is_rolled_back());
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_confirmed) else { return };
        while leadership.has_work()
            && leadership.has_room(&cx.tuning)
            && leadership.steering.heir.is_none()
            && self.raft.raft.lead_transferee.is_none()
        {
            if std::mem::take(&mut leadership.owes_format_switch) {
                let data = entry::encode(&Payload::Format(FORMAT), 0);
                self.raft.propose(Vec::new(), data).expect("a leader that stays takes proposals");
            }
            let (mut askers, mut commands, mut queries) = (Vec::new(), Vec::new(), Vec::new());
            let (mut bytes, key) = (0, leadership.next_value_log_key(&cx.tuning));
            while bytes < cx.tuning.proposal_bytes
                && leadership.next_value_log_key(&cx.tuning) == key
                && let Some((asker, operation, weight, left_out)) = leadership.queue.pop_front()
            {
                bytes += weight;
                match operation {
                    Operation::Query(query) => queries.push((asker, query)),
                    Operation::Command(command) => {
                        askers.push((asker, left_out));
                        commands.push(command);
                    }
                }
            }
            leadership.queued_bytes -= bytes;
            let unapplied = leadership.in_flight.iter().map(|entry| &entry.holds);
            let unapplied = (leadership.term == self.applied.term).then_some(unapplied);
            let holds = drop_held_trims(&mut commands, &self.state, unapplied);

            let (clock, now) = leadership.clock_reader.take(self.shard, &self.state.clock, cx);
            leadership.promised = leadership.promised.max(now);
            leadership.proposed_ceiling = leadership.wanted_ceiling;
            let (floor, ceiling) = (leadership.promised, leadership.wanted_ceiling);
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
                _ if std::mem::take(&mut leadership.owes_cold_start) => {
                    Payload::ColdStart(proposal)
                }
                Some(space) => Payload::Values(space, proposal),
                None => Payload::Proposal(proposal),
            };
            let is_in_value_log = matches!(payload, Payload::Values(..));
            let data = entry::encode(&payload, bytes);
            self.raft.propose(Vec::new(), data).expect("a leader that stays takes proposals");
            let index = self.raft.raft.raft_log.last_index();
            leadership.in_flight.push_back(InFlight {
                index,
                proposed_at: cx.time(),
                floor,
                bytes,
                is_in_value_log,
                askers,
                queries,
                holds,
            });
        }
    }

    /// Tells clients of a new leadership, once it can serve them.
    pub(crate) fn proclaim(&mut self, cx: &mut Context) {
        let leadership = self.leadership.as_mut().filter(|it| it.term == self.applied.term);
        if leadership.is_some_and(|it| !std::mem::replace(&mut it.is_proclaimed, true)) {
            cx.proclaim(self.shard);
        }
    }

    /// Answers those who wait for the entry that was just applied.
    pub(crate) fn answer(&mut self, outcomes: Vec<Result<Answer, Refusal>>, cx: &mut Context) {
        let Some(leadership) = self.leadership.as_mut().filter(|it| it.term == self.applied.term)
        else {
            return;
        };
        let done = leadership.in_flight.pop_front().expect("this term's proposals are ours");
        assert_eq!(done.index, self.applied.index, "proposals commit in order");
        cx.copy_pacer.note_latency(cx.time() - done.proposed_at);
        leadership.clock_reader.handle_applied(self.shard, &self.state.clock);
        for ((asker, left_out), outcome) in done.askers.into_iter().zip(outcomes) {
            let outcome =
                outcome.map(|it| intake::complete(&mut leadership.intake, it, &self.state.clock));
            cx.answer(asker, outcome.map(|it| left_out.complete(it)).map_err(Failure::from));
        }
        for (asker, query) in done.queries {
            self.answer_query(asker, query, cx);
        }
    }

    /// The highest stamp at or below which nothing more will commit.
    ///
    /// Any replica can give the last stamp that it applied. A leader can promise more without
    /// asking anyone, even if it has been deposed: its own later records are stamped above the
    /// promise, and its successors' above the ceiling. Until an entry of its own term has been
    /// applied, though, its predecessors' records may still be on their way.
    pub(crate) fn frontier(&self) -> Stamp {
        let leadership = self.leadership.as_ref().filter(|it| it.term == self.applied.term);
        let promised = leadership.map_or(Stamp::ZERO, |leadership| {
            leadership.in_flight.front().map_or(leadership.promised, |oldest| oldest.floor)
        });
        self.state.last_stamp.max(promised.min(self.state.ceiling))
    }

    /// Sees to it that the frontier reaches `stamp`, if this replica leads.
    pub(crate) fn promise(&mut self, stamp: Stamp, cx: &Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let now = leadership.clock_reader.stamp(self.shard, &self.state.clock, cx);
        leadership.promised = leadership.promised.max(stamp).max(now);
        if leadership.promised.plus(CEILING_MARGIN / 2) > leadership.wanted_ceiling {
            leadership.wanted_ceiling = leadership.promised.plus(CEILING_MARGIN);
        }
    }

    /// Takes up or lays down leadership, to match Raft.
    pub(crate) fn follow_role(&mut self, cx: &mut Context) {
        let is_leader = self.raft.raft.state == StateRole::Leader && self.halted.is_none();
        let term = is_leader.then_some(self.raft.raft.term);
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            tracing::info!(shard = %self.shard, term = self.raft.raft.term, leading = term.is_some(), "leadership changed");
            if self.leadership.as_ref().is_some_and(|lost| lost.steering.heir.is_none()) {
                cx.health.note_lost_lead(cx.ticks);
            }
            self.abdicate(cx);
            self.leadership = term.map(|term| Leadership::new(term, self.is_cold(), &self.state));
        }
    }

    pub(crate) fn abdicate(&mut self, cx: &mut Context) {
        let Some(leadership) = self.leadership.take() else { return };
        let heir = self.leader().filter(|&it| it != cx.me).or(leadership.steering.heir);
        let not_leader = Err(Refusal::NotLeader(heir).into());
        for proposal in leadership.in_flight {
            proposal
                .askers
                .into_iter()
                .for_each(|(asker, _)| cx.answer(asker, Err(Failure::Unknown)));
            proposal
                .queries
                .into_iter()
                .for_each(|(asker, _)| cx.answer(asker, not_leader.clone()));
        }
        leadership.queue.into_iter().for_each(|(asker, ..)| cx.answer(asker, not_leader.clone()));
        self.feed.end_all(heir, |leader_only| leader_only, cx);
    }
}

/// Producers are refused first and markers next, so that there is room for what leads to trimming.
fn fits(operation: &Operation, shard: ShardId, space: DiskSpace) -> bool {
    match operation {
        Operation::Command(command) if takes_room(command, shard) => match command {
            Command::Append(append) if append.reserved => space < DiskSpace::Critical,
            _ => space < DiskSpace::Low,
        },
        _ => true,
    }
}

/// About what an operation takes in a proposal, or more. Small slices weigh more than their bytes,
/// which limits how long the entries in flight take to apply.
fn weight(operation: &Operation, run_bytes: usize, tuning: &Tuning) -> usize {
    64 + match operation {
        Operation::Command(command) => match command {
            Command::Append(_) => run_bytes,
            Command::Publish(items) => {
                let opening =
                    |it: &PublishItem| it.opening.as_ref().map_or(0, |it| 5 * it.checksums.len());
                items.iter().map(|it| 32 + 24 * it.parts.len() + it.data.len() + opening(it)).sum()
            }
            Command::Admit { tags, .. } | Command::Join { tags, .. } => 10 * tags.len(),
            Command::Backup((_, BackupStep::Renew { copied, .. })) => 20 * copied.len(),
            Command::Backup(_) => 0,
            Command::Hold(holds) => 30 * holds.len(),
            Command::AcceptLoss(ranges) => 30 * ranges.len(),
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
        },
        Operation::Query(Query::Describe(tags)) => 10 * tags.len(),
        // Its answer can be megabytes, and a proposal's answers are all in memory at once.
        Operation::Query(Query::List) => tuning.proposal_bytes / 4,
        Operation::Query(_) => 0,
    }
}
