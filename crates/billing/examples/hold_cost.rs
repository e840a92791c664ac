//! What billing's state costs one partition's task: memory, the log, and a takeover.
//!
//! ```text
//! cargo run --release --example hold_cost -- GRACE MINUTES IMPRESSIONS_PER_SECOND [WAITING_CLICKS]
//! ```
//!
//! One impression in 14 is clicked. The clicks that wait all come in the last ten minutes. A takeover is timed from the
//! crash until the task runs, and then until it has charged a click and built its indexes. The log is in memory, so that
//! leaves out the network. Until then no block may stay in memory, and from then on there is no limit.

use std::error::Error;
use std::time::{Duration, Instant};

use tagline_billing::BILLING;
use tagline_state::UnnamedFile;
use tagline_stream::{Budget, JobSpec, Memory, Rehearsal, Sizes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_MS: u64 = 1_800_000_000_000;
const STORM_SECONDS: u64 = 600;
const USAGE: &str = "usage: hold_cost GRACE MINUTES IMPRESSIONS_PER_SECOND [WAITING_CLICKS]";

/// Sends an event for each of these numbers, which serves as an impression or as its click.
fn send(job: &mut Rehearsal, stream: &str, numbers: impl Iterator<Item = u64>, ts: u64) {
    let values = Vec::from_iter(numbers.map(|number| {
        let (id, advertiser) = (number.wrapping_mul(0x9E37_79B9_7F4A_7C15), number % 9000);
        let ids = format!(r#""impression_id":"{id:016x}","click_id":"{:016x}""#, !id);
        format!(r#"{{{ids},"advertiser":"a{advertiser}","cpc":250000,"ts":{ts}}}"#)
    }));
    for batch in values.chunks(500) {
        job.send_batch(stream, 0, batch.iter().map(|it| (None, Some(it.as_bytes()))));
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [grace, minutes, rate, rest @ ..] = &arguments[..] else { return Err(USAGE.into()) };
    let (seconds, rate) = (60 * minutes.parse::<u64>()?, rate.parse::<u64>()?);
    let storm_rate = rest.first().map_or(Ok(0), |it| it.parse::<u64>())? / STORM_SECONDS;
    let params = [("grace".into(), grace.clone())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
    let budget = Budget::new(0);
    let memory = Memory::new(budget.clone(), cache, Sizes::USUAL, 1);
    let mut job = Rehearsal::with(BILLING, &spec)?.with_memory(memory);
    for second in 0..seconds {
        let (ts, shown) = (START_MS + 1000 * second, second * rate..(second + 1) * rate);
        job.set_log_time(ts as i64);
        send(&mut job, "impressions", shown.clone(), ts);
        send(&mut job, "clicks", shown.filter(|it| it % 14 == 0), ts);
        if second + STORM_SECONDS >= seconds {
            send(&mut job, "clicks", (0..storm_rate).map(|it| !(second * storm_rate + it)), ts);
        }
        job.send("bids", "", &serde_json::json!({"heartbeat": true, "ts": ts}));
        job.pass_age(Duration::from_secs(1));
        ["charges", "spend"].into_iter().for_each(|it| drop(job.take_records(it)));
    }
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    let [memory, changelog, archives] =
        [job.memory_bytes(), job.changelog_bytes() as u64, job.archive_bytes() as u64]
            .map(megabytes);
    budget.allow(usize::MAX);
    let takeover = |number: u64| {
        let start = Instant::now();
        job.crash();
        let running = start.elapsed().as_millis();
        for stream in ["impressions", "clicks"] {
            send(
                &mut job,
                stream,
                [seconds * rate + number].into_iter(),
                START_MS + 1000 * seconds,
            );
        }
        assert_eq!(job.take_records("charges").len(), 1);
        ((running, start.elapsed().as_millis()), megabytes(job.restored_bytes()))
    };
    let takeovers = [0, 1, 2].map(takeover);
    println!(
        "{memory:.1} MB of memory, {changelog:.0} MB of changelog, {archives:.0} MB of archives; \
         takeovers read {:.1} MB and took {:?} ms",
        takeovers[0].1,
        takeovers.map(|it| it.0)
    );
    Ok(())
}
