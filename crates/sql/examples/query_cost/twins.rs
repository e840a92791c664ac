//! One of Nexmark's queries for each kind of operator, in SQL and on the public API.
//!
//! A twin decodes only the fields that it needs, and passes a time on as the text that it came as.

use std::fmt;
use std::io::Write;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tagline_stream::{Either, Job, Out, Process, Queues, Sink, Source, Stream, Time, Window};

use crate::events::time_text;

pub const OUTPUT: &str = "result";

pub struct Query {
    pub name: &'static str,
    pub sql: &'static str,
    pub twin: fn(&mut Job),
}

pub const QUERIES: [Query; 8] = [CONVERT, FILTER, HOP, BEST, SESSIONS, GROUP, JOIN, SPLIT];

#[derive(Clone, Serialize, Deserialize)]
struct Bid {
    auction: i64,
    bidder: i64,
    price: i64,
    ts: SmolStr,
    extra: String,
}

#[derive(Deserialize)]
struct ShortBid {
    auction: i64,
    bidder: i64,
    price: i64,
    ts: SmolStr,
}

fn read<T: DeserializeOwned + 'static>(
    job: &mut Job,
    stream: &str,
    ts: fn(&T) -> &str,
) -> Stream<T> {
    let source = Source::json(stream).timed_by(move |event| parse_time(ts(event).as_bytes()));
    job.read(source.lateness(Duration::from_secs(4)))
}

/// Reads `2027-01-04 10:00:00.000`, and trusts that it has that form.
fn parse_time(text: &[u8]) -> Time {
    let number = |at: usize, digits: usize| {
        text[at..at + digits].iter().fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0'))
    };
    let date = jiff::civil::date(number(0, 4) as i16, number(5, 2) as i8, number(8, 2) as i8);
    let midnight_s = date.duration_since(jiff::civil::date(1970, 1, 1)).as_secs();
    (midnight_s + number(11, 2) * 3600 + number(14, 2) * 60 + number(17, 2)) * 1000 + number(20, 3)
}

const CONVERT: Query = Query {
    name: "q1",
    sql: "CREATE TABLE result (auction BIGINT, bidder BIGINT, ts TIMESTAMP(3), extra STRING, price DECIMAL(23, 3));
          INSERT INTO result SELECT auction, bidder, ts, extra, 0.908 * price FROM bids",
    twin: |job| {
        #[derive(Serialize)]
        struct Row<'a> {
            auction: i64,
            bidder: i64,
            ts: &'a str,
            extra: &'a str,
        }
        read(job, "bids", |it: &Bid| &it.ts).write(Sink::new(OUTPUT, |bid, out| {
            let &Bid { auction, bidder, price, ref ts, ref extra } = bid;
            serde_json::to_writer(&mut *out, &Row { auction, bidder, ts, extra }).expect("it is JSON");
            out.pop();
            let mills = 908 * price;
            write!(out, r#","price":{}.{:03}}}"#, mills / 1000, mills % 1000).expect("it has room");
        }));
    },
};

const FILTER: Query = Query {
    name: "q2",
    sql: "CREATE TABLE result (auction BIGINT, price BIGINT);
          INSERT INTO result SELECT auction, price FROM bids WHERE MOD(auction, 123) = 0",
    twin: |job| {
        #[derive(Serialize, Deserialize)]
        struct Row {
            auction: i64,
            price: i64,
            #[serde(skip_serializing)]
            ts: SmolStr,
        }
        let bids = read(job, "bids", |it: &Row| &it.ts);
        bids.filter(|it| it.auction % 123 == 0).write(Sink::json(OUTPUT));
    },
};

