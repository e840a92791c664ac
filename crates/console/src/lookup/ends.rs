//! Asking the log where changelogs end: by a [read index](tagline_log::read_index), with one message to each
//! node for all its shards. If that proves nothing, as in an election or after a move, by a query that commits.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::{LocalBoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::read_index::{TermReport, confirmed_ends};
use tagline_log::{Client, NodeId, ShardId, Stamp, Tag, Topology};

type NodeReports = Shared<LocalBoxFuture<'static, (NodeId, Rc<[TermReport]>)>>;

pub(super) struct EndFinder {
    client: Client,
    /// As of the last query that committed.
    topology: RefCell<Topology>,
    /// Where such a query last found each changelog.
    homes: RefCell<BTreeMap<Tag, ShardId>>,
}

/// The questions that were put at one moment.
pub(super) struct Questions {
    finder: Rc<EndFinder>,
    /// For each shard, the tags that were asked about, in order, and what its nodes will say.
    shards: BTreeMap<ShardId, (Vec<Tag>, Vec<NodeReports>)>,
}

impl EndFinder {
    pub fn new(client: Client) -> Rc<Self> {
        Rc::new(Self { client, topology: RefCell::default(), homes: RefCell::default() })
    }

    pub fn ask(self: &Rc<Self>, tags: BTreeSet<Tag>) -> Rc<Questions> {
        let (topology, homes) = (self.topology.borrow(), self.homes.borrow());
        let mut shards = BTreeMap::<ShardId, (Vec<Tag>, Vec<NodeReports>)>::new();
        for (tag, home) in tags.iter().filter_map(|tag| homes.get_key_value(tag)) {
            shards.entry(*home).or_default().0.push(*tag);
        }
        let mut by_node = BTreeMap::<NodeId, Vec<_>>::new();
        for (shard, (tags, _)) in &shards {
            for node in topology.shards.get(shard).into_iter().flat_map(|it| it.holders()) {
                by_node.entry(node).or_default().push((*shard, tags.clone()));
            }
        }
        for (node, question) in by_node {
            let (client, its_shards) =
                (self.client.clone(), Vec::from_iter(question.iter().map(|it| it.0)));
            let reports = async move {
                match client.inquire(node, NodeQuery::Ends(question)).await {
                    Ok(Reply::Ends(reports)) => (node, reports.into()),
                    _ => (node, Rc::default()),
                }
            };
            let reports = reports.boxed_local().shared();
            for shard in its_shards {
                shards.entry(shard).or_default().1.push(reports.clone());
            }
        }
        Rc::new(Questions { finder: self.clone(), shards })
    }

    async fn by_commit(&self, tags: &[Tag]) -> Option<Vec<Stamp>> {
        let trails = self.client.trace(tags).await.ok()?;
        // The job was rescaled or removed, and this node's catalog does not say so yet.
        if trails.iter().flatten().any(|(_, info)| info.is_retired()) {
            return None;
        }
        self.topology.replace(self.client.topology().await);
        let mut ends = Vec::new();
        for (&tag, trail) in tags.iter().zip(trails) {
            let lasts = trail.iter().filter_map(|(_, info)| Some(info.last?.stamp));
            let end = lasts.max().unwrap_or_default();
            self.homes.borrow_mut().insert(tag, trail.last()?.0);
            ends.push(end);
        }
        Some(ends)
    }
}

impl Questions {
    /// The last stamp of each of these tags, which are among those that were asked about.
    pub async fn ends(self: Rc<Self>, tags: Vec<Tag>) -> Option<Vec<Stamp>> {
        match self.by_read_index(&tags).await {
            Some(ends) => Some(ends),
            None => self.finder.by_commit(&tags).await,
        }
    }

    async fn by_read_index(&self, tags: &[Tag]) -> Option<Vec<Stamp>> {
        let mut ends = vec![None; tags.len()];
        for (&shard, (asked, nodes)) in &self.shards {
            let places = Vec::from_iter(tags.iter().map(|tag| asked.binary_search(tag).ok()));
            if places.iter().any(Option::is_some) {
                let stamps = confirm(shard, nodes).await?;
                for (end, place) in ends.iter_mut().zip(places) {
                    *end = place.and_then(|at| stamps.get(at).copied()).or(*end);
                }
            }
        }
        // A shard has no end for a tag that it has retired, or that has only just moved there.
        ends.into_iter().map(|end| end.filter(|&end| end > Stamp::ZERO)).collect()
    }
}

/// Waits for no more nodes than it takes.
async fn confirm(shard: ShardId, nodes: &[NodeReports]) -> Option<Vec<Stamp>> {
    let (mut answers, mut reports) =
        (FuturesUnordered::from_iter(nodes.iter().cloned()), Vec::new());
    loop {
        let (node, all) = answers.next().await?;
        reports.extend(all.iter().find(|it| it.shard == shard).map(|it| (node, it.clone())));
        if let Some(stamps) = confirmed_ends(&reports) {
            return Some(stamps.into());
        }
    }
}
