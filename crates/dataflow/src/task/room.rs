//! What a task does about room in the log: it passes notices of a shortage on, and reports how far its state reaches.

use tagline_metadata::{Need, Reach};
use tagline_state::{Changelog, Grace, Store, Time};

use super::operator_chain::OperatorChain;
use crate::api::Shortage;
use crate::graph::OperatorContext;

/// Tells the operators of the first stage, whose lanes must be settled. Says whether any gave up state.
pub(super) fn announce(need: Need, lanes: &[OperatorChain], step: &mut OperatorContext) -> bool {
    let mut has_shed = false;
    for (index, lane) in lanes.iter().enumerate().take_while(|(_, lane)| lane.stage == 0) {
        let mut shortage = Shortage::new(need, lane.age);
        lane.enter(index, step);
        lane.graph.operators.iter().for_each(|(_, it)| it.borrow_mut().shed(step, &mut shortage));
        has_shed |= shortage.has_shed;
    }
    has_shed
}

/// The figures of some of a task's stores.
#[derive(Default)]
struct Holding {
    least_age: Time,
    held: Option<Time>,
    oldest: Time,
    bytes: u64,
    archived_bytes: u64,
    oldest_archived: Time,
    /// What they hold beyond their grace, in their indexes and archives. The other figures leave that out, but for `bytes`.
    spare_indexed_bytes: u64,
    spare_archived_bytes: u64,
}

impl Holding {
    /// Those of the stores that hold entries for what `time_of` gives.
    fn of(lanes: &[OperatorChain], log: &Changelog, time_of: fn(&OperatorChain) -> &Grace) -> Self {
        let mut sum = Self::default();
        for arena in log.arenas() {
            let Some(lane) = lanes.iter().find(|lane| arena.is_held_for(time_of(lane))) else {
                continue;
            };
            let age_of = |birth: Time| lane.age.settled.min(lane.age.logged) - birth.max(0);
            let held = age_of(arena.cutoff().born).min(arena.least_age());
            sum.least_age = sum.least_age.max(arena.age_for_grace());
            sum.held = Some(sum.held.map_or(held, |it| it.min(held)));
            sum.bytes += arena.live_bytes();
            if let Some((bytes, first_birth)) = arena.beyond_grace() {
                sum.oldest = sum.oldest.max(first_birth.map_or(0, age_of));
                sum.spare_indexed_bytes += bytes;
                sum.spare_archived_bytes += arena.archived_bytes();
                continue;
            }
            sum.oldest = sum.oldest.max(arena.first_birth().map_or(0, age_of));
            sum.archived_bytes += arena.archived_bytes();
            sum.oldest_archived =
                sum.oldest_archived.max(arena.first_archived_birth().map_or(0, age_of));
        }
        sum
    }
}

/// The reach of a task whose changelog ends at `place`, if it holds state for the grace.
pub(super) fn reach(lanes: &[OperatorChain], log: &Changelog, place: u64) -> Option<Reach> {
    let (graph, ms) = (&lanes[0].graph, |time: Time| time.max(0) as u64);
    let mut promised = Holding::of(lanes, log, |lane| &lane.graph.grace);
    let remembered = Holding::of(lanes, log, |lane| &lane.graph.horizon);
    let indexed_bytes = log.live_bytes() - remembered.bytes;
    let unpromised_ms = graph.grace.get() - graph.promised_grace.get();
    let mut promised_bytes = indexed_bytes.saturating_sub(promised.spare_indexed_bytes);
    let mut spare_archives = remembered.archived_bytes + promised.spare_archived_bytes;
    if unpromised_ms > 0 {
        spare_archives += promised.archived_bytes;
    } else {
        promised_bytes += promised.archived_bytes;
        promised.oldest = promised.oldest.max(promised.oldest_archived);
    }
    // A compact changelog is up to half as long again as its state.
    let capacity_bytes = place.saturating_sub(log.needed_from()) / 3 * 2;
    Some(Reach {
        promised_ms: ms(promised.least_age - unpromised_ms),
        grace_ms: ms(graph.promised_grace.get()),
        held_ms: ms(promised.held?),
        remembered_ms: remembered.held.map(ms),
        oldest_ms: ms(promised.oldest),
        promised_bytes,
        spare_bytes: remembered.bytes.max(capacity_bytes.saturating_sub(indexed_bytes))
            + promised.spare_indexed_bytes
            + spare_archives,
        can_set_grace: graph.adjustable.iter().any(|it| it == "grace"),
        can_set_when_full: graph.adjustable.iter().any(|it| it == "when-full"),
    })
}
