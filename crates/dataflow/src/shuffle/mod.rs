//! Moving events to the task of a later stage, through the log.
//!
//! Shuffles whose events meet again, in a `connect`, a `merge` or one output stream, form a *group*.
//! Those of a group that come from one stage share the tags of the first of them, their *carrier*, so
//! a sender's events keep their order whichever shuffle each takes.
//!
//! That keeps an input partition's order as long as its events have one sender in each stage. So no shuffle
//! skips a stage: events are *relayed* through it. And a stage that gets events by key and shuffles them
//! again has only one task.
//!
//! ```text
//! slice = (header, time, [2, form], input record, [stamp], event)*
//! serial slice = (rises | no rises, header, time, [2, form], input record, [stamp], event)*
//! header = [shuffle], [sender], watermark*          see `ShuffleMode`
//! ```

pub(crate) mod forward;
mod inline_watermarks;
mod key_sampler;

use std::cell::OnceCell;
use std::rc::Rc;

use tagline_state::encoding::{DecodeError, partition_hash, put, spell, take};
use tagline_state::schema::codec::{Codec, Form};
use tagline_state::schema::stored_type::StoredType;
use tagline_state::{Data, Key, Time};

use crate::api::Stream;
use crate::graph::{Graph, InputGroup, OperatorContext};
use crate::watermark::Watermark;

/// Comes before an event's form, unless that is the first. An input record starts with 0 or 1.
const FORM_FOLLOWS: u8 = 2;

/// Takes a time and an event from the front of a shuffled slice, and pushes the event on if it is
/// given a step.
pub(crate) type Receiver =
    Box<dyn Fn(Option<&mut OperatorContext>, &mut &[u8]) -> Result<(), DecodeError>>;

/// A way from every task of one stage to every task of a later one.
pub struct Shuffle {
    pub from: usize,
    pub to: usize,
    pub feed: InputGroup,
    /// Whether it sends each event to the task of its key.
    is_keyed: bool,
    /// Whether one task sends it, with every rise of its watermark in line. See [`inline_watermarks`].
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

    fn put_header(&self, shuffle: usize, out: &mut Vec<u8>) {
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
        let members =
            || self.shuffles.iter().filter(|it| it.group == group && it.feed != InputGroup::Bulk);
        let mut written = self.outputs.iter().filter_map(|output| output.shuffle);
        members().any(|it| it.is_keyed)
            && members().any(|it| !it.is_keyed)
            && written.any(|it| self.shuffles[it].group == group)
    }

    /// A shuffle of the same group whose events have an order to keep, as partial aggregates have not.
    fn ordered_peer(&self, shuffle: usize) -> Option<usize> {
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

impl<T: Data> Stream<T> {
    /// The same events in stage `to`, each in the task that has its partition.
    pub(crate) fn relayed_to(
        mut self,
        to: usize,
        feed: InputGroup,
        partition_of: fn(&OperatorContext, &T) -> u32,
    ) -> Self {
        while self.stage < to {
            self = self.shuffle(feed, false, partition_of);
        }
        self
    }

    /// The same events in the next stage, each in the task that has its hash.
    pub(crate) fn shuffle(
        self,
        feed: InputGroup,
        is_keyed: bool,
        hash_of: impl FnMut(&OperatorContext, &T) -> u32 + 'static,
    ) -> Self {
        self.shuffle_with(Codec::default(), feed, is_keyed, hash_of)
    }

    /// The same with a codec that the caller uses too.
    pub(crate) fn shuffle_with(
        self,
        codec: Codec,
        feed: InputGroup,
        is_keyed: bool,
        mut hash_of: impl FnMut(&OperatorContext, &T) -> u32 + 'static,
    ) -> Self {
        let received = Watermark::behind(vec![self.clock.clone()]);
        let number = self.graph.borrow().shuffles.len();
        let to = self.stage + 1;
        if self.is_spread {
            self.graph.borrow_mut().narrow_stages.insert(self.stage);
        }
        let previous = self.shuffle.and_then(|it| self.graph.borrow().ordered_peer(it));
        let next = Stream {
            is_spread: is_keyed && !self.origins.is_empty(),
            clock: received.clone(),
            stage: to,
            inlets: Vec::new(),
            shuffle: Some(number),
            ..self.sibling()
        };
        let (outlet, clock, decoder) = (next.outlet.clone(), received.clone(), codec.clone());
        let receive = Box::new(move |step: Option<&mut OperatorContext>, input: &mut &[u8]| {
            let time = take(input)?;
            let form = match input.first() {
                Some(&FORM_FOLLOWS) => take::<(u8, _)>(input)?.1,
                _ => Form::FIRST,
            };
            let record = take(input)?;
            let stamp = if clock.needs_stamps() { Some(take(input)?) } else { None };
            let event = decoder.take(form, input)?;
            if let Some(step) = step {
                step.origin.iter_mut().for_each(|it| (it.record, it.stamp) = (record, stamp));
                outlet.push_at(step, time, event);
            }
            Ok(())
        });
        let link = Rc::<OnceCell<ShuffleMode>>::default();
        self.graph.borrow_mut().shuffles.push(Shuffle {
            from: self.stage,
            to,
            feed,
            is_keyed,
            is_serial: false,
            group: number,
            apart_after: None,
            previous: previous.filter(|_| feed != InputGroup::Bulk),
            sent: self.clock,
            received: received.clone(),
            receive,
            event: StoredType::of::<T>(),
            codec: codec.clone(),
            link: link.clone(),
        });
        self.outlet.attach_in_order(move |step, event| {
            let (hash, time) = (hash_of(step, &event), step.time);
            let record = step.origin.and_then(|origin| origin.record);
            let link = link.get().expect("a task links its shuffles");
            let stamp = received.needs_stamps().then(|| step.stamp(&link.stamps));
            step.outbox.send(link.carrier, to, hash % link.modulus, |out| {
                link.put_header(number, out);
                match codec.form() {
                    Form::FIRST => put(out, &(time, record)),
                    form => put(out, &(time, FORM_FOLLOWS, form, record)),
                }
                stamp.iter().for_each(|stamp| put(out, stamp));
                let start = out.len();
                codec.put(out, &event);
                out.len() - start
            });
        });
        next
    }

    /// The same events in stage `to`, each in the task that has its key.
    pub(crate) fn shuffle_by<K: Key>(
        self,
        to: usize,
        feed: InputGroup,
        key_of: impl Fn(&T) -> K + 'static,
    ) -> Self {
        let mut text = Vec::new();
        let relayed = self.relayed_to(to - 1, feed, |step, _| step.outbox.lane());
        relayed.shuffle(feed, true, move |_, event| {
            spell(&mut text, &key_of(event));
            partition_hash(&text)
        })
    }
}
