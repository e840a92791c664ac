//! Streams that have a key, and how each key's events come to be in one task.

use std::rc::Rc;

use tagline_state::{Data, Key};

use super::stream::{Either, Stream};
use super::timers::Side;
use crate::graph::InputGroup;
use crate::watermark::Watermark;

/// A [`Stream`] whose events are grouped by a key. Made by [`Stream::key_by`].
#[must_use = "events that go nowhere are dropped"]
pub struct Keyed<K, T> {
    pub(crate) stream: Stream<T>,
    pub(crate) key_of: Rc<dyn Fn(&T) -> K>,
    /// How its shuffle is to be read, or `None` if each key's events are together already.
    pub(crate) shuffle: Option<InputGroup>,
    /// Set if it is two streams connected.
    pub(crate) sides: Option<Sides<T>>,
}

/// Two streams that are connected.
pub(crate) struct Sides<T> {
    pub clocks: [Watermark; 2],
    pub side_of: fn(&T) -> Side,
}

impl<K: Key, T: 'static> Keyed<K, T> {
    pub(super) fn new(stream: Stream<T>, key_of: Rc<dyn Fn(&T) -> K>) -> Self {
        Self { stream, key_of, shuffle: Some(InputGroup::Ordered), sides: None }
    }

    /// Promises that each key's events are in one partition already, which saves the shuffle. Nothing
    /// checks that, so where producers have placed the events, use [`Keyed::partitioned_by`] instead.
    ///
    /// Two such streams that are joined must have been written with the same partitioner, and the
    /// job is refused unless they have the same number of partitions.
    pub fn already_partitioned(self) -> Self {
        let (graph, stage) = (&self.stream.graph, self.stream.stage);
        if stage > 0 || graph.borrow().forward_before(&self.stream.clock).is_none() {
            graph.borrow_mut().rekeyed_stages.insert(stage);
        }
        self.still_partitioned()
    }

    /// Promises that each event's key has the same text as the key that brought it, or the event that it was made
    /// of, to this task. That saves the shuffle too, and the stage can still be rescaled.
    pub fn still_partitioned(self) -> Self {
        Self { shuffle: None, ..self }
    }

    /// Takes shuffled events as each shard commits them, instead of in the log's total order.
    /// Each sender's events keep their order, and a slow shard delays only its own senders.
    ///
    /// On one machine this took latency from 13 ms to 6 (`journal/ordering.md`). It is not the default, because
    /// senders' events then interleave differently in each run. Use it where any such order is right.
    pub fn ahead(self) -> Self {
        Self { shuffle: self.shuffle.map(|_| InputGroup::Ahead), ..self }
    }
}

impl<K: Key, T: Data> Keyed<K, T> {
    /// The events, each in the task that has its key.
    pub fn shuffled(self) -> Stream<T> {
        self.gathered().stream
    }

    /// Both streams as one, with each key's events from either in the same task.
    pub fn connect<U: Data>(self, other: Keyed<K, U>) -> Keyed<K, Either<T, U>> {
        let (stage, other_stage) = (self.stream.stage, other.stream.stage);
        let together = self.shuffle.is_none() && other.shuffle.is_none() && stage == other_stage;
        let (left, right) = match together {
            true => (self, other),
            false => {
                let to = stage.max(other_stage) + 1;
                (self.moved_to(to), other.moved_to(to))
            }
        };
        let sides = Some(Sides {
            clocks: [left.stream.clock.clone(), right.stream.clock.clone()],
            side_of: |it| if matches!(it, Either::Left(_)) { Side::Left } else { Side::Right },
        });
        let lefts = left.stream.map(Either::Left);
        let stream = lefts.merge_here(right.stream.map(Either::Right));
        let key_of = Rc::new(move |event: &Either<T, U>| match event {
            Either::Left(event) => (left.key_of)(event),
            Either::Right(event) => (right.key_of)(event),
        });
        Keyed { stream, key_of, shuffle: None, sides }
    }

    pub(super) fn gathered(self) -> Self {
        let next = self.stream.stage + 1;
        if self.shuffle.is_some() {
            return self.moved_to(next);
        }
        let mut graph = self.stream.graph.borrow_mut();
        graph.aligned.push(self.stream.inlets.clone());
        if self.stream.stage == 0 && graph.forward_before(&self.stream.clock).is_some() {
            graph.keyed_by_forwarding += 1;
        }
        drop(graph);
        self
    }

    fn moved_to(self, stage: usize) -> Self {
        let (key_of, feed) = (self.key_of.clone(), self.shuffle.unwrap_or(InputGroup::Ordered));
        let stream = self.stream.shuffle_by(stage, feed, move |event| key_of(event));
        Self { stream, key_of: self.key_of, shuffle: None, sides: None }
    }
}
