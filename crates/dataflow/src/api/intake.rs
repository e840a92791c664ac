//! A source at work in one partition: decoding records, rejecting bad ones, and raising the watermark.
//!
//! Records are decoded into [batches](crate::graph::batch). Only those that follow a jump of the clocks or an outage, or that
//! compaction has thinned out, are pushed one by one.

use std::ops::Range;
use std::rc::Rc;

use tagline_batch::BatchError;
use tagline_schema::SchemaId;
use tagline_state::Time;

use super::binary_records::BinaryRecords;
use super::columns::ColumnReader;
use super::rejects::{RecordContents, Reject, RejectedRecord};
use super::source_batch::{BatchWriter, Decoding, SourceBatch, TimeOf, empty_message};
use crate::graph::batch::{RunAhead, Scouting};
use crate::graph::input_meter::InputMeter;
use crate::graph::{Downstream, Intake, OperatorContext, Origin, Unpacked};
use crate::message::{Decoded, LogClocks, Message, WatermarkCap};
use crate::watermark::Watermark;

pub(super) type Decoder<T> = Box<dyn FnMut(&Message<'_>, LogClocks) -> Decoding<T>>;

pub(super) struct SourceIntake<T> {
    pub stream: String,
    pub decode: Decoder<T>,
    pub read_columns: Option<ColumnReader<T>>,
    /// Set if it reads Avro and Protobuf.
    pub binary: Option<BinaryRecords<T>>,
    pub time_of: Option<Box<TimeOf<T>>>,
    pub lateness: Time,
    pub is_steady: bool,
    pub is_provisional: bool,
    pub is_timed_by_log: bool,
    /// See [`Intake::hold_watermark`].
    pub is_watermark_held: bool,
    pub watermark: Watermark,
    pub uncapped: Watermark,
    pub meter: Rc<InputMeter>,
    pub events: Downstream<T>,
    pub rejects: Downstream<RejectedRecord>,
    pub batch: SourceBatch<T>,
}

fn origin_of(step: &mut OperatorContext) -> &mut Origin {
    step.origin.as_mut().expect("a partition is being read")
}

impl<T> SourceIntake<T> {
    /// Gives nothing if the task must first get the record's schema.
    fn decode_one(
        &mut self,
        step: &mut OperatorContext,
        message: &Message<'_>,
        cap: WatermarkCap,
    ) -> Option<Decoding<T>> {
        let Some(binary) = &mut self.binary else {
            return Some((self.decode)(message, cap.clocks()));
        };
        let decoded =
            binary.decode(step.schemas.of_feed(), &mut self.decode, message, cap.clocks());
        decoded.map_err(|id| step.schemas.wait_for(id, message.logged)).ok()
    }

    fn timed(&self, mut decoded: Decoded<T>) -> Decoded<T> {
        if let (Decoded::Event(event, time), Some(time_of)) = (&mut decoded, &self.time_of) {
            *time = time_of(event);
        }
        decoded
    }

    /// Whether events are rejected, since no watermark is later, and they could not wait for other partitions'.
    fn has_ended(&self) -> bool {
        self.watermark.get() >= Time::MAX - self.lateness && self.watermark.leads_to_sorter()
    }

    #[inline]
    fn watermark_of(&self, decoded: &Decoded<T>, message: &Message<'_>, cap: WatermarkCap) -> Time {
        let is_capped = (self.is_steady && !(self.is_provisional && cap.is_believed))
            || (cap.is_disproved && !self.is_timed_by_log);
        let (hold, logged) = (cap.hold, message.logged);
        let cap = if is_capped { cap } else { WatermarkCap::plain(logged) };
        let watermark = decoded.watermark(cap, self.lateness);
        match hold > 0 && !self.is_timed_by_log {
            true => watermark.min(decoded.held_time(logged, hold).saturating_sub(self.lateness)),
            false => watermark,
        }
    }

    fn admit(
        &mut self,
        step: &mut OperatorContext,
        decoded: Decoding<T>,
        (message, contents): (&Message<'_>, Option<Box<RecordContents>>),
        cap: WatermarkCap,
    ) {
        let decoded = match decoded {
            Ok(Decoded::Event(..)) if self.has_ended() => {
                let error = "an event follows the heartbeat of Time::MAX that ended its partition";
                return self.reject(step, (message, contents), error.into());
            }
            Ok(decoded) => self.timed(decoded),
            Err(error) => return self.reject(step, (message, contents), error),
        };
        let is_held = self.is_watermark_held && matches!(decoded, Decoded::Event(..));
        let reached = if is_held { Time::MIN } else { self.watermark_of(&decoded, message, cap) };
        if !is_held && reached < decoded.time().saturating_sub(self.lateness) {
            self.uncapped
                .raise(decoded.watermark(WatermarkCap::plain(message.logged), self.lateness));
        }
        if let Decoded::Event(event, time) = decoded {
            self.meter.note_events(step.now, message.offset, message.logged, &[time]);
            self.events.push_at(step, time, event);
        }
        self.watermark.raise(reached);
    }

    /// Releases events up to offset `end` or a pause. All that see the same watermark go together.
    #[inline]
    fn release_events(
        &mut self,
        step: &mut OperatorContext,
        end: u64,
        logged: Time,
        shown: &Watermark,
    ) {
        let Self { batch, watermark, meter, lateness, is_watermark_held, .. } = self;
        let cap = if *is_watermark_held { Time::MIN } else { logged };
        let watermark_after = |time: Time| time.min(cap).saturating_sub(*lateness);
        loop {
            let (offset, before) = (batch.next_offset, watermark.get());
            let rise = batch.times_before(end).iter().position(|&it| watermark_after(it) > before);
            let next = batch.release_held(step, rise.map_or(end, |at| offset + at as u64 + 1));
            let times = batch.times_before(next);
            meter.note_events(step.now, offset, logged, times);
            let latest = times.iter().copied().fold(Time::MIN, Time::max);
            if latest > logged {
                self.uncapped.raise(watermark_after(latest));
            }
            watermark.raise(watermark_after(latest));
            step.raise(shown, watermark.get());
            batch.next_offset = next;
            if next == end || step.must_pause() {
                return;
            }
        }
    }

    /// Adds records to its own batch or to an `other`. Gives the schema at which it had to stop, if it did.
    fn decode_into(
        &mut self,
        other: Option<&mut SourceBatch<T>>,
        step: &mut OperatorContext,
        records: &mut Unpacked<'_>,
        count: usize,
        logged: Time,
    ) -> Result<Option<SchemaId>, BatchError> {
        let Self { batch, decode, read_columns, binary, time_of, .. } = self;
        let batch = other.unwrap_or(batch);
        batch.rows.reserve(count);
        let origin = step.origin.as_mut().expect("a partition is being read");
        let mut batch = BatchWriter { batch, origin, time_of: time_of.as_deref(), logged };
        let clocks = WatermarkCap::plain(logged).clocks();
        match records {
            Unpacked::Records(records) => {
                let mut binary = binary.as_mut().map(|it| (it, step.schemas.of_feed()));
                for record in records.take(count) {
                    let (message, record) = (batch.next_message(), record?);
                    let (key, value, headers) = (record.key, record.value, record.headers());
                    let message = Message { key, value, headers, ..message };
                    let decoded = match &mut binary {
                        Some((binary, schemas)) => binary.decode(schemas, decode, &message, clocks),
                        None => Ok(decode(&message, clocks)),
                    };
                    match decoded {
                        Ok(decoded) => batch.add_decoding(decoded, &message),
                        Err(id) => return Ok(Some(id)),
                    }
                }
            }
            Unpacked::Columns(columns, first) => {
                let (mut rows, mut json) = (*first..columns.len().min(*first + count), Vec::new());
                *first = rows.end;
                loop {
                    read_columns.iter_mut().for_each(|read| read(*columns, &mut rows, &mut batch));
                    let Some(row) = rows.next().map(|index| columns.row(index)) else { break };
                    json.clear();
                    row.write_value(&mut json);
                    let (key, value, headers) = (row.key(), Some(&json[..]), row.headers());
                    let message = Message { key, value, headers, ..batch.next_message() };
                    batch.add_decoding(decode(&message, clocks), &message);
                }
            }
        }
        Ok(None)
    }

    /// A message that was decoded earlier is empty, and then its `contents` were copied if they are wanted.
    #[cold]
    fn reject(
        &self,
        step: &mut OperatorContext,
        (message, contents): (&Message<'_>, Option<Box<RecordContents>>),
        error: String,
    ) {
        let Message { partition, offset, logged, .. } = *message;
        let contents = contents.or_else(|| self.batch.contents_of(message)).unwrap_or_default();
        let reject = Reject { stream: self.stream.clone(), partition, offset, error };
        self.meter.note_reject(step.now, offset, &reject.error);
        reject.pass_on(*contents, step, (&self.rejects, logged));
    }
}

impl<T: 'static> Intake for SourceIntake<T> {
    fn push(&mut self, step: &mut OperatorContext, message: &Message<'_>, cap: WatermarkCap) {
        if let Some(decoded) = self.decode_one(step, message, cap) {
            self.admit(step, decoded, (message, None), cap);
        }
    }

    fn peek(
        &mut self,
        step: &mut OperatorContext,
        message: &Message<'_>,
        cap: WatermarkCap,
    ) -> Option<Time> {
        let decoded = self.decode_one(step, message, cap)?.ok()?;
        Some(self.watermark_of(&self.timed(decoded), message, cap))
    }

    fn hold_watermark(&mut self, is_held: bool) {
        self.is_watermark_held = is_held;
    }

    fn seek(&mut self, offset: u64) -> Range<u64> {
        if offset != self.batch.next_offset {
            self.batch.restart_at(offset);
        }
        offset..self.batch.end_offset()
    }

    fn decode(
        &mut self,
        step: &mut OperatorContext,
        records: &mut Unpacked<'_>,
        count: usize,
        logged: Time,
    ) -> Result<(), BatchError> {
        self.batch.may_have_ended |= self.has_ended();
        let wanted = self.decode_into(None, step, records, count, logged)?;
        wanted.into_iter().for_each(|id| step.schemas.wait_for(id, logged));
        Ok(())
    }

    fn scout(
        &mut self,
        step: &mut OperatorContext,
        records: &mut Unpacked<'_>,
        count: usize,
        logged: Time,
        scouting: &mut Scouting,
    ) -> Result<bool, BatchError> {
        let mut batch = SourceBatch::new(Rc::default());
        batch.restart_at(origin_of(step).offset);
        batch.may_have_ended = self.has_ended();
        let wanted = self.decode_into(Some(&mut batch), step, records, count, logged)?;
        let (origin, watermark) = (origin_of(step), (&self.watermark, Time::MIN));
        let mut run =
            RunAhead { origin, watermark, held: &mut batch.held, scouting: Some(scouting) };
        self.events.push_batch(&mut run, batch.rows);
        Ok(wanted.is_none())
    }

    fn run_ahead(&mut self, step: &mut OperatorContext) {
        let ahead = self.batch.latest_time().saturating_sub(self.lateness);
        let watermark = (&self.watermark, ahead.max(self.watermark.get()).max(self.uncapped.get()));
        let (origin, held) = (origin_of(step), &mut self.batch.held);
        let mut run = RunAhead { origin, watermark, held, scouting: None };
        self.events.push_batch(&mut run, std::mem::take(&mut self.batch.rows));
    }

    fn release(
        &mut self,
        step: &mut OperatorContext,
        end: u64,
        logged: Time,
        shown: &Watermark,
    ) -> u64 {
        let next = self.batch.next_offset;
        if let Some((offset, decoded, contents)) =
            self.batch.singles.pop_front_if(|it| it.0 == next)
        {
            origin_of(step).move_to(offset);
            let message = empty_message(origin_of(step), logged);
            self.admit(step, decoded, (&message, contents), WatermarkCap::plain(logged));
            step.raise(shown, self.watermark.get());
            self.batch.next_offset += 1;
        } else {
            let end = self.batch.singles.front().map_or(end, |it| it.0.min(end));
            self.release_events(step, end, logged, shown);
        }
        let next = self.batch.next_offset;
        if next == self.batch.end_offset() {
            self.batch.restart_at(next);
        }
        next
    }
}
