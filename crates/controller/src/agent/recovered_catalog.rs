//! The catalog that the first controller goes on from, after a recovery of the control shard.
//!
//! That shard may have lost changes, and among them the nodes that remember those. So the controller asks
//! every node that the recovery, its own topology or any answer names. It keeps its own node's topology if that
//! is newer than every catalog, since nodes and shards that a catalog does not list are lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::recovery::{PlanId, Survey};
use tagline_log::{Client, Failure, NodeId, ShardId};
use tagline_metadata::protocol::Request;
use tagline_metadata::{Admin, Catalog};
use tokio::time::timeout;

use super::rollback_check::{follows, persist};

/// How long it waits for a node that the recovery went on with, and which has therefore just been running.
const SURVIVOR_WAIT: Duration = Duration::from_secs(30);
/// The same for a node that the recovery does not name.
const BYSTANDER_WAIT: Duration = Duration::from_secs(5);
/// The same for a lost node, and for every node if the control shard was to lose nothing.
const BRIEF_WAIT: Duration = Duration::from_secs(1);

/// If the control shard, which `node` leads, has been recovered since `catalog` was written, replaces that
/// with the latest catalog that a node remembers. Gives the id of the branch that must then be begun.
pub(super) async fn adopt(
    client: &Client,
    node: NodeId,
    catalog: &mut Catalog,
) -> Result<Option<u64>, Failure> {
    let found = survey(client, node).await?;
    let recoveries = found.recoveries.iter().filter(|it| it.shard == ShardId::CONTROL);
    let last = recoveries.max_by_key(|it| it.at_ms);
    let Some(last) = last.filter(|it| !catalog.has_branch(it.at_ms)) else { return Ok(None) };
    let admin = Admin::new(client.with_patience(SURVIVOR_WAIT));
    let request = Request::CatalogBeyond { version: catalog.version, branch: last.at_ms };
    let ask = |node| {
        let wait = if last.accepts_loss { wait_for(node, last.plan, &found) } else { BRIEF_WAIT };
        timeout(wait, persist(&admin, node, &request))
    };
    let (inherited, mut asked, mut answers) =
        (catalog.topology(), BTreeSet::new(), FuturesUnordered::new());
    client.learn(found.topology.clone());
    loop {
        let named =
            Vec::from_iter(catalog.nodes.keys().chain(found.topology.nodes.keys()).copied());
        answers.extend(named.into_iter().filter(|&node| asked.insert(node)).map(ask));
        match answers.next().await {
            Some(Ok(Some(later)))
                if later.version > catalog.version && follows(&later, &inherited) =>
            {
                tracing::warn!(version = later.version, "a node remembers a later catalog");
                client.learn(later.topology());
                *catalog = later;
            }
            Some(_) => {}
            None => break,
        }
    }
    catalog.catch_up_with(&survey(client, node).await?.topology);
    Ok(Some(last.at_ms))
}

async fn survey(client: &Client, node: NodeId) -> Result<Survey, Failure> {
    match client.inquire(node, NodeQuery::Survey).await? {
        Reply::Survey(survey) => Ok(*survey),
        _ => Err(Failure::Unknown),
    }
}

fn wait_for(node: NodeId, plan: PlanId, survey: &Survey) -> Duration {
    let recoveries = || survey.recoveries.iter().filter(|it| it.plan == plan);
    if recoveries().flat_map(|it| it.survivors()).any(|it| it.node == node) {
        SURVIVOR_WAIT
    } else if recoveries().flat_map(|it| &it.lost).any(|it| it.0 == node) {
        BRIEF_WAIT
    } else {
        BYSTANDER_WAIT
    }
}
