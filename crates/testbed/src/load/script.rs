//! Which event goes where, and when.
//!
//! Time passes in *beats* of 35 bids, 14 impressions and a click. Any beat's events can be worked
//! out from the seed and the beat's number alone, except for budgets, which follow spending.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::garbage::{Flaw, Garbage};
use super::habits::Placement;
use super::{Adjustment, Advertisers, Click, Event, Habits, Id, Impression, Load, WINDOW_MS};
use crate::kafka::partition_of;
use crate::stream::Stream;

const BIDS_PER_BEAT: u64 = 35;
const IMPRESSIONS_PER_BEAT: u64 = 14;
const EVENTS_PER_BEAT: u64 = BIDS_PER_BEAT + IMPRESSIONS_PER_BEAT + 1;
const BUDGETS_PER_SECOND: f64 = 100.0;
/// Bids have no key, so, as Kafka's clients do, they stay with a partition for about 50 KB.
const STICKY_BEATS: u64 = 16;
const CPC_MICROS: Range<u64> = 10_000..2_000_000;
const QUICKEST_CLICK: Duration = Duration::from_millis(250);
/// The script holds an event back by at most this share of `grace`, or else by far more than
/// `grace`. So with a producer's own delay, no pair is so near the limit that timing decides.
const WITHIN_GRACE: f64 = 0.4;
/// With twice `grace`, this is far more.
const FAR_BEYOND: Duration = Duration::from_secs(4);
/// How far ahead one of the mixed producers stamps its heartbeats to the first partition.
const WILD_HEARTBEAT_MS: i64 = 30 * 60_000;

/// Beats take turns among this many lanes, each with its own distance from click to impression.
/// Distances are multiples of this, so no two clicks pick one impression by accident.
const LANES: u64 = 16;

/// Which of a beat's impressions a click picks, so that different kinds of click never collide.
mod slot {
    pub const USUAL: u64 = 0;
    /// This and the next serve lanes that would reach back beyond the start of the run.
    pub const OPENING: u64 = 1;
    pub const FOR_LATE_CLICK: u64 = 3;
    pub const HELD_BACK: u64 = 4;
}

/// What random numbers are for. Each purpose has a sequence of its own.
#[derive(Clone, Copy)]
enum Purpose {
    Names,
    Bids,
    ImpressionId,
    Impression,
    ClickKind,
    Click,
    ClickId,
    Budget,
    Garbage,
    Heartbeat,
    Adjustment,
    AdjustmentId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClickKind {
    Usual,
    /// Sent long after its `ts`, which may lie outside its impression's attribution.
    Late,
    /// Sent before its impression, which is held back.
    Early,
    Duplicate,
    Orphan,
}

/// All the input of one run. A clone plays on from where the original was.
#[derive(Clone)]
pub(crate) struct Script {
    load: Load,
    start_ms: i64,
    partitions: [u32; 5],
    /// How many producers take turns to send a beat's bids.
    producers: u64,
    advertisers: Arc<Advertisers>,
    beats_per_second: f64,
    last_beat: u64,
    /// The last beat as it was planned. Orphans click on impressions beyond it.
    latest_beat: u64,
    /// For each lane, how many beats a click follows its impression.
    ages: [u64; LANES as usize],
    /// For each lane, how many beats a held-back impression follows its click.
    delays: [u64; LANES as usize],
    /// For each advertiser, what its usual clicks have cost so far, and how many budgets it had.
    accounts: Vec<(u64, u64)>,
}

impl Script {
    /// `partitions` is by [`Stream::INPUTS`], and `start_ms` is the first beat's Unix time.
    pub fn new(load: Load, partitions: [u32; 5], start_ms: i64) -> Self {
        let beats_per_second = load.rate as f64 / EVENTS_PER_BEAT as f64;
        let in_beats = |seconds: f64| ((seconds * beats_per_second) as u64).next_multiple_of(LANES);
        let place = |lane: usize| lane as f64 / (LANES - 1) as f64;
        let quickest = QUICKEST_CLICK.as_secs_f64();
        let spread = 0.9 * load.params.attribution.as_secs_f64() / quickest;
        let grace = load.params.grace;
        let delay = |lane| match place(lane) {
            1.0 => (2 * grace + FAR_BEYOND).as_secs_f64(),
            share => share * WITHIN_GRACE * grace.as_secs_f64(),
        };
        let last_beat = (load.duration.as_secs_f64() * beats_per_second) as u64;
        Self {
            start_ms,
            partitions,
            producers: if load.mess.mixed_producers { Habits::MIXED.len() as u64 } else { 1 },
            advertisers: Arc::new(Advertisers::new(draw(load.seed, Purpose::Names, 0) as u32)),
            beats_per_second,
            last_beat,
            latest_beat: last_beat,
            ages: std::array::from_fn(|lane| in_beats(quickest * spread.powf(place(lane)))),
            delays: std::array::from_fn(|lane| in_beats(delay(lane)) + LANES),
            accounts: vec![(0, 0); Advertisers::COUNT],
            load,
        }
    }

