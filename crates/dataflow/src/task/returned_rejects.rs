//! Taking the records that later stages have [rejected](crate::Job::reject).
//!
//! A task can write a stream only on its own shard, and a job's rejects are on the shards of its first stage. So other
//! tasks put theirs in a shared tag, which the first task reads. All generations of a job use the same tag, and a new first
//! task goes on from its parent's offsets, so a rescale has nothing to drain.

use std::ops::Range;

use tagline_log::Slice;
use tagline_state::Time;
use tagline_state::encoding::{DecodeError, take};

use super::operator_chain::OperatorChain;
use crate::api::RejectedRecord;
use crate::graph::OperatorContext;

impl OperatorChain {
    /// Takes a slice's rejects at these offsets, or as many as fit in the next marker. Gives how many.
    pub fn receive_rejects(
        &self,
        step: &mut OperatorContext,
        slice: &Slice,
        Range { start, end }: Range<u64>,
    ) -> Result<u64, DecodeError> {
        let rejects = self.graph.returned_rejects.as_ref().ok_or(DecodeError)?;
        let mut items = &slice.data[..];
        for offset in slice.mark.offset..end {
            let (reject, contents): RejectedRecord = take(&mut items)?;
            if offset < start {
                continue;
            } else if step.outbox.is_full() {
                return Ok(offset - start);
            }
            let source = self.graph.inlets.iter().position(|it| it.stream == reject.stream);
            source.inspect(|&source| step.rejected.note_record(step.now, source, &reject));
            reject.pass_on(contents, step, (rejects, slice.mark.logged_ms as Time));
        }
        Ok(end - start)
    }
}
