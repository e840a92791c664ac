//! An operator who rescales billing again and again, whatever else is going on.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::Stage;

/// How long one rescale may take, with all the faults that hold it up.
const PATIENCE: Duration = Duration::from_secs(120);

impl Stage {
    /// Rescales a job that started with `tasks` for as long as `goes_on`, to anything from one task to
    /// four times as many. Each rescale must end.
    pub fn rescale(
        &self,
        seed: u64,
        tasks: u32,
        goes_on: impl Fn() -> bool,
        tell: impl Fn(&str),
    ) -> Result<()> {
        let (mut dice, mut rescales) = (Xoshiro256PlusPlus::seed_from_u64(seed), 0);
        while goes_on() {
            sleep(Duration::from_millis(dice.random_range(0..1000)));
            let command =
                format!("job rescale billing --tasks {}", dice.random_range(1..=4 * tasks));
            let start = Instant::now();
            let arguments = Vec::from_iter(command.split(' ').chain(["--wait", "10s"]));
            let answer = loop {
                match self.cli().run(&arguments) {
                    Err(_) if start.elapsed() < PATIENCE => sleep(Duration::from_millis(50)),
                    outcome => break outcome?,
                }
            };
            tell(answer.trim());
            rescales += 1;
        }
        ensure!(rescales > 0, "the job was never rescaled");
        Ok(())
    }
}
