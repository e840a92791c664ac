//! Reading a stopped node's data directory for a backup, and filling an empty one from a backup.

pub(crate) mod cold_copy;
pub(crate) mod restored_directory;
