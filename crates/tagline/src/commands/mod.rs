//! The subcommands, a file each.

mod arguments;
mod backup;
mod bench;
mod catalog;
mod certs;
mod clock;
mod drain;
mod followed_registry;
mod init;
mod job;
mod log;
mod node;
mod recover;
mod remove;
mod restore;
mod settings;
mod shard;
mod sink;
mod skip;
mod sql;
mod status;
mod stream;
mod up;
mod upgrade;
mod user;
mod wait;
mod worker;

use clap::CommandFactory;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine, a process for each node and worker
    Up(up::Args),
    /// Run one log node
    Node(node::Args),
    /// Create the cluster, once, after starting its founders with `tagline node --create`
    ///
    /// Never put this in a boot script: to it, founders whose disks are all unmounted look new,
    /// unless they have --cluster-id.
    Init(init::Args),
    /// Run one worker
    Worker(worker::Args),
    /// Show nodes, shards and tasks
    Status(status::Args),
    /// Start, watch and stop jobs
    Job(job::Args),
    /// Create, write and read streams, which Kafka clients see as topics
    Stream(stream::Args),
    /// Run SQL: start jobs, or show the rows of a query. Without statements, it opens a shell
    Sql(sql::Args),
    /// Copy streams into Postgres tables, exactly once
    Sink(sink::Args),
    /// Append to and read the raw tagged log
    Log(log::Args),
    /// Add shards, and move partitions and tasks onto them
    Shard(shard::Args),
    /// Move everything off a log node or a worker, so that it can be switched off
    Drain(drain::Args),
    /// Forget a log node or a worker that holds nothing and is switched off
    Remove(remove::Args),
    /// Restart shards that have stopped because disks are lost, after showing what that may lose
    ///
    /// It surveys the nodes that answer, and prints a plan: for each stopped shard, the best log that is
    /// left, and what may be lost. Nothing changes until you confirm that plan. The disks of the nodes
    /// that do not answer are then banned, so bring those nodes back instead if you can.
    Recover(recover::Args),
    /// Wait until all is up and has caught up, so that the next process can be restarted
    Wait(wait::Args),
    /// Copy the running cluster as of one position, or check such a copy
    Backup(backup::Args),
    /// Make a new cluster's folders from a backup, or from copies of a stopped cluster's folders
    Restore(restore::Args),
    /// Follow a rolling upgrade of Tagline itself, and finish it
    Upgrade(upgrade::Args),
    /// Convert the folders of a stopped cluster of format 14 or 15
    Migrate(tagline_migrate::Migration),
    /// Show or change the cluster's settings
    Settings(settings::Args),
    /// Have the log take its nodes' time, after a jump of their clocks or a long outage
    Clock(clock::Args),
    /// Make the certificates that secure a cluster, a folder for each host
    Certs(certs::Args),
    /// Manage the users of a secured cluster, and their rights
    User(user::Args),
    #[command(flatten)]
    Trial(bench::TestCommand),
    /// Print a script that completes this program's arguments
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Whether it needs a runtime with a thread for each core. Most commands need only one thread,
    /// or start their own.
    pub fn is_parallel(&self) -> bool {
        matches!(self, Self::Log(_))
    }

    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(args) => up::run(args).await,
            Self::Node(args) => node::run(args).await,
            Self::Init(args) => init::run(args).await,
            Self::Worker(args) => worker::run(args).await,
            Self::Status(args) => status::run(args).await,
            Self::Job(args) => job::run(args).await,
            Self::Stream(args) => stream::run(args).await,
            Self::Sql(args) => sql::run(args).await,
            Self::Sink(args) => sink::run(args).await,
            Self::Log(args) => log::run(args).await,
            Self::Shard(args) => shard::run(args).await,
            Self::Drain(args) => drain::run(args).await,
            Self::Remove(args) => remove::run(args).await,
            Self::Recover(args) => recover::run(args).await,
            Self::Wait(args) => wait::run(args).await,
            Self::Backup(args) => backup::run(args).await,
            Self::Restore(args) => restore::run(&args),
            Self::Upgrade(args) => upgrade::run(args).await,
            Self::Migrate(migration) => Ok(crate::output::line(migration.run(&[])?)?),
            Self::Settings(args) => settings::run(args).await,
            Self::Clock(args) => clock::run(args).await,
            Self::Certs(args) => certs::run(&args),
            Self::User(args) => user::run(args).await,
            Self::Trial(trial) => bench::run(trial).await,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Cli::command(), "tagline", &mut script);
                Ok(crate::output::line(String::from_utf8(script)?)?)
            }
        }
    }
}
