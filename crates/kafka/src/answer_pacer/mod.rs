//! Spaces out the answers to producers, so that a fleet of them sends fewer requests.
//!
//! A producer sends each leader a request for every linger, however little it has. Those requests cost both
//! sides far more than their records do, and their batches are too small to compress. But an idempotent
//! producer has at most five requests open. If its answers come one at a time, some milliseconds apart, it sends
//! fewer and fuller requests at that pace. A record then waits half an interval in the client, on average, and is
//! committed and read as soon as ever. Only its acknowledgement comes up to five intervals late.
//!
//! Producers of jobs' input are paced whenever a node has many of them. Others may be waiting for their
//! acknowledgements, and are paced only while the machine has no CPU to spare.
//!
//! Whatever could not send fuller requests is never held: a producer that waits for each answer, and one whose
//! batches may be full or that has fallen behind. [`librdkafka`] sends a request for each partition, and has its own rule.

mod librdkafka;

use std::time::Duration;

use parking_lot::Mutex;
use tagline_log::net::CpuTime;
use tokio::time::Instant;

use self::librdkafka::Crowd;
pub use self::librdkafka::RecentPartitions;
use crate::compat::CLIENT_WINDOW;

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
/// A producer that has fallen behind is left alone for this long, and for longer if it does so again within that.
const FIRST_EXEMPTION: Duration = Duration::from_secs(10);
const RELAPSE_TIME: Duration = Duration::from_secs(60);
/// With CPU to spare, jobs' producers are slowed to this many requests in all.
const INPUT_REQUESTS_PER_SECOND: u32 = 8_000;

/// One node's interval between answers on a connection.
pub struct AnswerPacer {
    state: Mutex<State>,
    librdkafka: Mutex<Crowd>,
}

/// How a paced connection is answered.
#[derive(Clone, Copy)]
pub struct Spacing {
    /// The pause that each answer earns.
    interval: Duration,
    /// The most answers that go together.
    pub at_once: usize,
}

struct State {
    cores: u32,
    /// For all producers, by how full the machine is.
    interval: Duration,
    /// For those of jobs' input, by their number.
    input_interval: Duration,
    period_end: Instant,
    /// How many connections have had an answer in this period that could be held.
    producers: u32,
    cpu_time: Option<CpuTime>,
}

/// What is passed from each answer on a connection to the next.
#[derive(Default)]
pub struct AnswerPace {
    next_answer: Option<Instant>,
    /// The end of the last period in which the connection was counted.
    counted_until: Option<Instant>,
    /// So many answers are followed by no pause.
    free_answers: usize,
    /// Until when it is not paced because it fell behind, and for how long that was granted.
    exemption: Option<(Instant, Duration)>,
}

impl AnswerPace {
    /// Notes a request after which the producer may have more to send at once.
    pub fn note_pressing_request(&mut self) {
        self.free_answers = CLIENT_WINDOW.min(self.free_answers + 1);
    }

    /// Notes that the producer's records come ever later. Usually the log has stalled. But if that happens again as
    /// soon as it is paced, its batches are probably limited to less than is usual.
    pub fn note_backlog(&mut self, now: Instant) {
        let length = match self.exemption {
            Some((until, length)) if now < until => length,
            Some((until, length)) if now < until + RELAPSE_TIME => 8 * length,
            _ => FIRST_EXEMPTION,
        };
        self.exemption = Some((now + length, length));
    }

    fn is_exempt(&self, now: Instant) -> bool {
        self.exemption.is_some_and(|(until, _)| now < until)
    }

    /// Notes that some answers go now, and gives the earliest time for the next.
    pub fn pause(&mut self, now: Instant, spacing: Spacing, answers: usize) -> Instant {
        // Keeping to the beat makes up for a coarse timer, but a pause earns no burst, and a free answer no longer wait.
        let slack = spacing.interval * spacing.at_once as u32 / 2;
        let due = self.next_answer.unwrap_or(now).clamp(now - slack, now);
        *self.next_answer.insert(due + spacing.interval * answers as u32)
    }

    /// Whether a pause may follow the answer that is being sent. `open_requests` includes its own.
    fn may_pause(&mut self, now: Instant, open_requests: usize) -> bool {
        !self.take_free_answer()
            && !self.is_exempt(now)
            && (2..=CLIENT_WINDOW).contains(&open_requests)
    }

    fn is_first_in_period(&mut self, period_end: Instant) -> bool {
        self.counted_until.replace(period_end) != Some(period_end)
    }

    /// Whether the pause before the next answer is waived.
    fn take_free_answer(&mut self) -> bool {
        self.free_answers.checked_sub(1).map(|left| self.free_answers = left).is_some()
    }
}

