//! Reads and seeks as the store's own thread sees them: planned from memory, then judged on return.
//!
//! A query pins no files. If one is reused under it, its checksums fail and it is planned again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tagline_log::{Seek, ShardId, Slice, SliceMeta, Stamp, Tag};

use super::io_job::IoFailure;
use super::page::Pages;
use super::query::{QueryError, Snapshot};
use super::shard_meta::{Gap, Shard};
use super::{Event, Page, ReadFailure, Store, StoreReadId, WriteSeq, repair};

/// The most queries that are handed out at once. The rest wait in order.
const MAX_RUNNING: usize = 64;

pub(super) enum Question {
    Read {
        tags: Vec<(Tag, Stamp)>,
        through: Stamp,
        max_bytes: usize,
        stops_at_gaps: bool,
    },
    Seek(Tag, Seek),
    LastThrough(Tag, Stamp),
    /// Which of these the store lacks. It ends in their import, and in no event.
    Lacking(Vec<Slice>),
}

pub(super) enum Reply {
    Page(Page),
    Found(Option<SliceMeta>),
    Listed(BTreeSet<(Tag, Stamp)>),
}

pub(super) struct Query {
    ticket: StoreReadId,
    shard: ShardId,
    question: Question,
    snapshot: Snapshot,
    /// The table set's version when it was planned.
    table_set_version: u64,
    /// The gaps that a seek may run into, as they were when it was planned.
    gaps: Vec<Gap>,
}

impl Query {
    pub fn run(&self, pages: &Pages) -> Result<Reply, QueryError> {
        match self.question {
            Question::Read { max_bytes, .. } => {
                self.snapshot.read(pages, self.shard, max_bytes).map(Reply::Page)
            }
            Question::Seek(_, seek) => self.snapshot.seek(pages, seek).map(Reply::Found),
            Question::LastThrough(..) => self.snapshot.last(pages).map(Reply::Found),
            Question::Lacking(_) => self.snapshot.list(pages).map(Reply::Listed),
        }
    }
}

#[derive(Default)]
pub(super) struct Reads {
    last_ticket: u64,
    ready: VecDeque<Query>,
    /// Queries that wait for the next tick, or for the sync of slices that were just imported.
    waiting: Vec<(WriteSeq, Query)>,
    running: usize,
}

impl Reads {
    pub fn poll(&mut self) -> Option<Query> {
        let query = self.ready.pop_front_if(|_| self.running < MAX_RUNNING)?;
        self.running += 1;
        Some(query)
    }

    pub fn wake(&mut self, synced: WriteSeq) {
        let woken = self.waiting.extract_if(.., |(needs, _)| *needs <= synced);
        self.ready.extend(woken.map(|(_, query)| query));
    }
}

impl Question {
    fn failed(&self, ticket: StoreReadId, failure: ReadFailure) -> Event {
        match self {
            Self::Read { .. } => Event::Read { ticket, result: Err(failure) },
            Self::Seek(..) | Self::LastThrough(..) => Event::Found { ticket, result: Err(failure) },
            Self::Lacking(_) => unreachable!("a repair is tried until it succeeds"),
        }
    }

    /// Each tag with the stamp to start after, and the stamp to stop at.
    fn range(&self, shard: &Shard) -> Result<(Vec<(Tag, Stamp)>, Stamp), ReadFailure> {
        match *self {
            Self::Read { ref tags, through, stops_at_gaps, .. } => {
                check_trims(shard, tags)?;
                // What lies before a gap is served; a read that can get no further fails.
                let first_gap = |&(tag, after): &(Tag, Stamp)| {
                    let gaps = shard.gaps.of(tag);
                    gaps.filter_map(|gap| Some(gap.within(after, through)?.after)).min()
                };
                match tags.iter().filter_map(first_gap).min().filter(|_| stops_at_gaps) {
                    Some(stop) if tags.iter().all(|&(_, after)| after >= stop) => {
                        Err(ReadFailure::Damaged)
                    }
                    stop => Ok((tags.clone(), stop.unwrap_or(through))),
                }
            }
            Self::Lacking(ref slices) => Ok(repair::range_of(slices)),
            Self::LastThrough(tag, through) => Ok((vec![(tag, shard.trimmed(tag))], through)),
            Self::Seek(tag, seek) => {
                // A run in memory that starts too early rules out all that came before it.
                let runs =
                    shard.tails.0.get(&tag).map(|tail| tail.runs_between(Stamp::ZERO, Stamp::MAX));
                let in_memory = runs.into_iter().flatten().filter_map(|run| run.items().next());
                let too_early =
                    in_memory.filter(|it| !seek.is_met_by(&it.mark)).map(|it| it.stamp());
                let start =
                    if let Seek::Stamp(stamp) = seek { stamp.previous() } else { Stamp::ZERO };
                Ok((
                    vec![(tag, too_early.fold(shard.trimmed(tag).max(start), Stamp::max))],
                    Stamp::MAX,
                ))
            }
        }
    }
}

