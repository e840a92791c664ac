//! A client that takes one move through its steps, as a controller would.

use std::time::Duration;

use tagline_log::{Answer, Event, Failure, Move, Session, Topology};

use crate::Program;

/// Makes one move. It can be killed or paused at any step, and another started in its place.
pub struct MovingClient {
    session: Session,
    /// What came of the move, once it is over.
    pub outcome: Option<Result<Answer, Failure>>,
}

impl MovingClient {
    /// For [`World::launch`](crate::World::launch).
    pub fn new(topology: Topology, seed: u64, what: Move) -> Self {
        let mut session = Session::new(topology, seed);
        session.relocate(what);
        Self { session, outcome: None }
    }
}

impl Program for MovingClient {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, _: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { result, .. } = event {
                self.outcome = Some(result);
            }
        }
        false
    }
}
