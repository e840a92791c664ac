//! The wire format: a versioned preamble, then checksummed frames of messages.
//!
//! ```text
//! connection = "\xffTGL", version: u32, frame*
//! frame      = length: u32, crc32c: u32, message+
//! ```
//!
//! A reader treats anything unexpected as the end of the connection. A node reads its clients'
//! frames within its budget. Any other reader allocates only for bytes that
//! have arrived.

use std::io;
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::traffic::RECEIVED;
use super::{ConnectionPermit, RequestReader, in_place};
use crate::format::in_format;
use crate::{FORMAT, WIRE_VERSION};

/// The first bytes in each direction. Read as a Kafka request's length, they are negative.
pub const MAGIC: [u8; 4] = *b"\xffTGL";

pub(super) const HEADER_BYTES: usize = 8;
/// A frame takes no more messages once it is this large.
pub(super) const FULL_BYTES: usize = 128 << 10;
pub(super) const MAX_MESSAGES: usize = 4096;
/// Room for a frame of up to this size is made at once.
const SMALL_BYTES: usize = 2 * FULL_BYTES;
/// Handling a frame of this size can keep a node that is short of CPU silent for an election's
/// time. It is above what gathers under load, so it takes a record of nearly that size.
pub const HUGE_BYTES: usize = 3584 << 10;
/// How often word is given of a frame that is slow to arrive. Every wait for a sign of life is
/// longer.
const PROGRESS_TIME: Duration = Duration::from_millis(50);

/// Why a connection was closed.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The network failed, or the other side hung up.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It does not begin with our preamble.
    #[error("the other side does not speak Tagline's protocol")]
    Magic,
    /// It has another [`WIRE_VERSION`].
    #[error(
        "the other side is a build of Tagline with wire version {0}, and this one has {WIRE_VERSION}"
    )]
    Version(u32),
    /// A frame is over the limit.
    #[error("a frame of {0} bytes is over the limit")]
    TooLarge(usize),
    /// A frame was changed on the way.
    #[error("a frame does not match its checksum")]
    Checksum,
    /// A frame does not hold messages.
    #[error("a frame cannot be decoded")]
    Malformed,
    /// The other side stopped halfway.
    #[error("the other side is too slow")]
    Stalled,
    /// The node has too many connections, and this was one of the idlest.
    #[error("it was idle, and the node has too many connections")]
    Evicted,
    /// The node is secured, and the other side did not begin with TLS.
    #[error("the other side speaks plain text, and this node only TLS")]
    PlainText,
    /// The two sides do not trust each other's certificates, or one of them has no TLS.
    #[error("the TLS handshake failed: {0}")]
    Handshake(io::Error),
    /// The node's owner has taken a visitor's pass back.
    #[error("its pass was revoked")]
    Revoked,
    /// The other side is not the process that was last found at its node's address.
    #[error("the process behind it is not known to be that node")]
    OtherProcess,
}

pub(super) fn preamble() -> Vec<u8> {
    [MAGIC, WIRE_VERSION.to_le_bytes()].concat()
}

/// Reads frames.
pub struct Decoder<R> {
    stream: R,
    buffer: BytesMut,
    /// Set on a connection that a node has accepted, unless it is from a peer.
    limited: Option<RequestReader>,
    on_progress: Box<dyn FnMut() + Send>,
    on_huge_frame: Box<dyn FnMut() + Send>,
}

impl<R: AsyncRead + Unpin> Decoder<R> {
    pub fn new(stream: R) -> Self {
        let (on_progress, on_huge_frame) = (Box::new(|| {}), Box::new(|| {}));
        Self { stream, buffer: BytesMut::new(), limited: None, on_progress, on_huge_frame }
    }

    /// The stream, without whatever has been read of it.
    pub(super) fn into_stream(self) -> R {
        self.stream
    }

