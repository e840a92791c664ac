//! A shard's replicated state: a pure function of the Raft entries applied so far.
//!
//! Stamps, offsets and verdicts are all decided here, at apply time, so every replica reaches the
//! same ones and a leader keeps no guesses about entries that may never commit.

mod apply_batch;
mod backups;
mod clock;
mod digest;
mod disks;
mod losses;
mod members;
mod moves;
mod policy;
mod producers;
mod publish;
mod record_age;
mod recovery;
mod snapshot;
mod survivors;
mod tags;
mod term_history;
mod ticks;
mod transactions;
mod writers;

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use crate::recovery::Recovery;
use crate::validation::{LAST_STAMP, MAX_COUNT};
use crate::{
    Answer, Append, Command, Counters, FieldSince, Moved, NodeId, Placement, Position, Refusal,
    ShardId, ShardLimit, SliceMeta, Spaces, Stamp, Tag, Violation,
};
use apply_batch::ApplyBatch;
use backups::Backups;
use losses::Losses;
use moves::AbortedMoves;
use policy::Enforced;
use producers::Producers;
use record_age::Ages;
use writers::Writers;

pub use clock::{Clock, ClockReading};
pub use clock::{ClockNotice, ClockSkew};
pub use disks::Disks;
pub use losses::SliceRange;
pub use members::{Change, Members};
pub use moves::MovedState;
pub use producers::ProducerLimits;
pub use snapshot::{RetainedTag, ShardSnapshot};
pub(crate) use tags::Tags;
pub use term_history::{TermHistory, TermStart, TermSummary};
pub use transactions::{Transactions, UnpublishedCommit};

/// The content of one Raft entry: the commands that came while the leader was busy.
#[derive(Serialize, Deserialize)]
pub struct Proposal<B> {
    /// Its records are stamped above this: the leader's clock, or a frontier that it promised.
    pub floor: Stamp,
    /// The leader may promise frontiers up to here, because its successors will stamp above.
    pub ceiling: Stamp,
    /// What the leader's clocks showed when it proposed.
    pub clock: ClockReading,
    /// They are applied in this order.
    pub commands: Vec<Command<B>>,
}

/// What applying an entry means for the store and for readers.
struct Effects<'a> {
    /// The slices of the appends since any other command.
    appended: ApplyBatch<'a>,
    /// Those of the record that was just published.
    stored: Vec<Stored<'a>>,
    /// None of them bears on a slice that was stored after it, so they can follow all of those.
    others: Vec<Effect>,
}

/// A slice that applying an entry has added to a tag.
pub struct Stored<'a> {
    /// The tag that it was added to.
    pub tag: Tag,
    /// Its place in that tag.
    pub mark: SliceMeta,
    /// Its bytes, which lie in the entry.
    pub data: &'a [u8],
}

/// What a replica must do to its store and its readers after a command, apart from storing slices.
pub enum Effect {
    /// The tag was trimmed to this stamp.
    Trimmed(Tag, Stamp),
    /// This shard may now write the shared tag.
    Admitted(Tag, ShardId),
    /// A tag has gone to another shard.
    Moved(Moved),
    /// The tags of these spaces were deleted for good.
    Retired(Spaces),
    /// Some tags have new [gaps](crate::OffsetGaps).
    OffsetsSkipped,
}

