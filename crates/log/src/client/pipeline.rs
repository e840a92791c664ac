//! One writer's records between `append` and their fate.
//!
//! Records are packed into runs. A run is resent unchanged until it is saved or finally refused,
//! and the shard takes runs only in order, so what is saved is always a prefix of what was
//! appended, with nothing doubled.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::command::RUNS_IN_FLIGHT;
use crate::protocol::RequestId;
use crate::record::PackedRun;
use crate::{Append, Failure, Record, Refusal, ShardId, Stamp, Tag, WriterId};

/// A run takes no more records once it is this large.
const RUN_BYTES: usize = 512 << 10;
/// A writer that is in no hurry for its answers wants them at once if it has more than this unsaved.
const UNHURRIED_RECORDS: u64 = 2;
const UNHURRIED_BYTES: usize = 32 << 10;

/// Who is to write, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterSpec {
    /// The writer's lasting name.
    pub id: WriterId,
    /// The shard that stores its records, or one that it was [moved](crate::Move) from.
    pub home: ShardId,
    /// Its right to the name: it replaces instances with this claim or a lower one.
    pub claim: u64,
    /// Whether it may use reserved disk space, and waits for room rather than being refused.
    /// For writers whose appends lead to trimming.
    pub reserved: bool,
}

pub(super) struct Pipeline {
    pub spec: WriterSpec,
    /// That of its fence.
    token: u64,
    /// See [`Append::is_bound`].
    pub is_bound: bool,
    /// See [`Session::defer_answers`](super::Session::defer_answers).
    pub defers_answers: bool,
    /// Known once the fence is committed.
    pub instance: Option<u64>,
    /// Sealed runs, oldest first. Those with an attempt are always a prefix.
    runs: VecDeque<Run>,
    /// The run that still takes records.
    open: Draft,
    /// A run has failed: nothing is sent until the runs before it are settled.
    draining: bool,
    pub unsaved_bytes: usize,
}

#[derive(Default)]
struct Draft {
    numbers: Range<u64>,
    packed: Vec<u8>,
    /// The sum of its records' [`Record::packed_len`].
    bytes: usize,
    unjoined: Vec<Tag>,
}

struct Run {
    numbers: Range<u64>,
    packed: Bytes,
    bytes: usize,
    /// Shared tags that the home shard must join before the run is sent.
    unjoined: Vec<Tag>,
    attempt: Option<RequestId>,
    /// An attempt went unanswered, so a later refusal does not prove that it was not saved.
    doubtful: bool,
}

/// What a failed attempt means for the writer.
pub(super) struct AppendFailure {
    /// Later attempts, whose answers no longer count.
    pub void: Vec<RequestId>,
    /// Why the writer is over, if it is, and which numbers may have been saved all the same.
    pub end: Option<(Refusal, Range<u64>)>,
}

impl Pipeline {
    pub fn new(spec: WriterSpec, token: u64) -> Self {
        let open = Draft { numbers: 1..1, ..Draft::default() };
        Self {
            spec,
            token,
            is_bound: false,
            defers_answers: false,
            instance: None,
            runs: VecDeque::new(),
            open,
            draining: false,
            unsaved_bytes: 0,
        }
    }

    /// Queues a prepared record and returns its number.
    pub fn push(&mut self, record: &Record, unjoined: &[Tag]) -> u64 {
        if self.open.bytes + record.packed_len() > RUN_BYTES {
            self.seal();
        }
        record.pack_into(&mut self.open.packed);
        self.open.unjoined.extend(unjoined);
        self.open.bytes += record.packed_len();
        self.unsaved_bytes += record.packed_len();
        self.open.numbers.end += 1;
        self.open.numbers.end - 1
    }

    fn seal(&mut self) {
        if !self.open.numbers.is_empty() {
            let next = self.open.numbers.end;
            let draft = Draft { numbers: next..next, ..Draft::default() };
            let Draft { numbers, packed, bytes, unjoined } =
                std::mem::replace(&mut self.open, draft);
            let packed = packed.into();
            self.runs.push_back(Run {
                numbers,
                packed,
                bytes,
                unjoined,
                attempt: None,
                doubtful: false,
            });
        }
    }

