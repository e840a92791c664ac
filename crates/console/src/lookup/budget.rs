//! The limit on the memory of all of a node's copies together.

use std::cell::Cell;
use std::rc::Rc;

use tagline_log::NodeMemory;

const MAX_MEMORY_MIB: usize = 1024;

/// One copy's part of the total. It is given back when this is dropped.
#[derive(Default)]
pub(super) struct MemoryShare {
    memory: NodeMemory,
    total_bytes: Rc<Cell<usize>>,
    own_bytes: usize,
}

impl MemoryShare {
    /// The first share on a node with this memory.
    pub fn new(memory: NodeMemory) -> Self {
        Self { memory, total_bytes: Rc::default(), own_bytes: 0 }
    }

    /// An empty share of the same total.
    pub fn another(&self) -> Self {
        Self { memory: self.memory, total_bytes: self.total_bytes.clone(), own_bytes: 0 }
    }

    /// Notes the copy's size. False if it has grown beyond what the others leave.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let before = std::mem::replace(&mut self.own_bytes, bytes);
        self.total_bytes.update(|total| total - before + bytes);
        bytes <= before || self.total_bytes.get() <= self.memory.budget(MAX_MEMORY_MIB << 20)
    }
}

impl Drop for MemoryShare {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_gets_only_the_room_that_the_others_leave() {
        let (mut first, most) = (MemoryShare::default(), MAX_MEMORY_MIB << 20);
        let mut second = first.another();
        assert!(first.resize(most - 10) && second.resize(10));
        assert!(!second.resize(11) && first.resize(most - 10));
        drop(first);
        assert!(second.resize(most));
    }
}
