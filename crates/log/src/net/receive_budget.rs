//! One budget for the memory of all requests that a node's clients have half sent.
//!
//! A connection reads small requests into a small buffer of its own, and never waits for that. For a
//! larger one it reserves the whole length, first come first served. Whoever holds a reservation
//! waits for nothing but its sender, so there is no deadlock.
//!
//! Each class of sizes has its own pool, so that huge requests do not delay ordinary ones. While
//! anyone waits for a pool, a sender that falls behind must move to the pool for slow senders. If
//! that is full, its connection is closed.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::ConnectionPermit;
use super::traffic::TOO_SLOW;
use crate::NodeMemory;

const MIB: usize = 1 << 20;
/// A request of up to this size needs no reservation.
const SMALL_BYTES: usize = 32 << 10;
/// Every buffer has this much more room, so that a read can take the start of the next request.
const SPARE_BYTES: usize = 4 << 10;
/// The largest request of each class, and the full size of its pool. On a small node a pool
/// shrinks, but always has room for one request.
const CLASSES: [(usize, usize); 4] =
    [(MIB / 4, 32 * MIB), (2 * MIB, 96 * MIB), (16 * MIB, 64 * MIB), (usize::MAX, 100 * MIB)];
const SLOW_POOL_BYTES: usize = 100 * MIB;
/// A sender is behind once it has taken longer than this, plus its part of [`SENDING_TIME`].
const GRACE_TIME: Duration = Duration::from_millis(500);
const SENDING_TIME: Duration = Duration::from_secs(2);
/// A longer request has [`SENDING_TIME`] for each part of this size, so it needs no faster link.
const TIMED_BYTES: usize = 16 * MIB;
/// A sender that holds a reservation and sends nothing for this long is closed in any case.
const STALL_TIME: Duration = Duration::from_secs(30);
const CHECK_TIME: Duration = Duration::from_millis(100);

/// Each pool has a permit for each byte.
pub struct ReceiveBudget {
    pools: [Arc<Semaphore>; CLASSES.len()],
    slow_pool: Arc<Semaphore>,
}

impl ReceiveBudget {
    /// A semaphore hands its free permits to whoever waits. Reservations are even and pools are
    /// odd, so a pool has none left exactly when someone is waiting.
    pub fn new(memory: NodeMemory) -> Self {
        let pools = CLASSES.map(|(largest, full)| {
            let bytes = memory.budget(full).max(largest.min(full));
            Arc::new(Semaphore::new(bytes | 1))
        });
        Self { pools, slow_pool: Arc::new(Semaphore::new(memory.budget(SLOW_POOL_BYTES))) }
    }

    /// The pool for a request of this length, and how many permits it takes.
    fn class_of(&self, len: usize) -> (&Arc<Semaphore>, u32) {
        let class = CLASSES.iter().position(|&(most, _)| len <= most).expect("the last takes all");
        (&self.pools[class], len.min(CLASSES[class].1).next_multiple_of(2) as u32)
    }
}

/// Reads one connection's requests within its node's budget.
pub struct RequestReader {
    slot: ConnectionPermit,
    reservation: Reservation,
}

type Queued = Pin<Box<dyn Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + Send>>;

enum Reservation {
    None,
    /// For a request of this length.
    Queued(usize, Queued),
    Held(Held),
}

struct Held {
    permit: OwnedSemaphorePermit,
    len: usize,
    received: usize,
    granted_at: Instant,
    heard_at: Instant,
    is_slow: bool,
}

impl RequestReader {
    /// For the connection that has this slot.
    pub fn new(slot: ConnectionPermit) -> Self {
        Self { slot, reservation: Reservation::None }
    }

    pub(super) fn slot(&self) -> &ConnectionPermit {
        &self.slot
    }

