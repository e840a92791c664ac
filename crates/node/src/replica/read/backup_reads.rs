//! Serving a [backup](tagline_log::backup): the snapshot at its cut, and the slices below that.
//!
//! Any replica that has applied the cut can serve it. The reader sets the pace, and is told when
//! this node's commits slow down.

use tagline_log::backup::{BackupId, BackupPart, BackupRead, MAX_BACKUP_READ_TAGS};
use tagline_log::protocol::{Reply, Response};
use tagline_log::shard::ShardState;
use tagline_log::{ShardId, Slice};
use tagline_store::{Page, ReadFailure};

use crate::context::Context;
use crate::interface::{ClientRequest, ReadPurpose};

/// How many reads of the store one node has running for backups.
const MAX_READS: usize = 8;

/// `state` is None unless the replica has caught up.
pub(super) fn serve(
    shard: ShardId,
    state: Option<&ShardState>,
    asker: ClientRequest,
    id: BackupId,
    read: BackupRead,
    cx: &mut Context,
) {
    let can_serve = cx.backup_reads() < MAX_READS
        && cx.replay_allowance_bytes > 0
        && !cx.is_congested(asker.connection);
    let Some((state, backup)) =
        state.and_then(|it| Some((it, it.backups.get(id)?))).filter(|_| can_serve)
    else {
        return reply(asker, BackupPart::Unavailable, cx);
    };
    let part = match (read, &backup.snapshot) {
        (BackupRead::Snapshot(offset), Some((whole, checksum))) => {
            let start = offset.min(whole.len() as u64) as usize;
            let data = whole.slice(start..whole.len().min(start + cx.tuning.page_bytes));
            cx.replay_allowance_bytes -= data.len() as i64;
            BackupPart::Snapshot { len: whole.len() as u64, checksum: *checksum, data }
        }
        (BackupRead::Slices(tags), _)
            if tags.len() <= MAX_BACKUP_READ_TAGS
                && tags.is_sorted_by(|first, second| first.0 < second.0)
                && tags.iter().all(|&(tag, after)| backup.pins(tag, after)) =>
        {
            let tags =
                tags.into_iter().map(|(tag, after)| (tag, state.losses.skip(tag, after))).collect();
            let ticket = cx.store.read(shard, tags, backup.cut, cx.tuning.page_bytes);
            return cx.await_store(ticket, shard, ReadPurpose::Backup(asker));
        }
        _ => BackupPart::Unavailable,
    };
    reply(asker, part, cx);
}

pub(super) fn finish(
    state: &ShardState,
    is_caught_up: bool,
    asker: ClientRequest,
    page: Result<Page, ReadFailure>,
    cx: &mut Context,
) {
    let part = match page {
        Ok(Page { slices, through }) if is_caught_up => {
            let weight: usize = slices.iter().map(Slice::weight).sum();
            cx.replay_allowance_bytes -= weight as i64;
            BackupPart::Slices {
                slices: slices.into_iter().collect(),
                through,
                is_strained: cx.catch_up_throttle.serve(cx.ticks),
            }
        }
        Err(ReadFailure::Trimmed(tag)) if state.tags.retired().has(tag) => BackupPart::Deleted(tag),
        _ => BackupPart::Unavailable,
    };
    reply(asker, part, cx);
}

pub(crate) fn reply(asker: ClientRequest, part: BackupPart, cx: &mut Context) {
    cx.respond(asker.connection, Response::Reply(asker.id, Reply::Backup(part)));
}
