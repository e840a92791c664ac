//! One attempt at a [cut](tagline_log::backup) on every shard, and the leases that follow it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::backup::{BackupId, BackupStep};
use tagline_log::{
    Answer, CallId, Command, Failure, Operation, Refusal, Session, ShardId, Stamp, Tag,
};

use super::Setback;
use crate::BackupError;

/// How far ahead of every shard the first attempt puts its cut. The shards' stamps jump by this. A later
/// attempt waits for the rest of its lead to pass, so that stamps stay within [`tagline_log::MAX_STAMP_LEAD`].
const LEAD: Duration = Duration::from_millis(100);
/// How long the first attempt may keep the shards waiting.
const TIMEOUT: Duration = Duration::from_millis(400);
/// Both double after each attempt that fails, up to this many times.
const MAX_DOUBLINGS: u32 = 3;
/// New commits of transactions may wait so many timeouts before that, while earlier ones are finished.
const SETTLING_TIMEOUTS: u32 = 3;
/// A lease is renewed when this part of it has passed.
const RENEWALS_PER_LEASE: u32 = 10;
/// While there is progress to tell, it is renewed this often, so that trims keep flowing.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The most tags that one renewal releases.
const MAX_RELEASED_TAGS: usize = 50_000;

pub(super) struct Cut {
    pub id: BackupId,
    /// The last stamp in the backup.
    pub stamp: Stamp,
    pub highest_frontier: Stamp,
    round: Round,
    shards: BTreeMap<ShardId, Lease>,
    calls: BTreeMap<CallId, ShardId>,
    /// What [`LEAD`] and [`TIMEOUT`] are multiplied by.
    scale: u32,
    deadline: Option<Duration>,
    /// The next round begins no earlier.
    next_round_at: Duration,
    lease: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    /// No shard is made to wait until all have shown that they answer, and that they allow it.
    Probe,
    Settle,
    Prepare,
    SetCut,
    Advance,
    Resume,
    Made,
}

#[derive(Default)]
struct Lease {
    prepared: Stamp,
    renewed_at: Duration,
    /// The tags that have been copied further since then.
    copied: BTreeMap<Tag, Stamp>,
}

impl Cut {
    /// Begins a cut of every shard that the session knows of, after so many have failed in a row.
    pub fn begin(session: &mut Session, id: BackupId, failures: u32, lease: Duration) -> Self {
        let shards = session.topology().shards.keys();
        let mut cut = Self {
            id,
            stamp: Stamp::ZERO,
            highest_frontier: Stamp::ZERO,
            round: Round::Probe,
            shards: shards.map(|&shard| (shard, Lease::default())).collect(),
            calls: BTreeMap::new(),
            scale: 1 << failures.min(MAX_DOUBLINGS),
            deadline: None,
            next_round_at: Duration::ZERO,
            lease,
        };
        cut.call_all(session, |_| Command::Backup((id, BackupStep::End)));
        cut
    }

