//! The four codecs. Decompression is bounded, and takes only the forms that every Kafka client
//! reads alike: one gzip member, one lz4 or zstd frame, and nothing after it.

use std::fmt;
use std::io::{Read, Write};
use std::str::FromStr;

use zstd::stream::raw::{InBuffer, Operation, OutBuffer};

use crate::{Batch, BatchError, MAX_UNPACKED_BYTES, lz4};

/// How the records of a batch are compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    /// They are not.
    #[default]
    None = 0,
    /// A gzip member.
    Gzip = 1,
    /// A raw snappy block, or the Java client's framing of several.
    Snappy = 2,
    /// An lz4 frame of independent blocks.
    Lz4 = 3,
    /// A zstd frame.
    Zstd = 4,
}

impl Compression {
    /// Every kind, in the order of their codes.
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(crate) fn from_code(code: u8) -> Result<Self, BatchError> {
        Self::ALL.get(usize::from(code)).copied().ok_or(BatchError::UnknownCompression(code))
    }

    fn name(self) -> &'static str {
        ["none", "gzip", "snappy", "lz4", "zstd"][self as usize]
    }
}

impl fmt::Display for Compression {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Compression {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let found = Self::ALL.into_iter().find(|it| it.name() == name);
        found.ok_or("expected none, gzip, snappy, lz4 or zstd")
    }
}

/// The start of snappy-java's stream: its magic, its version, and the oldest that can read it.
const XERIAL_HEADER: &[u8] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";

/// Decompressed bytes. `bytes` only grows, so no byte of it is zeroed twice.
#[derive(Default)]
pub(crate) struct Output {
    bytes: Vec<u8>,
    len: usize,
}

impl Output {
    /// Exactly `len` bytes to write into. Callers ask for no more than their input could yield.
    pub fn room(&mut self, len: usize) -> &mut [u8] {
        let end = self.len + len;
        if self.bytes.len() < end {
            self.bytes.resize(end, 0);
        }
        &mut self.bytes[self.len..end]
    }

    /// Keeps the first `len` bytes of the last room.
    pub fn advance(&mut self, len: usize) -> Result<(), BatchError> {
        self.len += len;
        if self.len > MAX_UNPACKED_BYTES { Err(BatchError::TooLarge) } else { Ok(()) }
    }

    pub fn written(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// What is known of a payload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It is as a client sent it.
    Unchecked,
    /// It has been validated, and the log's own checksums have guarded it since.
    Validated,
}

/// Go's gzip reader fails on a member with a longer name or comment.
const MAX_GZIP_TEXT_BYTES: usize = 511;
/// The Java client's zstd reader fails on a frame with a larger window.
const MAX_ZSTD_WINDOW_LOG: u8 = 27;

/// How much a streaming codec is asked for at a time.
const STEP_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Decompressor {
    output: Output,
    zstd: Option<zstd::stream::raw::Decoder<'static>>,
}

impl Decompressor {
    /// The bytes of a batch's records, unless it is stored as columns.
    pub fn open<'a>(&'a mut self, batch: Batch<'a>, trust: Trust) -> Result<&'a [u8], BatchError> {
        let payload = batch.payload();
        self.output.len = 0;
        match batch.stored_compression()? {
            Compression::None if payload.len() > MAX_UNPACKED_BYTES => Err(BatchError::TooLarge),
            Compression::None => return Ok(payload),
            Compression::Gzip => self.gzip(payload),
            Compression::Snappy => self.snappy(payload),
            Compression::Lz4 => lz4::decompress(payload, trust, &mut self.output),
            Compression::Zstd => self.zstd(payload),
        }?;
        Ok(self.output.written())
    }

    fn gzip(&mut self, payload: &[u8]) -> Result<(), BatchError> {
        let mut decoder = flate2::bufread::GzDecoder::new(payload);
        let texts = decoder.header().into_iter().flat_map(|it| [it.filename(), it.comment()]);
        if texts.flatten().any(|text| text.len() > MAX_GZIP_TEXT_BYTES) {
            return Err(BatchError::Undecodable(Compression::Gzip));
        }
        loop {
            match decoder.read(self.output.room(STEP_BYTES)) {
                Ok(0) if decoder.get_ref().is_empty() => return Ok(()),
                Ok(0) | Err(_) => return Err(BatchError::Undecodable(Compression::Gzip)),
                Ok(len) => self.output.advance(len)?,
            }
        }
    }

