//! Sums that have outgrown their usual form. They stay exact, so that a retraction can make them fit again.
//!
//! Each is stored as the list of an [`Accumulator::Float`], after an infinity that tells its kind.

use super::accumulator::{Accumulator, add_exactly, nearest};
use crate::value::{Double, Value};

const EXACT_MARK: f64 = f64::NEG_INFINITY;
/// It comes before each of the two lists of parts.
const FLOAT_MARK: f64 = f64::INFINITY;
/// A power of two, so that dividing by it is exact.
const LARGE_UNIT: f64 = (1_u128 << 100) as f64;

enum LargeSum {
    /// A sum, and how many times 2^128 is to be added to it.
    Exact(i128, i64),
    /// The parts below one, and the others in [`LARGE_UNIT`]s.
    Float([Vec<f64>; 2]),
}

/// How many values a sum in any form has, and that sum.
fn read(accumulator: &Accumulator) -> (i64, LargeSum) {
    let (count, parts) = match accumulator {
        &Accumulator::Exact(count, sum) => return (count, LargeSum::Exact(sum, 0)),
        Accumulator::Float(count, parts) => (*count, &parts[..]),
        _ => unreachable!("it is a sum"),
    };
    let sum = match parts {
        [EXACT_MARK, wraps, words @ ..] => {
            let sum = words.iter().fold(0, |sum, &word| sum << 32 | word as i128);
            LargeSum::Exact(sum, *wraps as i64)
        }
        [FLOAT_MARK, both @ ..] => {
            let mut lists = both.split(|&it| it == FLOAT_MARK);
            LargeSum::Float([(); 2].map(|()| lists.next().expect("there are two lists").into()))
        }
        _ => {
            let (small, large): (_, Vec<f64>) = parts.iter().partition(|it| it.abs() < 1.0);
            LargeSum::Float([small, large.iter().map(|it| it / LARGE_UNIT).collect()])
        }
    };
    (count, sum)
}

#[cold]
pub(super) fn add(one: &Accumulator, other: &Accumulator) -> Accumulator {
    let ((count, one), (more, other)) = (read(one), read(other));
    let parts = match (one, other) {
        (LargeSum::Exact(sum, wraps), LargeSum::Exact(addend, more_wraps)) => {
            let (sum, has_wrapped) = sum.overflowing_add(addend);
            let wraps = wraps + more_wraps + if has_wrapped { addend.signum() as i64 } else { 0 };
            let words = [96, 64, 32, 0].map(|shift| f64::from((sum >> shift) as u32));
            [&[EXACT_MARK, wraps as f64], &words[..]].concat()
        }
        (LargeSum::Float(mut lists), LargeSum::Float(addends)) => {
            for (parts, addends) in lists.iter_mut().zip(addends) {
                addends.into_iter().for_each(|it| add_exactly(parts, it));
                parts.insert(0, FLOAT_MARK);
            }
            lists.concat()
        }
        _ => unreachable!("an aggregate's values have one type"),
    };
    Accumulator::Float(count + more, parts)
}

/// The sum if it fits, and otherwise a value that is out of its type's range.
#[cold]
pub(super) fn result(accumulator: &Accumulator) -> Value {
    match read(accumulator).1 {
        LargeSum::Exact(sum, 0) => Value::Decimal(sum),
        LargeSum::Exact(..) => Value::Decimal(i128::MAX),
        LargeSum::Float([mut all, large]) => {
            large.iter().for_each(|part| add_exactly(&mut all, part * LARGE_UNIT));
            Value::double(nearest(&all)).unwrap_or(Value::Double(Double(f64::INFINITY)))
        }
    }
}
