//! Taking a backup: a cut, a copy of what lies below it, and a manifest.
//!
//! Whatever spoils a cut has one remedy, which is to take another. The copy then goes on from what
//! it has, just as it goes on from an earlier backup.

mod copy;
mod cut;
mod draft;
mod pace;
mod sources;
mod tag_group;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tagline_log::backup::BackupId;
use tagline_log::protocol::NodeQuery;
use tagline_log::{CallId, ClusterIdentity, Event, Session, ShardId, Tag};

use self::copy::Copy;
use self::cut::Cut;
use self::draft::Draft;
use self::pace::CopyThrottle;
use crate::layout::Manifest;
use crate::{Backup, BackupError, Files, RestoreSource};

/// A backup is given up when so many cuts have been made and then spoiled.
const MAX_CUTS: u32 = 10;
/// How often a node is asked for the topology, since replicas may move during a backup.
const TOPOLOGY_INTERVAL: Duration = Duration::from_secs(1);

/// How a backup is taken.
#[derive(Clone, Debug)]
pub struct BackupOptions {
    /// Whether to copy everything, and share no file with an earlier backup.
    pub is_full: bool,
    /// Whether the files that it would share are read and checked first, or only their lengths are.
    pub checks_earlier_files: bool,
    /// Whether the cluster has its clients log in. It is noted for a restore.
    pub is_secured: bool,
    /// The greatest rate of reading from the cluster.
    pub max_bytes_per_second: u64,
    /// How long the shards keep what has yet to be copied, after they last heard from the backup.
    pub lease: Duration,
    /// The backup is given up when nothing has been copied for this long.
    pub patience: Duration,
    /// The size at which a file is full.
    pub file_bytes: u64,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self {
            is_full: false,
            checks_earlier_files: true,
            is_secured: false,
            max_bytes_per_second: 128 << 20,
            lease: Duration::from_secs(30),
            patience: Duration::from_secs(60),
            file_bytes: 32 << 20,
        }
    }
}

/// How far a backup has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// What it has read from the cluster.
    pub copied_bytes: u64,
    /// An estimate of what it has yet to read.
    pub bytes_left: u64,
    /// How many cuts it has made.
    pub cuts: u32,
}

/// Why the present cut cannot be finished.
enum Setback {
    NewCut(String),
    /// The shard's slices of this tag do not go on from those in the files.
    Mismatch(ShardId, Tag),
    Failed(BackupError),
}

impl From<BackupError> for Setback {
    fn from(error: BackupError) -> Self {
        Self::Failed(error)
    }
}

/// Where the copy goes. It lasts from one cut to the next.
struct Output {
    draft: Draft,
    file_bytes: u64,
    pace: CopyThrottle,
    copied_bytes: u64,
    copied_at: Duration,
}

impl Output {
    fn note_page(&mut self, bytes: u64, is_strained: bool, now: Duration) {
        self.pace.note_page(bytes, is_strained);
        (self.copied_bytes, self.copied_at) = (self.copied_bytes + bytes, now);
    }
}

/// The taking of one backup. It has no sockets and no clock, but blocks while it writes its files.
///
/// Its driver moves the session's messages, and calls [`BackupRun::advance`] after any input and at
/// every [`TICK`](tagline_log::TICK). The session must be used for nothing else.
pub struct BackupRun {
    cluster: ClusterIdentity,
    options: BackupOptions,
    output: Output,
    cut: Option<Cut>,
    copy: Option<Copy>,
    /// None once the run is over.
    next_cut_at: Option<Duration>,
    cuts_made: u32,
    /// How many attempts have failed since a cut was last made.
    failures: u32,
    last_setback: Option<String>,
    /// Whether some shard's slices have failed to go on from those in the files.
    has_met_mismatch: bool,
    /// The calls that have the shards forget the last cut.
    endings: BTreeSet<CallId>,
    next_topology_at: Duration,
    rng: SmallRng,
}

impl BackupRun {
    /// Begins a backup of `cluster` among `files`, which nobody else may write to meanwhile.
    /// `progress` is told how much of the last backup has been checked, and of how much.
    pub fn begin(
        files: Arc<dyn Files>,
        cluster: ClusterIdentity,
        options: BackupOptions,
        seed: u64,
        progress: &dyn Fn(u64, u64),
    ) -> Result<Self, BackupError> {
        let output = Output {
            draft: Draft::begin(files, &cluster, &options, progress)?,
            file_bytes: options.file_bytes,
            pace: CopyThrottle::new(options.max_bytes_per_second),
            copied_bytes: 0,
            copied_at: Duration::ZERO,
        };
        Ok(Self {
            cluster,
            options,
            output,
            cut: None,
            copy: None,
            next_cut_at: Some(Duration::ZERO),
            cuts_made: 0,
            failures: 0,
            last_setback: None,
            has_met_mismatch: false,
            endings: BTreeSet::new(),
            next_topology_at: TOPOLOGY_INTERVAL,
            rng: SmallRng::seed_from_u64(seed),
        })
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        let bytes_left = self.copy.as_ref().map_or(0, |copy| copy.bytes_left);
        Progress { copied_bytes: self.output.copied_bytes, bytes_left, cuts: self.cuts_made }
    }

