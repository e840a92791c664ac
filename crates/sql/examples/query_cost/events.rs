//! Auctions and bids in Nexmark's proportions, 10,000 in each second. Half the bids are for one hot auction.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub const TABLES: &str = "
    CREATE TABLE auctions (id BIGINT, item STRING, seller BIGINT, category BIGINT, ts TIMESTAMP(3),
        WATERMARK FOR ts AS ts - INTERVAL '4' SECOND);
    CREATE TABLE bids (auction BIGINT, bidder BIGINT, price BIGINT, url STRING, ts TIMESTAMP(3), extra STRING,
        WATERMARK FOR ts AS ts - INTERVAL '4' SECOND);";

pub struct Events {
    rng: SmallRng,
    number: i64,
}

impl Events {
    pub fn new() -> Self {
        Self { rng: SmallRng::seed_from_u64(1), number: 0 }
    }
}

pub fn time_text(ms: i64) -> String {
    let time = jiff::Timestamp::from_millisecond(ms).expect("the time is in range");
    format!("{time:.3}")[..23].replace('T', " ")
}

impl Iterator for Events {
    /// A stream and a record's value.
    type Item = (&'static str, String);

    fn next(&mut self) -> Option<Self::Item> {
        let (number, rng) = (self.number, &mut self.rng);
        self.number += 1;
        let ts = time_text(1_800_000_000_000 + number / 10);
        let (newest, person) = (1000 + number / 16, 1000 + number / 50 - rng.random_range(0..1000));
        if number % 16 == 0 {
            let category = rng.random_range(10..15);
            let terms = format!(r#""seller":{person},"category":{category},"ts":"{ts}""#);
            return Some((
                "auctions",
                format!(r#"{{"id":{newest},"item":"item {number}",{terms}}}"#),
            ));
        }
        let auction =
            if rng.random() { newest / 100 * 100 } else { newest - rng.random_range(-10..100) };
        // No two prices of an auction are equal, so no order between partitions decides a ranking.
        let price = 10_f64.powf(rng.random_range(0.0..4.0)) as i64 * 4000 + number % 4000;
        let extra = String::from_iter((0..70).map(|_| rng.random_range('a'..='z')));
        let url = format!(
            "https://shop.example/{}/{}/{}/item.htm?query=1",
            &extra[..4],
            &extra[4..8],
            &extra[8..12]
        );
        let texts = format!(r#""url":"{url}","ts":"{ts}","extra":"{extra}""#);
        Some((
            "bids",
            format!(r#"{{"auction":{auction},"bidder":{person},"price":{price},{texts}}}"#),
        ))
    }
}