    /// From now on it reads within the node's budget, and fails once the slot is evicted.
    pub fn limit_to(&mut self, slot: ConnectionPermit) {
        self.limited = Some(RequestReader::new(slot));
    }

    /// Has `warn` called before the work on a huge frame, and gives whoever it wakes a turn.
    pub fn on_huge_frame(&mut self, warn: impl FnMut() + Send + 'static) {
        self.on_huge_frame = Box::new(warn);
    }

    /// Has `report` called now and then while a frame trickles in. Pings and heartbeats wait behind
    /// that frame, so without this a slow link would be taken for a dead one, again and again.
    pub fn on_progress(&mut self, report: impl FnMut() + Send + 'static) {
        self.on_progress = Box::new(report);
    }

    pub async fn preamble(&mut self) -> Result<(), WireError> {
        self.fill(MAGIC.len(), &mut None).await?;
        if self.buffer.split_to(MAGIC.len()) != MAGIC[..] {
            return Err(WireError::Magic);
        }
        self.fill(4, &mut None).await?;
        match self.buffer.get_u32_le() {
            WIRE_VERSION => Ok(()),
            other => Err(WireError::Version(other)),
        }
    }

    /// The messages of the next frame.
    pub async fn frame<M: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<Vec<M>, WireError> {
        self.fill(HEADER_BYTES, &mut None).await?;
        let mut reported = None;
        let (len, crc) = (self.buffer.get_u32_le() as usize, self.buffer.get_u32_le());
        if len > max_bytes {
            return Err(WireError::TooLarge(len));
        }
        self.warn_if_huge(len).await;
        self.fill(len, &mut reported).await?;
        self.warn_if_huge(len).await;
        let decode = |body: &[u8]| in_format(FORMAT, || decode(body, crc));
        let messages = if len >= in_place::MIN_SHARED_FRAME_BYTES {
            in_place::sharing(self.buffer.split_to(len).freeze(), decode)
        } else {
            let messages = decode(&self.buffer[..len]);
            self.buffer.advance(len);
            messages
        };
        if let Some(reader) = &mut self.limited {
            reader.finish(&mut self.buffer);
        } else if len > 4 * SMALL_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        messages.inspect(|it| RECEIVED.count_frame(it.len(), HEADER_BYTES + len))
    }

    async fn warn_if_huge(&mut self, len: usize) {
        if len >= HUGE_BYTES {
            (self.on_huge_frame)();
            tokio::task::yield_now().await;
        }
    }

    /// `reported` is when the wait for this frame began, or when word of it was last given.
    async fn fill(&mut self, len: usize, reported: &mut Option<Instant>) -> Result<(), WireError> {
        while self.buffer.len() < len {
            let now = Instant::now();
            if now >= *reported.get_or_insert(now) + PROGRESS_TIME {
                *reported = Some(now);
                (self.on_progress)();
            }
            let count = if let Some(reader) = &mut self.limited {
                let slot = reader.slot().clone();
                let read = reader.read(&mut self.stream, &mut self.buffer, len);
                slot.unless_evicted(read).await.ok_or(WireError::Evicted)??
            } else {
                let missing = len - self.buffer.len();
                self.buffer.reserve(missing.min(self.buffer.len().max(SMALL_BYTES)) + (16 << 10));
                self.stream.read_buf(&mut self.buffer).await?
            };
            if count == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
        Ok(())
    }
}

fn decode<M: DeserializeOwned>(mut body: &[u8], crc: u32) -> Result<Vec<M>, WireError> {
    if crc_fast::crc32_iscsi(body) != crc {
        return Err(WireError::Checksum);
    }
    let mut messages = Vec::new();
    while messages.len() < MAX_MESSAGES {
        let (message, rest) = postcard::take_from_bytes(body).map_err(|_| WireError::Malformed)?;
        messages.push(message);
        body = rest;
        if body.is_empty() {
            return Ok(messages);
        }
    }
    Err(WireError::Malformed)
}
