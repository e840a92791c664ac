//! Serving subscribers that are behind from the store.
//!
//! A marker has a few bytes for each of dozens of shared tags, and the store reads whole pages. If each reader of such
//! a tag had reads of its own, catching up would cost more than the storm that left them behind. So those that
//! wait at the same time share one read. Whoever gains nothing from that has the next one to itself.

use foldhash::HashMap;
use tagline_log::protocol::EndReason;
use tagline_log::shard::ShardState;
use tagline_log::{Slice, Stamp, Tag};
use tagline_store::{Page, ReadFailure, StoreReadId};

use super::{ReadProgress, Subscriber, Subscriptions};
use crate::context::Context;
use crate::interface::{ClientRequest, ReadPurpose};

/// How many reads of the store one feed has running.
const MAX_READS: usize = 16;
/// The most subscribers that share a read. With more, each would use too little of what is unpacked of its index.
const MAX_SHARERS: usize = 32;
/// They are chosen from among so many that wait.
const MAX_CONSIDERED: usize = 512;

/// Those who share a read, each with its tags and the stamps to read after.
pub(super) type Sharers = Vec<(ClientRequest, Vec<(Tag, Stamp)>)>;

impl Subscriptions {
    /// Starts reads for those whose turn it is.
    pub(super) fn start_reads(&mut self, state: &ShardState, cx: &mut Context) {
        for _ in 0..self.hungry.len() {
            if self.reads < MAX_READS
                && let Some(asker) = self.hungry.pop_front()
            {
                self.start_read(asker, state, cx);
            }
        }
    }

    fn start_read(&mut self, asker: ClientRequest, state: &ShardState, cx: &mut Context) {
        let Some(it) = self.subscribers.get_mut(&asker) else { return };
        if !it.leader_only && cx.replay_allowance_bytes <= 0 {
            return self.hungry.push_back(asker);
        }
        it.is_hungry = false;
        // If its connection has filled while it waited its turn, it falls due again on relief.
        if it.progress != ReadProgress::Behind || cx.is_congested(asker.connection) {
            return;
        }
        let (goal, cursor) = (state.last_stamp.min(it.through), it.cursor);
        let mut askers = vec![asker];
        if it.may_share(state) {
            askers.extend(self.take_sharers(cursor, state, cx));
        }
        let unread = |it: &ClientRequest| (*it, self.subscribers[it].unread(state).collect());
        let sharers: Sharers = askers.iter().map(unread).collect();
        let mut tags = Vec::from_iter(sharers.iter().flat_map(|(_, tags)| tags).copied());
        if sharers.len() > 1 {
            tags.sort_unstable();
            tags.dedup_by_key(|(tag, _)| *tag);
        }
        let credits = askers.iter().map(|it| self.subscribers[it].credit_bytes.max(1) as usize);
        let max_bytes = credits.sum::<usize>().min(cx.tuning.page_bytes);
        let ticket = cx.store.read(self.shard, tags, goal, max_bytes);
        cx.await_store(ticket, self.shard, ReadPurpose::Page(asker));
        self.reads += 1;
        for asker in askers {
            let it = self.subscribers.get_mut(&asker).expect("found above");
            (it.progress, it.is_hungry) = (ReadProgress::Reading(ticket, goal), false);
            it.wants_own_read = false;
        }
        if sharers.len() > 1 {
            self.shared_reads.insert(ticket, sharers);
        }
    }

    /// Takes those out of the queue that are least ahead of `cursor`. One that is further behind would hold the read back.
    fn take_sharers(
        &mut self,
        cursor: Stamp,
        state: &ShardState,
        cx: &Context,
    ) -> Vec<ClientRequest> {
        let waiting = self.hungry.iter().take(MAX_CONSIDERED).filter_map(|&asker| {
            let it = self.subscribers.get(&asker)?;
            let is_ready = it.is_hungry && it.progress == ReadProgress::Behind;
            let fits = it.cursor >= cursor && it.may_share(state);
            (is_ready && fits && !cx.is_congested(asker.connection)).then_some((it.cursor, asker))
        });
        let mut nearest = Vec::from_iter(waiting);
        nearest.sort_unstable();
        nearest.dedup();
        let chosen = Vec::from_iter(nearest.into_iter().take(MAX_SHARERS - 1).map(|it| it.1));
        self.hungry.retain(|asker| !chosen.contains(asker));
        chosen
    }

