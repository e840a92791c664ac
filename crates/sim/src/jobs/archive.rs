//! A store with an archive, on the side of the job. A wrong answer from it fails its task, which ends the run.

use std::time::Duration;

use tagline_stream::{Job, Novelty, Once, Out, Process, State, Stream, Time};

use super::job::{PREFETCHES, Payment};

const HORIZON: Duration = Duration::from_secs(3);
/// One payment in this many is remembered, and looks an earlier one up.
const PERIOD: u64 = 2;

/// Remembers payments of a partition, with its number for a time.
struct Archivist(Once<u64>);

/// The earlier payment that this one looks up, if any.
fn sought(&Payment { number, .. }: &Payment) -> Option<u64> {
    let earlier = || number.wrapping_mul(0x9E37_79B9) / 7 % number / PERIOD * PERIOD;
    (number > 0 && number.is_multiple_of(PERIOD)).then(earlier)
}

impl Process for Archivist {
    type Key = u32;
    type In = Payment;
    type Out = ();

    fn prefetch(&mut self, _: &u32, payment: &Payment) {
        sought(payment).iter().chain([&payment.number]).for_each(|it| self.0.prefetch(it));
    }

    fn prefetch_archived(&mut self, _: &u32, payment: &Payment, _: Time) {
        if let Some(number) = sought(payment).filter(|_| PREFETCHES.get()) {
            self.0.prefetch_archived(&number, number as Time, 0);
        }
    }

    fn on_event(&mut self, _: &u32, payment: Payment, _: &mut Out<'_, ()>) {
        if let Some(number) = sought(&payment) {
            let novelty = self.0.check(&number, number as Time);
            assert_ne!(novelty, Novelty::New, "payment {number} is lost at {payment:?}");
        }
        if payment.number.is_multiple_of(PERIOD) {
            self.0.insert(&payment.number, payment.number as Time, Time::MAX);
        }
    }
}

pub(super) fn with_archive(job: &mut Job, payments: Stream<Payment>) -> Stream<Payment> {
    job.horizon(HORIZON);
    let (payments, copies) = payments.branch(Payment::clone);
    let make = |state: &mut State<u32>| Archivist(state.archived_once("payments taken"));
    _ = copies.key_by(|payment| payment.partition).already_partitioned().process(make);
    payments
}
