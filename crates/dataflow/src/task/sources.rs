//! Taking the records of a source's slices, in batches.
//!
//! Producers' batches are often of two or three records, so the batch is made of several slices.

use std::collections::VecDeque;
use std::ops::Range;

use tagline_batch::{Batch, Records, Unpacker};
use tagline_log::{ClockLead, Slice};
use tagline_state::{ProgressCounter, Time};

use super::operator_chain::{OperatorChain, settle};
use super::scout::MAX_MISSES_AHEAD;
use super::{Origin, StreamRecord, TaskError};
use crate::graph::batch::Scouting;
use crate::graph::{OperatorContext, Unpacked, position_of};
use crate::message::{Message, WatermarkCap};

/// The most records that are decoded before the first of them is pushed.
const BATCH_RECORDS: u64 = 64;
/// The most slices that are looked through for those.
const BATCH_SLICES: usize = 32;
/// A larger slice joins no batch that an earlier one began.
const SMALL_SLICE_BYTES: usize = 16 << 10;

/// A slice of the inlet with this number.
#[derive(Clone, Copy)]
pub(super) struct SourceSlice<'a> {
    pub inlet: usize,
    pub slice: &'a Slice,
    /// The slices that follow it in its feed, if they may be decoded already.
    pub upcoming: Option<&'a VecDeque<Slice>>,
    pub birth: Time,
    /// What is known of the jump of the clocks that it was logged after, if there was one.
    pub is_disproved: bool,
    pub is_believed: bool,
}

impl SourceSlice<'_> {
    fn origin(&self, offset: u64) -> Origin {
        let Self { inlet, slice, birth, .. } = *self;
        let record = StreamRecord { inlet: inlet as u32, partition: slice.tag.index(), offset };
        Origin {
            record: Some(record),
            birth: Some(birth),
            position: position_of(slice.mark.stamp),
            ..Origin::new(slice.tag, slice.shard, offset)
        }
    }
}

/// A batch's records from the one with index `first` on.
fn records_from<'a>(
    unpacker: &'a mut Unpacker,
    batch: Batch<'a>,
    first: u32,
) -> Result<Records<'a>, TaskError> {
    let mut records = unpacker.records(batch)?;
    let mut rest = records.clone();
    while first > 0 && rest.next().transpose()?.is_some_and(|it| it.index < first) {
        records = rest.clone();
    }
    Ok(records)
}

/// The same, left as columns if they are stored so.
fn unpack_from<'a>(
    unpacker: &'a mut Unpacker,
    batch: Batch<'a>,
    first: u32,
) -> Result<Unpacked<'a>, TaskError> {
    Ok(match batch.is_columnar() {
        true => Unpacked::Columns(unpacker.columns(batch)?.expect("it has them"), first as usize),
        false => Unpacked::Records(records_from(unpacker, batch, first)?),
    })
}

impl OperatorChain {
    /// Whether the slice has a record at each offset, and no jump of the clocks affects those.
    fn fits_a_batch(&self, slice: &Slice, batch: Batch<'_>) -> bool {
        slice.mark.lead == ClockLead::default()
            && self.graph.span.contains(slice.mark.logged_ms)
            && batch.count() == slice.mark.count
    }

    /// Pushes on the slice's records at these offsets, until the turn is over. Gives the offset of the next.
    pub fn read(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        Range { start: mut offset, end }: Range<u64>,
        unpacker: &mut Unpacker,
    ) -> Result<u64, TaskError> {
        let SourceSlice { inlet, slice, .. } = source;
        let batch = Batch::parse(&slice.data)?;
        let node = &mut self.graph.inlets[inlet];
        node.intake.hold_watermark(batch.is_announced() && node.follows_writer());
        self.show_source_clocks(step);
        if !self.release(step, source, &mut offset, end) {
            return Ok(offset);
        }
        let first = (offset - slice.mark.offset) as u32;
        step.origin = Some(source.origin(offset));
        if !self.fits_a_batch(slice, batch) {
            return self.read_singly(
                step,
                source,
                offset..end,
                records_from(unpacker, batch, first)?,
            );
        }
        let mut records = unpack_from(unpacker, batch, first)?;
        loop {
            let (intake, count) =
                (&mut self.graph.inlets[inlet].intake, BATCH_RECORDS.min(end - offset));
            intake.decode(step, &mut records, count as usize, slice.mark.logged_ms as Time)?;
            if offset + count == end && !step.awaits_schema() {
                break;
            }
            intake.run_ahead(step);
            if !self.release(step, source, &mut offset, end) || step.awaits_schema() {
                return Ok(offset);
            }
        }
        if end == slice.mark.end_offset() {
            self.decode_upcoming(step, source, offset + BATCH_RECORDS, unpacker)?;
        }
        self.graph.inlets[inlet].intake.run_ahead(step);
        self.release(step, source, &mut offset, end);
        Ok(offset)
    }

