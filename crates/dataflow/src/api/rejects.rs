//! The records that a job rejects, whether a source could not decode them or a later step found them bad.

use serde::{Deserialize, Serialize};
use tagline_state::Time;
use tagline_state::encoding::put;

use super::job::Job;
use super::stream::Stream;
use crate::graph::{Downstream, OperatorContext};
use crate::message::Message;
use crate::watermark::Watermark;

/// An error may quote any amount of its record, and the reject must still fit in a marker.
const MAX_ERROR_BYTES: usize = 1024;

/// A record that could not be decoded: see [`Job::rejects`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reject {
    /// Its stream.
    pub stream: String,
    /// Its partition.
    pub partition: u32,
    /// Its offset in that partition.
    pub offset: u64,
    /// What was wrong with it, cut to 1 KiB.
    pub error: String,
}

impl Reject {
    /// Passes it on to the job's `rejects`, or else fails the task.
    pub(crate) fn pass_on(
        mut self,
        contents: RecordContents,
        step: &mut OperatorContext,
        (rejects, logged): (&Downstream<RejectedRecord>, Time),
    ) {
        self.error.truncate(self.error.floor_char_boundary(MAX_ERROR_BYTES));
        assert!(rejects.is_attached(), "{}; use Job::rejects to pass such records", self.error);
        rejects.push_at(step, logged, (self, contents));
    }
}

/// A copy of a record's key and value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordContents {
    /// Its key, unless that is null.
    pub key: Option<Vec<u8>>,
    /// Its value, unless that is null.
    pub value: Option<Vec<u8>>,
    /// Whether either had over [`RecordContents::MAX_BYTES`], and was cut there.
    pub is_truncated: bool,
}

impl RecordContents {
    /// Both still fit in one record if they are written as JSON that escapes every byte.
    pub const MAX_BYTES: usize = 256 << 10;

    /// Copies those of a message.
    pub fn of(&Message { key, value, .. }: &Message<'_>) -> Self {
        let is_truncated = key.iter().chain(&value).any(|it| it.len() > Self::MAX_BYTES);
        let cut = |bytes: &[u8]| bytes[..bytes.len().min(Self::MAX_BYTES)].to_vec();
        Self { key: key.map(cut), value: value.map(cut), is_truncated }
    }
}

/// A reject, and what its record had.
pub type RejectedRecord = (Reject, RecordContents);

/// The streams that a job has asked for.
#[derive(Default)]
pub(super) struct RejectStreams {
    plain: Vec<Downstream<Reject>>,
    with_contents: Vec<Downstream<RejectedRecord>>,
}

impl Job {
    /// The records of all sources that could not be decoded. A job that does not take them stops
    /// at such a record, and shows it in `tagline status`. Each call gives a stream of all of them.
    pub fn rejects(&mut self) -> Stream<Reject> {
        let stream = self.timeless_stream();
        self.reject_streams.plain.push(stream.outlet.clone());
        stream
    }

    /// The same, each with its record's key and value.
    pub fn rejects_with_contents(&mut self) -> Stream<RejectedRecord> {
        let stream = self.timeless_stream();
        self.reject_streams.with_contents.push(stream.outlet.clone());
        self.graph.borrow().keeps_rejected_contents.set(true);
        stream
    }

    fn timeless_stream<T: 'static>(&self) -> Stream<T> {
        Stream::new(self.graph.clone(), Watermark::least(Vec::new()), Vec::new())
    }

    /// Adds records that a later step has found bad to the job's [rejects](Job::rejects), each exactly once.
    ///
    /// They are sent back to the job's first task, so this is for few records. An upgrade can add a call of it, but
    /// cannot remove the last.
    pub fn reject(&mut self, records: Stream<RejectedRecord>) {
        self.graph.borrow_mut().returned_rejects = Some(self.rejects.clone());
        records.outlet.attach_in_order(|step, record| {
            step.outbox.return_reject(|out| put(out, &record));
        });
    }

    /// Sends each reject to every stream that takes them. If none does, a bad record stops the job.
    pub(super) fn connect_rejects(&mut self) {
        let RejectStreams { plain, with_contents } = std::mem::take(&mut self.reject_streams);
        if plain.iter().any(Downstream::is_attached)
            || with_contents.iter().any(Downstream::is_attached)
        {
            self.rejects.attach(move |step, record: RejectedRecord| {
                plain.iter().for_each(|stream| stream.push(step, record.0.clone()));
                with_contents.iter().for_each(|stream| stream.push(step, record.clone()));
            });
        }
    }
}
