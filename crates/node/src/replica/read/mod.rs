//! Everything that a replica reads for others: subscriptions, queries, and copies for its peers.

pub(crate) mod backup_reads;
pub(super) mod queries;
pub(super) mod subscriptions;
mod tag_subscribers;

use rustc_hash::FxHashMap;
use tagline_log::backup::{BackupId, BackupRead};
use tagline_log::protocol::{EndReason, Subscription};
use tagline_log::{NodeId, Slice, SliceMeta, Stamp, Tag};
use tagline_store::{Event, Page, ReadFailure, StoreReadId};

use crate::context::Context;
use crate::interface::{ClientRequest, ReadPurpose};
use crate::peer::message::{CopiedPage, Message};
use crate::replica::Replica;
use crate::replica::log::ReplicatedLog;
use crate::replica::rejoin::enrolment::logged_disks;
use crate::replica::repair::catch_up::max_doublings;

/// Whether no slice is missing between these two. If one is, it is repaired like any damage.
pub(crate) fn check_neighbours(
    tag: Tag,
    last: SliceMeta,
    next: SliceMeta,
    log: &ReplicatedLog,
    cx: &mut Context,
) -> bool {
    let is_dense = last.end_offset() == next.offset
        || log.state.losses.overlaps(tag, last.stamp, next.stamp)
        || log.state.tags.gaps(tag, log.shard).skip(last.end_offset()) == next.offset;
    if !is_dense {
        tracing::error!(shard = %log.shard, %tag, offset = last.end_offset(), "slices are missing");
        // With both neighbours, so that a peer with the same hole finds it too.
        cx.store.condemn(log.shard, tag, last.stamp.previous(), next.stamp);
    }
    is_dense
}

impl Replica {
    pub fn subscribe(&mut self, asker: ClientRequest, wish: Subscription, cx: &mut Context) {
        let can_serve =
            if wish.leader_only { self.leadership.is_some() } else { self.is_in_touch(cx) };
        let retired = self.log.state.tags.retired();
        if !can_serve || !self.is_caught_up() {
            self.elections.wake_group(&mut self.log, &self.links, cx);
            cx.end_subscription(asker, EndReason::Moved(self.log.leader()));
        } else if let Some(&(tag, _)) = wish.tags.iter().find(|it| retired.has(it.0)) {
            // Its guests and its next home are forgotten, and the reader would miss what they have.
            cx.end_subscription(asker, EndReason::Trimmed(tag));
        } else {
            self.subscriptions.subscribe(asker, wish, &self.log.state);
        }
    }

    pub fn unsubscribe(&mut self, asker: ClientRequest) {
        self.subscriptions.unsubscribe(asker);
    }

    pub fn credit(&mut self, asker: ClientRequest, bytes: u32) {
        self.subscriptions.credit(asker, bytes);
    }

    pub fn nudge(&mut self, asker: ClientRequest, stamp: Stamp, cx: &Context) {
        self.subscriptions.nudge(asker, stamp);
        if stamp > self.frontier() {
            self.promise(stamp, cx);
        }
    }

    /// Whether news of commits is reaching this replica, and can be passed on. A leader keeps its
    /// readers whatever its disk does: if another replica's is better, it hands over.
    fn is_in_touch(&self, cx: &Context) -> bool {
        self.log.leader().is_some()
            && !self.fetcher.is_catching_up()
            && !self.writes.is_behind(&self.log)
            && (self.leadership.is_some()
                || !self.writes.is_disk_hung(cx) && !cx.health.is_crawling())
            && (self.leadership.is_some() || !self.log.is_backfilling())
    }

    pub(crate) fn serve_readers(&mut self, cx: &mut Context) {
        if self.subscriptions.is_empty() {
            return;
        }
        if self.is_caught_up() && self.is_in_touch(cx) {
            self.subscriptions.flush(self.frontier(), &self.log.state, cx);
        } else {
            self.subscriptions.end_all(self.log.leader(), |_| true, cx);
        }
    }

    pub fn serve_backup(
        &self,
        asker: ClientRequest,
        id: BackupId,
        read: BackupRead,
        cx: &mut Context,
    ) {
        backup_reads::serve(
            self.log.shard,
            self.is_caught_up().then_some(&self.log.state),
            asker,
            id,
            read,
            cx,
        );
    }

