//! Why a connection ends.

use std::io;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error("the client closed it")]
    Closed,
    #[error("it was idle, or its answers were not being read")]
    Idle,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("this node cannot reach the rest of the cluster")]
    CutOff,
    #[error("it was idle, and the node has too many connections")]
    Evicted,
    #[error("its answer had been unread the longest, and the node has no memory for more")]
    Unread,
    #[error("its request or fetch session was the largest, and the node has no memory for more")]
    Largest,
    #[error("it must first log in, by SASL with SCRAM or PLAIN")]
    NoLogin,
    #[error(transparent)]
    Denied(#[from] tagline_security::Denied),
    #[error("its user's account has changed")]
    Revoked,
    #[error("the node is stopping")]
    Stopping,
    #[error("a producer that takes no acknowledgements is using old metadata")]
    Misdirected,
    #[error("its request may be a late one of an earlier transaction")]
    MayBeLate,
    #[error("its group has another coordinator now")]
    CoordinatorMoved,
    #[error("a request of {0} bytes is too large, or this is not Kafka's plaintext protocol")]
    TooLarge(usize),
    #[error("a request names {0} things, which is too many; split it")]
    TooWide(usize),
    #[error("version {version} of API {key} is not supported")]
    Unsupported { key: i16, version: i16 },
    #[error("a request could not be decoded: {0}")]
    Undecodable(String),
    #[error("an answer could not be encoded: {0}")]
    Unencodable(String),
}

impl CloseReason {
    /// Whether the client asked for something that can never be served, or does not read.
    pub fn blames_client(&self) -> bool {
        use CloseReason::*;
        matches!(
            self,
            NoLogin
                | Denied(_)
                | Unread
                | Largest
                | TooLarge(_)
                | TooWide(_)
                | Unsupported { .. }
                | Undecodable(_)
                | Unencodable(_)
        )
    }
}
