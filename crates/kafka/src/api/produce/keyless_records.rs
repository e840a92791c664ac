//! Telling a producer which of its records a compacted topic has refused.

use kafka_protocol::messages::produce_response::BatchIndexAndErrorMessage;
use tagline_batch::{Batch, Unpacker};

/// The records of a valid batch that have no key. The list takes no more memory than the batch.
pub fn errors(unpacker: &mut Unpacker, batch: &[u8]) -> Vec<BatchIndexAndErrorMessage> {
    let records = Batch::parse(batch).and_then(|it| unpacker.records(it)).into_iter().flatten();
    let keyless = records.flatten().filter(|record| record.key.is_none());
    let errors =
        keyless.map(|it| BatchIndexAndErrorMessage::default().with_batch_index(it.index as i32));
    errors.take(batch.len() / size_of::<BatchIndexAndErrorMessage>()).collect()
}
