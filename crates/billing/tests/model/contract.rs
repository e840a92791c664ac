//! What `docs/billing.md` says of the input, worked out record by record in the log's order.

use std::collections::BTreeMap;

use serde_json::Value;

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 3_600_000;

/// The bids, impressions, clicks and spend of each advertiser and window.
pub type Sums = BTreeMap<(String, i64), [u64; 4]>;

/// The job's parameters, in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    pub attribution: i64,
    pub grace: i64,
    pub skew: i64,
    pub lateness: i64,
}

/// The age clock, and the watermarks of one pair of partitions.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub age: i64,
    pub impressions: i64,
    pub clicks: i64,
}

/// An impression or a click.
#[derive(Clone, Debug)]
pub struct Event {
    pub value: Value,
    pub is_click: bool,
    pub ts: i64,
    pub logged: i64,
    /// How things stood just before it.
    pub moment: Moment,
    /// For a click, the latest `ts` of an impression that its partition may have let go by then.
    pub floor: i64,
    /// The age from which its grace counts. For a click, an older impression moves it for as long as the click is held.
    pub grace_from: i64,
    /// The same if an older impression also holds a click again whose row is not written yet, as it may.
    pub latest_grace_from: i64,
}

impl Event {
    /// Rule 6.
    pub fn may_be_let_go(&self, now: Moment, limits: Limits) -> bool {
        let beyond_grace = now.age - self.grace_from - limits.grace;
        match self.is_click {
            true => beyond_grace > 0 && now.impressions > self.ts + limits.skew,
            false => beyond_grace.min(now.clicks.saturating_sub(self.ts)) > limits.attribution,
        }
    }
}

#[derive(Default)]
pub struct Model {
    pub limits: Limits,
    pub age: i64,
    /// By stream and partition.
    watermarks: BTreeMap<(&'static str, u32), i64>,
    /// By partition and impression id.
    pub events: BTreeMap<(u32, String), Vec<Event>>,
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

impl Model {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub fn watermark(&self, stream: &'static str, partition: u32) -> i64 {
        self.watermarks.get(&(stream, partition)).copied().unwrap_or(i64::MIN)
    }

    pub fn moment(&self, partition: u32) -> Moment {
        let [impressions, clicks] =
            ["impressions", "clicks"].map(|it| self.watermark(it, partition));
        Moment { age: self.age, impressions, clicks }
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
                self.add_to_join(partition, event, false, logged);
            }
            ("clicks", _) => self.add_to_join(partition, event, true, logged),
            _ => {
                let budgets = self.budgets.entry(text(event, "advertiser")).or_default();
                budgets.push(event["budget"].as_u64().unwrap());
            }
        }
        let watermark = if is_heartbeat { ts } else { ts.min(logged) } - self.limits.lateness;
        let watermark = watermark.max(self.watermark(stream, partition));
        self.watermarks.insert((stream, partition), watermark);
    }

    fn add_to_join(&mut self, partition: u32, value: &Value, is_click: bool, logged: i64) {
        let (moment, ts) = (self.moment(partition), value["ts"].as_i64().unwrap());
        let earlier = self.events.iter().filter(|it| it.0.0 == partition).flat_map(|it| it.1);
        let gone = earlier.filter(|it| !it.is_click && it.may_be_let_go(moment, self.limits));
        let floor = if is_click { gone.map(|it| it.ts.min(it.logged)).max() } else { None };
        let floor = floor.unwrap_or(i64::MIN);
        // Without a grace, only the watermark holds a click.
        let restarts = !is_click && self.limits.grace > 0;
        let own = self.events.iter_mut().filter(|it| restarts && it.0.0 == partition);
        for click in
            own.flat_map(|it| it.1).filter(|it| it.is_click && ts <= it.ts + self.limits.skew)
        {
            click.latest_grace_from = moment.age;
            if !click.may_be_let_go(moment, self.limits) {
                click.grace_from = moment.age;
            }
        }
        let (value, [grace_from, latest_grace_from]) = (value.clone(), [moment.age; 2]);
        let event =
            Event { value, is_click, ts, logged, moment, floor, grace_from, latest_grace_from };
        let id = text(&event.value, "impression_id");
        self.events.entry((partition, id)).or_default().push(event);
    }

    /// The sums, with these charges, of the windows that have ended by this watermark.
    pub fn sums(&self, charges: &[Value], watermark: i64) -> Sums {
        let mut sums = self.sums.clone();
        for charge in charges {
            let key = (text(charge, "advertiser"), window(charge["ts"].as_i64().unwrap()));
            let sum = sums.entry(key).or_default();
            (sum[2], sum[3]) = (sum[2] + 1, sum[3] + charge["amount"].as_u64().unwrap());
        }
        sums.retain(|(_, start), _| start + MINUTE_MS <= watermark);
        sums
    }
}
