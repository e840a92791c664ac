//! Having a process answer a question, which may take a search of its archives.
//!
//! A task searches for one question at a time, and makes the answer only when all pages have come. So a question costs
//! what it reads, however many others wait.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::{Rc, Weak};
use std::task::Poll;
use std::time::Duration;

use tagline_metadata::LOOKUP_TIMEOUT;
use tagline_state::{Changelog, Unavailable};

use crate::graph::answerer::Answerer;

/// Which question a task is searching for.
#[derive(Default)]
pub(super) struct Searcher(Option<Weak<()>>);

/// One question's part in that. Dropping it ends its search.
#[derive(Default)]
pub(super) struct Search {
    turn: Option<Rc<()>>,
    has_waited: bool,
}

impl Searcher {
    /// Drops what was read for a question that is gone.
    pub fn tidy(&mut self, changelog: &Changelog) {
        if self.0.take_if(|it| it.strong_count() == 0).is_some() {
            changelog.arenas().for_each(|mut arena| arena.end_searches());
        }
    }

    /// Goes on with a question that has `time_left`.
    pub fn answer(
        &mut self,
        (search, time_left): (&mut Search, Duration),
        (answerer, key): (&Answerer, &str),
        changelog: &Changelog,
    ) -> Poll<Option<String>> {
        self.tidy(changelog);
        let is_searching = || changelog.arenas().any(|arena| arena.is_searching());
        if search.turn.is_none() {
            search.has_waited |= self.0.is_some();
            // Under too many questions, each would otherwise get its turn just before it is given up.
            if self.0.is_some() || search.has_waited && time_left < LOOKUP_TIMEOUT / 2 {
                return Poll::Pending;
            }
        } else if is_searching() {
            return Poll::Pending;
        }
        let turn = search.turn.take();
        let new_turn = turn.clone().unwrap_or_default();
        self.0 = Some(Rc::downgrade(&new_turn));
        let answer = answer_or_fetch(answerer, key, changelog);
        search.turn =
            (answer.is_pending() && (turn.is_some() || is_searching())).then_some(new_turn);
        answer
    }
}

/// An answer changes nothing, so one that reads state which it has not announced is made again once that is here.
fn answer_or_fetch(answerer: &Answerer, key: &str, changelog: &Changelog) -> Poll<Option<String>> {
    changelog.arenas().for_each(|mut arena| arena.set_answering(true));
    let answer = catch_unwind(AssertUnwindSafe(|| (answerer.answer)(key)));
    changelog.arenas().for_each(|mut arena| arena.set_answering(false));
    answer.unwrap_or_else(|panic| {
        if panic.downcast_ref() != Some(&Unavailable::NotFetched) {
            resume_unwind(panic);
        }
        changelog.arenas().for_each(|mut arena| arena.fetch_missed());
        Poll::Pending
    })
}

#[cfg(test)]
mod tests;
