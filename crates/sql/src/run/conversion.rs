//! Converting the job of an earlier release to the corrected functions, while it runs.
//!
//! A retraction must be computed as its row was. So each operator that retracts rows converts one key at a time: it
//! retracts the key's rows by the former functions, gives them again by the corrected ones, and marks the key. All of
//! that is in one commit, or in steps between which no event comes. Later operators take it as any other change.

use std::collections::BTreeSet;

use tagline_stream::{ClusterFormat, Keys, State, Table};

use super::flow::{Change, Changes};
use crate::plan::Version;
use crate::value::{GroupKey, Row};

/// Which functions compute a change, on its way from one operator to the next shuffle.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Era {
    /// Those that the [`Switch`] says, since it is never retracted or both give the same.
    #[default]
    Current,
    Former,
    Corrected,
    /// It stands for a retraction by the former functions, and an insertion by the corrected ones.
    Converting,
}

/// Says whether the job has gone over to the corrected functions. No earlier release can take it over then.
#[derive(Clone)]
pub(super) enum Switch {
    Off,
    AtUpgradeFinish(ClusterFormat),
    On,
}

impl Switch {
    pub fn era(&self) -> Era {
        match self {
            Self::On => Era::Corrected,
            Self::AtUpgradeFinish(it) if it.has(Version::Third.format()) => Era::Corrected,
            _ => Era::Former,
        }
    }
}

/// Something with the corrected functions, and with the former ones if those differ.
#[derive(Clone)]
pub(super) struct ByEra<T> {
    corrected: T,
    former: Option<(T, Switch)>,
}

impl<T> ByEra<T> {
    pub fn new([former, corrected]: [T; 2], switch: &Switch) -> Self
    where
        T: PartialEq,
    {
        Self { former: (former != corrected).then(|| (former, switch.clone())), corrected }
    }

    pub fn differs(&self) -> bool {
        self.former.is_some()
    }

    #[inline]
    fn is_former(switch: &Switch, era: Era) -> bool {
        Era::Former == if era == Era::Current { switch.era() } else { era }
    }

    #[inline]
    pub fn get(&self, era: Era) -> &T {
        match &self.former {
            Some((former, switch)) if Self::is_former(switch, era) => former,
            _ => &self.corrected,
        }
    }

    #[inline]
    pub fn get_mut(&mut self, era: Era) -> &mut T {
        match &mut self.former {
            Some((former, switch)) if Self::is_former(switch, era) => former,
            _ => &mut self.corrected,
        }
    }
}

impl<T> Change<T> {
    pub fn converting(row: T) -> Self {
        Self { row, weight: 1, era: Era::Converting }
    }

    /// The two changes for which [`Era::Converting`] stands.
    pub fn conversion(former: T, corrected: T) -> [Self; 2] {
        [(former, -1, Era::Former), (corrected, 1, Era::Corrected)].map(|(row, weight, era)| Self {
            row,
            weight,
            era,
        })
    }
}

/// The changes that convert a stored row, whose own values may be corrected too.
pub(super) fn convert_row(former: Row, corrected: Row) -> Changes {
    match former == corrected {
        true => vec![Change::converting(former)],
        false => Change::conversion(former, corrected).into(),
    }
}

/// How far one operator has come, if it has anything to convert.
pub(super) struct Conversion(Option<Progress>);

struct Progress {
    switch: Switch,
    /// The keys whose rows have been given by the corrected functions. They are kept for good, because the new tasks of a
    /// rescale go through all keys again. An upsert needs no mark, since it does no harm to repeat it.
    marks: Option<Table<(GroupKey, ()), ()>>,
    /// It has an entry once this task has no key left to convert.
    end: Table<(), ()>,
    walk: Walk,
    /// The keys that have changed during the walk, which may therefore miss them.
    changed: BTreeSet<GroupKey>,
}

enum Walk {
    NotBegun,
    UnderWay(Keys<GroupKey>),
    Ended,
}

impl Progress {
    fn has_ended(&mut self) -> bool {
        self.end.get(&()).is_some()
    }

    fn is_marked(&mut self, key: &GroupKey) -> bool {
        self.marks.as_mut().is_some_and(|it| it.get(&(key.clone(), ())).is_some())
    }

    fn mark(&mut self, key: &GroupKey) {
        self.marks.iter_mut().for_each(|it| it.insert(&(key.clone(), ()), ()));
    }
}

impl Conversion {
    /// Its state is in annexes of the store `host`, which are numbered as they are made. So make it last.
    pub fn new(
        state: &mut State<GroupKey>,
        host: &str,
        switch: Option<Switch>,
        gives_upserts: bool,
    ) -> Self {
        Self(switch.map(|switch| Progress {
            switch,
            marks: (!gives_upserts).then(|| state.annexed_table(host)),
            end: state.annexed_task_table(host),
            walk: Walk::NotBegun,
            changed: BTreeSet::new(),
        }))
    }

    /// The era of a key that is about to change. One that has no rows needs no conversion.
    #[inline]
    pub fn era(&mut self, key: &GroupKey, has_rows: impl FnOnce() -> bool) -> Era {
        let Some(progress) = &mut self.0 else { return Era::Current };
        if progress.is_marked(key) {
            return Era::Corrected;
        } else if progress.switch.era() == Era::Former && !progress.has_ended() {
            return Era::Former;
        } else if !has_rows() {
            progress.mark(key);
            return Era::Corrected;
        } else if let Walk::UnderWay(_) = progress.walk {
            progress.changed.insert(key.clone());
        }
        if progress.marks.is_some() { Era::Former } else { Era::Corrected }
    }

    /// Call this after a key has changed, so that it leaves no mark behind.
    #[inline]
    pub fn forget_unless(&mut self, key: &GroupKey, has_rows: impl FnOnce() -> bool) {
        if let Some(Progress { marks: Some(marks), .. }) = &mut self.0
            && !has_rows()
        {
            marks.remove(&(key.clone(), ()));
        }
    }

    pub fn is_under_way(&mut self) -> bool {
        self.0.as_mut().is_some_and(|it| it.switch.era() == Era::Corrected && !it.has_ended())
    }

    /// Takes one step through the operator's `keys`. The caller must convert the key that this gives, if any, and then call
    /// [`Self::forget_unless`].
    pub fn step(&mut self, keys: impl FnOnce() -> Keys<GroupKey>) -> Option<GroupKey> {
        let progress = self.0.as_mut()?;
        let key = match &mut progress.walk {
            Walk::NotBegun => {
                progress.walk = Walk::UnderWay(keys());
                None
            }
            Walk::UnderWay(keys) => keys.next().or_else(|| {
                progress.walk = Walk::Ended;
                None
            }),
            Walk::Ended => progress.changed.pop_first().or_else(|| {
                progress.end.insert(&(), ());
                None
            }),
        };
        key.filter(|key| !progress.is_marked(key)).inspect(|key| progress.mark(key))
    }
}
