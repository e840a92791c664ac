//! A client that stands for every node, command and worker with an old catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tagline_log::{
    Answer, CallId, Command, Event, PublishItem, Query, Seek, Session, ShardId, Stamp, Tag,
    Topology, WriterId,
};
use tagline_metadata::{Catalog, JobId};

use crate::Program;

pub(super) const RECORD_BYTES: u64 = 100;

pub(super) struct Write {
    pub target: Target,
    pub sent: Duration,
    pub ended: Duration,
    /// If it was acknowledged: at which offset, or zero for a fence.
    pub offset: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    /// A record is published to it.
    Partition(Tag),
    /// A task starts a new instance.
    Task(JobId, ShardId, WriterId),
}

/// The offsets that each partition of the catalog's streams still has, and how many records those are.
/// A recovery skips offsets.
pub(super) type Kept = BTreeMap<Tag, (std::ops::Range<u64>, u64)>;

pub(super) struct StaleWriter {
    pub writes: Vec<Write>,
    session: Session,
    rng: StdRng,
    /// In the order in which it heard of them.
    targets: Vec<Target>,
    open: BTreeMap<CallId, usize>,
    questions: BTreeMap<CallId, Tag>,
    /// Where each partition starts and ends, as far as the survey has got.
    bounds: Option<BTreeMap<Tag, (u64, u64, tagline_log::OffsetGaps)>>,
}

impl StaleWriter {
    pub fn new(topology: Topology, seed: u64) -> Self {
        let (session, rng) = (Session::new(topology, seed), StdRng::seed_from_u64(seed));
        let (writes, targets, open, questions, bounds) = Default::default();
        Self { writes, session, rng, targets, open, questions, bounds }
    }

    pub fn is_settled(&self) -> bool {
        self.open.is_empty() && self.questions.is_empty()
    }

    /// Writes to something that `catalog` or an earlier one had.
    pub fn write(&mut self, now: Duration, catalog: &Catalog) {
        let tasks = catalog.jobs.values().flat_map(|job| job.tasks());
        let tasks = tasks.map(|(task, plan)| Target::Task(task.job, plan.home, task.writer()));
        for target in partitions(catalog).map(Target::Partition).chain(tasks) {
            if !self.targets.contains(&target) {
                self.targets.push(target);
            }
        }
        // First partitions are hot, so that a stream's shards differ in size.
        let is_any_good = self.rng.random_bool(0.4);
        let is_hot = |it: &&Target| matches!(it, Target::Partition(tag) if tag.index() == 0 && !catalog.is_dead_space(tag.space()));
        let choices = self.targets.iter().filter(|it| is_any_good || is_hot(it));
        let Some(&target) = choices.choose(&mut self.rng) else { return };
        let call = match target {
            Target::Partition(tag) => {
                let item = PublishItem::new(tag, 1, None, vec![0; RECORD_BYTES as usize].into());
                self.session.call(tag.anchor(), Command::Publish(vec![item]))
            }
            Target::Task(_, home, writer) => {
                let token = self.writes.len() as u64;
                self.session.call(home, Command::Fence { writer, claim: 1, token })
            }
        };
        self.open.insert(call, self.writes.len());
        self.writes.push(Write { target, sent: now, ended: Duration::MAX, offset: None });
    }

    /// Gives the outcome of the last survey, if there was one, and begins another.
    pub fn survey(&mut self, catalog: &Catalog) -> Option<Kept> {
        for tag in partitions(catalog) {
            for query in [Query::Seek(tag, Seek::Stamp(Stamp::ZERO)), Query::Describe(vec![tag])] {
                self.questions.insert(self.session.call(tag.anchor(), query), tag);
            }
        }
        let bounds = self.bounds.replace(BTreeMap::new())?.into_iter();
        Some(
            bounds
                .map(|(tag, (start, end, gaps))| (tag, (start..end, gaps.count(start..end))))
                .collect(),
        )
    }
}

fn partitions(catalog: &Catalog) -> impl Iterator<Item = Tag> {
    catalog.streams.values().flat_map(|stream| stream.tags())
}

impl Program for StaleWriter {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            let Event::Answered { call, result } = event else { continue };
            if let Some(write) = self.open.remove(&call) {
                self.writes[write].ended = now;
                self.writes[write].offset = match result {
                    Ok(Answer::Published(fates)) => fates[0].ok().map(|it| it.offset),
                    other => other.ok().map(|_| 0),
                };
            } else if let Some(tag) = self.questions.remove(&call) {
                let (start, end, gaps) =
                    self.bounds.get_or_insert_default().entry(tag).or_default();
                match result.expect("a question is asked until it is answered") {
                    Answer::Found(first) => *start = first.map_or(u64::MAX, |it| it.offset),
                    Answer::Tags(infos) => {
                        (*end, *gaps) = (infos[0].end_offset(), infos[0].gaps.clone())
                    }
                    other => unreachable!("{other:?} answered a survey"),
                }
            }
        }
        false
    }
}
