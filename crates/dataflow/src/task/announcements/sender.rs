//! What a task tells the readers of one of its outputs.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use tagline_batch::{Batch, BatchBuilder, Unpacker, mark_as_announced};
use tagline_log::{Tag, format};
use tagline_state::Time;

use super::{Announcement, tag_of};
use crate::graph::{Graph, Output};
use crate::plan::PlannedJob;
use crate::task::Part;
use crate::task::operator_chain::OperatorChain;
use crate::watermark::Watermark;

/// The least time between two announcements that have only a new watermark.
const PERIOD: Duration = Duration::from_millis(100);
/// Rows that wait for no window may each have a new timestamp. They get a witness for each such step of event time.
const PROMPT_WITNESS_STEP_MS: Time = 100;
/// An announcement takes no further witness once it has so many, or so many bytes of them.
const MAX_WITNESSES: usize = 32;
const WITNESS_BYTES: usize = 16 << 10;

impl Graph {
    /// Whether the job announces its watermark to the readers of this output.
    ///
    /// It must write the stream after a shuffle, and wait for its watermark itself. Otherwise a quiet input
    /// partition, which the job may well have, would stop its readers' windows.
    pub fn announces(&self, stream: &str) -> bool {
        let is_timed = |output: &Output| {
            let before = self.shuffles.iter().map(|it| &it.received);
            let before = Vec::from_iter(before.filter(|it| output.clock.follows(it)));
            before.iter().any(|it| it.is_awaited())
                && before.iter().all(|it| it.grain().is_some())
                && !self.is_frontier(&output.clock)
        };
        let sinks = Vec::from_iter(self.outputs.iter().filter(|it| it.stream == stream));
        !sinks.is_empty() && sinks.iter().all(|it| it.stage == sinks[0].stage && is_timed(it))
    }
}

/// It is not saved: a new instance just says its watermark again.
pub(in crate::task) struct AnnouncementSender {
    tag: Tag,
    /// The next announcement, but for its watermark and its witnesses.
    template: Announcement,
    /// The least of the watermarks of the stream's sinks.
    clock: Watermark,
    announced: Option<Time>,
    next_at: Duration,
    witness_step: Time,
    /// The step of event time that had the last witness.
    witnessed: Time,
}

impl AnnouncementSender {
    /// Those of the task that has these lanes, and this number in its stage.
    pub fn all(wiring: &PlannedJob, lanes: &[OperatorChain], number: u32) -> Vec<Self> {
        let (job, mut senders) = (&wiring.job, Vec::new());
        for OperatorChain { graph, stage, .. } in lanes.iter().filter(|lane| lane.stage > 0) {
            let streams = job.plan.streams.iter().map(|it| it.name.as_str());
            let written = streams.filter(|&it| graph.written_by(*stage).any(|name| name == it));
            for stream in written.filter(|it| graph.announces(it)) {
                let sinks = graph.outputs.iter().filter(|it| it.stream == stream);
                let clock = Watermark::least(sinks.map(|it| it.clock.clone()).collect());
                let mut shuffles = graph.shuffles.iter().map(|it| &it.received);
                let is_prompt = shuffles.any(|it| it.is_prompt() && clock.follows(it));
                senders.push(Self {
                    tag: tag_of(job, stream),
                    template: Announcement {
                        lineage: job.ticks().space(),
                        generation: job.id.0,
                        sender: number,
                        senders: wiring.layout.stages[*stage].tasks,
                        watermark: Time::MIN,
                        witnesses: Vec::new(),
                    },
                    clock,
                    announced: None,
                    next_at: Duration::ZERO,
                    witness_step: if is_prompt { PROMPT_WITNESS_STEP_MS } else { 1 },
                    witnessed: Time::MIN,
                });
            }
        }
        senders
    }

    pub fn has_news(&self) -> bool {
        Some(self.clock.get()) > self.announced
    }

    /// Marks a commit's batches for the stream, and adds an announcement behind them if one is due.
    pub fn announce(&mut self, now: Duration, outputs: &mut Vec<Part>) {
        let (mut batches, mut latest) = (Vec::new(), Time::MIN);
        for Part { data, .. } in outputs.iter_mut().filter(|it| it.tag.space() == self.tag.space())
        {
            let mut marked = BytesMut::from(std::mem::take(data));
            mark_as_announced(&mut marked);
            *data = marked.freeze();
            let batch = Batch::parse(data).expect("it was written here");
            latest = latest.max(batch.max_timestamp_ms() / self.witness_step);
            batches.push(batch);
        }
        if latest > self.witnessed || self.has_news() && now >= self.next_at {
            let watermark = self.clock.get();
            let witnesses = witnesses(&batches, self.witness_step, watermark);
            // It may go back, or else one row from the future would be the last witness.
            self.witnessed = if batches.is_empty() { self.witnessed } else { latest };
            (self.announced, self.next_at) = (Some(watermark), now + PERIOD);
            let data = format::encode(&Announcement { watermark, witnesses, ..self.template });
            outputs.push(Part { tag: self.tag, count: 1, data: data.into() });
        }
    }
}

/// A batch of the latest row that the watermark has passed, and of the latest in each of the last steps of time that it
/// has not. A deletion shows no time, and is left out.
fn witnesses(batches: &[Batch<'_>], step: Time, watermark: Time) -> Vec<u8> {
    let mut unpackers = Vec::from_iter(batches.iter().map(|_| Unpacker::new()));
    let records = unpackers.iter_mut().zip(batches).flat_map(|(it, &batch)| it.records(batch));
    let mut latest = BTreeMap::new();
    for record in records.flatten().flatten().filter(|it| it.value.is_some()) {
        let open_step = (record.timestamp_ms >= watermark).then(|| record.timestamp_ms / step);
        let kept = latest.entry(open_step).or_insert(record);
        if record.timestamp_ms > kept.timestamp_ms {
            *kept = record;
        }
    }
    let (passed, mut batch, mut data) = (latest.remove(&None), BatchBuilder::default(), Vec::new());
    for record in passed.iter().chain(latest.values().rev()).take(MAX_WITNESSES) {
        let bytes = record.value.map_or(0, <[u8]>::len) + record.key.map_or(0, <[u8]>::len);
        if batch.is_empty() || batch.size() + bytes <= WITNESS_BYTES {
            batch.push_record(record);
        }
    }
    batch.finish(None, &mut data);
    data
}
