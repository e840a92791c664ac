//! What runs beside one process of a log node. It follows the catalog, beats, and takes [`Office`] whenever
//! the node leads the control shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tagline_controller::{Asker, Controller};
use tagline_log::protocol::{self as log, NodeQuery, RequestId, Response};
use tagline_log::{
    CallId, NodeId, NodeStatus, ReadKey, ReadSpec, ReplicaStatus, Role, Session, ShardId, Topology,
};
use tagline_metadata::protocol::{NodeHeartbeat, Reply, Request, decode, encode};
use tagline_metadata::{CATALOG_TAG, Catalog, Edit, Node, Rejection};
use tagline_node::ConnectionId;

use super::office::Office;
use crate::{ClientContext, Program};

type Verdict = Result<u64, Rejection>;

pub(super) struct Agent {
    id: NodeId,
    address: String,
    process_id: u64,
    session: Session,
    /// Its node's.
    topology: Topology,
    /// The newest catalog that it has from the log. Its version is zero until it has one.
    pub live: Catalog,
    /// What the node's folder held when it started.
    pub at_start: Catalog,
    /// The catalog as far as `read` has come.
    replayed: Catalog,
    read: ReadKey,
    next_beat: Duration,
    /// The questions of the last beat, which the next one replaces.
    beat_calls: Vec<CallId>,
    office: Option<Office>,
    /// The questions that have no reply yet.
    open: BTreeMap<Asker, (ConnectionId, RequestId)>,
    /// The last question on each connection.
    lines: BTreeMap<ConnectionId, Asker>,
    last_asker: u64,
    replies: VecDeque<(Asker, Reply)>,
    /// The operator's last edit: its token, its asker, and its verdict once there is one.
    edit: Option<(u64, Asker, Option<Verdict>)>,
}

impl Agent {
    pub fn new(topology: Topology, seed: u64, id: NodeId, at_start: Catalog) -> Self {
        let mut session = Session::new(topology.clone(), seed);
        Self {
            id,
            address: topology.nodes[&id].clone(),
            process_id: seed,
            read: session.read(ReadSpec::new([CATALOG_TAG])),
            session,
            topology,
            live: Catalog::default(),
            at_start,
            replayed: Catalog::default(),
            next_beat: Duration::ZERO,
            beat_calls: Vec::new(),
            office: None,
            open: BTreeMap::new(),
            lines: BTreeMap::new(),
            last_asker: 0,
            replies: VecDeque::new(),
            edit: None,
        }
    }

    pub fn controller(&mut self) -> Option<&mut Controller> {
        self.office.as_mut()?.controller.as_mut()
    }

    /// Puts an edit to its controller, unless that has it already. Gives the verdict once there is one.
    pub fn edit(&mut self, now: Duration, token: u64, edit: &Edit) -> Option<Verdict> {
        if let Some((_, _, verdict)) = self.edit.as_ref().filter(|it| it.0 == token) {
            return verdict.clone();
        }
        let asker = self.next_asker();
        self.controller()?.handle_edit(now, asker, token, edit);
        self.edit = Some((token, asker, None));
        None
    }

    /// Takes what its node says of itself.
    pub fn handle_status(&mut self, now: Duration, status: &NodeStatus, topology: Topology) {
        self.session.learn(&topology);
        self.topology = topology;
        let led = Vec::from_iter(status.replicas.iter().filter(|it| it.role == Role::Leader));
        let term = led.iter().find(|it| it.shard == ShardId::CONTROL).map(|it| it.term);
        if let Some(office) = self.office.take_if(|it| Some(it.term) != term || it.has_ended) {
            office.leave(&mut self.session);
            self.replies.extend(self.open.keys().map(|&asker| (asker, Reply::NotController)));
            self.edit = None;
        }
        if let (None, Some(term)) = (&self.office, term) {
            self.office = Some(Office::take(&mut self.session, self.id, self.process_id, term));
        }
        if now >= self.next_beat {
            self.next_beat = now + NodeHeartbeat::LEAST_INTERVAL;
            self.beat(status, &led);
        }
    }