fn check_trims(shard: &Shard, tags: &[(Tag, Stamp)]) -> Result<(), ReadFailure> {
    let trimmed = tags.iter().find(|&&(tag, after)| after < shard.trimmed(tag));
    trimmed.map_or(Ok(()), |&(tag, _)| Err(ReadFailure::Trimmed(tag)))
}

/// Whether the true answer to a seek could be a lost slice.
fn may_hide(gap: &Gap, seek: Seek, found: Option<SliceMeta>) -> bool {
    match (seek, found) {
        (Seek::Offset(offset), Some(mark)) if mark.offset <= offset => false,
        (_, found) => found.is_none_or(|mark| mark.stamp > gap.after),
    }
}

impl Store {
    /// Reads the slices of each tag above its stamp, up to `through`, in order of stamp and tag.
    ///
    /// The [`Event::Read`] has whole records of about `max_bytes` of
    /// [`Slice::weight`](tagline_log::Slice::weight), and at least one if there is one before any damage.
    pub fn read(
        &mut self,
        shard: ShardId,
        tags: Vec<(Tag, Stamp)>,
        through: Stamp,
        max_bytes: usize,
    ) -> StoreReadId {
        self.ask(shard, Question::Read { tags, through, max_bytes, stops_at_gaps: true })
    }

    /// As [`Store::read`] for one tag, but gives what is intact within damaged ranges too. So any
    /// slice may be missing from the page.
    pub fn salvage(
        &mut self,
        shard: ShardId,
        (tag, after): (Tag, Stamp),
        through: Stamp,
        max_bytes: usize,
    ) -> StoreReadId {
        let tags = vec![(tag, after)];
        self.ask(shard, Question::Read { tags, through, max_bytes, stops_at_gaps: false })
    }

    /// Looks for a tag's first retained slice that meets a condition. Ends in [`Event::Found`].
    pub fn seek(&mut self, shard: ShardId, tag: Tag, seek: Seek) -> StoreReadId {
        self.ask(shard, Question::Seek(tag, seek))
    }

    /// Looks for the last retained slice of a tag at or below `through`. It fails only if damage may
    /// hide a later one than it finds. Ends in [`Event::Found`].
    pub fn last_through(&mut self, shard: ShardId, tag: Tag, through: Stamp) -> StoreReadId {
        self.ask(shard, Question::LastThrough(tag, through))
    }

    pub(super) fn ask(&mut self, shard: ShardId, question: Question) -> StoreReadId {
        self.reads.last_ticket += 1;
        let ticket = StoreReadId(self.reads.last_ticket);
        self.plan(ticket, shard, question);
        ticket
    }