    /// Has a fleet send the events. Each of its producers keeps its bids to a partition of its own.
    pub fn with_producers(self, producers: u32) -> Self {
        Self { producers: producers.into(), ..self }
    }

    /// Which of the fleet sends an event. The clicks of one impression share a producer, so that
    /// they keep their order, unless the producers are mixed.
    pub fn producer_of(&self, beat: u64, event: &Event) -> u32 {
        let turn = match event {
            Event::Impression(impression) => impression.id.0,
            Event::Click(click) if self.load.mess.mixed_producers => click.id.0,
            Event::Click(click) => click.impression_id.0,
            // A partition's heartbeats are evenly spaced, and so might all fall to one producer.
            Event::Heartbeat { .. } => draw(self.load.seed, Purpose::Heartbeat, beat),
            _ => beat,
        };
        (turn % self.producers) as u32
    }

    /// When a producer sends its events of this beat, from the start of the run.
    pub fn sent_at(&self, beat: u64, producer: u32) -> Duration {
        self.habits(producer.into()).sends_at(self.due(beat), self.load.params.grace)
    }

    /// The partition in which the job expects the events of an impression id.
    pub fn own_partition(&self, impression_id: Id) -> u32 {
        Placement::Murmur2.partition(impression_id, impression_id, self.partitions(Stream::Clicks))
    }

    /// The partition to which the impression with this id is sent.
    pub fn impression_partition(&self, id: Id) -> u32 {
        self.habits(id.0).placement.partition(id, id, self.partitions(Stream::Impressions))
    }

    /// Those of the producer whose `turn` it is.
    fn habits(&self, turn: u64) -> &'static Habits {
        match self.load.mess {
            mess if mess.mixed_producers => &Habits::MIXED[(turn % self.producers) as usize],
            mess if mess.misplace => &Habits::MISPLACING,
            _ => &Habits::PLAIN,
        }
    }

    /// What that producer's clock shows at a beat.
    fn clock(&self, beat: u64, turn: u64) -> i64 {
        self.ts(beat) + self.habits(turn).clock_ms(self.load.params.grace)
    }

    pub fn load(&self) -> &Load {
        &self.load
    }

    pub fn advertisers(&self) -> &Arc<Advertisers> {
        &self.advertisers
    }

    pub fn partitions(&self, stream: Stream) -> u32 {
        self.partitions[stream as usize]
    }

    /// The last beat has only heartbeats, far enough ahead to close every window and pass every click.
    pub fn last_beat(&self) -> u64 {
        self.last_beat
    }

    /// How far ahead an early click's impression can be.
    pub fn foresight(&self) -> Duration {
        let has_early_clicks = self.load.mess.late > 0.0;
        self.due(if has_early_clicks { self.delays[LANES as usize - 1] + 1 } else { 0 })
    }

