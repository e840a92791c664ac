//! Compares columns with lz4 in bytes and time, for several kinds of events and sizes of batch.
//!
//!     cargo run --release -p tagline-batch --example column_cost

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_batch::{Batch, BatchBuilder, ColumnBuilder, Compression, Unpacker};

const RECORDS: usize = 2100;
const BROWSERS: [&str; 3] = [
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 17_4 like Mac OS X) AppleWebKit/605.1.15 Mobile/",
    "Mozilla/5.0 (X11; Linux x86_64; rv:124.0) Gecko/20100101 Firefox/",
];

fn uuid(rng: &mut SmallRng) -> String {
    let it = format!("{:032x}", rng.random::<u128>());
    [&it[..8], &it[8..12], &it[12..16], &it[16..20], &it[20..]].join("-")
}

/// A key and a value.
fn event(kind: &str, ts: i64, rng: &mut SmallRng) -> (Option<String>, String) {
    let id = match kind {
        "bid" | "keyed" => format!("{:016x}", rng.random::<u64>()),
        "base62" => (0..22).map(|_| rng.sample(rand::distr::Alphanumeric) as char).collect(),
        _ => uuid(rng),
    };
    let (advertiser, price) =
        (9000_f64.powf(rng.random()) as u32, rng.random_range(1000..1_000_000));
    let mut value =
        format!(r#"{{"bid_id":"{id}","advertiser":"a{advertiser}","price":{price},"ts":{ts}"#);
    if matches!(kind, "nested" | "optional") {
        value += &format!(
            r#","user":"{}","device":{{"ua":"{}{}","geo":{{"country":"{}","lat":{:.4}}}}},"page":"https://news{}.example.com/story/{}","cats":[{},{}],"test":false"#,
            uuid(rng),
            BROWSERS.choose(rng).expect("there are some"),
            rng.random_range(110..125),
            ["US", "DE", "BR"].choose(rng).expect("there are some"),
            rng.random_range(-90.0..90.0),
            rng.random_range(0..50),
            rng.random::<u32>(),
            rng.random::<u8>(),
            rng.random::<u8>(),
        );
    }
    for name in ["deal", "floor", "segment"] {
        if kind == "optional" && rng.random_ratio(1, 4) {
            value += &format!(r#","{name}":{}"#, rng.random::<u16>());
        }
    }
    ((kind != "bid").then_some(id), value + "}")
}

/// The least time that `work` took for all batches, in nanoseconds a record.
fn time(batches: &[Vec<u8>], mut work: impl FnMut(Batch)) -> u128 {
    let round = |_| {
        let began = Instant::now();
        batches.iter().flat_map(|it| Batch::parse(it)).for_each(&mut work);
        began.elapsed().as_nanos() / RECORDS as u128
    };
    (0..100).map(round).min().unwrap_or(0)
}

fn main() {
    println!(
        "| events | batch | bytes: lz4, columns | writing, ns: lz4, columns | reading, ns: lz4's records, all fields, columns' records | fetch, ns |"
    );
    let (mut rng, mut unpacker) = (SmallRng::seed_from_u64(1), Unpacker::new());
    let (mut lz4, mut columns) = (BatchBuilder::new(Compression::Lz4), ColumnBuilder::default());
    for kind in ["bid", "keyed", "uuid", "base62", "nested", "optional"] {
        // Smaller batches with optional fields have too many templates.
        for rows in [3, 14, 70, 700].into_iter().skip(if kind == "optional" { 2 } else { 0 }) {
            let plain = Vec::from_iter((0..RECORDS / rows).map(|_| {
                let (mut builder, mut bytes) = (BatchBuilder::default(), Vec::new());
                for _ in 0..rows {
                    let ts = 1_800_000_000_000 + rng.random_range(0..8);
                    let (key, value) = event(kind, ts, &mut rng);
                    builder.push(ts, key.as_ref().map(String::as_bytes), Some(value.as_bytes()));
                }
                builder.finish(None, &mut bytes);
                bytes
            }));
            let mut write = |batch: Batch, as_columns: bool| {
                let mut out = Vec::with_capacity(batch.as_bytes().len());
                let records = unpacker.records(batch).into_iter().flatten().flatten();
                if as_columns {
                    records.for_each(|it| columns.push(&it));
                    assert!(columns.finish(Compression::Lz4, None, &mut out));
                } else {
                    records.for_each(|it| lz4.push_record(&it));
                    lz4.finish(None, &mut out);
                }
                out
            };
            let writing =
                [false, true].map(|way| time(&plain, |it| drop(black_box(write(it, way)))));
            let [old, new] = [false, true].map(|way| {
                Vec::from_iter(
                    plain.iter().flat_map(|it| Batch::parse(it)).map(|it| write(it, way)),
                )
            });
            let bytes = [&old, &new].map(|it| it.concat().len() as f64 / RECORDS as f64);
            let [old_records, new_records] = [&old, &new].map(|batches| {
                time(batches, |it| {
                    unpacker.records(it).into_iter().flatten().for_each(|it| _ = black_box(it))
                })
            });
            let mut ids = Vec::new();
            let fields = time(&new, |batch| {
                let Ok(Some(columns)) = unpacker.columns(batch) else {
                    panic!("these are columns")
                };
                if ids.is_empty() {
                    ids.extend(
                        columns
                            .templates()
                            .take(1)
                            .flat_map(|it| it.fields().take(4))
                            .map(|it| it.1),
                    );
                }
                columns
                    .rows()
                    .for_each(|row| ids.iter().for_each(|&id| _ = black_box(row.field(id))));
            });
            let fetch = time(&new, |it| drop(black_box(unpacker.restore(it))));
            println!(
                "| {kind} | {rows} | {:.1}, {:.1} | {}, {} | {old_records}, {fields}, {new_records} | {fetch} |",
                bytes[0], bytes[1], writing[0], writing[1]
            );
        }
    }
}
