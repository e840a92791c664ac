//! The job behind a watermark that a fast clock has carried far ahead. Only age then holds the state from
//! which a payment is recalled, in an expiring map and again in an interval join.

use std::time::Duration;

use tagline_stream::{Job, Out, Source, Stream, Time};

use super::Deployment;
use super::job::{COPIES, MEMORY_MS, Noted, Payment};
use super::ticker::TickerProcess;
use crate::{ClientId, World};

const GRACE_MS: Time = 1_000;
const LEAD_MS: Time = 60_000;

/// The payments, each with its own time, but far behind the watermark.
pub(super) fn late_payments(job: &mut Job) -> Stream<Payment> {
    job.grace(Duration::from_millis(GRACE_MS as u64));
    job.read(Source::json(COPIES).timed_by(|payment: &Payment| payment.time + LEAD_MS))
        .filter(|payment| payment.account.is_some())
        .key_by(|payment| payment.partition)
        .already_partitioned()
        .scan("own times", |(): &mut (), it: Payment, out: &mut Out<'_, _>| {
            out.emit_at(it.time, it)
        })
}

/// Passes each payment on once for every time that it meets the one that it recalls.
pub(super) fn paired(noted: Stream<Noted>) -> Stream<Noted> {
    let (recalling, recalled) = noted.branch(|noted| noted.payment.number);
    let recalling = recalling.key_by(|noted| noted.payment.recalls).already_partitioned();
    let recalled = recalled.key_by(u64::clone).already_partitioned();
    recalled.interval_join("recalls", recalling, 0..=MEMORY_MS).map(|(_, noted)| noted)
}

impl Deployment {
    /// Holds the ticker while faults keep the producer from the log. So every payment is logged within the
    /// grace of the one that it recalls, and the checker need excuse none.
    pub(super) fn stay_within_grace(&self, world: &mut World, ticker: ClientId<TickerProcess>) {
        let now = world.now().as_millis() as Time;
        let oldest = world.client(self.producer).oldest_unsaved().unwrap_or(now);
        world.client(ticker).is_held = now - oldest > GRACE_MS - MEMORY_MS - 100;
    }
}