    /// Brings the last beat forward, to a time that is at least [`Script::foresight`] after all that
    /// has been played. Then none of that depends on the change.
    pub fn end_at(&mut self, time: Duration) {
        self.last_beat = (time.as_secs_f64() * self.beats_per_second) as u64;
    }

    /// When a beat is to be sent, from the start of the run.
    pub fn due(&self, beat: u64) -> Duration {
        Duration::from_micros((beat as f64 * 1e6 / self.beats_per_second) as u64)
    }

    /// The same as a Unix time.
    pub fn ts(&self, beat: u64) -> i64 {
        self.start_ms + self.due(beat).as_millis() as i64
    }

    /// Hands `emit` the events of one stream in one beat, with their partitions, in order.
    /// For `budgets`, every beat must be played, once and in turn.
    pub fn play(&mut self, beat: u64, stream: Stream, mut emit: impl FnMut(u32, &Event)) {
        let (ts, partitions) = (self.ts(beat), self.partitions(stream));
        if beat == self.last_beat {
            let latest = (0..self.producers).map(|it| self.clock(beat, it)).fold(ts, i64::max);
            let margin = self.load.params.skew + self.load.params.lateness;
            let ts = (latest / WINDOW_MS + 1) * WINDOW_MS + margin.as_millis() as i64;
            if stream.has_events() {
                (0..partitions).for_each(|partition| emit(partition, &Event::Heartbeat { ts }));
            }
            return;
        }
        match stream {
            Stream::Bids => self.bids(beat, &mut emit),
            Stream::Impressions => {
                for number in beat * IMPRESSIONS_PER_BEAT..(beat + 1) * IMPRESSIONS_PER_BEAT {
                    let impression = self.impression(number);
                    emit(self.impression_partition(impression.id), &Event::Impression(impression));
                }
            }
            Stream::Clicks => {
                let click = self.click(beat);
                let placement = self.habits(click.id.0).placement;
                let partition = placement.partition(click.impression_id, click.id, partitions);
                emit(partition, &Event::Click(click));
            }
            Stream::Adjustments => self.adjustments(beat, &mut emit),
            _ => self.budgets(beat, &mut emit),
        }
        if stream.has_events() {
            // One a second on each partition, since a quiet one would hold every window open.
            for turn in self.turns(beat, partitions.into()) {
                let own = self.clock(beat, draw(self.load.seed, Purpose::Heartbeat, beat));
                let partition = turn % u64::from(partitions);
                let ts = if partition == 0 && own > ts { ts + WILD_HEARTBEAT_MS } else { own };
                emit(partition as u32, &Event::Heartbeat { ts });
            }
        }
        let mut dice = self.dice(Purpose::Garbage, beat);
        if dice.random_bool(self.load.mess.garbage) && dice.random_range(0..4) == stream as usize {
            let flaw = Flaw::ALL[dice.random_range(0..Flaw::ALL.len())];
            let (id, advertiser) = (Id(dice.random()), self.advertisers.pick(&mut dice));
            let garbage = Garbage { stream, flaw, id, advertiser, ts };
            emit(dice.random_range(0..partitions), &Event::Garbage(garbage));
        }
    }

    fn bids(&self, beat: u64, emit: &mut impl FnMut(u32, &Event)) {
        let partitions = u64::from(self.partitions(Stream::Bids));
        let first = beat % self.producers * partitions / self.producers;
        let partition = ((first + beat / self.producers / STICKY_BEATS) % partitions) as u32;
        let (now, has_late) = (self.clock(beat, beat), self.kind(beat) == ClickKind::Late);
        let mut dice = self.dice(Purpose::Bids, beat);
        for index in 0..BIDS_PER_BEAT {
            let delay =
                if has_late && index == 0 { dice.random_range(0..2 * WINDOW_MS) } else { 0 };
            let (id, advertiser) = (Id(dice.random()), self.advertisers.pick(&mut dice));
            let price = dice.random_range(100..20_000);
            emit(partition, &Event::Bid { id, advertiser, price, ts: now - delay });
        }
    }

