//! The way to the log for transactions, on which large pieces yield to jobs' urgent input.

use std::sync::Arc;

use futures::Stream;
use parking_lot::Mutex;
use tagline_compaction::{Error, Log};
use tagline_log::transaction::SlotStep;
use tagline_log::{Answer, Client, Command, Failure, Operation, ShardId, Slice, Stamp, Tag};

use crate::headroom::{Headroom, yield_to_urgent_input};

pub struct PacedLog {
    pub(super) client: Client,
    pub(super) headroom: Arc<Mutex<Headroom>>,
}

impl Log for PacedLog {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        if let Operation::Command(Command::Slot(step)) = &operation
            && let SlotStep::Publish(piece) = &step.1
        {
            let bytes = piece.batches.iter().map(|it| it.1.len()).sum();
            yield_to_urgent_input(&self.headroom, bytes).await;
        }
        self.client.call(shard, operation).await
    }

    fn read(
        &self,
        tag: Tag,
        after: Stamp,
        through: Stamp,
    ) -> impl Stream<Item = Result<Slice, Error>> + Unpin {
        self.client.read(tag, after, through)
    }
}
