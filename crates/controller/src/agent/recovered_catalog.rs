//! Runs the [`CatalogSearch`] of the first controller after a recovery of the control shard.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::recovery::Survey;
use tagline_log::{Client, Failure, NodeId};
use tagline_metadata::{Admin, Catalog};
use tokio::time::timeout;

use super::rollback_check::persist;
use crate::CatalogSearch;

/// If the control shard, which `node` leads, has been recovered since `catalog` was written, replaces that
/// with the latest catalog that a node remembers. Gives the id of the branch that must then be begun.
pub(super) async fn adopt(
    client: &Client,
    node: NodeId,
    catalog: &mut Catalog,
) -> Result<Option<u64>, Failure> {
    let found = survey(client, node).await?;
    let topology = found.topology.clone();
    let Some(mut search) = CatalogSearch::begin(found, catalog) else { return Ok(None) };
    client.learn(topology);
    let mut answers = FuturesUnordered::new();
    loop {
        while let Some((node, request, wait)) = search.poll_question() {
            let admin = Admin::new(client.with_patience(wait));
            answers.push(timeout(wait, async move { persist(&admin, node, &request).await }));
        }
        match answers.next().await {
            Some(Ok(Some(later))) if search.handle_answer(&later) => client.learn(later.topology()),
            Some(_) => {}
            None => break,
        }
    }
    let (latest, branch) = search.finish(&survey(client, node).await?.topology);
    *catalog = latest;
    Ok(Some(branch))
}

async fn survey(client: &Client, node: NodeId) -> Result<Survey, Failure> {
    match client.inquire(node, NodeQuery::Survey).await? {
        Reply::Survey(survey) => Ok(*survey),
        _ => Err(Failure::Unknown),
    }
}
