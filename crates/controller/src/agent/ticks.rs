//! Runs the [`Ticker`] while this node leads the control shard.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tagline_log::{Client, ShardId};
use tagline_metadata::Catalog;
use tagline_metadata::ticker::{PERIOD, Ticker};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::Leading;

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
    if let Some(spread) = super::spread(client).await {
        sleep(spread).await;
    }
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
            let outcome = client.call(call.shard, command);
            calls.push(outcome.map(move |outcome| (call, outcome)));
        }
    }
}
