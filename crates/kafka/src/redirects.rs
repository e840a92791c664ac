//! How long a node that has handed over stays, to tell producers where to go.
//!
//! A producer may learn of a new leader one partition at a time, as it happens to write to each. If
//! the old leader has gone by then, it must ask for metadata, which franz-go does only every five
//! seconds. So the node stays while producers still come, which costs nothing: it is a follower.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{sleep, timeout};

/// The node stays this long in any case. That is enough for consumers, whose fetches are waiting.
const LEAST: Duration = Duration::from_millis(200);
/// If producers have come, it stays until none has for this long.
const QUIET: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(5);

/// Notices when a producer is sent to another node.
#[derive(Clone, Default)]
pub struct Redirects(Arc<AtomicBool>);

impl Redirects {
    pub(crate) fn note(&self) {
        self.0.store(true, Relaxed);
    }

    /// Call this before the handover, and await it afterwards. It ends when the node may go.
    pub fn subsided(&self) -> impl Future<Output = ()> {
        self.0.store(false, Relaxed);
        let quiet = async {
            sleep(LEAST).await;
            while self.0.swap(false, Relaxed) {
                sleep(QUIET).await;
            }
        };
        async { timeout(LIMIT, quiet).await.unwrap_or(()) }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// How long a node stays if a producer comes this many times, every 300 ms.
    async fn stay(producers: usize) -> Duration {
        let (redirects, start) = (Redirects::default(), Instant::now());
        redirects.note();
        let (subsided, door) = (redirects.subsided(), redirects.clone());
        tokio::spawn(async move {
            for _ in 0..producers {
                door.note();
                sleep(Duration::from_millis(300)).await;
            }
        });
        subsided.await;
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_stays_while_producers_come_but_not_for_ever() {
        assert_eq!(stay(0).await, LEAST);
        assert_eq!(stay(1).await, LEAST + QUIET);
        assert_eq!(stay(6).await, LEAST + 3 * QUIET);
        assert_eq!(stay(100).await, LIMIT);
    }
}