/// A shard's replicated state machine. It knows where each tag ends, but holds no slices.
#[derive(Serialize, Deserialize)]
pub struct ShardState {
    /// The format by whose rules entries are applied, or zero for format 18. An entry in the log
    /// raises it, so every replica judges a tail that an older build wrote as that build did.
    #[serde(with = "FieldSince::<19>")]
    pub format: u32,
    shard: ShardId,
    /// Every later record is stamped above this, so it is a frontier that any replica can give.
    pub last_stamp: Stamp,
    /// The highest [ceiling](Proposal::ceiling) that has been applied.
    pub ceiling: Stamp,
    /// See [`Delivery::barrier`](crate::protocol::Delivery::barrier).
    pub barrier: Stamp,
    /// The shard's time.
    pub clock: Clock,
    ages: Ages,
    /// Its replicas.
    pub members: Members,
    /// The disk that counts for each of those.
    #[serde(with = "FieldSince::<19>")]
    pub disks: Disks,
    /// What it knows of each tag.
    pub tags: Tags,
    writers: Writers,
    producers: Producers,
    given_up: AbortedMoves,
    /// Its running totals.
    pub counters: Counters,
    /// The indexes of the entries that nobody could decode, and that an operator had skipped.
    pub skipped: Vec<u64>,
    /// How many digests have been taken.
    digests: u64,
    /// Whether the last entry's term has had a proposal.
    pub has_proposal_in_term: bool,
    enforced: Enforced,
    /// How its recent terms began, by which replicas of different histories are told apart.
    pub lineage: TermHistory,
    /// The slices that an operator has given up.
    pub losses: Losses,
    /// What it keeps for backups.
    #[serde(with = "FieldSince::<19>")]
    pub backups: Backups,
    /// The latest ones, oldest first.
    #[serde(with = "FieldSince::<19>")]
    pub recoveries: Vec<Recovery>,
    /// How often it has been told to [doubt other shards' seals](Command::DoubtSeals).
    #[serde(with = "FieldSince::<22>")]
    seal_doubts: u64,
    /// The names whose home it is, and its slots.
    #[serde(with = "FieldSince::<22>")]
    pub transactions: Transactions,
    /// Its uptime when its offsets last jumped, or zero if that was before format 22.
    #[serde(with = "FieldSince::<22>")]
    uptime_at_jump_ms: u64,
    /// The space of each job's ticks when it was last restored from a backup, with the last stamp then.
    #[serde(with = "FieldSince::<23>")]
    restored_ticks: std::collections::BTreeMap<u32, Stamp>,
}

impl ShardState {
    /// An empty shard whose voters are `founders`.
    pub fn new(shard: ShardId, founders: &[NodeId]) -> Self {
        Self {
            format: 0,
            shard,
            last_stamp: Stamp::ZERO,
            ceiling: Stamp::ZERO,
            barrier: Stamp::ZERO,
            clock: Clock::default(),
            ages: Ages::default(),
            members: Members::new(founders),
            disks: Disks::default(),
            tags: Tags::default(),
            writers: Writers::default(),
            producers: Producers::default(),
            given_up: AbortedMoves::default(),
            counters: Counters::default(),
            skipped: Vec::new(),
            digests: 0,
            seal_doubts: 0,
            uptime_at_jump_ms: 0,
            restored_ticks: Default::default(),
            transactions: Transactions::default(),
            has_proposal_in_term: false,
            enforced: Enforced::default(),
            lineage: TermHistory::default(),
            losses: Losses::default(),
            backups: Backups::default(),
            recoveries: Vec::new(),
        }
    }

    /// A new shard's state, on the disks and at the offsets that its placement declares.
    pub fn placed(mut self, placement: &Placement) -> Self {
        self.disks = Disks::declared(&placement.disks);
        self.skip_offsets(placement.offset_floor);
        self
    }

    /// A new shard's state, with another size of producer table.
    pub fn with_producer_limits(self, limits: ProducerLimits) -> Self {
        Self { producers: Producers::new(limits), ..self }
    }

    /// The state in a checkpoint, if a replica of `shard` can go on from it.
    pub fn decode(bytes: &[u8], shard: ShardId) -> Option<Self> {
        crate::format::decode(bytes).ok().filter(|state: &Self| state.is_sound(shard))
    }

