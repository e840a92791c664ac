//! How long this process has taken over Kafka requests, for its metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use kafka_protocol::messages::ApiKey;
use tagline_metadata::Latencies;

/// Above every key that Kafka has given to an API.
const API_KEYS: usize = 128;
const BUCKETS: usize = Latencies::BOUNDS_MS.len() + 1;

static COUNTS: [[AtomicU64; BUCKETS]; API_KEYS] =
    [const { [const { AtomicU64::new(0) }; BUCKETS] }; API_KEYS];
static SUMS_US: [AtomicU64; API_KEYS] = [const { AtomicU64::new(0) }; API_KEYS];

/// Times one request, from when the broker starts on it until its answer is ready.
pub(crate) struct RequestTimer {
    api_key: usize,
    began: Instant,
}

impl RequestTimer {
    pub fn start(request: &[u8]) -> Self {
        let api_key = request.first_chunk().map_or(API_KEYS, |&key| u16::from_be_bytes(key).into());
        Self { api_key, began: Instant::now() }
    }

    pub fn stop(self) {
        if let Some(counts) = COUNTS.get(self.api_key) {
            let us = self.began.elapsed().as_micros() as u64;
            counts[Latencies::bucket(us)].fetch_add(1, Relaxed);
            SUMS_US[self.api_key].fetch_add(us, Relaxed);
        }
    }
}

/// The name of each API that this process has served, and how long its requests took.
pub fn request_times() -> impl Iterator<Item = (String, Latencies)> {
    (0..API_KEYS).filter_map(|key| {
        let counts = COUNTS[key].each_ref().map(|count| count.load(Relaxed));
        let api = ApiKey::try_from(key as i16).ok().filter(|_| counts != [0; BUCKETS])?;
        Some((format!("{api:?}"), Latencies { counts, sum_us: SUMS_US[key].load(Relaxed) }))
    })
}
