//! What a replica that has restarted, or lost its disk, must learn before it counts again.

pub(crate) mod clean_stop;
mod cold_start;
pub(crate) mod enrolment;
mod history_check;
pub(crate) mod poll;
pub(crate) mod recovery;
pub(crate) mod vm_rollback;
