//! Wakes the driver at the time that its node asks for. Tokio's timers are up to two milliseconds late.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Rings once for each time that it is set to, and never otherwise.
pub(crate) struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_to: Option<Instant>,
}

impl Alarm {
    /// Needs a tokio runtime.
    #[allow(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: The descriptor is owned, and is never replaced.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_to: None })
    }

    /// Replaces the time at which it will ring. One that has passed rings at once.
    pub fn set(&mut self, time: Option<Instant>) {
        let earlier = std::mem::replace(&mut self.set_to, time);
        if earlier == time {
            return;
        }
        let now = Instant::now();
        // A wait of zero turns the timer off.
        let wait = match time {
            Some(time) => time.saturating_duration_since(now).max(Duration::from_nanos(1)),
            None if earlier <= Some(now) => return,
            None => Duration::ZERO,
        };
        let it_value = wait.try_into().expect("the wait is short");
        let once = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }

    /// Cancel-safe. The timer is never read, since setting it clears it.
    pub async fn rung(&mut self) {
        match self.timer.readable().await {
            Ok(mut readiness) => readiness.clear_ready(),
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn it_rings_once_for_each_time_and_never_early() {
        let (mut alarm, a_while) = (Alarm::new().unwrap(), Duration::from_millis(20));
        for wait in [Duration::ZERO, Duration::from_micros(300), a_while] {
            let time = Instant::now() + wait;
            alarm.set(Some(time));
            alarm.rung().await;
            assert!(Instant::now() >= time);
            alarm.set(None);
            assert!(timeout(a_while, alarm.rung()).await.is_err());
        }
    }
}