    pub fn handle_page(
        &mut self,
        asker: ClientRequest,
        ticket: StoreReadId,
        page: Result<Page, ReadFailure>,
        cx: &mut Context,
    ) {
        self.reads -= 1;
        if let Some(sharers) = self.shared_reads.remove(&ticket) {
            // A failure may concern only one of them, so each must find out for itself.
            let nothing = Page { slices: Vec::new(), through: Stamp::ZERO };
            return self.share_out(ticket, &sharers, page.unwrap_or(nothing));
        }
        let Some(it) = self.subscribers.get_mut(&asker).filter(|it| it.awaits(ticket)) else {
            return;
        };
        match page {
            Err(ReadFailure::Trimmed(tag)) => self.end(asker, EndReason::Trimmed(tag), cx),
            Err(ReadFailure::Damaged) => self.end(asker, EndReason::Moved(None), cx),
            Ok(page) => {
                cx.replay_allowance_bytes -= if it.leader_only { 0 } else { weight(&page.slices) };
                it.take_page(page);
                it.fall_due(asker, &mut self.due);
            }
        }
    }

    fn share_out(&mut self, ticket: StoreReadId, sharers: &Sharers, page: Page) {
        for (&(asker, _), mut part) in sharers.iter().zip(split(page, sharers)) {
            if let Some(it) = self.subscribers.get_mut(&asker).filter(|it| it.awaits(ticket)) {
                // What `live` has taken comes after the page, and is given back if that is cut.
                cut(&mut part, it.credit_bytes + it.live_bytes);
                it.wants_own_read = part.through <= it.cursor;
                it.take_page(part);
                it.fall_due(asker, &mut self.due);
            }
        }
    }
}

impl Subscriber {
    /// Whether it is a live reader of a shuffle.
    fn may_share(&self, state: &ShardState) -> bool {
        let is_live = self.leader_only && self.through >= state.last_stamp;
        is_live && !self.wants_own_read && self.tags.iter().all(|(tag, _)| tag.is_shared())
    }

    fn awaits(&self, ticket: StoreReadId) -> bool {
        matches!(self.progress, ReadProgress::Reading(awaited, _) if awaited == ticket)
    }

    fn take_page(&mut self, page: Page) {
        let has_arrived =
            matches!(self.progress, ReadProgress::Reading(_, goal) if page.through >= goal);
        self.credit_bytes -= weight(&page.slices);
        self.cursor = self.cursor.max(page.through);
        self.news.get_or_insert_default().slices.append(page.slices.into_iter().collect());
        if has_arrived {
            self.progress = ReadProgress::Live;
        } else {
            self.credit_bytes += self.live_bytes;
            self.take_live();
            (self.progress, self.live_through) = (ReadProgress::Behind, None);
        }
    }
}

/// Each sharer's part of a page.
fn split(Page { slices, through }: Page, sharers: &Sharers) -> Vec<Page> {
    let mut readers = HashMap::<Tag, Vec<(usize, Stamp)>>::default();
    for (at, (_, tags)) in sharers.iter().enumerate() {
        tags.iter().for_each(|&(tag, after)| readers.entry(tag).or_default().push((at, after)));
    }
    let room = slices.len() / sharers.len();
    let empty = |_| Page { slices: Vec::with_capacity(room), through };
    let mut parts = Vec::from_iter(sharers.iter().map(empty));
    for slice in slices {
        let wanting = readers[&slice.tag].iter().filter(|(_, after)| slice.mark.stamp > *after);
        wanting.for_each(|&(at, _)| parts[at].slices.push(slice.clone()));
    }
    parts
}

/// Ends the page with the record that uses up the credit, as a read of its own would end.
fn cut(page: &mut Page, mut credit_bytes: i64) {
    let uses_up = |slice: &&Slice| {
        credit_bytes -= slice.weight() as i64;
        credit_bytes <= 0
    };
    let Some(last) = page.slices.iter().find(uses_up).map(|slice| slice.mark.stamp) else { return };
    let kept = page.slices.partition_point(|slice| slice.mark.stamp <= last);
    if kept < page.slices.len() {
        page.slices.truncate(kept);
        page.through = last;
    }
}

fn weight(slices: &[Slice]) -> i64 {
    slices.iter().map(|slice| slice.weight() as i64).sum()
}
