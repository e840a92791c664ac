//! How a node's budgets for its clients follow its memory.

/// With this much, every budget has its full size. Together they then come to about 7 GiB.
const AMPLE_BYTES: u64 = 12 << 30;
/// Budgets shrink no further than for this much, or the largest request would not fit.
const LEAST_BYTES: u64 = AMPLE_BYTES / 8;

/// The memory of a node's machine or container. By default there is plenty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeMemory(u64);

impl NodeMemory {
    /// That of a node with so many bytes.
    pub fn new(bytes: u64) -> Self {
        Self(bytes.clamp(LEAST_BYTES, AMPLE_BYTES))
    }

    /// What a budget of this full size comes to.
    pub fn budget(self, full: usize) -> usize {
        (full as u64 * (self.0 >> 20) / (AMPLE_BYTES >> 20)) as usize
    }
}

impl Default for NodeMemory {
    fn default() -> Self {
        Self(AMPLE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_budget_is_in_proportion_to_the_memory_between_an_eighth_and_the_whole() {
        let budgets =
            [0, 3 << 30, 12 << 30, u64::MAX].map(|it| NodeMemory::new(it).budget(512 << 20));
        assert_eq!(budgets, [64 << 20, 128 << 20, 512 << 20, 512 << 20]);
    }
}
