//! A catalog from which a node may say that something does not exist.
//!
//! A node's usual copy may lack an edit that another node has confirmed: for milliseconds in a healthy
//! cluster, and for as long as the node is cut off.

use std::ops::Deref;
use std::time::Duration;

use tagline_log::{Client, ShardId, Stamp};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::{AdminError, CATALOG_TAG, Catalog};

const PATIENCE: Duration = Duration::from_secs(3);

/// A catalog with every edit that had been confirmed when it was asked for.
pub struct ConfirmedCatalog(Catalog);

impl ConfirmedCatalog {
    /// Asks the control shard where the catalog's log ends, and waits until the node has read that far.
    /// `logged` has the stamp of the last entry that the node has read, and the catalog after it.
    pub async fn read(
        client: &Client,
        logged: &watch::Receiver<(Stamp, Catalog)>,
    ) -> Result<Self, AdminError> {
        let mut logged = logged.clone();
        let confirm = async {
            let infos = client.describe(ShardId::CONTROL, vec![CATALOG_TAG]).await.ok()?;
            let end = infos.first()?.last.map_or(Stamp::ZERO, |last| last.stamp);
            Some(Self(logged.wait_for(|(read, _)| *read >= end).await.ok()?.1.clone()))
        };
        timeout(PATIENCE, confirm).await.ok().flatten().ok_or(AdminError::Unavailable)
    }
}

impl Deref for ConfirmedCatalog {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.0
    }
}
