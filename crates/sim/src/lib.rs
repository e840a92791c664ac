//! A whole cluster in one thread, with its network, disks and clocks drawn from a seed.
//!
//! A [`World`] runs the same [`Node`](tagline_log::Node) and [`Session`](tagline_log::Session) as
//! the real driver. [`User`]s write down all that they send and see in a [`History`], and one
//! checker for each [`Promise`] judges it afterwards. A [`Trial`] adds a random workload and random
//! faults; a scripted scenario moves the same pieces by hand. A [`Deployment`] runs a stream job
//! on top, with the engine's real workers, and judges its output. A [`Crowd`] is a large one under
//! the real controller, and counts every process's messages.
//!
//! ```
//! let outcome = tagline_sim::Trial::new(7).run();
//! assert_eq!(outcome.breaches, []);
//! assert_eq!(outcome.fingerprint, tagline_sim::Trial::new(7).run().fingerprint);
//! ```

mod audit;
mod backup_client;
mod check;
mod forgetting;
mod history;
mod minority;
mod nemesis;
mod operator;
mod porter;
mod reaper;
mod recovery;
mod restore;
mod retention;
mod room;
mod sabotage;
mod tasks;
mod trace;
mod trial;
mod user;
mod workload;
mod world;

pub use audit::audit;
pub use backup_client::BackupClient;
pub use check::{Breach, Promise, judge};
pub use history::{CallId, Fate, History, InstanceId, ReadId, RecordId, SharedHistory};
pub use operator::Operator;
pub use porter::Porter;
pub use sabotage::Bug;
pub use tasks::{
    Backup, Crowd, Deployment, Fleet, FleetReport, Hung, Needs, Setup, Starved, WorkerId,
    WorkerProcess,
};
pub use trace::{Coverage, Verbosity};
pub use trial::{Outcome, Subject, Trial};
pub use user::{Outline, User};
pub use world::{
    ClientId, Packets, Party, Program, Purpose, RecoverCommand, Shape, Stop, Usage, Visit, Weather,
    World,
};

/// So many milliseconds.
pub const fn ms(milliseconds: u64) -> std::time::Duration {
    std::time::Duration::from_millis(milliseconds)
}
