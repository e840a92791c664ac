//! Where a process has seen its cluster, so that each of its sessions can find the cluster again.
//!
//! The addresses on a command line may all be dead by the time that another session is opened, and a
//! session that was idle may know only nodes that have been replaced. A restore can also bring back
//! nodes that were replaced. So all sessions of one [`Contact`](super::Contact) note where the control
//! shard is, and earlier places are kept too.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{ShardId, Topology};

const MAX_ADDRESSES: usize = 64;

/// Addresses, with the one that was noted last at the front. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct AddressBook(Arc<Mutex<VecDeque<String>>>);

impl AddressBook {
    pub fn note(&self, topology: &Topology) {
        let control = topology.shards.get(&ShardId::CONTROL).into_iter();
        let nodes = control.flat_map(|place| place.holders());
        let mut book = self.0.lock();
        for address in nodes.filter_map(|node| topology.nodes.get(&node)) {
            book.retain(|known| known != address);
            book.push_front(address.clone());
        }
        book.truncate(MAX_ADDRESSES);
    }

    pub fn addresses(&self) -> Vec<String> {
        self.0.lock().iter().cloned().collect()
    }
}