/// The first half of query 5, in which nearly all of its work is.
const HOP: Query = Query {
    name: "q5",
    sql: "CREATE TABLE result (auction BIGINT, n BIGINT);
          INSERT INTO result SELECT auction, COUNT(*)
          FROM HOP(TABLE bids, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '10' SECOND)
          GROUP BY auction, window_start, window_end",
    twin: |job| {
        #[derive(Serialize)]
        struct Row {
            auction: i64,
            n: u64,
        }
        read(job, "bids", |it: &ShortBid| &it.ts)
            .key_by(|it| it.auction)
            .hopping(Duration::from_secs(10), Duration::from_secs(2))
            .count("bids")
            .map(|it| Row { auction: it.key, n: it.value })
            .write(Sink::json(OUTPUT));
    },
};

/// The second half of query 9.
const BEST: Query = Query {
    name: "q9",
    sql: "CREATE TABLE result (auction BIGINT PRIMARY KEY, bidder BIGINT, price BIGINT, ts TIMESTAMP(3), extra STRING);
          INSERT INTO result SELECT auction, bidder, price, ts, extra
          FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC) AS n FROM bids) WHERE n = 1",
    twin: |job| {
        read(job, "bids", |it: &Bid| &it.ts)
            .key_by(|it| it.auction)
            .ahead()
            .scan("best", |best: &mut Option<Bid>, bid: Bid, out| {
                if best.as_ref().is_none_or(|it| it.price < bid.price) {
                    out.emit(best.insert(bid).clone());
                }
            })
            .write(Sink::json(OUTPUT).keyed_by(|it: &Bid| it.auction));
    },
};

const SESSIONS: Query = Query {
    name: "q11",
    sql: "CREATE TABLE result (bidder BIGINT, n BIGINT, since TIMESTAMP(3));
          INSERT INTO result SELECT bidder, COUNT(*), window_start
          FROM SESSION(TABLE bids PARTITION BY bidder, DESCRIPTOR(ts), INTERVAL '10' SECOND)
          GROUP BY bidder, window_start, window_end",
    twin: |job| {
        #[derive(Serialize)]
        struct Row {
            bidder: i64,
            n: u64,
            since: String,
        }
        read(job, "bids", |it: &ShortBid| &it.ts)
            .key_by(|it| it.bidder)
            .sessions(Duration::from_millis(10_001))
            .count("bids")
            .map(|Window { key, start, value, .. }| Row {
                bidder: key,
                n: value,
                since: time_text(start),
            })
            .write(Sink::json(OUTPUT));
    },
};

#[derive(Clone, Serialize, Deserialize)]
struct AuctionDay(i64, SmolStr);

impl fmt::Display for AuctionDay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, r#"{{"auction":{},"dt":"{}"}}"#, self.0, self.1)
    }
}

const GROUP: Query = Query {
    name: "q17",
    sql: "CREATE TABLE result (auction BIGINT, dt STRING, n BIGINT, cheap BIGINT, dear BIGINT,
              lowest BIGINT, highest BIGINT, mean BIGINT, total BIGINT, PRIMARY KEY (auction, dt));
          INSERT INTO result SELECT auction, DATE_FORMAT(ts, 'yyyy-MM-dd'), COUNT(*), COUNT(*) FILTER (WHERE price < 10000),
              COUNT(*) FILTER (WHERE price >= 1000000), MIN(price), MAX(price), AVG(price), SUM(price)
          FROM bids GROUP BY auction, DATE_FORMAT(ts, 'yyyy-MM-dd')",
    twin: group,
};

fn group(job: &mut Job) {
    #[derive(Serialize)]
    struct Row {
        auction: i64,
        dt: SmolStr,
        n: i64,
        cheap: i64,
        dear: i64,
        lowest: i64,
        highest: i64,
        mean: i64,
        total: i64,
    }
    read(job, "bids", |it: &ShortBid| &it.ts)
        .map(|it| (AuctionDay(it.auction, it.ts[..10].into()), it.price))
        .key_by(|(key, _)| key.clone())
        .ahead()
        .scan("days", |sums: &mut [i64; 6], (AuctionDay(auction, dt), price), out| {
            let [n, cheap, dear, lowest, highest, total] = *sums;
            let lowest = if n == 0 { price } else { lowest.min(price) };
            let (n, highest, total) = (n + 1, highest.max(price), total + price);
            let (cheap, dear) =
                (cheap + i64::from(price < 10_000), dear + i64::from(price >= 1_000_000));
            *sums = [n, cheap, dear, lowest, highest, total];
            out.emit(Row { auction, dt, n, cheap, dear, lowest, highest, mean: total / n, total });
        })
        .write(Sink::json(OUTPUT).keyed_by(|it: &Row| AuctionDay(it.auction, it.dt.clone())));
}

