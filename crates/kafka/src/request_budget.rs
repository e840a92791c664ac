//! One budget for what a node's Kafka connections hold while they wait: requests that are not
//! answered yet, and fetch sessions. If it is exceeded, the connections that hold most are closed.
//!
//! A produce request counts in it while it is validated, and then only for what the accumulator was
//! not given. Open ones also have a limit of their own, since each keeps its answer until that is due.
//! Closing would leave producers in doubt, so beyond that a connection's next request is left unread.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tagline_log::NodeMemory;
use tokio::sync::oneshot;

const MAX_BYTES: usize = 512 << 20;
/// However small the node, the largest produce request must fit, behind those that its connection has open.
const LEAST_BYTES: usize = crate::api::MAX_PRODUCE_MEMORY_BYTES + (16 << 20);
/// A connection that holds no more than this is not counted.
const SMALL_BYTES: usize = 16 << 10;
/// The size of all open produce requests, beyond which only connections that hold little are read.
const MAX_PRODUCING_BYTES: usize = 128 << 20;
/// What an open request takes, however short it is.
const REQUEST_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct RequestBudget {
    memory: NodeMemory,
    state: Mutex<State>,
    producing_bytes: AtomicUsize,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// By size and id. Dropping a sender evicts its connection.
    staying: BTreeMap<(usize, u64), oneshot::Sender<()>>,
    staying_bytes: usize,
}

/// One connection's part of the budget.
pub struct Share<'a> {
    budget: &'a RequestBudget,
    counted: Option<((usize, u64), oneshot::Receiver<()>)>,
    is_evicted: bool,
    producing_bytes: usize,
}

impl RequestBudget {
    pub fn new(memory: NodeMemory) -> Self {
        Self { memory, ..Self::default() }
    }

    pub fn share(&self) -> Share<'_> {
        Share { budget: self, counted: None, is_evicted: false, producing_bytes: 0 }
    }
}

impl Share<'_> {
    /// Notes how much the connection holds now.
    pub fn set(&mut self, bytes: usize) {
        if self.counted.is_none() && bytes <= SMALL_BYTES {
            return;
        }
        let mut state = self.budget.state.lock();
        if let Some((key, _)) = self.counted.take() {
            match state.staying.remove(&key) {
                Some(_) => state.staying_bytes -= key.0,
                None => self.is_evicted = true,
            }
        }
        if bytes > SMALL_BYTES && !self.is_evicted {
            state.last_id += 1;
            let (key, (sender, eviction)) = ((bytes, state.last_id), oneshot::channel());
            state.staying.insert(key, sender);
            state.staying_bytes += bytes;
            self.counted = Some((key, eviction));
        }
        while state.staying_bytes > self.budget.memory.budget(MAX_BYTES).max(LEAST_BYTES) {
            let ((bytes, _), _) = state.staying.pop_last().expect("its bytes are counted");
            state.staying_bytes -= bytes;
        }
    }

    /// Notes how many produce requests the connection has open, and their length.
    pub fn set_producing(&mut self, requests: usize, bytes: usize) {
        let bytes = bytes + requests * REQUEST_BYTES;
        self.budget.producing_bytes.fetch_add(bytes, Ordering::Relaxed);
        let before = std::mem::replace(&mut self.producing_bytes, bytes);
        self.budget.producing_bytes.fetch_sub(before, Ordering::Relaxed);
    }

    /// Whether the connection may open another produce request.
    pub fn may_produce(&self) -> bool {
        self.producing_bytes <= SMALL_BYTES
            || self.budget.producing_bytes.load(Ordering::Relaxed)
                < self.budget.memory.budget(MAX_PRODUCING_BYTES)
    }

    /// Ends if the connection must close.
    pub async fn evicted(&mut self) {
        match &mut self.counted {
            _ if self.is_evicted => {}
            Some((_, eviction)) => drop(eviction.await),
            None => std::future::pending().await,
        }
        self.is_evicted = true;
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.set(0);
        self.set_producing(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn many_connections_together_open_only_so_many_produce_requests() {
        let budget = RequestBudget::default();
        let mut shares = Vec::from_iter((0..1000).map(|_| budget.share()));
        let opened = Vec::from_iter(shares.iter_mut().map(|share| {
            let open = |&count: &usize| {
                share.may_produce().then(|| share.set_producing(count, count << 13)).is_some()
            };
            (1..=1024).take_while(open).count()
        }));
        assert_eq!((opened[0], opened[999]), (1024, 2));
        assert!(opened.iter().sum::<usize>() << 13 < MAX_PRODUCING_BYTES + 1000 * SMALL_BYTES);
        shares.drain(..999);
        assert!(shares[0].may_produce());
    }

    #[test]
    fn the_connection_that_holds_most_makes_room() {
        let budget = RequestBudget::default();
        let mut shares = [(); 4].map(|()| budget.share());
        for (share, eighths) in shares.iter_mut().zip([1, 4, 2, 2]) {
            share.set(MAX_BYTES / 8 * eighths);
        }
        shares[1].set(0);
        let are_evicted = shares.each_mut().map(|it| it.evicted().now_or_never().is_some());
        assert_eq!(are_evicted, [false, true, false, false]);
        drop(shares);
        assert_eq!(budget.state.lock().staying_bytes, 0);
    }

    #[test]
    fn a_small_node_keeps_fewer_requests() {
        let budget = RequestBudget::new(NodeMemory::new(6 << 30));
        let mut shares = [(); 8].map(|()| budget.share());
        shares.iter_mut().for_each(|it| it.set(MAX_BYTES / 8));
        assert_eq!(budget.state.lock().staying_bytes, MAX_BYTES / 2);
        shares[0].set_producing(1, MAX_PRODUCING_BYTES / 2);
        assert!(!shares[0].may_produce());
    }
}
