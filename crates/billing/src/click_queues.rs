//! A queue of clicks for each id, of which a takeover reads only an index.
//!
//! Bots can leave millions of ids with one click each, for a day. So a short queue is one entry, which a task fetches when
//! it needs it. The few ids that have more clicks, and those of version 2, have an entry for each click.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tagline_stream::{Keys, Queues, State, Table};

use crate::events::Id;
use crate::version::Version;
use crate::waiting_clicks::Waiting;

/// A short queue is logged whole at each change, so it has at most this many clicks.
const MAX_SHORT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct ShortQueue {
    /// The number of its first click.
    start: u64,
    clicks: Vec<Waiting>,
}

/// An id's clicks are all in one of the two stores.
pub struct ClickQueues<V: Version> {
    short: Option<Table<Id, ShortQueue>>,
    long: Queues<Id, V::Waiting>,
}

impl<V: Version> ClickQueues<V> {
    pub fn new(state: &mut State<Id>) -> Self {
        Self {
            long: state.queues("waiting clicks"),
            short: V::REMEMBERS.then(|| state.table("few waiting clicks").seldom_read()),
        }
    }

    /// Announces that the id's queue is about to be used, and says whether it can be at once.
    #[inline]
    pub fn prefetch(&mut self, id: &Id) -> bool {
        self.short.as_mut().is_none_or(|it| it.try_prefetch(id))
    }

    pub fn ids(&self) -> Keys<Id> {
        Box::new(self.short.as_ref().map(Table::keys).into_iter().flatten().chain(self.long.keys()))
    }

    /// The numbers of the id's clicks. A click keeps its number, and a queue that has been emptied starts from zero.
    #[inline]
    pub fn numbers(&mut self, id: &Id) -> Range<u64> {
        match self.short.as_mut().and_then(|it| it.get(id)) {
            Some(queue) => queue.start..queue.start + queue.clicks.len() as u64,
            None => self.long.numbers(id),
        }
    }

    pub fn get(&mut self, id: &Id, number: u64) -> Waiting {
        match self.short.as_mut().and_then(|it| it.get(id)) {
            Some(queue) => queue.clicks[(number - queue.start) as usize].clone(),
            None => self.long.get(id, number).expect("a queue has no gaps").clone().into(),
        }
    }

    pub fn set(&mut self, id: &Id, number: u64, click: Waiting) {
        match self.short.as_mut().and_then(|it| it.get_mut(id)) {
            Some(mut queue) => {
                let at = (number - queue.start) as usize;
                queue.clicks[at] = click;
            }
            None => *self.long.get_mut(id, number).expect("a queue has no gaps") = click.into(),
        }
    }

    pub fn push(&mut self, id: &Id, click: Waiting) {
        let Some(short) = self.short.as_mut().filter(|_| self.long.numbers(id).is_empty()) else {
            return self.long.push(id, click.into());
        };
        let mut queue = short.entry(id);
        queue.clicks.reserve_exact(1);
        queue.clicks.push(click);
        let is_long = queue.clicks.len() > MAX_SHORT;
        drop(queue);
        if is_long && let Some(ShortQueue { start, clicks }) = short.remove(id) {
            self.long.spans.insert(id, start..start);
            clicks.into_iter().for_each(|click| self.long.push(id, click.into()));
        }
    }

    /// Removes the id's first click, which it must have.
    pub fn pop(&mut self, id: &Id) {
        let Some(short) = &mut self.short else { return drop(self.long.pop_if(id, |_| true)) };
        match short.remove(id) {
            Some(ShortQueue { start, mut clicks }) if clicks.len() > 1 => {
                clicks.remove(0);
                short.insert(id, ShortQueue { start: start + 1, clicks });
            }
            Some(_) => {}
            None => drop(self.long.pop_if(id, |_| true)),
        }
    }
}