    /// Whether a replica of `shard` can go on from it. A snapshot may not have come from a leader.
    pub fn is_sound(&self, shard: ShardId) -> bool {
        self.shard == shard
            && self.last_stamp.max(self.ceiling) <= LAST_STAMP.plus(MAX_COUNT)
            && self.members.is_sound()
            && self.tags.is_sound(self.last_stamp)
            && self.producers.is_sound()
            && self.transactions.is_sound(shard)
    }

    /// How full its table of idempotent producers is.
    pub fn producer_table_percent(&self) -> u8 {
        self.producers.percent_full()
    }

    /// A digest for replicas to compare. If the state is large, each covers another part of it.
    pub fn next_digest(&mut self) -> u64 {
        self.digests = self.digests.wrapping_add(1);
        digest::digest(self, self.digests)
    }

    /// Before the first entry of each term: keeps the promises of earlier leaders.
    pub fn begin_term(&mut self) {
        self.last_stamp = self.last_stamp.max(self.ceiling);
        self.has_proposal_in_term = false;
    }

    /// Every replica has restarted or is new, perhaps after a restore from a backup.
    ///
    /// Stamps that are ahead of the clocks only count on. Two starts from one copy of the disks would then give
    /// other records the same stamps, so each skips a part of a millisecond, by its leader's random id.
    pub fn start_cold(&mut self) {
        if self.format >= 21
            && let Some(id) = self.lineage.name(Default::default()).term_id
        {
            self.last_stamp = self.last_stamp.plus(u64::from(id) % 1_000_000);
        }
        self.writers.interrupt_all();
    }

