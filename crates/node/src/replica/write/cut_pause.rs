//! The publishes that a leader keeps back while the shards agree on a backup's [cut](tagline_log::backup).
//!
//! A producer may have read, on another shard, a record beyond the cut, and its request does not show that. So
//! from the cut's preparation until this shard is taken past it, publishes wait here, in order. To refuse them
//! would let a retry be overtaken. One that gets by, as under a new leader, spoils the cut instead.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::backup::{BackupId, BackupStep};
use tagline_log::{Command, Operation, Stamp};

/// No backup keeps producers waiting for longer.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

pub(super) struct CutPause<T> {
    /// When it stops waiting for each cut, and that cut's stamp once it is set.
    cuts: BTreeMap<BackupId, (Duration, Stamp)>,
    held: Vec<T>,
}

impl<T> CutPause<T> {
    pub fn new() -> Self {
        Self { cuts: BTreeMap::new(), held: Vec::new() }
    }

    /// Notes the next operation to be queued, and says whether it must be [held](Self::hold).
    pub fn must_hold(&mut self, operation: &Operation, now: Duration) -> bool {
        let Operation::Command(command) = operation else { return false };
        match *command {
            Command::Publish(_) | Command::Stage(_) => return !self.cuts.is_empty(),
            Command::Advance(stamp) => self.cuts.retain(|_, (_, cut)| *cut > stamp),
            Command::Backup((id, BackupStep::Prepare { timeout_ms })) => {
                let pause = Duration::from_millis(timeout_ms.into()).min(LONGEST_PAUSE);
                self.cuts.entry(id).or_insert((now + pause, Stamp::MAX));
            }
            Command::Backup((id, BackupStep::SetCut { cut, .. })) => {
                self.cuts.entry(id).and_modify(|it| it.1 = cut);
            }
            Command::Backup((id, _)) => _ = self.cuts.remove(&id),
            _ => {}
        }
        false
    }

    pub fn hold(&mut self, publish: T) {
        self.held.push(publish);
    }

    /// Those that may be queued now. It must be called after each operation that was not held.
    pub fn release(&mut self, now: Duration) -> Vec<T> {
        self.cuts.retain(|_, (until, _)| now < *until);
        if self.cuts.is_empty() { std::mem::take(&mut self.held) } else { Vec::new() }
    }
}
