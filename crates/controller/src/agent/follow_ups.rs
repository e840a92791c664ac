//! What the controller's node does between saving an edit and confirming it. If that fails, the asker
//! sends the edit again, and it is tried anew.

use std::time::Duration;

use tagline_log::{Client, NodeId};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Catalog, Edit, Rejection, stopped_jobs};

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

    /// Gives what is said in place of the controller's `reply`. The `catalog` is no older than that.
    pub async fn run(self, client: Client, me: NodeId, catalog: Catalog, reply: Reply) -> Reply {
        let await_nodes =
            |version| revocations::confirm(client.clone(), me, catalog.topology(), version);
        match (self, &reply) {
            (Self::AwaitRevocation, &Reply::Edited(Ok(version))) => await_nodes(version).await,
            // The user or the right may be gone only by an earlier edit that is not confirmed yet.
            (Self::AwaitRevocation, Reply::Edited(Err(Rejection::InvalidUser(_)))) => {
                match await_nodes(catalog.version).await {
                    unconfirmed @ Reply::Unconfirmed(_) => unconfirmed,
                    _ => reply,
                }
            }
            (Self::Fence(job), &Reply::Edited(Ok(version))) => {
                let client = client.with_patience(FENCE_PATIENCE);
                match stopped_jobs::fence(&client, &catalog, &job, version, rand::random()).await {
                    Ok(()) => reply,
                    Err((shard, _)) => Reply::Unconfirmed(shard),
                }
            }
            _ => reply,
        }
    }
}