    fn impression(&self, number: u64) -> Impression {
        let beat = number / IMPRESSIONS_PER_BEAT;
        let mut shown = beat;
        if number % IMPRESSIONS_PER_BEAT == slot::HELD_BACK
            && let Some(clicked) = beat.checked_sub(self.delays[lane(beat)])
            && self.kind(clicked) == ClickKind::Early
        {
            shown = clicked;
        }
        let mut dice = self.dice(Purpose::Impression, number);
        let id = Id(draw(self.load.seed, Purpose::ImpressionId, number));
        Impression {
            number,
            id,
            advertiser: self.advertisers.pick(&mut dice),
            cpc: dice.random_range(CPC_MICROS),
            ts: self.clock(shown, id.0),
            due: self.habits(id.0).sends_at(self.due(beat), self.load.params.grace),
        }
    }

    fn kind(&self, beat: u64) -> ClickKind {
        let mess = self.load.mess;
        let mut roll = draw(self.load.seed, Purpose::ClickKind, beat) as f64 / u64::MAX as f64;
        let unusual = [
            (ClickKind::Late, mess.late),
            (ClickKind::Early, mess.late),
            (ClickKind::Duplicate, mess.duplicates),
            (ClickKind::Orphan, mess.orphans),
        ];
        let found = unusual.into_iter().find(|&(_, share)| {
            roll -= share;
            roll < 0.0
        });
        found.map_or(ClickKind::Usual, |(kind, _)| kind)
    }

    fn click(&self, beat: u64) -> Click {
        let (id, params) = (Id(draw(self.load.seed, Purpose::ClickId, beat)), &self.load.params);
        let (kind, now) = (self.kind(beat), self.clock(beat, id.0));
        let mut dice = self.dice(Purpose::Click, beat);
        let number = match kind {
            ClickKind::Duplicate => {
                let gap = dice.random_range(0..=beat.min(2 * self.beats_per_second as u64));
                self.clicked(beat - gap)
            }
            _ => self.clicked(beat),
        };
        let impression =
            (number < self.last_beat * IMPRESSIONS_PER_BEAT).then(|| self.impression(number));
        let ts = match impression {
            Some(Impression { ts: shown, .. }) if kind == ClickKind::Late => {
                let expiry = shown + params.attribution.as_millis() as i64;
                let earliest = shown - params.skew.as_millis() as i64;
                let edges = [earliest - 1, earliest, expiry, expiry + 1].map(|it| it.min(now));
                let anytime = dice.random_range(shown.min(now)..=now);
                edges.get(dice.random_range(0..2 * edges.len())).copied().unwrap_or(anytime)
            }
            _ => now,
        };
        Click {
            id,
            impression_id: Id(draw(self.load.seed, Purpose::ImpressionId, number)),
            ts,
            due: self.habits(id.0).sends_at(self.due(beat), params.grace),
            impression,
        }
    }

    /// The number of the impression that a beat's click is on. It may lie beyond the run's end.
    fn clicked(&self, beat: u64) -> u64 {
        let (shown, slot) = match self.kind(beat) {
            ClickKind::Late => (beat - self.lateness_of_click(beat), slot::FOR_LATE_CLICK),
            ClickKind::Early => (beat + self.delays[lane(beat)], slot::HELD_BACK),
            ClickKind::Orphan => (self.latest_beat + beat, slot::USUAL),
            ClickKind::Usual | ClickKind::Duplicate => {
                match beat.checked_sub(self.ages[lane(beat)]) {
                    Some(shown) => (shown, slot::USUAL),
                    None => (beat / 2, slot::OPENING + beat % 2),
                }
            }
        };
        shown * IMPRESSIONS_PER_BEAT + slot
    }

