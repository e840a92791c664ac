//! `tagline restore`: makes a new cluster's folders from a backup or a cold copy.

mod source;
mod target;

use std::hash::Hash;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use siphasher::sip128::{Hasher128, SipHasher};
use tagline_backup::{NewCluster, Restore, RestoreSource};
use tagline_controller::InitialNode;
use tagline_log::ClusterIdentity;

use self::source::Source;
use self::target::Target;
use super::backup::report::{self, Report};
use super::up::shape::{self, Shape};

pub(super) use self::target::{check_complete, finish_pending};

/// A given time that is older than this is probably left over from another restore.
const MAX_TIME_AGE: Duration = Duration::from_secs(12 * 3600);
/// How far a given time may be ahead of both the clock and the backup. The next restore would give
/// lower offsets for that long.
const MAX_TIME_LEAD: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// A backup, or the folder that it was taken to for the newest one there. Or copies of all the
    /// folders of a stopped cluster's nodes, or a folder that holds those
    #[arg(long, value_name = "DIR", required = true, num_args = 1..)]
    from: Vec<PathBuf>,
    /// The new cluster's folder, which must be empty or missing. Each node gets node-ID in it
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    report: report::Args,
    /// The time of the restore, such as 2027-01-08T09:00:00Z, from which the new offsets follow.
    /// Never give the same for two restores [default: now]
    #[arg(long)]
    time: Option<humantime::Timestamp>,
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
    create: Vec<InitialNode>,
    /// The new cluster's name [default: the old one's]
    #[arg(long, requires = "create")]
    name: Option<String>,
    /// Make only this node's folder, which is then --dir itself, so that each machine can restore its
    /// own. All must be given the same backup, --time and other options, or they refuse each other
    #[arg(long, requires_all = ["create", "time"], value_name = "ID")]
    node: Option<u32>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (Source { contents, last_stamp, is_secured }, Machines { create, name, node }) =
        (Source::open(&args.from)?, &args.machines);
    let (source, name) = (&*contents, name.as_ref().unwrap_or(&contents.cluster().name));
    let shards = (source.snapshots().len() as u16).saturating_sub(1);
    let shape = Shape::restored(&args.shape, name, shards, is_secured)?;
    let (founders, replicas) = match create.len() {
        0 => (shape.checked_founders()?, shape.replicas),
        nodes => (create.clone(), args.shape.replicas.unwrap_or(if nodes < 3 { 1 } else { 3 })),
    };
    let time_ms = args.time_ms(source)?;
    let id = match node {
        Some(_) => shared_id(source, &founders, (name, replicas, time_ms)),
        None => rand::random(),
    };
    let target = Target::new(&args.dir, &founders, *node)?;
    let identity = ClusterIdentity::new(name, id);
    let cluster =
        NewCluster { identity: identity.clone(), founders, replicas: replicas.into(), time_ms };
    let restore = Restore::new(source, cluster)?;
    let next_offset = restore.bootstrap.next_offset;
    let report = Report {
        new_cluster_id: Some(identity.id.to_string()),
        next_offset: Some(next_offset),
        ..Report::of_source(source, last_stamp)?
    };
    target.fill(&restore, create.is_empty().then_some(&shape))?;
    wait_out_second(time_ms);

    let (dir, tls) = (args.dir.display(), if is_secured { " --tls DIR" } else { "" });
    let options = format!("--name {name} --cluster-id {}{tls}", identity.id);
    let next = match node {
        _ if create.is_empty() => format!("`tagline up --dir {dir}` runs it"),
        Some(node) => format!("run node {node} with --dir {dir} {options}"),
        None => {
            format!("move each {dir}/node-ID to its machine, and run the node on it with {options}")
        }
    };
    let outcome = format!(
        "restored it as the new cluster {identity}, whose partitions go on at offset {next_offset}"
    );
    report.print(&args.report, format_args!("{outcome}\n{next}"))
}

impl Args {
    fn time_ms(&self, source: &dyn RestoreSource) -> anyhow::Result<u64> {
        let now = SystemTime::now();
        let time = self.time.map_or(now, SystemTime::from);
        let latest = now.max(UNIX_EPOCH + Duration::from_millis(source.time_ms()));
        ensure!(
            time >= now - MAX_TIME_AGE,
            "--time is over 12 hours before this machine's clock; give the time of this restore"
        );
        ensure!(
            time <= latest + MAX_TIME_LEAD,
            "--time is in the future; give the time at which you began this restore, in UTC"
        );
        Ok(time.duration_since(UNIX_EPOCH)?.as_millis() as u64)
    }
}

/// Machines that disagree on anything get different ids, so their nodes refuse each other.
fn shared_id(source: &dyn RestoreSource, founders: &[InitialNode], options: impl Hash) -> u128 {
    let mut founders = Vec::from_iter(founders.iter().map(|it| (it.id, &it.address, &it.rack)));
    founders.sort_unstable();
    let stamps = Vec::from_iter(source.snapshots().values().map(|it| it.last_stamp()));
    let mut hasher = SipHasher::new();
    (source.cluster().id, stamps, founders, options).hash(&mut hasher);
    hasher.finish128().as_u128()
}

/// Leader epochs count whole seconds, so the next restore must not begin in the same one.
fn wait_out_second(time_ms: u64) {
    let next = UNIX_EPOCH + Duration::from_secs(time_ms / 1000 + 1);
    let left = next.duration_since(SystemTime::now()).unwrap_or_default();
    std::thread::sleep(left.min(Duration::from_secs(1)));
}
