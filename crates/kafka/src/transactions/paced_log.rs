//! The way to the log for transactions, on which large pieces yield to jobs' urgent input.
//!
//! What a producer asks of its name's home is offered only to this node's own replica. A coordinator that was paused
//! may wake to find requests that their producers have long given up, and must not take them to its successor.

use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use parking_lot::Mutex;
use tagline_compaction::{Error, Log};
use tagline_log::transaction::{HomeStep, SlotStep};
use tagline_log::{
    Answer, Client, Command, Failure, NodeId, Operation, Refusal, ShardId, Slice, Stamp, Tag,
};
use tokio::time::{Instant, sleep};

use crate::headroom::{Headroom, yield_to_urgent_input};
use crate::host::PATIENCE;

/// How soon a step is offered again to a replica that is busy, as it is during a backup's cut.
const BUSY_PAUSE: Duration = Duration::from_millis(10);

pub struct PacedLog {
    pub(super) client: Client,
    pub(super) node: NodeId,
    pub(super) headroom: Arc<Mutex<Headroom>>,
}

impl PacedLog {
    async fn call_own_replica(
        &self,
        shard: ShardId,
        operation: Operation,
    ) -> Result<Answer, Failure> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.client.call_once(self.node, shard, operation.clone()).await {
                Err(Failure::Refused(Refusal::Busy)) if Instant::now() < deadline => {
                    sleep(BUSY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }
}

impl Log for PacedLog {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        if let Operation::Command(Command::Home(step)) = &operation
            && let HomeStep::Register { .. } | HomeStep::Open { .. } | HomeStep::Decide { .. } =
                step.1
        {
            return self.call_own_replica(shard, operation).await;
        }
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
