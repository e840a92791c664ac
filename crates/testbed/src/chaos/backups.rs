//! An operator who takes one backup after another, whatever else is going on, and kills some of them.

use std::path::Path;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::Stage;
use crate::cluster::BackupReport;

/// One backup in so many is killed.
const BACKUPS_PER_KILL: u32 = 4;

impl Stage {
    /// Takes backups for as long as `goes_on`, and gives those that were reported as complete. Faults
    /// may stop any, but not all, and every one that is complete must still be whole at the end.
    pub fn take_backups(
        &self,
        folder: &Path,
        seed: u64,
        goes_on: impl Fn() -> bool,
        tell: impl Fn(&str),
    ) -> Result<Vec<BackupReport>> {
        let (mut dice, mut complete) = (Xoshiro256PlusPlus::seed_from_u64(seed), Vec::new());
        while goes_on() {
            let mut command = self.cli().command();
            command.args(["backup", "--json", "--to"]).arg(folder);
            command.args(dice.random_ratio(1, 8).then_some("--full"));
            let mut backup = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
            if dice.random_ratio(1, BACKUPS_PER_KILL) {
                sleep(Duration::from_millis(dice.random_range(0..200)));
                backup.kill()?;
            }
            let output = backup.wait_with_output()?;
            let complaint = String::from_utf8_lossy(&output.stderr);
            match output.status.code() {
                Some(0) => {
                    let report: BackupReport = serde_json::from_slice(&output.stdout)?;
                    tell(&format!("took {}", report.backup));
                    complete.push(report);
                }
                None => tell("killed a backup"),
                Some(code) => {
                    ensure!(
                        code == 1 && !complaint.contains("damaged"),
                        "a backup said: {complaint}"
                    );
                    tell(&format!("a backup failed: {}", complaint.trim()));
                }
            }
            sleep(Duration::from_millis(dice.random_range(0..2000)));
        }
        ensure!(!complete.is_empty(), "no backup could be taken");
        for report in &complete {
            self.cli().run(&["backup", "verify", "--from", &report.backup])?;
        }
        Ok(complete)
    }
}
