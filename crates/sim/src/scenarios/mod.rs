//! Runs that each put a cluster through one particular kind of trouble.

pub(crate) mod full_disks;
pub(crate) mod minority;
pub(crate) mod producer_eviction;
pub(crate) mod restore;
