//! Each job's age clock, by which its tasks decide how long ago a record was logged.
//!
//! The ticker works in rounds. In each it logs the clock's reading on every shard that has a partition
//! of the job's inputs, and learns for how long each has been open to producers since the last round.
//! The least of those times is added to the clock. So age stands still while any producer of the job is
//! locked out, and no producer and no wall clock can advance it.
//!
//! Every tick is stamped above all ticks of the round before. So whatever was logged, on any shard,
//! in the time that a tick counts comes before that tick in the total order.
//!
//! A tick may also tell the job that disks are [short of room](crate::RoomNotice).
//!
//! The ticker keeps nothing. A new one goes on from the greatest reading that any shard has. Two that run
//! at once each count from their own start, and tasks take the greater, so no time is counted twice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{Answer, Command, Failure, ShardId, Stamp, Tag, Tick, Ticked};

use crate::shortages::Shortages;
use crate::{Access, Catalog, Job, JobId, TickNote};

/// How often a driver calls [`Ticker::handle_tick`], and the time between a busy job's rounds.
pub const PERIOD: Duration = Duration::from_secs(1);
/// A job without input has a round only once in so many periods, so that its shards can rest.
const IDLE_PERIODS: u64 = 3;
/// After so many rounds without input, a job is idle.
const IDLE_AFTER_ROUNDS: u64 = 10;
/// A round that comes later than this has waited for a shard, which producers did too.
const MAX_DELAY_MS: u64 = 500;
/// A record is logged before the time that is counted so many rounds after the last tick that its reader
/// saw. One round passes until the next tick, and one until that is counted. A move can hide a third.
const ROUNDS_TO_COUNT: u64 = 3;
/// Ticks that all tasks have read are trimmed once in so many rounds.
const TRIM_ROUNDS: u64 = 256;
/// This is early, since a ticker may not last long.
const FIRST_TRIM_ROUND: u64 = 4;

/// What a tick says, in milliseconds since the job started. Neither figure is a time of day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The clock had come this far before the tick was logged.
    pub passed_ms: u64,
    /// It had come no further than this when any record before the next tick was logged.
    pub bound_ms: u64,
}

impl Reading {
    /// Whether the job has had no input for so long that its rounds are further apart.
    pub fn is_idle(self) -> bool {
        self.bound_ms.saturating_sub(self.passed_ms)
            >= ROUNDS_TO_COUNT * max_step_ms(IDLE_AFTER_ROUNDS)
    }
}

/// Names a command of the ticker's, for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// The shard to send it to.
    pub shard: ShardId,
    job: JobId,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Tick,
    /// Holds for all readers, after which this tag can be trimmed through this stamp.
    Hold(Tag, Stamp),
    Trim,
}

/// Keeps the age clocks of all jobs, stopped ones too. It does no I/O.
#[derive(Default)]
pub struct Ticker {
    clocks: BTreeMap<JobId, Clock>,
    calls: VecDeque<(Call, Command)>,
    periods: u64,
}

#[derive(Default)]
struct Clock {
    /// None until every shard has said what reading it has.
    reading: Option<Reading>,
    /// Whether the last round has changed it.
    has_changed: bool,
    /// The highest stamp of any tick so far.
    stamp: Stamp,
    rounds: u64,
    rounds_without_input: u64,
    round: Round,
    /// The answers of the round before, if the time since then may count.
    earlier: BTreeMap<ShardId, Ticked>,
    /// Where each partition was in the round before, for as long as the clock shows zero.
    homes_at_zero: Vec<ShardId>,
    shortages: Shortages,
    /// Whether no client has written to the job, or to one before it in a chain, since a restore. It is none until the shards have said.
    awaits_input: Option<bool>,
}

#[derive(Default)]
struct Round {
    unanswered: usize,
    answers: BTreeMap<ShardId, Ticked>,
    has_failed: bool,
    /// A partition takes no records while it moves.
    is_moving: bool,
    note: TickNote,
}

impl Ticker {
    /// Starts a round for each job that is due one, and whose last round has ended.
    pub fn handle_tick(&mut self, catalog: &Catalog) {
        self.periods += 1;
        self.clocks.retain(|id, _| catalog.jobs.get(id).is_some_and(|job| !job.is_outgoing()));
        // A connector has no state to let go, and would never trim its ticks. Generations share a clock.
        let jobs = catalog.jobs.values().filter(|job| !job.is_outgoing());
        for job in jobs.filter(|job| job.plan.connector.is_none()) {
            let clock = self.clocks.entry(job.id).or_default();
            let is_due = self.periods.is_multiple_of(periods(clock.rounds_without_input));
            if is_due && clock.round.unanswered == 0 {
                clock.start_round(job, catalog, &mut self.calls);
            }
        }
        for job in catalog.jobs.values() {
            let state = |job: JobId| self.clocks.get(&job).map(|it| it.awaits_input);
            let is_fed = |writer| state(writer) == Some(Some(false));
            if state(job.id).is_some_and(|it| it != Some(false))
                && input_writers(job, catalog).any(|(_, writer)| is_fed(writer))
            {
                self.clocks.entry(job.id).or_default().awaits_input = Some(false);
            }
        }
    }

