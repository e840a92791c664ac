//! The running value of one aggregate.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::large_sum;
use crate::plan::AggregateFunction;
use crate::value::{Double, Value};

/// A job does not start on state of another type, so this cannot even gain a variant.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) enum Accumulator {
    #[default]
    Empty,
    Count(i64),
    /// How many values it has, and their sum.
    Exact(i64, i128),
    /// The same, with the sum as parts that add up to it without any rounding. So it does not depend on the
    /// order of the values, and a retraction leaves no trace. It also holds [large sums](super::large_sum) of either kind.
    Float(i64, Vec<f64>),
    Extreme(Value),
    Distinct(BTreeSet<Value>),
}

impl Accumulator {
    /// Adds or retracts a value that is not null. An extreme cannot be retracted.
    #[inline]
    pub fn add(&mut self, function: AggregateFunction, value: Value, weight: i8) {
        match (&mut *self, &value) {
            (Self::Count(count), _) => *count += i64::from(weight),
            // It would take 2^64 of these to overflow the sum.
            (Self::Exact(count, sum), &Value::Integer(it)) => {
                *count += i64::from(weight);
                *sum += i128::from(it) * i128::from(weight);
            }
            (Self::Extreme(Value::Integer(best)), &Value::Integer(it)) => {
                *best =
                    if function == AggregateFunction::Min { it.min(*best) } else { it.max(*best) };
            }
            _ => self.add_any(function, value, weight),
        }
    }

    fn add_any(&mut self, function: AggregateFunction, value: Value, weight: i8) {
        let one = match (function, value) {
            (AggregateFunction::Min | AggregateFunction::Max, value) => Self::Extreme(value),
            (AggregateFunction::Sum, Value::Integer(it)) => {
                Self::Exact(weight.into(), i128::from(it) * i128::from(weight))
            }
            (AggregateFunction::Sum, Value::Decimal(it)) => {
                Self::Exact(weight.into(), it * i128::from(weight))
            }
            (AggregateFunction::Sum, Value::Double(it)) => {
                Self::Float(weight.into(), vec![it.0 * f64::from(weight)])
            }
            _ => Self::Count(weight.into()),
        };
        self.merge(function, &one);
    }

    pub fn add_distinct(&mut self, value: Value) {
        match self {
            Self::Distinct(values) => _ = values.insert(value),
            _ => *self = Self::Distinct([value].into()),
        }
    }

    pub fn merge(&mut self, function: AggregateFunction, other: &Self) {
        match (&mut *self, other) {
            (_, Self::Empty) => {}
            (Self::Count(count), Self::Count(more)) => *count += more,
            (Self::Exact(count, sum), Self::Exact(more, addend))
                if sum.checked_add(*addend).is_some() =>
            {
                *count += more;
                *sum += addend;
            }
            (Self::Float(count, parts), Self::Float(more, addends))
                if is_moderate(parts) && is_moderate(addends) =>
            {
                *count += more;
                addends.iter().for_each(|&addend| add_exactly(parts, addend));
            }
            (Self::Exact(..) | Self::Float(..), _) => *self = large_sum::add(self, other),
            (Self::Extreme(value), Self::Extreme(other)) => {
                if (*other < *value) == (function == AggregateFunction::Min) {
                    value.clone_from(other);
                }
            }
            (Self::Distinct(values), Self::Distinct(more)) => values.extend(more.iter().cloned()),
            (empty, _) => *empty = other.clone(),
        }
    }

    /// A sum may be out of its type's range, and the [calculation](super::calculation) that follows then rejects its row.
    #[inline]
    pub fn result(&self, function: AggregateFunction) -> Value {
        let is_count = function == AggregateFunction::Count;
        match self {
            Self::Distinct(values) if is_count => Value::Integer(values.len() as i64),
            Self::Distinct(values) => {
                let mut all = Self::Empty;
                values.iter().for_each(|value| all.add(function, value.clone(), 1));
                all.result(function)
            }
            Self::Empty if is_count => Value::Integer(0),
            Self::Count(count) => Value::Integer(*count),
            Self::Empty | Self::Exact(0, _) | Self::Float(0, _) => Value::Null,
            Self::Exact(_, sum) => Value::Decimal(*sum),
            Self::Float(_, parts) if !is_moderate(parts) => large_sum::result(self),
            Self::Float(_, parts) => Value::Double(Double(nearest(parts) + 0.0)),
            Self::Extreme(value) => value.clone(),
        }
    }
}

/// Whether two such sums can be added without overflow.
fn is_moderate(parts: &[f64]) -> bool {
    parts.iter().all(|it| it.abs() < f64::MAX / 4.0)
}

/// Shewchuk's summation: the parts rise in size, and no two have a bit in the same place.
pub(super) fn add_exactly(parts: &mut Vec<f64>, mut addend: f64) {
    parts.retain_mut(|part| {
        let (large, small) =
            if part.abs() < addend.abs() { (addend, *part) } else { (*part, addend) };
        addend = large + small;
        *part = small - (addend - large);
        *part != 0.0
    });
    parts.push(addend);
}

/// The double that is nearest to the sum of such parts.
pub(super) fn nearest(parts: &[f64]) -> f64 {
    let (mut sum, mut rest) = (0.0, parts.iter().rev());
    while let Some(part) = rest.next() {
        let error = part - ((sum + part) - sum);
        sum += part;
        if error != 0.0 {
            // If that was a tie, the smaller parts break it.
            let is_tie = (sum + 2.0 * error) - sum == 2.0 * error;
            let goes_on = rest.next().is_some_and(|next| next.signum() == error.signum());
            return if is_tie && goes_on { sum + 2.0 * error } else { sum };
        }
    }
    sum
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_sum_of_doubles_is_the_exact_sum_rounded_once() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5000 {
            let (mut parts, mut exact) = (Vec::new(), 0_i128);
            for _ in 0..rng.random_range(1..12) {
                let addend = rng.random_range(-3_i128..=3) << rng.random_range(0..120);
                add_exactly(&mut parts, addend as f64);
                exact += addend;
                assert_eq!(nearest(&parts), exact as f64);
            }
        }
    }
}