    /// Reads more of the request at the front of `buffer`, which is incomplete and takes `len`
    /// bytes in all. `len` is not used until the buffer has a small request's worth, so a length
    /// alone reserves nothing. Gives zero at the end of the stream. Cancel-safe.
    pub async fn read(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        buffer: &mut BytesMut,
        len: usize,
    ) -> io::Result<usize> {
        if buffer.len() < SMALL_BYTES {
            if buffer.capacity() - buffer.len() < SPARE_BYTES {
                buffer.reserve(SMALL_BYTES + SPARE_BYTES - buffer.len());
            }
            return stream.read_buf(buffer).await;
        }
        if let Reservation::None = self.reservation {
            let (pool, permits) = self.slot.budget().class_of(len);
            let queued = Box::pin(Arc::clone(pool).acquire_many_owned(permits));
            self.reservation = Reservation::Queued(len, queued);
        }
        let held = self.reservation.granted().await;
        if buffer.capacity() < len {
            let small = std::mem::replace(buffer, BytesMut::with_capacity(len + SPARE_BYTES));
            buffer.extend_from_slice(&small);
        }
        let count = tokio::select! {
            biased;
            count = stream.read_buf(buffer) => count?,
            error = held.overdue(self.slot.budget()) => return Err(error),
        };
        (held.received, held.heard_at) = (buffer.len(), Instant::now());
        Ok(count)
    }

    /// Call this once a whole request has been taken from the front of `buffer`.
    pub fn finish(&mut self, buffer: &mut BytesMut) {
        self.slot.note_request();
        if !matches!(self.reservation, Reservation::None) {
            (self.reservation, *buffer) = (Reservation::None, BytesMut::from(&buffer[..]));
        }
    }

    /// Ends if the connection must close for holding a reservation too long. Await it beside
    /// anything else that the client can keep the connection waiting for. Cancel-safe.
    pub async fn overdue(&mut self) -> io::Error {
        self.reservation.granted().await.overdue(self.slot.budget()).await
    }
}

impl Reservation {
    async fn granted(&mut self) -> &mut Held {
        if let Self::Queued(len, queued) = self {
            let (len, permit) = (*len, queued.await.expect("a pool is never closed"));
            let (granted_at, heard_at) = (Instant::now(), Instant::now());
            *self =
                Self::Held(Held { permit, len, received: 0, granted_at, heard_at, is_slow: false });
        }
        match self {
            Self::Held(held) => held,
            _ => std::future::pending().await,
        }
    }
}

impl Held {
    async fn overdue(&mut self, budget: &ReceiveBudget) -> io::Error {
        while self.may_stay(budget) {
            tokio::time::sleep(CHECK_TIME).await;
        }
        TOO_SLOW.fetch_add(1, Relaxed);
        let Self { received, len, .. } = self;
        let reason = format!("it is too slow with a request of {len} bytes, after {received}");
        tracing::warn!(reason, "closed a connection");
        io::Error::new(io::ErrorKind::TimedOut, reason)
    }

    fn may_stay(&mut self, budget: &ReceiveBudget) -> bool {
        let parts = self.received as f64 / self.len.min(TIMED_BYTES) as f64;
        let allowed = GRACE_TIME + SENDING_TIME.mul_f64(parts);
        let (pool, permits) = budget.class_of(self.len);
        if !self.is_slow && self.granted_at.elapsed() > allowed && pool.available_permits() == 0 {
            let moved = Arc::clone(&budget.slow_pool).try_acquire_many_owned(permits);
            let Ok(permit) = moved else { return false };
            (self.permit, self.is_slow) = (permit, true);
        }
        self.heard_at.elapsed() < STALL_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_node_holds_less_of_partly_received_requests() {
        let total_mib = |bytes| {
            let ReceiveBudget { pools, slow_pool } = ReceiveBudget::new(NodeMemory::new(bytes));
            pools.iter().chain([&slow_pool]).map(|it| it.available_permits()).sum::<usize>() / MIB
        };
        assert_eq!([12 << 30, 3 << 30, 0].map(total_mib), [392, 173, 144]);
    }

    #[test]
    fn a_request_of_any_size_fits_on_any_node_and_is_not_taken_for_a_queue() {
        for memory_mib in (1000..13_000).step_by(7) {
            let budget = ReceiveBudget::new(NodeMemory::new(memory_mib << 20));
            for len in [MIB / 4, 2 * MIB, 16 * MIB - 1, 16 * MIB, 100 * MIB + 4] {
                let (pool, permits) = budget.class_of(len);
                let _held = pool.try_acquire_many(permits).unwrap();
                assert_eq!(pool.available_permits() % 2, 1);
            }
        }
    }
}
