//! Batches that are stored in zstd, whatever their producers' codec.
//!
//! Wide events fit no [columns](crate::Columns), and lz4 only halves them, since it cannot shorten their ids and
//! numbers. zstd nearly halves them again. Such a batch keeps its header, with a codec that Kafka does not have, and its
//! records byte for byte. Only a broker makes one, and no client is ever sent one. See journal/recompressing.md.

use crate::columns::MAX_PLAIN_BYTES;
use crate::compression::Compressor;
use crate::header::{recompressed_attributes, with_payload};
use crate::{Batch, Compression};

/// Fewer bytes do not pay for zstd's tables, which take as long to make as these do to compress.
const MIN_PLAIN_BYTES: usize = 4 << 10;

/// Makes such batches. Keep one for each thread.
pub struct Recompressor(Compressor);

impl Default for Recompressor {
    fn default() -> Self {
        Self(Compressor::new(Compression::Zstd))
    }
}

impl Recompressor {
    /// Whether records of this size, which clients get in this codec, are worth a try. gzip is about as tight, and
    /// would be slow to make again at each fetch.
    pub fn suits(codec: Compression, plain_bytes: usize) -> bool {
        !matches!(codec, Compression::Gzip | Compression::Zstd)
            && (MIN_PLAIN_BYTES..=MAX_PLAIN_BYTES).contains(&plain_bytes)
    }

    /// The stored form of a valid batch whose records are `plain`, and which clients are to get in `codec`.
    /// None unless it saves a fifth of the bytes that the records came in.
    pub fn recompress(
        &mut self,
        batch: Batch<'_>,
        plain: &[u8],
        codec: Compression,
        sent_bytes: usize,
    ) -> Option<Vec<u8>> {
        let attributes = recompressed_attributes(batch, codec);
        let stored = with_payload(batch, attributes, |out| self.0.compress(plain, out));
        (5 * stored.len() <= 4 * sent_bytes).then_some(stored)
    }
}
