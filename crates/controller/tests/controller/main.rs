//! The controller's decisions, with no sockets and no real time.

mod crowds;
mod disconnected_workers;
mod edits;
mod hangs;
mod large;
mod large_tasks;
mod policies;
mod racks;
mod restores;
mod rollouts;
mod shards;
mod size;
mod slow_and_lost_machines;
mod tasks;
mod ticks;
mod users;
mod weights;
mod worker_session;
mod world;
