//! How many bytes of wide values a thread has come upon, so that a turn can end before it has too many.
//!
//! A turn's fuel counts events. But a small event can bring a value of 100 kB from the cache into memory, where it stays
//! until the commit. Stores are many and such values are rare, so there is one counter, and not one for each store.

use std::cell::Cell;

/// A turn's worth of narrower values takes only a few megabytes.
pub(crate) const WIDE_BYTES: usize = 2 << 10;

thread_local! {
    static BYTES: Cell<usize> = const { Cell::new(0) };
}

#[cold]
pub(crate) fn note(bytes: usize) {
    BYTES.set(BYTES.get() + bytes);
}

/// The bytes of the wide values that have been read from blocks, or announced, since the last call.
#[inline]
pub fn take_wide_bytes() -> usize {
    BYTES.take()
}
