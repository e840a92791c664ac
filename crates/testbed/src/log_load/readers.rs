//! One thread's share of the readers: a read of its own for each tag, and a check of every slice.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::{Command, Cursor, Event, Order, Position, ReadSpec, Session, Slice, Tag};

use super::{Label, Run};
use crate::oracle::Latencies;

const TRIM_EVERY: Duration = Duration::from_secs(1);
/// Long enough for the subscriptions to be in place before the first record is due.
const SETTLING_TIME: Duration = Duration::from_millis(500);

struct Reader {
    tag: Tag,
    /// The number that each writer's next slice must have.
    expected: Vec<u32>,
    last: Position,
    cursor: Cursor,
}

pub(super) async fn run(run: &Run<'_>, nth: usize) {
    let (mut transport, mut session) = run.target.session();
    let order = run.traffic.shared.unwrap_or(Order::Ordered);
    let follow = |&tag: &Tag| {
        let (expected, last, cursor) =
            (vec![0; run.traffic.writers], Position::default(), Cursor::default());
        (
            session.read(ReadSpec { order, ..ReadSpec::new([tag]) }),
            Reader { tag, expected, last, cursor },
        )
    };
    let mut readers: FxHashMap<_, _> =
        run.tags.iter().skip(nth).step_by(run.traffic.threads).map(follow).collect();
    let settled = tokio::time::Instant::now() + SETTLING_TIME;
    while tokio::time::Instant::now() < settled {
        _ = tokio::time::timeout_at(settled, transport.exchange(&mut session)).await;
    }

    let (started, mut latencies, mut next_trim) = (run.start(), Latencies::default(), TRIM_EVERY);
    while !run.is_over.load(Relaxed) {
        if run.traffic.readers_pause.contains(&started.elapsed()) {
            std::thread::sleep(run.traffic.readers_pause.end.saturating_sub(started.elapsed()));
        }
        transport.exchange(&mut session).await;
        let (now, mut read, mut wrong) = (started.elapsed(), 0, 0);
        while let Some(event) = session.poll_event() {
            let Event::Readable(key) = event else { continue };
            let reader = readers.get_mut(&key).expect("every read has a reader");
            let taken = session.take(key).inspect_err(|_| wrong += 1);
            for slice in taken.into_iter().flatten().flat_map(|batch| batch.slices) {
                read += 1;
                match reader.check(&slice, order) {
                    Some(due) => latencies.record(due, now),
                    None => wrong += 1,
                }
            }
        }
        run.read.fetch_add(read, Relaxed);
        run.wrong.fetch_add(wrong, Relaxed);
        if run.traffic.trim && now >= next_trim {
            next_trim = now + TRIM_EVERY;
            trim(run, &mut session, readers.values());
        }
    }
    run.latencies.lock().add(&latencies);
}

impl Reader {
    /// When the slice was due, if it is the one that should come next from its writer.
    fn check(&mut self, slice: &Slice, order: Order) -> Option<Duration> {
        let label = Label::read(&slice.data)?;
        let expected =
            std::mem::replace(self.expected.get_mut(label.writer as usize)?, label.number + 1);
        let previous = std::mem::replace(&mut self.last, slice.position());
        self.cursor.advance(slice.position());
        let is_in_order = order == Order::Ahead || previous < self.last;
        (slice.tag == self.tag && label.number == expected && is_in_order).then_some(label.due)
    }
}

fn trim<'a>(run: &Run, session: &mut Session, readers: impl Iterator<Item = &'a Reader>) {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    for Reader { tag, cursor, .. } in readers {
        for &shard in run.target.shards.iter().filter(|&&it| tag.is_shared() || it == tag.anchor())
        {
            by_shard.entry(shard).or_default().push((*tag, cursor.on(shard)));
        }
    }
    for (shard, trims) in by_shard {
        session.call(shard, Command::Trim(trims));
    }
}
