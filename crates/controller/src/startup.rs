//! Which cluster a starting node is of, decided from its folder and from what other nodes say.
//!
//! No answer makes it create a cluster: only [`tagline init`](crate::init) does. Nor does it judge
//! whether an empty folder is new or stands in for a lost one. It gives the folder an id, and each
//! shard decides whether that disk counts.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{
    ClusterId, ClusterIdentity, DataDirState, Founding, Identity, NodeId, NodeInfo, ShardId,
    Topology,
};

use crate::neighbours::{neighbours, ring};

/// A node that needs only a second opinion asks this many others, however large the cluster.
pub const SAMPLE: usize = 8;

/// The answers of other nodes, by the address that was asked.
pub type Answers = BTreeMap<String, NodeInfo>;

/// What a node's command line says about its cluster.
#[derive(Clone, Debug)]
pub struct Startup {
    /// This node.
    pub node: NodeId,
    /// Where others reach it.
    pub address: String,
    /// The name that its cluster must have. A founder needs one.
    pub name: Option<String>,
    /// The id that its cluster must have. A node that is given one never creates a cluster.
    pub id: Option<ClusterId>,
    /// The cluster's first shape, if this node is a founder.
    pub genesis: Option<Topology>,
    /// Addresses of other nodes, if it joins.
    pub seeds: Vec<String>,
}

/// What a starting node does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Store an id for the empty folder, and decide again.
    Prepare,
    /// Open the store. Without a topology, the node goes by the one in its folder.
    Start(ClusterIdentity, Option<Topology>),
    /// Store this cluster in the empty or prepared folder, and open the store.
    Join(ClusterIdentity, Topology),
    /// Ask again. The text says what the node is waiting for.
    Wait(String),
    /// Most of the nodes that answered run another cluster. That can still change.
    Outvoted(String),
    /// The command line is wrong.
    Refuse(String),
}

impl Startup {
    /// The addresses to ask, given the answers so far.
    pub fn addresses(&self, folder: &DataDirState, answers: &Answers) -> BTreeSet<String> {
        let stored = match folder {
            DataDirState::Used(_, topology) => Some(topology),
            _ => None,
        };
        let seeds = self.seeds.iter().filter(|&address| *address != self.address);
        let mut addresses = BTreeSet::from_iter(seeds.take(SAMPLE));
        for topology in self.genesis.iter().chain(stored) {
            let (nodes, own) = ring(topology, self.node);
            addresses.extend(neighbours(&nodes, own, SAMPLE).map(|node| &topology.nodes[node]));
        }
        let clusters = clusters_that_have_run(answers);
        for (topology, _) in clusters.values().filter(|_| folder.owner().is_none()) {
            let judges = self.judges(folder, topology);
            addresses.extend(judges.iter().filter_map(|node| topology.nodes.get(node)));
        }
        addresses.into_iter().filter(|&address| *address != self.address).cloned().collect()
    }

    /// The nodes whose answers can let a folder that names no cluster [join](Self::join) this one.
    /// Founders all do so at once, so they must not all ask all.
    fn judges(&self, folder: &DataDirState, topology: &Topology) -> Vec<NodeId> {
        let control = topology.shards.get(&ShardId::CONTROL).map(|place| &place.replicas);
        match (folder, control) {
            _ if self.is_named(folder, topology) => Vec::new(),
            (DataDirState::Prepared(_), Some(replicas)) if replicas.len() > 2 => replicas.clone(),
            _ => topology.nodes.keys().copied().collect(),
        }
    }

    /// Whether the cluster was created on this very folder.
    fn is_named(&self, folder: &DataDirState, topology: &Topology) -> bool {
        let mut disks = topology.shards.values().filter_map(|place| place.disks.get(&self.node));
        disks.any(|&disk| *folder == DataDirState::Prepared(disk))
    }

    /// Whether most of the `asked` nodes agree already, so that the rest need not be waited for.
    pub fn has_majority(&self, folder: &DataDirState, answers: &Answers, asked: usize) -> bool {
        let clusters = clusters_that_have_run(answers);
        match folder.owner() {
            Some(owner) => {
                clusters.get(&owner.cluster).is_some_and(|(_, nodes)| 2 * nodes.len() >= asked)
            }
            None => clusters.values().any(|(_, nodes)| 2 * nodes.len() > asked),
        }
    }

