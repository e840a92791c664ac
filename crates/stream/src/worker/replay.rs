//! Reading a task's changelog into it: for ever as a standby, or up to a fence to take over.
//!
//! The last marker is read first if it can spare the replay anything. For a new task of a rescale it
//! may say, or its absence does, that the changelogs of the task's parents come first. Those are followed
//! until each parent has closed.

use tagline_log::{Answer, CallId, Failure, Position, Source, Stamp, Start};

use super::link::Link;
use super::tail::{Tail, starting_at};
use crate::task::{Fault, ReplayStart, Task};

/// How much of its changelogs one turn applies.
const TURN_BYTES: usize = 128 << 10;

pub(super) struct Replay {
    pub replayed_bytes: usize,
    own: Tail,
    /// The parents' changelogs, while some have not closed.
    parents: Vec<Tail>,
    /// Whether the task has been given anything of those.
    has_parents_state: bool,
    /// Whether a parent is known to have closed, so that its input is waiting.
    is_urgent: bool,
    /// The last marker before the fence, once there is one.
    through: Option<Stamp>,
    probes: bool,
    /// Whether the task must have all of its state before it runs.
    reads_all: bool,
    /// The last marker has closed the task, so its state is of no use.
    is_closed: bool,
}

impl Replay {
    pub fn new(task: &Task, reads_all: bool, is_closing: bool) -> Self {
        let has_parents = !task.parent_changelogs().is_empty();
        Self {
            replayed_bytes: 0,
            own: Tail::new(task.changelog()),
            parents: Vec::new(),
            has_parents_state: false,
            is_urgent: false,
            through: None,
            probes: task.can_start_early() && !reads_all || has_parents || is_closing,
            reads_all,
            is_closed: false,
        }
    }

    pub fn applied(&self) -> Option<Position> {
        self.own.applied
    }

    pub fn has_backlog(&self) -> bool {
        self.own.has_backlog() || self.parents.iter().any(Tail::has_backlog)
    }

    pub fn is_over(&self) -> bool {
        self.parents.is_empty() && !self.own.is_probing && self.own.is_over()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn has_open_parents(&self) -> bool {
        !self.parents.is_empty()
    }

    /// Whether it follows parents that are all still at work, as far as it knows.
    pub fn awaits_parents(&self) -> bool {
        self.has_open_parents() && !self.is_urgent
    }

    /// Whether it has come to where the changelogs ended when it began.
    pub fn has_caught_up(&self) -> bool {
        self.own.has_caught_up() && self.parents.iter().all(Tail::has_caught_up)
    }

    /// Starts to follow, as a standby.
    pub fn follow(&mut self, link: &mut Link<'_>) {
        if !self.probes {
            self.own.read(link, None, Source::Follower);
        }
        self.own.ask(link);
    }

    /// Has it end with the last marker before a fence, which is zero if there is none.
    pub fn finish_at(&mut self, link: &mut Link<'_>, task: &Task, last: Stamp) {
        self.through = Some(last);
        self.own.set_goal(link, last);
        if !self.parents.is_empty() {
            // Its own markers follow once those have closed.
        } else if self.has_parents_state || self.own.applied.is_some() {
            // A standby has only the last moments to fetch, and the leader has them first.
            self.own.read(link, self.through, Source::Leader);
        } else {
            self.begin(link, task, last);
        }
    }

    pub fn handle_answer(
        &mut self,
        link: &mut Link<'_>,
        task: &Task,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        if let Some(last) = self.own.handle_answer(link, call, result).filter(|_| self.probes) {
            self.begin(link, task, last);
        }
        for parent in &mut self.parents {
            match parent.handle_answer(link, call, result) {
                Some(Stamp::ZERO) => parent.read(link, None, Source::Follower),
                Some(last) => parent.probe(link, last),
                None => {}
            }
        }
    }

    fn begin(&mut self, link: &mut Link<'_>, task: &Task, last: Stamp) {
        match last {
            Stamp::ZERO if !task.parent_changelogs().is_empty() => self.begin_parents(link, task),
            _ if self.probes && last > Stamp::ZERO => self.own.probe(link, last),
            _ => self.own.read(link, self.through, Source::Follower),
        }
    }

    fn begin_parents(&mut self, link: &mut Link<'_>, task: &Task) {
        self.own.end_read(link);
        self.parents = task.parent_changelogs().into_iter().map(Tail::new).collect();
        self.parents.iter_mut().for_each(|parent| parent.ask(link));
        self.has_parents_state = true;
    }

    /// Applies a turn's worth. Fails if it fell so far behind that there is a gap.
    pub fn turn(&mut self, link: &mut Link<'_>, task: &mut Task) -> Result<(), Fault> {
        let mut bytes = 0;
        if !self.parents.is_empty() {
            self.follow_parents(link, task, &mut bytes)?;
        }
        while self.own.refill(link)? && bytes < TURN_BYTES && !self.is_closed {
            let slice = self.own.pop();
            if !self.own.is_probing {
                task.replay(&slice)?;
                self.replayed_bytes += slice.data.len();
                (bytes, self.own.applied) = (bytes + slice.weight(), Some(slice.position()));
                self.is_closed = task.is_closed();
                continue;
            }
            match task.recent_start(&slice, self.reads_all)? {
                (_, true) => self.is_closed = true,
                (ReplayStart::Parents, _) => self.begin_parents(link, task),
                (start, _) => {
                    self.own.from = read_start(start);
                    // Events are waiting if there is a fence to reach.
                    let source = self.through.map_or(Source::Follower, |_| Source::AnyReplica);
                    self.own.read(link, self.through, source);
                }
            }
        }
        Ok(())
    }

    fn follow_parents(
        &mut self,
        link: &mut Link<'_>,
        task: &mut Task,
        bytes: &mut usize,
    ) -> Result<(), Fault> {
        for parent in &mut self.parents {
            while parent.refill(link)? && *bytes < TURN_BYTES {
                let slice = parent.pop();
                if parent.is_probing {
                    let (start, is_closed) = task.recent_start(&slice, self.reads_all)?;
                    (parent.from, self.is_urgent) =
                        (read_start(start), self.is_urgent || is_closed);
                    parent.read(link, None, Source::Follower);
                } else {
                    task.replay(&slice)?;
                    (*bytes, parent.applied) = (*bytes + slice.weight(), Some(slice.position()));
                }
            }
            // The time from a parent's last marker to this task's start is all that a rescale pauses.
            let is_idle = parent.has_caught_up() && !parent.has_backlog();
            if self.through.is_some() && is_idle && !parent.is_prompt {
                parent.read(link, None, Source::Leader);
            }
        }
        // None may starve the others.
        self.parents.rotate_left(1);
        if task.have_parents_closed() {
            self.parents.drain(..).for_each(|mut parent| parent.close(link));
            self.own.from = Start::Earliest;
            self.own.read(link, self.through, Source::Follower);
        }
        Ok(())
    }

    pub fn close(&mut self, link: &mut Link<'_>) {
        self.own.close(link);
        self.parents.iter_mut().for_each(|parent| parent.close(link));
    }
}

fn read_start(start: ReplayStart) -> Start {
    match start {
        ReplayStart::At(stamp) => starting_at(stamp),
        ReplayStart::Oldest | ReplayStart::Parents => Start::Earliest,
    }
}
