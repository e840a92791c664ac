//! A node's health, as it sees it for itself. These tell little, so they ask nobody who they are.

use std::time::Duration;

use axum::extract::State;
use tagline_log::{Failure, NodeStatus, ReplicaStatus, Role};
use tagline_monitor::Health;

use crate::{Console, Shared};

const PATIENCE: Duration = Duration::from_secs(2);

impl Console {
    pub async fn own_status(&self) -> Result<NodeStatus, Failure> {
        self.host.admin.client().with_patience(PATIENCE).status(self.host.node).await
    }
}

/// Fails only if a restart might help.
pub async fn liveness(State(console): State<Shared>) -> Health {
    console.own_status().await.map_or_else(|_| silent(), |_| Health::default())
}

/// Passes once every replica counts towards a majority, so that another node may be restarted.
pub async fn readiness(State(console): State<Shared>) -> Health {
    let Ok(status) = console.own_status().await else { return silent() };
    let replicas = status.replicas.iter();
    let mut problems: Vec<_> =
        replicas.filter_map(|it| Some(format!("shard {}: {}", it.shard, trouble(it)?))).collect();
    problems.extend(status.disk_full.then(|| "the disk is full".into()));
    problems.extend((console.catalog().version == 0).then(|| "it has no catalog yet".into()));
    Health(problems)
}

fn silent() -> Health {
    Health(vec!["the log does not answer".into()])
}

fn trouble(replica: &ReplicaStatus) -> Option<&'static str> {
    match replica.role {
        Role::Returning => Some("waiting for its peers"),
        Role::CatchingUp => Some("catching up"),
        Role::Stranded => Some("damaged, as are most of its peers"),
        Role::Halted => Some("halted, until it is mended from its peers"),
        _ if replica.is_disk_hung => Some("the disk does not answer"),
        _ if replica.damaged > 0 => Some("repairing damage"),
        _ => replica.leader.is_none().then_some("no leader"),
    }
}
