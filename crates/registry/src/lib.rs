//! A schema registry with Confluent's REST API, which every node serves.
//!
//! It is one tag on the control shard, whose entries are changes to its contents. Each node has a copy, and any
//! node may append (`store`). `rules` decides what a request changes, and `api` speaks HTTP.
//!
//! An id stands for one schema for good, whatever is deleted or restored (`ids`).

mod api;
mod canonical;
mod compatibility;
mod contents;
mod error;
mod ids;
mod rights;
mod rules;
mod store;

use std::path::Path;
use std::sync::Arc;

use tagline_log::Client;
use tagline_metadata::{Catalog, SavedFile};
use tokio::sync::watch;

pub use api::routes;
pub use contents::Entry;
pub use rights::Caller;
use store::{ControlShard, Store};

/// One node's part of the registry. Clones share it.
#[derive(Clone)]
pub struct Registry {
    store: Arc<Store<ControlShard>>,
}

impl Registry {
    /// Starts from the copy in the node's folder, and keeps that up to date by tasks of the current runtime.
    pub fn start(client: Client, catalog: watch::Receiver<Catalog>, dir: &Path) -> Self {
        let file = SavedFile::new(dir, "schemas", client.cluster().id);
        let log = ControlShard::new(client, catalog);
        let store = Arc::new(Store::new(log, file.load().unwrap_or_default()));
        tokio::spawn(file.keep_up(store.subscribe(), |_| {}));
        tokio::spawn(Arc::clone(&store).follow());
        Self { store }
    }
}
