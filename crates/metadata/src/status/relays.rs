//! What `status` says about links that are down, and that other nodes [stand in for](tagline_log::net::relay).

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::NodeId;

use crate::protocol::RecentWorkers;

/// How the warning begins.
pub(crate) const SUBJECT: &str = "a link is down";

/// The warning, if any node relays a connection.
pub(super) fn warning(replies: &BTreeMap<NodeId, RecentWorkers>) -> Option<String> {
    let targets = BTreeSet::from_iter(replies.values().flat_map(|reply| &reply.relays_to));
    let targets = Vec::from_iter(targets.into_iter().map(|node| format!("node {node}")));
    (!targets.is_empty()).then(|| {
        format!(
            "{SUBJECT}: some processes reach {} only through other nodes, and say so in their logs. \
             Work goes on; check the network",
            targets.join(" and ")
        )
    })
}
