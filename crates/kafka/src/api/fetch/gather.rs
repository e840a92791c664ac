//! Filling an answer with whole batches, within the sizes that the client allows.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::{Duration, Instant};

use futures::StreamExt;
use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, OffsetOutOfRange};
use tagline_log::{Seek, ShardId, Tag};

use super::{Session, Want};
use crate::Broker;
use crate::api::MAX_BATCH_BYTES;
use crate::compat::Library;
use crate::headroom::BACKGROUND_BYTES;
use crate::partitions::{Allowance, Compacted, History, OffsetStatus, lost_tail, read_from};

/// How many partitions' history one fetch reads at a time.
const CONCURRENT_READS: usize = 8;
/// The same if it lacks little in all, as when its partitions have just changed leader. A read
/// waits for a commit, so hundreds in turn would hold the consumer up for hundreds of milliseconds.
const CONCURRENT_SMALL_READS: usize = 256;
const LITTLE_BYTES: u64 = 8 << 20;
/// What a small read may take beyond twice its likely size.
const SLACK_BYTES: u64 = 64 << 10;
/// It starts no more such reads after this long. Under overload a fetch of many partitions would
/// otherwise outlast its client's timeout, every time, and deliver nothing.
const HISTORY_TIME: Duration = Duration::from_millis(250);

/// What is left of the size of an answer.
struct Budget {
    bytes: usize,
    /// The first batch is sent whatever its size, or its reader could never pass it.
    is_untouched: bool,
}

impl Budget {
    fn allowance(&self, want: &Want) -> Allowance {
        let first_batch_bytes = if self.is_untouched { usize::MAX } else { self.bytes };
        Allowance { bytes: want.max_bytes.min(self.bytes), first_batch_bytes }
    }

    fn spend(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
        self.is_untouched &= bytes == 0;
    }
}

/// History goes first. A tail that gets no turn becomes history, so nothing starves.
pub async fn records(broker: &Broker, session: &mut Session, max_bytes: usize, library: Library) {
    let mut budget =
        Budget { bytes: broker.answers.fetch_bytes(max_bytes).await, is_untouched: true };
    take_history(broker, session, &mut budget, library).await;
    take_tails(broker, &mut session.wants, &mut budget);
}