    /// Does what can be done, and gives the outcome once. `now` counts from the first call.
    pub fn advance(
        &mut self,
        session: &mut Session,
        now: Duration,
    ) -> Option<Result<Backup, BackupError>> {
        let outcome = match self.step(session, now) {
            Ok(backup) => Ok(backup?),
            Err(Setback::Failed(error)) => Err(error),
            Err(Setback::NewCut(why)) => Err(self.retry(why, session, now).err()?),
            Err(Setback::Mismatch(shard, tag)) => {
                let why = format!("shard {shard} has other slices of tag {tag} than were copied");
                let retried = self.retry(why, session, now);
                // A recovery or a rollback seldom takes only one shard back, and each would cost a cut.
                match std::mem::replace(&mut self.has_met_mismatch, true) {
                    true => self.output.draft.forget_all(),
                    false => self.output.draft.forget(shard),
                }
                Err(retried.err()?)
            }
        };
        self.stop(session);
        Some(outcome)
    }

    /// Ends the run, and removes its folder unless that is complete. It should then be advanced
    /// until it [has let go](BackupRun::has_let_go), or else the shards wait out its lease.
    pub fn stop(&mut self, session: &mut Session) {
        self.end_cut(session);
        self.next_cut_at = None;
        self.output.draft.discard();
    }

    /// Whether the run is over, and every shard knows.
    pub fn has_let_go(&self) -> bool {
        self.next_cut_at.is_none() && self.endings.is_empty()
    }

    fn step(&mut self, session: &mut Session, now: Duration) -> Result<Option<Backup>, Setback> {
        self.output.pace.set_time(now);
        while let Some(event) = session.poll_event() {
            self.handle_event(event, now)?;
        }
        let Some(next_cut_at) = self.next_cut_at else { return Ok(None) };
        self.check_patience(now)?;
        if now >= self.next_topology_at {
            self.next_topology_at = now + TOPOLOGY_INTERVAL;
            let node = session.topology().nodes.keys().copied().choose(&mut self.rng);
            node.into_iter().for_each(|node| _ = session.inquire(node, NodeQuery::Topology));
        }
        if self.cut.is_none() && now >= next_cut_at {
            let id = BackupId(self.rng.random());
            self.cut = Some(Cut::begin(session, id, self.failures, self.options.lease));
        }
        let Some(cut) = &mut self.cut else { return Ok(None) };
        cut.advance(session, now)?;
        if cut.is_made() && self.copy.is_none() {
            (self.cuts_made, self.failures) = (self.cuts_made + 1, 0);
            self.copy = Some(Copy::new(cut));
        }
        let Some(copy) = &mut self.copy else { return Ok(None) };
        copy.advance(session, cut, &self.output, now);
        if copy.awaited().is_some() { Ok(None) } else { self.commit(session).map(Some) }
    }

    fn handle_event(&mut self, event: Event, now: Duration) -> Result<(), Setback> {
        match (event, &mut self.cut, &mut self.copy) {
            (Event::Answered { call, result }, cut, _) => {
                self.endings.remove(&call);
                cut.as_mut().map_or(Ok(()), |cut| cut.handle_answer(call, &result))
            }
            (Event::Told { call, reply }, Some(cut), Some(copy)) => {
                copy.handle_reply(call, reply, cut, &mut self.output, now)
            }
            _ => Ok(()),
        }
    }

    fn check_patience(&self, now: Duration) -> Result<(), BackupError> {
        if now < self.output.copied_at + self.options.patience {
            return Ok(());
        }
        let shard =
            self.copy.as_ref().map_or(self.cut.as_ref().and_then(Cut::awaited), Copy::awaited);
        let why = shard.map(|shard| format!("shard {shard} does not answer"));
        Err(BackupError::GivenUp(why.or(self.last_setback.clone()).unwrap_or_default()))
    }

    fn commit(&mut self, session: &mut Session) -> Result<Backup, Setback> {
        let (Some(cut), Some(copy)) = (&self.cut, &mut self.copy) else {
            unreachable!("only a copy is committed");
        };
        let draft = &self.output.draft;
        let manifest = Manifest {
            // The session may not have heard yet that the format was raised.
            log_format: copy
                .snapshots
                .values()
                .map(|it| it.format())
                .fold(session.topology().format(), u32::max),
            cluster: self.cluster.clone(),
            is_secured: self.options.is_secured,
            cut: cut.stamp,
            highest_frontier: cut.highest_frontier,
            shards: copy
                .states
                .iter()
                .map(|(&shard, state)| draft.describe(shard, state))
                .collect(),
        };
        let backup =
            Backup::new(draft.folder.clone(), manifest, std::mem::take(&mut copy.snapshots));
        // The session's topology may have been out of date. The catalog at the cut cannot be.
        let catalog = backup.catalog()?;
        if catalog.version > 0 && !catalog.shards.keys().eq(copy.states.keys()) {
            session.learn(&catalog.topology());
            return Err(Setback::NewCut("the cluster's shards have changed".into()));
        }
        let path = draft.commit(&backup.manifest, &copy.states)?;
        Ok(backup.moved_to(path))
    }

    fn retry(
        &mut self,
        why: String,
        session: &mut Session,
        now: Duration,
    ) -> Result<(), BackupError> {
        if self.cuts_made >= MAX_CUTS {
            return Err(BackupError::GivenUp(format!(
                "{MAX_CUTS} cuts were spoiled; at last, {why}"
            )));
        }
        tracing::info!(why, "the backup takes a new cut");
        self.next_cut_at = Some(now + self.cut.as_ref().map_or(Duration::ZERO, Cut::timeout));
        self.failures += u32::from(self.copy.is_none());
        self.last_setback = Some(why);
        self.end_cut(session);
        Ok(())
    }

    fn end_cut(&mut self, session: &mut Session) {
        if let Some(copy) = self.copy.take() {
            copy.stop(&mut self.output);
        }
        if let Some(cut) = self.cut.take() {
            let earlier =
                std::mem::replace(&mut self.endings, cut.end(session).into_iter().collect());
            earlier.into_iter().for_each(|call| session.cancel(call));
        }
    }
}
