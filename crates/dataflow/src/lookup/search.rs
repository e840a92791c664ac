//! One lookup's way from the tasks that probably have its key to an answer.
//!
//! A task answers only while its state is the job's, so one that has the entry settles the matter. So does one that
//! knows the key to be its own. If a task cannot tell, all of its stage are asked.

use std::rc::Rc;

use smallvec::SmallVec;
use tagline_log::{Stamp, Tag};
use tagline_metadata::{LookupResult, TaskAnswer, TaskId, TaskQuestion};

use super::Target;
use crate::inspect::InspectError;
use crate::plan::PlannedJob;

/// What a [`Search`] needs next.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// To have these tasks asked, besides any that have yet to answer.
    Ask(SmallVec<[TaskId; 2]>),
    /// To have this one asked again after a pause.
    AskLater(TaskId),
    /// Nothing.
    Done(Result<LookupResult, InspectError>),
}

/// One lookup.
pub struct Search {
    target: Rc<Target>,
    key: Vec<u8>,
    /// Sorted. Each has the placement under which it lacks the key, once it has said that.
    asked: SmallVec<[(TaskId, Option<u32>); 2]>,
    has_asked_all: bool,
}

impl Search {
    /// A search for the key with this text, and its first step.
    pub fn new(target: Rc<Target>, text: &str) -> (Self, Step) {
        let (key, owners) =
            (target.encode_key(text), SmallVec::from_iter(target.likely_owners(text)));
        let mut search =
            Self { target, key: Vec::new(), asked: SmallVec::new(), has_asked_all: false };
        let step = match key {
            Ok(key) => {
                search.key = key;
                search.ask(owners)
            }
            Err(result) => Step::Done(Ok(result)),
        };
        (search, step)
    }

    /// What it searches.
    pub fn target(&self) -> &Target {
        &self.target
    }

    /// That of a task that is to be asked.
    pub fn changelog(&self, task: TaskId) -> Tag {
        self.target.changelog(task).expect("only the job's tasks are asked")
    }

    /// The question for such a task, once the end of its changelog has been found.
    pub fn question(&self, id: u64, task: TaskId, changelog_end: Stamp) -> TaskQuestion {
        let (subject, key) = (self.target.subject().clone(), self.key.clone());
        TaskQuestion { id, task, changelog_end, subject, key }
    }

    /// Takes the answer of a task that was asked.
    pub fn handle_answer(&mut self, task: TaskId, answer: TaskAnswer) -> Step {
        match answer {
            TaskAnswer::Final(LookupResult::NoEntry) => Step::Done(Ok(self.target.not_found())),
            TaskAnswer::Final(result) => Step::Done(Ok(result)),
            TaskAnswer::Unknown(why) => Step::Done(Err(InspectError::Unknown(why))),
            TaskAnswer::Failed(why) => Step::Done(Err(InspectError::Unreadable(why))),
            TaskAnswer::NotNow => Step::AskLater(task),
            TaskAnswer::Elsewhere(index) => {
                let owner = Some(TaskId { index, ..task });
                self.ask(
                    owner.filter(|&it| self.target.changelog(it).is_some()).into_iter().collect(),
                )
            }
            TaskAnswer::NotHere(placement) => self.handle_absence(task, placement),
        }
    }

    fn ask(&mut self, mut tasks: SmallVec<[TaskId; 2]>) -> Step {
        tasks.retain(|task| {
            let free = self.place_of(*task).err();
            free.inspect(|&at| self.asked.insert(at, (*task, None))).is_some()
        });
        Step::Ask(tasks)
    }

    fn place_of(&self, task: TaskId) -> Result<usize, usize> {
        self.asked.binary_search_by_key(&task, |it| it.0)
    }

    fn handle_absence(&mut self, task: TaskId, placement: u32) -> Step {
        let at = self.place_of(task).expect("it was asked");
        self.asked[at].1 = Some(placement);
        if self.is_nowhere(placement) {
            return Step::Done(Ok(self.target.not_found()));
        } else if !std::mem::replace(&mut self.has_asked_all, true) {
            let all = self.target.generations().flat_map(tasks_of);
            return self.ask(all.collect());
        }
        // The entry may have moved to a task after that answered, and from this one before it did.
        let outdated = self.asked.iter_mut().filter(|it| it.1.is_some_and(|it| it != placement));
        Step::Ask(outdated.map(|it| (it.1 = None, it.0).1).collect())
    }

    /// Whether every task lacks the key under this placement. In a rescale an old task's children may speak for it.
    fn is_nowhere(&self, placement: u32) -> bool {
        let lacks = |task| self.place_of(task).is_ok_and(|at| self.asked[at].1 == Some(placement));
        let (new, stage) = (&self.target.planned, self.target.stage());
        let Some(ancestry) = new.ancestry.as_ref().filter(|it| it.carryover.is_none()) else {
            return self.target.generations().any(|it| tasks_of(it).all(lacks));
        };
        let first = new.layout.stages[stage].first_task;
        let child = |number: &u32| TaskId { job: new.job.id, index: first + number };
        let mut families = tasks_of((&ancestry.old, stage)).zip(&ancestry.children[stage]);
        families.all(|(parent, children)| lacks(parent) || children.iter().map(child).all(lacks))
    }
}

fn tasks_of((generation, stage): (&PlannedJob, usize)) -> impl Iterator<Item = TaskId> + use<> {
    let job = generation.job.id;
    generation.layout.stages[stage].indexes().map(move |index| TaskId { job, index })
}
