//! Retiring spaces while they are written and read, each shard in its own time, as retention does.
//!
//! A new space comes into use every [`GENERATION`]. One in three is spared, so that live slices lie
//! among dead ones, and the retired ranges have gaps.

use std::time::Duration;

use rand::RngExt;
use tagline_log::{Command, ShardId, Spaces};

use crate::final_check::expect;
use crate::{Breach, ClientId, RecordingClient, SharedHistory, World, ms};

const FIRST_SPACE: u32 = 200;
const GENERATION: Duration = ms(500);

/// The newest of the short-lived spaces.
pub(crate) fn space_at(now: Duration) -> u32 {
    FIRST_SPACE + now.div_duration_f64(GENERATION) as u32
}

pub(crate) struct DeletingClient {
    user: ClientId<RecordingClient>,
}

impl DeletingClient {
    pub fn new(world: &mut World, history: &SharedHistory) -> Self {
        Self { user: world.launch(|topology, seed| RecordingClient::new(history, topology, seed)) }
    }

    pub fn meddle(&mut self, world: &mut World) {
        if world.rng.random_bool(0.05) {
            let shards = world.shape().shards;
            let shard = ShardId(world.rng.random_range(0..shards));
            self.retire(world, shard);
        }
    }

    /// Brings every shard up to date.
    pub fn finish(self, world: &mut World) -> Result<(), Breach> {
        (0..world.shape().shards).for_each(|shard| self.retire(world, ShardId(shard)));
        expect(world, "every shard to retire", |world| world.client(self.user).is_settled())
    }

    fn retire(&self, world: &mut World, shard: ShardId) {
        let dead = (FIRST_SPACE..space_at(world.now())).filter(|space| space % 3 != 0);
        let spaces = Spaces::from(Vec::from_iter(dead.map(|space| space..space + 1)));
        world.client(self.user).call(shard, Command::Retire(spaces));
    }
}
