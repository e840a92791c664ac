//! What `docs/billing.md` says that the job writes, worked out record by record in the log's order.

use std::collections::BTreeMap;

use serde_json::Value;

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 3_600_000;

/// The bids, impressions, clicks and spend of each advertiser and window.
pub type Sums = BTreeMap<(String, i64), [u64; 4]>;

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// To this advertiser, at this price.
    Charged(String, u64),
    Duplicate,
    /// So far.
    NoImpression,
}

#[derive(Clone, Debug)]
pub struct Click {
    pub id: String,
    pub ts: i64,
    pub outcome: Outcome,
}

struct Held {
    ts: i64,
    /// Until it has been charged.
    charge: Option<Outcome>,
}

#[derive(Default)]
pub struct Model {
    attribution: i64,
    lateness: i64,
    /// By stream and partition.
    watermarks: BTreeMap<(&'static str, u32), i64>,
    /// By partition and impression id, as are the clicks.
    held: BTreeMap<(u32, String), Held>,
    pub clicks: BTreeMap<(u32, String), Vec<Click>>,
    /// Without the charges.
    sums: Sums,
    pub budgets: BTreeMap<String, Vec<u64>>,
    pub rejects: usize,
}

pub fn text(row: &Value, field: &str) -> String {
    row[field].as_str().unwrap().into()
}

fn window(ts: i64) -> i64 {
    ts - ts % MINUTE_MS
}

impl Held {
    fn take_click(&mut self, click: &mut Click, attribution: i64) {
        if (0..=attribution).contains(&(click.ts - self.ts)) {
            click.outcome = self.charge.take().unwrap_or(Outcome::Duplicate);
        }
    }
}

impl Model {
    pub fn new(attribution: i64, lateness: i64) -> Self {
        Self { attribution, lateness, ..Self::default() }
    }

    pub fn watermark(&self, stream: &'static str, partition: u32) -> i64 {
        self.watermarks.get(&(stream, partition)).copied().unwrap_or(i64::MIN)
    }

    /// Takes a record that is sound but for its `ts`.
    pub fn add(&mut self, stream: &'static str, partition: u32, event: &Value, logged: i64) {
        let Some(ts) = event["ts"].as_i64().filter(|ts| (0..=logged + HOUR_MS).contains(ts)) else {
            return self.rejects += 1;
        };
        let is_heartbeat = event["heartbeat"] == true;
        let mut count = |field: usize| {
            self.sums.entry((text(event, "advertiser"), window(ts))).or_default()[field] += 1;
        };
        match (stream, is_heartbeat) {
            ("budgets", true) => self.rejects += 1,
            (_, true) => {}
            ("bids", _) => count(0),
            ("impressions", _) => {
                count(1);
                self.add_impression(partition, event, ts);
            }
            ("clicks", _) => self.add_click(partition, event, ts),
            _ => {
                let budgets = self.budgets.entry(text(event, "advertiser")).or_default();
                budgets.push(event["budget"].as_u64().unwrap());
            }
        }
        let watermark = if is_heartbeat { ts } else { ts.min(logged) } - self.lateness;
        let watermark = watermark.max(self.watermark(stream, partition));
        self.watermarks.insert((stream, partition), watermark);
    }

    fn held(&mut self, key: &(u32, String)) -> Option<&mut Held> {
        let both = self.watermark("impressions", key.0).min(self.watermark("clicks", key.0));
        self.held.get_mut(key).filter(|it| both.saturating_sub(it.ts) <= self.attribution)
    }

    fn add_impression(&mut self, partition: u32, event: &Value, ts: i64) {
        let key = (partition, text(event, "impression_id"));
        if self.held(&key).is_some() {
            return;
        }
        let charge = Outcome::Charged(text(event, "advertiser"), event["cpc"].as_u64().unwrap());
        let mut held = Held { ts, charge: Some(charge) };
        let watermark = self.watermark("impressions", partition);
        for click in self.clicks.get_mut(&key).into_iter().flatten() {
            if click.outcome == Outcome::NoImpression && click.ts >= watermark {
                held.take_click(click, self.attribution);
            }
        }
        self.held.insert(key, held);
    }

    fn add_click(&mut self, partition: u32, event: &Value, ts: i64) {
        let (key, attribution) = ((partition, text(event, "impression_id")), self.attribution);
        let mut click = Click { id: text(event, "click_id"), ts, outcome: Outcome::NoImpression };
        self.held(&key).into_iter().for_each(|held| held.take_click(&mut click, attribution));
        self.clicks.entry(key).or_default().push(click);
    }

    /// The sums of the windows that have ended by this watermark.
    pub fn sums(&self, watermark: i64) -> Sums {
        let mut sums = self.sums.clone();
        for click in self.clicks.values().flatten() {
            if let Outcome::Charged(advertiser, amount) = &click.outcome {
                let sum = sums.entry((advertiser.clone(), window(click.ts))).or_default();
                (sum[2], sum[3]) = (sum[2] + 1, sum[3] + amount);
            }
        }
        sums.retain(|(_, start), _| start + MINUTE_MS <= watermark);
        sums
    }
}
