//! Serving subscriptions and reads.

pub(crate) mod backup_reads;
pub(crate) mod store_reads;
pub(crate) mod subscriptions;
mod tag_subscribers;
