//! Keeping the loss of an entry that may have been acknowledged from spreading to the entries after it.
//!
//! A producer that had a batch in the entry would be left with a gap, and all its later batches would be refused.
//! A transaction could commit without the batch. Damage mostly hits an entry's records, so the entry is read without
//! its checksum to find out whom that concerns. None of its records is ever stored, and a batch's numbers count only
//! if they fit between those before and after it.

use std::collections::BTreeSet;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use tagline_log::shard::ShardState;
use tagline_log::{Command, ProducerBatch, Tag};

use crate::replica::write::entry::{self, Decoded, Payload};

/// The first format in which a shard heeds what remains of an entry.
pub(crate) const FORMAT: u32 = 23;

/// What a damaged entry still shows. Each replica's copy may show something else, so the leader's is logged before the skip.
#[derive(Serialize, Deserialize)]
pub(crate) struct Remains {
    index: u64,
    /// Its batches from which their producers have gone on without a retry, in order, with the times that they declare.
    passed: Vec<(Tag, ProducerBatch, u64)>,
    may_affect_transactions: bool,
}

/// The numbered batches that an entry seems to publish.
fn batches(entry: &Entry) -> Vec<(Tag, ProducerBatch, u64)> {
    let mut batches = Vec::new();
    for command in entry::commands_despite_damage(entry).unwrap_or_default() {
        let Command::Publish(items) = command else { continue };
        for item in items.iter().filter(|it| !it.is_repeat) {
            let time_ms = item.plausible_ms.unwrap_or(item.time_ms);
            batches.extend(item.parts.iter().map(|&part| (item.tag, part, time_ms)));
        }
    }
    batches
}

impl Remains {
    /// Of the first of `entries`, which reach to the end of the log.
    pub fn of(entries: &[&Entry]) -> Self {
        // Where each batch begins that will be stored or passed. Later entries may be damaged too.
        let (mut starts, mut passed) = (BTreeSet::new(), Vec::new());
        for entry in entries.iter().rev() {
            let is_lost = entry::decode(entry).is_none();
            passed.clear();
            for batch @ (tag, part, _) in batches(entry).into_iter().rev() {
                let at = |number| {
                    (tag, part.serial.owner, part.serial.source, part.serial.epoch, number)
                };
                let is_followed = starts.contains(&at(part.next_number()));
                if !is_lost {
                    starts.insert(at(part.serial.first));
                } else if is_followed && starts.insert(at(part.serial.first)) {
                    passed.push(batch);
                }
            }
        }
        passed.reverse();
        let is_step =
            |it: &Command<_>| matches!(it, Command::Stage(_) | Command::Home(_) | Command::Slot(_));
        let commands = entry::commands_despite_damage(entries[0]);
        let may_affect_transactions = commands.is_none_or(|it| it.iter().any(is_step));
        Self { index: entries[0].index, passed, may_affect_transactions }
    }

    /// Those that were logged for the entry at `index`, if it was then skipped.
    pub fn logged<'a>(index: u64, later: impl IntoIterator<Item = &'a Entry>) -> Option<Self> {
        let mut before_skip = later.into_iter().take_while(|it| !entry::skips(it, index));
        before_skip.find_map(|it| match entry::decode(it)? {
            Decoded::Payload(Payload::Remains(remains)) if remains.index == index => Some(remains),
            _ => None,
        })
    }

    /// At their own place in the log. A transaction that has committed before that stays committed.
    pub fn apply(&self, state: &mut ShardState) {
        if self.may_affect_transactions && state.skipped.contains(&self.index) {
            state.interrupt_transactions();
        }
    }
}

/// Takes the place of applying the entry at `index`.
pub(crate) fn skip(state: &mut ShardState, index: u64, remains: Option<Remains>) {
    state.skipped.push(index);
    for (tag, part, time_ms) in remains.into_iter().flat_map(|it| it.passed) {
        state.pass_lost_batch(tag, part, time_ms);
    }
}
