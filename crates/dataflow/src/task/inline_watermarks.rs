//! The sender's side of a serial shuffle, whose watermarks travel in line with its events.
//!
//! What the task sends depends only on the log's order. It announces a lane's clocks only when that lane is
//! settled, and no lane takes a record while another has something due.

use std::time::Duration;

use tagline_state::Time;
use tagline_state::encoding::put;

use super::operator_chain::{OperatorChain, settle};
use super::{Outbox, Task};
use crate::watermark::{Watermark, floor};

/// One task's watermarks for the shuffles of one carrier. They are not saved: a new instance says them again,
/// once all of its lanes are settled.
pub struct InlineWatermarkSender {
    carrier: usize,
    to: usize,
    /// The task's index of the first lane that sends. The others follow it.
    first_lane: usize,
    members: Vec<Member>,
}

struct Member {
    shuffle: usize,
    grain: Time,
    /// Each lane's clock, and what that showed when the lane was last settled, rounded down to the grain.
    lanes: Vec<(Watermark, Time)>,
    /// The least of those times.
    announced: Time,
}

impl InlineWatermarkSender {
    /// One for each serial carrier that these lanes send to.
    pub(super) fn all(lanes: &[OperatorChain]) -> Vec<Self> {
        let graph = &lanes[0].graph;
        let of_carrier = |carrier: usize| {
            let it = &graph.shuffles[carrier];
            let first_lane = lanes.iter().position(|lane| lane.stage == it.from)?;
            let member = |shuffle: usize| {
                let grain = graph.shuffles[shuffle].received.grain()?;
                let sending = lanes.iter().filter(|lane| lane.stage == it.from);
                let clocks = sending.map(|it| (it.graph.shuffles[shuffle].sent.clone(), Time::MIN));
                Some(Member { shuffle, grain, lanes: clocks.collect(), announced: Time::MIN })
            };
            let members = graph.members(carrier).into_iter().filter_map(member).collect();
            Some(Self { carrier, to: it.to, first_lane, members })
        };
        let carriers = graph.shuffles.iter().enumerate();
        let carriers = carriers.filter(|&(at, it)| it.is_serial && it.group == at);
        carriers.filter_map(|(at, _)| of_carrier(at)).collect()
    }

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
            outbox.broadcast(self.carrier, self.to, |out| put(out, &rises));
        }
    }
}

impl Task {
    /// If the task sends serial shuffles, finishes what is due in its other lanes before the `next` one takes
    /// a record. Says no if the turn was over first.
    pub(super) fn settle_other_lanes(&mut self, next: usize) -> bool {
        if self.step.serial_announcers.is_empty() || self.reading_lane == Some(next) {
            return true;
        }
        let unsettled = self.reading_lane.map_or(0..self.lanes.len(), |it| it..it + 1);
        for index in unsettled {
            let lane = &mut self.lanes[index];
            if lane.stage > 0 {
                break;
            }
            lane.wake = Some(Duration::ZERO);
            lane.enter(index, &mut self.step);
            lane.show_source_clocks(&mut self.step);
            if !settle(&lane.graph, &mut self.step) {
                return false;
            }
        }
        self.reading_lane = Some(next);
        true
    }
}
