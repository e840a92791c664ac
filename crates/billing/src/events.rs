//! The four inputs that every billing job has, and what makes one bad (rule 7).

use serde::{Deserialize, Serialize};
pub use tagline_stream::Id;
use tagline_stream::{Decoded, LogClocks, Message, Source, Time};

use crate::json::{Field, fields, flat_fields};
use crate::ledger::Entry;

const MAX_PRICE: u64 = 1_000_000_000;
pub const MAX_BUDGET: u64 = 1_000_000_000_000_000;
const HOUR_MS: Time = 3_600_000;
const TEN_YEARS_MS: u64 = 315_576_000_000;

pub type Decoding<T> = Result<Decoded<T>, String>;

pub struct Bid {
    pub advertiser: Id,
}

#[derive(Serialize, Deserialize)]
pub struct Impression {
    pub impression_id: Id,
    pub advertiser: Id,
    pub cpc: u64,
    pub logged: Time,
    /// The same by a clock that a jump of the nodes' clocks cannot carry far ahead.
    pub steady: Time,
    /// Where it was logged, which need not be its own partition.
    pub partition: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Click {
    pub click_id: Id,
    pub impression_id: Id,
    /// By the nodes' clocks, which go back after a wrong jump, as the log's time does not.
    pub logged: Time,
}

#[derive(Serialize, Deserialize)]
pub struct Budget {
    pub advertiser: Id,
    pub budget: u64,
}

/// A bid or an impression, which the log may store as columns. Each has three fields of its own.
pub trait BulkEvent: Sized + 'static {
    /// Those fields, and then `ts` and `heartbeat`.
    const FIELDS: [&'static str; 5];

    fn new(own: [Field<'_>; 3], message: &Message<'_>, clocks: LogClocks) -> Result<Self, String>;

    #[inline(always)]
    fn decode(
        [own @ .., ts, heartbeat]: [Field<'_>; 5],
        message: &Message<'_>,
        clocks: LogClocks,
    ) -> Decoding<Self> {
        timed(
            message,
            ts,
            heartbeat,
            #[inline(always)]
            || Self::new(own, message, clocks),
        )
    }

    fn source(stream: &str) -> Source<Self> {
        Source::with_clocks(stream, |message, clocks| {
            Self::decode(fields(message, Self::FIELDS)?, message, clocks)
        })
        .with_columns(Self::FIELDS, |values, message, clocks| {
            Self::decode(flat_fields(Self::FIELDS, values), message, clocks).ok()
        })
    }
}

impl BulkEvent for Bid {
    const FIELDS: [&'static str; 5] = ["bid_id", "advertiser", "price", "ts", "heartbeat"];

    #[inline(always)]
    fn new(
        [bid_id, advertiser, price]: [Field<'_>; 3],
        _: &Message<'_>,
        _: LogClocks,
    ) -> Result<Self, String> {
        bid_id.check_id()?;
        price.number(MAX_PRICE)?;
        Ok(Self { advertiser: advertiser.id()? })
    }
}

impl BulkEvent for Impression {
    const FIELDS: [&'static str; 5] = ["impression_id", "advertiser", "cpc", "ts", "heartbeat"];

    #[inline(always)]
    fn new(
        [impression_id, advertiser, cpc]: [Field<'_>; 3],
        message: &Message<'_>,
        clocks: LogClocks,
    ) -> Result<Self, String> {
        Ok(Self {
            impression_id: impression_id.id()?,
            advertiser: advertiser.id()?,
            cpc: cpc.number(MAX_PRICE)?,
            logged: message.logged,
            steady: clocks.steady,
            partition: message.partition,
        })
    }
}

impl Click {
    pub const FIELDS: [&'static str; 4] = ["click_id", "impression_id", "ts", "heartbeat"];

    pub fn source(stream: &str) -> Source<Self> {
        Source::with_clocks(stream, |message, clocks| {
            Self::decode(fields(message, Self::FIELDS)?, message, clocks)
        })
    }

    #[inline(always)]
    pub fn decode(
        [click_id, impression_id, ts, heartbeat]: [Field<'_>; 4],
        message: &Message<'_>,
        clocks: LogClocks,
    ) -> Decoding<Self> {
        timed(message, ts, heartbeat, || {
            let (click_id, impression_id) = (click_id.id()?, impression_id.id()?);
            Ok(Self { click_id, impression_id, logged: clocks.wall })
        })
    }
}

impl Budget {
    pub const FIELDS: [&'static str; 5] = ["advertiser", "budget", "cancel", "ts", "heartbeat"];

    pub fn source(stream: &str) -> Source<Entry> {
        Source::with_clocks(stream, |message, clocks| {
            Self::decode(fields(message, Self::FIELDS)?, message, clocks)
        })
    }

    /// That of version 2, to which `cancel` is an unknown field.
    pub fn source_without_cancel(stream: &str) -> Source<Entry> {
        Source::with_clocks(stream, |message, clocks| {
            let [advertiser, budget, cancel, ts, heartbeat] = fields(message, Self::FIELDS)?;
            Self::decode([advertiser, budget, cancel.ignored(), ts, heartbeat], message, clocks)
        })
    }

    pub fn decode(
        [advertiser, budget, cancel, ts, heartbeat]: [Field<'_>; 5],
        message: &Message<'_>,
        _: LogClocks,
    ) -> Decoding<Entry> {
        if heartbeat.is_true() {
            return Err("budgets takes no heartbeats".into());
        }
        timed(message, ts, heartbeat, || {
            let advertiser = advertiser.id()?;
            Ok(match cancel.flag()? {
                true => Entry::CancelledBudget { advertiser },
                false => Entry::Budget(Self { advertiser, budget: budget.number(MAX_BUDGET)? }),
            })
        })
    }
}

/// A heartbeat, or else the event that `rest` makes of the other fields.
#[inline(always)]
pub fn timed<T>(
    message: &Message<'_>,
    ts: Field<'_>,
    heartbeat: Field<'_>,
    rest: impl FnOnce() -> Result<T, String>,
) -> Decoding<T> {
    let ts = ts.number(Time::MAX as u64)? as Time;
    if ts.abs_diff(message.logged) > HOUR_MS as u64 {
        check_distant_time(ts, message.logged)?;
    }
    Ok(if heartbeat.is_true() { Decoded::Heartbeat(ts) } else { Decoded::Event(rest()?, ts) })
}

/// An old `ts` may be right, unless it would be a recent one in another unit.
#[cold]
fn check_distant_time(ts: Time, logged: Time) -> Result<(), String> {
    const AHEAD: &str = "ts is over an hour ahead of the time at which the record was logged";
    let readings = [
        (ts, "milliseconds"),
        (ts.saturating_mul(1000), "seconds"),
        (ts / 1000, "microseconds"),
        (ts / 1_000_000, "nanoseconds"),
    ];
    match readings.into_iter().find(|(ms, _)| ms.abs_diff(logged) <= TEN_YEARS_MS) {
        Some((ms, unit)) if ms != ts => Err(format!("ts seems to be in {unit}, not milliseconds")),
        _ if ts > logged => Err(AHEAD.into()),
        _ => Ok(()),
    }
}
