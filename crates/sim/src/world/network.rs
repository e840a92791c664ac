//! The wires. Envelopes between nodes are lost, delayed, reordered and repeated. A client's
//! connection delivers in order, stalls, or breaks, and what a client sent may arrive long after it
//! has hung up or died.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::NodeId;
use tagline_log::protocol::{Request, Response};
use tagline_node::{ConnectionId, Envelope};

use super::duplicate_nodes::Sender;
use super::{ClientContext, Endpoint, Event, Input, Purpose, World};
use crate::ms;

/// How often a connection tries again to get across a cut.
const RETRANSMIT_TIME: Duration = ms(20);
/// The longest that a straggling message is held.
const STRAGGLE_TIME: Duration = ms(1500);
/// The longest that TCP takes to send a lost segment again, if no other follows it soon.
const RESEND_TIME: Duration = ms(200);
/// In a cramped world, a client with this many responses on their way counts as not reading its
/// socket.
const CONGESTED_FRAMES: usize = 12;

/// How the network and the disks behave where no particular fault has struck.
#[derive(Clone, Copy, Debug)]
pub struct NetworkConditions {
    /// The least time that a message takes.
    pub latency: Duration,
    /// It takes up to this much more, so envelopes overtake each other.
    pub jitter: Duration,
    /// The share of envelopes that are lost.
    pub loss: f64,
    /// The share of envelopes that come twice.
    pub duplication: f64,
    /// The share of messages that are held for up to a second or two.
    pub straggling: f64,
    /// The longest that a disk job takes.
    pub disk_time: Duration,
}

impl NetworkConditions {
    /// A healthy data centre.
    pub const FAIR: Self = Self {
        latency: Duration::from_micros(500),
        jitter: Duration::from_micros(100),
        loss: 0.0,
        duplication: 0.0,
        straggling: 0.0,
        disk_time: ms(1),
    };
}

#[derive(Default)]
pub(super) struct Network {
    /// Nothing gets from the first to the second.
    cuts: BTreeSet<(Endpoint, Endpoint)>,
    connections: BTreeMap<ConnectionId, Connection>,
    /// The share of its packets that a node loses, each way. TCP sends them again.
    loss: BTreeMap<NodeId, f64>,
    /// How much longer the envelopes that a node sends take.
    delays: BTreeMap<NodeId, Duration>,
}

impl Network {
    /// The two ends of each client's connections.
    pub fn ends(&self) -> impl Iterator<Item = [Endpoint; 2]> {
        self.connections.values().map(|it| [Endpoint::Client(it.client), it.node.into()])
    }
}

struct Connection {
    client: usize,
    node: NodeId,
    /// The node that it goes through, if any, and when that began to pass it on.
    relay: Option<(NodeId, Duration)>,
    /// The life of the node that accepted it, once one has.
    life: Option<u64>,
    requests: Pipe<Request>,
    responses: Pipe<Response>,
    is_congested: bool,
}

/// One direction of a connection: frames with the time at which each is due. `None` is the end.
struct Pipe<T> {
    frames: VecDeque<(Duration, Option<T>)>,
    is_closed: bool,
}

impl<T> Pipe<T> {
    fn new() -> Self {
        Self { frames: VecDeque::new(), is_closed: false }
    }

    /// True if the pipe was idle, so that nothing is yet scheduled to move it.
    fn push(&mut self, due: Duration, frame: Option<T>) -> bool {
        if self.is_closed {
            return false;
        }
        self.is_closed = frame.is_none();
        self.frames.push_back((due, frame));
        self.frames.len() == 1
    }

    fn next_delay(&self, now: Duration) -> Option<Duration> {
        self.frames.front().map(|(due, _)| due.saturating_sub(now))
    }

    /// Loses the frames after the first `kept`, but not the end.
    fn lose_after(&mut self, kept: usize) {
        let mut nth = 0..;
        self.frames.retain(|(_, frame)| nth.next() <= Some(kept) || frame.is_none());
    }

    fn is_over(&self) -> bool {
        self.is_closed && self.frames.is_empty()
    }
}

impl World {
    /// Lets nothing get from `from` to `to`. The other direction is not affected.
    pub fn cut(&mut self, from: impl Into<Endpoint>, to: impl Into<Endpoint>) {
        self.network.cuts.insert((from.into(), to.into()));
    }

    /// Undoes one [`World::cut`].
    pub fn mend(&mut self, from: impl Into<Endpoint>, to: impl Into<Endpoint>) {
        self.network.cuts.remove(&(from.into(), to.into()));
    }

    /// Cuts a party off from every node, both ways.
    pub fn isolate(&mut self, party: impl Into<Endpoint>) {
        let party = party.into();
        self.mark(party, "fault: isolated", "");
        for node in self.nodes() {
            self.cut(party, node);
            self.cut(node, party);
        }
    }

    /// Undoes every cut.
    pub fn heal(&mut self) {
        self.network.cuts.clear();
    }

