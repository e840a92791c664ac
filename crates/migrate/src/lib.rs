//! Makes the data folders of a stopped cluster of format 14 or 15 into folders that this build opens.
//!
//! It reads the old folders, applies the end of each shard's Raft log by the old rules, and writes
//! everything again as format 18 had it, which every later build reads. Offsets, stamps, node ids and
//! addresses stay the same. The old folders are only read, and the new ones appear all at once.
//!
//! A job's state is converted with the job's code at hand. So a cluster that has other jobs than billing
//! is migrated by a program of its owner's:
//!
//! ```no_run
//! # const FRAUD: tagline_dataflow::Definition = tagline_billing::BILLING;
//! fn main() -> std::process::ExitCode {
//!     tagline_migrate::main(&[FRAUD])
//! }
//! ```

mod catalog;
mod cluster;
mod folder;
mod groups;
mod job;
mod old_format;
mod output;
mod shard;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use tagline_dataflow::Definition;

use cluster::Cluster;

/// Convert the folders of a stopped cluster of format 14 or 15
#[derive(Parser)]
pub struct Migration {
    /// The nodes' folders, or a folder that has them, such as that of `tagline up`. They are only read
    #[arg(required = true, value_name = "OLD")]
    pub from: Vec<PathBuf>,
    /// A folder that does not exist yet. It gets a folder for each node
    #[arg(long, value_name = "NEW")]
    pub to: PathBuf,
    /// Go on without the folders of these nodes. Any records that only they have are lost
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    pub lost: Vec<u32>,
}

impl Migration {
    /// Carries it out, with the code of billing and of these jobs. Gives what to tell the operator.
    pub fn run(&self, definitions: &[Definition]) -> anyhow::Result<String> {
        let draft = output::Draft::create(&self.to)?;
        let mut cluster = Cluster::read(&self.from, &self.lost)?;
        // The folders get format 18, in which a cluster cannot run a later version.
        let definitions = [&[tagline_billing::BILLING_2], definitions].concat();
        for job in cluster.catalog.jobs.clone().values() {
            job::convert(&mut cluster, job, &definitions)
                .with_context(|| format!("job {} cannot be carried over", job.plan.name))?;
        }
        cluster.shards.values_mut().try_for_each(groups::convert)?;
        let summary = format!(
            "converted cluster {} from format {}: {} nodes, {} streams, {} jobs, {} users\n\
             Start each node on its folder in {}, at its old address. The old folders are unchanged.",
            cluster.identity.name,
            cluster.format as u32,
            cluster.catalog.nodes.len(),
            cluster.catalog.streams.len(),
            cluster.catalog.jobs.len(),
            cluster.catalog.accounts.len(),
            self.to.display(),
        );
        draft.write(cluster, &self.from)?;
        Ok(summary)
    }
}

/// The whole of a program that migrates a cluster which has these jobs.
pub fn main(definitions: &[Definition]) -> ExitCode {
    match Migration::parse().run(definitions) {
        Ok(summary) => {
            println!("{summary}");
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
