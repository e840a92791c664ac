//! All that the job has written, and how it is judged.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tagline_stream::Rehearsal;

use super::contract::{Model, Moment, Sums, text};
use super::join::History;

#[derive(Default)]
pub struct Outputs {
    pub charges: Vec<Value>,
    cutoffs: Vec<Value>,
    /// Each click's row in `charges` or `unbilled` by its id, after how many were read before it.
    pub outcomes: BTreeMap<String, (usize, Value)>,
    sums: Sums,
    rejects: usize,
}

impl Outputs {
    /// Runs the job, which has these streams and partitions, and judges all that it has written.
    pub fn check(&mut self, job: &mut Rehearsal, model: &Model, streams: &[(&'static str, u32)]) {
        self.read(job);
        self.check_clicks(model, streams[1].1);
        self.check_ledgers(model);
        let partitions = streams[..3].iter().flat_map(|&(it, n)| (0..n).map(move |p| (it, p)));
        let watermark = partitions.map(|(it, p)| model.watermark(it, p)).min().unwrap();
        assert_eq!(self.sums, model.sums(&self.charges, watermark));
        assert_eq!(self.rejects, model.rejects);
    }

    pub fn read(&mut self, job: &mut Rehearsal) {
        let charges = job.take::<Value>("charges");
        self.charges.extend(charges.iter().cloned());
        self.cutoffs.extend(job.take::<Value>("cutoffs"));
        self.rejects += job.take::<Value>("rejects").len();
        for row in charges.into_iter().chain(job.take("unbilled")) {
            let earlier = self.outcomes.insert(text(&row, "click_id"), (self.outcomes.len(), row));
            assert_eq!(earlier, None, "a click has two outcomes");
        }
        for row in job.take::<Value>("spend") {
            let key = (text(&row, "advertiser"), row["window_start"].as_i64().unwrap());
            let fields = ["bids", "impressions", "clicks", "spend"];
            for (sum, field) in self.sums.entry(key).or_default().iter_mut().zip(fields) {
                *sum += row[field].as_u64().unwrap();
            }
        }
    }

    /// Rules 1, 2 and 6.
    fn check_clicks(&self, model: &Model, partitions: u32) {
        let (limits, mut rows_seen) = (model.limits, 0);
        let age = model.age - 30_000 - limits.grace / 20;
        let a_while_ago =
            Vec::from_iter((0..partitions).map(|it| Moment { age, ..model.moment(it) }));
        for ((partition, id), events) in &model.events {
            let outcomes = Vec::from_iter(events.iter().map(|it| {
                it.is_click.then(|| self.outcomes.get(&text(&it.value, "click_id"))).flatten()
            }));
            let rows = outcomes.iter().map(|it| it.map(|(_, row)| row)).collect();
            let history = History { limits, events, rows };
            assert!(history.is_allowed(), "{limits:?}: {events:#?} gave {outcomes:#?}");
            let unbilled = outcomes.iter().flatten().filter(|(_, row)| !row["reason"].is_null());
            assert!(unbilled.is_sorted_by_key(|(place, _)| place), "{id} has rows out of order");

            for (at, click) in events.iter().enumerate().filter(|(_, it)| it.is_click) {
                let Some(row) = history.rows[at] else {
                    let is_due = a_while_ago.iter().all(|&then| {
                        click.may_be_let_go(then, limits)
                            && then.age > click.latest_grace_from + limits.grace
                    });
                    assert!(!is_due || history.is_behind_another(at), "{click:?} has no row");
                    continue;
                };
                let is_unmatched = row["reason"] == "no_impression";
                let is_early =
                    is_unmatched && !click.may_be_let_go(model.moment(*partition), limits);
                assert!(!is_early && row["impression_id"] == *id && row["ts"] == click.ts, "{row}");
                let is_late = is_unmatched && click.logged - click.ts > limits.grace;
                assert_eq!(row.get("late"), is_late.then_some(&json!(true)), "{row}");
                let has_cause = row.get("cause").map(|it| history.may_have_cause(at, it));
                assert_eq!(has_cause, is_unmatched.then_some(true), "{row}");
                rows_seen += 1;
            }
        }
        assert_eq!(rows_seen, self.outcomes.len(), "a row has no click");
    }

    /// Rules 3 and 4.
    fn check_ledgers(&self, model: &Model) {
        let mut totals = BTreeMap::new();
        for row in &self.charges {
            let totals = totals.entry(text(row, "advertiser")).or_insert(vec![0]);
            totals.push(totals.last().unwrap() + row["amount"].as_u64().unwrap());
            assert_eq!(json!([row["seq"], row["total"]]), json!([totals.len() - 1, totals.last()]));
        }
        for (advertiser, budgets) in &model.budgets {
            let totals = totals.entry(advertiser.clone()).or_insert(vec![0]);
            let mut unfired = budgets.iter();
            for row in self.cutoffs.iter().filter(|it| it["advertiser"] == *advertiser) {
                let [budget, seq] = ["budget", "seq"].map(|it| row[it].as_u64().unwrap());
                assert!(unfired.any(|&it| it == budget), "{row} is out of order");
                assert!(row["total"] == totals[seq as usize] && totals[seq as usize] >= budget);
            }
            assert!(unfired.last().is_none_or(|last| Some(last) > totals.last()));
        }
    }
}
