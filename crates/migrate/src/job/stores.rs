//! Which of a task's stores has which number in its changelog, before and after.

use anyhow::{Context, Result, ensure};
use tagline_dataflow::graph::Graph;
use tagline_state::schema::facts::{Facts, escaped, states, values_of};
use tagline_state::schema::shape::{Leaf, Shape};

use super::KEEP_THE_CODE;
use super::expiring::ExpiringStore;
use super::widening::Widening;
use crate::old_format::OldFormat;

/// What becomes of one of the old stores.
pub enum Target {
    Cursors,
    Slots {
        number: usize,
        values: Widening,
    },
    Expiring {
        number: usize,
        values: Widening,
        store: ExpiringStore,
    },
    /// The watermarks of a shuffle that needs none any more.
    Nothing,
}

pub struct Stores {
    /// By their old numbers.
    pub targets: Vec<Target>,
    /// The new number of the table of records that were left in the log, to be read later.
    pub backlogs: usize,
}

impl Stores {
    /// `lanes` has the stage of each of the task's lanes.
    pub fn of(
        format: OldFormat,
        facts: [&Facts; 2],
        graph: &Graph,
        lanes: &[usize],
    ) -> Result<Self> {
        let unchanged =
            |number| Target::Slots { number, values: Widening::Same(Shape::Leaf(Leaf::Nothing)) };
        let [old_timed, timed] = facts.map(|facts| {
            let is_timed = |&at: &usize| {
                lanes.contains(&graph.shuffles[at].to)
                    && facts[&format!("shuffle {at}")].contains("with watermarks")
            };
            Vec::from_iter((0..graph.shuffles.len()).filter(is_timed))
        });
        let mut targets = vec![Target::Cursors];
        targets.extend(old_timed.iter().map(|shuffle| {
            timed.binary_search(shuffle).map_or(Target::Nothing, |at| unchanged(1 + at))
        }));

        let mut next = 1 + timed.len();
        for &stage in lanes {
            let mut unmatched = Vec::new();
            for store in graph.stores.iter().filter(|it| it.stage == stage) {
                unmatched.push((escaped(&store.name), next));
                next += store.parts().count();
            }
            for state in states(facts[0]).iter().filter(|it| it.stage == stage) {
                let (name, kind) = (state.name, state.kind);
                let changed = || format!("its state \"{name}\" has changed; {KEEP_THE_CODE}");
                let at = unmatched.iter().position(|it| it.0 == name).with_context(changed)?;
                let keys = Widening::of_subject(facts, graph, &format!("state \"{name}\" key"))?;
                let has_kind = states(facts[1]).iter().any(|it| (it.name, it.kind) == (name, kind));
                ensure!(keys.is_same() && has_kind, changed());

                let (_, number) = unmatched.remove(at);
                let values = || Widening::of_subject(facts, graph, &values_of(name));
                let store = ExpiringStore::default();
                if kind == "expiring" {
                    targets.push(Target::Expiring { number, values: values()?, store });
                    continue;
                }
                targets.push(Target::Slots { number, values: values()? });
                if format == OldFormat::V15 && matches!(kind, "a table" | "queues") {
                    targets.push(Target::Expiring { number: number + 1, values: values()?, store });
                }
            }
        }
        targets.extend((format == OldFormat::V15).then(|| unchanged(next)));
        Ok(Self { targets, backlogs: next })
    }
}
