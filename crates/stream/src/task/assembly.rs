//! Making a task that has no state yet: its lanes, the tags that it reads, and the order of its stores.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tagline_control::TaskId;

use super::commit::Cadence;
use super::inheritance::{Inheritance, forsaken_before};
use super::inputs::{Input, Inputs};
use super::marker::Markers;
use super::meter::Meter;
use super::pacing::Pacing;
use super::pins::Pinning;
use super::watermarks::{Announcer, Gatherer, stagger};
use super::{Fault, Lane, Outbox, Task};
use crate::encoding::Misfit;
use crate::flow::{NamedStore, Output, Step};
use crate::plan::Wiring;
use crate::state::{Changelog, LaneStores};
use crate::time::Clock;
use crate::{Definition, Time};

impl Task {
    /// A task with no state yet.
    pub fn new(definition: &Definition, wiring: Rc<Wiring>, index: u32) -> Result<Self, Fault> {
        let (stages, task) = wiring.current.locate(index);
        let mut lanes = Vec::new();
        for stage in stages.clone() {
            for number in wiring.current.stages[stage].lanes_of(task) {
                let graph = wiring.graph(definition, stage)?;
                lanes.push(Lane { graph, stage, number, wake: Some(Duration::ZERO) });
            }
        }
        let (inputs, pacing) = (inputs(&wiring, &lanes), Pacing::new());
        let (gatherers, (announcers, stagger)) =
            (gatherers(&wiring, &lanes), announcers(&wiring, &lanes, task));

        let own = [inputs.store(), inputs.starts_store(), pacing.store()].into_iter();
        let own = own.chain(gatherers.values().map(Gatherer::store)).collect();
        let first_place = wiring.current.first_place;
        let changelog = Changelog::new(
            own,
            lane_stores(&wiring, &lanes),
            first_place,
            forsaken_before(&wiring),
        );
        let streams = &wiring.job.plan.streams;
        let place =
            |output: &Output| streams.iter().position(|it| it.name == output.stream).ok_or(Misfit);
        let sinks = lanes[0].graph.outputs.iter().map(place).collect::<Result<_, _>>()?;
        let homes = BTreeSet::from_iter(wiring.job.plan.tasks.iter().map(|task| task.home));
        Ok(Self {
            id: TaskId { job: wiring.job.id, index },
            step: Step {
                time: Time::MIN,
                origin: None,
                now: Duration::ZERO,
                fuel: 0,
                wake: None,
                waiting_events: 0,
                stagger,
                stage_lanes: wiring.current.stages[stages.start].lanes() as usize,
                outbox: Outbox::new(wiring.clone(), sinks),
            },
            markers: Markers::new(wiring.current.changelog(index), first_place),
            cadence: Cadence::new(lanes[0].graph.marker_interval, homes.len()),
            pinning: Pinning::default(),
            inheritance: Inheritance::new(&wiring, &lanes),
            meter: Meter::default(),
            suspect: None,
            lane_numbers: lanes.iter().map(|lane| (lane.stage, lane.number)).collect(),
            wiring,
            lanes,
            inputs,
            pacing,
            announcers,
            gatherers,
            changelog,
        })
    }
}

/// The partitions of its lanes, and each shuffle's tags in its own generation and in its parents'.
fn inputs(wiring: &Wiring, lanes: &[Lane]) -> Inputs {
    let mut inputs = Inputs::new();
    for (lane, Lane { graph, number, .. }) in
        lanes.iter().take_while(|it| it.stage == 0).enumerate()
    {
        for (inlet, it) in graph.inlets.iter().enumerate() {
            match wiring.job.tag(&it.stream, *number) {
                Some(tag) => inputs.add(tag, it.feed, Input::Source { lane, inlet }),
                None => it.clock.raise(Time::MAX),
            }
        }
    }
    for (shuffle, it) in lanes[0].graph.shuffles.iter().enumerate() {
        let Some(lane) = lanes.iter().position(|lane| lane.stage == it.to) else { continue };
        let parents = wiring.parents().map(|parents| (parents, true));
        for (generation, is_inherited) in parents.into_iter().chain([(&wiring.current, false)]) {
            let (receiving, owners) =
                (lanes.iter().filter(|lane| lane.stage == it.to), &generation.stages[it.to].owners);
            for task in BTreeSet::from_iter(receiving.map(|lane| owners[lane.number as usize])) {
                let tag = generation.events(shuffle, it.to, task);
                inputs.add(tag, it.feed, Input::Events { lane, shuffle, is_inherited });
            }
            let tag = generation.watermarks(shuffle, it.to);
            inputs.add(tag, it.feed, Input::Watermarks { lane, shuffle, is_inherited });
        }
    }
    inputs
}

/// One for each shuffle that it receives, under the shuffle's number.
fn gatherers(wiring: &Wiring, lanes: &[Lane]) -> BTreeMap<usize, Gatherer> {
    let mut gatherers = BTreeMap::new();
    for (shuffle, it) in lanes[0].graph.shuffles.iter().enumerate() {
        let receiving = lanes.iter().filter(|lane| lane.stage == it.to);
        let clock = |lane: &Lane| (lane.number, lane.graph.shuffles[shuffle].received.clone());
        let clocks = BTreeMap::from_iter(receiving.map(clock));
        if !clocks.is_empty() {
            gatherers.insert(shuffle, Gatherer::new(wiring.current.stages[it.from].tasks, clocks));
        }
    }
    gatherers
}

/// One for each shuffle that it sends, and the longest that any has it [stagger].
fn announcers(wiring: &Wiring, lanes: &[Lane], task: u32) -> (Vec<Announcer>, Duration) {
    let (mut announcers, mut wait) = (Vec::new(), Duration::ZERO);
    for (shuffle, it) in lanes[0].graph.shuffles.iter().enumerate() {
        let sending = lanes.iter().filter(|lane| lane.stage == it.from);
        let sent = Vec::from_iter(sending.map(|lane| lane.graph.shuffles[shuffle].sent.clone()));
        if sent.is_empty() {
            continue;
        }
        let (tag, grain) = (wiring.current.watermarks(shuffle, it.to), it.received.grain());
        announcers.push(Announcer::new(tag, task, Clock::least(sent), grain));
        if grain.is_some() {
            let [senders, receivers] = [it.from, it.to].map(|at| wiring.current.stages[at].tasks);
            wait = wait.max(stagger(task, senders, receivers));
        }
    }
    (announcers, wait)
}

fn lane_stores(wiring: &Wiring, lanes: &[Lane]) -> Vec<LaneStores> {
    let stages = lanes.chunk_by(|one, other| one.stage == other.stage);
    let stores = stages.flat_map(|siblings| {
        siblings.iter().map(|Lane { graph, stage, number, .. }| {
            let stores = graph.stores.iter().flat_map(NamedStore::parts).cloned().collect();
            // A partition brings its own events, but key groups only divide those of their task.
            let siblings = if *stage == 0 { 1 } else { siblings.len() as u64 };
            LaneStores::new(wiring.current.lane_id(*stage, *number), stores, siblings)
        })
    });
    stores.collect()
}
