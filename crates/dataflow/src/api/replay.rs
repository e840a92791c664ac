//! Applying the parameters of a [`Replay`](crate::Replay) to a job that has just been defined.

use std::time::UNIX_EPOCH;

use super::job::Job;
use crate::graph::InputGroup;
use crate::replay::{FROM, InputSpan, OUTPUT, SUFFIX, UNTIL};
use crate::watermark::millis;

impl Job {
    pub(super) fn apply_replay(&mut self) {
        let [from, until] = [FROM, UNTIL].map(|name| {
            let time = self.param_if_given(name, humantime::Timestamp::from(UNIX_EPOCH))?;
            time.duration_since(UNIX_EPOCH).ok().map(millis)
        });
        let shared = self.graph.clone();
        let graph = &mut *shared.borrow_mut();
        graph.span = InputSpan { from, until };
        // Only the log's order shows that a quiet partition has nothing more from before the end.
        for inlet in graph.inlets.iter_mut().filter(|_| until.is_some()) {
            inlet.feed = InputGroup::Ordered;
        }
        let suffix = self.param_if_given(SUFFIX, String::new()).unwrap_or_default();
        let written = graph.outputs.iter_mut().map(|output| &mut output.stream);
        for name in written.chain(&mut graph.dropped_outputs) {
            let renamed = self.param_if_given(&format!("{OUTPUT}{name}"), String::new());
            *name = renamed.unwrap_or_else(|| format!("{name}{suffix}"));
        }
    }
}
