//! Following a changelog for some of its stores, without being its task.

use tagline_log::{Position, Slice, Tag};
use tagline_state::Changelog;

use super::TaskError;
use super::marker::Markers;

pub(crate) struct StoreReader {
    markers: Markers,
    changelog: Changelog,
    /// That of the last marker that was applied.
    pub position: Position,
}

impl StoreReader {
    pub fn new(tag: Tag, changelog: Changelog) -> Self {
        Self { markers: Markers::new(tag), changelog, position: Position::default() }
    }

    pub fn tag(&self) -> Tag {
        self.markers.tag()
    }

    pub fn apply(&mut self, slice: &Slice) -> Result<(), TaskError> {
        if !self.markers.is_next(slice) {
            return Err(TaskError::Lost(slice.tag));
        }
        self.position = slice.position();
        Ok(self.markers.replay(slice, &mut self.changelog)?)
    }

    /// Whether it began early enough to have all that the last marker depends on.
    pub fn is_whole(&self) -> bool {
        self.markers.has_replayed(self.changelog.needed_from())
    }

    /// How much of the changelog that is, which bounds the size of the task's state.
    pub fn needed_bytes(&self) -> u64 {
        self.markers.end() - self.changelog.needed_from()
    }
}
