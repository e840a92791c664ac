//! Reading the parts of its changelog that a task asks for, many at once.

use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{ReadError, ReadKey, ReadSpec, Slice, Source};
use tagline_state::Fetch;

use super::changelog_reader::starting_at;
use super::task_session::TaskSession;

/// How many reads a task has under way, and which replicas serve them.
#[derive(Clone, Copy)]
pub(super) struct Reads(usize, Source);

/// Nobody waits for a standby's indexes, and entering them at full speed would delay the tasks beside it.
pub(super) const STANDBY_INDEXES: Reads = Reads(2, Source::NextLeader);
/// The same goes for a parent's in a rescale, but many new tasks read those, so all followers share them.
pub(super) const PARENT_INDEXES: Reads = Reads(2, Source::Follower);
/// Events wait for those of a takeover. They are large, so all replicas' links are used.
pub(super) const TAKEOVER_INDEXES: Reads = Reads(12, Source::AnyReplica);
/// A block is small and holds up events, so it comes from the leader, like the task's input.
pub(super) const BLOCKS: Reads = Reads(512, Source::Leader);
/// But a block comes with the whole of its markers. So fewer are read at once if they would have more than this.
const MAX_BYTES_UNDER_WAY: usize = 8 << 20;
/// So many are read at once whatever their size.
const MIN_READS: usize = 32;
/// How much one turn takes in.
const TURN_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Fetcher {
    reads: Vec<(ReadKey, Fetch, Vec<Slice>)>,
    /// Whether some read may have something that has not been taken.
    has_backlog: bool,
    has_asked_for_indexes: bool,
    /// A moving average of the size of its reads.
    usual_bytes: Option<usize>,
}

impl Fetcher {
    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Notes that a read has something, if it is one of these.
    pub fn handle_readable(&mut self, read: ReadKey) {
        self.has_backlog |= self.reads.iter().any(|it| it.0 == read);
    }

    /// Hands the task a turn's worth of what has come.
    pub fn receive(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
    ) -> Result<(), TaskError> {
        let (mut at, mut bytes) = (0, 0);
        while at < self.reads.len() && bytes < TURN_BYTES {
            let (read, _, slices) = &mut self.reads[at];
            let has_ended = match link.session.take(*read) {
                Ok(None) => false,
                Ok(Some(batch)) => {
                    slices.extend(batch.slices);
                    // Coming back shows the session that this batch is finished with.
                    if !batch.ended {
                        continue;
                    }
                    true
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
            let size = slices.iter().map(Slice::weight).sum::<usize>();
            let usual = self.usual_bytes.unwrap_or(size);
            (bytes, self.usual_bytes) = (bytes + size, Some((7 * usual + size) / 8));
            task.supply(fetch, &slices)?;
        }
        self.has_backlog = at < self.reads.len();
        Ok(())
    }

    /// Starts reads for what the task wants.
    pub fn send(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        Reads(most, source): Reads,
    ) {
        let fitting = self.usual_bytes.map_or(0, |it| MAX_BYTES_UNDER_WAY / it.max(1));
        while self.reads.len() < most.min(fitting.max(MIN_READS))
            && let Some(fetch) = task.poll_fetch()
        {
            let (from, through) = (starting_at(fetch.span.from), Some(fetch.span.through));
            let spec = ReadSpec {
                from,
                through,
                source,
                ..ReadSpec::new([fetch.ancestor.unwrap_or(task.changelog())])
            };
            self.reads.push((link.read(spec), fetch, Vec::new()));
        }
    }

    /// Goes on getting the indexes of a task that has replayed up to a last marker. Says whether it has all.
    pub fn fetch_indexes(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        reads: Reads,
    ) -> Result<bool, TaskError> {
        if !std::mem::replace(&mut self.has_asked_for_indexes, true) {
            task.fetch_indexes();
        }
        self.receive(link, task)?;
        self.send(link, task, reads);
        Ok(!task.is_fetching())
    }

    pub fn close(&mut self, link: &mut TaskSession<'_>) {
        std::mem::take(self).reads.into_iter().for_each(|(read, ..)| link.close_read(read));
    }
}
