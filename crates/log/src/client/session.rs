//! The client's state, and how input from the network finds the part that waits for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use super::backoff::Backoff;
use super::calls::Call;
use super::congestion::Congestion;
use super::hedges::Hedges;
use super::merge::Merge;
use super::pipeline::Pipeline;
use super::read_turns::ReadTurns;
use super::router::Router;
use super::writes::Joins;
use super::{CallId, Event, ReadKey, Source, Transmit, WriterKey};
use crate::protocol::{NodeQuery, Reply, Request, RequestId, Response};
use crate::{Failure, NodeId, Position, ShardId, Stamp, Topology};

/// The least time between two requests for a newer topology.
const REFRESH_TICKS: u64 = 20;
/// Work that has waited for longer than an election takes may be waiting for nodes that are gone.
const SEARCH_TICKS: u64 = 200;
/// A node that has been suspect for so long is not merely busy.
const UNREACHABLE_TICKS: u32 = 200;

/// A client of the log, without I/O or a clock.
///
/// Its user makes calls, appends and reads, and drains [`Session::poll_event`]. Its driver drains
/// [`Session::poll_transmit`], reports what the network did, and calls [`Session::handle_tick`]
/// every [`TICK`](crate::TICK). Equal input gives equal output.
///
/// Whatever is appended is stamped above everything that the session has read or saved.
pub struct Session {
    pub(super) router: Router,
    pub(super) calls: BTreeMap<CallId, Call>,
    pub(super) writers: FxHashMap<WriterKey, Pipeline>,
    pub(super) reads: FxHashMap<ReadKey, Merge>,
    pub(super) read_turns: ReadTurns,
    pub(super) joins: Joins,
    /// Requests and subscriptions that some node has yet to finish.
    pub(super) attempts: FxHashMap<RequestId, (NodeId, Work)>,
    /// Work to be sent before the next transmit, in the order in which it arose.
    pub(super) ready: Vec<Work>,
    pub(super) parked: Backoff,
    pub(super) congestion: Congestion,
    pub(super) hedges: Hedges,
    pub(super) events: VecDeque<Event>,
    pub(super) seen: Stamp,
    pub(super) rng: SmallRng,
    last_key: u64,
    pub(super) ticks: u64,
    refreshed_tick: u64,
    wants_search: bool,
}

/// What a request is sent for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Work {
    Call(CallId),
    Inquiry(CallId),
    Writer(WriterKey),
    Read(ReadKey, ShardId),
    Refresh,
}

impl Session {
    /// A session that starts from `topology`, and asks the nodes for a newer one when it needs to.
    /// Two sessions of one cluster must never have the same `seed`.
    pub fn new(topology: Topology, seed: u64) -> Self {
        Self {
            router: Router::new(topology),
            calls: BTreeMap::new(),
            writers: FxHashMap::default(),
            reads: FxHashMap::default(),
            read_turns: ReadTurns::default(),
            joins: Joins::default(),
            attempts: FxHashMap::default(),
            ready: Vec::new(),
            parked: Backoff::default(),
            congestion: Congestion::default(),
            hedges: Hedges::default(),
            events: VecDeque::new(),
            seen: Stamp::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            last_key: 0,
            ticks: 0,
            refreshed_tick: 0,
            wants_search: false,
        }
    }

    /// The newest topology that the session has seen, unless a restore has undone that one.
    pub fn topology(&self) -> &Topology {
        self.router.topology()
    }

    /// Takes `topology` if it is newer.
    pub fn learn(&mut self, topology: &Topology) {
        self.router.learn(topology);
    }

    /// Has the nodes that feed later reads pinged about once a second while they are quiet, instead
    /// of once in ten. Only a ping shows that the link to such a node has been cut.
    pub fn watch_feeds_closely(&mut self) {
        self.router.watches_feeds_closely = true;
    }

    /// Asks the driver to look for the cluster beyond the nodes of the session's topology.
    pub fn request_search(&mut self) {
        self.wants_search = true;
    }

    /// Whether a search has been asked for since the last call.
    pub(crate) fn take_search_request(&mut self) -> bool {
        std::mem::take(&mut self.wants_search)
    }

    /// Takes the topology of a node that a search has found, unless that node is only behind.
    pub(crate) fn hear_topology(&mut self, node: NodeId, topology: &Topology) {
        self.router.hear_stranger(node, topology);
    }

    /// The node that calls to `shard` go to at present. A guess until one has been answered.
    pub fn leader(&mut self, shard: ShardId) -> Option<NodeId> {
        self.router.leader(shard)
    }

