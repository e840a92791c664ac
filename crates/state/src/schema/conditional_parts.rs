//! The parts of stored types that are read only after certain values.
//!
//! A derived `Deserialize` reads the same parts whatever their values are. A hand-written one may read
//! a kind first, and choose what follows by that. So each of its parts that others follow is a possible
//! *switch*, and the type is [probed](super::probe) again with each of many values there.

use std::any::type_name;
use std::collections::BTreeMap;

use super::probe::explore;
use super::sample_values::Notes;
use crate::encoding::Data;

/// An integer is tried with every value below this.
pub(crate) const INTEGERS: usize = 256;
/// A kind comes early, and a long array would otherwise take seconds to probe.
const SWITCHES_PER_VISITOR: usize = 4;

/// Whether this visitor is neither derived nor one of serde's own.
pub(crate) fn is_hand_written<V>() -> bool {
    let name = type_name::<V>();
    !(name.contains("::__Visitor")
        || name.starts_with("serde::")
        || name.starts_with("serde_core::"))
}

impl Notes {
    /// Whether to note which parts are reached. Of the thousands of passes with a forced value, only the anatomy is used.
    pub(crate) fn keeps_reach(&self) -> bool {
        self.forced.is_none()
    }

    /// Whether the option, the list or the map at `path` holds the forced switch. A pass that left it empty would not meet that.
    pub(crate) fn holds_forced_switch(&self, path: &str) -> bool {
        let inner = self.forced.as_ref().and_then(|it| it.0.strip_prefix(path));
        inner.is_some_and(|it| it.starts_with(['?', '[']))
    }

    /// The variant of the enum at `path` that holds the forced switch. A pass through any other would not meet it.
    pub(crate) fn variant_with_forced_switch(
        &self,
        path: &str,
        variants: &[&str],
    ) -> Option<usize> {
        let inner = self.forced.as_ref()?.0.strip_prefix(path)?.strip_prefix("::")?;
        let holds = |name: &&str| {
            inner.strip_prefix(name).is_some_and(|rest| rest.starts_with(['.', '?', '[', ':']))
        };
        variants.iter().position(holds)
    }

    pub(crate) fn add_switches(&mut self, paths: impl Iterator<Item = String>) {
        for path in paths.take(SWITCHES_PER_VISITOR) {
            if self.switches.iter().all(|it| it.0 != path) {
                self.switches.push((path, 0));
            }
        }
    }

    /// Notes that there are `count` values to try at this path, and gives the one that is being tried.
    pub(crate) fn switch(&mut self, path: &str, count: usize) -> Option<usize> {
        let (_, most) = self.switches.iter_mut().find(|it| it.0 == path)?;
        *most = count.max(*most);
        self.forced.as_ref().filter(|it| it.0 == path).map(|it| it.1 % count)
    }
}

/// Adds to the anatomy whatever is different for some values of a switch.
pub(crate) fn add_conditional_parts<T: Data>(usual: &mut Notes) {
    let mut found = BTreeMap::<_, Vec<usize>>::new();
    for (switch, count) in &usual.switches {
        for value in 0..*count {
            let (forced, guesses) = (Some((switch.clone(), value)), usual.guesses.clone());
            let notes = explore::<T>(Notes { forced, guesses, ..Notes::default() }, drop);
            for (path, fact) in notes.findings.anatomy {
                let is_hidden = usual.findings.hidden.keys().any(|it| path.starts_with(it));
                if !is_hidden && usual.findings.anatomy.get(&path) != Some(&fact) {
                    found.entry((path, switch, fact)).or_default().push(value);
                }
            }
        }
    }
    for ((path, switch, fact), values) in found {
        let mut condition = format!("{path}, if {switch} has value number {}", values[0]);
        if values.len() > 1 {
            condition += &format!(" or one of {} others", values.len() - 1);
        }
        usual.findings.anatomy.insert(condition + ",", fact);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde::{Deserialize, Deserializer, Serialize};

    use crate::Packed;
    use crate::schema::probe::findings;

    thread_local!(static READS: Cell<usize> = const { Cell::new(0) });

    #[derive(Serialize)]
    struct Counted(u8);

    impl<'de> Deserialize<'de> for Counted {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            READS.set(READS.get() + 1);
            u8::deserialize(deserializer).map(Self)
        }
    }

    #[derive(Serialize, Deserialize)]
    enum Entry {
        Key(Packed),
        KeyCount(Counted),
    }

    #[test]
    fn the_values_of_a_switch_are_tried_only_in_its_own_variant() {
        let conditional = |prefix: &str, anatomy: crate::schema::probe::Schema| {
            let parts = anatomy.into_keys().filter(|it| it.contains(", if "));
            Vec::from_iter(parts.map(|it| it.replace(prefix, "")))
        };
        let found = conditional("::Key", findings::<Entry>().anatomy);
        assert!(READS.get() < 10, "the other variant was read {} times", READS.get());
        assert!(!found.is_empty());
        assert_eq!(found, conditional("::Key", findings::<Packed>().anatomy));
    }
}
