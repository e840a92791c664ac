//! Nexmark's events, with the proportions, sizes and hot keys of its usual generator.
//!
//! An event depends only on the seed and its number. Its time is that many milliseconds after a
//! fixed start, so the answers do not depend on the rate, and a time in a result names one event.

use std::io::Write;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// So many milliseconds fit into the month.
pub(crate) const MAX_EVENTS: u64 = 2_000_000_000;
const MONTH: &str = "2024-03-";
const DAY_MS: u64 = 86_400_000;
/// The first event's time in the month. No result has an earlier one, and every run passes midnight.
const START_MS: u64 = DAY_MS - 10_000;

/// Each round of events has a person, then the auctions, and then bids.
const ROUND: u64 = 50;
const AUCTIONS_PER_ROUND: u64 = 3;
const FIRST_ID: u64 = 1000;
/// One person or auction in so many is hot, until the next one is.
const HOT_SPAN: u64 = 100;
const ACTIVE_PERSONS: u64 = 1000;
const OPEN_AUCTIONS: u64 = 100;
/// An event may name a person or an auction that is this many ids in the future.
const ID_LEAD: u64 = 10;
const HOT_CHANNELS: [&str; 4] = ["Google", "Facebook", "Baidu", "Apple"];
const COLD_CHANNELS: usize = 10_000;
const PLACES: [(&str, &str); 6] = [
    ("Phoenix", "AZ"),
    ("Los Angeles", "CA"),
    ("Boise", "ID"),
    ("Portland", "OR"),
    ("Seattle", "WA"),
    ("Cheyenne", "WY"),
];

type Rng = Xoshiro256PlusPlus;

/// What a run needs to know of an event, beside its JSON. Times are numbers of events.
#[derive(Clone, Copy)]
pub(crate) enum Event {
    Person,
    Auction { id: u64, category: u64, expires: u64 },
    Bid { auction: u64 },
}

impl Event {
    pub const STREAMS: [&str; 3] = ["persons", "auctions", "bids"];

    /// Its place in [`Self::STREAMS`].
    pub fn stream(self) -> usize {
        match self {
            Self::Person => 0,
            Self::Auction { .. } => 1,
            Self::Bid { .. } => 2,
        }
    }
}

pub(crate) struct Generator {
    seed: u64,
    /// All random text is cut from this.
    letters: String,
    /// The fields `channel` and `url` of each channel, the hot ones first.
    channels: Vec<String>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let rng = &mut Rng::seed_from_u64(seed);
        let letters = (0..1 << 20).map(|_| rng.random_range('a'..='z')).collect();
        let mut generator = Self { seed: rng.random(), letters, channels: Vec::new() };
        for index in 0..HOT_CHANNELS.len() + COLD_CHANNELS {
            let hot = HOT_CHANNELS.get(index);
            let name = hot.map_or_else(|| format!("channel-{index}"), ToString::to_string);
            let path = [(); 3].map(|()| generator.text(rng, 4)).join("/");
            let mut url = format!("https://www.example.com/{path}/item.htm?query=1");
            if hot.is_none() && rng.random_ratio(9, 10) {
                url += &format!("&channel_id={}", rng.random::<u32>());
            }
            generator.channels.push(format!(r#""channel":"{name}","url":"{url}","#));
        }
        generator
    }

    /// Replaces `json` with the event of this number.
    pub fn event(&self, number: u64, json: &mut Vec<u8>) -> Event {
        let rng = &mut Rng::seed_from_u64(self.seed ^ number);
        let mut object = Object::new(json);
        let event = match number % ROUND {
            0 => self.person(number, rng, &mut object),
            1..=AUCTIONS_PER_ROUND => self.auction(number, rng, &mut object),
            _ => self.bid(number, rng, &mut object),
        };
        object.finish(number);
        event
    }

    fn person(&self, number: u64, rng: &mut Rng, object: &mut Object<'_>) -> Event {
        let (city, state) = PLACES[rng.random_range(..PLACES.len())];
        object.number("id", FIRST_ID + number / ROUND);
        object.text("name", &format!("{} {}", self.text(rng, 5), self.text(rng, 6)));
        object.text("email", &format!("{}@example.com", self.text(rng, 5)));
        object.text("card", &format!("{:016}", rng.random_range(..10_u64.pow(16))));
        object.text("city", city);
        object.text("state", state);
        object.text("extra", self.text(rng, 138));
        Event::Person
    }

    fn auction(&self, number: u64, rng: &mut Rng, object: &mut Object<'_>) -> Event {
        let id = FIRST_ID + number / ROUND * AUCTIONS_PER_ROUND + number % ROUND - 1;
        let category = rng.random_range(10..15);
        let expires = number + rng.random_range(1..=2 * OPEN_AUCTIONS * ROUND / AUCTIONS_PER_ROUND);
        let initial_bid = price(rng);
        object.number("id", id);
        object.text("item", self.text(rng, 11));
        object.text("details", self.text(rng, 51));
        object.number("initial_bid", initial_bid);
        object.number("reserve", initial_bid + price(rng));
        object.number("seller", some_person(number, 0, rng));
        object.number("category", category);
        object.time("expires", expires);
        object.text("extra", self.text(rng, 390));
        Event::Auction { id, category, expires }
    }

    fn bid(&self, number: u64, rng: &mut Rng, object: &mut Object<'_>) -> Event {
        let newest = (number / ROUND + 1) * AUCTIONS_PER_ROUND - 1;
        let auction = if rng.random() { hot(newest) } else { recent(newest, OPEN_AUCTIONS, rng) };
        let (hot, cold) = self.channels.split_at(HOT_CHANNELS.len());
        let channels = if rng.random() { hot } else { cold };
        object.number("auction", auction);
        object.number("bidder", some_person(number, 1, rng));
        object.number("price", price(rng));
        object.0.extend(channels[rng.random_range(..channels.len())].as_bytes());
        object.text("extra", self.text(rng, 68));
        Event::Bid { auction }
    }

    /// Random letters, as many as `mean` give or take a fifth.
    fn text(&self, rng: &mut Rng, mean: usize) -> &str {
        let length = rng.random_range(mean - mean / 5..=mean + mean / 5);
        &self.letters[rng.random_range(..self.letters.len() - length)..][..length]
    }
}

/// Three times in four it is the hot person, or the one `offset` after that.
fn some_person(number: u64, offset: u64, rng: &mut Rng) -> u64 {
    let newest = number / ROUND;
    if rng.random_ratio(3, 4) { hot(newest) + offset } else { recent(newest, ACTIVE_PERSONS, rng) }
}

fn hot(newest: u64) -> u64 {
    FIRST_ID + newest / HOT_SPAN * HOT_SPAN
}

fn recent(newest: u64, count: u64, rng: &mut Rng) -> u64 {
    FIRST_ID + rng.random_range(newest.saturating_sub(count)..=newest + ID_LEAD)
}

fn price(rng: &mut Rng) -> u64 {
    10_f64.powf(rng.random_range(2.0..8.0)).round() as u64
}

/// A record that only moves its partition's watermark, past every window of so many events.
pub(super) fn end_of_input(events: u64) -> Vec<u8> {
    let mut json = Vec::new();
    Object::new(&mut json).finish(events + 60_000);
    json
}

/// The number of the event that has this time. Zeros at the end of the fraction may be missing.
pub(super) fn number_at(time: &str) -> Option<u64> {
    let rest = time.strip_prefix(MONTH)?;
    let field = |at: usize| rest.get(at..at + 2)?.parse::<u64>().ok();
    let hours = field(0)?.checked_sub(1)? * 24 + field(3)?;
    let mut ms = (hours * 60 + field(6)?) * 60 + field(9)?;
    for at in 12..15 {
        ms = ms * 10 + rest.get(at..=at).map_or(Some(0), |digit| digit.parse().ok())?;
    }
    ms.checked_sub(START_MS)
}

/// Writes a JSON object, in which nothing needs an escape.
struct Object<'a>(&'a mut Vec<u8>);

