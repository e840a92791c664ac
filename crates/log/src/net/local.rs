//! Connections to a node in the same process. Messages pass as they are, and payloads are shared.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use serde::Serialize;
use tokio::sync::mpsc;

use super::connection::FrameSender;
use crate::protocol::{Request, Response};
use crate::{Command, NodeId, Operation, format};

/// The way to a node in this process.
#[derive(Clone)]
pub struct LocalNode {
    /// Its id.
    pub node: NodeId,
    listener: mpsc::UnboundedSender<LocalClient>,
}

/// The node's end of a local connection.
pub type LocalClient = (LocalSender<Response>, LocalReceiver<Request>);

impl LocalNode {
    /// Also gives the connections that are made to it.
    pub fn listen(node: NodeId) -> (Self, mpsc::UnboundedReceiver<LocalClient>) {
        let (listener, clients) = mpsc::unbounded_channel();
        (Self { node, listener }, clients)
    }

    /// A new connection. If the node has stopped, it has ended already.
    pub fn connect(&self) -> (LocalSender<Request>, LocalReceiver<Response>) {
        let ((to_node, requests), (to_client, responses)) = (channel(), channel());
        drop(self.listener.send((to_client, requests)));
        (to_node, responses)
    }
}

/// What can be sent on a connection of either kind.
pub trait Message: Serialize + Sized {
    /// About how much it counts for in a backlog.
    fn backlog_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

impl Message for Request {
    fn backlog_bytes(&self) -> usize {
        let Self::Call(_, _, Operation::Command(command)) = self else { return size_of::<Self>() };
        match command {
            Command::Publish(items) => items.iter().map(|it| size_of_val(it) + it.data.len()).sum(),
            other => size_of::<Self>() + format::encoded_len(other),
        }
    }
}

impl Message for Response {
    fn backlog_bytes(&self) -> usize {
        match self {
            Self::Deliver(_, delivery) => size_of::<Self>() + delivery.slices.encoded_bytes(),
            _ => size_of::<Self>(),
        }
    }
}

fn channel<M>() -> (LocalSender<M>, LocalReceiver<M>) {
    let ((sender, frames), backlog) = (mpsc::unbounded_channel(), Arc::<AtomicUsize>::default());
    let receiver = LocalReceiver { frames, backlog: Arc::clone(&backlog) };
    (LocalSender { pending: (Vec::new(), 0), frames: sender, backlog }, receiver)
}

/// The messages of one flush, and what they count for.
type Frame<M> = (Vec<M>, usize);

/// The sending half of a local connection. Dropping it closes the connection.
pub struct LocalSender<M> {
    pending: Frame<M>,
    frames: mpsc::UnboundedSender<Frame<M>>,
    backlog: Arc<AtomicUsize>,
}

impl<M: Message> LocalSender<M> {
    /// Queues a message for the next flush. True if it is the first since the last.
    pub fn push(&mut self, message: M) -> bool {
        let (messages, bytes) = &mut self.pending;
        *bytes += message.backlog_bytes();
        messages.push(message);
        messages.len() == 1
    }

    /// Sends what is queued. It never waits.
    pub fn flush(&mut self) {
        if !self.pending.0.is_empty() {
            self.backlog.fetch_add(self.pending.1, Relaxed);
            drop(self.frames.send(std::mem::take(&mut self.pending)));
        }
    }
}

/// The receiving half of a local connection.
pub struct LocalReceiver<M> {
    frames: mpsc::UnboundedReceiver<Frame<M>>,
    backlog: Arc<AtomicUsize>,
}

impl<M> LocalReceiver<M> {
    /// The messages of the next flush, or none once the connection has ended. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<M>> {
        let (messages, bytes) = self.frames.recv().await?;
        self.backlog.fetch_sub(bytes, Relaxed);
        Some(messages)
    }
}

/// The sending half of a connection of either kind.
pub enum Link<M> {
    /// To another process.
    Socket(FrameSender),
    /// Within this one.
    Local(LocalSender<M>),
}

impl<M: Message> Link<M> {
    /// Queues a message for the next flush. True if it is the first since the last.
    pub fn push(&mut self, message: M) -> bool {
        match self {
            Self::Socket(link) => link.push(&message),
            Self::Local(link) => link.push(message),
        }
    }

    /// Sends what is queued. It never waits, so the owner must watch [`Self::backlog_bytes`].
    pub fn flush(&mut self) {
        match self {
            Self::Socket(link) => link.flush(),
            Self::Local(link) => link.flush(),
        }
    }

    /// How much the other end has yet to take.
    pub fn backlog_bytes(&self) -> usize {
        match self {
            Self::Socket(link) => link.backlog_bytes(),
            Self::Local(link) => link.backlog.load(Relaxed) + link.pending.1,
        }
    }
}
