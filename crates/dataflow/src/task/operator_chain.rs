//! A lane, and the order in which its events and its event time take turns.
//!
//! Before a lane takes an event it is *settled*: every timer and window that its watermarks have reached
//! is done, earliest first. So what a job computes does not depend on where a turn or a commit ends.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::rc::Rc;
use std::time::Duration;

use tagline_state::encoding::DecodeError;
use tagline_state::{Age, ProgressCounter, Time, Unavailable};

use super::lookahead::Lookahead;
use super::sorter::Sorter;
use super::sweep::Sweep;
use super::watermarks::WatermarkMerger;
use super::{Origin, Task, TaskError};
use crate::api::Definition;
use crate::graph::blocked_events::{Action, BlockedEvent};
use crate::graph::shuffle::ShuffleMode;
use crate::graph::{Due, Graph, NamedStore, OperatorContext};
use crate::plan::PlannedJob;
use crate::task::lanes::Lanes;
use crate::watermark::Watermark;
use tagline_state::Table;

/// The fuel that one timer, one row of a window or one sorted event takes.
const DUE_FUEL: usize = 2;
/// So many overdue ones in a row take none, so that a commit seldom has to save an operator's watermark.
const FREE_OVERDUE: usize = 32;

/// One copy of the job's graph. The first stage has one for each partition, because event time and
/// joins are a partition's own affair. A later stage has one in all.
pub(super) struct OperatorChain {
    pub graph: Graph,
    pub stage: usize,
    /// The partitions that it may write.
    pub writable: Rc<[u32]>,
    /// No other lane of its stage has this number.
    sender: u32,
    /// When its operators should next be advanced.
    pub wake: Option<Duration>,
    pub age: Age,
    /// Whether its job is idle, and no other job waits for its age.
    pub is_dozing: bool,
    /// The log's time at its settled age. It is not saved, so a new instance does not know it at first.
    pub settled_ms: Option<Time>,
    /// When the last age that this instance has had from a sender was logged.
    pub age_heard_ms: Option<Time>,
    /// One for each group of shuffles whose events it takes in the order of their watermarks.
    pub sorters: Vec<Sorter>,
}

/// A store, after the lane that has it.
pub(super) type LaneStore<'a> = (&'a OperatorChain, &'a NamedStore);

impl OperatorChain {
    /// A lane of the task that has this `number` in its stage.
    pub fn new(
        definition: &Definition,
        planned: &PlannedJob,
        (stage, number): (usize, u32),
        writable: &[u32],
    ) -> Result<Self, TaskError> {
        let mut graph = definition.build(&planned.job.plan.release.params)?;
        graph.operators.retain(|&(its_stage, _)| its_stage == stage);
        graph.stores.retain(|it| it.stage == stage);
        graph.archives.retain(|it| it.0 == stage);
        graph.key_warmer.tables.borrow_mut().retain(|it| it.0 == stage);
        planned.bind(definition)?.apply(&graph);
        let (sender, mut sorters) = (if stage == 0 { writable[0] } else { number }, Vec::new());
        for (at, shuffle) in graph.shuffles.iter().enumerate() {
            let (members, carrier) = (graph.members(shuffle.group), graph.carrier(at));
            let carried =
                Vec::from_iter(members.iter().filter(|&&it| graph.carrier(it) == carrier));
            let is_alone = planned.has_lone_sender(&graph, at);
            if is_alone {
                shuffle.received.note_lone_sender();
            }
            let is_sorted = planned.sorts(&graph, at);
            let is_timed = is_sorted || is_alone;
            let clocks = carried.iter().map(|&&it| (it, graph.shuffles[it].sent.clone()));
            let is_sent = |it: usize| is_timed && graph.shuffles[it].received.grain().is_some();
            // A stamp counts only the watermarks that the event holds back while it waits to be sorted.
            let sweep = Sweep::of(&graph, &members).filter(|_| is_sorted);
            let strand = |it| Some(sweep.as_ref()?.strands[members.binary_search(&it).ok()?]);
            let stamped = clocks.clone().filter(|it| {
                graph.shares_stamps(&shuffle.received, &graph.shuffles[it.0].received)
                    && strand(at) == strand(it.0)
                    && (graph.bypasses_sorter(at) || !graph.bypasses_sorter(it.0))
            });
            shuffle.link.get_or_init(|| ShuffleMode {
                carrier,
                is_shared: carried.len() > 1,
                is_serial: shuffle.is_serial,
                sender: is_sorted.then_some(sender),
                watermarks: clocks.filter(|&(it, _)| is_sent(it)).collect(),
                stamps: Watermark::least(stamped.map(|it| it.1).collect()),
                modulus: match planned.routes_by_partition(&graph, shuffle.group) {
                    true => planned.layout.stages[shuffle.to].partitions(),
                    false => u32::MAX,
                },
            });
            if is_sorted && shuffle.group == at && shuffle.to == stage {
                sorters.push(Sorter::new(&graph, members));
            }
        }
        Ok(Self {
            graph,
            stage,
            writable: writable.into(),
            sender,
            wake: Some(Duration::ZERO),
            age: Age::default(),
            is_dozing: false,
            settled_ms: None,
            age_heard_ms: None,
            sorters,
        })
    }

