//! Creating a cluster, which happens only on an operator's order: `tagline init`.
//!
//! 1. Every founder must answer, describe the same cluster, and have a folder that names none.
//! 2. Each stores an id for its disk.
//! 3. The founder with the lowest node id stores the cluster's id and its shards, on those disks, in
//!    one write. That write creates the cluster, and the other founders then join it by themselves.
//!
//! Before the third step there is nothing to lose, and after it the first step fails. So the command
//! may be interrupted and repeated at any point, or run twice at once.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{ClusterId, ClusterIdentity, DataDirState, InitRequest};

use crate::startup::{Answers, SAMPLE, Startup, Step, cluster_of, describe};

/// What `tagline init` does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InitStep {
    /// Send this request to these addresses, and ask everyone again.
    Send(Vec<String>, InitRequest),
    /// The cluster exists. The text describes the nodes that answer and are not of it, if there are any.
    Exists(ClusterIdentity, Option<String>),
    /// Ask again. The text says who is missing.
    Wait(String),
    /// The founders' command lines rule a new cluster out.
    Refuse(String),
}

/// The addresses of all founders that `answers` name.
pub fn founders(answers: &Answers) -> BTreeSet<String> {
    let described = answers.values().filter_map(|it| it.founding.as_ref());
    described.take(1).flat_map(|it| it.topology.nodes.values().cloned()).collect()
}

/// Decides from one round of answers. `id` is for the new cluster, if this is the moment.
pub fn next_step(answers: &Answers, id: ClusterId) -> InitStep {
    if let Some(cluster) = answers.values().find_map(cluster_of) {
        let others = describe(answers.iter().filter(|(_, it)| cluster_of(it) != Some(cluster)));
        return InitStep::Exists(cluster.clone(), Some(others).filter(|it| !it.is_empty()));
    }
    let Some(wanted) = answers.values().find_map(|it| it.founding.as_ref()) else {
        return InitStep::Wait("no node answers that was started with --create".into());
    };
    let (mut disks, mut empty, mut silent) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (&node, address) in &wanted.topology.nodes {
        let Some(founder) = answers.get(address) else {
            silent.push(format!("node {node} at {address} does not answer"));
            continue;
        };
        let refuse =
            |why: &str| InitStep::Refuse(format!("node {} at {address} {why}", founder.node));
        match (&founder.folder, founder.founding.as_ref().and_then(|it| it.cluster_id)) {
            (_, Some(id)) => {
                return refuse(&format!(
                    "has --cluster-id {id} or remembers that id, so its cluster exists already. Is its disk \
                     mounted? Its log says more"
                ));
            }
            _ if founder.node != node || founder.founding.as_ref() != Some(wanted) => {
                return refuse(
                    "disagrees with the other founders. Give each its own --id, and all the same \
                     --create, --name, --shards and --replicas",
                );
            }
            (DataDirState::Empty, _) => empty.push(address.clone()),
            (DataDirState::Prepared(disk), _) => _ = disks.insert(node, *disk),
            _ => {
                return refuse(
                    "has the damaged folder of an earlier cluster. If that cluster is lost for good, \
                     move the folder away",
                );
            }
        }
    }
    if !silent.is_empty() {
        silent.truncate(SAMPLE);
        InitStep::Wait(format!("creating a cluster takes every founder: {}", silent.join(", ")))
    } else if !empty.is_empty() {
        InitStep::Send(empty, InitRequest::Prepare)
    } else {
        let first = wanted.topology.nodes.values().take(1).cloned();
        InitStep::Send(first.collect(), InitRequest::Create { id, disks })
    }
}

impl Startup {
    /// What a starting node does about a request from `tagline init`, or why it refuses. It checks for
    /// itself, since the command's survey may be out of date, or lack a node that has called this one.
    pub fn handle_init(
        &self,
        request: &InitRequest,
        folder: &DataDirState,
        answers: &Answers,
    ) -> Result<Step, String> {
        let (Some(name), Some(genesis), None) = (&self.name, &self.genesis, self.id) else {
            return Err("it was not started to found a new cluster".into());
        };
        let used = describe(answers.iter().filter(|(_, it)| cluster_of(it).is_some()));
        let is_first = genesis.nodes.keys().next() == Some(&self.node);
        match (request, folder) {
            _ if !used.is_empty() => Err(format!("a cluster exists already: {used}")),
            (InitRequest::Prepare, DataDirState::Empty) => Ok(Step::Prepare),
            (InitRequest::Create { id, disks }, DataDirState::Prepared(own))
                if is_first
                    && disks.get(&self.node) == Some(own)
                    && disks.keys().eq(genesis.nodes.keys()) =>
            {
                let mut topology = genesis.clone();
                topology.declare_disks(disks);
                Ok(Step::Join(ClusterIdentity::new(name, id.0), topology))
            }
            _ => Err("its folder has changed since it was asked".into()),
        }
    }
}
