//! Queries over bids that have no twin in Rust. Some differ from the one before them only in the feature that they time.

use std::time::Duration;

use tagline_sql::{Action, SQL, Session};
use tagline_stream::{JobSpec, Rehearsal};

use crate::events::{Events, TABLES};
use crate::{PARTITIONS, cpu_time};

const OUTPUTS: &str = "CREATE TABLE keyed (k BIGINT PRIMARY KEY, v BIGINT) WITH ('topic' = 'o');
    CREATE TABLE appended (k BIGINT, v BIGINT) WITH ('topic' = 'o');";
const TTL: &str = "SET 'table.exec.state.ttl' = '10s';";
const COUNT: &str = "keyed SELECT bidder, COUNT(*) FROM bids GROUP BY bidder";
const JOIN: &str = "appended SELECT bidder, seller FROM bids JOIN auctions ON auction = id";

/// A name, settings, and what follows `INSERT INTO`.
const QUERIES: [(&str, &str, &str); 12] = [
    ("count", "", COUNT),
    ("count, expiring", TTL, COUNT),
    ("join", "", JOIN),
    ("join, expiring", TTL, JOIN),
    ("in", "", "appended SELECT bidder, price FROM bids WHERE auction IN (SELECT id FROM auctions)"),
    (
        "tumble",
        "",
        "appended SELECT auction, SUM(price) FROM TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '5' SECOND)
        GROUP BY auction, window_start, window_end",
    ),
    (
        "tumble, offset",
        "",
        "appended SELECT auction, SUM(price) FROM TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '1' SECOND)
        GROUP BY auction, window_start, window_end",
    ),
    (
        "cumulate",
        "",
        "appended SELECT auction, SUM(price) FROM CUMULATE(TABLE bids, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND)
        GROUP BY auction, window_start, window_end",
    ),
    (
        "over",
        "",
        "appended SELECT bidder, SUM(price) OVER (PARTITION BY bidder ORDER BY ts RANGE INTERVAL '5' SECOND PRECEDING) FROM bids",
    ),
    ("copy", "", "appended SELECT bidder, price FROM bids"),
    ("unnest of 3", "", "appended SELECT bidder, x FROM bids, UNNEST(ARRAY[price, auction, bidder]) AS u(x)"),
    ("sha256", "", "appended SELECT bidder, CHAR_LENGTH(SHA256(url)) FROM bids"),
];

pub fn time_all(count: usize, turn_events: usize) {
    println!("query            SQL ns  rows  state MB");
    for (name, settings, insert) in QUERIES {
        let planned = Session::default()
            .prepare(&format!("{settings} {TABLES} {OUTPUTS} INSERT INTO {insert}"));
        let Some(Action::Insert(planned)) = planned.unwrap_or_else(|error| panic!("{error}")).pop()
        else {
            unreachable!("each query ends in an INSERT")
        };
        let spec = JobSpec { partitions: Some(PARTITIONS), ..planned.spec };
        let mut job = Rehearsal::with(SQL, &spec).unwrap_or_else(|error| panic!("{error}"));
        let (mut events, mut spent, mut rows) = (Events::new(), Duration::ZERO, 0);
        for (partition, sent) in (0..PARTITIONS).cycle().zip((0..count).step_by(turn_events)) {
            let turn = Vec::from_iter(events.by_ref().take(turn_events));
            job.set_log_time(1_800_000_000_000 + (sent + turn_events) as i64 / 10);
            for stream in ["auctions", "bids"].into_iter().filter(|it| insert.contains(it)) {
                let own = turn.iter().filter(|it| it.0 == stream);
                job.send_batch(
                    stream,
                    partition,
                    own.map(|(_, json)| (None, Some(json.as_bytes()))),
                );
            }
            if partition + 1 == PARTITIONS {
                let start = cpu_time();
                job.run();
                spent += cpu_time() - start;
                rows += job.take_records("o").len();
                job.forget_input();
            }
        }
        let ns = spent.as_nanos() / count as u128;
        println!("{name:16} {ns:6} {rows:7} {:6.1}", job.state_bytes() as f64 / 1e6);
    }
}