    /// Makes it the lane that is being run. It is the task's lane with this `index`.
    pub fn enter(&self, index: usize, step: &mut OperatorContext) {
        step.may_have_due |= (step.lane, step.age) != (index, self.age);
        (step.lane, step.age) = (index, self.age);
        step.outbox.writable.clone_from(&self.writable);
        step.outbox.sender = self.sender;
    }

    /// Has its operators see this age from their next step on.
    pub fn raise_age(&mut self, to: Age) {
        let Age { logged, settled } = self.age;
        self.age = Age { logged: logged.max(to.logged), settled: settled.max(to.settled) };
        self.wake = Some(Duration::ZERO);
    }

    /// Lets operators see the watermarks of all its partitions.
    pub fn show_source_clocks(&self, step: &mut OperatorContext) {
        for (inlet, clock) in self.graph.inlets.iter().zip(&self.graph.source_clocks) {
            step.raise(clock, inlet.clock.get());
        }
    }

    /// Does one chore, if there is one and the turn allows. Says whether it did.
    pub fn do_chore(&self, step: &mut OperatorContext) -> bool {
        let mut operators = self.graph.operators.iter();
        !step.is_deferring() && operators.any(|(_, it)| it.borrow_mut().do_chore(step))
    }

    /// Ends its part in a turn. While events wait for their state, that is left until the state has come, which
    /// wakes every lane.
    pub fn end_turn(&self, step: &mut OperatorContext) {
        if !step.is_deferring() {
            self.graph.operators.iter().for_each(|(_, it)| it.borrow_mut().advance(step));
        }
    }

    /// Whether a commit might leave out events that its operators have taken.
    pub fn buffers_events(&self) -> bool {
        self.graph.operators.iter().any(|(_, it)| it.borrow().buffers_events())
    }

