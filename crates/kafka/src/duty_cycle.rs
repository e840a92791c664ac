//! A limit on the share of a thread that one kind of work takes, whoever asks for it.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;

/// The work rests so many times as long as it has run.
const REST_FACTOR: u32 = 3;
/// Less work than this is added up, since timers are no finer.
const SHORTEST_TURN: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct DutyCycle {
    since_rest: Mutex<Duration>,
}

impl DutyCycle {
    /// Callers take turns, so one with a long list of work delays another by one rest at a time.
    pub async fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut since_rest = self.since_rest.lock().await;
        if *since_rest >= SHORTEST_TURN {
            tokio::time::sleep(*since_rest * REST_FACTOR).await;
            *since_rest = Duration::ZERO;
        }
        let start = Instant::now();
        let outcome = work();
        *since_rest += start.elapsed();
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn all_callers_together_work_for_a_quarter_of_the_time() {
        let (cycle, start) = (DutyCycle::default(), Instant::now());
        let calls = (0..=20).map(|_| cycle.run(|| std::thread::sleep(SHORTEST_TURN)));
        futures::future::join_all(calls).await;
        assert!(start.elapsed() >= 4 * 20 * SHORTEST_TURN);
    }
}
