//! Finding out that the control shard was rolled back, from nodes that were not.
//!
//! The catalog's [milestones](super::commit_points) go back with it. So the first controller after a
//! cold start asks every listed node whether it remembers a catalog that follows the one in the log,
//! and takes that one's milestones. A shard that lacks them then stops, and says so.
//!
//! A restore of all nodes leaves no such catalog, since a node that was added after the backup is
//! not listed. Nor does a disk of the undone history count later on, since the controller branches.
//!
//! After a recovery of the control shard, the controller [goes on](super::recovered_catalog) from such a catalog instead.

use std::sync::Arc;
use std::time::Duration;

use tagline_log::{Client, NodeId};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Admin, Catalog};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::catalog_search::follows;

/// How long the controller puts off its first change for nodes that are silent.
const FIRST_WAIT: Duration = Duration::from_secs(1);
/// How long it goes on asking them.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct RollbackCheck {
    answers: JoinSet<Option<Catalog>>,
    /// The highest version so far.
    version: u64,
}

impl RollbackCheck {
    /// Asks the nodes that `inherited` lists, for a controller that is about to begin `branch`.
    pub fn ask(client: &Client, inherited: &Catalog, branch: u64) -> Self {
        let (version, mut answers) = (inherited.version, JoinSet::new());
        let topology = Arc::new(inherited.topology());
        for &node in inherited.nodes.keys() {
            let (admin, topology) = (Admin::new(client.with_patience(PATIENCE)), topology.clone());
            let request = Request::CatalogBeyond { version, branch };
            answers.spawn(async move {
                let catalog = timeout(PATIENCE, persist(&admin, node, &request)).await.ok()??;
                follows(&catalog, &topology).then_some(catalog)
            });
        }
        Self { answers, version }
    }

    /// The latest of those that come soon.
    pub async fn first(&mut self) -> Option<Catalog> {
        let mut latest = None;
        let collect = async {
            while let Some(later) = self.next().await {
                latest = Some(later);
            }
        };
        _ = timeout(FIRST_WAIT, collect).await;
        latest
    }

    /// A later catalog than any so far, or none once all have answered. Cancel-safe.
    pub async fn next(&mut self) -> Option<Catalog> {
        loop {
            let answer = self.answers.join_next().await?.expect("a question does not panic");
            if let Some(later) = answer.filter(|it| it.version > self.version) {
                tracing::error!(
                    version = later.version,
                    "a node remembers a later catalog, so the control shard has been rolled back"
                );
                self.version = later.version;
                return Some(later);
            }
        }
    }
}

pub(super) async fn persist(admin: &Admin, node: NodeId, request: &Request) -> Option<Catalog> {
    loop {
        match admin.ask(node, request).await {
            Some(Reply::Catalog { catalog, .. }) => return Some(*catalog),
            Some(_) => return None,
            None => sleep(PAUSE).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tagline_metadata::Change;

    fn catalog(branches: &[u64]) -> Catalog {
        let mut catalog = Catalog::default();
        branches.iter().for_each(|&id| catalog.apply(&Change::Branch(id)));
        catalog
    }

    #[test]
    fn an_undone_catalog_counts_only_until_the_restored_cluster_has_gone_on() {
        let [backup, restored] = [catalog(&[1]), catalog(&[1, 3])].map(|it| it.topology());
        for undone in [catalog(&[1]), catalog(&[1, 2]), catalog(&[1, 2, 4])] {
            assert!(follows(&undone, &backup));
            assert!(!follows(&undone, &restored));
        }
    }
}