impl AnswerPacer {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let now = Instant::now();
        Self { state: State::new(cores, now).into(), librdkafka: Crowd::new(cores, now).into() }
    }

    /// Notes an answer that is being sent, and says how the next are spaced, if they must wait.
    /// `open_requests` includes its own.
    pub fn spacing(
        &self,
        pace: &mut AnswerPace,
        feeds_job: bool,
        open_requests: usize,
    ) -> Option<Spacing> {
        let now = Instant::now();
        pace.may_pause(now, open_requests).then_some(())?;
        self.state.lock().spacing(now, pace, feeds_job, CpuTime::read)
    }

    /// The same for an idempotent librdkafka producer of a job's input.
    pub fn spacing_for_librdkafka(
        &self,
        pace: &mut AnswerPace,
        partitions: &mut RecentPartitions,
        open_requests: usize,
    ) -> Option<Spacing> {
        let now = Instant::now();
        pace.may_pause(now, open_requests).then_some(())?;
        self.librdkafka.lock().spacing(now, pace, partitions, CpuTime::read)
    }
}

impl State {
    fn new(cores: u32, now: Instant) -> Self {
        let (interval, input_interval) = Default::default();
        Self { cores, interval, input_interval, period_end: now, producers: 0, cpu_time: None }
    }

    fn spacing(
        &mut self,
        now: Instant,
        pace: &mut AnswerPace,
        feeds_job: bool,
        read_cpu_time: impl FnOnce() -> Option<CpuTime>,
    ) -> Option<Spacing> {
        if now >= self.period_end {
            self.adjust(now, read_cpu_time);
        }
        self.producers += u32::from(pace.is_first_in_period(self.period_end));
        let interval =
            if feeds_job { self.interval.max(self.input_interval) } else { self.interval };
        (interval >= MIN_INTERVAL).then_some(Spacing { interval, at_once: 1 })
    }

    fn adjust(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Option<CpuTime>) {
        let producers = Duration::from_secs(std::mem::take(&mut self.producers).into());
        let longest = MAX_INTERVAL.min(producers / (MIN_REQUESTS_PER_CORE_SECOND * self.cores));
        let is_recent = now < self.period_end + PERIOD;
        self.input_interval = match is_recent {
            true => MAX_INTERVAL.min(producers / INPUT_REQUESTS_PER_SECOND),
            false => Duration::ZERO,
        };
        let is_wanted = longest >= MIN_INTERVAL && is_recent;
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
        producers: Vec<(AnswerPace, Instant)>,
        feeds_job: bool,
    }

    impl Machine {
        fn new(cores: u32, producers: usize) -> Self {
            let now = Instant::now();
            let producers = (0..producers).map(|_| (AnswerPace::default(), now)).collect();
            let (state, cpu_time) = (State::new(cores, now), CpuTime::default());
            Self { state, now, cpu_time, producers, feeds_job: false }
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
                    let cpu_time = || Some(self.cpu_time);
                    let spacing = self.state.spacing(self.now, pace, self.feeds_job, cpu_time);
                    let next = spacing.map(|it| pace.pause(self.now, it, 1));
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
    fn many_producers_of_a_jobs_input_are_slowed_on_an_idle_machine_too() {
        let answers = |producers| {
            Machine { feeds_job: true, ..Machine::new(32, producers) }.answers_per_second(90)
        };
        assert_eq!([6, 35, 80, 500].map(answers), [200, 200, 100, 25]);
    }

    /// Whether each of these answers is followed by a pause, on a node that paces everybody.
    fn pauses<const N: usize>(mut pace: AnswerPace, open_requests: [usize; N]) -> [bool; N] {
        let pacer = AnswerPacer::new();
        pacer.state.lock().period_end = Instant::now() + Duration::from_secs(3600);
        pacer.state.lock().interval = MAX_INTERVAL;
        open_requests.map(|open| pacer.spacing(&mut pace, true, open).is_some())
    }

    #[test]
    fn a_producer_without_a_window_of_five_is_never_held() {
        assert_eq!(pauses(AnswerPace::default(), [1, 6, 5, 2]), [false, false, true, true]);
    }

    #[test]
    fn each_pressing_request_waives_one_pause_and_a_backlog_waives_all() {
        let (mut pressed, mut behind) = <(AnswerPace, AnswerPace)>::default();
        (0..2).for_each(|_| pressed.note_pressing_request());
        behind.note_backlog(Instant::now());
        assert_eq!(pauses(pressed, [5; 3]), [false, false, true]);
        assert_eq!(pauses(behind, [5; 9]), [false; 9]);
    }

    #[test]
    fn a_producer_is_paced_again_soon_after_a_stall_but_ever_later_if_pacing_holds_it_back() {
        let (mut pace, mut now) = (AnswerPace::default(), Instant::now());
        let exempt_seconds = [0, 2, 2, 600].map(|paced_seconds| {
            now += Duration::from_secs(paced_seconds);
            pace.note_backlog(now);
            let seconds = (0..).find(|&it| !pace.is_exempt(now + Duration::from_secs(it))).unwrap();
            now += Duration::from_secs(seconds);
            seconds
        });
        assert_eq!(exempt_seconds, [10, 80, 640, 10]);
    }
}