    fn beat(&mut self, status: &NodeStatus, led: &[&ReplicaStatus]) {
        self.beat_calls.drain(..).for_each(|call| self.session.cancel(call));
        let held = status.replicas.iter().map(|it| it.shard);
        let known = held.filter_map(|shard| Some((shard, *self.live.milestones.get(&shard)?)));
        self.beat_calls.push(self.session.inquire(self.id, NodeQuery::Milestones(known.collect())));

        // No run lasts long enough for a second milestone in one term.
        let offers = led.iter().filter(|it| {
            let has_checked = it.last_applied.end.term == it.term && !it.is_rolled_back;
            let is_outdated = it.milestone.is_none_or(|old| old.end.term != it.term);
            it.shard != ShardId::CONTROL && has_checked && is_outdated
        });
        let settled = led.iter().filter(|it| it.learners.is_empty());
        let beat = NodeHeartbeat {
            id: self.id,
            node: Node { disk: status.enrolled_disk(), ..Node::at(&self.address) },
            topology_version: status.topology_version,
            voters: settled.map(|it| (it.shard, it.voters.clone())).collect(),
            symptom: None,
            led: led.iter().map(|it| (it.shard, it.voters.len())).collect(),
            milestones: offers.map(|it| (it.shard, it.milestone, it.last_applied)).collect(),
            has_stalled_copy: status.has_stalled_copy,
        };
        if let Some(controller) = self.session.leader(ShardId::CONTROL) {
            self.beat_calls.push(self.session.ask(controller, encode(&Request::Node(beat))));
        }
    }

    fn next_asker(&mut self) -> Asker {
        self.last_asker += 1;
        Asker(self.last_asker)
    }

    fn catalog_beyond(&self, version: u64, branch: u64) -> Reply {
        let later = [&self.live, &self.at_start].into_iter().filter(|it| it.version > version);
        let latest = later.filter(|it| !it.has_branch(branch)).max_by_key(|it| it.version);
        latest.map_or(Reply::Noted, |it| Reply::Catalog {
            catalog: it.clone().into(),
            controller: false,
        })
    }
}

impl Program for Agent {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Some(office) = &mut self.office {
                office.handle_event(now, &mut self.session, event);
            }
        }
        let news = self.session.take(self.read).expect("nobody trims the catalog");
        for slice in news.unwrap_or_default().slices {
            let entry = self.replayed.decode_next(&slice.data);
            self.replayed.follow(entry.expect("a controller wrote it"));
        }
        let mut newest = &self.replayed;
        if let Some(office) = self.office.as_mut().filter(|it| !it.has_ended) {
            office.advance(now, &mut self.session, &self.topology);
            if let Some(controller) = &mut office.controller {
                self.replies.extend(std::iter::from_fn(|| controller.poll_reply()));
                newest = controller.catalog();
            }
        }
        // A real agent shows no catalog that it merely passes on its way through the log.
        if newest.version > self.live.version && newest.version >= self.at_start.version {
            self.live = newest.clone();
            self.session.learn(&self.live.topology());
        }
        false
    }

    fn receive(&mut self, now: Duration, visit: ClientContext) {
        match visit {
            ClientContext::Question(connection, id, body) => {
                let asker = self.next_asker();
                self.open.insert(asker, (connection, id));
                let request = decode(&body);
                // A real node deals with these two before its agent notes the connection.
                if !matches!(request, Some(Request::JobLatency(_) | Request::Lookup(_))) {
                    self.lines.insert(connection, asker);
                }
                match (request, self.controller()) {
                    (Some(Request::Worker(beat)), Some(it)) => it.handle_worker(now, asker, &beat),
                    (Some(Request::Node(beat)), Some(it)) => it.handle_node(now, asker, &beat),
                    (Some(Request::CatalogBeyond { version, branch }), _) => {
                        self.replies.push_back((asker, self.catalog_beyond(version, branch)))
                    }
                    _ => self.replies.push_back((asker, Reply::NotController)),
                }
            }
            ClientContext::HangUp(connection) => {
                self.open.retain(|_, it| it.0 != connection);
                if let (Some(asker), Some(it)) = (self.lines.remove(&connection), self.controller())
                {
                    it.handle_hangup(now, asker);
                }
            }
        }
    }

    fn poll_reply(&mut self) -> Option<(ConnectionId, Response)> {
        std::iter::from_fn(|| self.replies.pop_front()).find_map(|(asker, reply)| {
            if let Some((token, ..)) = self.edit.take_if(|it| it.1 == asker)
                && let Reply::Edited(verdict) = &reply
            {
                self.edit = Some((token, asker, Some(verdict.clone())));
            }
            let (connection, id) = self.open.remove(&asker)?;
            Some((connection, Response::Reply(id, log::Reply::Owner(Some(encode(&reply))))))
        })
    }
}
