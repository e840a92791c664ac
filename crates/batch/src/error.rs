//! The ways in which bytes can fail to be a batch.

use crate::{Compression, MAX_UNPACKED_BYTES};

/// Why a batch cannot be stored or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// There are fewer bytes than the header takes or promises.
    #[error("the record batch is cut short")]
    Truncated,
    /// There is more than one batch.
    #[error("bytes follow the record batch; send one batch for each partition")]
    TrailingBytes,
    /// It is in an older format.
    #[error("message format v{0} is not supported; use a client for Kafka 0.11 or later")]
    OldFormat(u8),
    /// It was damaged on the way.
    #[error("the record batch does not match its CRC")]
    Checksum,
    /// It names a codec that does not exist.
    #[error("compression type {0} is unknown")]
    UnknownCompression(u8),
    /// Its payload is not in the form that its codec writes.
    #[error("the records are not valid {0} data")]
    Undecodable(Compression),
    /// Its records take over [`MAX_UNPACKED_BYTES`].
    #[error("the records decompress to over {MAX_UNPACKED_BYTES} bytes; send smaller batches")]
    TooLarge,
    /// It is marked as part of a transaction.
    #[error("the record batch is part of a transaction, but came without a transactional id")]
    Transactional,
    /// Its parts contradict one another.
    #[error("the record batch is malformed: {0}")]
    Malformed(&'static str),
}
