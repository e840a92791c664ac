//! Pushing slices to subscribers.
//!
//! A subscriber that is up to date gets slices straight from the entry being applied. One that is
//! behind, or out of credit, is only a cursor: it holds no memory and delays nobody, and is served
//! [from the store](catching_up) when it has credit again. A tag that gets no slices costs nothing.

mod catching_up;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use foldhash::HashMap;
use tagline_log::packed_slices::{PackedEnd, PackedSlices};
use tagline_log::protocol::{Delivery, EndReason, MAX_WINDOW_BYTES, Response, Subscription};
use tagline_log::shard::{ShardState, Stored};
use tagline_log::{Moved, NodeId, ShardId, Slice, Spaces, Stamp, Tag};
use tagline_store::StoreReadId;

use self::catching_up::Sharers;
use super::tag_subscribers::TagSubscribers;
use crate::context::Context;
use crate::interface::ClientRequest;

/// How much all subscribers together take of applied entries, between two flushes. Each has a copy
/// of its own, so those who come after that fall behind, and are served from the store in turn.
const MAX_GATHERED_BYTES: i64 = 64 << 20;

pub(crate) struct Subscriptions {
    shard: ShardId,
    /// Clients choose the keys of these two, so their hashes are random. Nothing may depend on their order.
    subscribers: HashMap<ClientRequest, Subscriber>,
    listeners: HashMap<Tag, TagSubscribers>,
    /// Subscribers that have something to be sent.
    due: Vec<ClientRequest>,
    /// Subscribers that wait to be told of a frontier.
    nudged: BTreeSet<(Stamp, ClientRequest)>,
    /// Subscribers that are behind and have credit, in turn.
    hungry: VecDeque<ClientRequest>,
    reads: usize,
    /// Those of the reads that are for several subscribers.
    shared_reads: BTreeMap<StoreReadId, Sharers>,
    gathered_bytes: i64,
}

struct Subscriber {
    tags: Vec<(Tag, Stamp)>,
    through: Stamp,
    leader_only: bool,
    /// Slices that have been sent or gathered are already taken off.
    credit_bytes: i64,
    /// Everything at or below this has been sent, or is in `news`.
    cursor: Stamp,
    progress: ReadProgress,
    /// Slices from applied entries, not sent yet.
    live: PackedSlices,
    /// The credit that they took.
    live_bytes: i64,
    share: Share,
    /// Set when credit ran out: `live` is complete up to here, and takes no more.
    live_through: Option<Stamp>,
    /// All else that is to be sent. It is rare, so it is kept out of the way.
    news: Option<Box<Delivery>>,
    nudge: Stamp,
    is_due: bool,
    is_hungry: bool,
    /// Whether its last read was shared, and took it no further.
    wants_own_read: bool,
}

