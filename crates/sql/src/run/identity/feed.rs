//! The changes around an operator that its state survives. All that is not allowed here drops it.

use std::any::Any;
use std::collections::BTreeSet;

use tagline_stream::{OperatorFeed, OperatorIdentity};

use super::lineage::{Digest, Traced, digest};

/// One of the places where rows enter an operator.
#[derive(PartialEq)]
pub(super) struct Side {
    columns: Digest,
    streams: BTreeSet<String>,
    conditions: BTreeSet<Digest>,
}

impl Side {
    pub fn of(input: &Traced<'_>) -> Self {
        let streams = input.streams.iter().map(|&it| it.into()).collect();
        Self { columns: digest(&input.columns), streams, conditions: input.conditions.clone() }
    }

    /// What tells its rows from others that have the same columns.
    pub fn marks(&self) -> BTreeSet<Digest> {
        self.streams.iter().map(digest).chain(self.conditions.iter().copied()).collect()
    }
}

/// What an operator has of the rows that it has yet to give.
#[derive(Clone, Copy, Default)]
pub(super) enum Holding {
    /// They are in its lasting state, or are summed up there.
    #[default]
    InState,
    /// They only wait in it, and its lasting state has just their keys.
    Waiting,
    /// They wait for a lookup's table. With all that is done to them before it, and all after it.
    ForTable([Digest; 2]),
}

/// What comes before an operator and after it, as far as that may differ between two that compute the same.
#[derive(Default)]
pub(super) struct Feed {
    pub sides: Vec<Side>,
    /// The conditions that its rows meet afterwards, if those could also be tested before it.
    pub later_conditions: BTreeSet<Digest>,
    pub holding: Holding,
    /// The numbers by which its state knows streams.
    pub stream_numbers: BTreeSet<(i64, String)>,
}

impl Feed {
    fn side_pairs<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = [&'a Side; 2]> + Clone {
        old.sides.iter().zip(&self.sides).map(<[_; 2]>::from)
    }

    /// Whether a row that it holds, and that passes the new conditions after it, may be one that every query so far
    /// leaves out.
    fn lets_rows_escape(&self, old: &OperatorIdentity) -> bool {
        self.is_stricter_than(old)
            && !feed_of(old).later_conditions.is_subset(&self.later_conditions)
    }

    fn may_have_swapped_sides(&self, old: &Self) -> bool {
        let pairs = self.side_pairs(old);
        let mut two = pairs
            .clone()
            .enumerate()
            .flat_map(|(at, one)| pairs.clone().skip(at + 1).map(move |other| (one, other)));
        two.any(|(one, other)| may_be_swapped(one, other))
    }

    /// A number that an earlier query has used may still be in the state, so none may fall free.
    fn renumbers_streams(&self, old: &Self) -> bool {
        let is_used = |number| self.stream_numbers.iter().any(|it| it.0 == number);
        old.stream_numbers.iter().any(|it| is_used(it.0))
            && !old.stream_numbers.is_subset(&self.stream_numbers)
    }
}

/// Takes two sides, each as it was and as it would be. If they have the same columns, only their marks tell them apart.
fn may_be_swapped(one: [&Side; 2], other: [&Side; 2]) -> bool {
    let ([was, now], [other_was, other_now]) = (one.map(Side::marks), other.map(Side::marks));
    if one[0].columns != other[0].columns || was == other_was {
        return false;
    }
    let own_before = [&was - &other_was, &other_was - &was];
    let own_after = [&now - &other_now, &other_now - &now];
    let is_passed = |from: usize, to: usize| !own_before[from].is_disjoint(&own_after[to]);
    let is_known = was == now || other_was == other_now || is_passed(0, 0) || is_passed(1, 1);
    !is_known || is_passed(0, 1) || is_passed(1, 0)
}

fn feed_of(operator: &OperatorIdentity) -> &Feed {
    let feed = operator.feed.as_deref().and_then(|it| <dyn Any>::downcast_ref(it));
    feed.expect("a query replaces only a query")
}

impl OperatorFeed for Feed {
    fn objection_to_state_of(&self, operator: &OperatorIdentity) -> Option<String> {
        let old = feed_of(operator);
        if let Holding::ForTable(_) = self.holding {
            // It keeps the table's versions, whatever rows it gets.
            return None;
        }
        let mut sides = self.side_pairs(old);
        Some(if let Some(pair) = sides.find(|[was, now]| was.streams.is_disjoint(&now.streams)) {
            let [was, now] =
                pair.map(|it| Vec::from_iter(it.streams.iter().cloned()).join(" and "));
            format!("it had the rows of {was}, and would get those of {now} in their place")
        } else if self.may_have_swapped_sides(old) {
            "two of its sides differ only in their conditions, and may have changed places".into()
        } else if matches!(self.holding, Holding::InState) && self.lets_rows_escape(operator) {
            "it may hold rows from before a condition in front of it, and a condition after it is gone, so those could \
                 escape both (keep the one after it)".into()
        } else if self.renumbers_streams(old) {
            "it knows the streams of its rows by their places in the query, which would change (keep them in \
             their order, and name new ones last)"
                .into()
        } else {
            return None;
        })
    }

    fn takes_events_of(&self, operator: &OperatorIdentity) -> bool {
        let old = feed_of(operator);
        let has_same_columns = self.side_pairs(old).all(|[was, now]| was.columns == now.columns);
        match (old.holding, self.holding) {
            // One of the two must stay the same, or a row would be treated as by neither query.
            (Holding::ForTable([before, after]), Holding::ForTable([now_before, now_after])) => {
                let has_streams = self.side_pairs(old).all(|[was, now]| was.streams == now.streams);
                has_same_columns
                    && has_streams
                    && (before == now_before && !operator.is_lax || after == now_after)
            }
            _ => has_same_columns && !self.lets_rows_escape(operator),
        }
    }

    fn is_stricter_than(&self, old: &OperatorIdentity) -> bool {
        let mut sides = self.side_pairs(feed_of(old));
        old.is_lax || sides.any(|[was, now]| !now.conditions.is_subset(&was.conditions))
    }
}
