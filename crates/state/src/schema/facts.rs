//! Reading a release's states and types out of the facts of its shape.
//!
//! Those facts are all that is left of a release whose code the present program does not have.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::shape::{Container, Leaf, Shape};
use super::stored_type::StoredType;
use crate::encoding::Data;
use crate::packed::Packed;

/// Each subject, and what is so of it.
pub type Facts = BTreeMap<String, String>;

/// What joins the facts of states that share a name.
const AND: &str = ", and ";

static PACKED: LazyLock<Facts> = LazyLock::new(anatomy::<Packed>);

/// One of the states that a release declares.
#[derive(Clone, Copy, PartialEq)]
pub struct DeclaredState<'a> {
    /// Escaped as it is between the quotes of its subject.
    pub name: &'a str,
    /// Such as "a table".
    pub kind: &'a str,
    pub stage: usize,
    number: usize,
}

/// A release's states, by stage and then in the order in which the job declares them.
pub fn states(shape: &Facts) -> Vec<DeclaredState<'_>> {
    let mut states = Vec::new();
    for (subject, facts) in shape {
        states.extend(facts.split(AND).filter_map(|fact| {
            let name = subject.strip_prefix("state \"")?.strip_suffix('"')?;
            let (kind, place) = fact.split_once(", number ")?;
            let (number, stage) = place.split_once(" in stage ")?;
            Some(DeclaredState {
                name,
                kind,
                stage: stage.parse().ok()?,
                number: number.parse().ok()?,
            })
        }));
    }
    states.sort_by_key(|state| (state.stage, state.number));
    states
}

/// The names of a stage's states, with any quotes and control characters escaped.
pub fn state_names(shape: &Facts, stage: usize) -> Vec<String> {
    states(shape).iter().filter(|state| state.stage == stage).map(|it| it.name.into()).collect()
}

/// A name as a [`DeclaredState`] has it.
pub fn escaped(name: &str) -> String {
    let quoted = format!("{name:?}");
    quoted[1..quoted.len() - 1].into()
}

pub fn values_of(escaped_name: &str) -> String {
    format!("state \"{escaped_name}\" value")
}

/// What is left of a path after `prefix`, if that ends between two of its steps.
pub fn below<'a>(path: &'a str, prefix: &str) -> Option<&'a str> {
    path.strip_prefix(prefix).filter(|it| it.is_empty() || it.starts_with(['.', '[', '?', ':']))
}

/// The facts at and below `path`, with their paths counted from there.
fn within(facts: &Facts, path: &str) -> Facts {
    let condition = format!(", if {path}");
    let shorten = |(subject, fact): (&String, &String)| {
        Some((below(subject, path)?.replace(&condition, ", if "), fact.clone()))
    };
    facts.iter().filter_map(shorten).collect()
}

fn anatomy<T: Data>() -> Facts {
    (StoredType::of::<T>().findings)().anatomy
}

impl Shape {
    pub fn of_type<T: Data>() -> Self {
        Self::from_facts(anatomy::<T>())
    }

    /// The shape of a type that a release has under this subject.
    pub fn of_subject(shape: &Facts, subject: &str) -> Self {
        Self::from_facts(within(shape, subject))
    }

    fn from_facts(facts: Facts) -> Self {
        Self::understand(&facts).unwrap_or(Self::Opaque(facts))
    }

    /// Gives none unless every one of the facts is accounted for.
    fn understand(facts: &Facts) -> Option<Self> {
        let fact = facts.get("").filter(|fact| !fact.contains(AND))?;
        if *facts == *PACKED {
            return Some(Self::Leaf(Leaf::Packed));
        } else if let Some(leaf) = Leaf::named(fact) {
            return (facts.len() == 1).then_some(Self::Leaf(leaf));
        }
        let (container, steps) = container(fact)?;
        let (mut parts, mut accounted_for) = (Vec::new(), 1);
        for step in steps {
            let inner = within(facts, &step);
            accounted_for += inner.len();
            parts.push(match (inner.is_empty(), container) {
                (false, _) => (step, Self::from_facts(inner)),
                (true, Container::Enum) => (step, Self::Leaf(Leaf::Nothing)),
                (true, _) => return None,
            });
        }
        (accounted_for == facts.len()).then_some(Self::Parts(container, parts))
    }
}

/// The container that a fact of an anatomy describes, and the steps to its parts.
fn container(fact: &str) -> Option<(Container, Vec<String>)> {
    Some(if let Some(length) = fact.strip_prefix("a tuple of ") {
        (Container::Tuple, (0..length.parse::<usize>().ok()?).map(|at| format!(".{at}")).collect())
    } else if let Some(variants) = fact.strip_prefix("one of ") {
        (Container::Enum, variants.split(" | ").map(|name| format!("::{name}")).collect())
    } else if let Some(fields) = fact.strip_prefix('{') {
        let fields = fields.strip_suffix('}')?.split_terminator(", ");
        (Container::Struct, fields.map(|name| format!(".{name}")).collect())
    } else {
        match fact {
            "optional" => (Container::Optional, vec!["?".into()]),
            "a list" => (Container::List, vec!["[]".into()]),
            "a map" => (Container::Map, vec!["[key]".into(), "[value]".into()]),
            _ => return None,
        }
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::encoding::put;

    type Mixed = (
        (u8, i8, u16, i32, u64, i128, f32, f64, (bool, char, ())),
        Vec<Option<String>>,
        BTreeMap<u32, Result<[u8; 3], (i64, Vec<u8>)>>,
    );

    static MIXED: LazyLock<Shape> = LazyLock::new(Shape::of_type::<(Mixed, Packed)>);

    proptest! {
        #[test]
        fn a_shape_finds_the_end_of_any_value(value: Mixed, id in "[0-9a-f]{1,70}|.{1,100}", rest: Vec<u8>) {
            let mut bytes = Vec::new();
            put(&mut bytes, &(value, Packed::new(&id).unwrap()));
            let all = [&bytes[..], &rest].concat();
            prop_assert_eq!(MIXED.take(&mut &all[..]), Ok(&bytes[..]));
            prop_assert!(MIXED.take(&mut &bytes[..rest.len() % bytes.len()]).is_err());
        }
    }
}
