//! A log and a billing job with no delay, written from the contract, which can be told to break it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde_json::{Value, json};

use crate::load::{Adjustment, Advertiser, Click, Event, Id, Impression, Script, WINDOW_MS};
use crate::oracle::Receipt;
use crate::stream::Stream;

/// An output, and the beat in which it was written.
#[derive(Clone)]
pub struct Row {
    pub beat: u64,
    pub stream: Stream,
    pub value: Value,
}

/// The script's records, each logged at the moment at which it is sent.
pub fn log(script: &Script) -> VecDeque<Receipt> {
    let (mut records, mut playing) = (Vec::new(), script.clone());
    for beat in 0..=script.last_beat() {
        // The last heartbeats wait for every producer's backlog.
        let wait = script.load().params.grace * u32::from(beat == script.last_beat()) / 2;
        for stream in Stream::INPUTS {
            playing.play(beat, stream, |partition, &event| {
                let at = match stream {
                    Stream::Budgets | Stream::Adjustments => script.due(beat),
                    _ if !script.load().mess.mixed_producers => script.due(beat),
                    _ => script.sent_at(beat, script.producer_of(beat, &event)) + wait,
                };
                records.push(Receipt { stream, partition, offset: 0, beat, event, at });
            });
        }
    }
    records.sort_by_key(|record| record.at);
    let mut ends = BTreeMap::new();
    for record in &mut records {
        let end = ends.entry((record.stream, record.partition)).or_insert(0);
        record.offset = std::mem::replace(end, *end + 1);
    }
    records.into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    /// Lawful: it holds impressions for ever, and reports late events when the next window closes.
    Keeps,
    /// Lawful: it lets impressions go as early as it may.
    Forgets,
    /// Lawful: it reports late events at once.
    Prompt,
    /// It lets impressions go by the watermark alone.
    IgnoresAgeOfImpressions,
    /// It stops looking for a click's impression by the watermark alone, but writes the row later.
    IgnoresAgeOfClicks,
    /// It joins only within a partition.
    TrustsPlacement,
    /// It applies an adjustment each time that it comes.
    ForgetsAdjustments,
    /// It rejects every negative adjustment.
    RefusesRefunds,
    /// It rejects a repeat that has the same amount.
    RejectsRepeats,
}

/// An impression id, and the partition in which it is joined.
type Key = (u64, u32);

pub struct Job<'a> {
    script: &'a Script,
    conduct: Conduct,
    beat: u64,
    watermarks: BTreeMap<(Stream, u32), i64>,
    /// Each with whether it has been charged.
    impressions: BTreeMap<Key, (Impression, bool)>,
    /// Clicks whose rows are not written yet, each with its reason once that is known.
    waiting: BTreeMap<Key, VecDeque<(Click, Option<&'static str>)>>,
    ledgers: BTreeMap<Advertiser, (u64, u64, Option<u64>)>,
    adjustments: BTreeMap<(Advertiser, u64), i64>,
    windows: BTreeMap<(i64, Advertiser), [u64; 4]>,
    closed: i64,
    rows: Vec<Row>,
}

impl<'a> Job<'a> {
    pub fn run(script: &'a Script, conduct: Conduct) -> Vec<Row> {
        let partitions = |&it| (0..script.partitions(it)).map(move |number| ((it, number), 0));
        let mut job = Self {
            script,
            conduct,
            beat: 0,
            watermarks: Stream::INPUTS[..3].iter().flat_map(partitions).collect(),
            impressions: BTreeMap::new(),
            waiting: BTreeMap::new(),
            ledgers: BTreeMap::new(),
            adjustments: BTreeMap::new(),
            windows: BTreeMap::new(),
            closed: 0,
            rows: Vec::new(),
        };
        let mut records = log(script);
        while !(records.is_empty() && job.waiting.is_empty()) {
            while let Some(record) = records.pop_front_if(|it| it.at <= job.now()) {
                job.take(&record);
            }
            job.release();
            job.close_windows();
            job.beat += 1;
        }
        job.rows
    }

    fn now(&self) -> Duration {
        self.script.due(self.beat)
    }

    fn key(&self, id: Id, partition: u32) -> Key {
        let is_trusting = self.conduct == Conduct::TrustsPlacement;
        (id.0, if is_trusting { partition } else { self.script.own_partition(id) })
    }

    fn take(&mut self, &Receipt { stream, partition, offset, event, .. }: &Receipt) {
        match event {
            Event::Bid { advertiser, ts, .. } => self.counts(advertiser, ts)[0] += 1,
            Event::Impression(it) => {
                self.counts(it.advertiser, it.ts)[1] += 1;
                self.impressions.insert(self.key(it.id, partition), (it, false));
                self.join(self.key(it.id, partition));
            }
            Event::Click(click) => {
                let key = self.key(click.impression_id, partition);
                self.expire(key);
                self.waiting.entry(key).or_default().push_back((click, None));
                self.join(key);
            }
            Event::Heartbeat { .. } => {}
            Event::Budget { advertiser, amount, .. } => {
                self.ledgers.entry(advertiser).or_default().2 = Some(amount);
                self.fire(advertiser);
            }
            Event::CancelledBudget { advertiser, .. } => self.ledgers.entry(advertiser).or_default().2 = None,
            Event::Adjustment(it) if self.accept(&it) => {}
            Event::Garbage(_) | Event::Adjustment(_) => self.write(
                Stream::Rejects,
                json!({"stream": stream.name(), "partition": partition, "offset": offset, "error": "bad"}),
            ),
        }
        if let Some(ts) = event.ts() {
            let reached = ts - millis(self.script.load().params.lateness);
            self.watermarks.entry((stream, partition)).and_modify(|it| *it = reached.max(*it));
        }
    }

