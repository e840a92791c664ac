//! Runs the [`Ticker`] while this node leads the control shard.

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tagline_log::{Answer, Client, Command, Failure, ShardId};
use tagline_metadata::Catalog;
use tagline_metadata::protocol::Request;
use tagline_metadata::ticker::{PERIOD, Ticker};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use super::{Leading, detour};

pub(super) async fn keep_time(
    client: Client,
    catalog: watch::Receiver<Catalog>,
    mut leading: Leading,
) {
    let client = client.with_patience(10 * PERIOD);
    while leading.wait_for(|led| led.contains_key(&ShardId::CONTROL)).await.is_ok() {
        tokio::select! {
            () = run(&client, &catalog) => {}
            () = leading.wait_for(|led| !led.contains_key(&ShardId::CONTROL)).map(drop) => {}
        }
    }
}

async fn run(client: &Client, catalog: &watch::Receiver<Catalog>) {
    let (mut ticker, mut calls) = (Ticker::default(), FuturesUnordered::new());
    let mut periods = interval(PERIOD);
    periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = periods.tick() => {
                let catalog = catalog.borrow().clone();
                ticker.handle_tick(&catalog);
            }
            Some((call, outcome)) = calls.next() => ticker.handle_answer(call, outcome),
        }
        while let Some((call, command)) = ticker.poll_call() {
            let outcome = send(client, call.shard, command, &catalog.borrow());
            calls.push(outcome.map(move |outcome| (call, outcome)));
        }
    }
}

/// One broken link must not stop a job's age. Trims can wait until it is mended.
fn send(
    client: &Client,
    shard: ShardId,
    command: Command,
    catalog: &Catalog,
) -> BoxFuture<'static, Result<Answer, Failure>> {
    let Command::Tick(tick) = command else { return client.call(shard, command).boxed() };
    let replicas = catalog.shards.get(&shard).into_iter().flat_map(|it| it.holders()).collect();
    detour::deliver(client.clone(), Request::Tick(shard, tick), replicas).boxed()
}
