//! Following a changelog for its input offsets alone, which takes none of the job's code.

use std::collections::BTreeMap;

use tagline_log::{Position, ShardId, Slice, Tag};
use tagline_state::Changelog;
use tagline_state::encoding::DecodeError;

use super::inputs::Inputs;
use super::marker::{Header, Markers};

type Offsets = BTreeMap<(Tag, ShardId), u64>;

/// Replays a task's markers, and keeps only how far it has read its inputs.
pub struct OffsetReader {
    markers: Markers,
    changelog: Changelog,
    inputs: Inputs,
    /// The last commit that was looked at closely.
    stride: Option<CommitRange>,
}

/// How far one commit took a task.
pub(crate) struct CommitRange {
    /// Each input that moved, from where if that is known, and to where.
    pub moves: Vec<((Tag, ShardId), Option<u64>, u64)>,
    /// False if the changelog is trimmed so close to the commit that moves may be missing.
    pub is_whole: bool,
}

impl OffsetReader {
    /// It has yet to be given a marker.
    pub fn new(changelog: Tag) -> Self {
        let (markers, inputs) = (Markers::new(changelog), Inputs::new());
        Self { markers, changelog: Changelog::of_first(inputs.store()), inputs, stride: None }
    }

    /// Takes a marker that comes before the one in question.
    pub fn pass(&mut self, slice: &Slice) -> Result<(), DecodeError> {
        match Header::of(slice)?.ends_staging() {
            true => self.examine(slice),
            false => self.markers.replay(slice, &mut self.changelog),
        }
    }

    /// Takes the marker in question. Gives its instance, and the commit whose outputs it has.
    pub(crate) fn finish(mut self, slice: &Slice) -> Result<(u64, CommitRange), DecodeError> {
        let header = Header::of(slice)?;
        if !header.is_delivery() {
            self.examine(slice)?;
        }
        Ok((header.instance(), self.stride.ok_or(DecodeError)?))
    }

    /// Where the last slice lies that the markers so far have read, of each input on each shard.
    pub fn last_read(&self) -> Vec<Position> {
        let mut positions = Vec::new();
        self.inputs
            .reached
            .for_each(|(_, shard), it| positions.push(Position { stamp: it.stamp, shard }));
        positions
    }

    fn examine(&mut self, slice: &Slice) -> Result<(), DecodeError> {
        let (before, ignored) = (self.offsets(), self.inputs.reached.ignored());
        let needed_from = self.changelog.needed_from();
        self.markers.replay(slice, &mut self.changelog)?;
        if !self.markers.has_replayed(slice.mark.bytes_before) {
            return Ok(());
        }
        // With all that the commit before needed, an input that is not known had not been read.
        let unread = self.markers.has_replayed(needed_from).then_some(0);
        let after = self.offsets();
        let moves = after.iter().filter_map(|(&input, &to)| {
            // A partition goes on where it ended on the shard that it came from.
            let homes = after.iter().filter(|((tag, _), _)| *tag == input.0 && !tag.is_shared());
            let arrival = || homes.map(|(_, &end)| end).filter(|&end| end < to).max();
            let from = before.get(&input).copied().or_else(arrival).or(unread);
            (from != Some(to)).then_some((input, from, to))
        });
        let moves: Vec<_> = moves.collect();
        let is_whole =
            self.inputs.reached.ignored() == ignored && moves.iter().all(|it| it.1.is_some());
        self.stride = Some(CommitRange { moves, is_whole });
        Ok(())
    }

    fn offsets(&self) -> Offsets {
        let mut offsets = Offsets::new();
        self.inputs.reached.for_each(|input, reached| offsets.extend([(input, reached.offset)]));
        offsets
    }
}
