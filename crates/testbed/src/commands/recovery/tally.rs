//! Recovery of tasks that have written many times more than they hold.
//!
//! Only the tasks that are to be killed get the large state and the long history, so that the
//! cluster writes an eighth of what it otherwise would.

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use super::{Crash, Recovery, when_ready};
use crate::cluster::Cli;
use crate::commands::setup::Setup;
use crate::tally::Tally;

const BLOCK_BYTES: u64 = 4_000;
/// The keys of a task that is not to be killed.
const FEW_KEYS: u64 = 16;

#[derive(Debug, clap::Args)]
#[group(id = "tally")]
#[command(next_help_heading = "With tally")]
pub(super) struct Options {
    /// The live state of each task that is killed
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u64).range(1..))]
    state_mb: u64,
    /// The changelog that each has written by then, rounded up to a multiple of its state
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    history_mb: u64,
}

#[derive(Serialize)]
struct Outcome {
    #[serde(flatten)]
    recovery: Recovery,
    /// Those of the lost tasks that had the large state. Others moved away before the crash.
    large_tasks_lost: usize,
    state_mb: u64,
    history_mb: u64,
    /// What all log nodes had on disk at the crash.
    disk_bytes: u64,
}

impl Options {
    /// A wrong answer is an error, since no figure means anything after it.
    pub fn run(&self, cli: &Cli, setup: &Setup, json: bool) -> Result<bool> {
        ensure!(setup.partitions.is_none(), "tally has a partition for each task");
        setup.start(cli, "tally", &[format!("block-bytes={BLOCK_BYTES}")])?;
        let mut keys = vec![FEW_KEYS; setup.tasks as usize];
        let large_keys = self.state_mb * 1_000_000 / BLOCK_BYTES;
        let status = when_ready(cli, setup)?;
        let large: Vec<_> =
            Crash::of_rack(&status).lost.iter().map(|it| it.partitions[0]).collect();
        large.iter().for_each(|&partition| keys[partition as usize] = large_keys);

        let rounds = self.history_mb.div_ceil(self.state_mb);
        let total = rounds * large_keys * large.len() as u64;
        let style = "writing history {bar:24} {bytes} of {total_bytes}, {eta} left";
        let bar =
            ProgressBar::new(total * BLOCK_BYTES).with_style(ProgressStyle::with_template(style)?);
        let outcome = Tally::run(cli.address(), &keys, |tally| {
            let progress = |left| bar.set_position(total.saturating_sub(left) * BLOCK_BYTES);
            tally.touch(|it| if large.contains(&it) { rounds } else { 1 }, progress)?;
            bar.finish_and_clear();

            let status = when_ready(cli, setup)?;
            let crash = Crash::of_rack(&status);
            let recovery = crash.cause(cli)?;
            // Every block is looked at again, by whoever has it now.
            tally.touch(|_| 1, |_| ())?;
            Ok(Outcome {
                recovery,
                large_tasks_lost: crash
                    .lost
                    .iter()
                    .filter(|it| large.contains(&it.partitions[0]))
                    .count(),
                state_mb: self.state_mb,
                history_mb: rounds * self.state_mb,
                disk_bytes: status.nodes.iter().map(|node| node.disk_bytes).sum(),
            })
        })?;

        if json {
            println!("{}", serde_json::to_string(&outcome)?);
        } else {
            let Outcome { large_tasks_lost, state_mb, history_mb, disk_bytes, .. } = outcome;
            println!("state     {state_mb} MB in each of {large_tasks_lost} lost tasks");
            println!(
                "history   {history_mb} MB each; the log had {} MB on disk",
                disk_bytes / 1_000_000
            );
            outcome.recovery.print();
            println!("verdict   every answer was right");
        }
        Ok(true)
    }
}
