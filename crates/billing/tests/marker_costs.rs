//! Counts what tasks write for a fixed input, with no clock involved. It is for comparing two builds:
//!
//!     cargo test -p tagline-billing --test marker_costs -- --ignored --nocapture

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tagline_billing::BILLING;
use tagline_stream::{Definition, Expiring, Job, JobSpec, Out, Process, Rehearsal, Sink, Source};

const PARTITIONS: u32 = 352;
/// Every task gets two turns in each round. With 14 events for each partition, a round is 5 ms at a
/// million a second.
const ROUNDS: i64 = 400;
/// Event time runs faster than that, so that a window closes.
const ROUND_MS: i64 = 200;

/// Gives each partition the batches that `events` makes in each round, and prints the counts.
fn count(
    definition: Definition,
    mut events: impl FnMut(u32, i64) -> Vec<(&'static str, Vec<String>)>,
) {
    let spec = JobSpec { partitions: Some(PARTITIONS), tasks: Some(100), ..JobSpec::default() };
    let mut job = Rehearsal::with(definition, &spec).unwrap();
    let (mut batches, mut inputs) = (0, Vec::new());
    for round in 0..ROUNDS {
        for partition in 0..PARTITIONS {
            for (stream, values) in events(partition, round) {
                batches += u64::from(!values.is_empty());
                job.send_batch(
                    stream,
                    partition,
                    values.iter().map(|it| (None, Some(it.as_bytes()))),
                );
            }
        }
        if round == 0 {
            inputs.extend(job.stored().map(|slice| slice.tag.space()));
        }
        (0..2).for_each(|_| _ = job.step());
    }
    job.run();
    let changelogs = job.stored().filter(|it| !it.tag.is_shared()).map(|it| it.tag.space()).max();
    let sent = || {
        job.stored()
            .filter(|it| !inputs.contains(&it.tag.space()) && Some(it.tag.space()) != changelogs)
    };
    let markers = job.stored().map(|slice| slice.mark.stamp.0).max().unwrap() - batches;
    let (slices, bytes) =
        (sent().count() as u64, sent().map(|it| it.data.len() as u64).sum::<u64>());
    let (kind, changelog_bytes) = (definition.kind(), job.changelog_bytes_written());
    println!(
        "{kind}: {markers} markers, {} slices, {} bytes, of which {changelog_bytes} in changelogs",
        markers + slices,
        bytes + changelog_bytes
    );
}

#[test]
#[ignore = "a measurement"]
fn billing() {
    let mut rng = SmallRng::seed_from_u64(1);
    count(BILLING, |partition, round| {
        let ts = round * ROUND_MS;
        let clicks = usize::from(rng.random_bool(0.28));
        let mut advertiser = || format!("advertiser-{}", 9000_f64.powf(rng.random()) as u32);
        let id = |round: i64, nth| format!("{partition:08x}{round:016x}{nth:08x}");
        let bids = (0..10)
            .map(|_| json!({"bid_id": "b", "advertiser": advertiser(), "price": 1, "ts": ts}));
        let bids = bids.map(|bid| bid.to_string()).collect();
        let impression = |nth| json!({"impression_id": id(round, nth), "advertiser": advertiser(), "cpc": 1000, "ts": ts});
        let impressions = (0..4).map(impression).map(|it| it.to_string()).collect();
        let click =
            json!({"click_id": id(round, 9), "impression_id": id(round / 2, round % 2), "ts": ts});
        vec![
            ("bids", bids),
            ("impressions", impressions),
            ("clicks", vec![click.to_string(); clicks]),
        ]
    });
}

struct Deduplicate(Expiring<String, ()>);

impl Process for Deduplicate {
    type Key = String;
    type In = String;
    type Out = String;

    fn on_event(&mut self, key: &String, event: String, out: &mut Out<'_, String>) {
        if self.0.get(key).is_none() {
            self.0.insert(key, &(), out.time() + 60_000);
            out.emit(event);
        }
    }
}

fn deduplicate(job: &mut Job, sink: Sink<String>) {
    let ids = job.read(Source::<String>::json("ids")).key_by(String::clone);
    ids.process(|state| Deduplicate(state.expiring("seen"))).write(sink);
}

/// The worst case for key groups: each event of a marker is a small change to another group's state.
#[test]
#[ignore = "a measurement"]
fn expiring_state_after_a_shuffle() {
    let keyed = |job: &mut Job| deduplicate(job, Sink::json("firsts").keyed_by(String::clone));
    let keyless = |job: &mut Job| deduplicate(job, Sink::json("firsts"));
    for definition in [Definition::new("keyed", keyed), Definition::new("keyless", keyless)] {
        count(definition, |partition, round| {
            let is_sent = (i64::from(partition) + round) % 4 == 0;
            vec![("ids", vec![format!("\"{partition:016x}{round:016x}\""); usize::from(is_sent)])]
        });
    }
}
