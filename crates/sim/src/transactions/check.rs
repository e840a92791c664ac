//! Judging what the tags hold against what the producers asked and were told.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tagline_log::transaction::{Producer, TransactionId};
use tagline_log::{Slice, Tag};
use tagline_transactions::Outcome;

use crate::Coverage;
use crate::check::{Verdict, require};

/// All that each tag has.
pub(super) type Reading = BTreeMap<Tag, Vec<Slice>>;

#[derive(Default)]
pub(super) struct Evidence {
    pub trials: Vec<Trial>,
    /// Each registration that was answered, with its name.
    pub holders: Vec<(usize, Producer)>,
    /// When a registration that began after each holder's own was first answered.
    pub replaced: BTreeMap<Producer, Duration>,
    /// The trials that are left for another process to commit.
    pub prepared: Vec<usize>,
}

/// One attempt at a transaction.
#[derive(Clone)]
pub(super) struct Trial {
    pub name: usize,
    pub id: TransactionId,
    /// In the order in which they were sent. A commit is asked for only if all were acknowledged.
    pub batches: Vec<Staged>,
    /// When that was first done.
    pub asked_to_commit: Option<Duration>,
    pub outcomes: Vec<(Outcome, Duration)>,
    /// Where one of its tags was found to end, once it had been told that it was committed.
    pub end_after_commit: Option<(Tag, u64)>,
}

impl Trial {
    pub fn new(name: usize, id: TransactionId) -> Self {
        Self {
            name,
            id,
            batches: Vec::new(),
            asked_to_commit: None,
            outcomes: Vec::new(),
            end_after_commit: None,
        }
    }

    fn first_told(&self, outcome: Outcome) -> Option<Duration> {
        self.outcomes.iter().find(|it| it.0 == outcome).map(|it| it.1)
    }
}

#[derive(Clone)]
pub(super) struct Staged {
    pub tag: Tag,
    pub count: u32,
    pub told_offset: Option<u64>,
}

/// What a batch's bytes say: its trial, and its place in that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Label {
    pub trial: usize,
    pub nth: usize,
}

impl Label {
    pub fn encode(self, padding: usize) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_u32(self.trial as u32);
        bytes.put_u32(self.nth as u32);
        bytes.put_bytes(0, padding);
        bytes.into()
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        Some(Self {
            trial: bytes.try_get_u32().ok()? as usize,
            nth: bytes.try_get_u32().ok()? as usize,
        })
    }
}

impl Evidence {
    /// `reading` must have all that was known to be committed by `known_by`, which is the end unless it
    /// is from a backup.
    pub fn judge(&self, reading: &Reading, known_by: Duration) -> Verdict {
        let mut offsets = BTreeMap::new();
        for (&tag, slices) in reading {
            let mut last_of_name = BTreeMap::new();
            for Slice { data, mark, .. } in slices {
                let label = Label::decode(data);
                let sent = label.and_then(|it| self.trials.get(it.trial)?.batches.get(it.nth));
                let Some((label, sent)) = label.zip(sent) else {
                    return Err(format!("nobody staged {mark:?} of {tag}"));
                };
                require!(
                    (sent.tag, sent.count) == (tag, mark.count),
                    "{label:?} was changed to {mark:?} of {tag}"
                );
                require!(
                    offsets.insert(label, mark.offset).is_none(),
                    "{label:?} was published twice"
                );
                let id = self.trials[label.trial].id;
                let previous = last_of_name.insert(id.producer.source, (id, label));
                require!(
                    previous < Some((id, label)),
                    "{label:?} is out of order, after {previous:?}"
                );
            }
        }
        (0..self.trials.len()).try_for_each(|trial| self.judge_trial(trial, &offsets, known_by))
    }

    fn judge_trial(
        &self,
        trial: usize,
        offsets: &BTreeMap<Label, u64>,
        known_by: Duration,
    ) -> Verdict {
        let it @ Trial { id, batches, asked_to_commit, end_after_commit, .. } = &self.trials[trial];
        let found =
            Vec::from_iter((0..batches.len()).filter_map(|nth| offsets.get(&Label { trial, nth })));
        let (committed, aborted) =
            (it.first_told(Outcome::Committed), it.first_told(Outcome::Aborted));
        require!(committed.is_none() || aborted.is_none(), "{id:?} was told both outcomes");
        require!(
            committed.is_none() || asked_to_commit.is_some(),
            "{id:?} was told of a commit that nobody asked for"
        );
        if found.is_empty() {
            require!(
                batches.is_empty() || committed.is_none_or(|at| at > known_by),
                "{id:?} is committed, and lost"
            );
            return Ok(());
        }
        require!(
            aborted.is_none() && asked_to_commit.is_some(),
            "{id:?} is not committed, and was published"
        );
        require!(
            found.len() == batches.len(),
            "{id:?} is torn: it has {} of {} batches",
            found.len(),
            batches.len()
        );
        let is_zombie =
            self.replaced.get(&id.producer).is_some_and(|&at| Some(at) < *asked_to_commit);
        require!(!is_zombie, "{id:?} was committed after its producer had been replaced");
        for (Staged { tag, told_offset, .. }, &offset) in batches.iter().zip(found) {
            require!(
                *told_offset <= Some(offset),
                "{id:?} was told offset {told_offset:?} of {tag}, and got {offset}"
            );
            let is_late = known_by == Duration::MAX
                && end_after_commit.is_some_and(|it| it.0 == *tag && it.1 <= offset);
            require!(
                !is_late,
                "{id:?} was told of its commit before offset {offset} of {tag} could be read"
            );
        }
        Ok(())
    }

    pub fn tally(&self, coverage: &mut Coverage) {
        let count =
            |is_it: fn(&Trial) -> bool| self.trials.iter().filter(|it| is_it(it)).count() as u64;
        let counts = [
            ("transactions: committed", count(|it| it.first_told(Outcome::Committed).is_some())),
            ("transactions: aborted", count(|it| it.first_told(Outcome::Aborted).is_some())),
            (
                "transactions: commits refused",
                count(|it| it.asked_to_commit.and(it.first_told(Outcome::Aborted)).is_some()),
            ),
            (
                "transactions: commits in doubt",
                count(|it| it.asked_to_commit.is_some() && it.outcomes.is_empty()),
            ),
            (
                "transactions: abandoned",
                count(|it| it.asked_to_commit.is_none() && it.outcomes.is_empty()),
            ),
        ];
        counts
            .into_iter()
            .filter(|it| it.1 > 0)
            .for_each(|(mark, count)| coverage.add(mark, count));
    }
}
