//! What one event costs a job's real tasks, on one thread and without a log or sockets.
//!
//! ```text
//! cargo run --release --example event_cost -- JOB EVENTS_PER_TURN [PARTITIONS] [SECONDS] [PARAMETER=VALUE...]
//! valgrind --tool=callgrind --toggle-collect='*Thread::run' target/release/examples/event_cost billing 100 4 10
//! ```
//!
//! The job is `billing`, `visits` or `unpaid-orders`. Each partition gets 10,000 events in each simulated
//! second, as it does at 2,000,000 events a second on 200 partitions. Only the time in turns and in
//! making markers is counted. The digest of the output shows that two builds give the same results.
//! With `FORMAT=avro` or `protobuf`, billing gets those, which are never stored as columns.

mod binary;
mod load;
mod thread;
#[expect(dead_code, reason = "only its job is needed")]
#[path = "../../../../examples/unpaid_orders.rs"]
mod unpaid_orders;
#[expect(dead_code, reason = "only its job is needed")]
#[path = "../../../../examples/visits.rs"]
mod visits;

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use tagline_stream::JobSpec;

use load::Load;
use thread::Thread;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The time between two events of one partition.
const EVENT_PERIOD: Duration = Duration::from_micros(100);
const USAGE: &str = "usage: event_cost billing|visits|unpaid-orders EVENTS_PER_TURN [PARTITIONS] [SECONDS] [PARAMETER=VALUE...]";

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock").into()
}

fn main() -> Result<(), &'static str> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize, default: u32| {
        let number = arguments.get(at).map_or(Some(default), |it| it.parse().ok());
        number.filter(|&it| it > 0).ok_or(USAGE)
    };
    let (turn_events, partitions, seconds) = (number(1, 100)?, number(2, 16)?, number(3, 30)?);
    let (definition, params, recipe): (_, &[_], load::Recipe) =
        match arguments.first().ok_or(USAGE)?.as_str() {
            "billing" => (
                tagline_billing::BILLING,
                &[("attribution", "60s"), ("grace", "10s")],
                load::billing,
            ),
            "visits" => (visits::VISITS, &[("gap", "4s")], load::visits),
            "unpaid-orders" => (unpaid_orders::UNPAID_ORDERS, &[("deadline", "3s")], load::orders),
            _ => return Err(USAGE),
        };
    let given = arguments.iter().skip(4).map(|it| it.split_once('=').ok_or(USAGE));
    let params = [params, &given.collect::<Result<Vec<_>, _>>()?].concat();
    let spec = JobSpec {
        partitions: Some(partitions),
        tasks: Some(2 * partitions),
        params: params.iter().map(|&(name, value)| (name.into(), value.into())).collect(),
        ..JobSpec::default()
    };
    let serializer =
        binary::Serializer::new(std::env::var("FORMAT").as_deref().unwrap_or("json").parse()?);
    let (mut thread, mut load) =
        (Thread::new(definition, &spec), Load::new(recipe, partitions, serializer));
    let (mut now, mut spent, mut events) = (Duration::ZERO, Duration::ZERO, 0);
    while now.as_secs() < seconds.into() {
        now += EVENT_PERIOD * turn_events;
        for partition in 0..partitions {
            load.send(&mut thread, partition, now, turn_events);
        }
        let start = cpu_time();
        thread.run(now);
        spent += cpu_time() - start;
        thread.read_output();
        events += u64::from(turn_events * partitions);
    }
    println!(
        "{} ns and {:.1} bytes of markers an event; {events} events, {} markers, {} rows with digest {:08x}",
        spent.as_nanos() as u64 / events,
        thread.marker_bytes as f64 / events as f64,
        thread.markers,
        thread.rows,
        thread.digest
    );
    Ok(())
}
