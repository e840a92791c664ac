//! Producer ids that are never given out twice, without the control shard and without a counter.
//!
//! Each fence of a writer yields an instance number that its shard never yields again. So a shard
//! and an instance name a block of ids, which belongs to whoever fenced.

use std::ops::Range;

use tagline_log::{ShardId, WriterId, WriterSpec};
use tokio::sync::Mutex;

use crate::Door;

/// Kafka's producers are the log's sources from here up, and others must stay below. The log is
/// strict only with sources above all that it has forgotten, and new producers have higher ids.
pub const FIRST_SOURCE: u64 = 1 << 63;

/// The writer that is fenced. It never appends.
const WRITER: WriterId = WriterId(102);

// From the bottom: 12 bits of serial number, 12 of shard, and the instance.
const SERIAL_BITS: u32 = 12;
const SHARD_BITS: u32 = 12;

#[derive(Default)]
pub struct ProducerIds {
    block: Mutex<Block>,
}

#[derive(Default)]
struct Block {
    ids: Range<i64>,
    /// After a failure, another shard is tried.
    failures: usize,
}

impl ProducerIds {
    /// None if the log cannot be reached just now.
    pub async fn next(&self, door: &Door) -> Option<i64> {
        let mut block = self.block.lock().await;
        if block.ids.is_empty() {
            let mut shards: Vec<ShardId> = door.catalog().data_shards();
            shards.sort_by_key(|&shard| !door.leads(shard));
            let home = *shards.get(block.failures % shards.len().max(1))?;
            let spec = WriterSpec { id: WRITER, home, claim: 0, reserved: true };
            let Ok(writer) = door.host.client.writer(spec).await else {
                block.failures += 1;
                return None;
            };
            let name = (writer.fence().instance << SHARD_BITS | u64::from(home.0)) as i64;
            *block = Block { ids: name << SERIAL_BITS..(name + 1) << SERIAL_BITS, failures: 0 };
        }
        block.ids.next()
    }
}
