//! The parts of open panes that are sent on early, since they have grown large.

use std::cell::RefCell;
use std::rc::Rc;

use tagline_state::Time;

use crate::graph::{Downstream, Due, Operator, OperatorContext};

/// It comes between the operator that fills the panes and the one that closes them, so no watermark passes a part.
pub(crate) struct EarlyPanes<P> {
    /// Each with its pane's last millisecond.
    pub parts: Rc<RefCell<Vec<(Time, P)>>>,
    pub outlet: Downstream<P>,
}

impl<P> Operator for EarlyPanes<P> {
    fn poll(&mut self, step: &mut OperatorContext) -> Option<Due> {
        self.advance(step);
        None
    }

    fn advance(&mut self, step: &mut OperatorContext) {
        self.parts
            .take()
            .into_iter()
            .for_each(|(time, part)| self.outlet.push_at(step, time, part));
    }

    fn buffers_events(&self) -> bool {
        !self.parts.borrow().is_empty()
    }
}
