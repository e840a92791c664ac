//! Markers: the records by which a task commits, and how they are read back.
//!
//! A commit is nearly always one marker: its outputs in their tags, and its state delta and input
//! cursors in the changelog. One that is too large for a record is *staged*: all of it, outputs
//! included, goes to the changelog in pieces, and counts once the last piece is saved. Its outputs
//! are then delivered one to a marker, by this instance or the next.
//!
//! ```text
//! changelog slice = WHOLE, commit | FIRST, piece | MIDDLE, piece | LAST, piece | DELIVERED
//! pieces, joined  = commit, outputs
//! ```
//!
//! The kind is part of a [`Header`]. Every marker says where a replay that ends with it may start: a whole
//! one in its commit, and any other in its header.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tagline_batch::Batch;
use tagline_log::{Position, Slice, Stamp, Tag};
use tagline_metadata::lag::Progress;
use tagline_state::Changelog;
use tagline_state::encoding::{DecodeError, put, take};

use super::{Part, TaskError};

const WHOLE: u8 = 0;
const FIRST: u8 = 1;
const MIDDLE: u8 = 2;
const LAST: u8 = 3;
const DELIVERED: u8 = 4;
/// The true kind follows, and then the stamp at which a replay may start. Format 18 lacks this.
const WITH_START: u8 = 5;

/// A commit over this size is staged, in pieces of this size.
const PIECE_BYTES: usize = 2 << 20;
/// While this many markers are unsaved, the next one only grows. Word of the first two may come late.
const MAX_IN_FLIGHT: usize = 4;
/// Only small markers, and full ones, are in flight more than two at a time.
const SMALL_IN_FLIGHT_BYTES: u64 = 64 << 10;
/// A full marker cannot grow, so with only two in flight, slow commits would limit a task's rate and it
/// would fall ever further behind. A task may have this much in flight, and a job's tasks on one shard that much.
const TASK_WINDOW_BYTES: u64 = 3 << 20;
const SHARD_WINDOW_BYTES: u64 = 6 << 20;
/// The changelog can be trimmed in steps of about this many blocks of state.
const CHECKPOINT_BLOCKS: u64 = 4;

/// What a changelog slice starts with.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Header {
    /// That of the last commit that is complete with this slice. It comes first, for readers that
    /// know nothing else of markers.
    progress: Progress,
    /// `instance * 8 + kind`, in one byte until instance 16.
    code: u64,
}

impl Header {
    pub fn of(slice: &Slice) -> Result<Self, DecodeError> {
        Ok(Self::take(&mut &slice.data[..])?.0)
    }

    /// Also gives the start of a replay, if the header has one.
    fn take(input: &mut &[u8]) -> Result<(Self, Option<Stamp>), DecodeError> {
        let header: Self = take(input)?;
        if header.kind() != WITH_START {
            return Ok((header, None));
        }
        let (kind, start): (u8, Stamp) = take(input)?;
        let code = header.instance() * 8 + u64::from(kind % 8);
        Ok((Self { code, ..header }, Some(start).filter(|&it| it > Stamp::ZERO)))
    }

    fn kind(self) -> u8 {
        (self.code % 8) as u8
    }

    pub fn instance(self) -> u64 {
        self.code / 8
    }

    pub fn ends_staging(self) -> bool {
        self.kind() == LAST
    }

    pub fn is_delivery(self) -> bool {
        self.kind() == DELIVERED
    }
}

impl Part {
    /// The latest timestamp among its records, if it is a batch for an output. Consumers search
    /// by those, and an event's time may be before or after that of its commit.
    pub fn time_ms(&self) -> Option<u64> {
        Batch::parse(&self.data).ok().map(|batch| batch.max_timestamp_ms().max(0) as u64)
    }
}

/// One record. Its first part is for the changelog.
pub(crate) type Marker = Vec<Part>;

fn step_bytes(changelog: &Changelog) -> u64 {
    CHECKPOINT_BLOCKS * changelog.sizes().block_bytes as u64
}

/// The first marker that a replay through this one needs, if this one says.
pub(super) fn replay_start(slice: &Slice) -> Result<Option<Stamp>, DecodeError> {
    let mut body = &slice.data[..];
    let (header, start) = Header::take(&mut body)?;
    if header.kind() == WHOLE { Changelog::recent_start(body) } else { Ok(start) }
}

/// The commits that lie wholly within some consecutive markers.
pub(super) fn commits_in(slices: &[Slice]) -> Result<Vec<Cow<'_, [u8]>>, DecodeError> {
    let (mut commits, mut staged) = (Vec::new(), None::<Vec<u8>>);
    for slice in slices {
        let mut body = &slice.data[..];
        match (Header::take(&mut body)?.0.kind(), staged.take()) {
            (WHOLE, _) => commits.push(body.into()),
            (FIRST, _) => staged = Some(body.to_vec()),
            (MIDDLE, Some(pieces)) => staged = Some([&pieces, body].concat()),
            (LAST, Some(pieces)) => commits.push([&pieces, body].concat().into()),
            _ => {}
        }
    }
    Ok(commits)
}

