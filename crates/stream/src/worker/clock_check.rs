//! Asking a shard what its nodes' clocks show, for a task that waits at a leap of them.
//!
//! The shard notes that in each slice's mark, so it is asked for the task's last marker. Clocks that
//! have gone back too far for it to believe them show only in its status, so its leader is asked too.

use tagline_log::protocol::Reply;
use tagline_log::{Answer, CallId, Event, Mark, Position, Query};

use super::link::Link;
use crate::task::Task;

pub(super) struct ClockCheck {
    /// The slice that waits.
    question: Position,
    call: CallId,
    marker: Option<Mark>,
    doubted_ms: Option<u64>,
    is_answered: bool,
}

impl ClockCheck {
    /// Puts the task's question, if it has one.
    pub fn ask(link: &mut Link<'_>, task: &Task) -> Option<Self> {
        let question = task.clock_question()?;
        let call = link.query(question.shard, Query::Describe(vec![task.changelog()]));
        Some(Self { question, call, marker: None, doubted_ms: None, is_answered: false })
    }

    pub fn handle_event(&mut self, link: &mut Link<'_>, event: &Event) {
        let shard = self.question.shard;
        match event {
            Event::Answered { call, result } if *call == self.call => match result {
                Ok(Answer::Tags(infos)) => {
                    self.marker = infos.first().and_then(|it| it.last);
                    self.call = link.query(shard, Query::Leader);
                }
                Ok(Answer::Leader(leader)) => self.call = link.ask_for_status(leader.node),
                // The session has retried all that could go better another time.
                _ => self.is_answered = true,
            },
            Event::Told { call, reply } if *call == self.call => match reply {
                Some(Reply::Status(status)) => {
                    let replica = status.replicas.iter().find(|it| it.shard == shard);
                    self.doubted_ms = replica.and_then(|it| it.clock_skew).map(|it| it.wall_ms);
                    self.is_answered = true;
                }
                _ => self.call = link.query(shard, Query::Leader),
            },
            _ => {}
        }
    }

    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    pub fn finish(self, task: &mut Task) {
        task.hear_of_clocks(self.question, self.marker, self.doubted_ms);
    }

    pub fn close(self, link: &mut Link<'_>) {
        link.cancel(self.call);
    }
}
