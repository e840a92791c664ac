//! Finding one table's stores in its tasks' changelogs, from the catalog alone.
//!
//! This arrives at the numbers that [`Binding::stores`](crate::plan::binding::Binding::stores) and a task give them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use tagline_metadata::{Job, Release};
use tagline_state::encoding::DecodeError;
use tagline_state::schema::codec::Translator;
use tagline_state::schema::facts::values_of;
use tagline_state::schema::shape::Shape;
use tagline_state::{Changelog, SharedStore, UntypedTable, dropped_store};

use super::SchemaHistory;
use super::succession::first_history;
use crate::plan::PlannedJob;
use crate::plan::binding::SHUFFLE_STORES;
use crate::plan::history::Place;

/// The stores of a task that follow its states, but for those of sorters and of forwarding.
const LATER_STORES: usize = 5;
const SORTER_STORES: usize = 2;

pub(crate) struct TablePlaces {
    /// The table's escaped name.
    name: String,
    history: SchemaHistory,
    translator: Rc<Translator>,
}

impl TablePlaces {
    pub fn new(job: &Job, name: &str, values: Shape) -> Result<Self, DecodeError> {
        let history = SchemaHistory::of(job)?.unwrap_or_else(|| first_history(&job.plan.release));
        let changes = history.changes.get(&values_of(name)).map_or(&[][..], |it| it);
        let translator = Rc::new(Translator::untyped(values, changes));
        Ok(Self { name: name.into(), history, translator })
    }

    /// A changelog for the task with this index that replays only the table, of which each lane has one,
    /// and the store of its `forwarding`.
    pub fn of_task(
        &self,
        planned: &PlannedJob,
        index: u32,
        forwarding: SharedStore,
    ) -> (Changelog, Vec<UntypedTable>) {
        let (stages, number) = planned.locate(index);
        let first_lanes = || planned.layout.stages[0].partitions_of(number).len();
        let lanes = stages.clone().flat_map(|it| vec![it; if it == 0 { first_lanes() } else { 1 }]);
        let (lanes, mut tables) = (Vec::from_iter(lanes), Vec::new());
        let mut fill = |place: &Place, stage: usize| {
            if place.stage != stage {
                return Vec::new();
            } else if place.name.as_ref() != Some(&self.name) {
                return skipped(place.stores);
            }
            let table = UntypedTable::new(&self.translator);
            let stores = table.stores()[..place.stores].to_vec();
            tables.push(table);
            stores
        };
        let (first_places, added_places) = self.history.places.split_at(self.history.first_places);
        let (mut first, mut added) = (skipped(1 + watermark_mergers(planned, &stages)), Vec::new());
        for &stage in &lanes {
            first.extend(first_places.iter().flat_map(|place| fill(place, stage)));
        }
        // A job may have begun to forward since this catalog.
        let forwards = planned.job.plan.release.shape.contains_key(Release::FORWARDING);
        if stages == (0..1) || stages.start == 0 && forwards {
            first.extend(skipped(LATER_STORES + SORTER_STORES * sorters(planned, &stages)));
            first.push(forwarding);
        }
        for place in added_places.iter().filter(|place| stages.contains(&place.stage)) {
            added.extend(skipped(place.shuffle.map_or(0, |_| SHUFFLE_STORES)));
            added.extend(lanes.iter().flat_map(|&stage| fill(place, stage)));
        }
        (Changelog::new(first, added).ignoring_other_stores(), tables)
    }
}

fn skipped(stores: usize) -> Vec<SharedStore> {
    (0..stores).map(|_| dropped_store()).collect()
}

/// How many of the job's first shuffles bring watermarks to these stages. Each has a store, after that of
/// the task's input positions.
fn watermark_mergers(planned: &PlannedJob, stages: &Range<usize>) -> usize {
    let shuffles = planned.layout.outline.shuffles.iter().enumerate();
    let received = shuffles.filter(|(_, (_, to))| stages.contains(to));
    let shape = &planned.job.plan.release.shape;
    let facts = received.filter_map(|(number, _)| shape.get(&format!("shuffle {number}")));
    facts.filter(|fact| fact.contains("with watermarks")).count()
}

/// How many groups of the job's first shuffles are sorted in these stages: those that need order, unless
/// all their events come one way from one sender.
fn sorters(planned: &PlannedJob, stages: &Range<usize>) -> usize {
    let mut groups = BTreeMap::<usize, (bool, BTreeSet<_>)>::new();
    let shuffles = planned.layout.outline.shuffles.iter().enumerate();
    for (number, &(from, _)) in shuffles.filter(|(_, (_, to))| stages.contains(to)) {
        let fact = planned.job.plan.release.shape.get(&format!("shuffle {number}"));
        let clause = |start: &str| fact?.split(", ").find_map(|it| it.strip_prefix(start));
        let group = clause("together with shuffle ").and_then(|it| it.parse().ok());
        let (needs_order, ways) = groups.entry(group.unwrap_or(number)).or_default();
        *needs_order |= clause("in their order").is_some();
        ways.insert((from, clause("read ")));
        // Those from which it is kept apart come another way.
        ways.extend(clause("apart from ").map(|_| (from, None)));
    }
    let ordered = groups.into_values().filter(|&(needs_order, _)| needs_order);
    ordered
        .filter(|(_, ways)| ways.iter().map(|it| planned.senders(it.0)).sum::<usize>() > 1)
        .count()
}
