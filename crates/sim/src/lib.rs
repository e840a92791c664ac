//! A whole cluster in one thread, with its network, disks and clocks drawn from a seed.
//!
//! A [`World`] runs the same [`Node`](tagline_node::Node) and [`Session`](tagline_log::Session) as
//! the real driver. [`RecordingClient`]s write down all that they send and see in a [`History`], and one
//! checker for each [`Promise`] judges it afterwards. A [`SeededRun`] adds a random workload and random
//! faults; a scripted scenario moves the same pieces by hand. A [`Deployment`] runs a stream job
//! on top, with the engine's real workers, and judges its output. A [`LargeCluster`] is a large one under
//! the real controller, and counts every process's messages.
//!
//! ```
//! let outcome = tagline_sim::SeededRun::new(7).run();
//! assert_eq!(outcome.breaches, []);
//! assert_eq!(outcome.fingerprint, tagline_sim::SeededRun::new(7).run().fingerprint);
//! ```

mod backup_client;
mod check;
mod clients;
mod final_check;
mod history;
mod jobs;
mod nemesis;
mod operator;
mod planted_bugs;
mod recovery;
mod retention;
mod run;
mod scenarios;
mod trace;
mod transactions;
mod workload;
mod world;

pub use backup_client::BackupClient;
pub use check::{Breach, Promise, judge};
pub use clients::async_client::{AsyncClient, Link};
pub use clients::mover::MovingClient;
pub use clients::recorder::{Outline, RecordingClient};
pub use final_check::audit;
pub use history::{CallId, Fate, History, InstanceId, ReadId, RecordId, SharedHistory};
pub use jobs::{
    Backup, Churn, Deployment, Hung, LargeCluster, Needs, NoisyHosts, PacketCost, PacketCostReport,
    Setup, Starved, WorkerId, WorkerProcess,
};
pub use operator::Operator;
pub use planted_bugs::Bug;
pub use run::{Outcome, SeededRun, Subject};
pub use trace::{Coverage, Verbosity};
pub use world::{
    ClientContext, ClientId, Endpoint, NetworkConditions, Packets, Program, Purpose,
    RecoverCommand, Shape, Stop, Usage, World,
};

/// So many milliseconds.
pub const fn ms(milliseconds: u64) -> std::time::Duration {
    std::time::Duration::from_millis(milliseconds)
}