fn length(marker: &Marker) -> u64 {
    marker.iter().map(|part| part.data.len() as u64).sum()
}

/// A task's changelog tag: what has been read from it, and what is on its way there.
pub(super) struct Markers {
    tag: Tag,
    instance: u64,
    /// That of the last commit.
    progress: Progress,
    /// Where a replay of the last staged commit may start, or of the commit before one that is being staged.
    replay_start: Stamp,
    /// The place of the first slice that was replayed.
    replayed_from: Option<u64>,
    /// Whether the replay began inside a staged commit, and has passed over the rest of that.
    has_skipped: bool,
    /// Whether the replay leaves out what can be fetched on demand.
    pub is_recent_only: bool,
    /// The place and position of the first marker of the last commit that began to be saved.
    commit_start: (u64, Position),
    /// The place and pieces of a staged commit whose last piece has not been replayed.
    staged: Option<(u64, Vec<u8>)>,
    /// The outputs of a replayed commit that no marker has delivered.
    undelivered: VecDeque<Part>,
    /// The place after the last marker that is known to be saved.
    saved_to: u64,
    /// That marker's position.
    last_saved: Position,
    /// Every commit that starts before this place is saved whole.
    committed_to: u64,
    /// Each marker that has been handed out and is not known to be saved: its kind, the length of its
    /// slice for the changelog, and that of all its slices.
    in_flight: VecDeque<(u8, u64, u64)>,
    /// A full marker goes while less than this is in flight.
    window_bytes: u64,
    queued: VecDeque<Marker>,
    /// The place after all of those.
    end: u64,
    /// The place and position of some saved markers at which a replay can start.
    checkpoints: VecDeque<(u64, Position)>,
}

impl Markers {
    pub fn new(tag: Tag) -> Self {
        Self {
            tag,
            instance: 0,
            progress: Progress::default(),
            replay_start: Stamp::ZERO,
            replayed_from: None,
            has_skipped: false,
            is_recent_only: false,
            commit_start: Default::default(),
            staged: None,
            undelivered: VecDeque::new(),
            saved_to: 0,
            last_saved: Position::default(),
            committed_to: 0,
            in_flight: VecDeque::new(),
            window_bytes: 0,
            queued: VecDeque::new(),
            end: 0,
            checkpoints: VecDeque::new(),
        }
    }

    /// For a running task whose shard is the home of so many of its job's tasks.
    pub fn sharing_shard(tag: Tag, tasks: usize) -> Self {
        let window_bytes = TASK_WINDOW_BYTES.min(SHARD_WINDOW_BYTES / tasks as u64);
        Self { window_bytes, ..Self::new(tag) }
    }

