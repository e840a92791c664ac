//! Which workers are alive, judged from their beats.
//!
//! A false suspicion costs a takeover and nothing more, so deadlines are short. But silence counts
//! against a worker only while the controller can be sure that it would have heard: it is running,
//! and it is hearing from somebody else. And each false alarm makes it more patient for a while,
//! because on overloaded machines takeovers would add to the load that caused them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::WorkerId;

/// How late a beat may be, unless there have been false alarms.
const PATIENCE: Duration = Duration::from_millis(250);
const MAX_PATIENCE: Duration = Duration::from_secs(4);
/// A worker that is heard again this soon after being given up was only slow.
const FALSE_ALARM: Duration = Duration::from_secs(1);
/// Patience is halved after this long without a false alarm.
const RELAX: Duration = Duration::from_secs(10);
/// How long a worker has to find a controller that is new, or that was deaf for a while.
const GRACE: Duration = Duration::from_millis(600);
/// How long a worker has to connect again after its connection closed.
const RECONNECT: Duration = Duration::from_millis(40);
/// A longer gap between ticks means that the controller itself was not running.
const STALL: Duration = Duration::from_millis(120);

/// What the controller makes of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// This controller has not heard from it yet. It keeps its tasks, but gets no more.
    Awaited,
    /// It has been beating since then.
    Up(Duration),
    /// It was given up then.
    Down(Duration),
}

struct Watch {
    standing: Standing,
    /// When its next beat is overdue.
    due: Duration,
}

pub(crate) struct Liveness {
    workers: BTreeMap<WorkerId, Watch>,
    /// Nobody is given up before this.
    unsure_until: Duration,
    /// If nobody has been heard by then, the fault is probably the controller's.
    deaf_at: Duration,
    ticked: Duration,
    patience: Duration,
    patience_changed: Duration,
}

impl Liveness {
    pub fn new(now: Duration, workers: impl Iterator<Item = WorkerId>) -> Self {
        let awaited = |id| (id, Watch { standing: Standing::Awaited, due: now });
        let workers = workers.map(awaited).collect();
        Self {
            workers,
            unsure_until: now + GRACE,
            deaf_at: now,
            ticked: now,
            patience: PATIENCE,
            patience_changed: now,
        }
    }

    pub fn standing(&self, id: WorkerId) -> Standing {
        self.workers.get(&id).map_or(Standing::Awaited, |watch| watch.standing)
    }

    /// Whether the worker is connected and its last beat is still fresh.
    pub fn is_beating(&self, now: Duration, id: WorkerId) -> bool {
        self.workers.get(&id).is_some_and(|watch| now < watch.due)
    }

    /// Notes a beat, whose successor should come in `interval`. Says whether the worker is back.
    pub fn heard(&mut self, now: Duration, id: WorkerId, interval: Duration) -> bool {
        self.doubt_self(now);
        self.deaf_at = now + interval + PATIENCE / 2;
        let watch =
            self.workers.entry(id).or_insert(Watch { standing: Standing::Awaited, due: now });
        // Workers that were given up under the same patience raise it only once between them.
        if let Standing::Down(since) = watch.standing
            && since >= self.patience_changed
            && now < since + FALSE_ALARM.max(self.patience)
        {
            (self.patience, self.patience_changed) = (MAX_PATIENCE.min(2 * self.patience), now);
        }
        watch.due = now + interval + self.patience;
        let back = !matches!(watch.standing, Standing::Up(_));
        if back {
            watch.standing = Standing::Up(now);
        }
        back
    }

    pub fn hung_up(&mut self, now: Duration, id: WorkerId) {
        // A worker also hangs up on a node that is slow, so false alarms lengthen this wait too.
        let wait = RECONNECT + (self.patience - PATIENCE);
        if let Some(watch) = self.workers.get_mut(&id) {
            watch.due = watch.due.min(now + wait);
        }
    }

    pub fn forget(&mut self, id: WorkerId) {
        self.workers.remove(&id);
    }

    /// Gives up on workers that are overdue, and returns them.
    pub fn tick(&mut self, now: Duration) -> Vec<WorkerId> {
        self.doubt_self(now);
        self.ticked = now;
        if self.patience > PATIENCE && now >= self.patience_changed + RELAX {
            (self.patience, self.patience_changed) = (self.patience / 2, now);
        }
        let mut lost = Vec::new();
        for (&id, watch) in &mut self.workers {
            let overdue = now >= watch.due.max(self.unsure_until);
            if overdue && !matches!(watch.standing, Standing::Down(_)) {
                watch.standing = Standing::Down(now);
                lost.push(id);
            }
        }
        lost
    }

    fn doubt_self(&mut self, now: Duration) {
        if now > self.ticked + STALL || now > self.deaf_at {
            self.unsure_until = now + GRACE.max(self.patience);
        }
    }
}
