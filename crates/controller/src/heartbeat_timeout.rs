//! How late a worker's beat may be.
//!
//! A failure is sharp: some workers stop, and the rest are as punctual as ever. Overload is not:
//! beats come a little late, then later, from all over. So patience is kept at a few times the
//! lateness of the beats that do come, and stays ahead of an overload as that builds up, before any
//! takeover has added to it. False alarms raise it too, unless they are all of one worker. It wears off slowly.

use std::time::Duration;

use tagline_metadata::WorkerId;

/// The patience of a healthy cluster.
pub(super) const LEAST: Duration = Duration::from_millis(250);
/// Less than a worker's own patience with the controller, after which it hangs up.
const MOST: Duration = Duration::from_secs(8);
/// Patience is kept at this many times the lateness that has been seen.
const MARGIN: u32 = 3;
/// A worker that is heard again within so many patiences of being given up was only slow.
const FALSE_ALARM: u32 = 4;
/// Patience is halved after this long with nothing to raise it.
const RELAX: Duration = Duration::from_secs(10);
/// A false alarm is compared with the next for this long.
const ALARM_MEMORY: Duration = Duration::from_secs(30);

pub(super) struct HeartbeatTimeout {
    allowed: Duration,
    changed_at: Duration,
    /// The worst of the recent beats. One slow worker says nothing of the others, but two do.
    straggler: Option<Straggler>,
    /// Who was last given up wrongly, and when that showed.
    false_alarm: Option<(WorkerId, Duration)>,
}

#[derive(Clone, Copy)]
struct Straggler {
    id: WorkerId,
    lateness: Duration,
    heard_at: Duration,
}

impl HeartbeatTimeout {
    pub fn new(now: Duration) -> Self {
        Self { allowed: LEAST, changed_at: now, straggler: None, false_alarm: None }
    }

    pub fn get(&self) -> Duration {
        self.allowed
    }

    /// Notes a beat from a worker that had not been given up.
    pub fn note_beat(&mut self, now: Duration, id: WorkerId, lateness: Duration) {
        self.straggler.take_if(|it| now > it.heard_at + FALSE_ALARM * self.allowed);
        if let Some(other) = self.straggler.filter(|it| it.id != id) {
            self.raise(now, MARGIN * lateness.min(other.lateness));
        }
        if self.straggler.is_none_or(|it| lateness >= it.lateness) {
            self.straggler = Some(Straggler { id, lateness, heard_at: now });
        }
    }

    /// Notes a beat from a worker that was given up at that time, and under that patience. Says
    /// whether both this false alarm and the last were its own.
    pub fn note_return(
        &mut self,
        now: Duration,
        id: WorkerId,
        given_up_at: Duration,
        under: Duration,
    ) -> bool {
        if now >= given_up_at + FALSE_ALARM * under {
            return false;
        }
        let last = self.false_alarm.replace((id, now)).filter(|it| now < it.1 + ALARM_MEMORY);
        if last.is_some_and(|it| it.0 != id) {
            self.raise(now, 2 * under);
        }
        last.is_some_and(|it| it.0 == id)
    }

    pub fn tick(&mut self, now: Duration) {
        if self.allowed > LEAST && now >= self.changed_at + RELAX {
            (self.allowed, self.changed_at) = (LEAST.max(self.allowed / 2), now);
        }
    }

    fn raise(&mut self, now: Duration, to: Duration) {
        if to >= self.allowed {
            (self.allowed, self.changed_at) = (to.min(MOST), now);
        }
    }
}
