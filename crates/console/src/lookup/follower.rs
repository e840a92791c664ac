//! Keeping one table's copy up to date, and carrying its [rounds](super::rounds) to the log and back.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_dataflow::inspect::{InspectError, TableReplica};
use tagline_log::{Client, Order, ReadSpec, ShardId, Stamp, TagInfo};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reply;
use super::rounds::Rounds;

/// A shard is asked this often at most, however many lookups there are. Timers round it up to 2 ms.
const ROUND_PERIOD: Duration = Duration::from_millis(1);
/// A copy that nobody asks about for this long is dropped.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// The most changelog that the state of a table's stage may depend on.
const MAX_NEEDED_MIB: u64 = 512;

/// Answers lookups until they cease, or the copy cannot go on. Those that wait then are dropped.
pub(super) async fn run(
    client: Client,
    replica: TableReplica,
    mut keys: UnboundedReceiver<(String, Reply)>,
) {
    let spec = ReadSpec { order: Order::Ahead, ..ReadSpec::new(replica.changelogs()) };
    let (mut reader, mut rounds) = (client.reader(spec), Rounds::new(replica));
    let (mut questions, mut last_round) = (FuturesUnordered::new(), Instant::now());
    let mut alarm = pin!(sleep_until(last_round + IDLE_TIME));
    loop {
        let period = if rounds.has_unasked() { ROUND_PERIOD } else { IDLE_TIME };
        if rounds.has_unasked() && last_round.elapsed() >= 2 * ROUND_PERIOD || alarm.is_elapsed() {
            if !rounds.has_unasked() {
                return;
            }
            last_round = Instant::now();
            questions.extend(rounds.start().map(|(tags, round)| {
                let client = &client;
                async move { (round, client.trace(&tags).await) }
            }));
            alarm.as_mut().reset(last_round + IDLE_TIME);
        } else if alarm.deadline() != last_round + period {
            alarm.as_mut().reset(last_round + period);
        }
        tokio::select! {
            () = &mut alarm => {}
            lookup = keys.recv() => match lookup {
                Some((key, reply)) => rounds.add(&key, reply),
                None => return,
            },
            Some((round, trails)) = questions.next() => {
                if let Ok(trails) = trails {
                    rounds.handle_ends(round, trails.iter().map(|it| last_stamp(it)).collect());
                }
            }
            batch = reader.next() => {
                let Ok(Some(batch)) = batch else { return };
                match rounds.apply(&batch.slices) {
                    Ok(needed_bytes) if needed_bytes <= MAX_NEEDED_MIB << 20 => {}
                    Ok(_) => break,
                    Err(_) => return,
                }
            }
        }
    }
    drop((reader, rounds, questions));
    drop(timeout(IDLE_TIME, refuse(keys)).await);
}

fn last_stamp(homes: &[(ShardId, TagInfo)]) -> Stamp {
    homes.iter().filter_map(|(_, info)| Some(info.last?.stamp)).max().unwrap_or_default()
}

async fn refuse(mut keys: UnboundedReceiver<(String, Reply)>) {
    let why = format!(
        "this table's stage needs over {MAX_NEEDED_MIB} MiB of changelog, which a node does not copy"
    );
    while let Some((_, reply)) = keys.recv().await {
        drop(reply.send(Err(InspectError::NeedsCode(why.clone()).into())));
    }
}
