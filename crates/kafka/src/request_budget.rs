//! One budget for what a node's Kafka connections hold while they wait: requests that are not
//! answered yet, and fetch sessions. Produce requests have the accumulator's instead.
//!
//! If it is exceeded, the connections that hold most are closed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

const MAX_BYTES: usize = 512 << 20;
/// A connection that holds no more than this is not counted.
const SMALL_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct RequestBudget(Mutex<State>);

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
}

impl RequestBudget {
    pub fn share(&self) -> Share<'_> {
        Share { budget: self, counted: None, is_evicted: false }
    }
}

impl Share<'_> {
    /// Notes how much the connection holds now.
    pub fn set(&mut self, bytes: usize) {
        if self.counted.is_none() && bytes <= SMALL_BYTES {
            return;
        }
        let mut state = self.budget.0.lock();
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
        while state.staying_bytes > MAX_BYTES {
            let ((bytes, _), _) = state.staying.pop_last().expect("its bytes are counted");
            state.staying_bytes -= bytes;
        }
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
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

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
        assert_eq!(budget.0.lock().staying_bytes, 0);
    }
}
