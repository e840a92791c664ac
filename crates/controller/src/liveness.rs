//! Which workers are alive, judged from their beats.
//!
//! A false suspicion costs a takeover and nothing more, so deadlines are short. But silence counts
//! against a worker only while the controller can be sure that it would have heard: it is running,
//! and it is hearing from somebody else. And how much silence is too much
//! [depends](super::heartbeat_timeout) on how the others are doing, because on overloaded machines takeovers
//! would add to the load that caused them. A closed connection gets no such benefit: a worker that
//! lives does not hang up.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::WorkerId;
use tagline_metadata::protocol::SLOW_BEAT;

use super::heartbeat_timeout::{self, HeartbeatTimeout};

/// How long a worker needs to find a controller that is new, or that was deaf for a while. Only
/// after that is it late.
const GRACE: Duration = Duration::from_millis(350);
/// How long a worker has to connect again after its connection closed.
const RECONNECT: Duration = Duration::from_millis(40);
/// A beat is missed only if another has come when it was this late. Else the way here may be
/// blocked.
const WITNESS: Duration = Duration::from_millis(125);
/// A longer gap between ticks means that the controller itself was not running.
const STALL: Duration = Duration::from_millis(120);

/// What the controller makes of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WorkerState {
    /// This controller has not heard from it yet. It keeps its tasks, but gets no more.
    Awaited,
    /// It has been beating since then.
    Up(Duration),
    /// It was given up then.
    Down(Duration),
}

/// What a beat says of its worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// It was up.
    Usual,
    /// It was awaited, or had been given up.
    Back,
    /// It is back soon after it was given up, as it was the last time that happened to any worker.
    Flapping,
}

struct Watch {
    /// Whether it is awaited on a machine that is [known to be lost](super::roll_call).
    is_on_lost_machine: bool,
    standing: WorkerState,
    /// When its next beat should come.
    expected: Duration,
    /// When its connection closed, unless it has called since.
    hung_up: Option<Duration>,
    /// The patience under which it was last given up.
    given_up_under: Duration,
}

impl Watch {
    fn awaited(now: Duration) -> Self {
        let standing = WorkerState::Awaited;
        Self {
            is_on_lost_machine: false,
            standing,
            expected: now,
            hung_up: None,
            given_up_under: Duration::ZERO,
        }
    }

    /// When it is given up, if no beat is late before `excused_until`.
    fn due(&self, excused_until: Duration, patience: Duration) -> Duration {
        match self.hung_up {
            // The controller had been hearing again for a while, so it was not the cause.
            Some(at) if at + GRACE >= excused_until + WITNESS => at + RECONNECT,
            Some(at) => (at + RECONNECT).max(excused_until + heartbeat_timeout::LEAST),
            None => self.expected.max(excused_until) + patience,
        }
    }
}

pub(crate) struct Liveness {
    workers: BTreeMap<WorkerId, Watch>,
    /// No beat is late before this.
    excused_until: Duration,
    /// When anybody was last heard.
    heard_at: Duration,
    /// If nobody has been heard by then, the fault is probably the controller's.
    deaf_at: Duration,
    ticked: Duration,
    patience: HeartbeatTimeout,
    has_found_lost_machine: bool,
}

impl Liveness {
    pub fn new(now: Duration, workers: impl Iterator<Item = WorkerId>) -> Self {
        Self {
            workers: workers.map(|id| (id, Watch::awaited(now))).collect(),
            excused_until: now + GRACE,
            heard_at: now,
            deaf_at: now,
            ticked: now,
            patience: HeartbeatTimeout::new(now),
            has_found_lost_machine: false,
        }
    }

    /// How late a beat may be at present.
    pub fn patience(&self) -> Duration {
        self.patience.get()
    }

    pub fn standing(&self, id: WorkerId) -> WorkerState {
        self.workers.get(&id).map_or(WorkerState::Awaited, |watch| watch.standing)
    }

    /// When the worker's next beat should come, or should have.
    pub fn expected(&self, id: WorkerId) -> Option<Duration> {
        self.workers.get(&id).map(|watch| watch.expected)
    }

    /// Whether the worker is connected and its last beat is still fresh.
    pub fn is_beating(&self, now: Duration, id: WorkerId) -> bool {
        let is_fresh = |watch: &Watch| now < watch.due(Duration::ZERO, self.patience());
        self.workers
            .get(&id)
            .is_some_and(|it| matches!(it.standing, WorkerState::Up(_)) && is_fresh(it))
    }

