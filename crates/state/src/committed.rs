//! Reading a running task's table as of its last saved commit.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Poll;

use crate::BlockStore;
use crate::encoding::{Data, put};
use crate::slots::Slots;
use crate::undo::UndoLog;

/// A [`Table`](crate::Table) for a reader that knows neither of its types.
pub trait CommittedTable {
    /// Starts or stops keeping what changes replace. Changes from before the start cannot be seen through, so
    /// reads must wait until those are saved.
    fn keep_undo_log(&self, is_kept: bool);

    /// Notes that every commit that starts before this place is saved.
    fn note_saved(&self, place: u64);

    /// The encoded value of an encoded key. It is pending while the key's block is being fetched.
    fn get(&self, key: &[u8]) -> Poll<Option<Vec<u8>>>;
}

pub(crate) struct Committed<V> {
    pub slots: Rc<RefCell<Slots<V>>>,
    pub overflow: Rc<RefCell<BlockStore>>,
}

impl<V: Data> CommittedTable for Committed<V> {
    fn keep_undo_log(&self, is_kept: bool) {
        self.slots.borrow_mut().undo = is_kept.then(|| Box::new(UndoLog::new()));
    }

    fn note_saved(&self, place: u64) {
        self.slots.borrow_mut().undo.iter_mut().for_each(|undo| undo.forget_before(place));
    }

    fn get(&self, key: &[u8]) -> Poll<Option<Vec<u8>>> {
        let (slots, mut overflow) = (self.slots.borrow(), self.overflow.borrow_mut());
        let encode = |value: &V| {
            let mut bytes = Vec::new();
            put(&mut bytes, value);
            bytes
        };
        if let Some(old) = slots.undo.as_ref().expect("it is kept").committed(key) {
            return Poll::Ready(old.map(Vec::from));
        } else if let Some(slot) = slots.find(key) {
            return Poll::Ready(Some(encode(slots.value(slot))));
        } else if overflow.is_empty() {
            return Poll::Ready(None);
        } else if !overflow.prefetch(key) {
            // No event has to wait for this block.
            overflow.take_missed();
            return Poll::Pending;
        }
        let codec = overflow.codec.clone();
        Poll::Ready(overflow.get(key).map(|it| encode(&codec.recall(it.form, it.value))))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::encoding::recall;
    use crate::{Budget, Changelog, Evict, Memory, Sizes, Table, UnnamedFile};

    #[test]
    fn a_read_gives_the_last_saved_value_through_changes_removals_and_evictions() {
        for seed in 0..20 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (mut table, overflow) = (Table::<u8, u64>::new(), Rc::default());
            let mut evict = table.overflow_to(Rc::clone(&overflow));
            let mut changelog = Changelog::new(vec![table.store(), overflow], Vec::new());
            let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
            let sizes = Sizes { decoded_bytes: 64, ..Sizes::USUAL };
            changelog.attach(&Memory::new(Budget::new(usize::MAX), cache, sizes, seed));
            changelog.resume();
            let reader = table.committed();
            reader.keep_undo_log(true);
            let (mut present, mut saved) = (BTreeMap::new(), BTreeMap::new());
            let (mut unsaved, mut end) = (VecDeque::new(), 0);
            for step in 0..3_000 {
                let key = rng.random_range(0..40);
                match rng.random_range(0..12) {
                    0..3 => table.insert(&key, *present.entry(key).insert_entry(step).get()),
                    3..5 => {
                        *table.entry(&key) += 1;
                        *present.entry(key).or_default() += 1;
                    }
                    5 => assert_eq!(table.remove(&key), present.remove(&key)),
                    6..8 => while evict(Evict::Surplus) {},
                    8 => {
                        let mut commit = Vec::new();
                        changelog.write_commit(end, &mut commit, |_| None);
                        end += commit.len() as u64;
                        unsaved.push_back((end, present.clone()));
                    }
                    _ => {
                        if let Some((end, state)) = unsaved.pop_front_if(|_| rng.random_bool(0.4)) {
                            reader.note_saved(end);
                            saved = state;
                        }
                    }
                }
                for key in 0..40 {
                    let found = reader.get(&[key]).map(|it| it.map(|it| recall::<u64>(&it)));
                    assert_eq!(found, Poll::Ready(saved.get(&key).copied()), "seed {seed}");
                }
            }
        }
    }
}