    /// The next command to send. Each must be answered, if only with a failure.
    pub fn poll_call(&mut self) -> Option<(Call, Command)> {
        self.calls.pop_front()
    }

    /// Takes the outcome of a command.
    pub fn handle_answer(&mut self, call: Call, outcome: Result<Answer, Failure>) {
        let Some(clock) = self.clocks.get_mut(&call.job) else { return };
        match (call.purpose, outcome) {
            (Purpose::Tick, Ok(Answer::Ticked(it))) => clock.handle_answer(call.shard, Some(it)),
            (Purpose::Tick, _) => clock.handle_answer(call.shard, None),
            (Purpose::Hold(tag, through), Ok(_)) => {
                let call = Call { purpose: Purpose::Trim, ..call };
                self.calls.push_back((call, Command::Trim(vec![(tag, through)])));
            }
            (Purpose::Hold(..) | Purpose::Trim, _) => {}
        }
    }
}

impl Clock {
    fn start_round(&mut self, job: &Job, catalog: &Catalog, calls: &mut VecDeque<(Call, Command)>) {
        let inputs = || job.tasks().flat_map(|(task, _)| job.partitions(task, Access::Read));
        let mut shards = match self.reading {
            Some(_) => BTreeSet::from_iter(inputs().map(|tag| catalog.home(tag))),
            // The last reading may be only on a shard that the partitions have just left.
            None => catalog.shards_of(inputs()).collect(),
        };
        // A job that is being replaced may have other inputs, and reads them until it closes.
        if let Some(old) = catalog.outgoing(job).filter(|_| job.replacement().is_some()) {
            let tags = old.tasks().flat_map(|(task, _)| old.partitions(task, Access::Read));
            shards.extend(tags.map(|tag| catalog.home(tag)));
        }
        // A task that has read no tick dates its records at zero, and a move may have hidden the first
        // tick from it. So that tick is logged again, and no time before it counts.
        if self.reading.is_some_and(|it| it.passed_ms == 0) {
            let homes = Vec::from_iter(inputs().map(|tag| catalog.home(tag)));
            if homes != self.homes_at_zero {
                self.earlier.clear();
            }
            self.homes_at_zero = homes;
        }
        // A job that is stopped would act on a notice long after the shortage.
        let shortage =
            job.running.then(|| self.shortages.start_round(self.stamp, catalog.format())).flatten();
        self.round = Round {
            note: TickNote { shortage, awaits_input: self.awaits_input == Some(true) },
            ..Round::default()
        };
        for (_, what) in
            catalog.moves().filter(|(_, it)| inputs().any(|tag| it.tags.contains(&tag)))
        {
            shards.insert(what.to);
            self.round.is_moving = true;
        }
        (self.round.unanswered, self.rounds) = (shards.len(), self.rounds + 1);
        let is_asking = self.awaits_input != Some(false) && catalog.format() >= 23;
        // A job also writes what it had yet to finish at the backup, so its output counts only once it has input itself.
        let writers = is_asking.then(|| input_writers(job, catalog)).into_iter().flatten();
        let written = Vec::from_iter(writers.map(|(space, _)| space));
        let asked =
            Vec::from_iter(inputs().filter(|it| is_asking && !written.contains(&it.space())));
        let spaces =
            BTreeSet::from_iter(inputs().map(Tag::space).filter(|_| catalog.format() >= 23));
        for shard in shards {
            let input_spaces = spaces.iter().copied().collect();
            let tick = Tick { inputs: asked.clone(), input_spaces, ..self.tick(job, shard) };
            let call = |purpose| Call { shard, job: job.id, purpose };
            calls.push_back((call(Purpose::Tick), Command::Tick(tick)));
            if self.rounds % TRIM_ROUNDS == FIRST_TRIM_ROUND {
                let purpose = Purpose::Hold(job.ticks(), self.stamp);
                calls.push_back((call(purpose), holds(job, shard, catalog)));
            }
        }
    }

    fn tick(&self, job: &Job, shard: ShardId) -> Tick<Bytes> {
        // A clock that stands still, as on a full disk, stores nothing.
        let is_news = self.has_changed || self.round.note.shortage.is_some();
        let news = self.reading.filter(|_| is_news || !self.earlier.contains_key(&shard));
        Tick {
            space: job.ticks().space(),
            after: self.stamp,
            time_ms: news.map_or(0, |it| it.passed_ms),
            data: news.map(|it| it.encode(&self.round.note)).unwrap_or_default(),
            inputs: Vec::new(),
            input_spaces: Vec::new(),
        }
    }

