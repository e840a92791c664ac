//! The watermark of a quiet partition, for a source that has an [idle timeout](crate::api::Source::idle_timeout).
//!
//! It follows from the job's ticks and their places among the records, so a task that reads them late or again
//! decides alike. The watermark is the log's time as it was one timeout of *age* ago. Age stands still in an
//! outage, so producers have the whole timeout afterwards to deliver what they could not before.
//! After a restore the timeout starts with the job's first record, since the input that was lost has to be sent again.

use serde::{Deserialize, Serialize};
use tagline_state::{Table, Time};

/// A quiet partition's own shard may give no tick, as while the partition moves. So any shard's tick counts once its own has had none for this
/// long, but as so much earlier, to allow for the difference between their clocks.
pub const FOREIGN_TICK_MS: Time = 10_000;

pub struct Idleness {
    pub timeout: Time,
    pub lateness: Time,
    pub saved: Table<(), Quiet>,
}

/// One partition, as of the last tick that counted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Quiet {
    age: Time,
    next_birth: Time,
    /// The offset of its next record, and the age since which that has been so.
    offset: u64,
    since: Time,
    /// By how much the log's time was ahead of age, at least a timeout ago.
    lead: Time,
    /// A later lead, and the age at which it was seen.
    next_lead: (Time, Time),
    watermark: Time,
}

/// A tick, as one partition sees it.
pub struct Tick {
    pub age: Time,
    /// No record before the tick was logged at a greater age than this.
    pub last_birth: Time,
    /// The same for the next tick.
    pub next_birth: Time,
    /// The steady time of the tick's shard, or its logged time if no record can be behind that.
    pub time: Time,
    pub is_from_home: bool,
    /// Whether old events are about to be sent again.
    pub awaits_input: bool,
    /// The offset of the partition's next record.
    pub offset: u64,
    /// The tick takes its watermark no further than this.
    pub limit: Time,
}

impl Idleness {
    /// The watermark that ticks have given the partition.
    pub fn watermark(&mut self) -> Time {
        self.saved.get(&()).map_or(Time::MIN, |it| it.watermark)
    }

    pub fn take(&mut self, tick: Tick) {
        let Tick { age, last_birth, next_birth, time, is_from_home, awaits_input, offset, limit } =
            tick;
        let saved = self.saved.get(&()).map(|it| *it);
        let slack = if is_from_home { 0 } else { FOREIGN_TICK_MS };
        if age <= saved.map_or(0, |it| it.age).saturating_add(slack) {
            return;
        }
        // After a rescale, the task may know of later ticks than this partition has come to.
        let since = saved.map_or(last_birth, |it| it.next_birth).min(age);
        let (lead, watermark) = ((time - slack).saturating_sub(age), Time::MIN);
        let first =
            Quiet { age, next_birth, offset, since, lead, next_lead: (lead, age), watermark };
        let mut quiet = Quiet { age, next_birth, ..saved.unwrap_or(first) };
        if quiet.offset != offset {
            (quiet.offset, quiet.since) = (offset, since);
        }
        if awaits_input {
            quiet.since = age;
        }
        let then = age.saturating_sub(self.timeout);
        if quiet.next_lead.1 <= then {
            quiet.lead = if self.timeout == 0 { lead } else { quiet.next_lead.0 };
            quiet.next_lead = (lead, age);
        }
        if quiet.since <= then && !awaits_input {
            let time = then.saturating_add(quiet.lead.min(lead));
            quiet.watermark = quiet.watermark.max(time.saturating_sub(self.lateness).min(limit));
        }
        self.saved.insert(&(), quiet);
    }
}
