//! Finding what a replica lacks or has wrong, and fetching it from the others.

pub(crate) mod backfill;
pub(crate) mod catch_up;
pub(crate) mod consistency_check;
pub(crate) mod copies;
pub(crate) mod halt;
pub(crate) mod skipped_entry;
mod unrepairable;
mod wholeness;
