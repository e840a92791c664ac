//! How a piece of state is shared out when the stage after a shuffle gets other tasks.

use std::any::Any;
use std::rc::Rc;

use tagline_state::encoding::{partition_hash, spell, take};
use tagline_state::{Data, Key, Time};

use super::{Graph, InputGroup};

/// Gives the hash by which an entry's events are shuffled, from the entry's encoded key.
pub type KeyHasher = Rc<dyn Fn(&[u8]) -> u32>;
/// Adds to a task's own piece of state those of its parents' next few entries whose hashes pass the test. Says
/// whether that was all of them.
type StepMerger = fn(&dyn Any, &[&dyn Any], &dyn Fn(u32) -> bool) -> bool;
/// How much of the waiting events such a step looks at.
pub(crate) const STEP_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub enum Division {
    /// Each entry goes to the task that has its key.
    ByKey(KeyHasher),
    /// Its stored form cannot be merged. This function reads the parents' once those have closed, with commits
    /// between the calls.
    InSteps(Rc<dyn Any>, StepMerger),
    /// The function of another store rebuilds it.
    Derived,
    /// It is soon empty again, and a task waits for that before it closes.
    Transient,
    /// It cannot be shared out. The reason completes a sentence that starts with the state's name.
    Impossible(&'static str),
}

impl Division {
    pub const UNDECLARED: Self = Self::Impossible(
        "belongs to a process that does not say which key each entry is for (call `state.divide_by_key()` \
         or `state.divide_by` where the process is made, and upgrade the job)",
    );

    /// For entries whose keys start with a `Q`, from which `key_of` takes the key of their events.
    pub fn by<Q: Data, K: Key>(key_of: impl Fn(Q) -> K + 'static) -> Self {
        Self::ByKey(Rc::new(move |mut key| {
            let mut text = Vec::new();
            spell(&mut text, &key_of(take(&mut key).expect("a stored key can be read back")));
            partition_hash(&text)
        }))
    }

    /// For a [`TimeQueue`](tagline_state::TimeQueue) whose keys start with a `K`.
    pub fn by_timed_key<K: Key>() -> Self {
        Self::by(|(_, key): (Time, K)| key)
    }
}

impl Graph {
    /// Sets the division of the store that was kept last.
    pub(crate) fn divide_last(&mut self, division: Division) {
        self.stores.last_mut().expect("one was kept").division = division;
    }

    /// Why a stage after a shuffle has to keep its number of tasks, if it has to.
    pub fn why_indivisible(&self, stage: usize) -> Option<String> {
        // A sorter ranks such events by the number of the task that sent them.
        let mut sent = self.shuffles.iter().filter(|it| it.from == stage);
        let is_sorted =
            |group| self.members(group).iter().any(|&it| self.shuffles[it].received.wants_order());
        if sent.any(|it| !it.is_keyed || it.feed == InputGroup::Bulk || is_sorted(it.group)) {
            return Some("it lies between two shuffles, and feeds a window, timers or a merge after the second".into());
        } else if self.rekeyed_stages.contains(&stage) {
            return Some(
                "it uses `already_partitioned`, so its state is not under the shuffle's key".into(),
            );
        }
        self.stores.iter().filter(|it| it.stage == stage).find_map(|it| match it.division {
            Division::Impossible(reason) => Some(format!("its state {:?} {reason}", it.name)),
            _ => None,
        })
    }

    /// Whether what reaches a stage with a key, or else without one, goes on to a sorter. That breaks ties by sender,
    /// so their order would depend on which events share a task. This is no part of the shape, because jobs of
    /// earlier releases keep the tasks that they have. Only the shuffles from number `first` on count as sorters.
    pub(crate) fn feeds_sorter(&self, stage: usize, is_keyed: bool, first: usize) -> bool {
        let sent = self.shuffles.iter().skip(first);
        let sorted = sent.filter(|it| it.from == stage && it.received.needs_order());
        let mut inputs =
            self.shuffles.iter().filter(|it| it.to == stage && it.is_keyed == is_keyed);
        !self.unordered_stages.contains(&stage)
            && inputs.any(|input| sorted.clone().any(|it| it.sent.follows(&input.received)))
    }

    /// Why a stage can have only one task, if that is so.
    pub fn why_narrow(&self, stage: usize) -> Option<&'static str> {
        if !self.narrow_stages.contains(&stage) && self.feeds_sorter(stage, false, 0) {
            return Some(
                "some events only pass through it on their way to timers, and only one task can fix their order among the others",
            );
        } else if !self.narrow_stages.contains(&stage) && self.feeds_sorter(stage, true, 0) {
            return Some(
                "its rows are shuffled to timers, and only one task can fix the order of those that have the same time",
            );
        }
        let sends_serially = self.shuffles.iter().any(|it| it.from == stage && it.is_serial);
        self.narrow_stages.contains(&stage).then_some(match sends_serially {
            true => {
                "a later timer or window follows only some of the streams that reach it (as with \
                     `timers_on`), so all events must keep the log's order"
            }
            false => {
                "it gets events by one key and passes them on to another shuffle, so only one task \
                      can keep each input partition's order"
            }
        })
    }
}
