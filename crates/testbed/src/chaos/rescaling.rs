//! An operator who rescales billing again and again, whatever else is going on.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::ProxiedCluster;

/// How long one rescale may take, with all the faults that hold it up.
const TIMEOUT: Duration = Duration::from_secs(120);

impl ProxiedCluster {
    /// Rescales a job that started with `tasks` for as long as `goes_on`, to anything up to twice as many.
    /// Each rescale must end, unless the job cannot have so few.
    pub fn rescale(
        &self,
        seed: u64,
        tasks: u32,
        goes_on: impl Fn() -> bool,
        tell: impl Fn(&str),
    ) -> Result<()> {
        let (mut rng, mut rescales) = (Xoshiro256PlusPlus::seed_from_u64(seed), 0);
        while goes_on() {
            sleep(Duration::from_millis(rng.random_range(0..2000)));
            let (tasks, start) = (rng.random_range(2..=2 * tasks).to_string(), Instant::now());
            loop {
                match self
                    .cli()
                    .run(&["job", "rescale", "billing", "--tasks", &tasks, "--wait", "10s"])
                {
                    Err(error) if format!("{error:#}").contains("needs a task on each") => break,
                    Err(_) if start.elapsed() < TIMEOUT => sleep(Duration::from_millis(100)),
                    outcome => {
                        tell(outcome?.lines().next().unwrap_or_default());
                        rescales += 1;
                        break;
                    }
                }
            }
        }
        ensure!(rescales > 0, "the job was never rescaled");
        Ok(())
    }
}