    /// Decides what to do.
    pub fn decide(&self, folder: &DataDirState, answers: &Answers) -> Step {
        // Its first message would stop a peer of an earlier release for good.
        for peer in answers.values().filter(|peer| peer.is_running) {
            if let DataDirState::Used(owner, topology) = &peer.folder
                && folder
                    .owner()
                    .map_or(self.accepts(&owner.cluster), |it| it.cluster == owner.cluster)
                && let Err(too_old) = topology.check_joinable()
            {
                return Step::Refuse(format!("{too_old}. The folder is unchanged"));
            }
        }
        match folder.owner() {
            Some(owner) => self.resume(&owner.cluster, answers),
            None if clusters_that_have_run(answers).is_empty() => self.wait_for_cluster(folder),
            None => self.join(folder, answers),
        }
    }

    /// What a founder tells `tagline init`.
    pub fn founding(&self) -> Option<Box<Founding>> {
        let (name, topology) = (self.name.clone()?, self.genesis.clone()?);
        Some(Box::new(Founding { name, cluster_id: self.id, topology }))
    }

    /// Whether the command line allows the node to be of `cluster`.
    pub fn accepts(&self, cluster: &ClusterIdentity) -> bool {
        self.name.as_ref().is_none_or(|name| *name == cluster.name)
            && self.id.is_none_or(|id| id == cluster.id)
    }

    /// Whether a node that starts has more than an old folder's word for which cluster it is of.
    pub fn is_confirmed(&self, folder: &DataDirState, answers: &Answers) -> bool {
        let DataDirState::Used(owner, _) = folder else { return true };
        self.id.is_some() || answers.values().any(|peer| cluster_of(peer) == Some(&owner.cluster))
    }

    /// For a folder that says which cluster it is of.
    fn resume(&self, cluster: &ClusterIdentity, answers: &Answers) -> Step {
        let is_ours = |peer: &NodeInfo| cluster_of(peer) == Some(cluster);
        let ours = 1 + count(answers.values().filter(|peer| is_ours(peer)));
        // A node that is only starting has no say, so a foreign folder cannot hold others up.
        let foreign = answers.iter().filter(|(_, peer)| peer.is_running && !is_ours(peer));
        let against = count(foreign.clone().map(|(_, peer)| peer));
        if against >= ours {
            let reason = format!(
                "this node's folder is of cluster {cluster}, but {}. The folder is unchanged. If \
                 it is left over from another cluster, move it away. If it is the right one, stop \
                 those nodes and start them on their own disks",
                describe(foreign)
            );
            return if against > ours { Step::Outvoted(reason) } else { Step::Wait(reason) };
        }
        let newest = clusters_that_have_run(answers).get(cluster).map(|(topology, _)| *topology);
        Step::Start(cluster.clone(), newest.cloned())
    }

    /// For a folder that names no cluster, when some node's does. That one may be a stray folder, and
    /// whoever is silent may be of the right cluster. So unless the cluster is named by `--cluster-id`,
    /// or itself names this disk, it takes most of the nodes, or most of one shard's replicas.
    fn join(&self, folder: &DataDirState, answers: &Answers) -> Step {
        let is_backed = |topology: &Topology, voters: &BTreeSet<NodeId>| {
            let mut others = BTreeSet::from_iter(topology.nodes.keys());
            let is_new = !others.remove(&self.node);
            for peer in answers.values().filter(|peer| cluster_of(peer).is_none()) {
                others.remove(&peer.node);
            }
            is_new
                || 2 * voters.len() > others.len()
                || self.is_named(folder, topology)
                || topology.shards.values().any(|it| is_most_of(voters, &it.replicas, self.node))
        };
        let mut clusters = clusters_that_have_run(answers);
        clusters
            .retain(|it, (topology, voters)| self.id == Some(it.id) || is_backed(topology, voters));
        let found = clusters.keys().next().copied();
        clusters.retain(|cluster, _| self.accepts(cluster));
        match (clusters.pop_first(), found) {
            (Some((cluster, (topology, _))), _) if clusters.is_empty() => {
                self.enter(folder, cluster.clone(), topology.clone())
            }
            (Some(_), _) => Step::Wait(format!(
                "the other nodes are of different clusters: {}. Stop the wrong ones, or give \
                 --cluster-id",
                describe(answers)
            )),
            (None, Some(cluster)) => Step::Refuse(format!(
                "the other nodes are of cluster {cluster}, which is not the one that --name and \
                 --cluster-id ask for"
            )),
            (None, None) => Step::Wait(format!(
                "this node's folder names no cluster, and too few other nodes answer to tell which is \
                 the right one: {}. Start the others, or give --cluster-id",
                describe(answers)
            )),
        }
    }

