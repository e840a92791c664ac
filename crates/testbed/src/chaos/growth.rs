//! An operator who adds shards and moves billing about, whatever else is going on.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::ProxiedCluster;

const STREAMS: [&str; 6] = ["bids", "impressions", "clicks", "budgets", "charges", "unbilled"];
const MAX_SHARDS: usize = 9;
/// One command in so many adds a shard.
const COMMANDS_PER_SHARD: u32 = 25;

impl ProxiedCluster {
    /// Gives commands for as long as `goes_on`. Faults and the catalog may refuse any, but not all.
    pub fn grow(&self, seed: u64, goes_on: impl Fn() -> bool, tell: impl Fn(&str)) -> Result<()> {
        let (mut dice, mut moves) = (Xoshiro256PlusPlus::seed_from_u64(seed), 0);
        for turn in (0..).take_while(|_| goes_on()) {
            sleep(Duration::from_millis(dice.random_range(0..500)));
            let Ok(status) = self.cli().status() else { continue };
            let Some(task) = status.tasks.choose(&mut dice) else { continue };
            let (stream, partition) = (STREAMS[dice.random_range(0..STREAMS.len())], turn % 8);
            let to = dice.random_range(1..status.shards.len());
            let command = if turn % COMMANDS_PER_SHARD == 0 && status.shards.len() < MAX_SHARDS {
                "shard add".into()
            } else if dice.random() {
                format!("shard move --job {} --task {} --to {to}", task.job, task.name)
            } else {
                format!("shard move --stream {stream} --partition {partition} --to {to}")
            };
            if self.cli().run(&Vec::from_iter(command.split(' '))).is_ok() {
                moves += u32::from(command.starts_with("shard move"));
                tell(&command);
            }
        }
        ensure!(moves > 0, "nothing could be moved");
        Ok(())
    }
}
