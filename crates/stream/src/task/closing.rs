//! A task's end in a rescale: its last marker, and what that leaves to its children.
//!
//! A task that is told to close commits what it has done, and then appends one more marker. Like any
//! other, the log takes that only from the current instance. An instance that finds it at the end of the
//! changelog does nothing. So once it is saved, the task's lanes are free, whatever zombies there are.
//!
//! The lanes' state is in the changelog already. The marker adds what belongs to the task as a whole,
//! and tells the receivers of its shuffles that it will send no more.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_log::Tag;

use super::Task;
use super::backlog::Backlog;
use super::inputs::TagProgress;
use super::watermarks::{Announcer, Gathered};
use crate::encoding::put;

/// The body of a task's last marker.
#[derive(Serialize, Deserialize)]
pub(super) struct Bequest {
    /// How far it came in each of its tags.
    pub inputs: BTreeMap<Tag, TagProgress>,
    pub backlogs: BTreeMap<Tag, Backlog>,
    /// For each shuffle that it received.
    pub watermarks: BTreeMap<usize, Gathered>,
}

impl Task {
    /// Has it take no more input, and write its last marker.
    pub fn close(&mut self) {
        self.cadence.is_closing = true;
    }

    /// Whether its last marker is saved.
    pub fn is_closed(&self) -> bool {
        self.markers.is_closed()
    }

    /// Called when all that the task has done is in markers.
    pub(super) fn queue_last_marker(&mut self) {
        let gatherers = self.gatherers.iter_mut();
        let bequest = Bequest {
            inputs: self.inputs.progress(),
            backlogs: self.pacing.backlogs(),
            watermarks: gatherers.map(|(&shuffle, it)| (shuffle, it.bequeath())).collect(),
        };
        let mut body = Vec::new();
        put(&mut body, &bequest);
        self.markers.close(&body, self.announcers.iter().map(Announcer::end_of_stream));
    }
}