    /// Pushes on the events of a shuffled slice, or gives them to their sorter: those from number `skip`
    /// until `admit` says no or the turn is over. Gives how many that was.
    pub fn receive(
        &mut self,
        step: &mut OperatorContext,
        watermark_mergers: &mut BTreeMap<usize, WatermarkMerger>,
        (carrier, mut slice): (usize, &[u8]),
        skip: u64,
        mut admit: impl FnMut(u64) -> Option<Origin>,
    ) -> Result<u64, DecodeError> {
        let Self { graph, sorters, .. } = self;
        let link = graph.shuffles[carrier].link.get().expect("it was linked");
        let mut sorter = sorters.iter_mut().find(|it| it.sorts(carrier));
        let (mut watermarks, mut taken) = (Vec::new(), 0);
        for _ in 0..skip {
            if !link.take_rises(&mut slice)?.is_empty() {
                continue;
            }
            let (shuffle, _) = link.take_header(&mut slice, &mut watermarks)?;
            (graph.shuffles.get(shuffle).ok_or(DecodeError)?.receive)(None, &mut slice)?;
        }
        let is_warmed = sorter.is_none() && admit(1).is_some() && graph.key_warmer.warm([None; 2]);
        let mut ahead = Lookahead::new(graph, link, if is_warmed { slice } else { &[] });
        while let Some(origin) = admit(taken).filter(|_| !step.outbox.is_full()) {
            if link.is_serial {
                let is_done = match &mut sorter {
                    Some(sorter) => release(graph, sorter, step)?,
                    None => settle(graph, step),
                };
                if !is_done {
                    break;
                }
            }
            let rises = link.take_rises(&mut slice)?;
            for &(shuffle, to) in &rises {
                // A sorter takes events at once even while others are deferred, so it takes rises at once too.
                sorter.iter().filter_map(|it| it.announced(shuffle)).for_each(|it| it.raise(to));
                watermark_mergers.get_mut(&shuffle).ok_or(DecodeError)?.note(step, 0, to);
            }
            if !rises.is_empty() {
                taken += 1;
                continue;
            }
            let (shuffle, sender) = link.take_header(&mut slice, &mut watermarks)?;
            let receive = &graph.shuffles.get(shuffle).ok_or(DecodeError)?.receive;
            if let Some(sorter) = &mut sorter {
                let start = slice;
                step.origin = Some(origin);
                receive(None, &mut slice)?;
                let event = &start[..start.len() - slice.len()];
                sorter.add(
                    (carrier, sender),
                    &watermarks,
                    (shuffle, event),
                    origin,
                    graph.key_warmer.take_hash(),
                );
            } else {
                watermarks
                    .iter()
                    .for_each(|&(it, to)| step.raise(&graph.shuffles[it].received, to));
                if !settle(graph, step) {
                    break;
                }
                step.origin = Some(origin);
                ahead.warm_next();
                receive(Some(step), &mut slice)?;
            }
            taken += 1;
        }
        Ok(taken)
    }

    /// Pushes on the events that waited for the watermark, as far as it has come and the turn allows.
    pub fn release_sorted(&mut self, step: &mut OperatorContext) -> Result<(), DecodeError> {
        let Self { graph, sorters, .. } = self;
        for sorter in sorters {
            release(graph, sorter, step)?;
            step.origin = None;
            while sorter.tidy() && step.spend(1) {}
            sorter.evict_growth();
        }
        Ok(())
    }
}

/// Pushes on a sorter's events that are due, and does all that is due between and after them. Says no if the
/// turn was over first.
fn release(
    graph: &Graph,
    sorter: &mut Sorter,
    step: &mut OperatorContext,
) -> Result<bool, DecodeError> {
    loop {
        sorter.watermarks().for_each(|(it, to)| step.raise(&graph.shuffles[it].received, to));
        if !settle(graph, step) {
            return Ok(false);
        } else if !sorter.has_due() {
            return Ok(true);
        } else if !step.spend(DUE_FUEL) {
            return Ok(false);
        }
        let (shuffle, event, origin) = sorter.pop();
        step.origin = Some(origin);
        (graph.shuffles[shuffle].receive)(Some(step), &mut &event.0[..])?;
    }
}

/// Does all that event time has made due, or defers that. Says no if the turn was over first.
#[inline(always)]
pub(super) fn settle(graph: &Graph, step: &mut OperatorContext) -> bool {
    step.origin = None;
    !(step.may_have_due || step.is_deferring()) || settle_by_polling(graph, step)
}

fn settle_by_polling(graph: &Graph, step: &mut OperatorContext) -> bool {
    settle_while(graph, step, |step| step.spend(DUE_FUEL)).unwrap_or_else(|| defer_due(graph, step))
}

/// Defers what will be due. If that may be much, the turn is over instead, just as if the fuel had run out.
#[cold]
fn defer_due(graph: &Graph, step: &mut OperatorContext) -> bool {
    let is_much = graph.operators.iter().any(|(_, it)| it.borrow().may_have_much_due(step));
    if is_much {
        step.fuel = 0;
        step.wake_at(step.now);
    }
    step.defer(if is_much { Action::FireOverdue } else { Action::Settle });
    !is_much
}