    /// Has a node's machine lose this share of the packets between it and its peers. To the nodes
    /// that is a delay, and a count in their kernels.
    pub fn lose_packets(&mut self, node: NodeId, share: f64) {
        self.network.loss.insert(node, share);
    }

    /// Delays all that a node sends to its peers, as a queue in front of a full link would.
    pub fn slow_link(&mut self, node: NodeId, delay: Duration) {
        self.network.delays.insert(node, delay);
    }

    /// How much longer an envelope takes for being lost once. Both ends count it.
    fn resend_time(&mut self, from: NodeId, to: NodeId) -> Duration {
        if self.network.loss.is_empty() {
            return Duration::ZERO;
        }
        let share: f64 = [from, to].iter().filter_map(|end| self.network.loss.get(end)).sum();
        let is_lost = self.rng.random_bool(share.min(1.0));
        self.count_segment(from, to, is_lost);
        self.count_segment(to, from, false);
        if is_lost { self.up_to(RESEND_TIME) } else { Duration::ZERO }
    }

    /// Breaks some client's connection. A part of what was on its way still arrives.
    pub(crate) fn break_connection(&mut self) {
        let Some((&id, it)) = self.network.connections.iter_mut().choose(&mut self.rng) else {
            return;
        };
        it.requests.lose_after(self.rng.random_range(0..=it.requests.frames.len()));
        it.responses.lose_after(self.rng.random_range(0..=it.responses.frames.len()));
        let (client, node) = (Endpoint::Client(it.client), it.node);
        self.mark(client, "fault: connection broken", format_args!("to node {node}"));
        self.send_request(id, None);
        self.send_response(id, None);
    }

    /// Loses the envelopes that are on their way, as when no process that sent or awaited them is left.
    pub(crate) fn lose_envelopes(&mut self) {
        self.agenda.retain(|_, event| !matches!(event, Event::Envelope { .. }));
    }

    /// Whether some request that its client has given up on is still on its way.
    pub(crate) fn has_strays(&self) -> bool {
        let mut pipes = self.network.connections.values().map(|it| &it.requests);
        pipes.any(|pipe| pipe.is_closed && pipe.frames.len() > 1)
    }

    pub(super) fn is_cut(&self, from: impl Into<Endpoint>, to: impl Into<Endpoint>) -> bool {
        self.network.cuts.contains(&(from.into(), to.into()))
    }

    /// Whether nothing gets from one end of a connection to the other at present.
    fn is_blocked(&self, id: ConnectionId, from: Endpoint, to: Endpoint) -> bool {
        match self.network.connections[&id].relay {
            Some((relay, since)) if self.now < since || self.node(relay).is_none() => true,
            Some((relay, _)) => self.is_cut(from, relay) || self.is_cut(relay, to),
            None => self.is_cut(from, to),
        }
    }

    fn travel_time(&mut self) -> Duration {
        let straggles = self.rng.random_bool(self.weather.straggling);
        let spread = if straggles { STRAGGLE_TIME } else { self.weather.jitter };
        self.weather.latency + self.up_to(spread)
    }

    fn travel_time_on(&mut self, id: ConnectionId) -> Duration {
        let connection = self.network.connections.get(&id);
        let is_local = connection.is_some_and(|it| self.machines.is_local(it.client, it.node));
        if is_local { Duration::ZERO } else { self.travel_time() }
    }

    pub(super) fn send_envelope(&mut self, from: NodeId, to: NodeId, envelope: Envelope) {
        let (to, sender) = self.route(from, to);
        self.machines.note_message(self.now, from.into(), to.into(), Purpose::Replication);
        if self.is_cut(from, to) && !self.is_relayed(from, to)
            || self.rng.random_bool(self.weather.loss)
        {
            return;
        }
        let twin = self.rng.random_bool(self.weather.duplication).then(|| envelope.clone());
        for envelope in twin.into_iter().chain([envelope]).map(Box::new) {
            let queued = self.network.delays.get(&from).copied().unwrap_or_default();
            let time = queued + self.travel_time() + self.resend_time(from, to);
            self.schedule(time, Event::Envelope { from: sender.clone(), to, envelope });
        }
    }

    pub(super) fn deliver_envelope(
        &mut self,
        sender: &Sender,
        to: NodeId,
        envelope: Box<Envelope>,
    ) {
        if let Some(from) = self.admit(sender, to) {
            self.trace.message(self.now, from.into(), to.into(), &envelope);
            self.tell_node(to, Input::Envelope(from, envelope));
        }
    }

    /// What the operating system does for a process that has died.
    pub(super) fn close_all_of(&mut self, node: NodeId) {
        let accepted = |it: &Connection| it.node == node && it.life.is_some();
        let ids = self.network.connections.iter().filter(|(_, it)| accepted(it)).map(|(&id, _)| id);
        for id in ids.collect::<Vec<_>>() {
            self.send_response(id, None);
        }
        for to in self.nodes().filter(|&to| to != node) {
            if !self.is_cut(node, to) {
                let time = self.travel_time();
                self.schedule(time, Event::PeerLost { peer: node, to });
            }
        }
    }

