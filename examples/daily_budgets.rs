//! Version 4 of billing, which adds budgets that start afresh at each midnight, UTC.
//!
//! It has a new input, a new shuffle, a new state and a new output. A running billing job takes all of that
//! in one upgrade, and its ledger goes on:
//!
//! ```text
//! daily-budgets worker &
//! daily-budgets upgrade billing
//! tagline stream write daily-budgets '{"advertiser":"acme","budget":1000000}'
//! tagline stream read daily-cutoffs --follow
//! ```
//!
//! A day's spend is counted from the upgrade on.

use std::process::ExitCode;

use serde::{Deserialize, Serialize};
use tagline_billing::billing_3_with;
use tagline_stream::{Definition, Id, Job, Out, Sink, Source, Time};

const DAILY_BUDGETS: Definition = Definition::new("billing", billing).version(4);
const DAY_MS: Time = 24 * 3_600_000;

#[derive(Deserialize)]
struct DailyBudget {
    advertiser: Id,
    budget: u64,
}

#[derive(Serialize)]
struct DailyCutoff {
    advertiser: Id,
    day_start: Time,
    budget: u64,
    spent: u64,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Charge { amount: u64, ts: Time },
    Budget(u64),
}

/// An advertiser's latest day.
#[derive(Default, Serialize, Deserialize)]
struct Day {
    start: Time,
    spent: u64,
    budget: Option<u64>,
    is_cut_off: bool,
}

impl Day {
    fn post(&mut self, (advertiser, entry): (Id, Entry), out: &mut Out<'_, DailyCutoff>) {
        match entry {
            Entry::Budget(budget) => (self.budget, self.is_cut_off) = (Some(budget), false),
            Entry::Charge { ts, .. } if ts < self.start => return,
            Entry::Charge { amount, ts } => {
                if ts >= self.start + DAY_MS {
                    *self =
                        Self { start: ts - ts % DAY_MS, budget: self.budget, ..Self::default() };
                }
                self.spent += amount;
            }
        }
        if let Some(budget) = self.budget.filter(|&it| self.spent >= it && !self.is_cut_off) {
            self.is_cut_off = true;
            out.emit(DailyCutoff { advertiser, day_start: self.start, budget, spent: self.spent });
        }
    }
}

fn billing(job: &mut Job) {
    let charges = billing_3_with(job, |click| {
        (click.advertiser.clone(), Entry::Charge { amount: click.amount, ts: click.ts })
    });
    job.read(Source::json("daily-budgets"))
        .map(|it: DailyBudget| (it.advertiser, Entry::Budget(it.budget)))
        .merge(charges)
        .key_by(|(advertiser, _)| advertiser.clone())
        .ahead()
        .scan("days", Day::post)
        .write(Sink::json("daily-cutoffs").keyed_by(|it: &DailyCutoff| it.advertiser.clone()));
}

fn main() -> ExitCode {
    tagline_stream::main(&[DAILY_BUDGETS])
}

#[test]
fn a_budget_cuts_off_once_on_each_day_and_the_ledger_goes_on_from_before_the_upgrade() {
    use serde_json::{Value, json};
    use tagline_stream::Rehearsal;

    const MIDNIGHT: Time = 20_000 * DAY_MS;
    let click = |job: &mut Rehearsal, ts: Time| {
        let id = ts.to_string();
        job.set_log_time(ts);
        let shown = json!({"impression_id": id, "advertiser": "acme", "cpc": 40, "ts": ts});
        job.send("impressions", &id, &shown);
        job.send("clicks", &id, &json!({"click_id": id, "impression_id": id, "ts": ts}));
    };
    let mut job = Rehearsal::new(tagline_billing::BILLING);
    click(&mut job, MIDNIGHT);
    job.run();
    job.upgrade(DAILY_BUDGETS).unwrap();
    job.send("daily-budgets", "acme", &json!({"advertiser": "acme", "budget": 70}));
    for later in [1, 2, 3, DAY_MS, DAY_MS + 1] {
        job.run();
        job.crash();
        click(&mut job, MIDNIGHT + later);
    }
    let ledger = job.take::<Value>("charges").into_iter().map(|it| json!([it["seq"], it["total"]]));
    assert_eq!(Vec::from_iter(ledger), Vec::from_iter((1..=6).map(|it| json!([it, 40 * it]))));
    let cutoff =
        |start| json!({"advertiser": "acme", "day_start": start, "budget": 70, "spent": 80});
    assert_eq!(job.take::<Value>("daily-cutoffs"), [MIDNIGHT, MIDNIGHT + DAY_MS].map(cutoff));
}