    pub fn is_made(&self) -> bool {
        self.round == Round::Made
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    /// A shard that has yet to answer.
    pub fn awaited(&self) -> Option<ShardId> {
        self.calls.values().next().copied()
    }

    /// How long to leave the shards alone if this attempt fails.
    pub fn timeout(&self) -> Duration {
        TIMEOUT * self.scale
    }

    pub fn handle_answer(
        &mut self,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) -> Result<(), Setback> {
        let Some(shard) = self.calls.remove(&call) else { return Ok(()) };
        match (result, self.round, self.shards.get_mut(&shard)) {
            (_, _, None) => {}
            (&Ok(Answer::Reached(stamp)), Round::Prepare, Some(lease)) => lease.prepared = stamp,
            (&Ok(Answer::Reached(stamp)), Round::Resume, _) => {
                self.highest_frontier = self.highest_frontier.max(stamp);
            }
            (Ok(_), ..) => {}
            (Err(Failure::Refused(Refusal::Forbidden)), ..) => Err(BackupError::Forbidden)?,
            (Err(Failure::Refused(Refusal::DiskFull)), ..) => Err(BackupError::DiskFull(shard))?,
            (Err(_), ..) => return Err(Setback::NewCut(format!("it lapsed on shard {shard}"))),
        }
        Ok(())
    }

    /// Begins the next round if the last is over. Once the cut is made, renews leases.
    pub fn advance(&mut self, session: &mut Session, now: Duration) -> Result<(), Setback> {
        if self.is_made() {
            self.renew_leases(session, now);
        } else if let Some(shard) = self.awaited() {
            if self.deadline.is_some_and(|deadline| now > deadline) {
                return Err(Setback::NewCut(format!("shard {shard} did not answer in time")));
            }
        } else if now >= self.next_round_at {
            self.begin_next_round(session, now);
        }
        Ok(())
    }

    fn begin_next_round(&mut self, session: &mut Session, now: Duration) {
        let (id, timeout_ms) = (self.id, self.timeout().as_millis() as u32);
        self.round = match self.round {
            Round::Probe if session.topology().format() >= 23 => {
                self.deadline = Some(now + SETTLING_TIMEOUTS * self.timeout());
                let settle = BackupStep::Settle(SETTLING_TIMEOUTS * timeout_ms);
                self.call_all(session, |_| Command::Backup((id, settle.clone())));
                Round::Settle
            }
            Round::Probe | Round::Settle => {
                // Those that were prepared first have given up by then.
                self.deadline = Some(now + 2 * self.timeout());
                self.call_all(session, |_| {
                    Command::Backup((id, BackupStep::Prepare { timeout_ms }))
                });
                Round::Prepare
            }
            Round::Prepare => {
                let highest = self.shards.values().map(|lease| lease.prepared).max();
                let cut = highest.unwrap_or_default().plus((LEAD * self.scale).as_nanos() as u64);
                (self.stamp, self.next_round_at) = (cut, now + LEAD * (self.scale - 1));
                self.call_all(session, |&Lease { prepared, .. }| {
                    Command::Backup((id, BackupStep::SetCut { prepared, cut }))
                });
                Round::SetCut
            }
            Round::SetCut => {
                let cut = self.stamp;
                self.call_all(session, |_| Command::Advance(cut));
                Round::Advance
            }
            Round::Advance => {
                let renewal = self.renewal(Vec::new());
                self.shards.values_mut().for_each(|lease| lease.renewed_at = now);
                self.call_all(session, |_| renewal.clone());
                Round::Resume
            }
            Round::Resume | Round::Made => Round::Made,
        };
    }

    fn call_all(&mut self, session: &mut Session, command: impl Fn(&Lease) -> Command) {
        for (&shard, lease) in &self.shards {
            self.calls.insert(session.call(shard, command(lease)), shard);
        }
    }

    fn renewal(&self, copied: Vec<(Tag, Stamp)>) -> Command {
        let lease_ms = self.lease.as_millis().try_into().unwrap_or(u32::MAX);
        Command::Backup((self.id, BackupStep::Renew { lease_ms, copied }))
    }

    fn renew_leases(&mut self, session: &mut Session, now: Duration) {
        let (busy, mut due) = (BTreeSet::from_iter(self.calls.values().copied()), Vec::new());
        for (&shard, lease) in self.shards.iter_mut().filter(|(shard, _)| !busy.contains(shard)) {
            let longest = self.lease / RENEWALS_PER_LEASE;
            let pause =
                if lease.copied.is_empty() { longest } else { longest.min(PROGRESS_INTERVAL) };
            if now >= lease.renewed_at + pause {
                lease.renewed_at = now;
                let copied = std::iter::from_fn(|| lease.copied.pop_first());
                due.push((shard, copied.take(MAX_RELEASED_TAGS).collect()));
            }
        }
        for (shard, copied) in due {
            self.calls.insert(session.call(shard, self.renewal(copied)), shard);
        }
    }

    /// Lets a shard trim each of these tags through its stamp.
    pub fn release(&mut self, shard: ShardId, tags: impl IntoIterator<Item = (Tag, Stamp)>) {
        self.shards.get_mut(&shard).expect("only a shard of the cut is copied").copied.extend(tags);
    }

    /// Has every shard forget the cut, and returns the calls by which it does.
    pub fn end(self, session: &mut Session) -> Vec<CallId> {
        self.calls.into_keys().for_each(|call| session.cancel(call));
        let end = Operation::from(Command::Backup((self.id, BackupStep::End)));
        self.shards.into_keys().map(|shard| session.call(shard, end.clone())).collect()
    }
}
