//! The controller's decisions, with no sockets and no real time.

mod edits;
mod rollouts;
mod shards;
mod size;
mod tasks;
mod world;
