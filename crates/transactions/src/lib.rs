//! Taking [transactions](tagline_log::transaction) through their steps on the log.
//!
//! All state is in the shards, and every step can be repeated. So any number of processes may work on one
//! transaction at once, and any of them may die at any step. A [`Name`] acts for a producer, and
//! [`Settler::sweep`] finishes what producers and dead processes have left.
//!
//! Nothing here does I/O, other than through a [`Log`].

mod name;
mod settler;
mod sweep;
mod turns;

pub use name::{Name, Outcome};
pub use settler::{PIECE_BYTES, Settler};
pub use tagline_compaction::Log;
pub use turns::Turns;
