//! Watermarks from one job to the jobs that read its output.
//!
//! After a shuffle, several tasks may write one partition of an output, and none another. After an outage, each writes
//! its backlog at its own pace. So the times in one partition say nothing of the rows that are still to come.
//!
//! Each [writing task](sender) therefore *announces* its watermark, in the marker that has the rows which it covers or a
//! later one. It marks its batches, and those move no watermark of a [reading task](receiver) by themselves.
//!
//! The reader may take its time from any column, such as the start of the writer's window, so it cannot use the
//! writer's watermark as its own. An announcement therefore brings copies of some of the marker's rows, its *witnesses*. Once
//! every writing task has passed a witness's timestamp, the reader's watermark moves in all partitions as that row would
//! move it. So the stream acts as one partition in the order of the writer's event time.
//!
//! A job that does not wait for its watermark, such as a `DISTINCT`, announces its [age](super::aging) instead: how far
//! it has written all that follows from its input. A witness is then dated by the age of the input that it came from.
//! If its input is announced too, it [holds that age back](relay), and announces even if it has no shuffle. Otherwise a job
//! without a shuffle speaks only for the partitions that it never writes, and for those that its input's writer never does.
//!
//! Announcements are in the stream's [own tag](Tag::announcements), and go as its records do. To miss one only delays
//! a watermark. `journal/chained-jobs.md` has the designs that were turned down.

mod receiver;
mod relay;
mod sender;
mod witnesses;

use serde::{Deserialize, Serialize};
use tagline_log::Tag;
use tagline_log::format::FieldSince;
use tagline_metadata::Job;
use tagline_state::Time;

pub(super) use receiver::AnnouncementReceiver;
pub(super) use sender::AnnouncementSender;

#[derive(Serialize, Deserialize)]
struct Announcement {
    /// The first space of the writing job's first generation, which tells it from a job that wrote the stream before.
    lineage: u32,
    /// The id of its present generation.
    generation: u32,
    /// The task's number in its stage, and how many tasks that has. With no tasks, it says that this generation announces nothing.
    sender: u32,
    senders: u32,
    /// The task has written all its rows with earlier timestamps, but for late ones.
    watermark: Time,
    /// A batch of records, or nothing.
    witnesses: Vec<u8>,
    /// Set if the watermark is an age. The input that led to the witnesses was logged no later than this.
    witness_age: Option<Time>,
    /// A watermark above this has passed all rows of this marker, and of those up to the task's next announcement.
    bound: Time,
    /// If the watermark is an age, the log's time at that age. No witness that it passes counts as later than this.
    settled_ms: Option<Time>,
    /// Set by a generation that announces nothing, if it never writes the partitions from this one on. The witnesses then
    /// move those partitions' watermarks at once, since no row can be late there.
    #[serde(with = "FieldSince::<23>")]
    unwritten_from: Option<u32>,
}

/// The tag with the announcements for one of a job's streams.
fn tag_of(job: &Job, stream: &str) -> Tag {
    Tag::announcements(job.tag(stream, 0).expect("a job's stream has a partition"))
}
