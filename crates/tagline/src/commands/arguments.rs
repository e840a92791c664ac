//! The arguments that commands with subcommands share.

use tagline_security::ClusterArg;

#[derive(clap::Args)]
pub struct OnCluster<A: clap::Subcommand> {
    #[command(flatten)]
    pub cluster: ClusterArg,
    #[command(subcommand)]
    pub action: A,
}

#[derive(clap::Args)]
pub struct OnClusterWithJson<A: clap::Subcommand> {
    #[command(flatten)]
    pub cluster: ClusterArg,
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
    #[command(subcommand)]
    pub action: A,
}
