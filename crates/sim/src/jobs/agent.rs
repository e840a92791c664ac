//! What runs beside a log node: it follows the catalog and beats, and on one node is the real
//! [`Controller`]. That node stays the controller, and nobody applies retention.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tagline_controller::{Asker, Controller};
use tagline_log::protocol::{self as log, RequestId, Response};
use tagline_log::{
    CallId, Command, Event, NodeId, ReadKey, ReadSpec, Record, Session, ShardId, Symptom, Topology,
    WriterId, WriterKey, WriterSpec,
};
use tagline_metadata::protocol::{NodeHeartbeat, Reply, Request, decode, encode};
use tagline_metadata::ticker::{self, Ticker};
use tagline_metadata::{CATALOG_TAG, Catalog, Edit, Node, Settings};
use tagline_node::ConnectionId;

use crate::{ClientContext, Program};

/// Stands for an operator, who waits for no reply.
const OPERATOR: Asker = Asker(0);

pub(super) struct Agent {
    id: NodeId,
    /// How its beats describe the node.
    pub node: Node,
    pub symptom: Option<Symptom>,
    session: Session,
    catalog: Catalog,
    read: ReadKey,
    controller_node: NodeId,
    next_beat: Duration,
    office: Option<Office>,
    /// The questions that have no reply yet.
    open: BTreeMap<Asker, (ConnectionId, RequestId)>,
    /// The last question on each connection.
    lines: BTreeMap<ConnectionId, Asker>,
    last_asker: u64,
    replies: VecDeque<(Asker, Reply)>,
}

struct Office {
    controller: Controller,
    writer: WriterKey,
    next_tick: Duration,
    ticker: Ticker,
    ticker_calls: BTreeMap<CallId, ticker::Call>,
    policy_calls: BTreeMap<CallId, ShardId>,
    next_round: Duration,
}

impl Agent {
    /// The agent of a node of a world that has just begun.
    pub fn new(topology: Topology, seed: u64, id: NodeId) -> Self {
        let controller_node = topology.shards[&ShardId::CONTROL].replicas[0];
        let catalog = Catalog::founded("simulated", &topology, Settings::default());
        let (mut session, now) = (Session::new(topology, seed), Duration::ZERO);
        let office = (id == controller_node).then(|| {
            let spec = WriterSpec {
                id: WriterId::CONTROL,
                home: ShardId::CONTROL,
                claim: 1,
                reserved: true,
            };
            let writer = session.open_writer(spec);
            Office {
                controller: Controller::new(now, catalog.clone()),
                writer,
                next_tick: now,
                ticker: Ticker::default(),
                ticker_calls: BTreeMap::new(),
                policy_calls: BTreeMap::new(),
                next_round: now,
            }
        });
        Self {
            id,
            node: Node::at(""),
            symptom: None,
            read: session.read(ReadSpec::new([CATALOG_TAG])),
            session,
            catalog,
            controller_node,
            next_beat: now,
            office,
            open: BTreeMap::new(),
            lines: BTreeMap::new(),
            last_asker: OPERATOR.0,
            replies: VecDeque::new(),
        }
    }

    /// The newest catalog that has reached this node through the log.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn edit(&mut self, now: Duration, edit: &Edit) {
        let office = self.office.as_mut().expect("edits are put to the controller");
        office.controller.handle_edit(now, OPERATOR, self.catalog.version, edit);
    }

    fn beat(&mut self) {
        let (id, topology_version) = (self.id, self.session.topology().version);
        let beat = NodeHeartbeat {
            milestones: Vec::new(),
            has_stalled_copy: false,
            id,
            node: self.node.clone(),
            topology_version,
            voters: Vec::new(),
            symptom: self.symptom,
            led: Vec::new(),
        };
        self.session.ask(self.controller_node, encode(&Request::Node(beat)));
    }
}

impl Program for Agent {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            let Some(office) = &mut self.office else { continue };
            match event {
                Event::Saved { numbers, .. } => {
                    numbers.for_each(|_| office.controller.handle_saved())
                }
                Event::Answered { call, result } => {
                    if let Some(shard) = office.policy_calls.remove(&call) {
                        office.controller.handle_enforced(shard, result.map(drop));
                        continue;
                    }
                    let call =
                        office.ticker_calls.remove(&call).expect("the ticker makes all others");
                    office.ticker.handle_answer(call, result);
                }
                _ => {}
            }
        }
        let news = self.session.take(self.read).expect("nobody trims the catalog");
        for slice in news.unwrap_or_default().slices {
            self.catalog.follow(decode(&slice.data).expect("the controller wrote it"));
        }
        if now >= self.next_beat {
            self.next_beat = now + NodeHeartbeat::interval(self.session.topology().nodes.len());
            self.beat();
        }
        let Some(office) = &mut self.office else { return false };
        if now >= office.next_round {
            office.next_round = now + ticker::PERIOD;
            office.ticker.handle_tick(&self.catalog);
        }
        while let Some((call, command)) = office.ticker.poll_call() {
            office.ticker_calls.insert(self.session.call(call.shard, command), call);
        }
        while let Some((shard, policy)) = office.controller.poll_policy() {
            office
                .policy_calls
                .insert(self.session.call(shard, Command::Enforce(policy.into())), shard);
        }
        let Office { controller, writer, next_tick, .. } = office;
        if now >= *next_tick {
            *next_tick += tagline_controller::TICK;
            controller.handle_tick(now);
        }
        while let Some(draft) = controller.poll_draft() {
            let record = Record::new().with(CATALOG_TAG, draft.data);
            self.session.append(*writer, record).expect("no other controller fences it");
        }
        self.replies.extend(std::iter::from_fn(|| controller.poll_reply()));
        false
    }

    fn receive(&mut self, now: Duration, visit: ClientContext) {
        let controller = self.office.as_mut().map(|office| &mut office.controller);
        match (visit, controller) {
            (ClientContext::Question(connection, id, body), controller) => {
                self.last_asker += 1;
                let asker = Asker(self.last_asker);
                self.open.insert(asker, (connection, id));
                let request = decode(&body);
                // A real node deals with these two before its agent notes the connection.
                if !matches!(request, Some(Request::JobLatency(_) | Request::Lookup(_))) {
                    self.lines.insert(connection, asker);
                }
                match (request, controller) {
                    (Some(Request::Worker(beat)), Some(it)) => it.handle_worker(now, asker, &beat),
                    (Some(Request::Node(beat)), Some(it)) => it.handle_node(now, asker, &beat),
                    _ => self.replies.push_back((asker, Reply::NotController)),
                }
            }
            (ClientContext::HangUp(connection), controller) => {
                self.open.retain(|_, it| it.0 != connection);
                if let (Some(asker), Some(it)) = (self.lines.remove(&connection), controller) {
                    it.handle_hangup(now, asker);
                }
            }
        }
    }

    fn poll_reply(&mut self) -> Option<(ConnectionId, Response)> {
        std::iter::from_fn(|| self.replies.pop_front()).find_map(|(asker, reply)| {
            let (connection, id) = self.open.remove(&asker)?;
            Some((connection, Response::Reply(id, log::Reply::Owner(Some(encode(&reply))))))
        })
    }
}
