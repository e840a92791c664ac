//! A query's output: which event each row had to wait for, and a digest of the final answer.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::Wrapping;
use std::time::Instant;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use serde_json::Value;

use super::events::{Event, number_at};
use crate::kafka::Record;

/// The delay of the watermarks in `queries.sql`.
const WATERMARK_DELAY_MS: u64 = 4000;

type Row<'a> = BTreeMap<&'a str, Value>;

/// What had to be sent before a row could be written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cause {
    Event(u64),
    /// Bids for so many auctions of a category.
    FirstBids {
        category: u64,
        count: u64,
    },
}

impl Cause {
    fn of(row: &Row<'_>) -> Option<Self> {
        let time = |name| number_at(row.get(name)?.as_str()?);
        let number = |name| row.get(name)?.as_u64();
        // Further down a ranking, a row may be an old one that a new bid has displaced.
        if number("place").is_some_and(|place| place > 1) {
            return None;
        }
        match time("closed").map(|end| end + WATERMARK_DELAY_MS).or_else(|| time("ts")) {
            Some(event) => Some(Self::Event(event)),
            None => {
                Some(Self::FirstBids { category: number("category")?, count: number("auctions")? })
            }
        }
    }
}

/// The first valid bid of each auction. It times query 4, whose rows cannot cheaply hold a time.
#[derive(Default)]
pub(super) struct FirstBids {
    /// The category and expiry of each auction that has had no bid.
    waiting: FxHashMap<u64, (u64, u64)>,
    by_category: FxHashMap<u64, Vec<u64>>,
}

impl FirstBids {
    pub fn note(&mut self, number: u64, event: Event) {
        if let Event::Auction { id, category, expires } = event {
            self.waiting.insert(id, (category, expires));
        } else if let Event::Bid { auction } = event
            && let Some((category, expires)) = self.waiting.remove(&auction)
            && number <= expires
        {
            self.by_category.entry(category).or_default().push(number);
        }
    }

    /// The number of the event that completed `cause`.
    pub fn resolve(&self, cause: Cause) -> Option<u64> {
        match cause {
            Cause::Event(number) => Some(number),
            Cause::FirstBids { category, count } => {
                self.by_category.get(&category)?.get(count.checked_sub(1)? as usize).copied()
            }
        }
    }
}

/// What has been read from one partition.
#[derive(Default)]
pub(super) struct Results {
    pub records: u64,
    /// The rows that stand, once upserts and deletions are applied.
    pub rows: u64,
    /// The sum of their hashes, which does not depend on their order or partitions.
    pub digest: Wrapping<u64>,
    pub arrivals: Vec<(Cause, Instant)>,
    hashes_by_key: FxHashMap<Vec<u8>, u64>,
}

impl Results {
    pub fn add(&mut self, record: &Record, at: Instant) -> Result<()> {
        self.records += 1;
        if let Some(old) = record.key.as_deref().and_then(|key| self.hashes_by_key.remove(key)) {
            self.rows -= 1;
            self.digest -= old;
        }
        let Some(json) = &record.value else { return Ok(()) };
        let row: Row<'_> = serde_json::from_slice(json).context("a result is not a JSON object")?;
        let hash = hash(&row);
        self.rows += 1;
        self.digest += hash;
        self.hashes_by_key.extend(record.key.as_ref().map(|key| (key.to_vec(), hash)));
        self.arrivals.extend(Cause::of(&row).map(|cause| (cause, at)));
        Ok(())
    }
}

/// It is the same however many zeros end a number or a time.
fn hash(row: &Row<'_>) -> u64 {
    let mut hasher = DefaultHasher::new();
    for value in row.values() {
        let text = value.as_str().map(|text| number_at(text).ok_or(text));
        (text, value.as_f64().map(f64::to_bits)).hash(&mut hasher);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(records: &[(Option<&'static str>, Option<&'static str>)]) -> Results {
        let mut results = Results::default();
        for (key, value) in records {
            let (key, value) = (key.map(Into::into), value.map(Into::into));
            results.add(&Record { offset: 0, key, value }, Instant::now()).unwrap();
        }
        results
    }

    #[test]
    fn a_digest_ignores_order_and_spelling_but_not_a_doubled_or_changed_row() {
        let row = (None, Some(r#"{"price":908.000,"ts":"2024-03-02 00:00:01.500"}"#));
        let respelled = (None, Some(r#"{"ts":"2024-03-02 00:00:01.5","price":908}"#));
        let other = (None, Some(r#"{"price":908,"ts":"2024-03-02 00:00:01.05"}"#));
        let digest = read(&[row, other]).digest;
        assert_eq!(digest, read(&[other, respelled]).digest);
        assert_ne!(digest, read(&[row, other, other]).digest);
        assert_ne!(digest, read(&[row, row]).digest);
    }

    #[test]
    fn only_the_last_row_of_a_key_counts() {
        let (a, b, one, two) = (Some("a"), Some("b"), Some(r#"{"n":1}"#), Some(r#"{"n":2}"#));
        let results = read(&[(a, one), (b, one), (a, two), (b, None)]);
        assert_eq!((results.rows, results.digest), (1, read(&[(a, two)]).digest));
    }

    #[test]
    fn a_windows_row_waits_for_the_watermark_and_a_displaced_row_is_not_timed() {
        let window = r#"{"ts":"2024-03-01 23:59:50","closed":"2024-03-02 00:00:00"}"#;
        let displaced = r#"{"ts":"2024-03-01 23:59:50","place":2}"#;
        let arrivals = read(&[(None, Some(window)), (None, Some(displaced))]).arrivals;
        assert_eq!(arrivals.iter().map(|it| it.0).collect::<Vec<_>>(), [Cause::Event(14_000)]);
    }
}
