//! Which cluster a starting node is of, decided from its folder and from what other nodes say.
//!
//! A cluster is created in three steps, each of which survives a crash:
//!
//! 1. Once every other founder has answered that its folder is empty, the founder with the lowest
//!    node id draws a cluster id and formats its folder with it.
//! 2. The others see that, and format theirs.
//! 3. Once all have, the first founder starts, and the others follow.
//!
//! So no cluster runs until every founder has its id on disk. An empty folder beside a cluster that
//! has run is therefore a lost disk, and never a reason to create another cluster. Its node says so
//! in every shard, so a shard that has lost most of its disks stops, and does not start afresh.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::store::{FolderState, Identity};
use tagline_log::{ClusterId, ClusterIdentity, Introduction, NodeId, Topology};

/// A node that needs only a second opinion asks this many others, however large the cluster.
const SAMPLE: usize = 8;

/// The answers of other nodes, by the address that was asked.
pub type Answers = BTreeMap<String, Introduction>;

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
    /// Whether an empty node may join on the word of a minority.
    pub force_join: bool,
}

/// What a starting node does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Format the folder for this cluster, and decide again.
    Format(ClusterIdentity),
    /// Open the store. Without a topology, the node goes by the one in its folder.
    Start(ClusterIdentity, Option<Topology>),
    /// Note in the empty folder that anything may be lost, and open the store.
    Rejoin(ClusterIdentity, Topology),
    /// Ask again. The text says what the node is waiting for.
    Wait(String),
    /// Most of the nodes that answered run another cluster. That can still change.
    Outvoted(String),
    /// The command line is wrong.
    Refuse(String),
}

impl Startup {
    /// The addresses to ask, given the answers so far.
    pub fn addresses(&self, folder: &FolderState, answers: &Answers) -> BTreeSet<String> {
        let stored = match folder {
            FolderState::Used(_, topology) => Some(topology),
            _ => None,
        };
        let needs_all = stored.is_none() && self.is_first_founder();
        let mut addresses = BTreeSet::new();
        let nodes = |topology: &Topology| Vec::from_iter(topology.nodes.values().cloned());
        for list in self.genesis.iter().chain(stored).map(nodes).chain([self.seeds.clone()]) {
            let others = list.into_iter().filter(|address| *address != self.address);
            addresses.extend(others.take(if needs_all { usize::MAX } else { SAMPLE }));
        }
        if folder.owner().is_none() {
            let clusters = clusters_that_have_run(answers);
            addresses.extend(clusters.values().flat_map(|(topology, _)| nodes(topology)));
            addresses.remove(&self.address);
        }
        addresses
    }

    /// Whether most of the `asked` nodes agree already, so that the rest need not be waited for.
    pub fn has_majority(&self, folder: &FolderState, answers: &Answers, asked: usize) -> bool {
        let clusters = clusters_that_have_run(answers);
        match folder.owner() {
            Some(owner) => {
                clusters.get(&owner.cluster).is_some_and(|(_, nodes)| 2 * nodes.len() >= asked)
            }
            None => clusters.values().any(|(_, nodes)| 2 * nodes.len() > asked),
        }
    }

    /// Decides what to do. `random` becomes the id, if this is the moment to create a cluster.
    pub fn decide(&self, folder: &FolderState, answers: &Answers, random: u128) -> Step {
        match folder.owner() {
            Some(owner) => self.resume(folder, &owner.cluster, answers),
            None if clusters_that_have_run(answers).is_empty() => {
                self.create(folder, answers, random)
            }
            None => self.join(folder, answers),
        }
    }

    /// Whether the command line allows the node to be of `cluster`.
    pub fn accepts(&self, cluster: &ClusterIdentity) -> bool {
        self.name.as_ref().is_none_or(|name| *name == cluster.name)
            && self.id.is_none_or(|id| id == cluster.id)
    }

    /// Whether a node that starts has more than an old folder's word for which cluster it is of.
    pub fn is_confirmed(&self, folder: &FolderState, answers: &Answers) -> bool {
        let FolderState::Used(owner, _) = folder else { return true };
        self.id.is_some() || answers.values().any(|peer| cluster_of(peer) == Some(&owner.cluster))
    }

