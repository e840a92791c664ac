//! Sending each rise of a serial shuffle's watermarks in line with its events.

use tagline_log::Tag;
use tagline_state::Time;
use tagline_state::encoding::put;

use super::outbox::Outbox;
use crate::watermark::{Watermark, floor};

/// One task's watermarks for the shuffles of one carrier. They are not saved: a new instance says them again,
/// once all of its lanes are settled.
pub struct InlineWatermarkSender {
    /// The carrier's tag for each receiver.
    pub(crate) tags: Vec<Tag>,
    /// The task's index of the first lane that sends. The others follow it.
    pub(crate) first_lane: usize,
    pub(crate) members: Vec<Member>,
}

pub(crate) struct Member {
    pub(crate) shuffle: usize,
    pub(crate) grain: Time,
    /// Each lane's clock, and what that showed when the lane was last settled, rounded down to the grain.
    pub(crate) lanes: Vec<(Watermark, Time)>,
    /// The least of those times.
    pub(crate) announced: Time,
}

impl InlineWatermarkSender {
    /// Reads the clocks of a lane that has nothing due, and sends the watermarks that have risen, as one item.
    pub fn note_settled(&mut self, lane: usize, outbox: &mut Outbox) {
        let Some(lane) = lane.checked_sub(self.first_lane) else { return };
        let mut rises = Vec::new();
        for Member { shuffle, grain, lanes, announced } in &mut self.members {
            let Some((clock, shown)) = lanes.get_mut(lane) else { return };
            let before = std::mem::replace(shown, floor(clock.get(), *grain));
            if before == *announced && *shown > before {
                *announced = lanes.iter().map(|it| it.1).min().expect("this lane is among them");
                rises.extend((*announced > before).then_some((*shuffle, *announced)));
            }
        }
        if !rises.is_empty() {
            outbox.broadcast(&self.tags, |out| put(out, &rises));
        }
    }
}