    pub(super) fn connect(&mut self, client: usize, node: NodeId) -> ConnectionId {
        let (id, requests, responses) =
            (ConnectionId(self.next_serial()), Pipe::new(), Pipe::new());
        let relay = self.find_relay(Endpoint::Client(client), node);
        let relay = relay.map(|(relay, delay)| (relay, self.now + delay));
        let it = Connection {
            client,
            node,
            relay,
            life: None,
            requests,
            responses,
            is_congested: false,
        };
        self.network.connections.insert(id, it);
        id
    }

    /// Sends a request, or with `None` hangs up.
    pub(super) fn send_request(&mut self, id: ConnectionId, request: Option<Request>) {
        let time = self.travel_time_on(id);
        let Some(connection) = self.network.connections.get_mut(&id) else { return };
        let (from, to) = (Endpoint::Client(connection.client), connection.node.into());
        self.machines.note_message(self.now, from, to, Purpose::Other);
        if connection.requests.push(self.now + time, request) {
            self.schedule(time, Event::Requests(id));
        }
    }

    /// Sends a response, or with `None` hangs up.
    pub(super) fn send_response(&mut self, id: ConnectionId, frame: impl Into<Option<Response>>) {
        let time = self.travel_time_on(id);
        let Some(connection) = self.network.connections.get_mut(&id) else { return };
        let frame = frame.into();
        let is_push = matches!(frame, Some(Response::Deliver(..)));
        let purpose = if is_push { Purpose::Pushes } else { Purpose::Other };
        let (from, to) = (connection.node.into(), Endpoint::Client(connection.client));
        self.machines.note_message(self.now, from, to, purpose);
        frame.iter().for_each(|it| self.wiretap.hear_response(connection.client, it));
        if connection.responses.push(self.now + time, frame) {
            self.schedule(time, Event::Responses(id));
        }
        self.gauge(id);
    }

    pub(super) fn deliver_request(&mut self, id: ConnectionId) {
        let Connection { client, node, .. } = self.network.connections[&id];
        if self.is_blocked(id, Endpoint::Client(client), node.into()) {
            return self.schedule(RETRANSMIT_TIME, Event::Requests(id));
        }
        let is_running = self.node(node).is_some();
        let (host, it) = (&self.hosts[&node], self.network.connections.get_mut(&id));
        let it = it.expect("found above");
        let is_known = is_running && *it.life.get_or_insert(host.life) == host.life;
        let (_, frame) = it.requests.frames.pop_front().expect("a frame was due");
        let (next, is_refused) = (it.requests.next_delay(self.now), host.is_powered && !is_known);
        // A connection that has lost a frame must not deliver a later one to the next life.
        it.life.get_or_insert(0);
        match frame {
            Some(request) if is_known => {
                self.trace.message(self.now, Endpoint::Client(client), node.into(), &request);
                self.wiretap.hear_request(client, &request);
                if let Some(request) = self.saboteur.tamper_with_request(client, request) {
                    self.tell_node(node, Input::Request(id, request));
                }
            }
            Some(_) if !is_refused => {}
            _ => {
                self.send_response(id, None);
                self.tell_node(node, Input::Disconnect(id));
                self.tell_owner(node, ClientContext::HangUp(id));
            }
        }
        self.move_on(id, next, Event::Requests(id));
    }

    pub(super) fn deliver_response(&mut self, id: ConnectionId) {
        let Connection { client, node, .. } = self.network.connections[&id];
        if self.is_blocked(id, node.into(), Endpoint::Client(client))
            || self.paused.contains(&Endpoint::Client(client))
        {
            return self.schedule(RETRANSMIT_TIME, Event::Responses(id));
        }
        let pipe = &mut self.network.connections.get_mut(&id).expect("found above").responses;
        let (_, frame) = pipe.frames.pop_front().expect("a frame was due");
        let next = pipe.next_delay(self.now);
        self.trace.message(self.now, node.into(), Endpoint::Client(client), &frame);
        self.tell_client(client, node, id, frame);
        self.gauge(id);
        self.move_on(id, next, Event::Responses(id));
    }

    fn move_on(&mut self, id: ConnectionId, delay: Option<Duration>, event: Event) {
        let Connection { requests, responses, .. } = &self.network.connections[&id];
        match delay {
            Some(delay) => self.schedule(delay, event),
            None if requests.is_over() && responses.is_over() => {
                self.network.connections.remove(&id);
            }
            None => {}
        }
    }

    /// Tells a node when a client falls behind with reading its socket, and when it has caught up.
    fn gauge(&mut self, id: ConnectionId) {
        let it = self.network.connections.get_mut(&id).expect("the caller found it");
        let is_congested = self.is_cramped && it.responses.frames.len() > CONGESTED_FRAMES;
        if std::mem::replace(&mut it.is_congested, is_congested) != is_congested {
            let node = it.node;
            self.tell_node(node, Input::Congestion(id, is_congested));
        }
    }
}
