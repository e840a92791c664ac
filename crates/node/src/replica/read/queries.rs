//! Answering a leader's queries, from the shard's state or with one read of the store.

use tagline_log::shard::ShardState;
use tagline_log::{Answer, Leader, Query, Refusal, Seek, ShardClocks, ShardId, SliceMeta, Tag};
use tagline_store::Event;

use crate::context::Context;
use crate::interface::{ClientRequest, ReadPurpose};

/// `state` is as of the entry that the query rode with, which this node proposed in `term`.
pub(crate) fn answer(
    shard: ShardId,
    state: &ShardState,
    term: u64,
    asker: ClientRequest,
    query: Query,
    cx: &mut Context,
) {
    let tags = &state.tags;
    if let Query::Seek(tag, seek) = query
        && let Some(moved) = tags.moved(tag)
        && !tags.could_meet(tag, seek)
    {
        return cx.answer(asker, Err(Refusal::Moved(moved.to).into()));
    }
    let answer = match query {
        Query::Describe(wanted) => match tags.describe_all(&wanted, shard) {
            Ok(infos) => Answer::Tags(state.losses.annotate(infos)),
            Err(refusal) => return cx.answer(asker, Err(refusal.into())),
        },
        Query::Leader => Answer::Leader(Leader { node: cx.me, term }),
        Query::OnEveryReplica => unreachable!("the leadership answers it"),
        Query::Name(name) => Answer::Name(state.transactions.name(&name).cloned().map(Box::new)),
        Query::Names((after, only_unfinished)) => {
            Answer::Names(state.transactions.names(&after, only_unfinished))
        }
        Query::Staged(filter) => Answer::Staged(state.transactions.staged(&filter, tags)),
        Query::Unpublished(id) => Answer::Slot(state.transactions.unpublished(id, tags).into()),
        Query::Overdue(()) => {
            Answer::Overdue(state.transactions.overdue(shard, state.clock.uptime_ms()))
        }
        Query::Time => Answer::Time(state.clock.logged_ms()),
        Query::LastLoss(()) => Answer::Time(state.last_loss_ms()),
        Query::Uptime => Answer::Uptime(state.clock.uptime_ms()),
        Query::Clocks => Answer::Clocks(ShardClocks {
            wall_ms: state.clock.wall_ms(),
            last_stamp: state.last_stamp,
        }),
        Query::OlderThan(age_ms) => Answer::Aged(state.older_than(age_ms)),
        Query::List => Answer::Tags(state.losses.annotate(tags.list(shard))),
        Query::Seek(tag, _) if tags.trimmed(tag) == tags.last_stamp(tag) => Answer::Found(None),
        Query::Last(tag) if tags.trimmed(tag) == tags.last_stamp(tag) => Answer::Last(None),
        Query::Seek(..) | Query::Last(_) | Query::LastThrough(..)
            if !cx.has_room_for_query(asker) =>
        {
            return cx.answer(asker, Err(Refusal::Busy.into()));
        }
        Query::Seek(tag, seek) => {
            let ticket = cx.store.seek(shard, tag, seek);
            return cx.await_store(ticket, shard, ReadPurpose::Seek(asker, tag));
        }
        Query::LastThrough(tag, through) => {
            let ticket = cx.store.last_through(shard, tag, through);
            return cx.await_store(ticket, shard, ReadPurpose::Last(asker));
        }
        Query::Last(tag) => {
            let last = tags.last_stamp(tag);
            let ticket = cx.store.read(shard, vec![(tag, last.previous())], last, 1);
            return cx.await_store(ticket, shard, ReadPurpose::Last(asker));
        }
    };
    cx.answer(asker, Ok(answer));
}

pub(super) fn finish_last(asker: ClientRequest, event: Event, cx: &mut Context) {
    let result = match event {
        Event::Read { result: Ok(mut page), .. } => Ok(Answer::Last(page.slices.pop())),
        Event::Found { result: Ok(found), .. } => Ok(Answer::Found(found)),
        // It was trimmed meanwhile, or is being repaired. Asking again will do.
        _ => Err(Refusal::Busy.into()),
    };
    cx.answer(asker, result);
}

pub(super) fn finish_seek(
    shard: ShardId,
    state: &ShardState,
    asker: ClientRequest,
    tag: Tag,
    event: Event,
    cx: &mut Context,
) {
    let Event::Found { result: Ok(found), .. } = event else {
        return cx.answer(asker, Err(Refusal::Busy.into()));
    };
    match found {
        // A recovery gives up slices that the store still has.
        Some(SliceMeta { stamp, .. }) if state.losses.overlaps(tag, stamp.previous(), stamp) => {
            let next = state.losses.skip(tag, stamp.previous()).plus(1);
            let ticket = cx.store.seek(shard, tag, Seek::Stamp(next));
            cx.await_store(ticket, shard, ReadPurpose::Seek(asker, tag));
        }
        // A trim has overtaken it. Asked again, this replica will point to the next home.
        None if state.tags.moved(tag).is_some() => cx.answer(asker, Err(Refusal::Busy.into())),
        found => cx.answer(asker, Ok(Answer::Found(found))),
    }
}
