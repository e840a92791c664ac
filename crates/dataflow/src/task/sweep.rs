//! When the events of a serial group are due, if several of its shuffles need order.
//!
//! There a timer follows only some of the watermarks, and may not wait for the others. A waiting event that held
//! one of them back would delay the timers of all keys in its task, and so results would depend on which keys
//! share a task. So an event waits only for the watermarks of its own *strand*, and leaves once one has passed it.
//! A strand is a set of shuffles that have inputs in common, and whose events therefore have an order to keep.
//!
//! Every receiver gets each rise of a watermark at the same place among the events, and then takes the events and
//! timers that the rise has passed in the order of their times. So what a key sees does not depend on other keys.

use tagline_state::Time;

use super::ranks::Rank;
use crate::graph::Graph;

/// How far the watermarks of an event's strand have come, beside those that the event has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Readiness {
    /// The least of its watermarks that have been passed. No clock shows more than that until the event has left.
    Passed(Time),
    /// All have been reached.
    Reached,
    Ahead,
}

pub(super) struct Sweep {
    /// Each member's strand.
    pub strands: Vec<usize>,
    /// Each member that needs order, and the watermark that was announced for it when readiness was last judged.
    announced: Vec<(usize, Time)>,
}

impl Sweep {
    /// None unless these shuffles are such a group.
    pub fn of(graph: &Graph, members: &[usize]) -> Option<Self> {
        let (shuffle, all) = (|at: usize| &graph.shuffles[members[at]], 0..members.len());
        let ordered = all.clone().filter(|&at| shuffle(at).received.needs_order());
        let announced = Vec::from_iter(ordered.map(|at| (at, Time::MIN)));
        let mut strands = Vec::from_iter(all.clone());
        for source in &graph.source_clocks {
            let fed = all.clone().filter(|&at| shuffle(at).sent.follows(source));
            let joined = Vec::from_iter(fed.map(|at| strands[at]));
            strands.iter_mut().filter(|it| joined.contains(it)).for_each(|it| *it = joined[0]);
        }
        (shuffle(0).is_serial && announced.len() > 1).then_some(Self { strands, announced })
    }

    /// Takes note of each member's announced watermark, and says whether any has risen.
    pub fn follow(&mut self, announced: impl Fn(usize) -> Time) -> bool {
        let mut has_risen = false;
        for (at, known) in &mut self.announced {
            has_risen |= std::mem::replace(known, announced(*at)) != *known;
        }
        has_risen
    }

    pub fn readiness(&self, rank: &Rank) -> Readiness {
        // A sender without a partition of a stream has the end of time for that.
        let counts = |at: usize| self.strands[at] == rank.strand && rank.watermarks[at] < Time::MAX;
        let counted = self.announced.iter().filter(|it| counts(it.0));
        let mut pairs = counted.map(|&(at, announced)| (rank.watermarks[at], announced));
        match pairs.clone().filter(|(own, announced)| own < announced).min() {
            Some((own, _)) => Readiness::Passed(own),
            None if pairs.all(|(own, announced)| own == announced) => Readiness::Reached,
            None => Readiness::Ahead,
        }
    }
}
