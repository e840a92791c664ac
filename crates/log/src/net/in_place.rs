//! Decoding a large payload as a part of the frame that it came in, without a copy.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

/// A shared frame leaves its connection's buffer for good, which is not worth it for a smaller one.
pub(super) const MIN_SHARED_FRAME_BYTES: usize = 64 << 10;

thread_local! {
    static FRAME: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Runs `decode`, in which payloads may share `frame`.
pub(super) fn sharing<T>(frame: Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    FRAME.set(frame.clone());
    let decoded = decode(&frame);
    FRAME.take();
    decoded
}

/// For `#[serde(deserialize_with)]`. A payload shares its frame only if it is at least half of that,
/// because it keeps all of it in memory.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let payload = <&[u8]>::deserialize(deserializer)?;
    Ok(FRAME.with_borrow(|frame| {
        match 2 * payload.len() >= frame.len() && frame.as_ptr_range().contains(&payload.as_ptr()) {
            true => frame.slice_ref(payload),
            false => Bytes::copy_from_slice(payload),
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Payload(#[serde(deserialize_with = "deserialize")] Bytes);

    #[test]
    fn only_a_payload_that_is_most_of_its_frame_shares_it() {
        let sent = [0, 10, 100].map(|len| Bytes::from(vec![len as u8; len]));
        let frame = Bytes::from(postcard::to_stdvec(&sent).unwrap());
        let decode =
            |bytes: &[u8]| postcard::from_bytes::<[Payload; 3]>(bytes).unwrap().map(|it| it.0);
        let is_shared = |payload: Bytes| frame.as_ptr_range().contains(&payload.as_ptr());
        assert_eq!(sharing(frame.clone(), decode), sent);
        assert_eq!(sharing(frame.clone(), decode).map(is_shared), [false, false, true]);
        assert_eq!(decode(&frame).map(is_shared), [false; 3]);
    }
}