/// Says whether it did all that is due, unless it had to stop because an event waits for its state.
#[inline]
fn settle_while(
    graph: &Graph,
    step: &mut OperatorContext,
    may_go_on: impl Fn(&mut OperatorContext) -> bool,
) -> Option<bool> {
    step.origin = None;
    let mut fired = 0;
    while !step.is_deferring() {
        let mut first: Option<(Due, _)> = None;
        let rank = |due: Due| (!due.is_overdue, due.time);
        for (_, operator) in &graph.operators {
            if let Some(due) = operator.borrow_mut().poll(step)
                && first.is_none_or(|(other, _)| rank(due) < rank(other) || due == Due::UNFINISHED)
            {
                first = Some((due, operator));
            }
        }
        let Some((due, operator)) = first else {
            // Those announce each rise of their clocks, whether or not an operator watches it.
            step.may_have_due = !step.serial_announcers.is_empty();
            let OperatorContext { serial_announcers, lane, outbox, .. } = step;
            serial_announcers.iter_mut().for_each(|it| it.note_settled(*lane, outbox));
            return Some(true);
        };
        let is_free = || fired < FREE_OVERDUE && !step.outbox.is_full();
        if !(due.is_overdue && is_free() || may_go_on(step)) {
            return Some(false);
        }
        fired += 1;
        ProgressCounter::beat();
        operator.borrow_mut().fire(step);
    }
    None
}

/// Has the next commit keep the watermarks that came with shuffled events.
pub(super) fn keep_received_clocks(lanes: &Lanes, received: &mut Table<usize, Time>) {
    for lane in lanes.iter() {
        for (number, it) in lane.graph.shuffles.iter().enumerate() {
            let is_timed = it.link.get().is_some_and(|link| !link.watermarks.is_empty());
            if it.to == lane.stage
                && is_timed
                && it.received.get() > received.get(&number).map_or(Time::MIN, |it| *it)
            {
                received.insert(&number, it.received.get());
            }
        }
    }
}

impl Task {
    /// Does what was deferred, in order, as far as the state for it has come.
    pub(super) fn run_deferred(&mut self) {
        self.step.has_repeating_timers = false;
        // To try an event again may take as long as to handle it, so that waits for all that was asked for.
        if !self.step.is_deferring() || self.is_fetching() {
            return;
        }
        let step = &mut self.step;
        let mut rest = std::mem::take(&mut step.deferred);
        let latest_age = step.age;
        while !step.is_deferring()
            && let Some(BlockedEvent { lane: index, time, origin, row_stamp, age, action }) =
                rest.pop_front()
        {
            let lane = &mut self.lanes[index];
            lane.enter(index, step);
            (lane.wake, step.time, step.origin) = (Some(Duration::ZERO), time, origin);
            (step.age, step.may_have_due) = (age, true);
            match action {
                Action::Call(call) => step.with_row_stamp(row_stamp, call),
                // The end of the turn sees to it, within its limits.
                Action::Settle if rest.is_empty() => {}
                // There can be no commit before the rest, so a full marker is no reason to stop.
                // `defer_due` has seen to it that there is not much, but it could not know of the timers that
                // deferred events set, and those may repeat. A task that has all its state defers nothing.
                Action::Settle | Action::FireOverdue => {
                    let is_whole = matches!(action, Action::Settle);
                    let may_go_on = |step: &mut OperatorContext| {
                        if is_whole && step.has_repeating_timers && step.outbox.is_overfull() {
                            resume_unwind(Box::new(Unavailable::TooMuchDeferred));
                        }
                        is_whole
                    };
                    if settle_while(&lane.graph, step, may_go_on).is_none() {
                        step.defer(action);
                    }
                }
            }
        }
        (step.origin, step.age) = (None, latest_age);
        step.deferred.drain(..).rev().for_each(|it| rest.push_front(it));
        step.deferred = rest;
    }
}
