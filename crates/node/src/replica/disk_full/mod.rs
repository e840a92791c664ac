//! What a replica admits, and what it trims, while disks are full.

pub(crate) mod admission;
pub(crate) mod awaited_input;
pub(crate) mod budget;
pub(crate) mod early_trim;
pub(crate) mod follower_watch;
pub(crate) mod fullness;