    fn snappy(&mut self, payload: &[u8]) -> Result<(), BatchError> {
        const BAD: BatchError = BatchError::Undecodable(Compression::Snappy);
        let mut decompress_block = |block| {
            let len = snap::raw::decompress_len(block).map_err(|_| BAD)?;
            if self.output.len.saturating_add(len) > MAX_UNPACKED_BYTES {
                return Err(BatchError::TooLarge);
            }
            let room = self.output.room(len);
            let len = snap::raw::Decoder::new().decompress(block, room).map_err(|_| BAD)?;
            self.output.advance(len)
        };
        let Some(mut blocks) = payload.strip_prefix(XERIAL_HEADER) else {
            return decompress_block(payload);
        };
        while let Some((len, rest)) = blocks.split_first_chunk() {
            blocks = rest;
            decompress_block(blocks.split_off(..u32::from_be_bytes(*len) as usize).ok_or(BAD)?)?;
        }
        if blocks.is_empty() { Ok(()) } else { Err(BAD) }
    }

    fn zstd(&mut self, payload: &[u8]) -> Result<(), BatchError> {
        const BAD: BatchError = BatchError::Undecodable(Compression::Zstd);
        // The library would also take skippable frames and formats from before its 1.0.
        let header = payload.strip_prefix(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
        let &[flags, window] = header.and_then(|it| it.first_chunk()).ok_or(BAD)?;
        // It also overlooks the window of a frame that states its size (RFC 8878, 3.1.1.1).
        let is_single_segment = flags & 0x20 != 0;
        if !is_single_segment && window > (MAX_ZSTD_WINDOW_LOG - 10) << 3 {
            return Err(BAD);
        }
        let decoder = self.zstd.get_or_insert_with(|| {
            zstd::stream::raw::Decoder::new().expect("there is memory for a zstd context")
        });
        decoder.reinit().map_err(|_| BAD)?;
        let mut input = InBuffer::around(payload);
        loop {
            let mut room = OutBuffer::around(self.output.room(STEP_BYTES));
            let wanted = decoder.run(&mut input, &mut room).map_err(|_| BAD)?;
            let written = room.pos();
            self.output.advance(written)?;
            match (wanted, input.pos() == payload.len()) {
                (0, true) => return Ok(()),
                (0, false) => return Err(BAD),
                (_, true) if written < STEP_BYTES => return Err(BAD),
                _ => {}
            }
        }
    }
}

/// What the fastest level leaves larger than this is compressed again, with more effort. No producer may
/// send as much, so its records were packed better, and they must still fit in a record of the log.
const QUICK_BYTES: usize = 6 << 20;

/// Finds repetitions anywhere in a batch.
fn thorough_zstd() -> std::io::Result<zstd::bulk::Compressor<'static>> {
    let mut encoder = zstd::bulk::Compressor::new(9)?;
    encoder.window_log(MAX_UNPACKED_BYTES.ilog2())?;
    encoder.long_distance_matching(true)?;
    Ok(encoder)
}

/// One codec and whatever it keeps between batches.
pub(crate) enum Compressor {
    None,
    Gzip,
    Snappy(Box<snap::raw::Encoder>),
    Lz4(lz4::Encoder),
    Zstd(zstd::bulk::Compressor<'static>),
}

impl Compressor {
    pub fn new(compression: Compression) -> Self {
        match compression {
            Compression::None => Self::None,
            Compression::Gzip => Self::Gzip,
            Compression::Snappy => Self::Snappy(Box::new(snap::raw::Encoder::new())),
            Compression::Lz4 => Self::Lz4(lz4::Encoder::new()),
            Compression::Zstd => Self::Zstd(
                zstd::bulk::Compressor::new(1).expect("there is memory for a zstd context"),
            ),
        }
    }

    /// Adds the compressed form of `plain` to `out`.
    pub fn compress(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        const FITS: &str = "the room is the codec's own bound";
        let start = out.len();
        match self {
            Self::None => out.extend_from_slice(plain),
            Self::Gzip => {
                for level in [flate2::Compression::fast(), flate2::Compression::best()] {
                    out.truncate(start);
                    let mut encoder = flate2::write::GzEncoder::new(&mut *out, level);
                    let written = encoder.write_all(plain).and_then(|()| encoder.finish());
                    if written.expect("writing to memory cannot fail").len() - start <= QUICK_BYTES
                    {
                        break;
                    }
                }
            }
            Self::Snappy(encoder) => {
                out.resize(start + snap::raw::max_compress_len(plain.len()), 0);
                let len = encoder.compress(plain, &mut out[start..]).expect(FITS);
                out.truncate(start + len);
            }
            Self::Lz4(encoder) => encoder.compress(plain, out),
            Self::Zstd(encoder) => {
                out.resize(start + zstd::zstd_safe::compress_bound(plain.len()), 0);
                let mut len = encoder.compress_to_buffer(plain, &mut out[start..]).expect(FITS);
                if len > QUICK_BYTES {
                    let mut encoder = thorough_zstd().expect("there is memory for a zstd context");
                    len = encoder.compress_to_buffer(plain, &mut out[start..]).expect(FITS);
                }
                out.truncate(start + len);
            }
        }
    }
}
