//! Which node to send to, and which nodes to avoid.
//!
//! A wrong guess here costs time only.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::keepalive::{Expectation, NodeKeepalive, Step};
use super::{Source, Transmit};
use crate::protocol::{Request, RequestId};
use crate::{NodeId, ShardId, Timeline, Topology};

pub(super) struct Router {
    topology: Topology,
    /// Another that is no newer, and the nodes that have given it since any last gave ours.
    rival: Option<(Topology, BTreeSet<NodeId>)>,
    /// The last branch of each node of another history that a search has found.
    strangers: BTreeMap<NodeId, Option<Timeline>>,
    /// The node that is tried for each shard until it says otherwise.
    leaders: BTreeMap<ShardId, NodeId>,
    links: BTreeMap<NodeId, NodeKeepalive>,
    /// The nodes that are [crowded](Topology::is_crowded).
    crowded: Vec<NodeId>,
    /// Whether feeds or the topology have changed since the candidates were worked out.
    are_candidates_stale: bool,
    pub watches_feeds_closely: bool,
    outbox: VecDeque<Transmit>,
    last_id: u64,
    pub connections_lost: u64,
    pub shards_lost: u64,
}

impl Router {
    pub fn new(topology: Topology) -> Self {
        let (leaders, links, outbox) = Default::default();
        Self {
            crowded: topology.crowded_nodes().collect(),
            topology,
            rival: None,
            strangers: BTreeMap::new(),
            leaders,
            links,
            are_candidates_stale: false,
            watches_feeds_closely: false,
            outbox,
            last_id: 0,
            connections_lost: 0,
            shards_lost: 0,
        }
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn learn(&mut self, topology: &Topology) {
        if topology.version > self.topology.version {
            self.adopt(topology);
        }
    }

    /// Takes a node's answer about the topology. One that is no newer than ours usually means that
    /// the node is behind, and surely does if their lineages show that it led to ours. Otherwise, if
    /// most replicas of its control shard give it, a restore has undone ours.
    pub fn hear(&mut self, node: NodeId, topology: &Topology) {
        let is_ancestor =
            !self.topology.lineage.is_empty() && !topology.conflicts_with(&self.topology);
        if topology.version > self.topology.version {
            return self.adopt(topology);
        } else if is_ancestor || *topology == self.topology {
            self.rival.take_if(|(rival, _)| control_replicas(rival).any(|it| it == node));
            return;
        }
        let same = self.rival.take().filter(|(rival, _)| rival == topology);
        let (rival, mut backers) = same.unwrap_or_else(|| (topology.clone(), BTreeSet::new()));
        backers.insert(node);
        let judges = control_replicas(&rival).filter(|it| self.topology.nodes.contains_key(it));
        let (agreeing, silent): (Vec<_>, Vec<_>) = judges.partition(|it| backers.contains(it));
        match agreeing.len() > silent.len() || silent.is_empty() {
            true => self.adopt(topology),
            false => self.rival = Some((rival, backers)),
        }
    }

    /// The same for a node that our topology need not list. Of two histories, either may be left over
    /// from before a restore. So another is taken only once most replicas of its control shard have
    /// given it, while most of ours are out of reach.
    pub fn hear_stranger(&mut self, node: NodeId, topology: &Topology) {
        if !topology.conflicts_with(&self.topology) {
            return self.hear(node, topology);
        } else if holds_for_most_of_control(&self.topology, |it| self.is_usable(it)) {
            return self.strangers.clear();
        }
        let branch = topology.lineage.last().copied();
        self.strangers.insert(node, branch);
        if holds_for_most_of_control(topology, |it| self.strangers.get(&it) == Some(&branch)) {
            self.adopt(topology);
        }
    }

    fn adopt(&mut self, topology: &Topology) {
        let is_gone = |shard| !topology.shards.contains_key(shard);
        self.shards_lost += self.topology.shards.keys().filter(|&it| is_gone(it)).count() as u64;
        self.strangers.clear();
        self.crowded = topology.crowded_nodes().collect();
        self.leaders.retain(|shard, _| topology.shards.contains_key(shard));
        self.links.retain(|node, link| !link.is_idle() || topology.nodes.contains_key(node));
        (self.topology, self.rival, self.are_candidates_stale) = (topology.clone(), None, true);
    }

    /// A node to ask about the topology, a different one for each `turn`. While ours has a rival,
    /// every other turn goes to one that can settle that.
    pub fn informant(&self, turn: u64) -> Option<NodeId> {
        let rival = self.rival.iter().filter(|_| turn.is_multiple_of(2));
        let judges = rival.flat_map(|(rival, backers)| {
            control_replicas(rival).filter(|it| !backers.contains(it))
        });
        let judges = Vec::from_iter(judges.filter(|&node| self.is_usable(node)));
        judges.get(turn as usize / 2 % judges.len().max(1)).copied().or_else(|| self.any(turn))
    }

    /// The best guess at the shard's leader, unless every candidate is suspect.
    pub fn leader(&mut self, shard: ShardId) -> Option<NodeId> {
        match self.leaders.get(&shard).copied() {
            Some(node) if self.is_usable(node) => Some(node),
            failed => self.try_next(shard, failed),
        }
    }

    /// A replica to read from: the `turn`th of the followers, then the leader, and so on around.
    /// `spread` picks the first among those that `source` prefers.
    pub fn replica(
        &mut self,
        shard: ShardId,
        source: Source,
        spread: u64,
        turn: u64,
    ) -> Option<NodeId> {
        let leader = self.leader(shard)?;
        let replicas = self.topology.shards.get(&shard)?.replicas.iter().copied();
        let mut nodes: Vec<_> = replicas.filter(|&n| n != leader && self.is_usable(n)).collect();
        let first =
            if source == Source::NextLeader { 0 } else { spread as usize % nodes.len().max(1) };
        nodes.rotate_left(first);
        nodes.push(leader);
        let skipped = if source == Source::AnyReplica { spread } else { 0 };
        Some(nodes[(skipped + turn) as usize % nodes.len()])
    }

    /// The replica for the `turn`th reader of a crowd. It does not depend on who leads, so that an election moves no
    /// reader. The preferred leader and the next are spared, unless no other is usable.
    pub fn crowd_replica(&self, shard: ShardId, turn: u64) -> Option<NodeId> {
        let replicas = &self.topology.shards.get(&shard)?.replicas;
        let (spared, others) = replicas.split_at(2.min(replicas.len().saturating_sub(1)));
        let onward =
            others.iter().cycle().skip(turn as usize % others.len().max(1)).take(others.len());
        onward.chain(spared.iter().rev()).copied().find(|&node| self.is_usable(node))
    }

    /// Notes that `node` does not lead. True if the hint is worth following without a pause.
    pub fn redirect(&mut self, shard: ShardId, node: NodeId, hint: Option<NodeId>) -> bool {
        if let Some(leader) = hint.filter(|&hint| hint != node && self.is_usable(hint)) {
            self.leaders.insert(shard, leader);
            return true;
        }
        hint.into_iter().for_each(|hint| self.hasten_redial(hint));
        if self.leaders.get(&shard) == Some(&node) {
            self.try_next(shard, Some(node));
        }
        false
    }

    /// Takes a node's word that it leads the shard.
    pub fn follow(&mut self, shard: ShardId, leader: NodeId) {
        self.leaders.insert(shard, leader);
    }

    /// Any usable node, a different one for each `turn`.
    fn any(&self, turn: u64) -> Option<NodeId> {
        let nodes = self.topology.nodes.keys().copied();
        let usable: Vec<_> = nodes.filter(|&node| self.is_usable(node)).collect();
        usable.get(turn as usize % usable.len().max(1)).copied()
    }

    fn try_next(&mut self, shard: ShardId, failed: Option<NodeId>) -> Option<NodeId> {
        let holders = Vec::from_iter(self.topology.shards.get(&shard)?.holders());
        holders.into_iter().for_each(|node| self.hasten_redial(node));
        let next = self.holder_after(shard, failed)?;
        self.leaders.insert(shard, next);
        Some(next)
    }

    /// The next usable replica in order of preference, and so on around.
    pub fn holder_after(&self, shard: ShardId, failed: Option<NodeId>) -> Option<NodeId> {
        let mut nodes: Vec<_> = self.topology.shards.get(&shard)?.holders().collect();
        let tried = nodes.iter().position(|&node| Some(node) == failed).map_or(0, |at| at + 1);
        nodes.rotate_left(tried);
        nodes.into_iter().find(|&node| self.is_usable(node))
    }

    /// Pings a node now, unless a ping is on its way.
    pub fn ping(&mut self, node: NodeId) {
        if self.links.entry(node).or_default().begin_ping() {
            self.send(node, Request::Ping);
        }
    }

    /// How long the node's last ping took.
    pub fn round_trip_ticks(&self, node: NodeId) -> u32 {
        self.links.get(&node).map_or(0, NodeKeepalive::round_trip_ticks)
    }

    fn hasten_redial(&mut self, node: NodeId) {
        self.links.get_mut(&node).into_iter().for_each(NodeKeepalive::hasten_redial);
    }

    /// For how many ticks the node has been suspect.
    pub fn suspect_ticks(&self, node: NodeId) -> u32 {
        self.links.get(&node).map_or(0, |link| link.suspect_ticks)
    }

    pub fn is_usable(&self, node: NodeId) -> bool {
        self.topology.nodes.contains_key(&node)
            && !self.links.get(&node).is_some_and(|it| it.is_suspect)
    }

    /// Sends a request that stays open until [`Router::close`].
    pub fn open(&mut self, node: NodeId, request: impl FnOnce(RequestId) -> Request) -> RequestId {
        self.open_as(node, Expectation::Answer, request)
    }

    /// The same for one that may rightly get nothing for a long time.
    pub fn open_as(
        &mut self,
        node: NodeId,
        debt: Expectation,
        request: impl FnOnce(RequestId) -> Request,
    ) -> RequestId {
        self.last_id += 1;
        let id = RequestId(self.last_id);
        self.links.entry(node).or_default().open(id, debt);
        self.are_candidates_stale |= matches!(debt, Expectation::Feed(_));
        self.send(node, request(id));
        id
    }

    /// The id that the next request will get.
    pub fn next_id(&self) -> RequestId {
        RequestId(self.last_id + 1)
    }

    pub fn close(&mut self, node: NodeId, id: RequestId) {
        let link = self.links.get_mut(&node).expect("a link outlives its requests");
        self.are_candidates_stale |= link.close(id);
    }

    pub fn send(&mut self, node: NodeId, request: Request) {
        self.links.entry(node).or_default().note_sent(&request);
        self.outbox.push_back(Transmit::Send(node, request));
    }

    /// Has a node that feeds a read watched closely again, however quiet it has been.
    pub fn expect_news(&mut self, node: NodeId) {
        self.links.get_mut(&node).into_iter().for_each(NodeKeepalive::expect_news);
    }

    pub fn has_transmits(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_front()
    }

    pub fn heard(&mut self, node: NodeId, is_pong: bool) {
        if self.links.get_mut(&node).is_some_and(|link| link.heard(is_pong)) {
            self.send(node, Request::Ping);
        }
    }

    /// Has the connection closed. It must then be reported as [lost](Router::lost).
    pub fn hang_up(&mut self, node: NodeId) {
        self.outbox.push_back(Transmit::HangUp(node));
    }

    /// Notes a broken connection. What was queued for it must not reach the next one.
    pub fn lost(&mut self, node: NodeId) {
        self.outbox.retain(|transmit| !matches!(transmit, Transmit::Send(to, _) if *to == node));
        self.connections_lost += u64::from(self.links.entry(node).or_default().lost());
    }

    /// Pings quiet nodes, and returns those that have been silent for too long.
    pub fn tick(&mut self) -> Vec<NodeId> {
        if std::mem::take(&mut self.are_candidates_stale) {
            self.review_candidates();
        }
        let mut silent = Vec::new();
        self.links.retain(|&node, link| {
            link.is_crowded = self.crowded.contains(&node);
            let step = link.tick();
            match step {
                Some(Step::Ping) => self.outbox.push_back(Transmit::Send(node, Request::Ping)),
                Some(Step::HangUp) => silent.push(node),
                Some(Step::Close) => self.outbox.push_back(Transmit::HangUp(node)),
                None => {}
            }
            !matches!(step, Some(Step::Close))
        });
        silent
    }

    /// How many ticks may come at once, if there is a limit.
    pub fn stride(&self) -> Option<u32> {
        self.links
            .values()
            .filter_map(NodeKeepalive::stride)
            .chain(self.are_candidates_stale.then_some(1))
            .min()
    }

    /// A new leader tells those who have subscribed or pinged at its node. So a connection is kept
    /// to every node that could take the lead from one that feeds us. In a crowd one is made in each tick,
    /// since a task that takes over has hundreds to make, and those that feed it must come first.
    fn review_candidates(&mut self) {
        let shards = self.links.values().flat_map(NodeKeepalive::feeds);
        let places = shards.filter_map(|shard| self.topology.shards.get(&shard));
        let candidates: BTreeSet<_> = places.flat_map(|place| place.holders()).collect();
        candidates.iter().for_each(|&node| _ = self.links.entry(node).or_default());
        let feeding_nodes = self.links.values().filter(|it| it.feeds().next().is_some()).count();
        let is_crowd = self.topology.is_crowd();
        for (&node, link) in &mut self.links {
            if self.watches_feeds_closely {
                link.watch_closely(feeding_nodes);
            }
            if !self.are_candidates_stale && link.set_candidate(candidates.contains(&node)) {
                self.are_candidates_stale = is_crowd;
                self.outbox.push_back(Transmit::Send(node, Request::Ping));
            }
        }
    }
}

fn control_replicas(topology: &Topology) -> impl Iterator<Item = NodeId> {
    topology.shards.get(&ShardId::CONTROL).into_iter().flat_map(|it| it.replicas.iter().copied())
}

fn holds_for_most_of_control(topology: &Topology, holds: impl Fn(NodeId) -> bool) -> bool {
    2 * control_replicas(topology).filter(|&it| holds(it)).count()
        > control_replicas(topology).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Placement;

    /// Five nodes, of which the first three have every shard.
    fn topology(version: u64, shards: u16) -> Topology {
        let placement = Placement::new((1..=3).map(NodeId).collect());
        let mut topology = Topology { version, ..Topology::default() };
        topology.nodes.extend((1..=5).map(|id| (NodeId(id), String::new())));
        topology.shards.extend((0..shards).map(|id| (ShardId(id), placement.clone())));
        topology
    }

    #[test]
    fn a_topology_that_is_no_newer_is_taken_only_from_most_of_its_control_shard() {
        for version in [4, 5] {
            let (ours, restored) = (topology(5, 3), topology(version, 2));
            let mut router = Router::new(ours.clone());
            [4, 5, 1, 1].into_iter().for_each(|node| router.hear(NodeId(node), &restored));
            router.hear(NodeId(2), &ours);
            router.hear(NodeId(3), &restored);
            assert_eq!((router.topology(), router.shards_lost), (&ours, 0));
            router.hear(NodeId(1), &restored);
            assert_eq!((router.topology(), router.shards_lost), (&restored, 1));
        }
    }

    #[test]
    fn nodes_that_are_only_behind_are_not_believed_however_many_they_are() {
        let (first, second) = (Timeline { since: 2, id: 20 }, Timeline { since: 5, id: 50 });
        let ours = Topology { lineage: vec![first], ..topology(6, 3) };
        let earlier = Topology { lineage: vec![first], ..topology(4, 2) };
        let mut router = Router::new(ours.clone());
        (1..=5).for_each(|node| router.hear(NodeId(node), &earlier));
        assert_eq!((router.topology(), router.shards_lost), (&ours, 0));

        let restored = Topology { lineage: vec![first, second], ..topology(5, 2) };
        (1..=2).for_each(|node| router.hear(NodeId(node), &restored));
        assert_eq!((router.topology(), router.shards_lost), (&restored, 1));
    }

    #[test]
    fn a_crowd_reads_from_the_last_replicas_and_gives_them_time_to_answer() {
        let mut topology = topology(1, 0);
        topology.nodes.extend((1..=100).map(|id| (NodeId(id), String::new())));
        topology.shards.insert(ShardId::CONTROL, Placement::new((1..=5).map(NodeId).collect()));
        let mut router = Router::new(topology);
        router.lost(NodeId(4));
        let chosen = [0, 1, 2, 3].map(|turn| router.crowd_replica(ShardId::CONTROL, turn));
        assert_eq!(chosen, [3, 5, 5, 3].map(|id| Some(NodeId(id))));

        let given_up_at = [3, 6].map(NodeId).map(|node| {
            router.open(node, |id| Request::Inquire(id, crate::protocol::NodeQuery::Status));
            (1..).find(|_| router.tick().contains(&node))
        });
        assert_eq!(given_up_at, [Some(212), Some(32)]);
    }

    #[test]
    fn in_a_crowd_the_followers_of_a_readers_shards_are_dialled_one_in_each_tick() {
        for (nodes, expected) in [(5, [2, 0, 0]), (100, [1, 1, 0])] {
            let mut topology = topology(1, 2);
            topology.nodes.extend((1..=nodes).map(|id| (NodeId(id), String::new())));
            let mut router = Router::new(topology);
            router.open_as(NodeId(1), Expectation::Feed(Some(ShardId(1))), Request::Unsubscribe);
            router.poll_transmit();
            let pings = [(); 3].map(|()| {
                router.tick();
                std::iter::from_fn(|| router.poll_transmit()).count()
            });
            assert_eq!(pings, expected);
        }
    }

    /// A topology of the branch `id`, whose control shard is on three nodes from `first` on.
    fn history(id: u64, version: u64, first: u32) -> Topology {
        let nodes = Vec::from_iter((first..first + 3).map(NodeId));
        Topology {
            version,
            nodes: nodes.iter().map(|&node| (node, String::new())).collect(),
            shards: [(ShardId::CONTROL, Placement::new(nodes))].into(),
            lineage: vec![Timeline { since: 2, id }],
            ..Topology::default()
        }
    }

    #[test]
    fn one_node_of_an_undone_history_draws_no_client_away_during_an_outage() {
        let (restored, undone) = (history(20, 4, 1), history(50, 9, 6));
        let mut router = Router::new(restored.clone());
        (1..=3).for_each(|node| router.lost(NodeId(node)));
        (0..3).for_each(|_| router.hear_stranger(NodeId(6), &undone));
        assert_eq!(router.topology(), &restored);
    }

    #[test]
    fn one_node_of_an_undone_history_keeps_no_client_from_the_restored_cluster() {
        let (restored, undone) = (history(20, 4, 1), history(50, 9, 6));
        let mut router = Router::new(undone.clone());
        (7..=8).for_each(|node| router.lost(NodeId(node)));
        router.hear_stranger(NodeId(1), &restored);
        router.hear_stranger(NodeId(6), &undone);
        router.hear_stranger(NodeId(2), &restored);
        assert_eq!(router.topology(), &restored);
    }

    #[test]
    fn strangers_of_another_history_are_heard_only_while_the_control_shard_is_out_of_reach() {
        let (ours, other) = (history(20, 4, 1), history(50, 9, 6));
        let mut router = Router::new(ours.clone());
        for lost in (1..=2).map(NodeId) {
            (6..=8).for_each(|node| router.hear_stranger(NodeId(node), &other));
            assert_eq!(router.topology(), &ours);
            router.lost(lost);
        }
        (6..=7).for_each(|node| router.hear_stranger(NodeId(node), &other));
        assert_eq!(router.topology(), &other);
    }
}
