//! The sender's side of a serial shuffle, whose watermarks travel in line with its events.
//!
//! What the task sends depends only on the log's order. It announces a lane's clocks only when that lane is
//! settled, and no lane takes a record while another has something due.

use std::time::Duration;

use tagline_state::Time;

use super::operator_chain::{OperatorChain, settle};
use crate::graph::OperatorContext;
use crate::graph::inline_watermarks::{InlineWatermarkSender, Member};
use crate::plan::PlannedJob;
use crate::task::lanes::Lanes;

impl InlineWatermarkSender {
    /// One for each serial carrier that these lanes send to.
    pub(super) fn all(planned: &PlannedJob, lanes: &[OperatorChain]) -> Vec<Self> {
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
            let receivers = 0..planned.layout.stages[it.to].tasks;
            let tags = receivers.map(|task| planned.events(carrier, it.to, task)).collect();
            Some(Self { tags, first_lane, members })
        };
        let carriers = graph.shuffles.iter().enumerate();
        let carriers = carriers.filter(|&(at, it)| it.is_serial && it.group == at);
        carriers.filter_map(|(at, _)| of_carrier(at)).collect()
    }
}

impl Lanes {
    /// If the task sends serial shuffles, finishes what is due in its other lanes before the `next` one takes
    /// a record. Says no if the turn was over first.
    pub(super) fn settle_other_lanes(&mut self, next: usize, step: &mut OperatorContext) -> bool {
        if step.serial_announcers.is_empty() || self.reading == Some(next) {
            return true;
        }
        let unsettled = self.reading.map_or(0..self.len(), |it| it..it + 1);
        for index in unsettled {
            let lane = &mut self[index];
            if lane.stage > 0 {
                break;
            }
            lane.wake = Some(Duration::ZERO);
            lane.enter(index, step);
            lane.show_source_clocks(step);
            if !settle(&lane.graph, step) {
                return false;
            }
        }
        self.reading = Some(next);
        true
    }
}