    fn expire(&mut self, key: Key) {
        let params = self.script.load().params;
        let Some((impression, _)) = self.impressions.get(&key) else { return };
        let is_old = match self.conduct {
            Conduct::Forgets => self.now() > impression.due + params.holding_time(),
            conduct => conduct == Conduct::IgnoresAgeOfImpressions,
        };
        let expiry = impression.ts + millis(params.attribution);
        if is_old && self.watermarks[&(Stream::Clicks, key.1)] > expiry {
            self.impressions.remove(&key);
        }
    }

    fn join(&mut self, key: Key) {
        let params = self.script.load().params;
        let Some((impression, is_charged)) = self.impressions.get_mut(&key) else { return };
        let reach = -millis(params.skew)..=millis(params.attribution);
        let (impression, mut first) = (*impression, None);
        self.waiting.entry(key).or_default().retain_mut(|(click, reason)| {
            if reason.is_none() && reach.contains(&(click.ts - impression.ts)) {
                if !std::mem::replace(is_charged, true) {
                    first = Some(*click);
                    return false;
                }
                *reason = Some("duplicate");
            }
            true
        });
        first.into_iter().for_each(|click| self.charge(&click, &impression));
    }

    fn release(&mut self) {
        let params = self.script.load().params;
        for (key, mut clicks) in std::mem::take(&mut self.waiting) {
            let passed = self.watermarks[&(Stream::Impressions, key.1)] - millis(params.skew);
            while let Some((click, reason)) = clicks.front_mut() {
                let is_old = self.now() > click.due + params.grace;
                if passed > click.ts && (is_old || self.conduct == Conduct::IgnoresAgeOfClicks) {
                    reason.get_or_insert("no_impression");
                }
                let Some(reason) = reason.filter(|&it| is_old || it == "duplicate") else { break };
                let mut row = row_of(click);
                row["reason"] = json!(reason);
                let delay = self.script.ts(0) + millis(click.due) - click.ts;
                if reason == "no_impression" && delay > millis(params.grace) {
                    row["late"] = json!(true);
                }
                self.write(Stream::Unbilled, row);
                clicks.pop_front();
            }
            self.waiting.extend((!clicks.is_empty()).then_some((key, clicks)));
        }
    }

    fn charge(&mut self, click: &Click, &Impression { advertiser, cpc, .. }: &Impression) {
        let (seq, total, _) = self.ledgers.entry(advertiser).or_default();
        (*seq, *total) = (*seq + 1, *total + cpc);
        let mut row = row_of(click);
        row["advertiser"] = json!(self.script.advertisers().name(advertiser));
        (row["amount"], row["seq"], row["total"]) = (json!(cpc), json!(seq), json!(total));
        self.write(Stream::Charges, row);
        self.counts(advertiser, click.ts)[2] += 1;
        self.counts(advertiser, click.ts)[3] += cpc;
        self.fire(advertiser);
    }

    fn accept(&mut self, &Adjustment { id, advertiser, amount, ts, number }: &Adjustment) -> bool {
        let applied = self.adjustments.get(&(advertiser, id.0));
        if let Some(&applied) = applied.filter(|_| self.conduct != Conduct::ForgetsAdjustments) {
            return applied == amount && self.conduct != Conduct::RejectsRepeats;
        }
        let (seq, total, _) = self.ledgers.entry(advertiser).or_default();
        let is_allowed = amount >= 0 || self.conduct != Conduct::RefusesRefunds;
        let Some(sum) = total.checked_add_signed(amount).filter(|_| is_allowed) else {
            return false;
        };
        (*seq, *total) = (*seq + 1, sum);
        let row = json!({
            "adjustment_id": id.to_string(), "advertiser": self.script.advertisers().name(advertiser),
            "amount": amount, "seq": seq, "total": total, "ts": ts, "note": number.to_string(),
        });
        self.adjustments.insert((advertiser, id.0), amount);
        self.write(Stream::Charges, row);
        self.fire(advertiser);
        true
    }

    fn fire(&mut self, advertiser: Advertiser) {
        let (seq, total, armed) = self.ledgers.entry(advertiser).or_default();
        if let Some(budget) = armed.take_if(|budget| total >= budget) {
            let name = self.script.advertisers().name(advertiser);
            let row = json!({"advertiser": name, "budget": budget, "seq": seq, "total": total});
            self.write(Stream::Cutoffs, row);
        }
    }

    fn counts(&mut self, advertiser: Advertiser, ts: i64) -> &mut [u64; 4] {
        self.windows.entry((ts / WINDOW_MS * WINDOW_MS, advertiser)).or_default()
    }

    fn close_windows(&mut self) {
        let closed = self.watermarks.values().min().unwrap() / WINDOW_MS * WINDOW_MS;
        if std::mem::replace(&mut self.closed, closed) == closed && self.conduct != Conduct::Prompt
        {
            return;
        }
        let open = self.windows.split_off(&(closed, 0));
        for ((start, advertiser), counts) in std::mem::replace(&mut self.windows, open) {
            let [bids, impressions, clicks, spend] = counts;
            let row = json!({
                "advertiser": self.script.advertisers().name(advertiser), "window_start": start,
                "bids": bids, "impressions": impressions, "clicks": clicks, "spend": spend,
            });
            self.write(Stream::Spend, row);
        }
    }

    fn write(&mut self, stream: Stream, value: Value) {
        self.rows.push(Row { beat: self.beat, stream, value });
    }
}

fn row_of(click: &Click) -> Value {
    let [id, impression_id] = [click.id, click.impression_id].map(|it| it.to_string());
    json!({"click_id": id, "impression_id": impression_id, "ts": click.ts})
}

fn millis(duration: Duration) -> i64 {
    duration.as_millis() as i64
}
