//! Reading partitions by offset: the newest batches from memory, older ones from the log.

mod buffer;
mod history;
mod tails;

pub use history::{first_at_or_after, first_offset, read_from};
pub use tails::{Standing, Tails};

/// How much of one partition may go into an answer.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// No batch is added that would pass this,
    pub bytes: usize,
    /// except the first, which only has to fit in this.
    pub first_batch_bytes: usize,
}

impl Allowance {
    /// Whether a batch of `len` bytes may follow `taken` bytes.
    pub fn admits(self, taken: usize, len: usize) -> bool {
        taken + len <= if taken == 0 { self.first_batch_bytes } else { self.bytes }
    }
}