    /// Carries out a proposal, and returns each command's outcome. Its slices are handed to `take`
    /// in batches of whole records: a tag's at a time, with the first stamp of their batch.
    pub fn apply<'a>(
        &mut self,
        proposal: Proposal<&'a [u8]>,
        mut take: impl FnMut(Stamp, &[Stored<'a>]),
    ) -> (Vec<Result<Answer, Refusal>>, Vec<Effect>) {
        let format = self.format;
        self.move_clock(|clock| clock.advance(proposal.clock, format));
        self.has_proposal_in_term = true;
        let floor = proposal.floor.min(LAST_STAMP).max(self.clock.stamp());
        self.last_stamp = self.last_stamp.max(floor);
        self.ceiling = self.ceiling.max(proposal.ceiling.min(LAST_STAMP));
        let retired = (self.tags.retired(), self.tags.retired_through());
        if self.producers.sweep(self.clock.uptime_ms(), self.clock.logged_ms(), retired)
            && self.producer_table_percent() == 100
        {
            tracing::warn!(shard = %self.shard, "{}", ShardLimit::Producers);
        }
        let run_len = |command: &Command<&[u8]>| match command {
            Command::Append(append) => append.run.len(),
            _ => 0,
        };
        let appended = ApplyBatch::new(proposal.commands.iter().map(run_len).sum());
        let mut effects = Effects { appended, stored: Vec::new(), others: Vec::new() };
        if !self.backups.is_empty() {
            self.lapse_backups(&mut effects.others);
        }
        let mut outcomes = Vec::with_capacity(proposal.commands.len());
        for command in proposal.commands {
            // Any other command may read the tags, or change which of them can be written.
            if effects.appended.is_full(&self.tags) || !matches!(command, Command::Append(_)) {
                effects.appended.drain(&mut self.tags, (&self.clock, self.format), &mut take);
            }
            if !self.backups.is_empty() {
                let raised_to = command.vet_all_but_run().unwrap_or_default().max(self.last_stamp);
                if self.backups.is_cut_due(raised_to) && !matches!(command, Command::Backup(_)) {
                    effects.appended.drain(&mut self.tags, (&self.clock, self.format), &mut take);
                    self.pass_cuts(raised_to);
                }
                if command.items().is_some() && self.format >= 21 {
                    self.backups.spoil_cuts_ahead();
                } else if self.backups.delays(&command, self.format) {
                    outcomes.push(Err(Refusal::Busy));
                    continue;
                }
            }
            outcomes.push(self.execute(command, &mut effects));
            effects.stored.drain(..).for_each(|slice| take(slice.mark.stamp, &[slice]));
        }
        effects.appended.drain(&mut self.tags, (&self.clock, self.format), &mut take);
        self.ages.note(self.clock.uptime_ms(), self.last_stamp);
        (outcomes, effects.others)
    }

    /// See [`Query::OlderThan`](crate::Query::OlderThan).
    pub fn older_than(&self, age_ms: u64) -> Stamp {
        self.ages.older_than(age_ms, self.clock.uptime_ms())
    }

    fn execute<'a>(
        &mut self,
        command: Command<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Result<Answer, Refusal> {
        command.vet_all_but_run().map_err(Refusal::Invalid)?;
        match command {
            Command::Append(append) => {
                return self.append(append, &mut effects.appended).map(Answer::Saved);
            }
            Command::Publish(items) => return Ok(Answer::Published(self.publish(items, effects))),
            Command::Stage(stage) => return Ok(Answer::Published(self.stage(stage, effects))),
            Command::Home(step) => {
                return Ok(Answer::Name(self.step_name(&step.0, step.1)?.map(Box::new)));
            }
            Command::Slot(step) => {
                return Ok(Answer::Slot(self.step_slot(step.0, step.1, effects)?.into()));
            }
            Command::Tick(tick) => return self.tick(tick, effects).map(Answer::Ticked),
            Command::Fence { writer, claim, token } => {
                let position = Position { stamp: self.next_stamp(), shard: self.shard };
                let fence = self.writers.fence(writer, claim, token, position, &mut self.counters);
                return fence.map(Answer::Fenced);
            }
            Command::Admit { guest, mut tags } => {
                tags.retain(|&tag| !self.tags.retired().has(tag));
                self.check_all(&tags, |tag| tag.is_shared() && tag.anchor() == self.shard)?;
                self.tags.check_room_for_guest(guest, &tags)?;
                for tag in tags.into_iter().filter(|&tag| self.tags.admit(tag, guest)) {
                    effects.others.push(Effect::Admitted(tag, guest));
                }
                return Ok(Answer::Admitted(self.next_stamp()));
            }
            Command::Join { mut tags, above } => {
                tags.retain(|&tag| !self.tags.retired().has(tag));
                self.check_all(&tags, Tag::is_shared)?;
                self.last_stamp = self.last_stamp.max(above);
                tags.into_iter().for_each(|tag| self.tags.join(tag));
            }
            Command::Hold(mut holds) => {
                holds.retain(|&(_, tag, _)| !self.tags.retired().has(tag));
                self.tags.check_room_for_holds(&holds)?;
                holds.into_iter().for_each(|(holder, tag, at)| self.tags.hold(tag, holder, at));
            }
            Command::Release(holds) => {
                holds.into_iter().for_each(|(holder, tag)| self.tags.release(tag, holder));
            }
            Command::Trim(trims) => {
                trims.into_iter().for_each(|(tag, to)| self.trim(tag, to, &mut effects.others));
            }
            Command::Expire { version, trims } => self.expire(version, &trims, effects)?,
            Command::Compact(what) => self.compact(*what, &mut effects.others)?,
            Command::Enforce(policy) => return self.enforce(*policy, effects),
            Command::Advance(stamp) => self.last_stamp = self.last_stamp.max(stamp),
            Command::Expect(what) => return self.expect(what),
            Command::Seal(what) => {
                return Ok(Answer::Sealed(self.seal(what, (0, 0), effects)?.into()));
            }
            Command::SealRest { what, first_producer } => {
                return Ok(Answer::Sealed(self.seal(what, first_producer, effects)?.into()));
            }
            Command::Adopt(handover) => {
                self.check_expected(&handover)?;
                self.adopt(*handover, effects)
            }
            Command::Backup((id, step)) => return self.step_backup(id, step, &mut effects.others),
            Command::SkipOffsets(floor) => {
                self.skip_offsets(floor);
                effects.others.push(Effect::OffsetsSkipped);
            }
            Command::Retire(spaces) => self.retire(spaces, effects)?,
            Command::AcceptClocks(wall_ms) => {
                self.move_clock(|clock| clock.accept(wall_ms));
                self.clock.skew().map_or(Ok(()), |skew| Err(Refusal::ClockSkew(skew)))?;
            }
            Command::AcceptLoss(ranges) => {
                if self.format >= 23 {
                    self.transactions.doubt_staged(&ranges);
                }
                self.losses.add(ranges, &self.tags);
            }
            Command::DoubtSeals(shards) => {
                self.doubt_seals(&shards);
                self.transactions.doubt(&shards, &self.tags, self.clock.uptime_ms());
            }
            Command::Withdraw(number) => self.withdraw(number),
            Command::RetireWriters(spaces) => self.writers.retire(&spaces)?,
        }
        Ok(Answer::Done)
    }

    fn append<'a>(
        &mut self,
        append: Append<&'a [u8]>,
        batch: &mut ApplyBatch<'a>,
    ) -> Result<Stamp, Refusal> {
        let first = self.last_stamp.max(append.after).plus(1);
        let records =
            batch.stage(append.run, first).ok_or(Refusal::Invalid(Violation::Malformed))?;
        if let Some(stamp) = self.writers.check(&append, &mut self.counters)? {
            return Ok(stamp);
        }
        let (slices, bytes) = batch.accept(|tag| match self.tags.check_write(tag, self.shard) {
            // The writer is here, so it must not be sent after a tag that left without it.
            Err(Refusal::Moved(_)) => Err(Refusal::ForeignTag(tag)),
            other => other,
        })?;
        self.counters.records += records;
        self.counters.slices += slices as u64;
        self.counters.bytes += bytes as u64;
        self.last_stamp = first.plus(records - 1);
        let last = Position { stamp: self.last_stamp, shard: self.shard };
        self.writers.record(append.writer, first, last);
        Ok(first)
    }

