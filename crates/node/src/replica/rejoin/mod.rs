//! What a replica that has restarted, or lost its disk, must learn before it counts again.

pub(crate) mod clean_stop;
pub(crate) mod cold_start;
pub(crate) mod crash_note;
pub(crate) mod enrolment;
pub(crate) mod forced_recovery;
pub(crate) mod history_check;
pub(crate) mod poll;
mod poll_messages;
