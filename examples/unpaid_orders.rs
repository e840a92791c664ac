//! Raises an alert for each order that is not paid in time. The payment may be logged first.
//!
//! ```text
//! unpaid-orders worker &
//! unpaid-orders start unpaid-orders --param deadline=15m
//! tagline stream write orders '{"order":7,"ts":1000}'
//! tagline stream read unpaid --follow
//! ```

use std::process::ExitCode;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_stream::{
    Definition, Either, Job, Out, Process, Sink, Source, Table, Time, Timers, millis,
};

/// The job.
pub const UNPAID_ORDERS: Definition = Definition::new("unpaid-orders", unpaid_orders);

/// An order, or its payment.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Event {
    order: u64,
    ts: Time,
}

fn unpaid_orders(job: &mut Job) {
    let deadline = millis(job.duration("deadline", Duration::from_secs(15 * 60)));
    let mut read =
        |stream| job.read(Source::json(stream).timed_by(|it: &Event| it.ts)).key_by(|it| it.order);
    read("orders")
        .connect(read("payments"))
        .process(|state| Watch { deadline, open: state.table("open"), due: state.timers("due") })
        .write(Sink::json("unpaid").keyed_by(|order: &Event| order.order));
}

#[derive(Default, Serialize, Deserialize)]
struct Times {
    placed: Option<Time>,
    paid: Option<Time>,
}

struct Watch {
    deadline: Time,
    open: Table<u64, Times>,
    due: Timers<u64>,
}

impl Process for Watch {
    type Key = u64;
    type In = Either<Event, Event>;
    type Out = Event;

    fn on_event(&mut self, order: &u64, event: Self::In, out: &mut Out<'_, Event>) {
        let mut times = self.open.entry(order);
        match event {
            Either::Left(order) => times.placed = Some(order.ts),
            Either::Right(payment) => times.paid = Some(payment.ts),
        }
        // For a payment, the timer only clears it away if its order never comes.
        self.due.set(order, out.time().saturating_add(self.deadline));
    }

    fn on_timer(&mut self, &order: &u64, out: &mut Out<'_, Event>) {
        if let Some(Times { placed: Some(ts), paid }) = self.open.remove(&order)
            && paid.is_none_or(|paid| paid >= ts.saturating_add(self.deadline))
        {
            out.emit(Event { order, ts });
        }
    }
}

fn main() -> ExitCode {
    tagline_stream::main(&[UNPAID_ORDERS])
}

#[test]
fn only_orders_that_were_not_paid_in_time_are_reported() {
    let mut job = tagline_stream::Rehearsal::new(UNPAID_ORDERS);
    for (order, minute) in [(1, 1), (2, 15), (9, 60)] {
        job.send("payments", "", &Event { order, ts: minute * 60_000 });
    }
    for (order, minute) in [(1, 0), (2, 0), (3, 0), (9, 59)] {
        job.send("orders", "", &Event { order, ts: minute * 60_000 });
    }
    assert_eq!(job.take::<Event>("unpaid"), [2, 3].map(|order| Event { order, ts: 0 }));
}
