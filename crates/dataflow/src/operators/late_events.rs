//! Putting late events in order behind a shuffle that is left unsorted for another branch's sake.
//!
//! How far such a stage's watermark has come at an event depends on timing. That does not matter to an
//! event that is on time, whose pane closes at a fixed watermark. A late one waits here until the watermark
//! has passed its [stamp](OperatorContext::stamp), and so leaves at the watermark that its own partition had.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use siphasher::sip::SipHasher13;
use tagline_state::encoding::put;
use tagline_state::{Data, Key, Time, TimeQueue};

use crate::api::Stream;
use crate::graph::OperatorContext;
use crate::watermark::Owner;

/// Orders the events of one stamp by what depends only on the input: their key, their time, a digest of their
/// aggregate, and their number among those that share all three. Their input records would not do: a timer
/// has none, and a join's pair has that of whichever event came second.
type Place<K> = (K, Time, u64, usize);

/// The late events that wait, each as an aggregate of its own.
pub(crate) struct LateEvents<K, A>(Rc<RefCell<TimeQueue<Place<K>, A>>>);

impl<K: Key, A: Data + Default> LateEvents<K, A> {
    /// Also gives each event's key, time and aggregate as it leaves, timed at its stamp.
    pub fn behind<T: 'static>(
        events: &Stream<T>,
        name: &str,
        width: Time,
    ) -> (Self, Stream<(K, Time, A)>) {
        let (agenda, name) =
            (Rc::new(RefCell::new(TimeQueue::new())), format!("{name} late events"));
        let released =
            events.emit_when_due::<K, _, _>(agenda.clone(), &name, width, Owner::Other, None);
        (Self(agenda), released.map(|((key, time, ..), partial)| (key, time, partial)))
    }

    /// Holds the event that is being pushed.
    pub fn add(&self, step: &mut OperatorContext, stamp: Time, key: K, partial: A) {
        let (mut agenda, due) = (self.0.borrow_mut(), stamp.saturating_add(1));
        let mut encoded = Vec::new();
        put(&mut encoded, &partial);
        let digest = SipHasher13::new().hash(&encoded);
        let mut place = (key, step.time, digest, 0);
        place.3 = first_free(0..agenda.len(), |number| {
            place.3 = number;
            agenda.contains(due, &place)
        });
        *agenda.entry(due, &place) = partial;
        step.may_have_due = true;
    }
}

/// The first of these numbers that is free, or else their end. Those that are taken come first, without a gap.
pub(super) fn first_free(
    mut numbers: Range<usize>,
    mut is_taken: impl FnMut(usize) -> bool,
) -> usize {
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        match is_taken(middle) {
            true => numbers.start = middle + 1,
            false => numbers.end = middle,
        }
    }
    numbers.start
}
