//! The wait of a long poll.
//!
//! Data is right even from a deposed leader. What such a leader could get wrong is an absence. So
//! "there is nothing new" and "that offset is out of range" are said only once the shard's true
//! leader has agreed. So are records served, if a deletion may have been answered since it was last asked.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{NotLeaderOrFollower, OffsetOutOfRange};
use tagline_log::{ShardId, Tag};
use tokio::time::sleep;

use super::Want;
use crate::Broker;
use crate::api::RequestContext;
use crate::partitions::ask_in_lots;

/// Returns once there is something to tell: enough data, an error, or that time is up.
pub async fn until_ready(
    call: &RequestContext<'_>,
    wants: &mut [Want],
    min_bytes: usize,
    max_wait: Duration,
) {
    let (broker, news, seeker) = (call.broker, &call.caller.news, &call.caller.seeker);
    let offsets = wants.iter().filter_map(|want| Some((want.tag.ok()?, want.offset)));
    seeker.note_fetch(offsets, Instant::now());
    let mut leading = broker.host.leading.clone();
    let mut time_up = std::pin::pin!(sleep(max_wait));
    let mut is_time_up = min_bytes == 0;
    loop {
        {
            let (led, mut tails) = (leading.borrow_and_update(), broker.tails.view());
            let catalog = broker.host.catalog.borrow();
            for want in wants.iter_mut() {
                match want.tag {
                    Ok(tag) if led.contains_key(&catalog.home(tag)) => {
                        want.standing = tails.watch(tag, want.offset, news);
                        if let Some(start) = want.standing.map(|it| it.expired_end)
                            && want.offset < start
                            && !seeker.may_read_expired(tag, want.offset, start, Instant::now())
                        {
                            want.tag = Err(OffsetOutOfRange);
                        }
                    }
                    Ok(_) => want.tag = Err(NotLeaderOrFollower),
                    Err(_) => {}
                }
            }
        }
        if wants.iter().any(is_in_doubt) {
            // A node that has lost its lead may be cut off, and would wait in vain.
            tokio::select! {
                biased;
                () = confirm(broker, wants, is_in_doubt) => {}
                Ok(()) = leading.changed() => {}
            }
            continue;
        }
        let ready = wants.iter().map(|want| want.tag.ok().and(want.standing?.ready_bytes));
        // An error, history to read, or a tail that has just ended is no reason to wait.
        let Some(ready_bytes) = ready.sum::<Option<usize>>() else { return };
        let is_confirmed = || wants.iter().all(|want| want.confirmed_end.is_some());
        if ready_bytes >= min_bytes.max(1) || is_time_up && (ready_bytes > 0 || is_confirmed()) {
            return;
        }
        tokio::select! {
            biased;
            () = news.notified() => {}
            Ok(()) = leading.changed() => {}
            () = &mut time_up, if !is_time_up => {
                is_time_up = true;
                // What was confirmed before the wait is old news by now.
                wants.iter_mut().for_each(|want| want.confirmed_end = None);
            }
            () = confirm(broker, wants, |want| want.confirmed_end.is_none()), if is_time_up => {}
        }
    }
}

/// Asks each shard's leader where the chosen partitions end.
async fn confirm(broker: &Broker, wants: &mut [Want], is_chosen: impl Fn(&Want) -> bool) {
    let chosen = wants.iter_mut().filter(|want| is_chosen(want));
    let tagged = Vec::from_iter(chosen.filter_map(|want| Some((want.tag.ok()?, want))));
    ask_in_lots(tagged, |it| broker.home(it.0), |shard, lot| confirm_on(broker, shard, lot)).await;
}

async fn confirm_on(broker: &Broker, shard: ShardId, wants: Vec<(Tag, &mut Want)>) {
    let ends = broker.tails.confirm(shard, wants.iter().map(|(tag, _)| *tag).collect()).await;
    let mut ends = ends.into_iter().flatten();
    for (_, want) in wants {
        let end = ends.next().flatten();
        want.confirmed_end = end.as_ref().map(|it| *it.start());
        match end {
            None => want.tag = Err(NotLeaderOrFollower),
            Some(end) if want.offset > *end.end() => want.tag = Err(OffsetOutOfRange),
            Some(_) => {}
        }
    }
}

/// Whether it has no tail yet, asks for more than the tail knows of, or for cached records that may be deleted.
fn is_in_doubt(want: &Want) -> bool {
    let is_known = want.standing.is_some_and(|it| {
        want.offset <= it.end.max(it.next) && !(it.is_start_stale && want.offset < it.end)
    });
    want.tag.is_ok() && !is_known && want.confirmed_end.is_none()
}
