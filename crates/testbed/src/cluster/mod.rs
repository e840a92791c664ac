//! Real clusters for tests and benchmarks, started and questioned through the command line.
//!
//! ```no_run
//! use tagline_testbed::cluster::{Layout, LocalCluster};
//!
//! let cluster = LocalCluster::start("target/debug/tagline", &Layout::default())?;
//! let status = cluster.cli().status()?;
//! status.leader_of(1).expect("a new cluster has leaders").process().kill()?;
//! # anyhow::Ok(())
//! ```

mod cli;
mod local;
mod process;
mod status;

pub use cli::Cli;
pub use local::{Layout, LocalCluster, free_ports};
pub use process::{Process, Usage};
pub use status::{Node, Role, Shard, Status, Task};
