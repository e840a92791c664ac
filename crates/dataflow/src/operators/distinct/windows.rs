//! The distinct values of tumbling and hopping windows. Each is kept once, however many windows it is in.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use tagline_state::{BlockStore, Data, Expiring, Key, ProgressCounter, Time, TimeQueue};

use super::Sets;
use crate::api::Stream;
use crate::graph::annex::AnnexKind;
use crate::graph::{Due, Operator, OperatorContext};
use crate::watermark::Watermark;

/// The fuel that dropping one block of values takes.
const BLOCK_FUEL: usize = 16;

/// The ends of the windows in which a value has been counted.
type Counted = Vec<RangeInclusive<Time>>;

pub(crate) struct WindowValues<K, A, V> {
    /// An entry expires with its last window. Its key starts with a zero, where the host's have a time.
    counted: Expiring<(Time, K, V), Counted>,
    sets: Sets<A, V>,
    hop: Time,
}

impl<K: Key, A: Data + Default, V: Data + Clone + Ord> WindowValues<K, A, V> {
    /// For the windows that are kept under this name, and give these rows.
    pub fn new(rows: &Stream<(K, A)>, name: &str, hop: Time, sets: Sets<A, V>) -> Self {
        let (mut graph, arena) =
            (rows.graph.borrow_mut(), Rc::new(RefCell::new(BlockStore::new())));
        graph.host(name).add_annex(AnnexKind::Keyed, arena.clone());
        let expiry = Expiry { arena: arena.clone(), closed_through: rows.clock.clone() };
        graph.operators.push((rows.stage, Rc::new(RefCell::new(expiry))));
        let counted = Expiring::new(arena, None, Rc::default());
        Self { counted, sets, hop }
    }

    /// Takes the values out of a pane, and counts each in those of its windows that lack it. Their ends are `hop`
    /// apart, latest first.
    pub fn count(&mut self, windows: &mut TimeQueue<K, A>, ends: &[Time], key: &K, pane: &mut A) {
        let mut changed = BTreeMap::<V, Counted>::new();
        let mut stored = |value: &V| {
            self.counted.get_held(&(0, key.clone(), value.clone())).unwrap_or_default().0
        };
        // Before format 21, each window had sets of its own.
        for &end in ends {
            let window = windows.entry(end, key);
            for value in self.sets.take(window) {
                ProgressCounter::beat();
                self.sets.count(window, &value);
                cover(changed.entry(value).or_insert_with_key(&mut stored), end..=end, self.hop);
            }
        }
        let Some((&last, &first)) = ends.first().zip(ends.last()) else { return };
        let mut new = Vec::new();
        for value in self.sets.take(pane) {
            let counted = changed.get(&value).cloned().unwrap_or_else(|| stored(&value));
            if !counted.iter().any(|it| it.contains(&first) && it.contains(&last)) {
                new.push((value, counted));
            }
        }
        for end in ends {
            let window = windows.entry(*end, key);
            let lacking =
                new.iter().filter(|(_, counted)| !counted.iter().any(|it| it.contains(end)));
            lacking.for_each(|(value, _)| self.sets.count(window, value));
        }
        new.iter_mut().for_each(|(_, counted)| cover(counted, first..=last, self.hop));
        changed.extend(new);
        for (value, counted) in changed {
            let expiry = counted.iter().map(|it| *it.end()).max().expect("it has been counted");
            self.counted.insert(&(0, key.clone(), value), &counted, expiry);
        }
    }
}

/// Adds some ends, and joins them with those that they touch.
fn cover(counted: &mut Counted, ends: RangeInclusive<Time>, hop: Time) {
    let (mut first, mut last) = ends.into_inner();
    let (before, after) = (first.saturating_sub(hop), last.saturating_add(hop));
    for other in counted.extract_if(.., |it| *it.start() <= after && before <= *it.end()) {
        (first, last) = (first.min(*other.start()), last.max(*other.end()));
    }
    counted.push(first..=last);
}

/// Lets go of the values whose windows have all given their rows.
struct Expiry {
    arena: Rc<RefCell<BlockStore>>,
    closed_through: Watermark,
}

impl Operator for Expiry {
    fn poll(&mut self, _: &mut OperatorContext) -> Option<Due> {
        None
    }

    fn advance(&mut self, step: &mut OperatorContext) {
        let mut arena = self.arena.borrow_mut();
        arena.expire(self.closed_through.get().saturating_add(1), 0);
        while arena.drop_expired_block() && step.spend(BLOCK_FUEL) {}
    }
}