    /// For a folder that says which cluster it is of.
    fn resume(&self, folder: &FolderState, cluster: &ClusterIdentity, answers: &Answers) -> Step {
        let is_ours = |peer: &Introduction| cluster_of(peer) == Some(cluster);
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
        let is_founding = matches!(folder, FolderState::Formatted(_)) && self.genesis.is_some();
        match newest {
            Some(topology) if is_founding => self.start(cluster, topology),
            None if is_founding && !self.is_first_founder() => {
                Step::Wait("waiting for the first founder to start the cluster".into())
            }
            None if is_founding => match self.other_founders_not(answers, is_ours) {
                missing if missing.is_empty() => Step::Start(cluster.clone(), self.genesis.clone()),
                missing => Step::Wait(format!("creating a cluster takes every founder: {missing}")),
            },
            _ => Step::Start(cluster.clone(), newest.or(self.genesis.as_ref()).cloned()),
        }
    }

    /// For an empty or damaged folder, when some node has run. Whoever is silent or empty too may
    /// be of the right cluster, so it takes most of the nodes, or most of one shard's replicas.
    fn join(&self, folder: &FolderState, answers: &Answers) -> Step {
        let is_backed = |topology: &Topology, voters: &BTreeSet<NodeId>| {
            let mut others = BTreeSet::from_iter(topology.nodes.keys());
            let is_new = !others.remove(&self.node);
            // Mounting a disk will not mend a damaged folder, so it does not wait for its like.
            if *folder == FolderState::Damaged {
                for peer in answers.values().filter(|peer| cluster_of(peer).is_none()) {
                    others.remove(&peer.node);
                }
            }
            let mut shards = topology.shards.values();
            is_new
                || 2 * voters.len() > others.len()
                || shards.any(|place| is_most_of(voters, &place.replicas, self.node))
        };
        let mut clusters = clusters_that_have_run(answers);
        clusters.retain(|_, (topology, voters)| self.force_join || is_backed(topology, voters));
        let found = clusters.keys().next().copied();
        clusters.retain(|cluster, _| self.accepts(cluster));
        match (clusters.pop_first(), found) {
            (Some((cluster, (topology, voters))), _) if clusters.is_empty() => {
                // The flag may be left over from another loss. It gives up nothing unless it is needed.
                let is_forced = !is_backed(topology, &voters);
                // Even a node that holds no replica: what it is given goes when its disk is mounted.
                let has_lost = topology.nodes.contains_key(&self.node) && !is_forced;
                match self.start(cluster, topology) {
                    Step::Start(..) if has_lost && *folder == FolderState::Empty => {
                        Step::Rejoin(cluster.clone(), topology.clone())
                    }
                    step => step,
                }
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
                "this node's folder names no cluster, and it joins one only when most of the other \
                 nodes, or of one shard's, are of it: {}. Start them on their own disks. If those are lost for good, \
                 --force-join goes on without the records that only they held. To create a new \
                 cluster, empty every founder's folder",
                describe(answers)
            )),
        }
    }

    /// For an empty or damaged folder, when no node that has run answers.
    fn create(&self, folder: &FolderState, answers: &Answers, random: u128) -> Step {
        if self.genesis.is_none() && self.seeds.is_empty() {
            return Step::Refuse("the folder names no cluster; give --create or --join".into());
        }
        let (Some(name), Some(_), FolderState::Empty) = (&self.name, &self.genesis, folder) else {
            return Step::Wait(
                "the folder is empty or damaged, and no other node says which cluster this is. If \
                 every node's folder is lost, move them away and create a new cluster"
                    .into(),
            );
        };
        let is_unused = |peer: &Introduction| {
            matches!(peer.folder, FolderState::Empty | FolderState::Formatted(_))
        };
        let missing = self.other_founders_not(answers, is_unused);
        let drawn = BTreeSet::from_iter(answers.values().filter_map(cluster_of));
        match (Vec::from_iter(drawn).as_slice(), self.id) {
            (_, Some(id)) => Step::Wait(format!(
                "this node's folder is empty, and no node of cluster {id} answers. Is the disk \
                 mounted? With --cluster-id a node never creates a cluster"
            )),
            _ if !missing.is_empty() => {
                Step::Wait(format!("creating a cluster takes every founder: {missing}"))
            }
            ([], _) if self.is_first_founder() => Step::Format(ClusterIdentity::new(name, random)),
            ([], _) => Step::Wait("waiting for the first founder to create the cluster".into()),
            ([cluster], _) if self.accepts(cluster) => Step::Format((*cluster).clone()),
            _ => Step::Wait(format!(
                "the founders disagree: {}. Give them the same --name, and empty their folders",
                describe(answers)
            )),
        }
    }

    /// Starts for the first time in a cluster that has run, unless `--create` describes another.
    fn start(&self, cluster: &ClusterIdentity, topology: &Topology) -> Step {
        match self.genesis.as_ref().is_none_or(|first| has_grown_from(first, topology)) {
            true => Step::Start(cluster.clone(), Some(topology.clone())),
            false => Step::Refuse(format!(
                "cluster {cluster} was created with other founders, --shards or --replicas"
            )),
        }
    }

    fn is_first_founder(&self) -> bool {
        self.genesis.as_ref().is_some_and(|first| first.nodes.keys().next() == Some(&self.node))
    }

    /// Describes the founders that were asked, and have not given an answer that `is_wanted`.
    fn other_founders_not(
        &self,
        answers: &Answers,
        is_wanted: impl Fn(&Introduction) -> bool,
    ) -> String {
        let founders = self.genesis.iter().flat_map(|first| &first.nodes);
        let asked = if self.is_first_founder() { usize::MAX } else { SAMPLE };
        let others = founders.filter(|&(&node, _)| node != self.node).take(asked);
        let missing = others.filter_map(|(&node, address)| match answers.get(address) {
            Some(peer) if peer.node == node && is_wanted(peer) => None,
            Some(peer) => Some(describe([(address, peer)])),
            None => Some(format!("node {node} at {address} does not answer")),
        });
        Vec::from_iter(missing.take(SAMPLE)).join(", ")
    }
}