    /// Notes a beat, whose successor should come in `interval`.
    pub fn heard(&mut self, now: Duration, id: WorkerId, interval: Duration) -> Arrival {
        self.doubt_self(now);
        // Workers that are all known to be late can also all be silent for longer, by chance.
        let silence = (self.patience() / 4).clamp(WITNESS, 2 * WITNESS);
        (self.heard_at, self.deaf_at) = (now, now + interval.min(SLOW_BEAT) + silence);
        let watch = self.workers.entry(id).or_insert(Watch::awaited(now));
        let lateness = now.saturating_sub(watch.expected.max(self.excused_until));
        let arrival = match watch.standing {
            WorkerState::Down(at) => {
                let is_repeat = self.patience.note_return(now, id, at, watch.given_up_under);
                if is_repeat { Arrival::Flapping } else { Arrival::Back }
            }
            standing => {
                self.patience.note_beat(now, id, lateness);
                if standing == WorkerState::Awaited { Arrival::Back } else { Arrival::Usual }
            }
        };
        (watch.expected, watch.hung_up, watch.is_on_lost_machine) = (now + interval, None, false);
        if arrival != Arrival::Usual {
            watch.standing = WorkerState::Up(now);
        }
        arrival
    }

    /// Has a worker given up at the next tick, unless it has been heard.
    pub fn note_lost_machine(&mut self, id: WorkerId) {
        if let Some(watch) =
            self.workers.get_mut(&id).filter(|it| it.standing == WorkerState::Awaited)
        {
            (watch.is_on_lost_machine, self.has_found_lost_machine) = (true, true);
        }
    }

    /// If so, the living workers that have tasks have all had the time to call.
    pub fn has_found_lost_machine(&self) -> bool {
        self.has_found_lost_machine
    }

    /// Notes that a worker cannot have sent its next beat before now.
    pub fn prompted(&mut self, now: Duration, id: WorkerId) {
        self.workers.entry(id).and_modify(|watch| watch.expected = watch.expected.max(now));
    }

    /// Brings the worker's next beat forward.
    pub fn expect_by(&mut self, id: WorkerId, at: Duration) {
        self.workers.entry(id).and_modify(|watch| watch.expected = watch.expected.min(at));
    }

    pub fn hung_up(&mut self, now: Duration, id: WorkerId) {
        if let Some(watch) = self.workers.get_mut(&id) {
            watch.hung_up.get_or_insert(now);
        }
    }

    pub fn forget(&mut self, id: WorkerId) {
        self.workers.remove(&id);
    }

    /// Gives up on workers that are overdue, and returns them.
    pub fn tick(&mut self, now: Duration) -> Vec<WorkerId> {
        self.doubt_self(now);
        self.ticked = now;
        self.patience.tick(now);
        let (patience, mut lost) = (self.patience(), Vec::new());
        for (&id, watch) in &mut self.workers {
            let is_missed = watch.hung_up.is_some() || self.heard_at >= watch.expected + WITNESS;
            let overdue = watch.is_on_lost_machine
                || is_missed && now >= watch.due(self.excused_until, patience);
            if overdue && !matches!(watch.standing, WorkerState::Down(_)) {
                (watch.standing, watch.given_up_under) = (WorkerState::Down(now), patience);
                lost.push(id);
            }
        }
        lost
    }

    fn doubt_self(&mut self, now: Duration) {
        if now > self.ticked + STALL || now > self.deaf_at {
            self.excused_until = now + GRACE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a worker that hangs up at this time is given up, if all were silent from 1,000 to
    /// 1,300.
    fn given_up_ms(hangup_ms: u64) -> u64 {
        let (dead, other, ms) = (WorkerId(1), WorkerId(2), Duration::from_millis);
        let mut liveness = Liveness::new(Duration::ZERO, [dead, other].into_iter());
        let is_given_up = |&now: &u64| {
            for id in [dead, other].into_iter().filter(|&it| it == other || now < hangup_ms) {
                if !(1000..1300).contains(&now) {
                    liveness.heard(ms(now), id, ms(100));
                }
            }
            if now == hangup_ms {
                liveness.hung_up(ms(now), dead);
            }
            liveness.tick(ms(now)).contains(&dead)
        };
        (0..3000).step_by(10).find(is_given_up).expect("it is given up")
    }

    #[test]
    fn a_spell_of_silence_excuses_a_hangup_during_it_but_not_one_well_after_it() {
        assert_eq!(given_up_ms(1250), 1900);
        assert_eq!(given_up_ms(1500), 1540);
    }
}
