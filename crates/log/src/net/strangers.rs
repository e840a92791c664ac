//! A count of the connections that have not yet shown who they are, so that no one host can keep
//! the others out by opening many and saying nothing.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_STRANGERS: usize = 8192;
/// How many connections that are not let in yet one host may have with a secured node.
pub const MAX_STRANGERS_PER_HOST: usize = 512;

type Tally = Arc<Mutex<BTreeMap<IpAddr, usize>>>;

pub(super) struct Strangers {
    places: Arc<Semaphore>,
    per_host: usize,
    hosts: Tally,
}

/// A connection's place among those that are not let in yet. Dropping it makes room for another.
pub struct Stranger {
    _place: OwnedSemaphorePermit,
    host: IpAddr,
    hosts: Tally,
}

impl Strangers {
    pub fn new(is_secured: bool) -> Self {
        let per_host = if is_secured { MAX_STRANGERS_PER_HOST } else { MAX_STRANGERS };
        Self { places: Arc::new(Semaphore::new(MAX_STRANGERS)), per_host, hosts: Tally::default() }
    }

    /// Waits for a place, unless `host` has its share already.
    pub async fn seat(&self, host: IpAddr) -> Option<Stranger> {
        let place = Arc::clone(&self.places).acquire_owned().await.expect("never closed");
        let mut hosts = self.hosts.lock();
        let count = hosts.entry(host).or_default();
        (*count < self.per_host).then(|| {
            *count += 1;
            Stranger { _place: place, host, hosts: Arc::clone(&self.hosts) }
        })
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        let mut hosts = self.hosts.lock();
        let count = hosts.get_mut(&self.host).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            hosts.remove(&self.host);
        }
    }
}
