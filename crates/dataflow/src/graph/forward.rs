//! The places in a job where events are forwarded to their keys' own partitions, and state is moved there.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_metadata::{KeyPlacement, Partitioner, Plan, Release};
use tagline_state::Time;
use tagline_state::encoding::{DecodeError, take};
use tagline_state::schema::codec::Codec;
use tagline_state::schema::stored_type::StoredType;

use super::cluster_format::ClusterFormat;
use super::key_sampler::KeySampler;
use super::shuffle::Receiver;
use super::{Graph, OperatorContext};
use crate::api::Placement;
use crate::error::PlanError;
use crate::watermark::Watermark;

/// One place in a job where events are checked.
pub struct Forward {
    pub partitioner: Partitioner,
    /// One of the inlets that its events come from. They all have as many partitions.
    pub inlet: usize,
    /// The watermark of the events that one lane checks.
    pub sent: Watermark,
    /// The least of those in any lane, as far as the events that they cover have arrived here.
    pub arrived: Watermark,
    pub receive: Receiver,
    pub event: StoredType,
    pub(crate) codec: Codec,
    pub sampler: Rc<RefCell<KeySampler>>,
    /// Set by the task, since it depends on the plan.
    pub route: Rc<OnceCell<Route>>,
}

/// What one lane needs to know to forward events.
pub struct Route {
    /// How many partitions the checked streams have. The job may have more.
    pub partitions: u32,
    /// The clock that gives each event its [stamp](OperatorContext::stamp), if anything reads that.
    pub stamps: Option<Watermark>,
    /// Set if events take their positions along, once the cluster has the format for that.
    pub positions: Option<ClusterFormat>,
}

/// What precedes each forwarded item.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ItemHeader {
    pub partition: u32,
    pub kind: ItemKind,
    /// Its [birth](OperatorContext::birth).
    pub logged: Time,
}

/// From format 22 on, this is added to the number of an event whose [position](OperatorContext::position) follows its header.
pub(crate) const POSITION_FOLLOWS: usize = 1 << 13;

impl ItemHeader {
    /// Takes one from the front of a slice. Also gives its event's position, or zero if it has none.
    #[inline]
    pub(crate) fn take(input: &mut &[u8]) -> Result<(Self, Time), DecodeError> {
        let header: Self = take(input)?;
        match header.kind {
            ItemKind::Event(number @ POSITION_FOLLOWS..) => {
                let kind = ItemKind::Event(number - POSITION_FOLLOWS);
                Ok((Self { kind, ..header }, take(input)?))
            }
            _ => Ok((header, 0)),
        }
    }
}

/// What a forwarded item is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ItemKind {
    /// An event, from the [`Forward`] with this number.
    Event(usize),
    /// An entry of state, from the [`Movable`](crate::api::Movable) process with this number.
    Entry(usize),
}

/// One of the two passes over a process's keys. Each says where a key's state was before the move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pass {
    Send(Placement),
    Reconcile(Placement),
}

/// Goes on with a pass as far as the turn allows, and says whether it has come to the end.
type Advance = Box<dyn FnMut(&mut OperatorContext, Pass) -> bool>;

/// A movable process, as its task sees it.
pub struct Mover {
    pub advance: Advance,
    pub receive: Receiver,
    pub entry: StoredType,
    pub(crate) codec: Codec,
}

/// What a job's shape says of its partitioner.
fn fact(partitioner: Partitioner) -> String {
    format!("by {partitioner}")
}

/// The partitioner by which a release checks its keys, if it does.
pub(crate) fn partitioner_of(release: &Release) -> Option<Partitioner> {
    let recorded = release.shape.get(Release::FORWARDING)?;
    Partitioner::ALL.into_iter().find(|&it| fact(it) == *recorded)
}

impl Graph {
    /// A check that the events with this clock have passed, if they have passed any.
    pub(crate) fn forward_before(&self, clock: &Watermark) -> Option<&Forward> {
        self.forwards.iter().find(|it| clock.follows(&it.arrived))
    }

    /// Tells every check how many partitions its stream has.
    pub fn set_routes(&self, partitions_of: impl Fn(&str) -> u32) {
        for forward in &self.forwards {
            let shared =
                self.forwards.iter().filter(|it| self.shares_stamps(&forward.arrived, &it.arrived));
            let stamps = Watermark::least(shared.map(|it| it.sent.clone()).collect());
            forward.route.get_or_init(|| Route {
                partitions: partitions_of(&self.inlets[forward.inlet].stream),
                stamps: forward.arrived.needs_stamps().then_some(stamps),
                positions: (!self.positioned_shuffles.is_empty())
                    .then(|| self.cluster_format.clone()),
            });
        }
    }

    /// Whether the keys that it checks have other own partitions under one plan than under another.
    pub(crate) fn places_keys_anew(&self, old: &Plan, new: &Plan) -> bool {
        let route = |plan: &Plan, forward: &Forward| {
            let used = plan.streams.iter().find(|it| it.name == self.inlets[forward.inlet].stream);
            (used.map(|it| it.homes.len()), plan.release.shape.get(Release::FORWARDING).cloned())
        };
        self.forwards.iter().any(|forward| route(old, forward) != route(new, forward))
    }

    /// What the checks of one inlet's events have lately found.
    pub fn key_placement(&self, inlet: usize, now: Duration) -> KeyPlacement {
        let checks = self.forwards.iter().filter(|it| it.inlet == inlet);
        checks.map(|it| it.sampler.borrow_mut().estimate(now)).sum()
    }

    /// The types that are forwarded, each under its subject.
    pub(crate) fn forwarded_types(&self) -> impl Iterator<Item = (String, StoredType)> {
        let (events, entries) = (self.forwards.iter().enumerate(), self.movers.iter().enumerate());
        let events = events.map(|(number, it)| (format!("forwarding {number} event"), it.event));
        events.chain(entries.map(|(number, it)| (format!("forwarding {number} entry"), it.entry)))
    }

    /// The codecs of those types, each under the same subject.
    pub fn forwarding_codecs(&self) -> impl Iterator<Item = (String, &Codec)> {
        let codecs =
            self.forwards.iter().map(|it| &it.codec).chain(self.movers.iter().map(|it| &it.codec));
        self.forwarded_types().map(|(subject, _)| subject).zip(codecs)
    }

    /// What the [shape](Graph::shape) says of forwarding.
    pub(crate) fn forwarding_facts(&self) -> impl Iterator<Item = (String, String)> {
        let partitioner = self.forwards.first().map(|it| fact(it.partitioner));
        let is_stuck = self.keyed_by_forwarding > self.movers.len();
        let stuck = is_stuck.then(|| (Release::IMMOVABLE_STATE.into(), "not movable".into()));
        partitioner.map(|fact| (Release::FORWARDING.into(), fact)).into_iter().chain(stuck)
    }

    /// Two partitioners would give one key two own partitions.
    pub(crate) fn check_partitioners(&self) -> Result<(), PlanError> {
        match self.forwards.array_windows().find(|[a, b]| a.partitioner != b.partitioner) {
            Some([a, b]) => Err(PlanError::Unfit(format!(
                "the job names the partitioners {} and {}; name the one that places most of its events",
                a.partitioner, b.partitioner
            ))),
            None => Ok(()),
        }
    }
}
