//! Clients: any program around a [`Session`], with the sockets that the real transport gives it.

use std::any::Any;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tagline_log::protocol::{RequestId, Response};
use tagline_log::{NodeId, Session, Topology, Transmit};
use tagline_node::ConnectionId;

use super::{Endpoint, World};

/// What a client's process runs.
pub trait Program: Any {
    /// Its way to the log.
    fn session(&mut self) -> &mut Session;

    /// Acts on the session's input, and says whether there is more to do at once. `is_tick` is
    /// true once every tick.
    fn advance(&mut self, now: Duration, is_tick: bool) -> bool;

    /// Takes what a node passes on, if the program is [embedded](World::embed) in one.
    fn receive(&mut self, _now: Duration, _: ClientContext) {}

    /// Its next reply to a [`ClientContext::Question`].
    fn poll_reply(&mut self) -> Option<(ConnectionId, Response)> {
        None
    }
}

/// What a node passes on to its owner.
#[derive(Clone, Debug)]
pub enum ClientContext {
    /// A client's question.
    Question(ConnectionId, RequestId, Bytes),
    /// A client's connection has closed.
    HangUp(ConnectionId),
}

/// Names a client that runs a `P`.
pub struct ClientId<P>(usize, PhantomData<P>);

pub(super) struct Client {
    program: Option<Box<dyn Program>>,
    links: BTreeMap<NodeId, ConnectionId>,
    inbox: Vec<(NodeId, ConnectionId, Option<Response>)>,
    is_tick: bool,
}

impl Client {
    pub fn is_alive(&self) -> bool {
        self.program.is_some()
    }
}

impl World {
    /// Starts a client, whose program is made from the newest topology and a seed of its own.
    pub fn launch<P: Program>(&mut self, make: impl FnOnce(Topology, u64) -> P) -> ClientId<P> {
        let program = Box::new(make(self.topology().clone(), self.rng.random()));
        let (id, links, inbox) = (self.clients.len(), BTreeMap::new(), Vec::new());
        self.clients.push(Client { program: Some(program), links, inbox, is_tick: false });
        self.begin_ticking(Endpoint::Client(id));
        ClientId(id, PhantomData)
    }

    /// Starts a client that is a node's owner, and so answers the questions that are put to it.
    pub fn embed<P: Program>(
        &mut self,
        node: NodeId,
        make: impl FnOnce(Topology, u64) -> P,
    ) -> ClientId<P> {
        let id = self.launch(make);
        self.owners.insert(node, id.0);
        id
    }

    /// False if the node has no living owner.
    pub(super) fn tell_owner(&mut self, node: NodeId, visit: ClientContext) -> bool {
        let Some(&id) = self.owners.get(&node) else { return false };
        self.wake(Endpoint::Client(id));
        self.clients[id].program.as_mut().map(|it| it.receive(self.now, visit)).is_some()
    }

    /// A living client's program. What is done with it is sent in the client's next turn.
    pub fn client<P: Program>(&mut self, id: ClientId<P>) -> &mut P {
        self.wake(id.into());
        let program: &mut dyn Any = self.clients[id.0].program.as_deref_mut().expect("it lives");
        program.downcast_mut().expect("an id has its program's type")
    }

    /// Ends a client's process. What it has sent may still arrive.
    pub fn kill<P>(&mut self, id: ClientId<P>) {
        self.mark(id, "fault: client killed", "");
        self.paused.remove(&id.into());
        self.clients[id.0].program = None;
        for connection in std::mem::take(&mut self.clients[id.0].links).into_values() {
            self.send_request(connection, None);
        }
    }

    /// False if the client is dead.
    pub(super) fn tick_client(&mut self, id: usize) -> bool {
        self.clients[id].is_tick = true;
        self.wake(Endpoint::Client(id));
        self.clients[id].is_alive()
    }

    pub(super) fn tell_client(
        &mut self,
        id: usize,
        node: NodeId,
        connection: ConnectionId,
        frame: Option<Response>,
    ) {
        self.clients[id].inbox.push((node, connection, frame));
        self.wake(Endpoint::Client(id));
    }

    pub(super) fn run_client(&mut self, id: usize) {
        let Some(mut program) = self.clients[id].program.take() else { return };
        for (node, connection, frame) in std::mem::take(&mut self.clients[id].inbox) {
            match frame {
                _ if self.clients[id].links.get(&node) != Some(&connection) => {}
                Some(response) => program.session().handle_response(node, response),
                None => {
                    self.hang_up(id, node);
                    program.session().handle_disconnect(node);
                }
            }
        }
        let is_tick = std::mem::take(&mut self.clients[id].is_tick);
        if is_tick {
            program.session().handle_tick();
        }
        if program.advance(self.now, is_tick) {
            self.wake(Endpoint::Client(id));
        }
        while let Some((connection, response)) = program.poll_reply() {
            self.send_response(connection, response);
        }
        while let Some(transmit) = program.session().poll_transmit() {
            match transmit {
                Transmit::HangUp(node) => self.hang_up(id, node),
                Transmit::Send(node, request) => {
                    let link = self.clients[id].links.get(&node).copied();
                    let connection = link.unwrap_or_else(|| self.connect(id, node));
                    self.clients[id].links.insert(node, connection);
                    self.send_request(connection, Some(request));
                }
            }
        }
        self.clients[id].program = Some(program);
    }

    fn hang_up(&mut self, id: usize, node: NodeId) {
        if let Some(connection) = self.clients[id].links.remove(&node) {
            self.send_request(connection, None);
        }
    }
}

impl<P> ClientId<P> {
    pub(crate) fn number(self) -> usize {
        self.0
    }
}

impl<P> Ord for ClientId<P> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl<P> PartialOrd for ClientId<P> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<P> PartialEq for ClientId<P> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<P> Eq for ClientId<P> {}

impl<P> Clone for ClientId<P> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<P> Copy for ClientId<P> {}

impl<P> From<ClientId<P>> for Endpoint {
    fn from(id: ClientId<P>) -> Self {
        Self::Client(id.0)
    }
}
