//! Spaces out the answers to producers while the machine has no CPU to spare.
//!
//! A producer sends each leader a request for every linger, however little it has. On a small machine those
//! packets can take the whole core, and then every record waits in queues. But an idempotent producer has at
//! most five requests open. If its answers come one at a time, some milliseconds apart, it sends fewer and
//! fuller requests at that pace. A record then waits half an interval in the client, on average, and is
//! committed and read as soon as ever. Only its acknowledgement comes up to five intervals late.
//!
//! Whatever could not send fuller requests is never held: a producer that waits for each answer, a request
//! that is large already, and librdkafka, which sends a request for each partition.

use std::time::Duration;

use parking_lot::Mutex;
use tagline_log::net::CpuTime;
use tokio::time::Instant;

/// How often the interval is adjusted.
const PERIOD: Duration = Duration::from_millis(500);
/// The interval grows while less than this share of the CPU is to spare, and shrinks while more than that is.
const BUSY_SPARE_SHARE: f64 = 0.2;
const RELAXED_SPARE_SHARE: f64 = 0.3;
const GROWTH: f64 = 1.5;
const DECAY: f64 = 0.85;
/// Requests are never slowed to fewer than this, for each core. If the machine is still full, they are not why.
const MIN_REQUESTS_PER_CORE_SECOND: u32 = 650;
/// A shorter interval than a usual linger would change nothing.
const MIN_INTERVAL: Duration = Duration::from_millis(5);
const MAX_INTERVAL: Duration = Duration::from_millis(40);
/// Java's batches are full at 16 KiB, so from about here a producer may have no more to put in.
const FULL_REQUEST_BYTES: usize = 12 << 10;
/// An idempotent producer sends nothing more on a connection while this many requests are open.
pub const CLIENT_WINDOW: usize = 5;

/// One node's interval between answers on a connection.
pub struct AnswerPacer(Mutex<State>);

struct State {
    cores: u32,
    interval: Duration,
    period_end: Instant,
    /// How many connections have had an answer in this period that could be held.
    producers: u32,
    cpu_time: Option<CpuTime>,
}

/// What is passed from each answer on a connection to the next.
#[derive(Default)]
pub struct Pace {
    next_answer: Option<Instant>,
    /// The end of the last period in which the connection was counted.
    counted_until: Option<Instant>,
}

impl AnswerPacer {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Self(Mutex::new(State::new(cores, Instant::now())))
    }

    /// Notes an answer that is being sent, and gives the earliest time for the next, if that must wait.
    /// `open_requests` includes its own.
    pub fn next_answer(
        &self,
        pace: &mut Pace,
        request_bytes: usize,
        open_requests: usize,
    ) -> Option<Instant> {
        if request_bytes >= FULL_REQUEST_BYTES || !(2..=CLIENT_WINDOW).contains(&open_requests) {
            return None;
        }
        self.0.lock().next_answer(Instant::now(), pace, CpuTime::read)
    }
}

impl State {
    fn new(cores: u32, now: Instant) -> Self {
        Self { cores, interval: Duration::ZERO, period_end: now, producers: 0, cpu_time: None }
    }

    fn next_answer(
        &mut self,
        now: Instant,
        pace: &mut Pace,
        read_cpu_time: impl FnOnce() -> Option<CpuTime>,
    ) -> Option<Instant> {
        if now >= self.period_end {
            self.adjust(now, read_cpu_time);
        }
        self.producers +=
            u32::from(pace.counted_until.replace(self.period_end) != Some(self.period_end));
        if self.interval.is_zero() {
            return None;
        }
        // Keeping to the beat makes up for a coarse timer, but a pause earns no burst.
        let due = pace.next_answer.unwrap_or(now).max(now - self.interval / 2);
        pace.next_answer = Some(due + self.interval);
        pace.next_answer
    }

    fn adjust(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Option<CpuTime>) {
        let producers = Duration::from_secs(std::mem::take(&mut self.producers).into());
        let longest = MAX_INTERVAL.min(producers / (MIN_REQUESTS_PER_CORE_SECOND * self.cores));
        let is_wanted = longest >= MIN_INTERVAL && now < self.period_end + PERIOD;
        let before = std::mem::replace(&mut self.cpu_time, is_wanted.then(read_cpu_time).flatten());
        let spare_share =
            self.cpu_time.zip(before).map(|(after, before)| after.spare_share_since(before));
        let interval = match spare_share {
            None => Duration::ZERO,
            Some(..BUSY_SPARE_SHARE) => {
                self.interval.mul_f64(GROWTH).max(longest / 2).max(MIN_INTERVAL)
            }
            Some(..RELAXED_SPARE_SHARE) => self.interval,
            Some(_) => self.interval.mul_f64(DECAY),
        };
        self.interval =
            if interval < MIN_INTERVAL { Duration::ZERO } else { interval.min(longest) };
        self.period_end = now + PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine whose producers each have an answer ready 5 ms after the last was, or as soon as that is sent.
    struct Machine {
        state: State,
        now: Instant,
        cpu_time: CpuTime,
        producers: Vec<(Pace, Instant)>,
    }

    impl Machine {
        fn new(cores: u32, producers: usize) -> Self {
            let now = Instant::now();
            let producers = (0..producers).map(|_| (Pace::default(), now)).collect();
            Self { state: State::new(cores, now), now, cpu_time: CpuTime::default(), producers }
        }

        /// The answers to each producer in the last of ten seconds, for which the machine is so idle.
        fn answers_per_second(&mut self, idle_percent: u64) -> usize {
            let mut answers = 0;
            for ms in 0..10_000 {
                self.now += Duration::from_millis(1);
                self.cpu_time.idle += idle_percent;
                self.cpu_time.total += 100;
                for (pace, ready) in
                    self.producers.iter_mut().filter(|(_, ready)| *ready <= self.now)
                {
                    let next = self.state.next_answer(self.now, pace, || Some(self.cpu_time));
                    *ready = next.unwrap_or(self.now).max(self.now + Duration::from_millis(5));
                    answers += usize::from(ms >= 9000);
                }
            }
            answers / self.producers.len()
        }
    }

    #[test]
    fn producers_are_slowed_to_their_share_only_while_the_machine_is_full() {
        let mut machine = Machine::new(1, 10);
        assert_eq!(
            [50, 5, 25, 50].map(|idle| machine.answers_per_second(idle)),
            [200, 65, 65, 200]
        );
    }

    #[test]
    fn a_full_machine_with_many_cores_or_few_producers_slows_nobody() {
        assert_eq!(Machine::new(32, 100).answers_per_second(0), 200);
        assert_eq!(Machine::new(1, 3).answers_per_second(0), 200);
    }

    #[test]
    fn no_producer_waits_longer_than_the_longest_interval() {
        assert_eq!(Machine::new(1, 500).answers_per_second(0), 25);
    }

    #[test]
    fn a_large_request_and_a_producer_without_a_window_of_five_are_never_held() {
        let pacer = AnswerPacer::new();
        let (mut pace, far) = (Pace::default(), Instant::now() + Duration::from_secs(3600));
        (pace.next_answer, pacer.0.lock().period_end) = (Some(far), far);
        pacer.0.lock().interval = MAX_INTERVAL;
        let requests = [(100, 1), (100, 6), (FULL_REQUEST_BYTES, 5), (100, 5)];
        let held =
            requests.map(|(bytes, open)| pacer.next_answer(&mut pace, bytes, open).is_some());
        assert_eq!(held, [false, false, false, true]);
    }
}