impl<'a> Object<'a> {
    fn new(json: &'a mut Vec<u8>) -> Self {
        json.clear();
        json.push(b'{');
        Self(json)
    }

    fn number(&mut self, name: &str, value: u64) {
        self.extend(["\"", name, "\":", itoa::Buffer::new().format(value), ","]);
    }

    fn text(&mut self, name: &str, value: &str) {
        self.extend(["\"", name, "\":\"", value, "\","]);
    }

    fn extend(&mut self, parts: [&str; 5]) {
        parts.iter().for_each(|part| self.0.extend(part.as_bytes()));
    }

    fn time(&mut self, name: &str, number: u64) {
        let ms = START_MS + number;
        let (day, hour, minute) = (1 + ms / DAY_MS, ms / 3_600_000 % 24, ms / 60_000 % 60);
        let (second, ms) = (ms / 1000 % 60, ms % 1000);
        write!(self.0, r#""{name}":"{MONTH}{day:02} {hour:02}:{minute:02}:{second:02}.{ms:03}","#)
            .expect("a vector takes any bytes");
    }

    fn finish(mut self, number: u64) {
        self.time("ts", number);
        self.0.pop();
        self.0.push(b'}');
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn events_have_nexmarks_proportions_and_hot_keys() {
        let (generator, mut json) = (Generator::new(1), Vec::new());
        let (mut counts, mut hot_auctions, mut hot_bidders) = ([0; 3], 0, 0);
        for number in 0..10_000 {
            counts[generator.event(number, &mut json).stream()] += 1;
            let event: Value = serde_json::from_slice(&json).unwrap();
            hot_auctions += u32::from(event["auction"].as_u64().is_some_and(|it| it % 100 == 0));
            hot_bidders += u32::from(event["bidder"].as_u64().is_some_and(|it| it % 100 == 1));
        }
        assert_eq!(counts, [200, 600, 9200]);
        assert!((4400..4900).contains(&hot_auctions), "{hot_auctions}");
        assert!((6700..7200).contains(&hot_bidders), "{hot_bidders}");
    }

    #[test]
    fn an_events_time_gives_its_number() {
        let (generator, mut json) = (Generator::new(1), Vec::new());
        for number in [0, 9_999, 10_000, 123_456_789, MAX_EVENTS] {
            generator.event(number, &mut json);
            let event: Value = serde_json::from_slice(&json).unwrap();
            assert_eq!(number_at(event["ts"].as_str().unwrap()), Some(number));
        }
        assert_eq!(number_at("2024-03-02"), None);
    }
}
