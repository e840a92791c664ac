//! The client, which finds leaders, retries and resumes by itself.
//!
//! [`Session`] is the whole logic, without I/O. [`Transport`](crate::Transport) gives it sockets,
//! and [`Client`] runs the two as a background task behind async handles.

mod backoff;
mod calls;
mod congestion;
pub(crate) mod discovery;
mod driver;
mod handle;
mod hedges;
mod interval;
mod keepalive;
mod merge;
mod moved_tags;
mod moves;
mod pipeline;
mod read_turns;
mod read_window;
mod reads;
mod router;
mod session;
pub mod transport;
mod writes;

use std::ops::Range;

pub use handle::{Appended, Client, Reader, Writer};
pub use merge::{Batch, Order, ReadError, ReadSpec, Source, Start};
pub use pipeline::WriterSpec;
pub use session::Session;

use crate::protocol::{Reply, Request};
use crate::{Answer, Failure, Fence, NodeId, Position, RecordError, Refusal};

/// Names a call or an inquiry of a [`Session`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(u64);

/// Names an open writer of a [`Session`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriterKey(u64);

/// Names an open read of a [`Session`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadKey(u64);

/// Something that a [`Session`] has to tell its user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A call is over.
    Answered {
        /// The call.
        call: CallId,
        /// Its outcome.
        result: Result<Answer, Failure>,
    },
    /// An inquiry is over.
    Told {
        /// The inquiry.
        call: CallId,
        /// The node's reply, or none if the connection broke first.
        reply: Option<Reply>,
    },
    /// A writer's fence is committed.
    Opened {
        /// The writer.
        writer: WriterKey,
        /// Its instance, and where the earlier ones stopped.
        fence: Fence,
    },
    /// A writer's next records are on a majority of disks.
    Saved {
        /// The writer.
        writer: WriterKey,
        /// The records' numbers.
        numbers: Range<u64>,
        /// The first one's position. The others have the stamps that follow.
        first: Position,
    },
    /// A writer is over, and closed. Its records that were not reported as saved are refused,
    /// except those in `unknown`.
    Ended {
        /// The writer.
        writer: WriterKey,
        /// Why. [`Refusal::OutOfOrder`] means that the shard has lost records that it had saved, as
        /// when it is restored from a backup, or for a bound writer that it may have.
        refusal: Refusal,
        /// Records that may have been saved just before the end.
        unknown: Range<u64>,
        /// If its fence was refused for its claim, the higher one that the shard has seen.
        higher_claim: Option<u64>,
    },
    /// [`Session::take`] has something for this read. Told again only after a take or a peek.
    Readable(ReadKey),
}

/// Something that a [`Session`] wants done on the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transmit {
    /// Send this, connecting first if need be.
    Send(NodeId, Request),
    /// Close the connection, and report nothing more from it.
    HangUp(NodeId),
}

/// Why a record was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// The record itself is at fault.
    #[error(transparent)]
    Invalid(#[from] RecordError),
    /// The writer has ended or was closed.
    #[error("the writer has ended; open a new instance")]
    Ended,
}
