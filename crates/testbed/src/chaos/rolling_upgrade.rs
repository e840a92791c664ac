//! An operator who takes every process to the next release and finishes the upgrade, whatever else goes on.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tagline_log::FORMAT;
use tagline_log::format::NEWEST_VARIABLE;

use super::ProxiedCluster;
use crate::cluster::{Cli, Layout};

const PATIENCE: Duration = Duration::from_secs(90);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

type Releases = [Vec<String>; 2];

impl ProxiedCluster {
    /// Starts a cluster of the `old` release, or else of this one acting as that. Commands are run by the `new`,
    /// since the old is turned away in the end. Also gives the words that start each release.
    pub fn start_before_upgrade(
        old: Option<&Path>,
        new: &Path,
        layout: Layout,
    ) -> Result<(Self, Releases)> {
        let words = |format: u32, program: &Path| {
            vec!["env".into(), format!("{NEWEST_VARIABLE}={format}"), program.display().to_string()]
        };
        let releases =
            [words(FORMAT - u32::from(old.is_none()), old.unwrap_or(new)), words(FORMAT, new)];
        let home = tempfile::tempdir()?;
        let script = home.path().join("old-release");
        fs::write(&script, format!("#!/bin/sh\nexec '{}' \"$@\"\n", releases[0].join("' '")))?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
        let mut cluster = Self::start(&script, layout)?;
        cluster.cli = Cli::new(new, cluster.cli.address());
        cluster.everyone().for_each(|member| cluster.install(member, &releases[0]));
        Ok((cluster, releases))
    }

    /// Spreads the restarts over `time`. Two processes go back to the old release on the way.
    pub fn upgrade_all(
        &self,
        [old, new]: &Releases,
        (seed, time): (u64, Duration),
        tell: impl Fn(&str),
    ) -> Result<()> {
        let mut members = Vec::from_iter(self.everyone());
        members.shuffle(&mut StdRng::seed_from_u64(seed));
        let (last, others) = members.split_at(1);
        let rounds = [(others, new), (&others[..2], old), (&others[..2], new), (last, new)];
        for (members_of_round, program) in rounds {
            for &member in members_of_round {
                sleep(time / (members.len() as u32 + 4));
                let which = if program == new { "new" } else { "old" };
                tell(&format!("{} gets the {which} release", self.name(member)));
                self.install(member, program);
                let (process, start) = (self.terminate(member)?, Instant::now());
                while process.is_some_and(|process| !process.has_ended()) {
                    ensure!(start.elapsed() < PATIENCE, "{} does not stop", self.name(member));
                    sleep(RETRY_PAUSE);
                }
            }
        }

        let start = Instant::now();
        loop {
            match self.cli.run(&["upgrade", "finish"]) {
                Err(_) if start.elapsed() < PATIENCE => sleep(RETRY_PAUSE),
                outcome => return outcome.map(|said| said.lines().take(1).for_each(tell)),
            }
        }
    }
}
