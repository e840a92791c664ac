//! Copying all that lies below one cut: first each shard's state, and then the slices that it names.
//!
//! The next page is always of the tags that would be trimmed soonest. So a copy that is faster than
//! the cluster's input holds back no trim for long, and disks neither grow nor lack files to reuse.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tagline_log::backup::{BackupPart, BackupRead, ShardSnapshot};
use tagline_log::protocol::{NodeQuery, Reply};
use tagline_log::{CallId, Session, ShardId, Slice, Stamp, TICK};

use super::cut::Cut;
use super::sources::Sources;
use super::tag_group::TagGroup;
use super::{Output, Setback};
use crate::BackupError;
use crate::layout::checksum;

/// How many pages are on their way at most.
const MAX_REQUESTS: usize = 4;
/// The same, not counting those that were asked for a while ago. The pace is charged only when a
/// page comes, so more would make bursts.
const MAX_FRESH_REQUESTS: usize = 2;
const FRESH_TIME: Duration = Duration::from_millis(30);
/// The wait after a replica has served nothing.
const RETRY_PAUSE: Duration = TICK.saturating_mul(2);
/// A state that no replica has served in so many tries is taken to be lost by their restarts.
const MAX_STATE_FAILURES: u32 = 50;

#[derive(Default)]
pub(super) struct Copy {
    /// By their [`TagGroup::lead`], and then in turn.
    ready: BTreeMap<(Option<u64>, u64), Part>,
    turns: u64,
    /// Each with the time at which it was asked for.
    requested: BTreeMap<CallId, (Duration, Part)>,
    /// Each with the time at which it is ready again.
    paused: Vec<(Duration, Part)>,
    sources: Sources,
    /// The sum of [`TagGroup::bytes_left`].
    pub bytes_left: u64,
    pub states: BTreeMap<ShardId, Bytes>,
    pub snapshots: BTreeMap<ShardId, ShardSnapshot>,
}

enum Part {
    State(State),
    Slices(Box<TagGroup>),
}

/// As much of a shard's state as has come.
#[derive(Default)]
struct State {
    shard: ShardId,
    bytes: Vec<u8>,
    checksum: u64,
    failures: u32,
}

impl Part {
    fn shard(&self) -> ShardId {
        match self {
            Self::State(state) => state.shard,
            Self::Slices(group) => group.shard,
        }
    }
}

impl Copy {
    pub fn new(cut: &Cut) -> Self {
        let mut copy = Self::default();
        cut.shards().for_each(|shard| copy.queue(Part::State(State { shard, ..State::default() })));
        copy
    }

    /// A shard of which something is still to be copied.
    pub fn awaited(&self) -> Option<ShardId> {
        let under_way = self.paused.iter().chain(self.requested.values()).map(|(_, part)| part);
        under_way.chain(self.ready.values()).next().map(Part::shard)
    }

    fn queue(&mut self, part: Part) {
        let lead = match &part {
            Part::State(_) => None,
            Part::Slices(group) => Some(group.lead()),
        };
        self.turns += 1;
        self.ready.insert((lead, self.turns), part);
    }

    /// Asks for as many pages as the pace allows.
    pub fn advance(&mut self, session: &mut Session, cut: &Cut, output: &Output, now: Duration) {
        for (_, part) in Vec::from_iter(self.paused.extract_if(.., |(until, _)| *until <= now)) {
            self.queue(part);
        }
        let is_fresh = |(asked_at, _): &&(Duration, _)| now < *asked_at + FRESH_TIME;
        while output.pace.may_ask()
            && self.requested.len() < MAX_REQUESTS
            && self.requested.values().filter(is_fresh).count() < MAX_FRESH_REQUESTS
            && let Some((_, part)) = self.ready.pop_first()
        {
            let Some(node) = self.sources.pick(session, part.shard(), now) else {
                self.paused.push((now + RETRY_PAUSE, part));
                continue;
            };
            let read = match &part {
                Part::State(state) => BackupRead::Snapshot(state.bytes.len() as u64),
                Part::Slices(group) => BackupRead::Slices(group.wanted()),
            };
            let call = session.inquire(node, NodeQuery::Backup(part.shard(), cut.id, read));
            self.requested.insert(call, (now, part));
        }
    }

