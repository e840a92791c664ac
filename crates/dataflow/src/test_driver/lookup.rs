//! Asking a rehearsed job about one key, as a node would.

use std::rc::Rc;
use std::task::Poll;

use serde::de::DeserializeOwned;
use tagline_log::{Position, Stamp};
use tagline_metadata::{LookupResult, LookupSubject, TaskAnswer, TaskQuestion};

use super::Rehearsal;
use super::services::answer;
use crate::inspect::{InspectError, TableReplica};
use crate::lookup::{Search, Step, Target};
use crate::task::OpenQuestion;

impl Rehearsal {
    /// What the job has committed for a key of a table, as `GET /api/jobs/JOB/state/TABLE/KEY` gives it while no task runs.
    pub fn look_up<T: DeserializeOwned>(
        &self,
        table: &str,
        key: &str,
    ) -> Result<Option<T>, InspectError> {
        let mut replica = TableReplica::new(&self.planned.job, table)?;
        for changelog in replica.changelogs().iter().filter_map(|tag| self.log.get(tag)) {
            changelog.slices.iter().try_for_each(|slice| replica.apply(slice))?;
        }
        let key = match replica.encode_key(key) {
            Ok(key) => key,
            Err(result) => return decode(result),
        };
        let owner = replica.owner(&key);
        let mut tasks = owner.map_or(0..replica.changelogs().len(), |task| task..task + 1);
        // Closed tasks' children may be waiting for the controller. A node would wait with them.
        let gathers = self.planned.job.lineage.rescale.iter().any(|it| it.gathers_watermarks);
        let is_awaited = |task| gathers && !replica.has_reached(task, Stamp::ZERO);
        if tasks.any(|task| replica.is_moving_state(task) || is_awaited(task)) {
            return Err(InspectError::Rescaling);
        }
        let found = owner.map(|task| replica.get(task, &key)).transpose()?.flatten();
        decode(found.map_or_else(|| replica.not_found(), Ok)?)
    }

    /// The same as its running tasks give it. They commit what they have done if they must, and take no further input.
    pub fn look_up_in_tasks<T: DeserializeOwned>(
        &mut self,
        table: &str,
        key: &str,
    ) -> Result<Option<T>, InspectError> {
        self.search(LookupSubject::Table(table.into()), key)
    }

    /// Runs the job, and gives what the process that [answers](crate::State::answers) under this name says of a key.
    pub fn ask<T: DeserializeOwned>(
        &mut self,
        name: &str,
        key: &str,
    ) -> Result<Option<T>, InspectError> {
        self.run();
        self.search(LookupSubject::Process(name.into()), key)
    }

    fn search<T: DeserializeOwned>(
        &mut self,
        subject: LookupSubject,
        key: &str,
    ) -> Result<Option<T>, InspectError> {
        let (mut search, mut step) =
            Search::new(Rc::new(Target::new(&self.planned.job, subject)?), key);
        let mut unasked = Vec::new();
        loop {
            match step {
                Step::Ask(tasks) => unasked.extend(tasks),
                Step::AskLater(_) => {}
                Step::Done(result) => return decode(result?),
            }
            let task = unasked.pop().ok_or(InspectError::Rescaling)?;
            let last = self.log.get(&search.changelog(task)).and_then(|it| it.slices.back());
            let question = search.question(0, task, last.map_or(Stamp::ZERO, |it| it.mark.stamp));
            step = search.handle_answer(task, self.put(question));
        }
    }

    fn put(&mut self, question: TaskQuestion) -> TaskAnswer {
        let Some(at) = self.tasks.iter().position(|it| it.task.id() == question.task) else {
            return TaskAnswer::NotNow;
        };
        let mut open = OpenQuestion::new(self.now, question);
        loop {
            let task = &mut self.tasks[at].task;
            if let Poll::Ready(reply) = task.answer(self.now, &mut open) {
                return reply;
            } else if let Some(fetch) = task.poll_fetch() {
                answer(&self.log, task, fetch).unwrap_or_else(|fault| panic!("{fault}"));
            } else if let Some(marker) = task.poll_marker(self.now) {
                let shard = task.changelog().anchor();
                let position = Position { stamp: self.append(marker), shard };
                self.tasks[at].task.saved(position);
            } else if let Some(due) = task.due().filter(|&due| due > self.now) {
                self.now = due;
            } else {
                return TaskAnswer::NotNow;
            }
        }
    }
}

fn decode<T: DeserializeOwned>(result: LookupResult) -> Result<Option<T>, InspectError> {
    match result {
        LookupResult::Found { json, .. } => {
            Ok(serde_json::from_str(&json).map(Some).expect("the value is a T"))
        }
        LookupResult::NoEntry => Ok(None),
        LookupResult::OtherKeyForm(why) => Err(InspectError::NeedsCode(why)),
    }
}
