//! Making up values that a stored type will take.
//!
//! A tuple is read in order, so the [probe](super::probe) sees what follows a date only if it can
//! come up with a date. The guesses are fixed, so every build finds the same.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind, set_hook, take_hook};
use std::sync::{LazyLock, Once};

use super::probe::Probe;
use super::unreached_parts::Findings;
use crate::encoding::Data;

/// How many of the last made-up values may be to blame for a refusal.
const SUSPECTS: usize = 8;
/// How many guesses, each inside the variant that the one before chose, may have to change together.
const MAX_DEPTH: usize = 3;

/// None is large, since a type may take it for a capacity.
pub(crate) const NUMBERS: [i64; 9] = [1, 0, 2, 3, 10, 100, 200, 2000, 10_000];
pub(crate) const BYTE_LENGTHS: [usize; 9] = [16, 0, 1, 4, 8, 12, 20, 32, 64];

/// Common formats, and then digits and letters of many lengths.
pub(crate) static TEXTS: LazyLock<Vec<&'static str>> = LazyLock::new(|| {
    const FORMATS: &str = "2001-01-01 01:01:01 01:01 2001-01 2001-01-01T01:01:01Z 2001-01-01T01:01:01 \
        2001-01-01T01:01:01+00:00[UTC] UTC PT1S 1s 1.1 1.1.1 1.1.1.1 1.1.1.1:1 1.1.1.0/24 a:1 1/1 1-1 \
        a.example a@a.example https://a.example/ /a USD en-US 01010101-0101-4101-8101-010101010101";
    let runs = ["1", "a", "A"].map(|it| &*it.repeat(64).leak());
    let runs = (1..=64).flat_map(|length| runs.map(|it| &it[..length]));
    ["1", ""].into_iter().chain(FORMATS.split(' ')).chain(runs).collect()
});

pub(crate) fn bytes(length: usize) -> &'static [u8] {
    &[1; 64][..length]
}

/// Runs a type's code on made-up values. They may break its own rules, so it is no fault to panic,
/// and nothing is printed if it does.
pub(crate) fn quietly<T>(run: impl FnOnce() -> T) -> Option<T> {
    thread_local!(static IS_QUIET: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = take_hook();
        set_hook(Box::new(move |panic| {
            if !IS_QUIET.get() {
                report(panic);
            }
        }));
    });
    IS_QUIET.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(run));
    IS_QUIET.set(false);
    outcome.ok()
}

/// What the passes over one type have learned.
#[derive(Default)]
pub(crate) struct Notes {
    pub findings: Findings,
    /// The paths of the parts that were probed.
    pub reached: BTreeSet<String>,
    /// Whether leaves are made up as zero or empty at first, instead of as one.
    pub is_blank: bool,
    /// For each path that has a choice, how often it was visited and how many ways there are.
    pub choices: BTreeMap<String, (usize, usize)>,
    /// The guess to make at each path, if it is not the first.
    pub guesses: BTreeMap<String, usize>,
    /// The paths after which a pass has ended, whatever was guessed.
    pub dead_ends: BTreeSet<String>,
    /// The paths whose values may decide what is read after them, each with how many values to try.
    pub switches: Vec<(String, usize)>,
    /// The switch that is being tried, and the number of its value.
    pub forced: Option<(String, usize)>,
    /// The path of a field that is never supplied.
    pub left_out: Option<String>,
    pub pass: Pass,
}

#[derive(Clone, Default)]
pub(crate) struct Pass {
    /// Each choice that it made and each guess, with how many there are to take from.
    pub chosen: Vec<(String, usize)>,
    pub guessed: Vec<(String, usize)>,
    /// How many parts took what they were given.
    pub finished: usize,
    pub last_path: String,
}

impl Notes {
    fn attempt<T: Data>(&mut self) -> Option<T> {
        self.pass = Pass::default();
        quietly(|| T::deserialize(Probe::new(self)).ok()).flatten()
    }

    /// Makes one pass, changing guesses for as long as that takes it further.
    pub fn pass_with_guesses<T: Data>(&mut self) -> Option<T> {
        let mut sample = self.attempt();
        while sample.is_none()
            && self.forced.is_none()
            && !self.dead_ends.contains(&self.pass.last_path)
        {
            let stuck = self.pass.clone();
            // Changing several guesses takes many attempts, so that comes last.
            let mut depths = [1, MAX_DEPTH].into_iter();
            match depths.find_map(|it| self.get_further(stuck.finished, &[], &stuck.guessed, it)) {
                Some(further) => sample = further,
                None => {
                    self.dead_ends.insert(stuck.last_path.clone());
                    self.pass = stuck;
                }
            }
        }
        sample
    }

    /// Changes one of the `guessed` that is not among the `tried`, so that a pass finishes more parts, and
    /// gives what that pass made. Another variant brings guesses of its own, so up to `depth` may change.
    fn get_further<T: Data>(
        &mut self,
        finished: usize,
        tried: &[(String, usize)],
        guessed: &[(String, usize)],
        depth: usize,
    ) -> Option<Option<T>> {
        for (path, count) in guessed.iter().rev().filter(|it| !tried.contains(it)).take(SUSPECTS) {
            let before = self.guesses.get(path).copied().unwrap_or(0);
            for guess in 0..*count {
                self.guesses.insert(path.clone(), guess);
                let sample = self.attempt();
                if sample.is_some() || self.pass.finished > finished {
                    return Some(sample);
                }
                // Other made-up values only lead to the same parts, so only new variants are followed.
                let prefix = format!("{path}::");
                let mut inner = std::mem::take(&mut self.pass.guessed);
                inner.retain(|it| depth > 1 && it.0.starts_with(&prefix));
                if let Some(made) = self.get_further(finished, guessed, &inner, depth - 1) {
                    return Some(made);
                }
            }
            self.guesses.insert(path.clone(), before);
        }
        None
    }
}
