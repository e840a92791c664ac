//! Markers: the records by which a task commits, and how they are read back.
//!
//! A commit is nearly always one marker: its outputs in their tags, and its state delta and input
//! cursors in the changelog. One that is too large for a record is *staged*: all of it, outputs
//! included, goes to the changelog in pieces, and counts once a marker has ended those. Its outputs
//! are then delivered one to a marker, by this instance or the next.
//!
//! ```text
//! changelog slice = (WHOLE, commit | FIRST, piece | MIDDLE, piece | LAST | DELIVERED | CLOSED, bequest), recent
//! pieces, joined  = commit, outputs
//! recent          = 0 | stamp: 8 bytes, 1 | 2
//! ```
//!
//! The kind is part of a [`Header`]. `recent` is the [`ReplayStart`] of a successor that finds this
//! marker to be the last. It is read from the end. `CLOSED` is a task's [last marker](super::closing).

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_control::lag::Progress;
use tagline_log::{Position, Slice, Stamp, Tag};

use crate::encoding::{Misfit, put, take};
use crate::state::{Changelog, SavedCommit};

const WHOLE: u8 = 0;
const FIRST: u8 = 1;
const MIDDLE: u8 = 2;
const LAST: u8 = 3;
const DELIVERED: u8 = 4;
const CLOSED: u8 = 5;

/// A commit over this size is staged, in pieces of this size.
const PIECE_BYTES: usize = 2 << 20;
/// The most that `recent` takes.
const RECENT_BYTES: usize = 9;
/// While this many markers are unsaved, the next one only grows.
const MAX_IN_FLIGHT: usize = 2;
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
    pub fn of(slice: &Slice) -> Result<Self, Misfit> {
        take(&mut &slice.data[..])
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

/// From where a replay gives all state but what can be fetched on demand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplayStart {
    /// The oldest marker that is retained.
    Oldest,
    /// The marker with this stamp.
    At(Stamp),
    /// The changelogs of the task's [parents](super::inheritance), and then all of its own.
    Parents,
}

/// One slice of a marker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub tag: Tag,
    pub count: u32,
    pub data: Bytes,
}

/// One record. Its first part is for the changelog.
pub(crate) type Marker = Vec<Part>;

fn step_bytes(changelog: &Changelog) -> u64 {
    CHECKPOINT_BLOCKS * changelog.sizes().block_bytes as u64
}

/// A changelog slice's kind and length, and where its share of a commit lies in it.
struct Layout {
    kind: u8,
    body: Range<usize>,
    bytes: usize,
}

/// A changelog slice's header and layout, and where a replay that ends with it starts.
fn parse(slice: &[u8]) -> Result<(Header, Layout, ReplayStart), Misfit> {
    let (front, recent) = match slice.split_last() {
        Some((0, front)) => (front, ReplayStart::Oldest),
        Some((2, front)) => (front, ReplayStart::Parents),
        Some((1, front)) => {
            let (front, stamp) = front.split_last_chunk().ok_or(Misfit)?;
            (front, ReplayStart::At(Stamp(u64::from_le_bytes(*stamp))))
        }
        _ => return Err(Misfit),
    };
    let mut body = front;
    let header: Header = take(&mut body)?;
    let body = front.len() - body.len()..front.len();
    Ok((header, Layout { kind: header.kind(), body, bytes: slice.len() }, recent))
}

/// Where a replay that ends with this slice starts, and whether it is the task's last marker.
pub(super) fn examine_last(slice: &Slice) -> Result<(ReplayStart, bool), Misfit> {
    let (_, layout, start) = parse(&slice.data)?;
    Ok((start, layout.kind == CLOSED))
}

/// Cuts what is written to it into the markers of a staged commit, so that it is copied only once.
struct Stager<'a> {
    markers: &'a mut Markers,
    piece: Vec<u8>,
}

impl Write for Stager<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            let next = self.markers.begin(MIDDLE);
            self.markers.queue(std::mem::replace(&mut self.piece, next), []);
        }
        self.piece.reserve_exact(PIECE_BYTES + RECENT_BYTES - self.piece.len());
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A task's changelog tag: what has been read from it, and what is on its way there.
pub(super) struct Markers {
    tag: Tag,
    /// The place of the tag's first byte.
    first_place: u64,
    instance: u64,
    /// That of the last commit.
    progress: Progress,
    /// The place of the first slice that was replayed.
    replayed_from: Option<u64>,
    /// Whether the replay leaves out what can be fetched on demand.
    pub is_recent_only: bool,
    /// Where a successor to the last commit may start to replay.
    recent: ReplayStart,
    /// The place from which the last commit that was replayed needs the changelog, if there was one.
    needed_from: Option<u64>,
    /// The body of the task's last marker, once that is queued or replayed.
    bequest: Option<Vec<u8>>,
    /// The last commit that began to be saved.
    saving: SavedCommit,
    /// The place and pieces of a staged commit whose last piece has not been replayed.
    staged: Option<(u64, Vec<u8>)>,
    /// The outputs of a replayed commit that no marker has delivered.
    undelivered: VecDeque<Part>,
    /// The place after the last marker that is known to be saved.
    saved_to: u64,
    /// Each marker that has been handed out and is not known to be saved.
    in_flight: VecDeque<Layout>,
    queued: VecDeque<Marker>,
    /// The place after all of those.
    end: u64,
    /// The place and position of some saved markers at which a replay can start.
    checkpoints: VecDeque<(u64, Position)>,
}

