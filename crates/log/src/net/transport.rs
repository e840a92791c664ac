//! Sockets and a timer for a [`Session`].

use std::collections::BTreeMap;

use tokio::sync::mpsc;

use super::link::{Backlog, ConnectError, Greeting, Hello, Link, MAX_NODE_FRAME_BYTES, Stream};
use super::metronome::Metronome;
use crate::protocol::{Request, Response};
use crate::{Contact, Credentials, NodeId, Session, Topology, Transmit, WireError};

/// Frames that may wait for the session. Their sizes are bounded by the session's own windows.
const INBOX_FRAMES: usize = 256;

/// Carries one [`Session`]'s messages, over one connection to each node that it uses.
pub struct Transport {
    cluster: String,
    pub(super) credentials: Credentials,
    shortcut: Option<Shortcut>,
    /// Each link with its serial number, which tells its news from that of an earlier link.
    links: BTreeMap<NodeId, (u64, Link)>,
    last_serial: u64,
    inbox: (mpsc::Sender<News>, mpsc::Receiver<News>),
    metronome: Metronome,
}

/// The way to a node in this process.
#[derive(Clone)]
pub(super) struct Shortcut {
    pub node: NodeId,
    pub door: mpsc::UnboundedSender<Stream>,
}

struct News {
    node: NodeId,
    serial: u64,
    /// None when the connection has ended.
    responses: Option<Vec<Response>>,
}

impl Transport {
    /// Learns the cluster's shape from any node's `HOST:PORT`, or from the first that answers of
    /// several with commas between.
    pub async fn connect(contact: impl Into<Contact>) -> Result<(Self, Session), ConnectError> {
        let contact = contact.into();
        let (cluster, topology) = discover(contact.clone()).await?;
        let (transport, session) = Self::new(cluster, topology);
        Ok((Self { credentials: contact.credentials, ..transport }, session))
    }

    /// For an unsecured cluster whose name and shape are known already. Needs a tokio runtime.
    pub fn new(cluster: String, topology: Topology) -> (Self, Session) {
        let (links, inbox) = (BTreeMap::new(), mpsc::channel(INBOX_FRAMES));
        let transport = Self {
            cluster,
            credentials: Credentials::default(),
            shortcut: None,
            links,
            last_serial: 0,
            inbox,
            metronome: Metronome::new(),
        };
        (transport, Session::new(topology, rand::random()))
    }

    /// The name of the cluster.
    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    /// Wakes at most once for every `stride` ticks, which are then passed together. The session
    /// costs that much less, and its timeouts and retries are that much coarser. Messages are not
    /// delayed. A session that has had no traffic for a while is treated so anyway.
    pub fn set_stride(&mut self, stride: u32) {
        self.metronome.least_stride = stride;
    }

    pub(super) fn set_shortcut(&mut self, shortcut: Shortcut) {
        self.shortcut = Some(shortcut);
    }

    /// Sends what the session has to send, then waits until something has come in or a tick has
    /// passed, and hands that to the session. Does not wait if the session has events already.
    ///
    /// Cancel-safe. A caller that is busy should still call it often: it is what moves the bytes.
    pub async fn exchange(&mut self, session: &mut Session) {
        self.flush(session);
        tokio::select! {
            biased;
            ticks = self.metronome.beat() => {
                self.take_news(session);
                (0..ticks).for_each(|_| session.handle_tick());
            }
            Some(news) = self.inbox.1.recv() => self.pass_on(news, session),
            () = tokio::task::yield_now(), if session.has_events() => {}
        }
        self.take_news(session);
    }

    /// As [`Transport::exchange`], but waits only for the sockets to have had their turn.
    pub async fn exchange_now(&mut self, session: &mut Session) {
        tokio::select! {
            biased;
            () = self.exchange(session) => {}
            () = tokio::task::yield_now() => self.take_news(session),
        }
    }

    fn take_news(&mut self, session: &mut Session) {
        for _ in 0..INBOX_FRAMES {
            let Ok(news) = self.inbox.1.try_recv() else { return };
            self.pass_on(news, session);
        }
    }

