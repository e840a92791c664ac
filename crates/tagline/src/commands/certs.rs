//! `tagline certs`: the certificates that secure a cluster.

use std::path::PathBuf;

use tagline_security::Authority;

use crate::output::line;

#[derive(clap::Args)]
pub struct Args {
    /// The authority's folder. It is created at first, and used again to add or renew hosts
    #[arg(long)]
    dir: PathBuf,
    /// How long the hosts' certificates last
    #[arg(long, default_value_t = 730)]
    days: u16,
    /// Each host, as the names and addresses by which clients know it, with commas between
    #[arg(required = true, value_name = "HOST[,ALIAS]")]
    hosts: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let authority = Authority::open(&args.dir)?;
    for host in &args.hosts {
        line(authority.issue(&Vec::from_iter(host.split(',')), args.days)?.display())?;
    }
    eprintln!("Copy each folder to its host, for --tls. Give clients ca.pem. Lock ca.key away.");
    Ok(())
}
