//! What an event costs a query in SQL, and the same query in Rust. Both run on one thread, without a log or sockets.
//!
//! ```text
//! cargo run --release --example query_cost -- [QUERY|all] [EVENTS] [EVENTS_PER_TURN]
//! ```
//!
//! The two jobs get the same events in turn, so a busy machine slows both alike. Only the time in their tasks is
//! counted, and their results must be equal. The query `features` times those that have no twin in Rust.

mod events;
mod features;
mod twins;

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use tagline_sql::{Action, SQL, Session};
use tagline_stream::{Definition, JobSpec, Rehearsal};

use events::{Events, TABLES};
use twins::{OUTPUT, QUERIES, Query};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITIONS: u32 = 4;
const USAGE: &str = "usage: query_cost [QUERY|all] [EVENTS] [EVENTS_PER_TURN]";

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock").into()
}

/// A job, with what it has spent and written.
struct TimedJob {
    job: Rehearsal,
    spent: Duration,
    /// For each key, the digest of its row. The digests of rows without a key are added up.
    digests: HashMap<Option<Vec<u8>>, u64>,
}

impl TimedJob {
    fn new(definition: Definition, spec: JobSpec, query: &Query) -> Self {
        let spec = JobSpec { partitions: Some(PARTITIONS), ..spec };
        let mut job = Rehearsal::with(definition, &spec).unwrap_or_else(|error| panic!("{error}"));
        // A broker stores as columns what only windows read.
        if query.sql.contains("DESCRIPTOR") {
            job.store_as_columns();
        }
        Self { job, spent: Duration::ZERO, digests: HashMap::new() }
    }

    fn run(&mut self) {
        let start = cpu_time();
        self.job.run();
        self.spent += cpu_time() - start;
        for record in self.job.take_records(OUTPUT) {
            let (mut hasher, is_appended) = (DefaultHasher::new(), record.key.is_none());
            record.value.hash(&mut hasher);
            let digest = self.digests.entry(record.key).or_default();
            *digest = hasher.finish().wrapping_add(if is_appended { *digest } else { 0 });
        }
        self.job.forget_input();
    }
}

/// The nanoseconds that an event takes in SQL and in Rust.
fn race(query: &Query, count: usize, turn_events: usize) -> [f64; 2] {
    let planned = Session::default().prepare(&format!("{TABLES} {}", query.sql));
    let Some(Action::Insert(insert)) = planned.unwrap_or_else(|error| panic!("{error}")).pop()
    else {
        unreachable!("each query ends in an INSERT")
    };
    let twin = Definition::new("twin", query.twin);
    let mut jobs = [(SQL, insert.spec), (twin, JobSpec::default())]
        .map(|(definition, spec)| TimedJob::new(definition, spec, query));
    let (mut events, mut sent, mut first) = (Events::new(), 0, 0);
    while sent < count {
        for partition in 0..PARTITIONS {
            let turn = Vec::from_iter(events.by_ref().take(turn_events));
            for stream in ["auctions", "bids"].into_iter().filter(|it| query.sql.contains(it)) {
                let own = turn.iter().filter(|it| it.0 == stream);
                let records = own.map(|(_, json)| (None, Some(json.as_bytes())));
                sent += records.clone().count();
                for timed in &mut jobs {
                    timed.job.send_batch(stream, partition, records.clone());
                }
            }
        }
        first = 1 - first;
        jobs[first].run();
        jobs[1 - first].run();
    }
    assert!(!jobs[0].digests.is_empty(), "{} needs more events to give a row", query.name);
    assert!(jobs[0].digests == jobs[1].digests, "{} differs from its twin", query.name);
    jobs.map(|it| it.spent.as_nanos() as f64 / sent as f64)
}

fn main() -> Result<(), &'static str> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize, default: usize| {
        let number = arguments.get(at).map_or(Some(default), |it| it.parse().ok());
        number.filter(|&it| it > 0).ok_or(USAGE)
    };
    let (count, turn_events) = (number(1, 1_000_000)?, number(2, 100)?);
    let name = arguments.first().map_or("all", String::as_str);
    if name == "features" {
        features::time_all(count, turn_events);
        return Ok(());
    }
    let queries = Vec::from_iter(QUERIES.iter().filter(|it| name == "all" || name == it.name));
    if queries.is_empty() {
        return Err(USAGE);
    }
    println!("query  SQL ns  Rust ns  ratio");
    let mut product = 1.0;
    for query in &queries {
        let [sql, rust] = race(query, count, turn_events);
        println!("{:5} {sql:7.0} {rust:8.0} {:6.2}", query.name, sql / rust);
        product *= sql / rust;
    }
    println!("geometric mean {:.2}", f64::powf(product, 1.0 / queries.len() as f64));
    Ok(())
}
