//! When a lookup may be answered from a copy. No I/O, and no clock.
//!
//! A lookup joins the next *round*, which asks the log where its task's changelog ends. It is answered once the
//! copy has come that far. This is Raft's ReadIndex, one level up. A round has all the lookups of one shard, so
//! a shard that is down delays only its own keys. A key that no task has is confirmed with all of them.

use std::collections::BTreeMap;

use tagline_dataflow::inspect::{InspectError, TableReplica};
use tagline_log::{ShardId, Slice, Stamp, Tag};
use tagline_metadata::LookupResult;

use super::Reply;

struct Lookup {
    key: Vec<u8>,
    /// The task that had the key when the lookup came.
    owner: Option<usize>,
    reply: Reply,
}

pub(super) struct Round {
    tasks: Vec<usize>,
    lookups: Vec<Lookup>,
}

pub(super) struct Rounds {
    replica: TableReplica,
    changelogs: Vec<Tag>,
    /// By the first shard of their owners.
    unasked: BTreeMap<Option<ShardId>, Vec<Lookup>>,
    /// Rounds that wait for the copy, each with the last stamp of each of its tasks.
    behind: Vec<(Round, Vec<Stamp>)>,
}

impl Rounds {
    pub fn new(replica: TableReplica) -> Self {
        let changelogs = replica.changelogs();
        Self { replica, changelogs, unasked: BTreeMap::new(), behind: Vec::new() }
    }

    pub fn add(&mut self, key: &str, reply: Reply) {
        match self.replica.encode_key(key) {
            Ok(key) => {
                let owner = self.replica.owner(&key);
                self.queue(Lookup { key, owner, reply });
            }
            Err(result) => drop(reply.send(Ok(result))),
        }
    }

    fn queue(&mut self, lookup: Lookup) {
        let shard = lookup.owner.map(|task| self.changelogs[task].anchor());
        self.unasked.entry(shard).or_default().push(lookup);
    }

    pub fn has_unasked(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// Rounds for all new lookups, each after the changelogs whose ends it needs.
    pub fn start(&mut self) -> impl Iterator<Item = (Vec<Tag>, Round)> {
        self.behind.retain(|(round, _)| !round.lookups.iter().all(|it| it.reply.is_closed()));
        std::mem::take(&mut self.unasked).into_iter().map(|(shard, lookups)| {
            let mut tasks = match shard {
                Some(_) => Vec::from_iter(lookups.iter().filter_map(|it| it.owner)),
                None => Vec::from_iter(0..self.changelogs.len()),
            };
            tasks.sort_unstable();
            tasks.dedup();
            (tasks.iter().map(|&task| self.changelogs[task]).collect(), Round { tasks, lookups })
        })
    }

    pub fn handle_ends(&mut self, round: Round, ends: Vec<Stamp>) {
        self.behind.push((round, ends));
        self.answer();
    }

    /// Takes the changelogs' next slices. Gives the copy as it then is.
    pub fn apply(&mut self, slices: &[Slice]) -> Result<&TableReplica, InspectError> {
        slices.iter().try_for_each(|slice| self.replica.apply(slice))?;
        self.answer();
        Ok(&self.replica)
    }

    fn answer(&mut self) {
        let reached = self.behind.extract_if(.., |(round, ends)| {
            round.tasks.iter().zip(ends).all(|(&task, end)| self.replica.has_reached(task, *end))
        });
        for lookup in Vec::from_iter(reached.flat_map(|(round, _)| round.lookups)) {
            let owner = lookup.owner.or_else(|| self.replica.owner(&lookup.key));
            let answer = match owner.map(|task| self.replica.get(task, &lookup.key)) {
                Some(Ok(None)) if lookup.owner.is_some() => {
                    self.queue(Lookup { owner: None, ..lookup });
                    continue;
                }
                Some(found) => found.map(|it| it.unwrap_or(LookupResult::NoEntry)),
                None => self.replica.not_found(),
            };
            drop(lookup.reply.send(answer.map_err(Into::into)));
        }
    }
}
