//! The subcommands of `tagline` that put a cluster on trial.
//!
//! Each `run` takes the `tagline` binary to start clusters with, and returns whether every answer
//! was right. An error means that the trial could not be held.

mod billing;
mod chaos;
mod crowd;
mod demo;
mod log;
mod moves;
mod nexmark;
mod recovery;
mod setup;

pub use billing::BenchBilling;
pub use chaos::Chaos;
pub use crowd::BenchCrowd;
pub use demo::Demo;
pub use log::{BenchLog, BenchMarkers};
pub use moves::BenchMoves;
pub use nexmark::BenchNexmark;
pub use recovery::BenchRecovery;
