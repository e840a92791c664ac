//! How a type is stored, found by having it deserialize itself from a probe.
//!
//! The stored form does not describe itself, so a changed type would read old bytes as something
//! else. The [`Shape`] that is found here is what releases are compared by.
//!
//! One pass takes one variant of each enum, and ends early where a type refuses a made-up value or
//! contains itself. So each choice is made differently at each visit, until all have been tried.

use std::collections::{BTreeMap, BTreeSet};

use super::probe::Probe;
use crate::Data;
use crate::schema::{Container, Leaf, Shape};

/// Passes that are made anyway if one ended early, so that what lies behind gets its chance. Each text that
/// is refused adds as many.
const RETRIES: usize = 32;
const MAX_PASSES: usize = 10_000;

pub(crate) fn anatomy<T: Data>() -> Shape {
    explore::<T>(Notes::default(), drop).shape_at("")
}

/// Values of the type, among which are each variant, and both empty and filled values of each part.
pub(super) fn samples<T: Data>() -> Vec<T> {
    let mut samples = Vec::new();
    for is_blank in [false, true] {
        explore(Notes { is_blank, ..Notes::default() }, |sample| samples.push(sample));
    }
    samples
}

/// What the field at `path` is encoded as, in a value that was deserialized without it.
pub(super) fn default_at<T: Data>(path: &str) -> Option<Vec<u8>> {
    let mut values = Vec::new();
    let notes = Notes { left_out: Some(path.into()), ..Notes::default() };
    explore::<T>(notes, |sample| values.extend(postcard::to_stdvec(&sample)));
    let shape = anatomy::<T>();
    values.iter().find_map(|value| shape.find(path, value)).map(Vec::from)
}

fn explore<T: Data>(mut notes: Notes, mut found: impl FnMut(T)) -> Notes {
    let mut least = 1;
    for passes in 1..=MAX_PASSES {
        match T::deserialize(Probe::new(&mut notes)) {
            Ok(sample) => found(sample),
            Err(_) => {
                if let Some(path) = notes.last_text.take() {
                    *notes.refused_texts.entry(path).or_default() += 1;
                }
                least = RETRIES * (1 + notes.refused_texts.len());
            }
        }
        if passes >= least && notes.choices.values().all(|(visits, ways)| visits >= ways) {
            break;
        }
    }
    notes
}

#[derive(Default)]
pub(super) struct Notes {
    /// What there is at each path into the type, such as `.total`. Its parts have paths of their own.
    pub shapes: BTreeMap<String, Shape>,
    /// The structs and tuples that took fewer parts than they listed.
    pub irregular: BTreeSet<String>,
    /// Whether leaves are made up as zero or empty, instead of as one.
    pub is_blank: bool,
    /// The path of a field that is never supplied.
    pub left_out: Option<String>,
    /// How many of the made-up texts have been refused at each path.
    pub refused_texts: BTreeMap<String, usize>,
    /// The path of the last thing that was made up, if that was a text. It is blamed for a failure.
    pub last_text: Option<String>,
    /// For each path that has a choice, how often it was visited and how many ways there are.
    pub choices: BTreeMap<String, (usize, usize)>,
}

impl Notes {
    fn shape_at(&self, path: &str) -> Shape {
        let mut shape = self.shapes.get(path).cloned().unwrap_or(Shape::Unknown);
        if let Shape::Parts(container, parts) = &mut shape {
            for (step, part) in &mut *parts {
                *part = match self.shape_at(&format!("{path}{step}")) {
                    // An enum lists its aliases too, so its last numbers are never used.
                    Shape::Unknown if *container == Container::Enum => Shape::Leaf(Leaf::Nothing),
                    part => part,
                };
            }
            if self.irregular.contains(path) {
                parts.retain(|(_, part)| *part != Shape::Unknown);
                parts.push((".(an alias or a spare part)".into(), Shape::Irregular));
            }
        }
        shape
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::Either;

    #[derive(Serialize, Deserialize)]
    enum Tree {
        Fork(Vec<Tree>),
        Leaf { picky: std::ffi::CString, weights: BTreeMap<char, Option<i8>> },
    }

    #[derive(Serialize, Deserialize)]
    struct Picky<T> {
        first: Never,
        second: T,
    }

    #[derive(Serialize, Deserialize)]
    enum Never {}

    #[test]
    fn every_leaf_is_found_behind_variants_and_types_that_contain_themselves() {
        let found = explore::<(Tree, Either<u8, Either<String, u16>>)>(Notes::default(), drop);
        assert_eq!(found.shape_at(".0::Fork[]"), Shape::Outer(2));
        assert_eq!(found.shape_at(".0::Leaf").to_string(), "{picky, weights}");
        assert_eq!(found.shape_at(".0::Leaf.weights[value]?").to_string(), "i8");
        assert_eq!(found.shape_at(".1::Right::Right").to_string(), "u16");
    }

    #[test]
    fn a_field_that_refuses_the_probe_hides_none_of_the_others() {
        let found = explore::<Picky<u32>>(Notes::default(), drop);
        assert_eq!(found.shape_at(".second").to_string(), "u32");
    }
}
