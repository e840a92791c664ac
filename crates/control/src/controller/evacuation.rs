//! Emptying retired shards, one move at a time.
//!
//! What to move follows from the catalog alone. So a new controller goes on where the last one
//! stopped, and whatever lands on a retired shard later, such as a job that was planned just before,
//! is taken off it too.

use std::time::Duration;

use crate::{Catalog, Change};

/// The pause after a move has been refused.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Evacuator {
    /// When to look next. Never, until something happens that could leave work to do.
    look_at: Option<Duration>,
}

impl Evacuator {
    pub fn new(now: Duration) -> Self {
        Self { look_at: Some(now) }
    }

    pub fn handle_edit(&mut self, now: Duration) {
        self.look_at.get_or_insert(now);
    }

    pub fn handle_moved(&mut self, now: Duration, is_made: bool) {
        self.look_at = Some(if is_made { now } else { now + RETRY_PAUSE });
    }

    /// The next move, if it is time for one.
    pub fn handle_tick(&mut self, now: Duration, catalog: &Catalog) -> Option<Change> {
        self.look_at.take_if(|at| *at <= now)?;
        if catalog.moves().next().is_some() {
            return None;
        }
        let steps = catalog.evacuation();
        let change = steps.iter().find_map(|(what, _, to)| catalog.start_move(what, *to).ok());
        if change.is_none() && !steps.is_empty() {
            self.look_at = Some(now + RETRY_PAUSE);
        }
        change
    }
}