fn cluster_of(peer: &Introduction) -> Option<&ClusterIdentity> {
    peer.folder.owner().map(|Identity { cluster, .. }| cluster)
}

/// Whether `voters` are most of the `replicas` besides `me`. One alone may be on a stray folder.
fn is_most_of(voters: &BTreeSet<NodeId>, replicas: &[NodeId], me: NodeId) -> bool {
    let others = replicas.iter().filter(|&&node| node != me);
    let answered = others.clone().filter(|node| voters.contains(node)).count();
    answered > 1 && 2 * answered > others.count()
}

/// One node may have answered at several addresses.
fn count<'a>(peers: impl Iterator<Item = &'a Introduction>) -> usize {
    BTreeSet::from_iter(peers.map(|peer| (cluster_of(peer), peer.node))).len()
}

/// Each cluster that some node has run in, with its newest topology and the nodes that said so.
fn clusters_that_have_run(
    answers: &Answers,
) -> BTreeMap<&ClusterIdentity, (&Topology, BTreeSet<NodeId>)> {
    let mut clusters = BTreeMap::new();
    for peer in answers.values() {
        if let FolderState::Used(owner, topology) = &peer.folder {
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

/// Whether `topology` began as `first`. It may have been given more shards since.
fn has_grown_from(first: &Topology, topology: &Topology) -> bool {
    let shards = topology.shards.values().take(first.shards.len());
    shards.map(|place| &place.founders).eq(first.shards.values().map(|place| &place.founders))
}

fn describe<'a>(answers: impl IntoIterator<Item = (&'a String, &'a Introduction)>) -> String {
    let each = answers.into_iter().take(SAMPLE).map(|(address, peer)| {
        let state = match &peer.folder {
            FolderState::Empty => "has an empty folder".into(),
            FolderState::Damaged => "has a damaged folder".into(),
            FolderState::Formatted(owner) | FolderState::Used(owner, _) => {
                format!("is of cluster {}", owner.cluster)
            }
        };
        format!("node {} at {address} {state}", peer.node)
    });
    Vec::from_iter(each).join(", ")
}
