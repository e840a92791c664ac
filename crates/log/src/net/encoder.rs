//! Packing messages into [frames](super::frame). Large payloads are sent from where they lie.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use postcard::ser_flavors::Flavor;
use serde::Serialize;

use super::frame::{FULL_BYTES, HEADER_BYTES, MAX_MESSAGES};
use super::traffic::SENT;
use crate::format::in_format;
use crate::{BufferFlavor, FORMAT};

/// A smaller payload is copied.
const MIN_SHARED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Encoder {
    frames: Frames,
    open: Option<OpenFrame>,
    /// How much was copied last time. Growing to that by doubling would copy it all again.
    last_len: usize,
}

#[derive(Default)]
pub(super) struct Frames {
    bytes: Vec<u8>,
    /// Payloads, each with the place in `bytes` where it belongs.
    shared: Vec<(usize, Bytes)>,
    shared_bytes: usize,
}

/// Where a frame starts in each part of [`Frames`], and in the whole.
#[derive(Clone, Copy)]
struct OpenFrame {
    start: usize,
    first_shared: usize,
    len_before: usize,
    messages: usize,
}

/// Adds to frames, and recognises the payloads that they may share.
struct SharingFlavor<'a, F> {
    frames: &'a mut Frames,
    find_payload: F,
}

impl Encoder {
    pub fn push(&mut self, message: &impl Serialize) {
        self.push_sharing(message, |_| None);
    }

    /// `find_payload` may give the owner of some bytes of the message.
    pub fn push_sharing(
        &mut self,
        message: &impl Serialize,
        find_payload: impl FnMut(&[u8]) -> Option<Bytes>,
    ) {
        let frames = &mut self.frames;
        let open = self.open.get_or_insert_with(|| {
            let (start, first_shared, len_before) =
                (frames.bytes.len(), frames.shared.len(), frames.len());
            frames.bytes.reserve((2 * self.last_len).clamp(1024, FULL_BYTES));
            frames.bytes.extend([0; HEADER_BYTES]);
            OpenFrame { start, first_shared, len_before, messages: 0 }
        });
        let flavor = SharingFlavor { frames, find_payload };
        in_format(FORMAT, || postcard::serialize_with_flavor(message, flavor))
            .expect("our messages can be serialized");
        open.messages += 1;
        if self.frames.len() - open.len_before >= FULL_BYTES || open.messages == MAX_MESSAGES {
            self.seal();
        }
    }

    pub fn len(&self) -> usize {
        self.frames.len()
    }

    /// All that was pushed, as whole frames.
    pub fn take(&mut self) -> Frames {
        self.seal();
        self.last_len = self.frames.bytes.len();
        std::mem::take(&mut self.frames)
    }

    fn seal(&mut self) {
        let Some(OpenFrame { start, first_shared, len_before, messages }) = self.open.take() else {
            return;
        };
        let (frames, body_start) = (&mut self.frames, start + HEADER_BYTES);
        let checksum = if first_shared == frames.shared.len() {
            crc_fast::crc32_iscsi(&frames.bytes[body_start..])
        } else {
            let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
            frames.pieces_from(body_start, first_shared).for_each(|piece| digest.update(piece));
            digest.finalize() as u32
        };
        let len = frames.len() - len_before;
        SENT.count_frame(messages, len);
        let header = [(len - HEADER_BYTES) as u32, checksum].map(u32::to_le_bytes);
        frames.bytes[start..body_start].copy_from_slice(header.as_flattened());
    }
}

impl Frames {
    pub fn len(&self) -> usize {
        self.bytes.len() + self.shared_bytes
    }

    /// Its bytes, in order.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.pieces_from(0, 0)
    }

    fn pieces_from(&self, mut start: usize, first_shared: usize) -> impl Iterator<Item = &[u8]> {
        let shared = self.shared[first_shared..].iter().map(|(at, payload)| (*at, &payload[..]));
        let pairs = shared.chain([(self.bytes.len(), &[][..])]);
        let pieces = pairs.flat_map(move |(at, payload)| {
            [&self.bytes[std::mem::replace(&mut start, at)..at], payload]
        });
        pieces.filter(|piece| !piece.is_empty())
    }

    /// Frees its spare room, if that is most of it.
    pub fn compact(&mut self) {
        if self.bytes.capacity() > 2 * self.bytes.len() {
            self.bytes = self.bytes.as_slice().to_vec();
        }
    }
}

impl<F: FnMut(&[u8]) -> Option<Bytes>> Flavor for SharingFlavor<'_, F> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        BufferFlavor(&mut self.frames.bytes).try_push(byte)
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() >= MIN_SHARED_BYTES
            && let Some(payload) = (self.find_payload)(bytes)
        {
            self.frames.shared_bytes += payload.len();
            self.frames.shared.push((self.frames.bytes.len(), payload));
            return Ok(());
        }
        BufferFlavor(&mut self.frames.bytes).try_extend(bytes)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]
        #[test]
        fn frames_are_the_same_whether_or_not_they_share_their_payloads(
            lengths in prop::collection::vec(prop::collection::vec(prop_oneof![0..9usize, 0..FULL_BYTES], 0..3), 0..9),
        ) {
            let (mut copying, mut sharing) = (Encoder::default(), Encoder::default());
            for lengths in &lengths {
                let message = Vec::from_iter(lengths.iter().map(|&len| Bytes::from(vec![len as u8; len])));
                copying.push(&message);
                sharing.push_sharing(&message, |part| message.iter().find(|it| std::ptr::eq(&it[..], part)).cloned());
            }
            let large = lengths.iter().flatten().filter(|&&len| len >= MIN_SHARED_BYTES).count();
            prop_assert_eq!(sharing.frames.shared.len(), large);
            let [copied, shared] = [copying, sharing].map(|mut it| Vec::from_iter(it.take().pieces()).concat());
            prop_assert!(copied == shared);
        }
    }
}