    /// Scouts a slice from offset `start` on.
    pub fn scout(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        start: u64,
        unpacker: &mut Unpacker,
        scouting: &mut Scouting,
    ) -> Result<(), TaskError> {
        let SourceSlice { inlet, slice: slice @ Slice { mark, .. }, .. } = source;
        let (batch, end) = (Batch::parse(&slice.data)?, mark.end_offset());
        if !self.fits_a_batch(slice, batch) {
            return Ok(());
        }
        let mut records = unpack_from(unpacker, batch, (start - mark.offset) as u32)?;
        let intake = &mut self.graph.inlets[inlet].intake;
        for offset in (start..end).step_by(BATCH_RECORDS as usize) {
            step.origin = Some(source.origin(offset));
            ProgressCounter::beat();
            let count = BATCH_RECORDS.min(end - offset) as usize;
            let is_whole =
                intake.scout(step, &mut records, count, mark.logged_ms as Time, scouting)?;
            if !is_whole || scouting.misses >= MAX_MISSES_AHEAD {
                break;
            }
        }
        Ok(())
    }

    /// Adds the partition's next slices to the batch, as far as they end by offset `limit`.
    fn decode_upcoming(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        limit: u64,
        unpacker: &mut Unpacker,
    ) -> Result<(), TaskError> {
        let SourceSlice { inlet, slice: first, upcoming, .. } = source;
        let (Some(upcoming), mut offset) = (upcoming, first.mark.end_offset()) else {
            return Ok(());
        };
        // An announcement, and for some sources a tick, can raise the watermark beyond any that the batch's own records bring.
        let node = &self.graph.inlets[inlet];
        let ends_at_tick = node.idleness.is_some() || node.follows_log_clock;
        let upcoming = upcoming
            .iter()
            .take_while(|it| !(it.tag.is_announcements() || ends_at_tick && it.tag.is_ticks()));
        for slice in upcoming.take(BATCH_SLICES).filter(|it| it.tag == first.tag) {
            let is_next = (slice.shard, slice.mark.offset) == (first.shard, offset);
            offset = slice.mark.end_offset();
            if !is_next
                || offset > limit
                || step.awaits_schema()
                || slice.data.len() > SMALL_SLICE_BYTES
            {
                break;
            }
            let Some(batch) =
                Batch::parse(&slice.data).ok().filter(|&it| self.fits_a_batch(slice, it))
            else {
                break;
            };
            step.origin.iter_mut().for_each(|origin| origin.move_to(slice.mark.offset));
            let (count, logged) = (slice.mark.count as usize, slice.mark.logged_ms as Time);
            self.graph.inlets[inlet].intake.decode(
                step,
                &mut unpack_from(unpacker, batch, 0)?,
                count,
                logged,
            )?;
        }
        Ok(())
    }

    fn read_singly(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        Range { start: mut offset, end }: Range<u64>,
        mut records: Records<'_>,
    ) -> Result<u64, TaskError> {
        let SourceSlice {
            inlet, slice: Slice { tag, mark, .. }, is_disproved, is_believed, ..
        } = source;
        while offset < end && self.admits(step) {
            // Compaction leaves offsets without a record.
            let next = records.next().transpose()?;
            offset = next.map_or(mark.end_offset(), |it| mark.offset + u64::from(it.index));
            let Some(record) = next.filter(|_| offset < end) else { break };
            let cap = WatermarkCap::new(mark, record.timestamp_ms)
                .disproved(is_disproved)
                .believed(is_believed);
            let (key, value, headers) = (record.key, record.value, record.headers());
            let (partition, logged) = (tag.index(), mark.logged_ms as Time);
            step.origin = Some(source.origin(offset));
            let message = Message { key, value, headers, partition, offset, logged };
            self.graph.inlets[inlet].intake.push(step, &message, cap);
            if step.awaits_schema() {
                break;
            }
            step.raise(&self.graph.source_clocks[inlet], self.graph.inlets[inlet].clock.get());
            offset += 1;
        }
        Ok(offset.min(end))
    }

    /// Releases what has run ahead, from `offset` up to `end`. Says whether more is to be decoded now.
    fn release(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        offset: &mut u64,
        end: u64,
    ) -> bool {
        let (inlet, logged) = (source.inlet, source.slice.mark.logged_ms as Time);
        let last = self.graph.inlets[inlet].intake.seek(*offset).end.min(end);
        while *offset < last && self.admits(step) {
            step.origin = Some(source.origin(*offset));
            let shown = &self.graph.source_clocks[inlet];
            *offset = self.graph.inlets[inlet].intake.release(step, last, logged, shown);
        }
        *offset == last && last < end
    }

    /// Does what is due before the next event, and says whether the turn has room for that.
    #[inline(always)]
    fn admits(&self, step: &mut OperatorContext) -> bool {
        !step.outbox.is_full() && settle(&self.graph, step)
    }
}
