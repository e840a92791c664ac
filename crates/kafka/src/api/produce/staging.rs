//! Sending a transaction's batches to its slots. They are not merged with other producers', so they pass
//! the accumulator by. Each is sent once, in order, and a retry is its producer's business.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tagline_log::transaction::{Producer, Stage, TransactionRefusal};
use tagline_log::{Client, Failure, PublishItem, Refusal, ShardId};

use super::packer::{Parcel, Places};
use super::request::Request;
use super::{Fates, MAX_BATCH_BYTES};
use crate::accumulator::{AppendResult, ProducedBatch};
use crate::api::ClientContext;
use crate::headroom::WriteTurns;
use crate::transactions::Destination;

pub async fn submit(
    caller: &ClientContext<'_>,
    request: &Request<'_>,
    parcels: Vec<Parcel>,
    timeout: Duration,
) -> Vec<(Places, BoxFuture<'static, Fates>)> {
    // These must not be asked for a retry without need. Sarama's retries overtake each other, KafkaJS then sends its other
    // open requests again under new numbers, and librdkafka hangs if it is aborting by then. A batch that one of them has
    // given up is on a connection that it has closed, or has the numbers of the next, which is then refused.
    let library = *caller.library.lock();
    let is_believed =
        library.is_librdkafka() || library.may_be_unnamed() && request.has_leader_epoch_of_zero();
    let mut turns =
        (!caller.feeds_job.load(Relaxed)).then(|| WriteTurns::new(Instant::now(), timeout));
    let (client, mut sent) = (caller.broker.host.client.with_patience(timeout), Vec::new());
    for Parcel { shard, batches, places, .. } in parcels {
        let mut calls = Vec::new();
        for (producer, items) in commands(&batches) {
            if let Some(turns) = &mut turns {
                let bytes = items.iter().map(|it| it.data.len()).sum();
                turns.wait(&caller.broker.headroom, bytes).await;
            }
            calls.push(stage(caller, &client, shard, (producer, is_believed), items));
        }
        sent.push((places, join_all(calls).map(|fates| Ok(fates.concat())).boxed()));
    }
    sent
}

/// Whether the log has refused a batch because its connection is older than an abort.
pub fn may_be_aborted(fates: &Fates) -> bool {
    fates.iter().flatten().any(|fate| {
        matches!(
            fate,
            Err(Failure::Refused(Refusal::Transaction(TransactionRefusal::MayBeAborted(_))))
        )
    })
}

/// Offers the items with all that shows them to be of the open transaction, and notes the log's doubts.
fn stage(
    caller: &ClientContext<'_>,
    client: &Client,
    shard: ShardId,
    (producer, is_believed): (Producer, bool),
    mut items: Vec<PublishItem>,
) -> impl Future<Output = Vec<AppendResult>> + use<> {
    let (transactions, doubted) =
        (Arc::clone(&caller.broker.transactions), Arc::clone(&caller.doubted_batches));
    let (via, parts) = (caller.via(), Vec::from_iter(items.iter().map(|it| (it.tag, it.parts[0]))));
    let lead = transactions.lead(shard).ok().filter(|_| is_believed);
    let destinations = Vec::from_iter(parts.iter().map(|&(tag, _)| {
        match caller.broker.host.catalog.borrow().times_moved(tag) {
            0 if tag.anchor() == shard => Destination::Shard(shard),
            times => Destination::Moved(tag, times),
        }
    }));
    for item in &mut items {
        let doubt = doubted.lock().resolve(item.tag, item.parts[0]);
        item.parts[0].evidence.may_begin_midway = doubt.is_some();
        if let Some(number) = doubt.and_then(|it| it.aborted) {
            transactions.late_requests.lock().clear(producer, number, via);
        }
    }
    let mut stage = Stage::new(caller.user(), producer, items);
    // Batches have checksums from format 23 on.
    if parts[0].1.evidence.checksum.is_some() {
        let mut late_requests = transactions.late_requests.lock();
        let now = Instant::now();
        // Each is asked, since that also notes the connection.
        let is_current = lead.is_some_and(|lead| {
            let is_newest =
                |&&to: &&_| late_requests.is_newest_for_batches((producer, to), lead, via, now);
            destinations.iter().filter(is_newest).count() == destinations.len()
        });
        stage = stage.not_before(if is_current {
            u64::MAX
        } else {
            late_requests.not_before(producer, via)
        });
    }
    client.stage(caller.broker.host.node, shard, stage).map(move |fates| {
        let fates = match fates {
            Ok(fates) => fates,
            Err(failure) => return vec![Err(failure); parts.len()],
        };
        if let Some(lead) = lead {
            let (mut late_requests, now) = (transactions.late_requests.lock(), Instant::now());
            for (&to, _) in destinations.iter().zip(&fates).filter(|it| it.1.is_ok()) {
                late_requests.note_batches((producer, to), lead, via, now);
            }
        }
        for (&(tag, part), refusal) in
            parts.iter().zip(&fates).filter_map(|it| Some((it.0, it.1.err()?)))
        {
            if let Refusal::Transaction(TransactionRefusal::MayBeAborted(number)) = refusal {
                transactions.late_requests.lock().note_abort(producer, number, Instant::now());
            }
            doubted.lock().note(tag, part, refusal);
        }
        Vec::from_iter(fates.into_iter().map(|it| it.map(|at| at.offset).map_err(Failure::from)))
    })
}

/// Splits batches into runs of one producer that fit in a command.
fn commands(batches: &[ProducedBatch]) -> Vec<(Producer, Vec<PublishItem>)> {
    let (mut commands, mut bytes) = (Vec::<(Producer, Vec<_>)>::new(), 0);
    for batch in batches {
        let serial = batch.serial.expect("a transaction's batches are numbered");
        let producer = Producer { source: serial.source, epoch: serial.epoch };
        bytes += batch.weight();
        match commands.last_mut().filter(|last| last.0 == producer && bytes <= MAX_BATCH_BYTES) {
            Some((_, items)) => items.push(batch.to_item()),
            None => {
                commands.push((producer, vec![batch.to_item()]));
                bytes = batch.weight();
            }
        }
    }
    commands
}
