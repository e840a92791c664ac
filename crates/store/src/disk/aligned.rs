//! A buffer that a direct write can use where it lies.

/// What the addresses, offsets and lengths of direct writes must be multiples of, on any disk.
pub(super) const ALIGNMENT: usize = 4 << 10;

/// Bytes that begin on a multiple of [`ALIGNMENT`].
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    memory: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Replaces the contents with what `append` adds, followed by zeros up to `len` bytes.
    pub fn fill(&mut self, len: usize, append: impl FnOnce(&mut Vec<u8>)) {
        if self.memory.capacity() < ALIGNMENT + len {
            self.memory = Vec::with_capacity(ALIGNMENT + len + len / 4);
        }
        self.start = self.memory.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        self.memory.resize(self.start, 0);
        append(&mut self.memory);
        assert!(self.memory.len() <= self.start + len, "the buffer has moved");
        self.memory.resize(self.start + len, 0);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}