    pub fn handle_reply(
        &mut self,
        call: CallId,
        reply: Option<Reply>,
        cut: &mut Cut,
        output: &mut Output,
        now: Duration,
    ) -> Result<(), Setback> {
        let Some((_, part)) = self.requested.remove(&call) else { return Ok(()) };
        let (shard, has_answered) = (part.shard(), reply.is_some());
        let served = match reply {
            Some(Reply::Backup(served)) => served,
            Some(_) => return Err(BackupError::Forbidden.into()),
            None => BackupPart::Unavailable,
        };
        match (served, part) {
            (BackupPart::Snapshot { len, checksum, data }, Part::State(mut state)) => {
                output.note_page(data.len() as u64, false, now);
                match state.add(len, checksum, &data) {
                    Some(bytes) => self.plan(shard, bytes, cut, output)?,
                    None => self.queue(Part::State(state)),
                }
            }
            (BackupPart::Slices { slices, through, is_strained }, Part::Slices(mut group)) => {
                let undecodable = || Setback::NewCut(format!("shard {shard} sent a damaged page"));
                let slices = slices.unpack(shard).ok_or_else(undecodable)?;
                let data_len = |slice: &Slice| slice.data.len() as u64;
                output.note_page(slices.iter().map(data_len).sum(), is_strained, now);
                self.bytes_left -= group.bytes_left();
                group.save(slices, through, &mut output.draft, output.file_bytes)?;
                self.go_on_with(group, cut, output);
            }
            (BackupPart::Deleted(tag), _) => {
                return Err(Setback::NewCut(format!("tag {tag} was deleted before it was copied")));
            }
            (_, Part::State(State { failures: MAX_STATE_FAILURES.., .. })) => {
                return Err(Setback::NewCut(format!("no replica of shard {shard} has its state")));
            }
            (_, mut part) => {
                if let Part::State(state) = &mut part {
                    state.failures += 1;
                }
                self.paused.push((now + RETRY_PAUSE, part));
                self.sources.note_failure(shard, has_answered, now);
            }
        }
        Ok(())
    }

    /// Takes in a shard's state, and queues the slices that it names.
    fn plan(
        &mut self,
        shard: ShardId,
        state: Bytes,
        cut: &mut Cut,
        output: &mut Output,
    ) -> Result<(), Setback> {
        let undecodable = || BackupError::GivenUp(format!("shard {shard} sent an unsound state"));
        let snapshot = ShardSnapshot::decode(&state, shard).ok_or_else(undecodable)?;
        let (groups, copied) = TagGroup::plan(shard, &snapshot.retained(), &mut output.draft);
        cut.release(shard, copied.into_iter().map(|tag| (tag, Stamp::MAX)));
        groups.into_iter().for_each(|group| self.go_on_with(group.into(), cut, output));
        self.states.insert(shard, state);
        self.snapshots.insert(shard, snapshot);
        Ok(())
    }

    fn go_on_with(&mut self, mut group: Box<TagGroup>, cut: &mut Cut, output: &mut Output) {
        cut.release(group.shard, group.copied());
        self.bytes_left += group.bytes_left();
        match group.wanted().is_empty() {
            true => group.close_file(&mut output.draft),
            false => self.queue(Part::Slices(group)),
        }
    }

    /// Stops, and leaves what has been copied in the draft for the next cut to go on from.
    pub fn stop(self, output: &mut Output) {
        let under_way = self.paused.into_iter().chain(self.requested.into_values());
        for part in under_way.map(|(_, part)| part).chain(self.ready.into_values()) {
            if let Part::Slices(mut group) = part {
                group.close_file(&mut output.draft);
            }
        }
    }
}

impl State {
    /// Adds a piece, and gives the whole once it has come. A piece of another replica's encoding
    /// makes it start again.
    fn add(&mut self, len: u64, whole_checksum: u64, piece: &[u8]) -> Option<Bytes> {
        if std::mem::replace(&mut self.checksum, whole_checksum) != whole_checksum
            && !self.bytes.is_empty()
        {
            self.bytes.clear();
            return None;
        }
        self.bytes.extend(piece);
        let whole = (self.bytes.len() as u64 >= len).then(|| std::mem::take(&mut self.bytes))?;
        (checksum(&whole) == whole_checksum).then(|| whole.into())
    }
}
