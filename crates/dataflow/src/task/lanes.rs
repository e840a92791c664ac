//! A task's copies of its job's graph.

use std::ops::{Deref, DerefMut};

use super::operator_chain::OperatorChain;
use crate::graph::Graph;

/// The lanes of a task, in the order of their stages and then of their partitions. There is at least one.
pub(super) struct Lanes {
    chains: Vec<OperatorChain>,
    /// If the task sends serial shuffles, the only lane of the first stage that may have something due. At first any may.
    pub reading: Option<usize>,
}

impl Lanes {
    pub fn new(chains: Vec<OperatorChain>) -> Self {
        Self { chains, reading: None }
    }

    /// The first lane's graph. All have the same shape.
    pub fn graph(&self) -> &Graph {
        &self.chains[0].graph
    }
}

impl Deref for Lanes {
    type Target = [OperatorChain];

    fn deref(&self) -> &[OperatorChain] {
        &self.chains
    }
}

impl DerefMut for Lanes {
    fn deref_mut(&mut self) -> &mut [OperatorChain] {
        &mut self.chains
    }
}
