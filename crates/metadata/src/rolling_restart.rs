//! Restarting processes in turn: a log node's farewell, and knowing when the next may go.
//!
//! A restarted replica neither votes nor acknowledges until both of its peers have answered, or the
//! one that witnessed its clean stop. So stopping a second node too early stops their shards until
//! that one is back.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::{NodeId, Role, ShardId, Symptom};
use tokio::time::{sleep, timeout};

use crate::status::{ShardStatus, Status};
use crate::{Admin, Phase};

const POLL: Duration = Duration::from_millis(20);
/// A node stops after this long even if nobody has taken the lead from it.
const HANDOVER_LIMIT: Duration = Duration::from_secs(1);
/// How long its replicas then have to leave word with a peer.
const WITNESS_LIMIT: Duration = Duration::from_secs(1);
/// A replica has caught up if it is no further behind than this.
const BEHIND: Duration = Duration::from_millis(200);

impl Admin {
    /// Has a log node hand over all that it leads and leave its groups. It should then stop.
    /// In between, `linger` gives its clients time to hear where to go.
    pub async fn step_down(&self, node: NodeId, linger: impl Future<Output = ()>) {
        let leads = async || match self.client().inquire(node, NodeQuery::StepDown).await {
            Ok(Reply::Status(status)) => status.replicas.iter().any(|it| it.role == Role::Leader),
            _ => false,
        };
        let handed_over = async {
            while leads().await {
                sleep(POLL).await;
            }
        };
        // The request lapses unless it is repeated.
        let stay_down = async {
            loop {
                sleep(POLL).await;
                leads().await;
            }
        };
        match timeout(HANDOVER_LIMIT, handed_over).await {
            Ok(()) => tokio::select! { () = linger => (), () = stay_down => () },
            Err(_) => tracing::warn!("stopping, although not every shard has found another leader"),
        }
        let waits = async || match self.client().inquire(node, NodeQuery::PrepareToStop).await {
            Ok(Reply::Status(status)) => {
                status.replicas.iter().any(|it| !it.waiting_for.is_empty())
            }
            _ => false,
        };
        let witnessed = async {
            while waits().await {
                sleep(POLL).await;
            }
        };
        if timeout(WITNESS_LIMIT, witnessed).await.is_err() {
            tracing::warn!(
                "stopping, although some replicas will need both of their peers to return"
            );
        }
    }

    /// Why stopping one more process now would cost more than it must. Empty if all is at rest.
    pub async fn unrest(&self) -> Vec<String> {
        let before = self.progress().await;
        sleep(BEHIND).await;
        let (after, status) = (self.progress().await, self.status().await);
        let mut reasons = unrest(&status);
        for shard in &status.shards {
            let due = before.iter().filter(|((it, _), _)| *it == shard.id).map(|it| it.1).max();
            let behind = shard.in_sync.iter().filter(|&&node| after.get(&(shard.id, node)) < due);
            reasons
                .extend(behind.map(|node| format!("node {node} is behind in shard {}", shard.id)));
        }
        reasons
    }

    /// The last entry that each replica has applied.
    async fn progress(&self) -> BTreeMap<(ShardId, NodeId), u64> {
        let client = self.client().with_patience(BEHIND);
        let nodes = client.topology().await.nodes;
        let answers = join_all(nodes.keys().map(|&node| client.status(node))).await;
        let replicas = answers.into_iter().flatten().flat_map(|node| {
            node.replicas.into_iter().map(move |it| ((it.shard, node.id), it.applied))
        });
        replicas.collect()
    }
}

fn unrest(status: &Status) -> Vec<String> {
    let mut reasons = status.warnings.clone();
    // These can last for hours, and make no restart less safe.
    let harmless = crate::status::clock_notice(&status.shards);
    reasons.retain(|reason| Some(reason) != harmless.as_ref());
    reasons.retain(|reason| !status.jobs.iter().any(|job| job.warnings.contains(reason)));
    reasons.retain(|reason| !reason.starts_with(crate::status::relays::SUBJECT));
    reasons.retain(|reason| !reason.starts_with(crate::status::drains::SUBJECT));
    reasons.retain(|reason| !reason.starts_with(crate::status::racks::SUBJECT));
    // Restarts are the cure for this one.
    reasons.retain(|reason| !reason.starts_with(crate::status::certificates::SUBJECT));
    // A slow or distant node may avoid leading for good, and its replicas count as long as they keep up. But if
    // clients cannot reach a restarted node, going on could put every node out of their reach.
    let mut avoided = Vec::new();
    for node in &status.nodes {
        if let Some(symptom) = node.symptom.filter(|&it| it != Symptom::UnreachableByClients) {
            reasons.retain(|reason| *reason != crate::status::symptom_warning(node.id, symptom));
            avoided.push(NodeId(node.id));
        }
    }
    reasons.extend(status.controller.is_none().then(|| "there is no controller".into()));
    for node in status.nodes.iter().filter(|it| !it.up && !it.draining) {
        reasons.push(format!(
            "{0} is down; if that is for good, `tagline drain {0}` and `tagline remove {0}`",
            node.id
        ));
    }
    for shard in &status.shards {
        let mut members = shard.replicas.iter().chain(&shard.wanted);
        if let Some(node) = members.find(|node| !shard.in_sync.contains(node)) {
            reasons.push(format!("node {node} is not in sync in shard {}", shard.id));
        } else if shard.replicas.len() != shard.wanted.len() {
            reasons.push(format!("shard {} is moving", shard.id));
        } else if !is_led_as_preferred(shard, &avoided) {
            reasons.push(format!("shard {} is not yet led by its preferred node", shard.id));
        }
    }
    for task in &status.tasks {
        if task.report.phase != Phase::Running {
            reasons.push(format!("task {} of {} is not yet running", task.name, task.job));
        } else if task.standbys_ready.len() < task.standbys.len() {
            reasons.push(format!("a standby of task {} of {} is warming up", task.name, task.job));
        }
    }
    reasons.extend(status.is_placing.then(|| "tasks or replicas are still being placed".into()));
    reasons
}

/// If all of a shard's nodes are avoided, any of them may lead.
fn is_led_as_preferred(shard: &ShardStatus, avoided: &[NodeId]) -> bool {
    let preferred = shard.wanted.iter().find(|node| !avoided.contains(node));
    shard.leader.is_some_and(|leader| preferred.is_none_or(|&it| it == leader))
}
