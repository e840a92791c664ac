//! Taking the records of a source's slices, and decoding a batch of them ahead.
//!
//! Producers' batches are often of two or three records, so the batch is made of several slices.

use std::ops::Range;

use tagline_batch::{Batch, Record, Unpacker};
use tagline_log::{ClockLead, Slice};
use tagline_state::Time;

use super::inputs::Input;
use super::operator_chain::{OperatorChain, settle};
use super::{Origin, StreamRecord, Task, TaskError};
use crate::graph::{InputGroup, OperatorContext};
use crate::message::{Message, WatermarkCap};

/// The most records that are decoded before the first of them is pushed.
const BATCH_RECORDS: u64 = 48;
/// The most slices that are looked through for those.
const BATCH_SLICES: usize = 32;

/// A slice of the inlet with this number.
#[derive(Clone, Copy)]
pub(super) struct SourceSlice<'a> {
    pub inlet: usize,
    pub slice: &'a Slice,
    pub birth: Time,
    /// What is known of the jump of the clocks that it was logged after, if there was one.
    pub is_disproved: bool,
    pub is_believed: bool,
}

fn origin(inlet: usize, slice: &Slice, offset: u64) -> Origin {
    let record = StreamRecord { inlet: inlet as u32, partition: slice.tag.index(), offset };
    Origin { record: Some(record), ..Origin::new(slice.tag, slice.shard, offset) }
}

#[inline(always)]
fn message<'a>(slice: &Slice, offset: u64, record: Option<Record<'a>>) -> Message<'a> {
    let (key, value) = record.map_or((None, None), |it| (it.key, it.value));
    Message {
        key,
        value,
        headers: record.map(|it| it.headers()).unwrap_or_default(),
        partition: slice.tag.index(),
        offset,
        logged: slice.mark.logged_ms as Time,
    }
}

impl OperatorChain {
    fn looks_ahead_in(&self, inlet: usize, slice: &Slice) -> bool {
        self.graph.inlets[inlet].intake.looks_ahead()
            && slice.mark.lead == ClockLead::default()
            && self.graph.span.contains(slice.mark.logged_ms)
            && Batch::parse(&slice.data).is_ok_and(|batch| batch.count() == slice.mark.count)
    }

    /// Pushes on the slice's records at these offsets, until the turn is over. Gives the offset of the next.
    pub fn read(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        Range { start: mut offset, end }: Range<u64>,
        unpacker: &mut Unpacker,
    ) -> Result<u64, TaskError> {
        let SourceSlice { inlet, slice, is_disproved, is_believed, .. } = source;
        self.show_source_clocks(step);
        if !self.push_decoded(step, source, &mut offset, end) {
            return Ok(offset);
        }
        let (mark, first) = (slice.mark, (offset - slice.mark.offset) as u32);
        let mut records = unpacker.records(Batch::parse(&slice.data)?)?;
        let mut rest = records.clone();
        while first > 0 && rest.next().transpose()?.is_some_and(|it| it.index < first) {
            records = rest.clone();
        }
        while self.looks_ahead_in(inlet, slice) {
            for offset in offset..end.min(offset + BATCH_RECORDS) {
                step.origin = Some(origin(inlet, slice, offset));
                let Some(record) = records.next() else { return Err(TaskError::Lost(slice.tag)) };
                self.graph.inlets[inlet].intake.decode_ahead(&message(
                    slice,
                    offset,
                    Some(record?),
                ));
            }
            if !self.push_decoded(step, source, &mut offset, end) {
                return Ok(offset);
            }
        }
        while offset < end && self.admits(step) {
            // Compaction leaves offsets without a record.
            let next = records.next().transpose()?;
            offset = next.map_or(mark.end_offset(), |it| mark.offset + u64::from(it.index));
            let Some(record) = next.filter(|_| offset < end) else { break };
            let cap = WatermarkCap::new(&mark, record.timestamp_ms)
                .disproved(is_disproved)
                .believed(is_believed);
            step.origin =
                Some(Origin { birth: Some(source.birth), ..origin(inlet, slice, offset) });
            self.graph.inlets[inlet].intake.push(step, &message(slice, offset, Some(record)), cap);
            self.show_source_clock(step, inlet);
            offset += 1;
        }
        Ok(offset.min(end))
    }

    /// Pushes on what was decoded ahead, from `offset` up to `end`. Says whether more is to be pushed now.
    fn push_decoded(
        &mut self,
        step: &mut OperatorContext,
        source: SourceSlice<'_>,
        offset: &mut u64,
        end: u64,
    ) -> bool {
        let SourceSlice { inlet, slice, birth, .. } = source;
        let intake = &mut self.graph.inlets[inlet].intake;
        intake.seek(*offset);
        let last = intake.decoded_end().min(end);
        while *offset < last && self.admits(step) {
            step.origin = Some(Origin { birth: Some(birth), ..origin(inlet, slice, *offset) });
            self.graph.inlets[inlet].intake.push_decoded(step, &message(slice, *offset, None));
            self.show_source_clock(step, inlet);
            *offset += 1;
        }
        *offset == last && last < end
    }

    /// Does what is due before the next event, and says whether the turn has room for that.
    #[inline(always)]
    fn admits(&self, step: &mut OperatorContext) -> bool {
        !step.outbox.is_full() && settle(&self.graph, step)
    }

    #[inline(always)]
    fn show_source_clock(&self, step: &mut OperatorContext, inlet: usize) {
        step.raise(&self.graph.source_clocks[inlet], self.graph.inlets[inlet].clock.get());
    }
}

impl Task {
    /// Decodes a batch from the small slices at the front of a feed. Gives how many slices it looked at.
    pub(super) fn decode_ahead(
        &mut self,
        feed: InputGroup,
        unpacker: &mut Unpacker,
    ) -> Result<usize, TaskError> {
        let queue = &self.inputs.queues[&feed];
        // All that comes before a suspect record must be committed before that is touched.
        if queue.len() < 2 || self.lanes[0].stage > 0 || self.suspect.is_some() {
            return Ok(queue.len());
        }
        let mut room = BATCH_RECORDS;
        for (number, slice) in queue.iter().take(BATCH_SLICES).enumerate() {
            let Some(&(_, Input::Source { lane, inlet })) = self.inputs.roles.get(&slice.tag)
            else {
                continue;
            };
            if !self.lanes[lane].looks_ahead_in(inlet, slice) {
                continue;
            }
            let intake = &mut self.lanes[lane].graph.inlets[inlet].intake;
            if intake.decoded_end() != slice.mark.offset {
                continue;
            }
            let Some(left) = room.checked_sub(slice.mark.count.into()) else { return Ok(number) };
            room = left;
            let records = unpacker.records(Batch::parse(&slice.data)?)?;
            for (offset, record) in (slice.mark.offset..).zip(records) {
                self.step.origin = Some(origin(inlet, slice, offset));
                intake.decode_ahead(&message(slice, offset, Some(record?)));
            }
        }
        Ok(BATCH_SLICES)
    }
}
