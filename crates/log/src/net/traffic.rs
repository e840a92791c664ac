//! What this process has said and heard in the log's protocol, as a node and as a client.
//!
//! Like CPU time, these are figures of the whole process, so they are kept in one place for it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(super) static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
pub(super) static EVICTED: AtomicU64 = AtomicU64::new(0);
pub(super) static TOO_SLOW: AtomicU64 = AtomicU64::new(0);
pub(super) static SENT: Meter = Meter::new();
pub(super) static RECEIVED: Meter = Meter::new();

/// A process's use of the network. A node's links to its own Kafka door count at both ends.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Those that are open, or being opened.
    pub connections: u64,
    /// Connections of any protocol that were closed to make room for new ones.
    pub evicted: u64,
    /// Connections of any protocol that were closed for being slow with a large request.
    pub too_slow: u64,
    /// Since the process started.
    pub sent: Volume,
    /// Since the process started.
    pub received: Volume,
}

/// What has gone one way.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    /// Requests, responses and messages between replicas. Many may share a packet.
    pub messages: u64,
    /// Their size.
    pub bytes: u64,
}

impl Traffic {
    /// The figures as they are now.
    pub fn of_this_process() -> Self {
        Self {
            connections: CONNECTIONS.load(Relaxed),
            evicted: EVICTED.load(Relaxed),
            too_slow: TOO_SLOW.load(Relaxed),
            sent: SENT.read(),
            received: RECEIVED.read(),
        }
    }
}

pub(super) struct Meter {
    messages: AtomicU64,
    bytes: AtomicU64,
}

impl Meter {
    const fn new() -> Self {
        Self { messages: AtomicU64::new(0), bytes: AtomicU64::new(0) }
    }

    pub fn count_frame(&self, messages: usize, bytes: usize) {
        self.messages.fetch_add(messages as u64, Relaxed);
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn read(&self) -> Volume {
        Volume { messages: self.messages.load(Relaxed), bytes: self.bytes.load(Relaxed) }
    }
}
