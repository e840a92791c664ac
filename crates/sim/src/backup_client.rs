//! A client that takes one backup, as `tagline backup` does.

use std::sync::Arc;
use std::time::Duration;

use tagline_backup::{Backup, BackupError, BackupOptions, BackupRun, MemoryFiles, Progress};
use tagline_log::{ClusterIdentity, Session, Topology};

use crate::{Program, ms};

/// Takes one backup. It can be killed or paused at any step.
pub struct BackupClient {
    session: Session,
    run: Option<BackupRun>,
    began: Option<Duration>,
    /// What came of the backup, once it is over.
    pub outcome: Option<Result<Backup, BackupError>>,
}

impl BackupClient {
    /// Limits so small that a short run meets all of them.
    pub const OPTIONS: BackupOptions = BackupOptions {
        is_full: false,
        checks_earlier_files: true,
        is_secured: false,
        max_bytes_per_second: 16 << 20,
        lease: ms(2000),
        patience: ms(10_000),
        file_bytes: 8 << 10,
    };

    /// For [`World::launch`](crate::World::launch).
    pub fn new(topology: Topology, seed: u64, files: &MemoryFiles, options: BackupOptions) -> Self {
        let (run, outcome) = match BackupRun::begin(
            Arc::new(files.clone()),
            ClusterIdentity::new("simulated", 1),
            options,
            seed,
            &|_, _| {},
        ) {
            Ok(run) => (Some(run), None),
            Err(error) => (None, Some(Err(error))),
        };
        Self { session: Session::new(topology, seed), run, began: None, outcome }
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        self.run.as_ref().map(BackupRun::progress).unwrap_or_default()
    }
}

impl Program for BackupClient {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        let elapsed = now - *self.began.get_or_insert(now);
        if let Some(outcome) =
            self.run.as_mut().and_then(|it| it.advance(&mut self.session, elapsed))
        {
            self.outcome = Some(outcome);
        }
        false
    }
}
