//! What this process has said and heard in the log's protocol, as a node and as a client.
//!
//! Like CPU time, these are figures of the whole process, so they are kept in one place for it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::NodeId;

pub(super) static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
pub(super) static EVICTED: AtomicU64 = AtomicU64::new(0);
pub(super) static TOO_SLOW: AtomicU64 = AtomicU64::new(0);
pub(super) static SENT: Meter = Meter::new();
pub(super) static RECEIVED: Meter = Meter::new();
static RELAYED: Mutex<BTreeMap<NodeId, u64>> = Mutex::new(BTreeMap::new());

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

    /// How many connections this process is [relaying](super::relay) to each node, if any.
    pub fn relayed() -> BTreeMap<NodeId, u64> {
        RELAYED.lock().clone()
    }
}

/// Counts as one relayed connection until it is dropped.
pub(super) struct Relaying(NodeId);

impl Relaying {
    pub fn to(target: NodeId) -> Self {
        *RELAYED.lock().entry(target).or_default() += 1;
        Self(target)
    }
}

impl Drop for Relaying {
    fn drop(&mut self) {
        RELAYED.lock().retain(|&target, count| {
            *count -= u64::from(target == self.0);
            *count > 0
        });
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