impl Markers {
    pub fn new(tag: Tag, first_place: u64) -> Self {
        Self {
            tag,
            first_place,
            instance: 0,
            progress: Progress::default(),
            replayed_from: None,
            is_recent_only: false,
            recent: if first_place == 0 { ReplayStart::Oldest } else { ReplayStart::Parents },
            needed_from: None,
            bequest: None,
            saving: SavedCommit::default(),
            staged: None,
            undelivered: VecDeque::new(),
            saved_to: first_place,
            in_flight: VecDeque::new(),
            queued: VecDeque::new(),
            end: first_place,
            checkpoints: VecDeque::new(),
        }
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

    pub fn replay_start(&self) -> ReplayStart {
        self.recent
    }

    /// Whether any slice has been replayed.
    pub fn has_begun(&self) -> bool {
        self.replayed_from.is_some()
    }

    /// Whether any whole commit has.
    pub fn has_committed(&self) -> bool {
        self.needed_from.is_some()
    }

    pub fn bequest(&self) -> Option<&[u8]> {
        self.bequest.as_deref()
    }

    /// Whether the task's last marker is saved.
    pub fn is_closed(&self) -> bool {
        self.bequest.is_some() && self.saved_to == self.end
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.in_flight.len() < MAX_IN_FLIGHT
    }

    /// Whether a slice of the changelog follows those that have been replayed, if any have.
    pub fn is_next(&self, slice: &Slice) -> bool {
        self.replayed_from.is_none() || self.first_place + slice.mark.bytes_before == self.saved_to
    }

    /// Takes in the changelog's next slice.
    pub fn replay(&mut self, slice: &Slice, changelog: &mut Changelog) -> Result<(), Misfit> {
        let place = self.first_place + slice.mark.bytes_before;
        let (header, layout, recent) = parse(&slice.data)?;
        let (kind, mut body) = (layout.kind, &slice.data[layout.body.clone()]);
        (self.progress, self.recent) = (header.progress, recent);
        self.replayed_from.get_or_insert(place);
        self.saved_to = place;
        // Pieces that anything else follows are from an instance that ended before its last.
        match (kind, self.staged.take()) {
            (WHOLE, _) => self.needed_from = Some(changelog.apply(place, &mut body)?),
            (FIRST, _) => self.staged = Some((place, body.to_vec())),
            (MIDDLE, Some((place, mut pieces))) => {
                pieces.extend_from_slice(body);
                self.staged = Some((place, pieces));
            }
            (LAST, Some((place, pieces))) => {
                let mut whole = &pieces[..];
                self.needed_from = Some(changelog.apply(place, &mut whole)?);
                self.undelivered = take(&mut whole)?;
            }
            (DELIVERED, _) => drop(self.undelivered.pop_front().ok_or(Misfit)?),
            (CLOSED, _) => self.bequest = Some(body.to_vec()),
            _ => return Err(Misfit),
        }
        self.note_saved(layout, slice.position(), changelog);
        self.end = self.saved_to;
        self.trim_point(self.needed_from.unwrap_or(0));
        Ok(())
    }

    /// Whether the replay started at or before this place.
    pub fn has_replayed(&self, place: u64) -> bool {
        self.replayed_from.is_none_or(|from| from <= place)
    }

    /// Whether it started early enough for the last commit.
    pub fn has_replayed_enough(&self) -> bool {
        self.is_recent_only || self.has_replayed(self.needed_from.unwrap_or(self.first_place))
    }

    /// Ends the replay.
    pub fn resume(&mut self, instance: u64, changelog: &Changelog) {
        // What was not replayed must be trimmed too, as its blocks expire.
        let mut starts = Vec::new();
        changelog.arenas().for_each(|arena| starts.extend(arena.block_starts()));
        starts.retain(|&(place, _)| place >= self.first_place);
        starts.sort_unstable();
        for (place, position) in starts.into_iter().rev() {
            if self.checkpoints.front().is_some_and(|it| place + step_bytes(changelog) <= it.0) {
                self.checkpoints.push_front((place, position));
            }
        }
        (self.instance, self.staged) = (instance, None);
        for output in std::mem::take(&mut self.undelivered) {
            self.queue(self.begin(DELIVERED), [output]);
        }
    }

    /// Queues the markers that commit `outputs` together with all changes to state.
    pub fn commit(&mut self, changelog: &mut Changelog, outputs: Vec<Part>, progress: Progress) {
        let before = std::mem::replace(&mut self.progress, progress);
        let mut commit = Vec::with_capacity(changelog.pending_bytes() / 8 * 9 + 64);
        put(&mut commit, &self.header(WHOLE));
        let start = commit.len();
        changelog.write_commit(self.end, &mut commit);
        let recent = self.next_replay_start(changelog);
        let bytes = commit.len() + outputs.iter().map(|it| it.data.len() + 16).sum::<usize>();
        let tags = || outputs.iter().map(|it| it.tag).collect::<BTreeSet<_>>().len();
        // A record has one slice for each tag. Only a commit that filled a slice can repeat a tag.
        if bytes <= PIECE_BYTES / 2 || bytes <= PIECE_BYTES && tags() == outputs.len() {
            self.recent = recent;
            return self.queue(commit, outputs);
        }
        self.progress = before;
        let mut stager = Stager { piece: self.begin(FIRST), markers: self };
        stager.write_all(&commit[start..]).expect("memory takes everything");
        postcard::to_io(&outputs, &mut stager).expect("memory takes everything");
        stager.markers.queue(stager.piece, []);
        (self.progress, self.recent) = (progress, recent);
        self.queue(self.begin(LAST), []);
        outputs.into_iter().for_each(|output| self.queue(self.begin(DELIVERED), [output]));
    }

    /// Where a successor to the commit that was just written may start to replay.
    fn next_replay_start(&self, changelog: &Changelog) -> ReplayStart {
        let recent = changelog.recent().unwrap_or(self.end);
        if recent < self.first_place && self.recent == ReplayStart::Parents {
            return ReplayStart::Parents;
        }
        let later = self.checkpoints.partition_point(|&(place, _)| place <= recent);
        // An earlier instance may yet trim to anywhere before what is needed.
        let start = later.checked_sub(1).map(|at| self.checkpoints[at]);
        let start = start.filter(|&(place, _)| place > changelog.needed_from());
        start.map_or(ReplayStart::Oldest, |(_, position)| ReplayStart::At(position.stamp))
    }

    /// Queues the task's last marker.
    pub fn close(&mut self, bequest: &[u8], outputs: impl IntoIterator<Item = Part>) {
        self.queue([&self.begin(CLOSED), bequest].concat(), outputs);
        self.bequest = Some(Vec::new());
    }

    fn header(&self, kind: u8) -> Header {
        Header { progress: self.progress, code: self.instance * 8 + u64::from(kind) }
    }

    fn begin(&self, kind: u8) -> Vec<u8> {
        let mut slice = Vec::new();
        put(&mut slice, &self.header(kind));
        slice
    }

    fn queue(&mut self, mut changelog: Vec<u8>, outputs: impl IntoIterator<Item = Part>) {
        match self.recent {
            ReplayStart::Oldest => changelog.push(0),
            ReplayStart::At(stamp) => {
                changelog.extend(stamp.0.to_le_bytes().into_iter().chain([1]))
            }
            ReplayStart::Parents => changelog.push(2),
        }
        self.end += changelog.len() as u64;
        let own = Part { tag: self.tag, count: 1, data: changelog.into() };
        self.queued.push_back([own].into_iter().chain(outputs).collect());
    }

    /// The next marker to append, if there is room for it.
    pub fn poll(&mut self) -> Option<Marker> {
        let marker = self.has_room().then(|| self.queued.pop_front())??;
        self.in_flight.push_back(parse(&marker[0].data).expect("it was made here").1);
        Some(marker)
    }

    /// Notes that the oldest marker in flight was saved at this position.
    pub fn saved(&mut self, position: Position, changelog: &Changelog) {
        let layout = self.in_flight.pop_front().expect("only appended markers are saved");
        self.note_saved(layout, position, changelog);
    }

    fn note_saved(&mut self, layout: Layout, position: Position, changelog: &Changelog) {
        let (Layout { kind, body, bytes }, place) = (layout, self.saved_to);
        if matches!(kind, WHOLE | FIRST) {
            (self.saving.place, self.saving.first) = (place, position);
            self.saving.pieces.clear();
            let last = self.checkpoints.back();
            if last.is_none_or(|last| place >= last.0 + step_bytes(changelog)) {
                self.checkpoints.push_back((place, position));
            }
        }
        if matches!(kind, WHOLE | FIRST | MIDDLE) {
            self.saving.pieces.push(place + body.start as u64..place + body.end as u64);
        }
        if matches!(kind, WHOLE | LAST) {
            self.saving.last = position.stamp;
            changelog.note_saved(&self.saving);
        }
        self.saved_to += bytes as u64;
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
