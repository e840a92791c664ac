//! An answer is true, and knows of every record that was acknowledged before the question.

use std::time::Duration;

use tagline_log::{Answer, Operation, Query, Seek, SliceMeta, Stamp};

use super::agreement::is_genuine;
use super::evidence::Lane;
use super::{Evidence, Verdict, require};
use crate::ms;

pub(super) fn check(evidence: &Evidence) -> Verdict {
    for call in &evidence.history.calls {
        let (Operation::Query(query), Some((at, Ok(answer)))) = (&call.operation, &call.answer)
        else {
            continue;
        };
        let question =
            |tag| Question { evidence, lane: (tag, call.shard), asked: call.asked, at: *at };
        match (query, answer) {
            (_, Answer::Tags(tags)) => {
                tags.iter().try_for_each(|info| question(info.tag).ends_at(info.last))?;
            }
            (&Query::Last(tag), Answer::Last(Some(slice))) => {
                is_genuine(evidence, slice)?;
                question(tag).ends_at(Some(slice.mark))?;
            }
            (&Query::Last(tag), Answer::Last(None)) => {
                question(tag).finds(Seek::Offset(0), None)?
            }
            (&Query::Seek(tag, seek), &Answer::Found(mark)) => question(tag).finds(seek, mark)?,
            (&Query::OlderThan(age_ms), &Answer::Aged(stamp)) => {
                let lanes = evidence.lanes.iter().filter(|(lane, _)| lane.1 == call.shard);
                for (_, &id) in lanes.flat_map(|(_, slices)| slices.range(..=stamp)) {
                    let age = at.saturating_sub(evidence.history[id].sent);
                    require!(age >= ms(age_ms), "{id:?} was {age:?} old, and met {query:?}");
                }
            }
            _ => return Err(format!("{query:?} was answered with {answer:?}")),
        }
    }
    Ok(())
}

struct Question<'a> {
    evidence: &'a Evidence<'a>,
    lane: Lane,
    asked: Duration,
    /// When it was answered.
    at: Duration,
}

impl Question<'_> {
    fn ends_at(&self, last: Option<SliceMeta>) -> Verdict {
        self.agrees(last)?;
        let is_forgotten = last.is_none() && self.evidence.may_be_retired_by(self.lane, self.at);
        let due = self.due().next_back().filter(|_| !is_forgotten);
        require!(last.map(|it| it.stamp) >= due, "{:?} ends at {last:?}, not {due:?}", self.lane);
        Ok(())
    }

    fn finds(&self, seek: Seek, found: Option<SliceMeta>) -> Verdict {
        self.agrees(found)?;
        require!(found.is_none_or(|it| seek.is_met_by(&it)), "{found:?} does not meet {seek:?}");
        let trimmable = self.evidence.trimmable_by(self.lane, self.at);
        let mut retained = self.due().filter(|&it| it > trimmable).filter_map(|it| self.mark(it));
        let first = retained.find(|mark| seek.is_met_by(mark));
        require!(
            first.is_none_or(|first| found.is_some_and(|it| it.stamp <= first.stamp)),
            "{seek:?} in {:?} found {found:?}, and not {first:?}",
            self.lane
        );
        Ok(())
    }

    fn agrees(&self, told: Option<SliceMeta>) -> Verdict {
        let read = told.and_then(|mark| self.mark(mark.stamp));
        require!(read.is_none() || read == told, "{told:?} was read as {read:?}");
        Ok(())
    }

    /// The slices that were acknowledged before it was asked.
    fn due(&self) -> impl DoubleEndedIterator<Item = Stamp> {
        let slices = self.evidence.lanes.get(&self.lane).into_iter().flatten();
        slices.filter_map(|(&stamp, &id)| {
            let sent = &self.evidence.history[id];
            let is_told = sent.fate != crate::Fate::Unknown;
            (is_told && sent.settled.is_some_and(|at| at < self.asked)).then_some(stamp)
        })
    }

    fn mark(&self, stamp: Stamp) -> Option<SliceMeta> {
        self.evidence.marks.get(&self.lane)?.get(&stamp).copied()
    }
}
