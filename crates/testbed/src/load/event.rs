//! Input events, and their form on the wire.

use std::fmt;
use std::io::Write;
use std::time::Duration;

use rand::Rng;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;
use rustc_hash::FxHashMap;

use super::garbage::Garbage;
use super::habits::{Habits, Numbers, Placement};

/// The id of a bid, an impression or a click: sixteen hex digits that look random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Id(pub u64);

impl Id {
    pub fn parse(text: &str) -> Option<Self> {
        let id = Self(u64::from_str_radix(text, 16).ok()?);
        (id.digits() == text.as_bytes()).then_some(id)
    }

    pub fn digits(self) -> [u8; 16] {
        std::array::from_fn(|at| b"0123456789abcdef"[(self.0 >> (60 - 4 * at)) as usize & 15])
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// An advertiser's rank: 0 has the most traffic.
pub(crate) type Advertiser = usize;

/// The advertisers of a run: their names, and how traffic is shared among them.
pub(crate) struct Advertisers {
    names: Vec<String>,
    ranks: FxHashMap<String, Advertiser>,
    shares: Vec<f64>,
    popularity: WeightedAliasIndex<f64>,
}

impl Advertisers {
    pub const COUNT: usize = 9_000;
    const ZIPF_EXPONENT: f64 = 1.1;

    /// The names differ with `salt`, so that no placement of keys is lucky in every run.
    pub fn new(salt: u32) -> Self {
        let name = |rank: u32| format!("adv-{:08x}", (rank ^ salt).wrapping_mul(0x9e37_79b1));
        let names: Vec<_> = (0..Self::COUNT as u32).map(name).collect();
        let weights = (1..=Self::COUNT).map(|rank| (rank as f64).powf(-Self::ZIPF_EXPONENT));
        let sum: f64 = weights.clone().sum();
        let shares: Vec<_> = weights.map(|weight| weight / sum).collect();
        let popularity = WeightedAliasIndex::new(shares.clone()).expect("the shares are positive");
        Self { ranks: names.iter().cloned().zip(0..).collect(), names, shares, popularity }
    }

    pub fn name(&self, advertiser: Advertiser) -> &str {
        &self.names[advertiser]
    }

    pub fn named(&self, name: &str) -> Option<Advertiser> {
        self.ranks.get(name).copied()
    }

    pub fn share(&self, advertiser: Advertiser) -> f64 {
        self.shares[advertiser]
    }

    pub fn pick(&self, dice: &mut impl Rng) -> Advertiser {
        self.popularity.sample(dice)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Impression {
    /// Dense over a run.
    pub number: u64,
    pub id: Id,
    pub advertiser: Advertiser,
    pub cpc: u64,
    pub ts: i64,
    /// When it is sent, from the start of the run.
    pub due: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Click {
    pub id: Id,
    pub impression_id: Id,
    pub ts: i64,
    /// When it is sent, from the start of the run.
    pub due: Duration,
    /// The impression with that id, if the run has one, before the click or after. It is not sent.
    pub impression: Option<Impression>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Adjustment {
    pub id: Id,
    pub advertiser: Advertiser,
    pub amount: i64,
    pub ts: i64,
    /// No two records have the same. It is sent as the `note`.
    pub number: u64,
}

/// One record of an input stream.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    Bid { id: Id, advertiser: Advertiser, price: u64, ts: i64 },
    Impression(Impression),
    Click(Click),
    Budget { advertiser: Advertiser, amount: u64, ts: i64 },
    CancelledBudget { advertiser: Advertiser, ts: i64 },
    Adjustment(Adjustment),
    Heartbeat { ts: i64 },
    Garbage(Garbage),
}

impl Event {
    /// The time by which it moves its partition's watermark.
    pub fn ts(&self) -> Option<i64> {
        match *self {
            Self::Bid { ts, .. } | Self::Heartbeat { ts } => Some(ts),
            Self::Impression(Impression { ts, .. }) | Self::Click(Click { ts, .. }) => Some(ts),
            Self::Budget { .. }
            | Self::CancelledBudget { .. }
            | Self::Adjustment(_)
            | Self::Garbage(_) => None,
        }
    }
}

/// Writes events as one producer's Kafka records, without allocating.
pub(crate) struct Encoder {
    habits: &'static Habits,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Encoder {
    pub fn new(habits: &'static Habits) -> Self {
        Self { habits, key: Vec::new(), value: Vec::new() }
    }

    /// The record's key and value.
    pub fn encode(
        &mut self,
        event: &Event,
        advertisers: &Advertisers,
    ) -> (Option<&[u8]>, Option<&[u8]>) {
        self.key.clear();
        self.value.clear();
        self.value.extend_from_slice(self.habits.framing.before);
        match *event {
            Event::Bid { id, advertiser, price, ts } => {
                self.text(r#"{"bid_id":"#, id.digits());
                self.text(r#","advertiser":"#, advertisers.name(advertiser));
                self.number(r#","price":"#, price);
                self.end(ts);
            }
            Event::Impression(Impression { id, advertiser, cpc, ts, .. }) => {
                self.key.extend(id.digits());
                self.text(r#"{"impression_id":"#, id.digits());
                self.text(r#","advertiser":"#, advertisers.name(advertiser));
                self.number(r#","cpc":"#, cpc);
                self.end(ts);
            }
            Event::Click(Click { id, impression_id, ts, .. }) => {
                self.key.extend(impression_id.digits());
                self.text(r#"{"click_id":"#, id.digits());
                self.text(r#","impression_id":"#, impression_id.digits());
                self.end(ts);
            }
            Event::Budget { advertiser, amount, ts } => {
                self.key.extend(advertisers.name(advertiser).bytes());
                self.text(r#"{"advertiser":"#, advertisers.name(advertiser));
                self.number(r#","budget":"#, amount);
                self.end(ts);
            }
            Event::CancelledBudget { advertiser, ts } => {
                self.key.extend(advertisers.name(advertiser).bytes());
                self.text(r#"{"cancel":true,"advertiser":"#, advertisers.name(advertiser));
                self.end(ts);
            }
            Event::Adjustment(Adjustment { id, advertiser, amount, ts, number }) => {
                self.key.extend(advertisers.name(advertiser).bytes());
                self.text(r#"{"adjustment_id":"#, id.digits());
                self.text(r#","advertiser":"#, advertisers.name(advertiser));
                self.text(r#","note":"#, number.to_string());
                self.value.extend(format!(r#","amount":{amount}"#).bytes());
                self.end(ts);
            }
            Event::Heartbeat { ts } => {
                self.value.extend(br#"{"heartbeat":true"#);
                self.end(ts);
            }
            Event::Garbage(garbage) => match garbage.value(advertisers) {
                Some(value) => {
                    self.value = value;
                    return (None, Some(&self.value));
                }
                None => return (None, None),
            },
        }
        self.value.extend_from_slice(self.habits.framing.after);
        let has_key = !self.key.is_empty() && self.habits.placement != Placement::Keyless;
        (has_key.then_some(&self.key[..]), Some(&self.value))
    }

    fn text(&mut self, label: &str, text: impl AsRef<[u8]>) {
        self.value.extend_from_slice(label.as_bytes());
        self.value.push(b'"');
        self.value.extend_from_slice(text.as_ref());
        self.value.push(b'"');
    }

    fn number(&mut self, label: &str, number: u64) {
        self.value.extend_from_slice(label.as_bytes());
        let value = &mut self.value;
        match self.habits.numbers {
            Numbers::Plain => value.write_all(itoa::Buffer::new().format(number).as_bytes()),
            Numbers::Decimal => write!(value, "{number}.0"),
            Numbers::Exponent => write!(value, "{number:E}"),
            Numbers::Quoted => write!(value, "\"{number}\""),
        }
        .expect("a vector takes any write");
    }

    fn end(&mut self, ts: i64) {
        self.number(r#","ts":"#, ts as u64);
        self.value.push(b'}');
    }
}
