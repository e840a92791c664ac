//! What the controller's node does between saving an edit and confirming it. If that fails, the asker
//! sends the edit again, and it is tried anew.

use std::time::Duration;

use tagline_log::{Client, NodeId};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Catalog, Edit, stopped_jobs};

use super::revocations;

const FENCE_PATIENCE: Duration = Duration::from_secs(5);

pub(super) enum FollowUp {
    AwaitRevocation,
    /// The job of this name was stopped by a user, who may not fence its tasks.
    Fence(String),
}

impl FollowUp {
    pub fn of(request: &Request) -> Option<Self> {
        match request {
            Request::EditBy { edit: Edit::StopJob(name), .. } => Some(Self::Fence(name.clone())),
            _ => revocations::is_revocation(request).then_some(Self::AwaitRevocation),
        }
    }

    /// Gives the reply to the edit, which is in this `version`. The `catalog` is no older.
    pub async fn run(self, client: Client, me: NodeId, catalog: Catalog, version: u64) -> Reply {
        match self {
            Self::AwaitRevocation => {
                revocations::confirm(client, me, catalog.topology(), version).await
            }
            Self::Fence(job) => {
                let client = client.with_patience(FENCE_PATIENCE);
                match stopped_jobs::fence(&client, &catalog, &job, version, rand::random()).await {
                    Ok(()) => Reply::Edited(Ok(version)),
                    Err((shard, _)) => Reply::Unconfirmed(shard),
                }
            }
        }
    }
}