    /// How many beats a late click follows its impression. For one in eight, that has been let go.
    fn lateness_of_click(&self, beat: u64) -> u64 {
        let (params, roll) = (&self.load.params, draw(self.load.seed, Purpose::Click, beat));
        let in_beats = |time: Duration| (time.as_secs_f64() * self.beats_per_second) as u64;
        let hopeless = in_beats(params.holding_time() + params.grace + FAR_BEYOND);
        let oldest = in_beats(params.attribution + params.grace.mul_f64(WITHIN_GRACE));
        if roll >> 61 == 0 && hopeless <= beat { hopeless } else { roll % (beat.min(oldest) + 1) }
    }

    /// Budgets lie a little ahead of spending, so that most are crossed before they are replaced.
    fn budgets(&mut self, beat: u64, emit: &mut impl FnMut(u32, &Event)) {
        let click = self.click(beat);
        if let Some(impression) = click.impression
            && self.kind(beat) == ClickKind::Usual
        {
            self.accounts[impression.advertiser].0 += impression.cpc;
        }
        for number in self.turns(beat, BUDGETS_PER_SECOND) {
            let mut dice = self.dice(Purpose::Budget, number);
            let advertiser = self.advertisers.pick(&mut dice);
            let clicks_per_second = self.beats_per_second * self.advertisers.share(advertiser);
            let headroom = (2.0 + 0.1 * clicks_per_second) * CPC_MICROS.end as f64 / 2.0;
            let (spent, count) = &mut self.accounts[advertiser];
            let rough =
                spent.saturating_add_signed((headroom * dice.random_range(-0.1..1.0)) as i64);
            // The last digits count the budgets, so that a cutoff says which one it is for.
            let amount = rough / 10_000 * 10_000 + *count % 10_000;
            *count += 1;
            let name = self.advertisers.name(advertiser).as_bytes();
            let partition = partition_of(name, self.partitions(Stream::Budgets));
            let ts = self.ts(beat);
            match self.load.mess.adjustments > 0.0 && dice.random_ratio(1, 10) {
                true => emit(partition, &Event::CancelledBudget { advertiser, ts }),
                false => emit(partition, &Event::Budget { advertiser, amount, ts }),
            }
        }
    }

    /// Each id comes about twice, and now and then with another amount. Most are refunds of a few clicks.
    fn adjustments(&self, beat: u64, emit: &mut impl FnMut(u32, &Event)) {
        for number in self.turns(beat, self.load.mess.adjustments * self.beats_per_second) {
            let mut dice = self.dice(Purpose::Adjustment, number);
            let id_number = (number / 2).saturating_sub(dice.random_range(0..8));
            let mut of_id = self.dice(Purpose::AdjustmentId, id_number);
            let (id, advertiser) = (Id(of_id.random()), self.advertisers.pick(&mut of_id));
            let (most, dice) = (
                CPC_MICROS.end as i64,
                if dice.random_ratio(1, 5) { &mut dice } else { &mut of_id },
            );
            let (amount, ts) = (dice.random_range(-2 * most..most), self.ts(beat));
            let name = self.advertisers.name(advertiser).as_bytes();
            let partition = partition_of(name, self.partitions(Stream::Adjustments));
            emit(partition, &Event::Adjustment(Adjustment { id, advertiser, amount, ts, number }));
        }
    }

    /// Which turns of something that happens `per_second` fall in `beat`.
    fn turns(&self, beat: u64, per_second: f64) -> Range<u64> {
        let before = |beat: u64| (beat as f64 * per_second / self.beats_per_second) as u64;
        before(beat)..before(beat + 1)
    }

    fn dice(&self, purpose: Purpose, number: u64) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(draw(self.load.seed, purpose, number))
    }
}

fn lane(beat: u64) -> usize {
    (beat % LANES) as usize
}

/// A random-looking number. Different `number`s never give the same one, so it can be an id.
fn draw(seed: u64, purpose: Purpose, number: u64) -> u64 {
    fn scramble(x: u64) -> u64 {
        let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ x >> 31
    }
    scramble(scramble(scramble(seed) ^ purpose as u64).wrapping_add(number))
}

#[cfg(test)]
mod tests;
