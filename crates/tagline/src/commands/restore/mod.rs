//! `tagline restore`: makes a new cluster's folders from a backup or a cold copy.

mod rendezvous;
mod source;
mod target;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use siphasher::sip::SipHasher;
use tagline_backup::{NewCluster, Restore, RestoreSource};
use tagline_controller::InitialNode;
use tagline_log::{ClusterIdentity, NodeId};

use self::rendezvous::Birth;
use self::source::Source;
use self::target::Target;
use super::backup::report::{self, Report};
use super::up::shape::{self, Shape};

pub(super) use self::target::{check_complete, finish_pending};

/// How far the time of a restore may be from a machine's clock, and how far `--add-to-clock` may take
/// it beyond the backup's.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(30 * 60);

#[derive(clap::Args)]
pub struct Args {
    /// A backup, or the folder that it was taken to for the newest one there. Or copies of all the
    /// folders of a stopped cluster's nodes, or a folder that holds those
    #[arg(long, value_name = "DIR", required = true, num_args = 1..)]
    from: Vec<PathBuf>,
    /// Go on without copies of these nodes' folders. Any records that only they have are lost
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    lost: Vec<u32>,
    /// The new cluster's folder, which must be empty or missing. Each node gets node-ID in it
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    report: report::Args,
    /// Take this machine's clock to be so much later, such as 3days, for a backup that was taken by
    /// clocks that were ahead. The new offsets follow from the time
    #[arg(long, value_name = "TIME", value_parser = tagline_stream::parse_duration)]
    add_to_clock: Option<Duration>,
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
    /// own. Run it on all of them with the same backup and options; they wait for each other
    #[arg(long, requires = "create", value_name = "ID")]
    node: Option<u32>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (Source { contents, last_stamp, is_secured }, Machines { create, name, node }) =
        (Source::open(&args.from, &args.lost)?, &args.machines);
    let (source, name) = (&*contents, name.as_ref().unwrap_or(&contents.cluster().name));
    let shards = (source.snapshots().len() as u16).saturating_sub(1);
    let mut shape = Shape::restored(&args.shape, name, shards, is_secured)?;
    let founders = if create.is_empty() { shape.checked_founders()? } else { create.clone() };
    let catalog = source.catalog()?;
    let former = catalog.data_replicas();
    let wanted = args.shape.replicas.unwrap_or(default_replicas(former, &founders));
    // If the old cluster grew to five, so does the new one. Its nodes' own options then still fit.
    let grows = args.shape.replicas.is_none() && wanted == 5 && catalog.settings.replicas.is_some();
    let replicas = if grows { 3 } else { wanted };
    shape.replicas = replicas;
    let target = Target::new(&args.dir, &founders, *node)?;
    // What can be refused is refused before other machines count on this one.
    target.check_empty()?;
    args.time_ms(source)?;
    let draw = || Ok(Birth { id: rand::random(), time_ms: args.time_ms(source)? });
    let plan = hash_plan(source, &founders, (name, replicas, wanted));
    let Birth { id, time_ms } = match node {
        Some(node) => rendezvous::agree(NodeId(*node), &founders, plan, draw)?,
        None => draw()?,
    };
    ensure!(
        Duration::from_millis(time_ms.abs_diff(args.time_ms(source)?)) <= MAX_CLOCK_ERROR,
        "the machines' clocks differ by over 30 minutes; put them right, and restore on all again"
    );
    let identity = ClusterIdentity::new(name, id);
    let cluster =
        NewCluster { identity: identity.clone(), founders, replicas: replicas.into(), time_ms };
    let mut restore = Restore::new(source, cluster)?;
    if grows {
        restore.bootstrap.grow_to_replicas(5);
    }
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
    if usize::from(wanted) < former {
        eprintln!("each shard had {former} replicas, and has {wanted} on these nodes and racks");
    }
    report.print(&args.report, format_args!("{outcome}\n{next}"))
}

impl Args {
    fn time_ms(&self, source: &dyn RestoreSource) -> anyhow::Result<u64> {
        let now = SystemTime::now();
        let latest = now.max(UNIX_EPOCH + Duration::from_millis(source.time_ms()));
        let time = now.checked_add(self.add_to_clock.unwrap_or_default());
        let time = time.filter(|&it| it <= latest + MAX_CLOCK_ERROR).context(
            "--add-to-clock puts the restore in the future; add only as much as the backup is ahead",
        )?;
        Ok(time.duration_since(UNIX_EPOCH)?.as_millis() as u64)
    }
}

/// As many as the old cluster had and at least three, as far as there are nodes and racks for them.
fn default_replicas(former: usize, founders: &[InitialNode]) -> u16 {
    let mut racks = BTreeMap::<_, usize>::new();
    founders.iter().for_each(|it| *racks.entry(&it.rack).or_default() += 1);
    let most_on_one = 5_usize.div_ceil(racks.len()).max(2);
    match racks.values().map(|&size| size.min(most_on_one)).sum() {
        5_usize.. if former == 5 => 5,
        3.. => 3,
        _ => 1,
    }
}

/// All that the machines of one restore must agree on.
fn hash_plan(source: &dyn RestoreSource, founders: &[InitialNode], options: impl Hash) -> u64 {
    let mut founders = Vec::from_iter(founders.iter().map(|it| (it.id, &it.address, &it.rack)));
    founders.sort_unstable();
    let stamps = Vec::from_iter(source.snapshots().values().map(|it| it.last_stamp()));
    let mut hasher = SipHasher::new();
    (source.cluster().id, stamps, founders, options).hash(&mut hasher);
    hasher.finish()
}

/// Leader epochs count whole seconds, so the next restore must not begin in the same one.
fn wait_out_second(time_ms: u64) {
    let next = UNIX_EPOCH + Duration::from_secs(time_ms / 1000 + 1);
    let left = next.duration_since(SystemTime::now()).unwrap_or_default();
    std::thread::sleep(left.min(Duration::from_secs(1)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_cluster_has_fewer_replicas_than_the_old_one_only_for_lack_of_nodes() {
        let node = |rack| format!("1=host:1@{rack}").parse().unwrap();
        let layouts = ["a", "ab", "abc", "abca", "aaaaa", "aabbc", "aaabc"];
        let on_racks = |former| {
            layouts.map(|it| default_replicas(former, &Vec::from_iter(it.chars().map(node))))
        };
        assert_eq!(on_racks(5), [1, 1, 3, 3, 5, 5, 3]);
        assert_eq!([on_racks(1), on_racks(3)], [[1, 1, 3, 3, 3, 3, 3]; 2]);
    }
}
