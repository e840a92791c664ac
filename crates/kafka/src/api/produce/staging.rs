//! Sending a transaction's batches to its slots. They are not merged with other producers', so they pass
//! the accumulator by. Each is sent once, in order, and a retry is its producer's business.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tagline_log::transaction::{Producer, Stage};
use tagline_log::{Failure, PublishItem};
use tokio::time::Instant;

use super::packer::{Parcel, Places};
use super::{Fates, MAX_BATCH_BYTES};
use crate::accumulator::ProducedBatch;
use crate::api::ClientContext;
use crate::headroom::WriteTurns;

pub async fn submit(
    caller: &ClientContext<'_>,
    parcels: Vec<Parcel>,
    timeout: Duration,
) -> Vec<(Places, BoxFuture<'static, Fates>)> {
    let (broker, mut turns) = (caller.broker, WriteTurns::new(Instant::now().into_std(), timeout));
    let (client, mut sent) = (broker.host.client.with_patience(timeout), Vec::new());
    for Parcel { shard, batches, places, .. } in parcels {
        let mut calls = Vec::new();
        for (producer, items) in commands(&batches) {
            turns.wait(&broker.headroom, items.iter().map(|it| it.data.len()).sum()).await;
            let count = items.len();
            let fates =
                client.stage(broker.host.node, shard, Stage::new(caller.user(), producer, items));
            calls.push(fates.map(move |fates| match fates {
                Ok(fates) => Vec::from_iter(
                    fates.into_iter().map(|it| it.map(|at| at.offset).map_err(Failure::from)),
                ),
                Err(failure) => vec![Err(failure); count],
            }));
        }
        sent.push((places, join_all(calls).map(|fates| Ok(fates.concat())).boxed()));
    }
    sent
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
