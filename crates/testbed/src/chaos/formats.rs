//! An operator who takes every process to a new build and raises the format, whatever else is going on.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use super::Stage;
use super::network::Member;

const PATIENCE: Duration = Duration::from_secs(90);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Stage {
    /// Spreads the restarts over `time`. Two processes go back to the old build on the way.
    pub fn upgrade_all(&self, seed: u64, time: Duration, tell: impl Fn(&str)) -> Result<()> {
        let mut members = Vec::from_iter(self.everyone());
        members.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let (last, others) = members.split_last().expect("a cluster has members");
        let forth = others.iter().map(|&member| (member, true));
        let back_and_forth =
            [false, true].into_iter().flat_map(|it| [(others[0], it), (others[1], it)]);
        let steps = Vec::from_iter(forth.chain(back_and_forth));
        for &(member, is_new) in &steps {
            sleep(time / steps.len() as u32);
            self.restart_with(member, is_new, &tell)?;
        }
        self.restart_with(*last, true, &tell)?;

        let start = Instant::now();
        while let Err(error) = self.raise_format() {
            ensure!(start.elapsed() < PATIENCE, "the format could not be raised: {error:#}");
            sleep(RETRY_PAUSE);
        }
        tell("the format has been raised, and every shard has switched");
        Ok(())
    }

    fn restart_with(&self, member: Member, is_new: bool, tell: impl Fn(&str)) -> Result<()> {
        tell(&format!(
            "{} gets the {} build",
            self.name(member),
            if is_new { "new" } else { "old" }
        ));
        self.install(member, is_new);
        let (process, start) = (self.terminate(member)?, Instant::now());
        while process.is_some_and(|process| !process.has_ended()) {
            ensure!(start.elapsed() < PATIENCE, "{} does not stop", self.name(member));
            sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    fn raise_format(&self) -> Result<()> {
        self.cli().run(&["format", "raise", "--to", &tagline_log::FORMAT.to_string()]).map(drop)
    }
}