    /// The peer [paces](crate::catch_up_throttle) its copy. A fixed limit here would let the shard outgrow it.
    pub(crate) fn serve_copy(
        &mut self,
        (peer, id): (NodeId, u64),
        mut tags: Vec<(Tag, Stamp)>,
        through: Stamp,
        (doublings, backfill_bytes): (u8, Option<u32>),
        cx: &mut Context,
    ) {
        if let (&[(tag, after)], None) = (&tags[..], backfill_bytes) {
            self.backfill.repair_instead(tag, after, &self.log, &mut self.fetcher, cx);
        }
        if let Some(lack) = self.tell_of_lack(id, &tags, cx) {
            return self.links.send(peer, lack, cx);
        }
        // A new leader serves before it has caught up: its first commit may wait for this copy.
        let is_trusted = self.rejoin.is_cleared()
            && !self.log.has_diverged()
            && self.history.has_past(&self.log);
        // A store that has lost track may have lost its ballot too. It then has a new id.
        let is_named = logged_disks(&self.log).upcoming.counts(cx.me, self.log.disk);
        if !is_trusted || !is_named {
            return self.links.send(peer, Message::Copied { id, page: None }, cx);
        }
        // A replica that is behind serves what it has, since no other may have that.
        let is_behind = self.log.state.last_stamp < through;
        let through = through.min(self.log.state.last_stamp);
        if is_behind && tags.iter().all(|&(_, after)| after >= through) {
            let refusal = match backfill_bytes {
                Some(_) => Message::Lacks { id, through: Stamp::ZERO },
                None => Message::Copied { id, page: None },
            };
            return self.links.send(peer, refusal, cx);
        }
        let mut trims = Vec::new();
        for (tag, after) in &mut tags {
            let trimmed = cx.store.trimmed(self.log.shard, *tag).min(through);
            trims.extend((trimmed > *after).then_some((*tag, trimmed)));
            *after = trimmed.max(*after);
        }
        tags.retain(|&(_, after)| after < through);
        let most_bytes = cx.tuning.page_bytes << max_doublings(&cx.tuning);
        let page_bytes = match backfill_bytes {
            Some(bytes) => most_bytes.min(bytes as usize),
            None => cx.tuning.page_bytes << doublings.min(max_doublings(&cx.tuning)),
        };
        let ticket = cx.store.read(self.log.shard, tags, through, page_bytes);
        cx.await_store(
            ticket,
            self.log.shard,
            ReadPurpose::Copy { peer, id, trims, is_backfill: backfill_bytes.is_some() },
        );
    }

    /// The last defence against a store that has lost slices without knowing: a tag's offsets are
    /// dense. Only a replica that has yet to apply a trim that its peers made may lack some.
    ///
    /// What an operator has given up is left out, even if part of it could be read here.
    fn refuse_holes(&self, mut page: Page, cx: &mut Context) -> Result<Page, ReadFailure> {
        let losses = &self.log.state.losses;
        page.slices.retain(|it| !losses.overlaps(it.tag, it.mark.stamp.previous(), it.mark.stamp));
        let (mut lasts, mut is_whole) = (FxHashMap::<Tag, SliceMeta>::default(), true);
        for &Slice { tag, mark, .. } in page.slices.iter().filter(|_| self.is_caught_up()) {
            if let Some(last) = lasts.insert(tag, mark) {
                is_whole &= check_neighbours(tag, last, mark, &self.log, cx);
            }
        }
        is_whole.then_some(page).ok_or(ReadFailure::Damaged)
    }

    /// Finishes an errand with what the store found.
    pub fn handle_read(
        &mut self,
        ticket: StoreReadId,
        read_purpose: ReadPurpose,
        event: Event,
        cx: &mut Context,
    ) {
        match (read_purpose, event) {
            (ReadPurpose::Page(asker), Event::Read { result, .. }) => {
                let result = result.and_then(|page| self.refuse_holes(page, cx));
                self.subscriptions.handle_page(asker, ticket, result, cx);
            }
            (ReadPurpose::Copy { peer, id, trims, is_backfill }, Event::Read { result, .. }) => {
                let result = result.and_then(|page| self.refuse_holes(page, cx));
                if is_backfill && matches!(result, Err(ReadFailure::Damaged)) {
                    return self.links.send(peer, Message::Lacks { id, through: Stamp::ZERO }, cx);
                }
                let page = result.ok().map(|page| {
                    let applied = self.log.newest_effect();
                    let shard_bytes = self.log.state.counters.weight();
                    let is_strained = cx.catch_up_throttle.serve(cx.ticks);
                    let mut page = CopiedPage {
                        slices: page.slices,
                        through: page.through,
                        applied,
                        shard_bytes,
                        is_strained,
                        trims,
                        checksum: None,
                    };
                    page.checksum = Some(page.content_checksum());
                    page
                });
                self.links.send(peer, Message::Copied { id, page }, cx);
            }
            (ReadPurpose::Backup(asker), Event::Read { result, .. }) => {
                let result = result.and_then(|page| self.refuse_holes(page, cx));
                backup_reads::finish(&self.log.state, self.is_caught_up(), asker, result, cx);
            }
            (ReadPurpose::Salvage(range), Event::Read { result, .. }) => {
                self.fetcher.handle_salvage(range, result.ok(), &self.log, cx)
            }
            (ReadPurpose::Last(asker), event) => queries::finish_last(asker, event, cx),
            (ReadPurpose::Seek(asker, tag), event) => {
                queries::finish_seek(self.log.shard, &self.log.state, asker, tag, event, cx)
            }
            (ReadPurpose::Abandoned, _) => {}
            (
                ReadPurpose::Page(_)
                | ReadPurpose::Copy { .. }
                | ReadPurpose::Salvage(_)
                | ReadPurpose::Backup(_),
                _,
            ) => {
                unreachable!("a read ends as a read")
            }
        }
    }
}
