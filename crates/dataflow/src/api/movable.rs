//! Moving a process's state to its keys' own partitions, when a running job begins to check its keys.
//!
//! Until then a key's events were handled wherever producers had put them, so several partitions may
//! have state for one key. Only the process knows how to merge that. An entry is removed in the commit
//! that sends it, so a task that takes over just goes through the keys again. The order of the steps
//! across tasks is in `task/forwarding`.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Poll;

use tagline_metadata::Partitioner;
use tagline_state::encoding::spell;
use tagline_state::schema::codec::Codec;
use tagline_state::schema::stored_type::StoredType;
use tagline_state::{Data, Drained, Key, Keys, ProgressCounter, Time};

use super::keyed::Keyed;
use super::process::{Out, Process, Running, State};
use super::stream::Stream;
use crate::graph::OperatorContext;
use crate::graph::forward::{ItemHeader, ItemKind, Mover, Pass};

/// Which partition had a key's state before a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Each one to which producers had sent the key's events.
    ByProducers,
    /// The one that this partitioner chooses among so many partitions.
    By(Partitioner, u32),
    /// The key's own partition. A cluster does not say which that was until it uses format 21, since the workers
    /// of an earlier release could not act on what a process stored about it.
    Unspecified,
}

/// A [`Process`] whose state can move between partitions. It is run by [`Keyed::process_movable`].
///
/// This lets a running job be upgraded from [`Keyed::already_partitioned`] to [`Keyed::partitioned_by`], and be
/// rescaled to another partitioner or to inputs with more partitions.
/// Each partition gives up the entries of the keys that are not its own. No task takes input, and no timer
/// fires, until all have arrived. Timers and chores are not copied: [`Movable::on_entry`] sets those that
/// an entry needs, and the old ones find nothing when their time comes.
pub trait Movable: Process {
    /// A piece of state on its way. A key may have any number of them.
    type Entry: Data;

    /// Every key that has state. A key may come more than once.
    fn keys(&self) -> Keys<Self::Key>;

    /// Removes the next entry of a key that belongs elsewhere, until it has none.
    fn take_entry(&mut self, key: &Self::Key) -> Option<Self::Entry>;

    /// Takes all entries out of its [archives](State::archived), each with its key. This follows the last call of
    /// [`Movable::take_entry`]. Each entry goes to its key's own partition, even if that is this one, and may arrive twice.
    /// No segment is made meanwhile.
    fn take_archived(&mut self) -> Drained<(Self::Key, Self::Entry)> {
        Box::new(std::iter::empty())
    }

    /// Removes what belongs to no key, so that every partition gets it, this one included. If the state
    /// `was_placed`, it was kept by the job's earlier partitioning, and not by where producers put each event.
    fn take_entry_for_all(&mut self, _partition: u32, _was_placed: bool) -> Option<Self::Entry> {
        None
    }

    /// As [`Movable::take_entry_for_all`], for a process that has several such entries, or needs to know which keys
    /// the partition had. It is called again if a task takes over in the middle of a move.
    fn take_entries_for_all(&mut self, partition: u32, placement: Placement) -> Vec<Self::Entry> {
        Vec::from_iter(self.take_entry_for_all(partition, placement != Placement::ByProducers))
    }

    /// Merges an entry into what this partition has. Those from one partition keep their order.
    /// `logged` is when the entry was sent, by the clock of [`Message::logged`](crate::Message::logged).
    fn on_entry(&mut self, entry: Self::Entry, logged: Time);