#[derive(Clone, Serialize, Deserialize)]
struct Auction {
    id: i64,
    item: SmolStr,
    seller: i64,
    category: i64,
    ts: SmolStr,
}

#[derive(Serialize)]
struct Pair {
    auction: i64,
    bidder: i64,
    price: i64,
    ts: SmolStr,
    extra: String,
    item: SmolStr,
    seller: i64,
}

/// Keeps all rows of both sides, as SQL must, since nothing says that an auction's id is unique.
struct Join {
    bids: Queues<i64, Bid>,
    auctions: Queues<i64, Auction>,
}

impl Process for Join {
    type Key = i64;
    type In = Either<Bid, Auction>;
    type Out = Pair;

    fn on_event(&mut self, key: &i64, event: Self::In, out: &mut Out<'_, Pair>) {
        let mut emit = |bid: &Bid, &Auction { ref item, seller, .. }: &Auction| {
            let Bid { auction, bidder, price, ts, extra } = bid.clone();
            out.emit(Pair { auction, bidder, price, ts, extra, item: item.clone(), seller });
        };
        match event {
            Either::Left(bid) => {
                self.auctions.for_each(key, |auction| emit(&bid, auction));
                self.bids.push(key, bid);
            }
            Either::Right(auction) => {
                self.bids.for_each(key, |bid| emit(bid, &auction));
                self.auctions.push(key, auction);
            }
        }
    }
}

const JOIN: Query = Query {
    name: "q20",
    sql: "CREATE TABLE result (auction BIGINT, bidder BIGINT, price BIGINT, ts TIMESTAMP(3), extra STRING, item STRING, seller BIGINT);
          INSERT INTO result SELECT auction, bidder, price, b.ts, extra, item, seller
          FROM bids b JOIN auctions a ON b.auction = a.id WHERE a.category = 10",
    twin: |job| {
        let bids = read(job, "bids", |it: &Bid| &it.ts).key_by(|it| it.auction).ahead();
        let auctions = read(job, "auctions", |it: &Auction| &it.ts).filter(|it| it.category == 10);
        bids.connect(auctions.key_by(|it| it.id).ahead())
            .process(|state| Join { bids: state.queues("bids"), auctions: state.queues("auctions") })
            .write(Sink::json(OUTPUT));
    },
};

const SPLIT: Query = Query {
    name: "q22",
    sql: "CREATE TABLE result (auction BIGINT, price BIGINT, dir1 STRING, dir2 STRING, dir3 STRING);
          INSERT INTO result SELECT auction, price, SPLIT_INDEX(url, '/', 3), SPLIT_INDEX(url, '/', 4), SPLIT_INDEX(url, '/', 5)
          FROM bids",
    twin: |job| {
        #[derive(Deserialize)]
        struct Visit {
            auction: i64,
            price: i64,
            url: String,
            ts: SmolStr,
        }
        #[derive(Serialize)]
        struct Row<'a> {
            auction: i64,
            price: i64,
            dir1: Option<&'a str>,
            dir2: Option<&'a str>,
            dir3: Option<&'a str>,
        }
        read(job, "bids", |it: &Visit| &it.ts).write(Sink::new(OUTPUT, |visit, out| {
            let &Visit { auction, price, ref url, .. } = visit;
            let mut dirs = url.split('/').skip(3);
            let row = Row { auction, price, dir1: dirs.next(), dir2: dirs.next(), dir3: dirs.next() };
            serde_json::to_writer(out, &row).expect("it is JSON");
        }));
    },
};
