//! A job's shuffles, their groups and their carriers. The module `shuffle` explains those, and sends the events.

use std::cell::OnceCell;
use std::rc::Rc;

use tagline_state::Time;
use tagline_state::encoding::{DecodeError, put, take};
use tagline_state::schema::codec::Codec;
use tagline_state::schema::stored_type::StoredType;

use super::batch::RunAhead;
use super::{Graph, InputGroup, OperatorContext};
use crate::watermark::Watermark;

/// Takes a time and an event from the front of a shuffled slice, and pushes the event on if it is
/// given a step.
pub(crate) type Receiver =
    Box<dyn Fn(Option<&mut OperatorContext>, &mut &[u8]) -> Result<(), DecodeError>>;

/// Takes the same from the front of a slice, and has the event scouted.
pub(crate) type Scouter = Box<dyn Fn(&mut RunAhead<'_>, &mut &[u8]) -> Result<(), DecodeError>>;

/// Takes the same from the front of a slice, and gives the hash by which it was sent.
pub(crate) type Router = Box<dyn Fn(&OperatorContext, &mut &[u8]) -> Result<u32, DecodeError>>;

/// A way from every task of one stage to every task of a later one.
pub struct Shuffle {
    pub from: usize,
    pub to: usize,
    pub feed: InputGroup,
    /// Whether it sends each event to the task of its key.
    pub(crate) is_keyed: bool,
    /// Whether one task sends it, with every rise of its watermark in line. See `shuffle/inline_watermarks.rs`.
    pub is_serial: bool,
    /// The first shuffle of its group.
    pub group: usize,
    /// The group that feeds it, if that gives it a carrier of its own. See [`Graph::separate_carriers`].
    pub apart_after: Option<usize>,
    /// One of the shuffles that brought its events to the stage that sends them.
    pub previous: Option<usize>,
    /// The watermark of what one lane sends.
    pub sent: Watermark,
    /// The least watermark of all senders, as of the events that have been pushed on.
    pub received: Watermark,
    pub receive: Receiver,
    pub(crate) scout: Scouter,
    pub hash_next: Router,
    pub event: StoredType,
    pub codec: Codec,
    /// Set by the task, since it depends on how many senders there are.
    pub link: Rc<OnceCell<ShuffleMode>>,
}

/// How a shuffle's events travel. But for `stamps`, it is the same for all that have one carrier.
pub struct ShuffleMode {
    pub carrier: usize,
    /// Whether the carrier has other shuffles too, so that each event must name its own.
    pub is_shared: bool,
    /// Whether rises of watermarks come between its events.
    pub is_serial: bool,
    /// This lane's number among the senders, if receivers sort the events of several.
    pub sender: Option<u32>,
    /// The shuffles whose watermarks go with each event, and the sender's clocks for them.
    pub watermarks: Vec<(usize, Watermark)>,
    /// The least of the sender's clocks that count for this shuffle's [stamps](OperatorContext::stamp).
    pub stamps: Watermark,
    /// Hashes are taken modulo this. See [`Graph::needs_whole_partitions`].
    pub modulus: u32,
}

/// Some shuffles, each with its new watermark.
type WatermarkUpdates = Vec<(usize, Time)>;

impl ShuffleMode {
    /// Takes the next item if it is a rise of watermarks. If this gives none, an event's header is next.
    #[inline]
    pub fn take_rises(&self, input: &mut &[u8]) -> Result<WatermarkUpdates, DecodeError> {
        if self.is_serial { take(input) } else { Ok(WatermarkUpdates::new()) }
    }

    pub(crate) fn put_header(&self, shuffle: usize, out: &mut Vec<u8>) {
        if self.is_serial {
            put(out, &WatermarkUpdates::new());
        }
        if self.is_shared {
            put(out, &shuffle);
        }
        self.sender.iter().for_each(|sender| put(out, sender));
        self.watermarks.iter().for_each(|(_, clock)| put(out, &clock.get()));
    }

    /// Gives the next event's shuffle and sender, and replaces `watermarks` with those that it has.
    pub fn take_header(
        &self,
        input: &mut &[u8],
        watermarks: &mut Vec<(usize, Time)>,
    ) -> Result<(usize, u32), DecodeError> {
        let shuffle = if self.is_shared { take(input)? } else { self.carrier };
        let sender = if self.sender.is_some() { take(input)? } else { 0 };
        watermarks.clear();
        for &(number, _) in &self.watermarks {
            watermarks.push((number, take(input)?));
        }
        Ok((shuffle, sender))
    }
}

impl Graph {
    /// The shuffles of a group, in order.
    pub fn members(&self, group: usize) -> Vec<usize> {
        (0..self.shuffles.len()).filter(|&it| self.shuffles[it].group == group).collect()
    }

    /// The shuffle in whose tags this one's events travel.
    pub fn carrier(&self, shuffle: usize) -> usize {
        let way = |it: &Shuffle| (it.group, it.from, it.feed, it.apart_after);
        let own = way(&self.shuffles[shuffle]);
        self.shuffles.iter().position(|it| way(it) == own).expect("it is among them")
    }

    /// Whether relayed events of a group are written to one stream with keyed ones. Each partition's must
    /// then go to one task, even if several tasks share the partition.
    pub fn needs_whole_partitions(&self, group: usize) -> bool {
        self.is_partly_keyed(group) && self.written_behind(group).next().is_some()
    }

    /// Whether a group has both relayed and keyed events.
    pub(crate) fn is_partly_keyed(&self, group: usize) -> bool {
        let members =
            || self.shuffles.iter().filter(|it| it.group == group && it.feed != InputGroup::Bulk);
        members().any(|it| it.is_keyed) && members().any(|it| !it.is_keyed)
    }

    /// The streams that the receivers of a group write its events to.
    pub(crate) fn written_behind(&self, group: usize) -> impl Iterator<Item = &str> {
        let is_member = move |shuffle: usize| self.shuffles[shuffle].group == group;
        self.outputs
            .iter()
            .filter(move |it| it.shuffle.is_some_and(is_member))
            .map(|it| &*it.stream)
    }

    /// A shuffle of the same group whose events have an order to keep, as partial aggregates have not.
    pub(crate) fn ordered_peer(&self, shuffle: usize) -> Option<usize> {
        let mut members = self.members(self.shuffles[shuffle].group).into_iter();
        members.find(|&it| self.shuffles[it].feed != InputGroup::Bulk)
    }

    /// Notes that the events of two shuffles meet, if they end in the same stage.
    pub(crate) fn unite(&mut self, one: Option<usize>, other: Option<usize>) {
        let Some((one, other)) = one.zip(other) else { return };
        let [one, other] = [one, other].map(|it| self.shuffles[it].group);
        if one == other || self.shuffles[one].to != self.shuffles[other].to {
            return;
        }
        let members = [self.members(one), self.members(other)].concat();
        for &member in &members {
            self.shuffles[member].group = one.min(other);
            for &peer in &members {
                let Shuffle { from, feed, previous, .. } = self.shuffles[peer];
                let it = &mut self.shuffles[member];
                // Two feeds have no order between them, so one side cannot run ahead alone.
                if (it.from, it.feed, feed) == (from, InputGroup::Ahead, InputGroup::Ordered) {
                    it.feed = InputGroup::Ordered;
                }
                let own_previous = it.previous;
                self.unite(own_previous, previous);
            }
        }
    }

    /// Gives the shuffles of a sorted group separate carriers where separate groups feed them, as a window's
    /// panes can. The sender takes those groups in no fixed order, so an event of one must not be ranked by
    /// the watermark of another. There is no order between their events to keep.
    pub(crate) fn separate_carriers(&mut self) {
        let feeder = |it: &Shuffle| {
            let mut earlier = self.shuffles.iter().filter(|earlier| earlier.to == it.from);
            earlier.find(|earlier| it.sent.follows(&earlier.received)).map(|it| it.group)
        };
        let feeders = Vec::from_iter(self.shuffles.iter().map(feeder));
        for (number, &feeder) in feeders.iter().enumerate() {
            let members = self.members(self.shuffles[number].group);
            if members.iter().any(|&it| self.shuffles[it].received.needs_order())
                && members.iter().any(|&it| feeders[it] != feeder)
            {
                self.shuffles[number].apart_after = feeder;
            }
        }
    }

    /// Decides which groups are sorted, and has all of their shuffles send watermarks.
    pub(crate) fn complete_groups(&self) {
        for shuffle in &self.shuffles {
            let members = self.members(shuffle.group);
            match members.iter().any(|&it| self.shuffles[it].received.is_prompt()) {
                true => shuffle.received.deny_order(),
                false => shuffle.received.grant_order(),
            }
        }
        for shuffle in self.shuffles.iter().filter(|it| it.received.needs_order()) {
            self.members(shuffle.group).iter().for_each(|&it| self.shuffles[it].received.observe());
        }
        for shuffle in self.shuffles.iter().filter(|it| it.received.wants_order()) {
            shuffle.sent.lead_to_sorter();
        }
    }
}