    fn plan(&mut self, ticket: StoreReadId, id: ShardId, question: Question) {
        let absent = Shard::default();
        let shard = self.shards.present.get(&id).unwrap_or(&absent);
        let (tags, through) = match question.range(shard) {
            Ok(range) => range,
            Err(failure) => return self.events.push_back(question.failed(ticket, failure)),
        };
        let (runs, filed, mut tables) = (Vec::new(), Vec::new(), self.table_set.tables());
        // A repair cannot count on what a table lists that cannot be read.
        if let Question::Lacking(_) | Question::Read { stops_at_gaps: false, .. } = question {
            Arc::make_mut(&mut tables).retain(|it| !self.maintenance.kept.contains_key(&it.number));
        }
        let unsynced = match question {
            Question::Read { .. } => self.unsynced_entries.of(id),
            _ => Default::default(),
        };
        let mut snapshot =
            Snapshot { tenancy: shard.tenancy, runs, filed, tables, unsynced, through };
        let (mut needs, mut gaps) = (WriteSeq::default(), Vec::new());
        for (tag, after) in tags {
            gaps.extend(shard.gaps.of(tag).filter_map(|gap| gap.within(after, through)));
            let Some(tail) = shard.tails.0.get(&tag).filter(|it| after < it.held.min(through))
            else {
                continue;
            };
            if after < tail.filed {
                snapshot.filed.push((tag, after));
            }
            if let Question::Lacking(_) = question {
                let runs = tail.uncut_runs_between(after, through);
                snapshot.runs.extend(runs.map(|run| (tag, after, run)));
                continue;
            }
            for run in tail.runs_between(after, through) {
                // Imports are indexed as they are queued, and are not kept in memory as entries are.
                if run.is_imported {
                    needs = needs.max(run.written);
                }
                snapshot.runs.push((tag, after, run));
            }
        }
        snapshot.filed.sort_unstable();

        let table_set_version = self.table_set.version();
        let query = Query { ticket, shard: id, question, snapshot, table_set_version, gaps };
        if query.snapshot.is_empty() {
            let nothing = match query.question {
                Question::Read { .. } => Reply::Page(Page { slices: Vec::new(), through }),
                Question::Seek(..) | Question::LastThrough(..) => Reply::Found(None),
                Question::Lacking(_) => Reply::Listed(BTreeSet::new()),
            };
            self.answer(query, nothing);
        } else if needs <= self.logs.synced {
            self.reads.ready.push_back(query);
        } else {
            self.reads.waiting.push((needs, query));
        }
    }

    pub(super) fn handle_query(&mut self, query: Query, result: Result<Reply, QueryError>) {
        self.reads.running -= 1;
        let tenancy = self.shards.present.get(&query.shard).map(|shard| shard.tenancy);
        let is_present = tenancy == Some(query.snapshot.tenancy);
        let is_stale = query.table_set_version != self.table_set.version();
        match result {
            Ok(reply) => self.answer(query, reply),
            Err(QueryError::Damaged(_)) if is_stale && is_present => {
                self.plan(query.ticket, query.shard, query.question);
            }
            Err(QueryError::Damaged(file)) => {
                if !is_stale {
                    self.suspect(file);
                }
                match query.question {
                    // The damaged table is about to be replaced.
                    Question::Lacking(_) if is_present => {
                        self.reads.waiting.push((WriteSeq::default(), query));
                    }
                    Question::Lacking(_) => {}
                    question => {
                        self.events.push_back(question.failed(query.ticket, ReadFailure::Damaged))
                    }
                }
            }
            Err(QueryError::Setback(IoFailure::NoRoom(_))) => {
                self.reads.waiting.push((WriteSeq::default(), query));
            }
            Err(QueryError::Setback(failure)) => self.fail(&failure.into_error()),
        }
    }

    fn answer(&mut self, query: Query, reply: Reply) {
        if let Reply::Listed(listed) = &reply
            && let Question::Lacking(slices) = query.question
        {
            return self.finish_import((query.shard, query.snapshot.tenancy), slices, listed);
        }
        let (ticket, shard) = (query.ticket, self.shards.present.get(&query.shard));
        let shard = shard.filter(|shard| shard.tenancy == query.snapshot.tenancy);
        let event = match (reply, &query.question) {
            (Reply::Page(page), Question::Read { tags, .. }) => {
                let checked = shard.map_or(Ok(()), |shard| check_trims(shard, tags));
                Event::Read { ticket, result: checked.map(|()| page) }
            }
            (Reply::Found(Some(mark)), &Question::Seek(tag, _))
                if shard.is_some_and(|shard| mark.stamp <= shard.trimmed(tag)) =>
            {
                return self.plan(ticket, query.shard, query.question);
            }
            (Reply::Found(found), &Question::Seek(_, seek)) => {
                let is_doubtful = query.gaps.iter().any(|gap| may_hide(gap, seek, found));
                let result = if is_doubtful { Err(ReadFailure::Damaged) } else { Ok(found) };
                Event::Found { ticket, result }
            }
            (Reply::Found(found), Question::LastThrough(..)) => {
                let hides = |gap: &Gap| found.is_none_or(|mark| mark.stamp < gap.through);
                let is_doubtful = query.gaps.iter().any(hides);
                let result = if is_doubtful { Err(ReadFailure::Damaged) } else { Ok(found) };
                Event::Found { ticket, result }
            }
            _ => unreachable!("a reply is of its question's kind"),
        };
        self.events.push_back(event);
    }
}
