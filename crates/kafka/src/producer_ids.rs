//! Producer ids that are never given out twice, without the control shard and without a counter.
//!
//! Each fence of a writer names a block of ids, which belongs to whoever fenced. Producers outlive
//! a restore from a backup, and even their cluster. If a new one were given the id of such a
//! survivor, the batches of one would pass for the other's retries, and be acknowledged unstored.
//! So a block is named by the time of its fence as well as by its instance number.

use std::ops::Range;
use std::time::{Duration, Instant};

use tagline_log::{Fence, ShardId, WriterId, WriterSpec};
use tokio::sync::Mutex;

use crate::host::Host;

/// Kafka's producers are the log's sources from here up, and others must stay below.
pub const FIRST_SOURCE: u64 = 1 << 63;
/// The owner of Kafka's producers on a cluster that has no users.
pub const ANONYMOUS_OWNER: u64 = 1;

/// A shard is sure that it has not forgotten a producer only if its id is above all that it has
/// forgotten. So a block is given up long before the producers of a later one can be forgotten.
const BLOCK_LIFE: Duration = Duration::from_secs(60);

/// The writer that is fenced. It never appends.
const WRITER: WriterId = WriterId(102);

// From the bottom: 12 bits of serial number, 12 of shard, and the block's number.
const SERIAL_BITS: u32 = 12;
const SHARD_BITS: u32 = 12;
/// A stamp without these low bits counts steps of 17 ms, and leaves room for the other two fields.
const FINE_TIME_BITS: u32 = SERIAL_BITS + SHARD_BITS;

#[derive(Default)]
pub struct ProducerIds {
    block: Mutex<Block>,
}

#[derive(Default)]
struct Block {
    ids: Range<i64>,
    taken: Option<Instant>,
    /// After a failure, another shard is tried.
    failures: usize,
}

impl ProducerIds {
    /// None if the log cannot be reached just now.
    pub async fn next(&self, host: &Host) -> Option<i64> {
        let mut block = self.block.lock().await;
        if block.ids.is_empty() || block.taken.is_some_and(|it| it.elapsed() > BLOCK_LIFE) {
            let mut shards: Vec<ShardId> = host.catalog.borrow().data_shards();
            shards.sort_by_key(|shard| !host.leading.borrow().contains_key(shard));
            let home = *shards.get(block.failures % shards.len().max(1))?;
            let spec = WriterSpec { id: WRITER, home, claim: 0, reserved: true };
            let Ok(writer) = host.client.writer(spec).await else {
                block.failures += 1;
                return None;
            };
            *block =
                Block { ids: ids_of(writer.fence()), taken: Some(Instant::now()), failures: 0 };
        }
        block.ids.next()
    }
}

/// Within a shard's history instances rise and stamps never fall, so their sum never repeats. A
/// history that was lost has lower sums than the present one, once time has made up for its fences.
fn ids_of(Fence { instance, position, .. }: Fence) -> Range<i64> {
    let number = instance + (position.stamp.0 >> FINE_TIME_BITS);
    let name = number << SHARD_BITS | u64::from(position.shard.0);
    // A client can drag a shard's stamps to their very end. Ids then wrap, and are still positive.
    let first = (name << SERIAL_BITS) as i64 & i64::MAX;
    first..first.saturating_add(1 << SERIAL_BITS)
}

#[cfg(test)]
mod tests {
    use tagline_log::{Position, Stamp};

    use super::*;

    const NOW_NS: u64 = 1_800_000_000_000_000_000;

    fn ids(instance: u64, stamp_ns: u64) -> Range<i64> {
        let position = Position { stamp: Stamp(stamp_ns), shard: ShardId(1) };
        ids_of(Fence { instance, position, last: None, previous: None, cold_start: None })
    }

    #[test]
    fn blocks_rise_while_stamps_stand_almost_still() {
        for stamp_ns in [0, NOW_NS, 1 << 63] {
            let (first, second) = (ids(1, stamp_ns), ids(2, stamp_ns + 1));
            assert!(0 < first.start && !first.is_empty() && first.end <= second.start);
        }
    }

    #[test]
    fn a_restored_shard_that_counts_its_instances_again_gives_no_block_again() {
        let last_lost = ids(100, NOW_NS);
        assert!(last_lost.end <= ids(2, NOW_NS + 2_000_000_000).start);
    }
}
