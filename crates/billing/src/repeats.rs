//! Rule 1 for impressions that pacing leaves in the log.
//!
//! An impression is a repeat if the first with its id was still held *when it was logged*. By the time
//! that one which waited is handled, `clicks` has moved on and the first may have expired. Holding every
//! id of a backlog would undo pacing. So each impression gives notice as it begins to wait, and only
//! the ids that may come twice are followed through the backlog.
//!
//! Bloom filters say which those are. They are not logged, so after a takeover notices are *blind* to the
//! impressions that were waiting already. Those are then looked up in the new filters as their turn comes.
//! If a second takeover has lost these too, all of them are followed.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};
use tagline_stream::{Queues, State, Table, Time};

use crate::events::Id;

/// The ids that the first filter takes. Each further one also takes as many as all the others hold.
const FIRST_FILTER_IDS: u64 = 4096;
/// These give about one false alarm in 2,000 for each filter.
const BITS_PER_ID: u64 = 16;
const PROBES: u64 = 8;
/// The key of what the join has only one of.
const ONLY: u8 = 0;

/// An id that some waiting impression may repeat.
#[derive(Default, Serialize, Deserialize)]
struct Suspect {
    /// The expiry of the latest impression with this id that was not a repeat.
    expiry: Option<Time>,
    /// It is followed through the impressions before this offset.
    end: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    /// The offset after the last notice.
    noted_end: u64,
    /// The offset after the last blind notice.
    blind_end: u64,
    /// The join's watermark when the last waiting impression that has been handled was logged.
    watermark: Time,
}

pub struct Repeats {
    summary: Table<u8, Summary>,
    suspects: Table<Id, Suspect>,
    /// The suspects that no notice has named, each with the offset at which to forget it.
    unnamed: Queues<u8, (Id, u64)>,
    /// The join's watermark at each notice at which it had changed, by offset.
    watermarks: Table<u64, Time>,
    /// The ids of the waiting impressions, oldest first.
    filters: VecDeque<Filter>,
    /// The summary as the task found it, once it has looked.
    inherited: Option<Summary>,
    /// The watermark at the task's last notice.
    last_watermark: Option<Time>,
}

impl Repeats {
    pub fn new(state: &mut State<Id>) -> Self {
        Self {
            summary: state.table("notices"),
            suspects: state.table("suspected ids"),
            unnamed: state.queues("unnamed suspects"),
            watermarks: state.table("watermarks at notices"),
            filters: VecDeque::new(),
            inherited: None,
            last_watermark: None,
        }
    }

    /// The summary now, and as it was inherited.
    fn summaries(&mut self) -> (Summary, Summary) {
        let summary = self.summary.get(&ONLY).map(|it| *it).unwrap_or_default();
        (summary, *self.inherited.get_or_insert(summary))
    }

    /// Notes that the impression at `offset` waits, as do all from offset `first_waiting`. `held` is the
    /// expiry of the impression with its id that the join holds at this `watermark`.
    pub fn note(
        &mut self,
        id: &Id,
        (first_waiting, offset): (u64, u64),
        held: Option<Time>,
        watermark: Time,
    ) {
        let (mut summary, inherited) = self.summaries();
        summary.noted_end = offset + 1;
        if first_waiting < inherited.noted_end {
            summary.blind_end = offset + 1;
        }
        self.summary.insert(&ONLY, summary);
        if self.last_watermark.replace(watermark) != Some(watermark) {
            self.watermarks.insert(&offset, watermark);
        }
        let hash = hash(id);
        if held.is_some() || self.may_wait(hash) {
            let mut suspect = self.suspects.entry(id);
            *suspect = Suspect { expiry: held.or(suspect.expiry), end: offset + 1 };
        }
        if self.filters.back().is_none_or(|it| it.ids == it.capacity) {
            let waiting = self.filters.iter().map(|it| it.ids).sum::<u64>();
            self.filters.push_back(Filter::new(waiting + FIRST_FILTER_IDS));
        }
        self.filters.back_mut().expect("there is one with room").add(hash, offset);
    }

    fn may_wait(&self, hash: u64) -> bool {
        self.filters.iter().any(|it| it.may_have(hash))
    }

    /// Whether the impression at `offset`, whose turn has come, is a repeat. It is if `is_held` says that
    /// the join holds its id now, or if the join held it when the impression was logged.
    pub fn judge(&mut self, id: &Id, offset: u64, expiry: Time, is_held: bool) -> bool {
        let (mut summary, inherited) = self.summaries();
        if offset >= summary.noted_end {
            return is_held;
        }
        if let Some(watermark) = self.watermarks.remove(&offset) {
            summary.watermark = watermark;
            self.summary.insert(&ONLY, summary);
        }
        let mut suspect = self.suspects.remove(id).unwrap_or_default();
        let is_repeat = is_held || suspect.expiry.is_some_and(|first| first >= summary.watermark);
        let was_unseen = offset < inherited.noted_end && self.may_wait(hash(id));
        if !is_repeat {
            suspect.expiry = Some(expiry);
            if (was_unseen || offset < inherited.blind_end) && suspect.end < summary.blind_end {
                suspect.end = summary.blind_end;
                self.unnamed.push(&ONLY, (id.clone(), suspect.end));
            }
        }
        if offset + 1 < suspect.end {
            self.suspects.insert(id, suspect);
        }
        self.forget_before(offset + 1);
        is_repeat
    }

    /// Drops what only the impressions before this offset needed.
    fn forget_before(&mut self, offset: u64) {
        while self.filters.pop_front_if(|it| it.last_offset < offset).is_some() {}
        while let Some((id, _)) = self.unnamed.pop_if(&ONLY, |&(_, end)| end <= offset) {
            if self.suspects.get(&id).is_some_and(|it| it.end <= offset) {
                self.suspects.remove(&id);
            }
        }
    }
}

fn hash(id: &Id) -> u64 {
    let mut hasher = DefaultHasher::new();
    id.hash(&mut hasher);
    hasher.finish()
}

/// A Bloom filter of the ids in one stretch of the backlog.
struct Filter {
    words: Vec<u64>,
    ids: u64,
    capacity: u64,
    last_offset: u64,
}

impl Filter {
    fn new(capacity: u64) -> Self {
        let words = vec![0; (capacity * BITS_PER_ID).div_ceil(64) as usize];
        Self { words, ids: 0, capacity, last_offset: 0 }
    }

    /// The word and the mask of each of an id's bits.
    fn bits(&self, hash: u64) -> impl Iterator<Item = (usize, u64)> + use<> {
        let (size, stride) = (64 * self.words.len() as u64, hash.rotate_left(32) | 1);
        let bits = (0..PROBES).map(move |it| hash.wrapping_add(stride.wrapping_mul(it)) % size);
        bits.map(|bit| ((bit / 64) as usize, 1 << (bit % 64)))
    }

    fn add(&mut self, hash: u64, offset: u64) {
        self.bits(hash).for_each(|(word, mask)| self.words[word] |= mask);
        (self.ids, self.last_offset) = (self.ids + 1, offset);
    }

    fn may_have(&self, hash: u64) -> bool {
        self.bits(hash).all(|(word, mask)| self.words[word] & mask != 0)
    }
}