    /// Adds a slice with this [hold](crate::ClockLead::hold_s) to the record that has the last stamp.
    #[inline(always)]
    fn store<'a>(
        &mut self,
        (tag, hold_s): (Tag, u32),
        count: u32,
        declared_ms: u64,
        data: &'a [u8],
        effects: &mut Effects<'a>,
    ) -> SliceMeta {
        let (stamp, logged_ms) = (self.last_stamp, self.clock.logged_ms());
        let lead = self.clock.lead(self.format).with_hold(hold_s);
        let mark = SliceMeta {
            stamp,
            count,
            logged_ms,
            lead,
            peak_ms: declared_ms,
            ..SliceMeta::default()
        };
        let mark = self.tags.extend(tag, |end| end.push(mark, data.len()));
        self.counters.slices += 1;
        self.counters.bytes += data.len() as u64;
        effects.stored.push(Stored { tag, mark, data });
        mark
    }

    /// Changes its times, and counts any leap against the transactions that are open.
    #[inline]
    fn move_clock(&mut self, change: impl FnOnce(&mut Clock)) {
        let before = transactions::Times::of(&self.clock);
        change(&mut self.clock);
        if self.format >= 23 {
            self.transactions.pass(before, transactions::Times::of(&self.clock));
        }
    }

    fn next_stamp(&mut self) -> Stamp {
        self.last_stamp = self.last_stamp.plus(1);
        self.last_stamp
    }

    fn check_all(&self, tags: &[Tag], belongs: impl Fn(Tag) -> bool) -> Result<(), Refusal> {
        tags.iter().try_for_each(|&tag| match belongs(tag) {
            true => self.tags.check_room(tag),
            false => Err(Refusal::ForeignTag(tag)),
        })
    }
}