/// What a subscriber has taken of the latest batch.
#[derive(Default)]
struct Share {
    batch_start: Stamp,
    /// Where `live` ended before.
    end: PackedEnd,
    bytes: i64,
    /// Its stamp, if it is all of one record.
    record: Option<Stamp>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadProgress {
    Live,
    Behind,
    /// The store is reading up to this stamp, and `live` gathers what follows. If the read gets
    /// that far, the two join up. Otherwise a busy tag could never be caught up with.
    Reading(StoreReadId, Stamp),
}

impl Subscriptions {
    pub fn new(shard: ShardId) -> Self {
        let (subscribers, listeners, due, nudged, hungry, shared_reads) = Default::default();
        Self {
            shard,
            subscribers,
            listeners,
            due,
            nudged,
            hungry,
            reads: 0,
            shared_reads,
            gathered_bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.subscribers.is_empty() && self.due.is_empty() && self.hungry.is_empty()
    }

    pub fn subscribe(&mut self, asker: ClientRequest, wish: Subscription, state: &ShardState) {
        let mut news = Delivery::default();
        let mut tags = Vec::with_capacity(wish.tags.len());
        for (tag, after) in wish.tags {
            let after = after.unwrap_or_else(|| {
                news.starts.push((tag, state.tags.trimmed(tag)));
                state.tags.trimmed(tag)
            });
            news.guests.extend(state.tags.guests(tag));
            news.moves.extend(state.tags.moved(tag));
            let gaps = state.tags.gaps(tag, self.shard);
            news.gaps.extend((!gaps.is_empty()).then_some((tag, gaps)));
            self.listeners.entry(tag).or_default().add(asker, after);
            tags.push((tag, after));
        }
        news.guests.sort_unstable();
        news.guests.dedup();
        let subscriber = Subscriber {
            cursor: tags.iter().map(|&(_, after)| after).min().unwrap_or_default(),
            tags,
            through: wish.through,
            leader_only: wish.leader_only,
            credit_bytes: 0,
            progress: ReadProgress::Behind,
            live: PackedSlices::default(),
            live_bytes: 0,
            share: Share::default(),
            live_through: None,
            news: Some(Box::new(news)),
            nudge: Stamp::ZERO,
            is_due: false,
            is_hungry: false,
            wants_own_read: false,
        };
        self.subscribers.insert(asker, subscriber);
        self.credit(asker, wish.window_bytes);
    }

    pub fn unsubscribe(&mut self, asker: ClientRequest) {
        let Some(subscriber) = self.subscribers.remove(&asker) else { return };
        self.nudged.remove(&(subscriber.nudge, asker));
        for (tag, _) in subscriber.tags {
            let listeners = self.listeners.get_mut(&tag).expect("a subscriber listens to its tags");
            listeners.remove(asker);
            if listeners.is_empty() {
                self.listeners.remove(&tag);
            }
        }
    }

    /// Ends the subscriptions that `is_affected` picks by whether they are for the leader only.
    pub fn end_all(
        &mut self,
        leader: Option<NodeId>,
        is_affected: fn(bool) -> bool,
        cx: &mut Context,
    ) {
        let affected = self.subscribers.iter().filter(|(_, it)| is_affected(it.leader_only));
        for asker in affected.map(|(&asker, _)| asker).collect::<BTreeSet<_>>() {
            self.end(asker, EndReason::Moved(leader), cx);
        }
    }

    /// Ends the subscriptions to retired tags. They would not be told of a guest that came late.
    pub fn retire(&mut self, spaces: &Spaces, cx: &mut Context) {
        let retired = self.listeners.iter().filter(|&(&tag, _)| spaces.has(tag));
        let askers = retired.flat_map(|(&tag, askers)| askers.iter().map(move |it| (it.0, tag)));
        for (asker, tag) in BTreeMap::from_iter(askers) {
            self.end(asker, EndReason::Trimmed(tag), cx);
        }
    }

    fn end(&mut self, asker: ClientRequest, end: EndReason, cx: &mut Context) {
        self.unsubscribe(asker);
        cx.end_subscription(asker, end);
    }

    pub fn credit(&mut self, asker: ClientRequest, bytes: u32) {
        let Some(subscriber) = self.subscribers.get_mut(&asker) else { return };
        let credit_bytes = subscriber.credit_bytes + i64::from(bytes);
        subscriber.credit_bytes = credit_bytes.min(MAX_WINDOW_BYTES as i64);
        subscriber.fall_due(asker, &mut self.due);
    }

    pub fn nudge(&mut self, asker: ClientRequest, stamp: Stamp) {
        let Some(subscriber) = self.subscribers.get_mut(&asker) else { return };
        self.nudged.remove(&(subscriber.nudge, asker));
        subscriber.nudge = stamp;
        self.nudged.insert((stamp, asker));
    }

    /// Offers one tag's slices out of a batch of records that is being applied, and that begins at
    /// `batch_start`. A subscriber takes all of its slices of a batch, or none.
    pub fn push(&mut self, batch_start: Stamp, slices: &[Stored], entry: &Bytes) {
        let Some(audience) = self.listeners.get(&slices[0].tag) else { return };
        for (asker, after) in audience.iter() {
            let it = self.subscribers.get_mut(&asker).expect("listeners are subscribers");
            let wanted = between(slices, after, it.through);
            if !wanted.is_empty()
                && it.progress != ReadProgress::Behind
                && it.live_through.is_none()
            {
                let (before, has_room) = (it.live_bytes, self.gathered_bytes < MAX_GATHERED_BYTES);
                it.offer(batch_start, wanted, entry, has_room);
                self.gathered_bytes += (it.live_bytes - before).max(0);
                it.fall_due(asker, &mut self.due);
            }
        }
    }

    /// Tells a tag's subscribers of a new guest, however far behind they are.
    pub fn introduce(&mut self, tag: Tag, guest: ShardId) {
        self.tell(tag, |news| {
            if !news.guests.contains(&guest) {
                news.guests.push(guest);
            }
        });
    }

    /// Tells a tag's subscribers where it has gone, however far behind they are.
    pub fn forward(&mut self, moved: Moved) {
        self.tell(moved.tag, |news| news.moves.push(moved));
    }

    /// Tells every subscriber of its tags' gaps, however far behind it is.
    pub fn tell_gaps(&mut self, state: &ShardState) {
        for tag in BTreeSet::from_iter(self.listeners.keys().copied()) {
            let gaps = state.tags.gaps(tag, self.shard);
            if !gaps.is_empty() {
                self.tell(tag, |news| news.gaps.push((tag, gaps.clone())));
            }
        }
    }

    fn tell(&mut self, tag: Tag, add: impl Fn(&mut Delivery)) {
        for (asker, _) in self.listeners.get(&tag).into_iter().flat_map(TagSubscribers::iter) {
            let subscriber = self.subscribers.get_mut(&asker).expect("listeners are subscribers");
            add(subscriber.news.get_or_insert_default());
            subscriber.fall_due(asker, &mut self.due);
        }
    }

    /// Sends what is due, and starts reads for those who are behind.
    pub fn flush(&mut self, frontier: Stamp, state: &ShardState, cx: &mut Context) {
        self.gathered_bytes = 0;
        while let Some(&(stamp, asker)) = self.nudged.first()
            && stamp <= frontier
        {
            self.nudged.pop_first();
            let subscriber = self.subscribers.get_mut(&asker).expect("the nudged are subscribers");
            subscriber.news.get_or_insert_default();
            subscriber.fall_due(asker, &mut self.due);
        }
        for asker in self.due.drain(..) {
            let Some(it) = self.subscribers.get_mut(&asker) else { continue };
            it.is_due = false;
            let is_congested = cx.is_congested(asker.connection);
            if let Some(delivery) = it.delivery(frontier, state, is_congested) {
                cx.respond(asker.connection, Response::Deliver(asker.id, delivery));
            }
            if it.progress == ReadProgress::Behind
                && it.credit_bytes > 0
                && !is_congested
                && !it.is_hungry
            {
                it.is_hungry = true;
                self.hungry.push_back(asker);
            }
        }
        self.start_reads(state, cx);
    }
}

impl Subscriber {
    #[inline]
    /// Only a single record may overdraw the credit. If more would, or the feed has no room, all
    /// that was taken of their batch is given back, and is read from the store later.
    fn offer(&mut self, batch_start: Stamp, slices: &[Stored], entry: &Bytes, has_room: bool) {
        let (first, last) = (slices[0].mark.stamp, slices[slices.len() - 1].mark.stamp);
        if self.share.batch_start != batch_start {
            let (end, record) = (self.live.end(), Some(first));
            self.share = Share { batch_start, end, bytes: 0, record };
        }
        let Share { end, bytes: taken, record, .. } = &mut self.share;
        record.take_if(|stamp| (*stamp, *stamp) != (first, last));
        let bytes = slices.iter().map(|slice| Slice::weight_of(slice.data) as i64).sum::<i64>();
        let may_overdraw = record.is_some() && self.credit_bytes + *taken > 0;
        if has_room && (bytes <= self.credit_bytes || may_overdraw) {
            *taken += bytes;
            self.credit_bytes -= bytes;
            self.live_bytes += bytes;
            self.live.reserve(slices.iter().map(|slice| slice.data.len()));
            self.live.extend(slices[0].tag, slices.iter().map(|it| (it.mark, it.data)), entry);
        } else {
            self.credit_bytes += *taken;
            self.live_bytes -= *taken;
            self.live.truncate(*end);
            self.live_through = Some(batch_start.previous());
        }
    }