    /// Is called for each key once all entries have arrived, so that those that have met can be acted on.
    /// It may be called again for the same key.
    fn on_moved(&mut self, _key: &Self::Key, _out: &mut Out<'_, Self::Out>) {}

    /// As [`Movable::on_moved`], for a process that needs to know where the state was. Only after
    /// [`Placement::ByProducers`] can a key's entries have come from several partitions.
    fn on_moved_from(&mut self, key: &Self::Key, _: Placement, out: &mut Out<'_, Self::Out>) {
        self.on_moved(key, out);
    }
}

impl<K: Key, T: Data> Keyed<K, T> {
    /// As [`Keyed::process`], for a process whose state can move to its keys' own partitions.
    pub fn process_movable<P>(self, make: impl FnOnce(&mut State<K>) -> P) -> Stream<P::Out>
    where
        P: Movable<Key = K, In = T>,
    {
        let (graph, clock) = (self.stream.graph.clone(), self.stream.clock.clone());
        let is_in_first_stage = self.shuffle.is_none() && self.stream.stage == 0;
        let (next, running) = self.start_process(|state| state.in_order(make));
        let mut graph = graph.borrow_mut();
        let Some(forward) = graph.forward_before(&clock).filter(|_| is_in_first_stage) else {
            return next;
        };
        let (partitioner, route) = (forward.partitioner, forward.route.clone());
        let kind = ItemKind::Entry(graph.movers.len());
        let codec = Codec::default();
        let mut walk = Walk {
            running: running.clone(),
            kind,
            codec: codec.clone(),
            pass: None,
            archived: None,
        };
        let advance = Box::new(move |step: &mut OperatorContext, pass| {
            let (partitions, mut text) = (route.get().expect("it was set").partitions, Vec::new());
            walk.advance(step, pass, partitions, |key| {
                spell(&mut text, key);
                partitioner.partition(&text, partitions)
            })
        });
        let decoder = codec.clone();
        let receive = Box::new(move |step: Option<&mut OperatorContext>, input: &mut &[u8]| {
            let entry = decoder.take_with_form(input)?;
            if let Some(step) = step {
                let logged = step.time;
                running.borrow_mut().call(step, |process, _| process.on_entry(entry, logged));
            }
            Ok(())
        });
        graph.movers.push(Mover { advance, receive, entry: StoredType::of::<P::Entry>(), codec });
        next
    }
}

/// One lane's way through the keys of one process.
struct Walk<P: Movable> {
    running: Rc<RefCell<Running<P>>>,
    kind: ItemKind,
    codec: Codec,
    /// The last pass that was begun, and the keys that it has not finished.
    pass: Option<(Pass, std::iter::Peekable<Keys<P::Key>>)>,
    archived: Option<Drained<(P::Key, P::Entry)>>,
}

impl<P: Movable> Walk<P> {
    fn advance(
        &mut self,
        step: &mut OperatorContext,
        pass: Pass,
        partitions: u32,
        mut partition_of: impl FnMut(&P::Key) -> u32,
    ) -> bool {
        let (mut running, here, kind) = (self.running.borrow_mut(), step.outbox.lane(), self.kind);
        self.pass.take_if(|(begun, _)| *begun != pass);
        let (_, keys) = self.pass.get_or_insert_with(|| {
            if let Pass::Send(placement) = pass
                && here < partitions
            {
                for entry in running.call(step, |it, _| it.take_entries_for_all(here, placement)) {
                    (0..partitions).for_each(|to| send(step, to, kind, &self.codec, &entry));
                }
            }
            (pass, running.call(step, |process, _| process.keys()).peekable())
        });
        while let Some(key) = keys.peek() {
            if !step.spend(1) {
                return false;
            }
            ProgressCounter::beat();
            if let Pass::Reconcile(placement) = pass {
                running.call(step, |process, out| process.on_moved_from(key, placement, out));
            } else if let Some(partition) = Some(partition_of(key)).filter(|&it| it != here)
                && let Some(entry) = running.call(step, |process, _| process.take_entry(key))
            {
                send(step, partition, kind, &self.codec, &entry);
                continue;
            }
            keys.next();
        }
        if matches!(pass, Pass::Reconcile(_)) {
            return true;
        }
        let archived =
            self.archived.get_or_insert_with(|| running.call(step, |it, _| it.take_archived()));
        while step.spend(1) {
            ProgressCounter::beat();
            match archived.next() {
                Some(Poll::Ready((key, entry))) => {
                    send(step, partition_of(&key), kind, &self.codec, &entry);
                }
                Some(Poll::Pending) => break,
                None => return true,
            }
        }
        false
    }
}

fn send<E: Data>(
    step: &mut OperatorContext,
    partition: u32,
    kind: ItemKind,
    codec: &Codec,
    entry: &E,
) {
    let header = ItemHeader { partition, kind, logged: step.age.logged };
    step.outbox.forward(header, |out| codec.put_with_form(out, entry));
}