    /// Sends the runs that may go now, up to `most_runs`, and says whether that held one back.
    pub fn send(
        &mut self,
        most_runs: usize,
        after: Stamp,
        is_joined: impl Fn(Tag) -> bool,
        mut send: impl FnMut(Append<Bytes>, usize) -> RequestId,
    ) -> bool {
        let Some(instance) = self.instance else { return false };
        self.draining &= self.runs.front().is_some_and(|run| run.attempt.is_some());
        if self.draining {
            return false;
        }
        if self.runs.len() < RUNS_IN_FLIGHT {
            self.seal();
        }
        let WriterSpec { id: writer, reserved, .. } = self.spec;
        let unsent = self.runs.iter_mut().take(RUNS_IN_FLIGHT).filter(|run| run.attempt.is_none());
        for (sent, run) in unsent.enumerate() {
            run.unjoined.retain(|&tag| !is_joined(tag));
            if !run.unjoined.is_empty() || sent == most_runs {
                return run.unjoined.is_empty();
            }
            let (token, first, packed) = (self.token, run.numbers.start, run.packed.clone());
            let is_bound = self.is_bound;
            let append =
                Append { writer, instance, token, first, after, reserved, run: packed, is_bound };
            run.attempt = Some(send(append, run.bytes));
        }
        false
    }

    /// Whether the answer to the next run may wait. The first tells the writer that all is well.
    pub fn is_unhurried(&self) -> bool {
        let first = self.runs.front().map_or(self.open.numbers.start, |run| run.numbers.start);
        self.defers_answers
            && first > 1
            && self.open.numbers.end - first <= UNHURRIED_RECORDS
            && self.unsaved_bytes <= UNHURRIED_BYTES
    }

    /// Changes the home, and returns the shared tags that the new one must join.
    pub fn move_to(&mut self, home: ShardId) -> Vec<Tag> {
        self.spec.home = home;
        self.seal();
        for run in &mut self.runs {
            run.unjoined.clear();
            PackedRun(&run.packed).walk(|slice| run.unjoined.push(slice.tag));
            run.unjoined.retain(|tag| tag.is_shared());
        }
        self.runs.iter().flat_map(|run| &run.unjoined).copied().collect()
    }

    pub fn attempts(&self) -> impl Iterator<Item = RequestId> {
        self.runs.iter().map_while(|run| run.attempt)
    }

    /// Settles the oldest run, if `attempt` is its own, and returns its numbers.
    pub fn saved(&mut self, attempt: RequestId) -> Option<Range<u64>> {
        let run = self.runs.pop_front_if(|run| run.attempt == Some(attempt))?;
        self.unsaved_bytes -= run.bytes;
        Some(run.numbers)
    }

    pub fn failed(&mut self, attempt: RequestId, failure: Failure) -> AppendFailure {
        let at = self.attempts().position(|id| id == attempt).expect("void attempts are dropped");
        self.runs[at].attempt = None;
        self.runs[at].doubtful |= failure == Failure::Unknown;
        let mut void = Vec::new();
        for run in self.runs.iter_mut().skip(at + 1) {
            run.doubtful |= run.attempt.is_some();
            void.extend(run.attempt.take());
        }
        self.draining = true;
        let end = match failure {
            Failure::Refused(refusal) if at == 0 && self.is_final(refusal) => {
                Some((refusal, self.doubtful_numbers()))
            }
            _ => None,
        };
        AppendFailure { void, end }
    }

    fn is_final(&self, refusal: Refusal) -> bool {
        match refusal {
            Refusal::NotLeader(_) | Refusal::Busy | Refusal::Moved(_) => false,
            // Every run before the oldest was saved, so the shard has been rolled back, or may have been.
            Refusal::OutOfOrder => true,
            // Only the shard's state can say what became of a doubtful run, so wait for room.
            Refusal::DiskFull => !self.spec.reserved && !self.runs[0].doubtful,
            Refusal::Replaced
            | Refusal::ForeignTag(_)
            | Refusal::NoRoom(_)
            | Refusal::Retired(_)
            | Refusal::Invalid(_)
            | Refusal::Unmovable
            | Refusal::GivenUp
            | Refusal::AlreadyStored
            | Refusal::UnknownProducer
            | Refusal::MayBeStored
            | Refusal::ClockSkew(_)
            | Refusal::AheadOfLog(_)
            | Refusal::StaleClaim(_)
            | Refusal::StalePolicy(_)
            | Refusal::Closed
            | Refusal::BackupLapsed
            | Refusal::CopyOutdated
            | Refusal::Transaction(_)
            | Refusal::SendSingly
            | Refusal::Forbidden => true,
        }
    }

    /// Nothing can have been saved behind a run that certainly was not.
    fn doubtful_numbers(&self) -> Range<u64> {
        let first = self.runs[0].numbers.start;
        let last = self.runs.iter().take_while(|run| run.doubtful).last();
        first..last.map_or(first, |run| run.numbers.end)
    }
}