    fn take_live(&mut self) -> PackedSlices {
        self.live_bytes = 0;
        std::mem::take(&mut self.live)
    }

    fn fall_due(&mut self, asker: ClientRequest, due: &mut Vec<ClientRequest>) {
        if !std::mem::replace(&mut self.is_due, true) {
            due.push(asker);
        }
    }

    /// The tags that have slices beyond the cursor, each with the stamp to read after.
    fn unread(&self, state: &ShardState) -> impl Iterator<Item = (Tag, Stamp)> {
        let cursors = self.tags.iter().map(|&(tag, after)| {
            let passed_over = if tag.is_lossy() { state.tags.trimmed(tag) } else { Stamp::ZERO };
            // The store may count what was given up as trimmed.
            (tag, state.losses.skip(tag, after.max(self.cursor).max(passed_over)))
        });
        cursors.filter(|&(tag, after)| after < state.tags.last_stamp(tag).min(self.through))
    }

    fn delivery(
        &mut self,
        frontier: Stamp,
        state: &ShardState,
        is_congested: bool,
    ) -> Option<Delivery> {
        if self.progress == ReadProgress::Behind && self.unread(state).next().is_none() {
            self.progress = ReadProgress::Live;
            self.news.get_or_insert_default();
        }
        let mut news = self.news.take().map(|it| *it);
        if self.progress == ReadProgress::Live {
            let reached = self.live_through.take();
            self.cursor = self.cursor.max(reached.unwrap_or(frontier));
            if !self.live.is_empty() || reached.is_some() {
                let live = self.take_live();
                match &mut news {
                    Some(news) => news.slices.append(live),
                    None => news = Some(Delivery { slices: live, ..Delivery::default() }),
                }
            }
            if reached.is_some() || is_congested && news.is_some() {
                self.progress = ReadProgress::Behind;
            }
        }
        let frontier = self.cursor.min(frontier).min(self.through);
        news.map(|news| Delivery { frontier, barrier: state.barrier, ..news })
    }
}

/// Those above `after` and at or below `through`, which is nearly always all of them.
fn between<'a, 'b>(slices: &'a [Stored<'b>], after: Stamp, through: Stamp) -> &'a [Stored<'b>] {
    let early = slices.iter().take_while(|slice| slice.mark.stamp <= after).count();
    let late = slices[early..].iter().rev().take_while(|slice| slice.mark.stamp > through).count();
    &slices[early..slices.len() - late]
}
