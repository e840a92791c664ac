//! What a producer is to be told of one batch. It is small unless the batch has failed.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use kafka_protocol::protocol::StrBytes;
use tagline_log::{ProducerSequence, Tag};

/// A batch's place in its producer's numbering.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BatchSequence {
    pub tag: Tag,
    /// The producer and its epoch.
    pub run: (u64, u16),
    pub first: u32,
}

impl BatchSequence {
    pub fn new(tag: Tag, ProducerSequence { source, epoch, first, .. }: ProducerSequence) -> Self {
        Self { tag, run: (source, epoch), first }
    }
}

pub struct BatchAnswer {
    /// That of its partition.
    pub index: i32,
    pub error_code: i16,
    pub base_offset: i64,
    pub log_append_time_ms: i64,
    /// Its numbers and its count, if it has any and went to the log.
    pub numbers: Option<(BatchSequence, u32)>,
    /// Has all the other fields of the answer, if any is set.
    details: Option<Box<PartitionProduceResponse>>,
}

impl BatchAnswer {
    pub fn new(index: i32) -> Self {
        Self {
            index,
            error_code: 0,
            base_offset: -1,
            log_append_time_ms: -1,
            numbers: None,
            details: None,
        }
    }

    pub fn succeed(&mut self, base_offset: i64) {
        (self.error_code, self.base_offset, self.details) = (0, base_offset, None);
    }

    pub fn fail(&mut self, error: ResponseError, message: Option<StrBytes>) {
        (self.error_code, self.base_offset) = (error.code(), -1);
        self.details().error_message = message;
    }

    pub fn details(&mut self) -> &mut PartitionProduceResponse {
        self.details.get_or_insert_default()
    }
}

impl From<BatchAnswer> for PartitionProduceResponse {
    fn from(answer: BatchAnswer) -> Self {
        let details = answer.details.map_or_else(Self::default, |it| *it);
        details
            .with_index(answer.index)
            .with_error_code(answer.error_code)
            .with_base_offset(answer.base_offset)
            .with_log_append_time_ms(answer.log_append_time_ms)
    }
}