async fn take_history(
    broker: &Broker,
    session: &mut Session,
    budget: &mut Budget,
    library: Library,
) {
    let (wants, mut reads) = (&mut session.wants, Vec::new());
    let first = session.turn.min(wants.len());
    for index in (first..wants.len()).chain(0..first) {
        let want = &wants[index];
        if let (Ok(tag), Some(it @ OffsetStatus { ready_bytes: None, .. })) =
            (want.tag, want.standing)
        {
            let max_bytes = want.max_bytes.min(budget.bytes);
            reads.push((index, tag, want.offset, it, max_bytes));
        }
    }
    if reads.is_empty() {
        return;
    }
    let lacking = reads.iter().map(|&(_, _, offset, it, _)| it.likely_bytes_from(offset));
    let lacking_bytes = lacking.fold(0, u64::saturating_add);
    let is_little = lacking_bytes <= LITTLE_BYTES;
    let mut backlog_bytes = usize::MAX;
    if !is_little {
        backlog_bytes = broker.headroom.lock().turn_bytes(Instant::now());
        broker.yield_to_urgent_input(BACKGROUND_BYTES).await;
    }
    // A batch is read whole, however little the client asks for.
    let most_bytes = budget.bytes.max(reads.len().min(CONCURRENT_READS) * MAX_BATCH_BYTES);
    let turn_bytes = lacking_bytes.min(most_bytes as u64);
    let places = reads.iter().map(|&(_, tag, offset, ..)| (broker.home(tag), (tag, offset)));
    let places = BTreeMap::from_iter(places);
    let mut homes = BTreeSet::from_iter(places.keys().copied());
    let answers = |home| answers(broker, home, places[&home]);
    let _turn = broker.answers.turn_to_read_from(&mut homes, turn_bytes, answers).await;
    for (index, ..) in reads.extract_if(.., |(_, tag, ..)| !homes.contains(&broker.home(*tag))) {
        wants[index].tag = Err(NotLeaderOrFollower);
    }
    if reads.is_empty() {
        return;
    }
    budget.bytes = broker.answers.fetch_bytes(budget.bytes).await;
    reads
        .iter_mut()
        .for_each(|(.., max_bytes)| *max_bytes = budget.bytes.min(backlog_bytes).min(*max_bytes));
    let width = match is_little {
        true => CONCURRENT_SMALL_READS,
        false => backlog_bytes.div_ceil(reads[0].4.max(1)).min(CONCURRENT_READS),
    };
    for (_, _, offset, it, max_bytes) in reads.iter_mut().filter(|_| is_little) {
        *max_bytes = (*max_bytes).min((2 * it.likely_bytes_from(*offset) + SLACK_BYTES) as usize);
    }
    let read = move |(index, tag, offset, standing, max_bytes)| async move {
        let read = read_history(broker, tag, offset, standing, max_bytes);
        // A node that has lost its lead may be cut off, and would wait in vain.
        tokio::select! {
            biased;
            read = read => (index, read),
            () = broker.lead_lost(broker.home(tag)) => (index, Err(NotLeaderOrFollower)),
        }
    };
    let start = Instant::now();
    let in_time =
        futures::stream::iter(reads).take_while(|_| ready(start.elapsed() < HISTORY_TIME));
    let mut reads = in_time.map(read).buffered(width);
    while let Some((index, read)) = reads.next().await {
        let want = &mut wants[index];
        if let (Ok(tag), Err(NotLeaderOrFollower)) = (want.tag, &read) {
            broker.answers.doubt(broker.home(tag));
        }
        let Ok(history) = read.inspect_err(|&error| want.tag = Err(error)) else { continue };
        let history = match history {
            History::NoneBefore(end) if library.passes_empty_batches() => {
                History::Batches(lost_tail(want.offset, end))
            }
            history => history,
        };
        want.is_past_last_record = matches!(history, History::NoneBefore(_));
        if history.is_empty() {
            continue;
        }
        want.records = history.take(budget.allowance(want));
        let taken = want.records.len();
        if !is_little {
            // The next fetch waits for this.
            broker.headroom.lock().reserve(Instant::now(), taken.saturating_sub(BACKGROUND_BYTES));
            backlog_bytes = backlog_bytes.saturating_sub(taken.max(want.max_bytes));
        }
        budget.spend(taken);
        session.turn = index + usize::from(taken > 0);
        if taken == 0 || budget.bytes == 0 || backlog_bytes == 0 {
            break;
        }
    }
}

/// Reads from the partition's own tag, or else from its survivors. At an offset without a record it gives the
/// next record, if there is one: several libraries mishandle a batch that has none.
async fn read_history(
    broker: &Broker,
    tag: Tag,
    mut offset: u64,
    standing: OffsetStatus,
    max_bytes: usize,
) -> Result<History<'_>, ResponseError> {
    let client = &broker.host.client;
    loop {
        match read_from((client, &broker.cursors), tag, offset, standing, max_bytes).await {
            Err(OffsetOutOfRange) => {}
            read => return read,
        }
        match Box::pin(broker.survivors.fetch(client, tag, offset, max_bytes)).await? {
            Compacted::Batches(batches) => return Ok(History::Batches(batches)),
            Compacted::NoneBefore(next) if offset < next && next < standing.end => offset = next,
            Compacted::NoneBefore(next) => return Ok(History::NoneBefore(next)),
        }
    }
}

/// Asks a shard a question that takes no memory: where an offset of one of its partitions is.
async fn answers(broker: &Broker, home: ShardId, (tag, offset): (Tag, u64)) -> bool {
    tokio::select! {
        biased;
        found = broker.host.client.seek(tag.anchor(), tag, Seek::Offset(offset)) => found.is_ok(),
        () = broker.lead_lost(home) => false,
    }
}

fn take_tails(broker: &Broker, wants: &mut [Want], budget: &mut Budget) {
    let tails = broker.tails.view();
    for want in wants {
        let allowance = budget.allowance(want);
        if let (Ok(tag), Some(OffsetStatus { end, ready_bytes: Some(1..), .. })) =
            (want.tag, &mut want.standing)
            && let Some((records, newer_end)) = tails.copy(tag, want.offset, allowance)
        {
            budget.spend(records.len());
            (want.records, *end) = (records.into(), newer_end.max(*end));
        }
    }
}