    /// The nodes that have been out of reach for seconds, and hold a shard that work is waiting for.
    pub fn missed_nodes(&self) -> BTreeSet<NodeId> {
        let places = self.parked.shards().filter_map(|shard| self.topology().shards.get(&shard));
        let holders = places.flat_map(|place| place.holders());
        holders.filter(|&node| self.router.suspect_ticks(node) >= UNREACHABLE_TICKS).collect()
    }

    /// Whether the node is listed, and has not answered since its connection broke or could not be
    /// made. The session goes on calling it.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.topology().nodes.contains_key(&node) && !self.router.is_usable(node)
    }

    /// Asks for a newer topology, if this one lacks a node that another has named.
    pub fn hear_of(&mut self, node: NodeId) {
        if !self.topology().nodes.contains_key(&node) && self.is_refresh_allowed() {
            self.refresh_topology();
        }
    }

    /// How many connections have broken. Failing again to reach a node does not count.
    ///
    /// Nodes restart when they are restored from a backup. So while this stays the same, those that
    /// the session has heard from still have all that they told it.
    pub fn connections_lost(&self) -> u64 {
        self.router.connections_lost
    }

    /// How often a shard has gone from the topology, or may have, as when a restore undoes its
    /// creation. Whatever waits for such a shard waits for ever, unless it is given up.
    pub fn shards_lost(&self) -> u64 {
        self.router.shards_lost
    }

    /// Orders all later appends after a position that was learned outside this session.
    pub fn observe(&mut self, position: Position) {
        self.seen = self.seen.max(position.stamp);
    }

    /// The next thing that the user should know.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Whether [`Session::poll_event`] has something.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// How many ticks may come at once, if there is a limit. Only the last of them can lead to
    /// anything.
    pub fn stride(&self) -> Option<u32> {
        let due = self.parked.next_due().into_iter().chain(self.hedges.next_due());
        due.map(|due| due.saturating_sub(self.ticks).max(1) as u32)
            .chain(self.router.stride())
            .chain(self.read_turns.has_line().then_some(1))
            .min()
    }

    /// The next thing to do on the network. Appends made since the last call travel together.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        if !self.router.has_transmits() {
            self.take_turns();
        }
        for work in std::mem::take(&mut self.ready) {
            match work {
                Work::Call(call) => self.send_call(call),
                Work::Writer(writer) => self.send_runs(writer),
                Work::Read(read, shard) => self.subscribe(read, shard),
                Work::Inquiry(_) | Work::Refresh => unreachable!("inquiries are sent once"),
            }
        }
        while let Some(writer) = self.congestion.next_turn() {
            self.send_up_to(1, writer);
        }
        self.router.poll_transmit()
    }

    /// Takes in a message from `node`.
    pub fn handle_response(&mut self, node: NodeId, response: Response) {
        self.router.heard(node, matches!(response, Response::Pong));
        self.dispatch(node, response);
    }

    /// The same, without taking it for a sign of life.
    pub(crate) fn dispatch(&mut self, node: NodeId, response: Response) {
        self.settle_hedges(node);
        match response {
            Response::Pong => {}
            Response::Leading(shard) => self.handle_new_leader(shard, node),
            Response::Deliver(id, delivery) => {
                if let Some(&(_, Work::Read(read, shard))) = self.attempts.get(&id) {
                    self.parked.relieve(self.ticks, shard);
                    self.handle_delivery(read, shard, node, delivery);
                }
            }
            Response::Ended(id, end) => {
                if let Some(Work::Read(read, shard)) = self.finish(id) {
                    self.handle_end(read, shard, node, end);
                }
            }
            Response::Answer(id, result) => {
                let Some(work) = self.finish(id) else { return };
                if let (Ok(_), Some(shard)) = (&result, self.shard_of(work)) {
                    self.parked.relieve(self.ticks, shard);
                }
                match work {
                    Work::Call(call) => self.handle_call_result(call, node, result),
                    Work::Writer(writer) => self.handle_run_result(writer, id, node, result),
                    _ => {}
                }
            }
            Response::Reply(id, reply) => {
                if let Reply::Topology(topology) = &reply {
                    self.router.hear(node, topology);
                }
                if let Some(Work::Inquiry(call)) = self.finish(id) {
                    self.events.push_back(Event::Told { call, reply: Some(reply) });
                }
            }
        }
    }

    /// Closes the connection to `node`, with the same effect as if it had broken.
    pub fn hang_up(&mut self, node: NodeId) {
        self.router.hang_up(node);
        self.handle_disconnect(node);
    }

    /// Notes that the connection to `node` broke or could not be made.
    pub fn handle_disconnect(&mut self, node: NodeId) {
        let lost_before = self.connections_lost();
        self.router.lost(node);
        self.hedges.forget(node);
        if self.connections_lost() != lost_before {
            self.end_calls_while_connected();
            self.restart_joins();
            // A shard that was heard of only through a move cannot be seen to go from the topology.
            let homes = self.writers.values().map(|writer| &writer.spec.home);
            let mut shards = homes.chain(self.reads.values().flat_map(|read| read.inlets.keys()));
            let is_unlisted = shards.any(|shard| !self.topology().shards.contains_key(shard));
            self.router.shards_lost += u64::from(is_unlisted);
        }
        let broken = self.attempts.iter().filter(|(_, (to, _))| *to == node);
        let broken: BTreeSet<_> = broken.map(|(&id, _)| id).collect();
        for id in broken {
            match self.finish(id) {
                Some(Work::Call(call)) => {
                    self.handle_call_result(call, node, Err(Failure::Unknown))
                }
                Some(Work::Writer(key)) => {
                    self.handle_run_result(key, id, node, Err(Failure::Unknown))
                }
                Some(Work::Read(read, shard)) => self.resubscribe(read, shard, false),
                Some(Work::Inquiry(call)) => {
                    self.events.push_back(Event::Told { call, reply: None })
                }
                Some(Work::Refresh) | None => {}
            }
        }
    }

    /// Lets one [`TICK`](crate::TICK) pass. Ticks that were missed should not be made up for.
    pub fn handle_tick(&mut self) {
        self.ticks += 1;
        self.congestion.handle_tick();
        for node in self.router.tick() {
            self.hang_up(node);
        }
        self.tick_hedges();
        let due = self.parked.take_due(self.ticks);
        if !due.is_empty() && self.is_refresh_allowed() {
            self.refresh_topology();
            self.wants_search |= self.parked.longest_trouble(self.ticks) >= SEARCH_TICKS;
        }
        self.ready.extend(due);
    }

    fn is_refresh_allowed(&self) -> bool {
        self.ticks >= self.refreshed_tick + REFRESH_TICKS
    }

    fn refresh_topology(&mut self) {
        self.refreshed_tick = self.ticks;
        if let Some(node) = self.router.informant(self.rng.random()) {
            self.attempt(node, Work::Refresh, |id| Request::Inquire(id, NodeQuery::Topology));
        }
    }

    pub(super) fn next_key(&mut self) -> u64 {
        self.last_key += 1;
        self.last_key
    }

    pub(super) fn attempt(
        &mut self,
        node: NodeId,
        work: Work,
        request: impl FnOnce(RequestId) -> Request,
    ) -> RequestId {
        let id = self.router.open(node, request);
        self.attempts.insert(id, (node, work));
        id
    }

    /// Forgets an attempt, so that anything more that comes for it is ignored.
    pub(super) fn finish(&mut self, id: RequestId) -> Option<Work> {
        let (node, work) = self.attempts.remove(&id)?;
        self.router.close(node, id);
        self.congestion.note_finished(id);
        Some(work)
    }

    pub(super) fn retry(&mut self, work: Work, at_once: bool) {
        if at_once {
            self.ready.push(work);
        } else if let Some(shard) = self.shard_of(work) {
            self.parked.park(self.ticks, shard, work);
            if let Work::Read(read, _) = work
                && self
                    .reads
                    .get(&read)
                    .is_some_and(|it| matches!(it.spec.source, Source::Crowd(_)))
            {
                self.parked.make_way(self.ticks, shard, self.router.topology().nodes.len());
            }
        }
    }

    /// The shard that work is for, unless it is for a node or has been given up.
    pub(super) fn shard_of(&self, work: Work) -> Option<ShardId> {
        match work {
            Work::Call(call) => self.calls.get(&call).map(|it| it.shard),
            Work::Writer(writer) => self.writers.get(&writer).map(|it| it.spec.home),
            Work::Read(_, shard) => Some(shard),
            Work::Inquiry(_) | Work::Refresh => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_that_hears_of_an_unknown_node_asks_for_the_topology() {
        let mut topology = Topology::default();
        topology.nodes.insert(NodeId(1), String::new());
        let mut session = Session::new(topology, 0);
        (0..REFRESH_TICKS).for_each(|_| session.handle_tick());
        let inquiries = [1, 2, 2].map(|node| {
            session.hear_of(NodeId(node));
            let is_inquiry = |it: &Transmit| {
                matches!(it, Transmit::Send(_, Request::Inquire(_, NodeQuery::Topology)))
            };
            std::iter::from_fn(|| session.poll_transmit()).filter(is_inquiry).count()
        });
        assert_eq!(inquiries, [0, 1, 0]);
    }
}
