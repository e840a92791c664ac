//! `tagline restore`: makes a new cluster's folders from a backup.
//!
//! Each folder holds a note until all of them are durable. Neither `up` nor `node` runs on a folder
//! with that note, so a restore that is interrupted leaves nothing that runs.

use std::fs::{self, File};
use std::hash::Hash;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use siphasher::sip128::{Hasher128, SipHasher};
use tagline_backup::{Backup, BackupError, Restore};
use tagline_control::Founder;
use tagline_log::store::{FileDisk, StoreConfig};
use tagline_log::{ClusterIdentity, NodeId};

use super::backup::report::{self, Report, progress_bar};
use super::up::shape::{self, Shape};

const NOTE: &str = "restore.incomplete";
/// How many nodes' folders are written at once.
const THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// One backup, or the folder that it was taken to for the newest one there
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// The new cluster's folder, which must be empty or missing. Each node gets node-ID in it
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    report: report::Args,
    #[command(flatten, next_help_heading = "For `tagline up`")]
    shape: shape::Args,
    #[command(flatten, next_help_heading = "For nodes on separate machines")]
    machines: Machines,
}

#[derive(clap::Args)]
struct Machines {
    /// The new cluster's nodes, each written `ID=HOST:PORT[@RACK]`, with commas between
    #[arg(
        long,
        value_delimiter = ',',
        value_name = "FOUNDERS",
        conflicts_with_all = ["port", "log_nodes", "workers", "racks", "advertise_port", "secure"]
    )]
    create: Vec<Founder>,
    /// The new cluster's name [default: the old one's]
    #[arg(long, requires = "create")]
    name: Option<String>,
    /// Make only this node's folder, so that each machine can restore its own
    #[arg(long, requires = "token", value_name = "ID")]
    node: Option<u32>,
    /// A text that is the same on every machine, and that no other restore has had. The new
    /// cluster's id is made from it, the backup and the other arguments
    #[arg(long, requires = "create", value_name = "TEXT")]
    token: Option<String>,
}

/// Fails if a restore into `dir` has not finished.
pub(super) fn check_complete(dir: &Path) -> anyhow::Result<()> {
    ensure!(
        !dir.join(NOTE).exists(),
        "a restore into {} has not finished. Unless it is still running, delete the folder and \
         restore again",
        dir.display()
    );
    Ok(())
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (backup, Machines { create, name, node, token }) =
        (super::backup::open(&args.from)?, &args.machines);
    let data_shards = (backup.shards().len() as u16).saturating_sub(1);
    let shape = Shape::restored(&args.shape, data_shards, backup.is_secured())?;
    let shape = create.is_empty().then_some(shape);
    let (name, founders, replicas) = match &shape {
        Some(shape) => (&shape.name, shape.checked_founders()?, shape.replicas),
        None => {
            let replicas = args.shape.replicas.unwrap_or(if create.len() < 3 { 1 } else { 3 });
            (name.as_ref().unwrap_or(&backup.cluster().name), create.clone(), replicas)
        }
    };
    let derive = |token| derive_id(&backup, &founders, (token, name, replicas));
    let cluster = ClusterIdentity::new(name, token.as_ref().map_or_else(rand::random, derive));
    let restore = Restore::new(&backup, cluster.clone(), &founders, replicas.into())?;
    let mut nodes = Vec::from_iter(founders.iter().map(|founder| founder.id));
    nodes.retain(|id| node.is_none_or(|only| only == id.0));
    ensure!(!nodes.is_empty(), "--create must list the node");
    let report = Report { new_cluster_id: Some(cluster.id.to_string()), ..Report::of(&backup)? };

    let dir = &args.dir;
    let is_new = claim(dir).with_context(|| format!("cannot restore into {}", dir.display()))?;
    let written = write_folders(&restore, &nodes, dir);
    if let Err(error) = written.and_then(|()| shape.iter().try_for_each(|shape| shape.save(dir))) {
        _ = clear(dir, &nodes, is_new);
        return Err(error);
    }
    for folder in nodes.iter().map(|&node| folder_of(dir, node)).chain([dir.clone()]) {
        fs::remove_file(folder.join(NOTE))?;
        File::open(folder)?.sync_all()?;
    }
    let dir = dir.display();
    let next = match shape {
        Some(_) => format!("`tagline up --dir {dir}` runs it"),
        None => format!(
            "run each node with --dir {dir}/node-ID --name {name} --cluster-id {}",
            cluster.id
        ),
    };
    report.print(&args.report, format_args!("restored it as the new cluster {cluster}; {next}"))
}

/// Machines that disagree on anything get different ids, so their nodes refuse each other.
fn derive_id(backup: &Backup, founders: &[Founder], others: impl Hash) -> u128 {
    let mut founders = Vec::from_iter(founders.iter().map(|it| (it.id, &it.address, &it.rack)));
    founders.sort_unstable();
    let mut hasher = SipHasher::new();
    (backup.cluster().id, backup.cut(), founders, others).hash(&mut hasher);
    hasher.finish128().as_u128()
}

fn folder_of(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("node-{node}"))
}

/// Puts the note in a folder that must be empty or missing. True if it was missing.
fn claim(dir: &Path) -> io::Result<bool> {
    let absolute = std::path::absolute(dir)?;
    let missing = absolute.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(dir)?;
    // A file system that has just been made has this one entry.
    if fs::read_dir(dir)?.any(|entry| !entry.is_ok_and(|it| it.file_name() == "lost+found")) {
        return Err(io::Error::other("it is not empty, and a restore overwrites nothing"));
    }
    let text = b"`tagline restore` has not finished this folder, and nothing may run on it.\n";
    File::create_new(dir.join(NOTE))?.write_all(text)?;
    absolute.ancestors().take(1 + missing).try_for_each(|folder| File::open(folder)?.sync_all())?;
    Ok(missing > 0)
}

fn write_folders(restore: &Restore, nodes: &[NodeId], dir: &Path) -> anyhow::Result<()> {
    nodes.iter().try_for_each(|&node| claim(&folder_of(dir, node)).map(drop))?;
    let bar = progress_bar("restoring", nodes.iter().map(|&node| restore.bytes_for(node)).sum());
    let write = |&node: &NodeId| -> Result<(), BackupError> {
        let disk = Arc::new(FileDisk::open(folder_of(dir, node))?);
        let config = StoreConfig { salt: rand::random(), ..StoreConfig::default() };
        restore.write_folder(node, disk, config, &|bytes| bar.inc(bytes))
    };
    std::thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(THREADS));
        let threads =
            Vec::from_iter(shares.map(|it| scope.spawn(|| it.iter().try_for_each(write))));
        threads.into_iter().try_for_each(|thread| Ok(thread.join().expect("it does not panic")?))
    })
}

/// Removes what a restore that failed has written, the note last.
fn clear(dir: &Path, nodes: &[NodeId], is_new: bool) -> io::Result<()> {
    let folders = nodes.iter().map(|&node| folder_of(dir, node)).filter(|folder| folder.exists());
    for folder in folders {
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            if entry.file_name() != NOTE {
                fs::remove_file(entry.path())?;
            }
        }
        fs::remove_dir_all(folder)?;
    }
    fs::remove_file(dir.join(NOTE))?;
    if is_new { fs::remove_dir(dir) } else { Ok(()) }
}
