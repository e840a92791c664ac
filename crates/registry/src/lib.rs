//! A schema registry with Confluent's REST API, which every node serves.
//!
//! It is one tag on the control shard, whose entries are changes to its contents. Each node has a copy, and any
//! node may append (`store`). `rules` decides what a request changes, `api` speaks HTTP, and `readers` serves jobs.
//! It may instead take its schemas from someone else's registry (`upstream`).
//!
//! An id stands for one schema for good, whatever is deleted or restored (`ids`).

mod absence;
mod api;
mod canonical;
mod compatibility;
mod contents;
mod error;
mod format_22;
mod ids;
mod readers;
mod rights;
mod rules;
mod store;
#[cfg(test)]
mod tests;
mod upstream;

use std::io;
use std::path::Path;
use std::sync::Arc;

use tagline_log::{Client, Stamp};
use tagline_metadata::{Catalog, SavedFile, SchemaRequest};
use tokio::sync::{mpsc, watch};

pub use api::routes;
pub use contents::Entry;
pub use rights::Caller;
use store::{ControlShard, Store};
pub use upstream::Upstream;

/// One node's part of the registry. Clones share it.
#[derive(Clone)]
pub struct Registry {
    store: Arc<Store<ControlShard>>,
}

impl Registry {
    /// Starts from the copy in the node's folder. A thread of its own keeps that up to date, and answers `requests`.
    pub fn start(
        client: Client,
        catalog: watch::Receiver<Catalog>,
        logged_catalog: watch::Receiver<(Stamp, Catalog)>,
        dir: &Path,
        requests: mpsc::Receiver<SchemaRequest>,
    ) -> io::Result<Self> {
        let file = SavedFile::new(dir, "schemas", client.cluster().id);
        let log = ControlShard::new(client, catalog.clone(), logged_catalog);
        let store = Arc::new(Store::new(log, file.load().unwrap_or_default()));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(file.keep_up(store.subscribe(), |_| {}));
        runtime.spawn(Arc::clone(&store).follow());
        let serving = readers::serve(Arc::clone(&store), catalog, requests);
        std::thread::Builder::new()
            .name("registry".into())
            .spawn(move || runtime.block_on(serving))?;
        Ok(Self { store })
    }
}