    /// For a folder that names no cluster, when no node answers whose folder does.
    fn wait_for_cluster(&self, folder: &DataDirState) -> Step {
        if self.genesis.is_none() && self.seeds.is_empty() {
            return Step::Refuse("the folder names no cluster; give --create or --join".into());
        }
        Step::Wait(match (folder, self.id) {
            (DataDirState::Damaged, _) => {
                "the folder is damaged, and no other node says which cluster this is. If every node's \
                 folder is lost, move them away and create a new cluster"
                    .into()
            }
            (_, Some(id)) => format!(
                "this node's folder is empty, and no node of cluster {id} answers. Is the disk mounted?"
            ),
            _ => "this node's folder is empty, and no node of a cluster answers. If the cluster has run \
                  before, mount its disks and restart its nodes. If it is new, run `tagline init`"
                .into(),
        })
    }

    /// Starts for the first time in a cluster that exists, unless `--create` describes another.
    fn enter(&self, folder: &DataDirState, cluster: ClusterIdentity, topology: Topology) -> Step {
        if self.genesis.as_ref().is_some_and(|first| !has_grown_from(first, &topology)) {
            Step::Refuse(format!("cluster {cluster} was created with other founders or --replicas"))
        } else if *folder == DataDirState::Damaged {
            Step::Start(cluster, Some(topology))
        } else {
            Step::Join(cluster, topology)
        }
    }
}

pub(crate) fn cluster_of(peer: &NodeInfo) -> Option<&ClusterIdentity> {
    peer.folder.owner().map(|Identity { cluster, .. }| cluster)
}

/// Whether `voters` are most of the `replicas` besides `me`. One alone may be on a stray folder.
fn is_most_of(voters: &BTreeSet<NodeId>, replicas: &[NodeId], me: NodeId) -> bool {
    let others = replicas.iter().filter(|&&node| node != me);
    let answered = others.clone().filter(|node| voters.contains(node)).count();
    answered > 1 && 2 * answered > others.count()
}

/// One node may have answered at several addresses.
fn count<'a>(peers: impl Iterator<Item = &'a NodeInfo>) -> usize {
    BTreeSet::from_iter(peers.map(|peer| (cluster_of(peer), peer.node))).len()
}

/// Each cluster that some node has run in, with its newest topology and the nodes that said so.
fn clusters_that_have_run(
    answers: &Answers,
) -> BTreeMap<&ClusterIdentity, (&Topology, BTreeSet<NodeId>)> {
    let mut clusters = BTreeMap::new();
    for peer in answers.values() {
        if let DataDirState::Used(owner, topology) = &peer.folder {
            let (newest, nodes) =
                clusters.entry(&owner.cluster).or_insert((topology, BTreeSet::new()));
            nodes.insert(peer.node);
            if topology.version > newest.version {
                *newest = topology;
            }
        }
    }
    clusters
}

/// Whether `topology` can have begun with the founders and replicas of `first`. How many shards they were
/// given, and where, depends on the build that created the cluster.
fn has_grown_from(first: &Topology, topology: &Topology) -> bool {
    [ShardId::CONTROL, ShardId(1)].iter().all(|shard| {
        let places = first.shards.get(shard).zip(topology.shards.get(shard));
        places.map(|(own, theirs)| (&own.founders, &theirs.founders)).is_some_and(
            |(own, theirs)| {
                (own.first(), own.len()) == (theirs.first(), theirs.len())
                    && theirs.iter().all(|node| first.nodes.contains_key(node))
            },
        )
    })
}

pub(crate) fn describe<'a>(
    answers: impl IntoIterator<Item = (&'a String, &'a NodeInfo)>,
) -> String {
    let each = answers.into_iter().take(SAMPLE).map(|(address, peer)| {
        let state = match &peer.folder {
            DataDirState::Empty | DataDirState::Prepared(_) => "has an empty folder".into(),
            DataDirState::Damaged => "has a damaged folder".into(),
            DataDirState::Formatted(owner) | DataDirState::Used(owner, _) => {
                format!("is of cluster {}", owner.cluster)
            }
        };
        format!("node {} at {address} {state}", peer.node)
    });
    Vec::from_iter(each).join(", ")
}
