//! Kafka's error for each reason why a batch was not stored.

use kafka_protocol::ResponseError::*;
use tagline_batch::BatchError;
use tagline_log::transaction::TransactionRefusal;
use tagline_log::{Failure, Refusal, ShardLimit};

use crate::api::ApiError;

pub fn invalid(error: BatchError) -> ApiError {
    let code = match error {
        // Most clients send these again. For the others, `SequenceErrors` changes the code.
        BatchError::Truncated | BatchError::Checksum => CorruptMessage,
        BatchError::OldFormat(_) => UnsupportedForMessageFormat,
        BatchError::UnknownCompression(_) => UnsupportedCompressionType,
        BatchError::TooLarge => MessageTooLarge,
        BatchError::Transactional => TransactionalIdAuthorizationFailed,
        BatchError::TrailingBytes | BatchError::Undecodable(_) | BatchError::Malformed(_) => {
            InvalidRecord
        }
    };
    ApiError::new(code, error)
}

pub fn explain(failure: Failure) -> ApiError {
    let code = match failure {
        // The one retriable error that no client takes as proof that nothing was stored.
        Failure::Unknown => RequestTimedOut,
        Failure::Refused(Refusal::NotLeader(_) | Refusal::ForeignTag(_) | Refusal::Moved(_)) => {
            NotLeaderOrFollower
        }
        Failure::Refused(
            Refusal::Busy
            | Refusal::SendSingly
            | Refusal::ClockSkew(_)
            | Refusal::AheadOfLog(_)
            | Refusal::NoRoom(ShardLimit::Producers)
            | Refusal::Transaction(
                TransactionRefusal::MayBeAborted(_) | TransactionRefusal::MayNotBeFirst(()),
            ),
        ) => NotEnoughReplicas,
        // Clients take this for success.
        Failure::Refused(Refusal::AlreadyStored) => DuplicateSequenceNumber,
        Failure::Refused(Refusal::DiskFull) => KafkaStorageError,
        Failure::Refused(Refusal::Retired(_)) => UnknownTopicOrPartition,
        Failure::Refused(Refusal::Closed) => InvalidTopicException,
        Failure::Refused(Refusal::Invalid(_) | Refusal::StalePolicy(_)) => InvalidRequest,
        Failure::Refused(Refusal::Replaced | Refusal::StaleClaim(_)) => InvalidProducerEpoch,
        // Unless it has skipped AddPartitionsToTxn, its transaction was aborted without its word. Kafka Streams
        // recovers from this error, and not from `INVALID_TXN_STATE`.
        Failure::Refused(Refusal::Transaction(TransactionRefusal::NotOpen)) => InvalidProducerEpoch,
        Failure::Refused(Refusal::OutOfOrder) => OutOfOrderSequenceNumber,
        Failure::Refused(Refusal::UnknownProducer) => UnknownProducerId,
        // No client sends the batch again after this, and none takes it to mean more than that.
        Failure::Refused(Refusal::MayBeStored) => UnknownServerError,
        Failure::Refused(
            Refusal::NoRoom(_)
            | Refusal::Forbidden
            | Refusal::Unmovable
            | Refusal::BackupLapsed
            | Refusal::CopyOutdated
            | Refusal::Transaction(_)
            | Refusal::GivenUp,
        ) => PolicyViolation,
    };
    ApiError::new(code, failure)
}
