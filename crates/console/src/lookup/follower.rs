//! Keeping one table's copy up to date, and carrying its [rounds](super::copy_rounds) to the log and back.

use std::pin::pin;
use std::time::Duration;

use axum::http::StatusCode;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_dataflow::inspect::{InspectError, TableReplica};
use tagline_log::{Client, Order, ReadSpec};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reply;
use super::budget::MemoryShare;
use super::copy_rounds::Rounds;
use super::ends::EndFinder;
use crate::Problem;

/// A shard is asked this often at most, however many lookups there are. Unless another lookup comes, timers round it up to 2 ms.
const ROUND_PERIOD: Duration = Duration::from_millis(1);
/// A copy that nobody asks about for this long is dropped.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// A copy that found no room is not tried again for this long.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(30);
/// The most changelog that the state of a table's stage may depend on.
const MAX_NEEDED_MIB: u64 = 512;

/// Answers lookups until they cease, or the copy cannot go on. Those that wait then are dropped.
pub(super) async fn run(
    client: Client,
    replica: TableReplica,
    mut memory: MemoryShare,
    mut keys: UnboundedReceiver<(String, Reply)>,
) {
    let spec = ReadSpec { order: Order::Ahead, ..ReadSpec::new(replica.changelogs()) };
    let (mut reader, mut rounds) = (client.reader(spec), Rounds::new(replica));
    let (mut questions, mut last_round) = (FuturesUnordered::new(), Instant::now());
    let mut alarm = pin!(sleep_until(last_round + IDLE_TIME));
    let finder = EndFinder::new(client);
    let (refusal, pause) = loop {
        let period = if rounds.has_unasked() { ROUND_PERIOD } else { IDLE_TIME };
        if rounds.has_unasked() && last_round.elapsed() >= ROUND_PERIOD || alarm.is_elapsed() {
            if !rounds.has_unasked() {
                return;
            }
            last_round = Instant::now();
            let started = Vec::from_iter(rounds.start());
            let asked = finder.ask(started.iter().flat_map(|(tags, _)| tags).copied().collect());
            questions.extend(started.into_iter().map(|(tags, round)| {
                let ends = asked.clone().ends(tags);
                async move { (round, ends.await) }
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
            Some((round, ends)) = questions.next() => {
                if let Some(ends) = ends {
                    rounds.handle_ends(round, ends);
                }
            }
            batch = reader.next() => {
                let Ok(Some(batch)) = batch else { return };
                let Ok(replica) = rounds.apply(&batch.slices) else { return };
                if replica.needed_bytes() > MAX_NEEDED_MIB << 20 {
                    break (too_much_changelog(), IDLE_TIME);
                } else if !memory.resize(replica.memory_bytes()) {
                    break (no_room(), NO_ROOM_PAUSE);
                }
            }
        }
    };
    drop((reader, rounds, questions, memory));
    let refusing = async {
        while let Some((_, reply)) = keys.recv().await {
            drop(reply.send(Err(refusal.clone())));
        }
    };
    drop(timeout(pause, refusing).await);
}

fn too_much_changelog() -> Problem {
    let why = format!(
        "this table's stage needs over {MAX_NEEDED_MIB} MiB of changelog, which a node does not copy"
    );
    InspectError::NeedsCode(why).into()
}

fn no_room() -> Problem {
    let why =
        "with this table, the node's copies would take over their part of its memory; ask another"
            .into();
    Problem(StatusCode::SERVICE_UNAVAILABLE, why)
}