    fn pass_on(&mut self, News { node, serial, responses }: News, session: &mut Session) {
        if self.links.get(&node).is_none_or(|(current, _)| *current != serial) {
            return;
        }
        match responses {
            Some(all) => {
                if !matches!(all[..], [Response::Pong]) {
                    self.metronome.note_traffic();
                }
                all.into_iter().for_each(|response| session.handle_response(node, response));
            }
            None => {
                self.links.remove(&node);
                session.handle_disconnect(node);
            }
        }
    }

    fn flush(&mut self, session: &mut Session) {
        while let Some(transmit) = session.poll_transmit() {
            match transmit {
                Transmit::HangUp(node) => drop(self.links.remove(&node)),
                Transmit::Send(node, request) => {
                    if !matches!(request, Request::Ping) {
                        self.metronome.note_traffic();
                    }
                    if !self.links.contains_key(&node) {
                        self.open(node, session.topology().nodes.get(&node).cloned());
                    }
                    self.links.get_mut(&node).expect("just opened").1.push(&request);
                }
            }
        }
        self.links.values_mut().for_each(|(_, link)| link.flush());
    }

    fn open(&mut self, node: NodeId, address: Option<String>) {
        self.last_serial += 1;
        let (serial, inbox) = (self.last_serial, self.inbox.0.clone());
        let hello = Hello { to: Some((self.cluster.clone(), node)), ..Hello::default() };
        let credentials = self.credentials.clone();
        let shortcut = self.shortcut.clone().filter(|shortcut| shortcut.node == node);
        let link = Link::spawn(|backlog| async move {
            let stream = match (shortcut, address) {
                (Some(shortcut), _) => {
                    let (near, far) = Stream::pair();
                    shortcut.door.send(far).ok().map(|()| near)
                }
                (None, Some(address)) => match Stream::dial(&address, &hello, &credentials).await {
                    Ok((stream, _)) => Some(stream),
                    Err(error) => {
                        tracing::debug!(%node, %error, "cannot connect");
                        None
                    }
                },
                (None, None) => None,
            };
            if let Some(stream) = stream {
                let error = carry(stream, backlog, node, serial, &inbox).await;
                tracing::debug!(%node, %error, "connection lost");
            }
            drop(inbox.send(News { node, serial, responses: None }).await);
        });
        self.links.insert(node, (serial, link));
    }
}

async fn carry(
    Stream { mut input, output }: Stream,
    backlog: Backlog,
    node: NodeId,
    serial: u64,
    inbox: &mpsc::Sender<News>,
) -> WireError {
    let receive = async {
        loop {
            match input.frame(MAX_NODE_FRAME_BYTES, None).await {
                Ok(all) => drop(inbox.send(News { node, serial, responses: Some(all) }).await),
                Err(error) => return error,
            }
        }
    };
    tokio::select! {
        biased;
        error = backlog.drain_into(output) => error,
        error = receive => error,
    }
}

/// The name and shape of the cluster, from the first to answer of some `HOST:PORT`s with commas
/// between.
pub async fn discover(contact: impl Into<Contact>) -> Result<(String, Topology), ConnectError> {
    let Contact { addresses, credentials } = contact.into();
    let mut attempts = tokio::task::JoinSet::new();
    for address in addresses.split(',').map(|address| address.trim().to_owned()) {
        let credentials = credentials.clone();
        attempts.spawn(async move {
            match Stream::dial(&address, &Hello::default(), &credentials).await?.1 {
                Greeting::Introduction { cluster, topology } => Ok((cluster, topology)),
                _ => Err(ConnectError::Unreachable(address, WireError::Malformed)),
            }
        });
    }
    loop {
        let outcome = attempts.join_next().await.expect("a split is never empty");
        let outcome = outcome.expect("dialling does not panic");
        if outcome.is_ok() || attempts.is_empty() {
            return outcome;
        }
    }
}