    pub fn tag(&self) -> Tag {
        self.tag
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn is_saved_to(&self, place: u64) -> bool {
        self.saved_to >= place
    }

    pub fn last_saved(&self) -> Position {
        self.last_saved
    }

    pub fn committed_to(&self) -> u64 {
        self.committed_to
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Whether the next marker may go. That is the first one that is queued, or else one made from the outbox.
    pub fn has_room(&self, is_outbox_full: bool) -> bool {
        let is_large = |marker| length(marker) >= SMALL_IN_FLIGHT_BYTES;
        let bytes = || self.in_flight.iter().map(|it| it.2).sum::<u64>();
        self.in_flight.len() < 2
            || self.in_flight.len() < MAX_IN_FLIGHT && bytes() < SMALL_IN_FLIGHT_BYTES
            || self.queued.front().map_or(is_outbox_full, is_large) && bytes() < self.window_bytes
    }

    /// Whether a slice of the changelog follows those that have been replayed, if any have.
    pub fn is_next(&self, slice: &Slice) -> bool {
        self.replayed_from.is_none() || slice.mark.bytes_before == self.saved_to
    }

    /// Takes in the changelog's next slice.
    pub fn replay(&mut self, slice: &Slice, changelog: &mut Changelog) -> Result<(), DecodeError> {
        let place = slice.mark.bytes_before;
        let mut body = &slice.data[..];
        let (header, start) = Header::take(&mut body)?;
        let kind = header.kind();
        // A trim that follows a backup's copy can stop anywhere short of the commit that the task named.
        if self.replayed_from.is_none() && [MIDDLE, LAST, DELIVERED].contains(&kind) {
            self.has_skipped = true;
            return Ok(());
        }
        self.replay_start = start.unwrap_or_default();
        self.progress = header.progress;
        self.replayed_from.get_or_insert(place);
        self.saved_to = place;
        // Pieces that anything else follows are from an instance that ended before its last.
        match (kind, self.staged.take()) {
            (WHOLE, _) => changelog.apply(place, &mut body)?,
            (FIRST, _) => self.staged = Some((place, body.to_vec())),
            (MIDDLE, Some((place, mut pieces))) => {
                pieces.extend_from_slice(body);
                self.staged = Some((place, pieces));
            }
            (LAST, Some((place, pieces))) => {
                let mut whole = &[&pieces, body].concat()[..];
                changelog.apply(place, &mut whole)?;
                self.undelivered = take(&mut whole)?;
            }
            (DELIVERED, _) => drop(self.undelivered.pop_front().ok_or(DecodeError)?),
            _ => return Err(DecodeError),
        }
        self.note_saved(kind, slice.data.len() as u64, slice.position(), changelog);
        self.end = self.saved_to;
        self.trim_point(changelog.needed_from());
        Ok(())
    }

    /// Whether the replay started at or before this place.
    pub fn has_replayed(&self, place: u64) -> bool {
        self.replayed_from.map_or(!self.has_skipped, |from| from <= place)
    }

    /// Ends the replay, having checked that it started early enough.
    pub fn resume(&mut self, instance: u64, changelog: &Changelog) -> Result<(), TaskError> {
        let has_enough = self.is_recent_only || self.has_replayed(changelog.needed_from());
        if !has_enough || !changelog.arenas().all(|arena| arena.is_restored()) {
            return Err(TaskError::Lost(self.tag));
        }
        // What was not replayed must be trimmed too, as its blocks expire.
        let mut starts = Vec::new();
        changelog.arenas().for_each(|arena| starts.extend(arena.block_starts()));
        starts.sort_unstable();
        for (place, position) in starts.into_iter().rev() {
            if self.checkpoints.front().is_some_and(|it| place + step_bytes(changelog) <= it.0) {
                self.checkpoints.push_front((place, position));
            }
        }
        (self.instance, self.staged, self.committed_to) = (instance, None, self.saved_to);
        for output in std::mem::take(&mut self.undelivered) {
            self.queue(self.begin(DELIVERED, &[]), [output]);
        }
        Ok(())
    }

    /// Queues the markers that commit `outputs` together with all changes to state.
    pub fn commit(&mut self, changelog: &mut Changelog, outputs: Vec<Part>, progress: Progress) {
        let before = std::mem::replace(&mut self.progress, progress);
        let mut commit = Vec::with_capacity(changelog.pending_bytes() + 64);
        put(&mut commit, &self.header(WHOLE));
        let start = commit.len();
        let replay_start = changelog.write_commit(self.end, &mut commit, |place| {
            let later = self.checkpoints.partition_point(|it| it.0 <= place);
            later.checked_sub(1).map(|at| self.checkpoints[at].1.stamp)
        });
        let start_before = std::mem::replace(&mut self.replay_start, replay_start);
        let bytes = commit.len() + outputs.iter().map(|it| it.data.len() + 16).sum::<usize>();
        let tags = || outputs.iter().map(|it| it.tag).collect::<BTreeSet<_>>().len();
        // A record has one slice for each tag. Only a commit that filled a slice can repeat a tag.
        if bytes <= PIECE_BYTES / 2 || bytes <= PIECE_BYTES && tags() == outputs.len() {
            return self.queue(commit, outputs);
        }
        put(&mut commit, &outputs);
        // The last byte goes alone, so that there are always a first piece and a last.
        let (most, last) = commit[start..].split_at(commit.len() - start - 1);
        (self.progress, self.replay_start) = (before, start_before);
        for (number, piece) in most.chunks(PIECE_BYTES).enumerate() {
            self.queue(self.begin(if number == 0 { FIRST } else { MIDDLE }, piece), []);
        }
        (self.progress, self.replay_start) = (progress, replay_start);
        self.queue(self.begin(LAST, last), []);
        outputs.into_iter().for_each(|output| self.queue(self.begin(DELIVERED, &[]), [output]));
    }

    fn header(&self, kind: u8) -> Header {
        Header { progress: self.progress, code: self.instance * 8 + u64::from(kind) }
    }

    fn begin(&self, kind: u8, body: &[u8]) -> Vec<u8> {
        let mut slice = Vec::new();
        put(&mut slice, &(self.header(WITH_START), kind, self.replay_start));
        slice.extend_from_slice(body);
        slice
    }

    fn queue(&mut self, changelog: Vec<u8>, outputs: impl IntoIterator<Item = Part>) {
        self.end += changelog.len() as u64;
        let own = Part { tag: self.tag, count: 1, data: changelog.into() };
        self.queued.push_back([own].into_iter().chain(outputs).collect());
    }

    /// The next marker to append, if there is room for it.
    pub fn poll(&mut self) -> Option<Marker> {
        let marker = self.has_room(false).then(|| self.queued.pop_front())??;
        let (header, _) = Header::take(&mut &marker[0].data[..]).expect("it was written here");
        let bytes = length(&marker);
        self.in_flight.push_back((header.kind(), marker[0].data.len() as u64, bytes));
        Some(marker)
    }

    /// Notes that the oldest marker in flight was saved at this position.
    pub fn saved(&mut self, position: Position, changelog: &mut Changelog) {
        let (kind, bytes, _) = self.in_flight.pop_front().expect("only appended markers are saved");
        self.note_saved(kind, bytes, position, changelog);
    }

    fn note_saved(&mut self, kind: u8, bytes: u64, position: Position, changelog: &mut Changelog) {
        if matches!(kind, WHOLE | FIRST) {
            self.commit_start = (self.saved_to, position);
            let last = self.checkpoints.back();
            if last.is_none_or(|&(place, _)| self.saved_to >= place + step_bytes(changelog)) {
                self.checkpoints.push_back(self.commit_start);
            }
        }
        if matches!(kind, WHOLE | LAST) {
            changelog.note_saved(self.commit_start.0, self.commit_start.1, position.stamp);
        }
        (self.saved_to, self.last_saved) = (self.saved_to + bytes, position);
        if !matches!(kind, FIRST | MIDDLE) {
            self.committed_to = self.saved_to;
        }
    }

    /// How far the tag can be trimmed, and on which home, without losing anything from `place` on.
    pub fn trim_point(&mut self, place: u64) -> Option<Position> {
        while self.checkpoints.get(1).is_some_and(|next| next.0 <= place) {
            self.checkpoints.pop_front();
        }
        self.checkpoints
            .front()
            .filter(|it| it.0 <= place)
            .map(|it| Position { stamp: it.1.stamp.previous(), ..it.1 })
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;
    use tagline_state::Table;

    use super::*;

    #[test]
    fn a_replay_may_begin_inside_a_staged_commit_but_does_not_count_that_as_replayed() {
        let [own, tag] = [1, 2].map(|space| Tag::local(ShardId(1), space, 0));
        let empty = || Changelog::of_first(Table::<u8, u8>::new().store());
        let (mut markers, mut changelog) = (Markers::new(own), empty());
        let output = || Part { tag, count: 1, data: vec![0; PIECE_BYTES].into() };
        markers.commit(&mut changelog, vec![output(), output()], Progress::default());
        let (mut slices, mut is_whole_due) = (Vec::new(), true);
        while let Some(record) = markers.poll() {
            let position = Position { stamp: Stamp(slices.len() as u64 + 1), shard: ShardId(1) };
            let data = record.into_iter().find(|it| it.tag == own).unwrap().data;
            let (stamp, bytes_before) = (position.stamp, markers.saved_to);
            let mark = tagline_log::SliceMeta { stamp, bytes_before, ..Default::default() };
            slices.push(Slice { tag: own, shard: position.shard, mark, data });
            markers.saved(position, &mut changelog);
            if !markers.has_queued() && std::mem::take(&mut is_whole_due) {
                markers.commit(&mut changelog, Vec::new(), Progress::default());
            }
        }
        let (whole, staged) = slices.split_last().unwrap();
        assert!(staged.len() >= 5);
        for first in 1..staged.len() {
            let (mut markers, mut changelog) = (Markers::new(own), empty());
            staged[first..].iter().for_each(|it| markers.replay(it, &mut changelog).unwrap());
            assert!(!markers.has_replayed(whole.mark.bytes_before));
            markers.replay(whole, &mut changelog).unwrap();
            assert!(markers.has_replayed(whole.mark.bytes_before) && !markers.has_replayed(0));
        }
    }

    #[test]
    fn large_markers_are_in_flight_up_to_a_tasks_share_of_its_shard_and_at_least_two() {
        let in_flight =
            [(10, 1), (256 << 10, 1), (256 << 10, 4), (256 << 10, 100)].map(|(bytes, tasks)| {
                let [own, tag] = [1, 2].map(|space| Tag::local(ShardId(1), space, 0));
                let mut changelog = Changelog::of_first(Table::<u8, u8>::new().store());
                let mut markers = Markers::sharing_shard(own, tasks);
                for _ in 0..20 {
                    let output = Part { tag, count: 1, data: vec![0; bytes].into() };
                    markers.commit(&mut changelog, vec![output], Progress::default());
                }
                std::iter::from_fn(|| markers.poll()).count()
            });
        assert_eq!(in_flight, [MAX_IN_FLIGHT, 12, 6, 2]);
    }
}
