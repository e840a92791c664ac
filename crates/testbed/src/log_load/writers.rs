//! One thread's share of the writers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::BytesMut;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tagline_log::{Event, Record, Session, Tag, Transport, WriterId, WriterKey, WriterSpec};
use tokio::sync::Notify;

use super::{Label, PATIENCE, Run, block_on};

/// The shortest sleep of an open-loop writer. The wait counts towards latency.
const PACE: Duration = Duration::from_micros(250);
/// How much a thread keeps unsaved when it writes as fast as it can.
const FLAT_OUT_BYTES: usize = 2 << 20;
/// How much of its schedule an open-loop thread keeps unsaved. Further records wait their turn,
/// which counts towards their latency, and those still waiting when the run ends are not written.
const MOST_UNSAVED: Duration = Duration::from_secs(1);
/// The same, at rates so high that a second's records would crowd the memory.
const MOST_UNSAVED_RECORDS: u64 = 100_000;

struct Writer {
    id: u32,
    key: WriterKey,
    /// Its entry in [`Crew::tags`].
    home: usize,
    /// How many slices it has written to each of its tags.
    counts: Vec<u32>,
}

struct Crew<'a> {
    run: &'a Run<'a>,
    transport: Transport,
    session: Session,
    writers: Vec<Writer>,
    /// For each shard, the tags that its writers may write, each with its place in their counts.
    /// A list for each writer would not fit in the cache, and the load would limit the rate.
    tags: Vec<Vec<(Tag, usize)>>,
    rng: SmallRng,
    buffer: BytesMut,
    opened: usize,
    appended: u64,
    saved: u64,
}

pub(super) fn run(run: &Run, nth: usize) -> Result<()> {
    let (alarm, is_done) = (Notify::new(), AtomicBool::new(false));
    thread::scope(|scope| {
        let outcome = block_on(async {
            let mut crew = Crew::new(run, nth);
            let opened = crew.settle(|crew| crew.opened == crew.writers.len()).await;
            let started = run.start();
            opened?;
            // The threads' records interleave evenly. The runtime's timer is too coarse for that.
            let gap = run.traffic.rate.map(|rate| Duration::from_secs_f64(1.0 / rate));
            let schedule = gap.map(|gap| (gap * nth as u32, gap * run.traffic.threads as u32));
            if let Some((first, gap)) = schedule {
                let (alarm, is_done) = (&alarm, &is_done);
                scope.spawn(move || ring(alarm, started + first, gap.max(PACE), is_done));
            }
            crew.write(started, schedule, &alarm).await
        });
        is_done.store(true, Relaxed);
        outcome
    })
}

fn ring(alarm: &Notify, mut next: Instant, gap: Duration, is_done: &AtomicBool) {
    while !is_done.load(Relaxed) {
        thread::sleep(next.saturating_duration_since(Instant::now()));
        alarm.notify_one();
        next += gap;
    }
}

impl<'a> Crew<'a> {
    fn new(run: &'a Run<'a>, nth: usize) -> Self {
        let (transport, mut session) = run.target.session();
        let tags_of = |&home| {
            let tags =
                run.tags.iter().copied().filter(|tag| tag.is_shared() || tag.anchor() == home);
            Vec::from_iter(tags.zip(0..))
        };
        let tags = Vec::from_iter(run.target.shards.iter().map(tags_of));
        let open = |id: usize| {
            let (home, nth_home) = (run.target.home(id), id % tags.len());
            session.join(home, tags[nth_home].iter().map(|&(tag, _)| tag));
            let name = WriterId(rand::random::<u64>() | 1 << 63);
            let key = session.open_writer(WriterSpec { id: name, home, claim: 0, reserved: false });
            Writer { id: id as u32, key, home: nth_home, counts: vec![0; tags[nth_home].len()] }
        };
        let writers = (nth..run.traffic.writers).step_by(run.traffic.threads).map(open).collect();
        let (rng, buffer) = (SmallRng::seed_from_u64(rand::random()), BytesMut::new());
        Self {
            run,
            transport,
            session,
            writers,
            tags,
            rng,
            buffer,
            opened: 0,
            appended: 0,
            saved: 0,
        }
    }

    /// `schedule` has when the first record is due, and the time between two.
    async fn write(
        &mut self,
        started: Instant,
        schedule: Option<(Duration, Duration)>,
        alarm: &Notify,
    ) -> Result<()> {
        let traffic = self.run.traffic;
        let flat_out = (FLAT_OUT_BYTES / (traffic.tags_per_record * traffic.slice_bytes)) as u64;
        let mut now = started.elapsed();
        while now < traffic.duration && !self.writers.is_empty() {
            match schedule {
                Some((first, gap)) => {
                    let most_unsaved =
                        MOST_UNSAVED_RECORDS.min(MOST_UNSAVED.div_duration_f64(gap) as u64);
                    while let due = first + gap.mul_f64(self.appended as f64)
                        && due <= now
                        && self.appended <= self.saved + most_unsaved
                    {
                        self.append(due)?;
                    }
                }
                None => {
                    while self.appended <= self.saved + flat_out {
                        self.append(now)?;
                    }
                }
            }
            tokio::select! {
                biased;
                () = self.transport.exchange(&mut self.session) => self.handle_events()?,
                () = alarm.notified() => {}
            }
            now = started.elapsed();
        }
        self.run.written.fetch_add(self.appended * traffic.tags_per_record as u64, Relaxed);
        self.settle(|crew| crew.saved == crew.appended).await
    }

    fn append(&mut self, due: Duration) -> Result<()> {
        let (traffic, turn) = (self.run.traffic, self.appended as usize % self.writers.len());
        let (writer, mut record) = (&mut self.writers[turn], Record::new());
        self.buffer.reserve(traffic.tags_per_record * traffic.slice_bytes);
        let (picked, _) =
            self.tags[writer.home].partial_shuffle(&mut self.rng, traffic.tags_per_record);
        picked.sort_unstable_by_key(|&(tag, _)| tag);
        for &(_, place) in &*picked {
            let number = writer.counts[place];
            Label { writer: writer.id, number, due }.write(traffic.slice_bytes, &mut self.buffer);
            writer.counts[place] += 1;
        }
        let mut data = self.buffer.split().freeze();
        for &(tag, _) in &*picked {
            record.push(tag, 1, data.split_to(traffic.slice_bytes));
        }
        self.session.append(writer.key, record)?;
        self.appended += 1;
        Ok(())
    }

    async fn settle(&mut self, is_settled: impl Fn(&Self) -> bool) -> Result<()> {
        let mut advanced_at = Instant::now();
        while !is_settled(self) {
            let before = (self.opened, self.saved);
            ensure!(
                advanced_at.elapsed() < PATIENCE,
                "the cluster has answered nothing for {PATIENCE:?}: {} of a thread's {} writers \
                 are open, and {} of its {} records are saved",
                self.opened,
                self.writers.len(),
                self.saved,
                self.appended,
            );
            self.transport.exchange(&mut self.session).await;
            self.handle_events()?;
            if (self.opened, self.saved) != before {
                advanced_at = Instant::now();
            }
        }
        Ok(())
    }

    fn handle_events(&mut self) -> Result<()> {
        let saved_before = self.saved;
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Opened { .. } => self.opened += 1,
                Event::Saved { numbers, .. } => self.saved += numbers.end - numbers.start,
                Event::Ended { refusal, .. } => bail!("an append was refused: {refusal}"),
                _ => {}
            }
        }
        self.run.saved.fetch_add(self.saved - saved_before, Relaxed);
        Ok(())
    }
}