    fn handle_answer(&mut self, shard: ShardId, answer: Option<Ticked>) {
        self.round.unanswered -= 1;
        self.round.has_failed |= answer.is_none();
        if let Some(answer) = answer {
            self.stamp = self.stamp.max(answer.stamp);
            self.round.answers.insert(shard, answer);
        }
        if self.round.unanswered == 0 {
            self.end_round();
        }
    }

    fn end_round(&mut self) {
        let is_written = self.round.answers.values().map(|it| it.is_written_since_restore).max();
        if self.awaits_input != Some(false) && !self.round.has_failed {
            self.awaits_input = Some(is_written == Some(Some(false)));
        }
        let Some(reading) = self.reading else {
            let peak_ms = self.round.answers.values().map(|it| it.peak_ms).max();
            self.reading = peak_ms.filter(|_| !self.round.has_failed).map(|it| self.reading_at(it));
            return;
        };
        let has_input = self.has_happened(|it| it.intake.took_input_ms);
        let is_shedding = self.shortages.end_round(self.round.answers.values());
        if self.round.has_failed && self.round.note.shortage.is_some() {
            self.shortages.note_lost();
        }
        // If all producers are ahead of the log, it may well be the log's time that is wrong.
        let is_closed = self.round.has_failed
            || self.round.is_moving
            || self.has_happened(|it| it.intake.closed_ms)
            || self.has_happened(|it| it.intake.refused_ahead_ms) && !has_input;
        let open_ms = if is_closed { 0 } else { self.least_uptime_gained_ms() };
        let step_ms = open_ms.min(max_step_ms(self.rounds_without_input));
        self.rounds_without_input =
            if has_input || is_shedding { 0 } else { self.rounds_without_input + 1 };
        self.reading = Some(self.reading_at(reading.passed_ms.saturating_add(step_ms)));
        self.has_changed = self.reading != Some(reading);
        self.earlier = std::mem::take(&mut self.round.answers);
    }

    fn reading_at(&self, passed_ms: u64) -> Reading {
        let lead_ms = ROUNDS_TO_COUNT * max_step_ms(self.rounds_without_input + ROUNDS_TO_COUNT);
        let promised_ms = self.reading.map_or(0, |it| it.bound_ms);
        Reading { passed_ms, bound_ms: passed_ms.saturating_add(lead_ms).max(promised_ms) }
    }

    /// Whether, on any shard, the uptime that `when` gives is since the round before.
    fn has_happened(&self, when: impl Fn(&Ticked) -> Option<u64>) -> bool {
        self.round.answers.iter().any(|(shard, answer)| {
            when(answer) >= Some(self.earlier.get(shard).map_or(0, |it| it.uptime_ms))
        })
    }

    fn least_uptime_gained_ms(&self) -> u64 {
        let gains = self.round.answers.iter().map(|(shard, answer)| {
            self.earlier.get(shard).map_or(0, |it| answer.uptime_ms.saturating_sub(it.uptime_ms))
        });
        gains.min().unwrap_or(0)
    }
}

/// The space of each input of a job that another job writes, with that job.
fn input_writers(job: &Job, catalog: &Catalog) -> impl Iterator<Item = (u32, JobId)> {
    let inputs =
        job.plan.streams.iter().zip(&job.stream_spaces).filter(|it| it.0.access == Access::Read);
    inputs.filter_map(|(_, &space)| {
        let mut users = catalog.users(catalog.stream_in(space)?);
        let (writer, _) =
            users.find(|(it, access)| *access != Access::Read && !it.is_outgoing())?;
        Some((space, writer.id))
    })
}

/// The periods from one round to the next.
fn periods(rounds_without_input: u64) -> u64 {
    if rounds_without_input < IDLE_AFTER_ROUNDS { 1 } else { IDLE_PERIODS }
}

fn max_step_ms(rounds_without_input: u64) -> u64 {
    periods(rounds_without_input) * PERIOD.as_millis() as u64 + MAX_DELAY_MS
}

/// Keeps the shard's ticks for each task that reads them, even if that has never run.
fn holds(job: &Job, shard: ShardId, catalog: &Catalog) -> Command {
    let readers = job.tasks().filter(|&(task, _)| {
        job.partitions(task, Access::Read).any(|tag| catalog.has_been_on(tag, shard))
    });
    Command::Hold(readers.map(|(task, _)| (task.holder(), job.ticks(), Stamp::ZERO)).collect())
}
