//! Reading the parts of its changelog that a task asks for, many at once.
//!
//! Nobody waits for a standby, and entering indexes as fast as they come would take all cores from the
//! tasks and the log node beside it. So a thread's standbys ask for theirs in turn, at a steady pace.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tagline_log::{ReadError, ReadKey, ReadSpec, Slice, Source, Tag};

use super::link::Link;
use super::tail::starting_at;
use crate::state::Fetch;
use crate::task::{Fault, Task};

/// How many reads a task has under way. An index is about a hundredth of all of the task's, so these
/// add little to the memory that a takeover needs anyway. A block is 4 KiB.
const MAX_INDEX_READS: usize = 12;
const MAX_BLOCK_READS: usize = 64;
const MAX_STANDBY_READS: usize = 4;
/// How much one turn takes in.
const TURN_BYTES: usize = 128 << 10;
/// How often one of a thread's standbys asks for an index. A store has about 128 of them at most.
const STANDBY_INDEX_GAP: Duration = Duration::from_millis(12);

/// The first moment that none of a thread's standbys has booked for asking for an index.
#[derive(Clone, Default)]
pub(super) struct IndexPace(Rc<Cell<Duration>>);

impl IndexPace {
    fn book(&self, now: Duration) -> Duration {
        let booked = self.0.get().max(now);
        self.0.set(booked + STANDBY_INDEX_GAP);
        booked
    }
}

/// The read that gets what a task asks for.
pub(crate) fn fetch_spec(changelog: Tag, fetch: &Fetch) -> ReadSpec {
    ReadSpec {
        from: starting_at(fetch.location.first.stamp),
        through: Some(fetch.location.last),
        byte_ranges: fetch.location.ranges.to_vec(),
        ..ReadSpec::new([changelog])
    }
}

pub(super) struct Fetcher {
    reads: Vec<(ReadKey, Fetch, Vec<Slice>)>,
    /// Whether some read may have something that has not been taken.
    has_backlog: bool,
    pub pace: IndexPace,
    /// When a standby may ask for its next index.
    booked: Option<Duration>,
}

impl Fetcher {
    pub fn new(pace: IndexPace) -> Self {
        Self { reads: Vec::new(), has_backlog: false, pace, booked: None }
    }

    /// When a standby that is fetching its indexes next needs a turn for that.
    pub fn standby_due(&self, now: Duration) -> Option<Duration> {
        if self.has_backlog { Some(now) } else { self.booked }
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Notes that a read has something, if it is one of these.
    pub fn handle_readable(&mut self, read: ReadKey) {
        self.has_backlog |= self.reads.iter().any(|it| it.0 == read);
    }

    /// Hands the task a turn's worth of what has come.
    pub fn receive(&mut self, link: &mut Link<'_>, task: &mut Task) -> Result<(), Fault> {
        let (mut at, mut bytes) = (0, 0);
        while at < self.reads.len() && bytes < TURN_BYTES {
            let (read, _, slices) = &mut self.reads[at];
            let has_ended = match link.session.take(*read) {
                Ok(None) => false,
                Ok(Some(batch)) => {
                    slices.extend(batch.slices);
                    batch.ended
                }
                Err(ReadError::Trimmed(_)) => true,
                Err(error) => return Err(error.into()),
            };
            if !has_ended {
                at += 1;
                continue;
            }
            let (read, fetch, slices) = self.reads.remove(at);
            link.close_read(read);
            bytes += slices.iter().map(Slice::weight).sum::<usize>();
            task.supply(fetch, &slices)?;
        }
        self.has_backlog = at < self.reads.len();
        Ok(())
    }

    /// Starts reads for what the task wants. Indexes are history, which all replicas serve. A block holds
    /// up events, so it comes from the leader, like the task's input.
    pub fn send(&mut self, link: &mut Link<'_>, task: &mut Task, is_running: bool) {
        let (most, source) = match is_running {
            true => (MAX_BLOCK_READS, Source::Leader),
            false => (MAX_INDEX_READS, Source::AnyReplica),
        };
        self.send_up_to(most, source, link, task);
    }

    /// The same for a standby, which asks for one index each time that its turn has come.
    pub fn send_paced(&mut self, now: Duration, link: &mut Link<'_>, task: &mut Task) {
        if self.booked.is_some_and(|booked| booked > now) {
            return;
        }
        let under_way = self.reads.len();
        let is_its_turn = self.booked.take().is_some();
        if is_its_turn {
            self.send_up_to(under_way + 1, Source::Follower, link, task);
        }
        let has_asked_for_all = is_its_turn && self.reads.len() == under_way;
        if task.is_fetching() && !has_asked_for_all && self.reads.len() < MAX_STANDBY_READS {
            self.booked = Some(self.pace.book(now));
        }
    }

    fn send_up_to(&mut self, most: usize, source: Source, link: &mut Link<'_>, task: &mut Task) {
        while self.reads.len() < most
            && let Some((changelog, fetch)) = task.poll_fetch()
        {
            let spec = ReadSpec { source, ..fetch_spec(changelog, &fetch) };
            self.reads.push((link.read(spec), fetch, Vec::new()));
        }
    }

    pub fn close(&mut self, link: &mut Link<'_>) {
        self.reads.drain(..).for_each(|(read, ..)| link.close_read(read));
        (self.has_backlog, self.booked) = (false, None);
    }
}
