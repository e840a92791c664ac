//! `tagline up`: a cluster of real processes on this machine.

mod child;
pub(super) mod shape;

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use tagline_log::{Client, Contact, Membership};
use tagline_metadata::Admin;
use tagline_metadata::status::{NodeStatus, ShardStatus, Status};
use tagline_monitor::{flush_stderr, print_to_stderr};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use self::child::{Child, CommandLine};
use self::shape::Shape;
use super::init::create_cluster;
use super::settings;
use crate::output::line;

const POLL: Duration = Duration::from_millis(25);
/// How long an earlier `up` on the same folder or ports is given to finish dying.
const HANDOVER: Duration = Duration::from_secs(2);
/// How long leaders are given to reach their preferred nodes, once all else is ready.
const SETTLE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder. If it holds a cluster already, that one is resumed
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    shape: shape::Args,
    /// Leave processes that die dead
    #[arg(long)]
    no_restart: bool,
    /// The most disk that each log node may use, such as 10GiB
    #[arg(long, value_name = "SIZE")]
    disk_quota: Option<ByteSize>,
    /// Threads in each worker [default: by the number of cores]
    #[arg(long, value_name = "N")]
    worker_threads: Option<usize>,
    /// The memory that each worker keeps within, such as 1GiB [default: they share half of the machine's]
    #[arg(long, value_name = "SIZE")]
    worker_memory: Option<ByteSize>,
    #[command(flatten)]
    settings: settings::Changes,
    #[arg(from_global)]
    log_format: String,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    fs::create_dir_all(&args.dir).with_context(|| format!("creating {}", args.dir.display()))?;
    let dir = args.dir.canonicalize()?;
    super::restore::check_complete(&dir)?;
    let lock = File::create(dir.join("up.lock"))?;
    let in_use = || format!("{} is in use by another `tagline up`", dir.display());
    patiently(|| lock.try_lock()).await.ok().with_context(in_use)?;

    let mut shape = Shape::load(&dir, &args.shape)?;
    for address in shape.listen_addresses() {
        let taken = || format!("cannot listen on {address}; choose another --port");
        patiently(|| TcpListener::bind(&address)).await.with_context(taken)?;
    }
    shape.save(&dir)?;
    super::restore::finish_pending(&dir, &shape)?;
    let program = std::env::current_exe()?;
    let tls = shape.certify(&dir)?;
    let child = |(name, mut arguments): CommandLine| {
        arguments.extend(["--log-format".into(), args.log_format.clone()]);
        arguments.extend(tls.iter().flat_map(|it| ["--tls".into(), it.display().to_string()]));
        Child::new(&program, &dir, (name, arguments))
    };
    let membership = tls.as_deref().map(Membership::load).transpose()?;
    if let Some(tls) = &tls {
        print_to_stderr(format_args!(
            "secured: export TAGLINE_TLS={}, then see `tagline user add`",
            tls.display()
        ));
    }

    // Only the running cluster knows which nodes were removed. It is started again without those.
    loop {
        let nodes = shape.node_commands(&dir, args.disk_quota);
        let workers = shape.worker_commands(&dir, args.worker_threads, args.worker_memory);
        let mut children: Vec<_> = nodes.chain(workers).map(child).collect();
        let contact = Contact::of_member(&shape.seeds(), membership.as_ref());
        let outcome = tokio::select! {
            outcome = start_and_tend(&args, &shape, &contact, &mut children) => outcome,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        join_all(children.iter_mut().map(Child::kill)).await;
        let removed =
            shape.nodes().zip(&children).find(|(_, it)| outcome.is_err() && it.was_removed());
        let Some((index, _)) = removed else { return outcome };
        shape.removed.push(index);
        shape.save(&dir)?;
    }
}

async fn start_and_tend(
    args: &Args,
    shape: &Shape,
    contact: &Contact,
    children: &mut [Child],
) -> anyhow::Result<()> {
    let (nodes, workers) = children.split_at_mut(shape.nodes().count());
    let (founders, joiners) =
        nodes.split_at_mut(shape.nodes().filter(|&it| it < shape.founders).count());
    let mut pids = founders.iter_mut().map(Child::start).collect::<anyhow::Result<Vec<_>>>()?;
    unless_one_dies(founders, async {
        if shape.needs_init {
            while let Err(error) = create_cluster(contact, 3 * SETTLE).await {
                print_to_stderr(format_args!("waiting: {error:#}"));
                sleep(SETTLE).await;
            }
            shape.save_as_created(&args.dir)?;
        }
        // A new node gives up if nothing listens at the addresses that it is to join.
        let first = shape.first_node();
        while !joiners.is_empty()
            && first < shape.founders
            && TcpStream::connect(shape.listen_address(first)).await.is_err()
        {
            sleep(POLL).await;
        }
        Ok(())
    })
    .await?;
    for joiner in joiners {
        pids.push(joiner.start()?);
    }
    let admin = unless_one_dies(nodes, async {
        let admin = connect(contact).await;
        wait_until_usable(&admin, &pids).await;
        args.settings.apply(&admin).await.map(|_| admin)
    })
    .await?;
    for worker in workers {
        pids.push(worker.start()?);
    }
    unless_one_dies(children, async {
        wait_until_usable(&admin, &pids).await;
        Ok(())
    })
    .await?;
    // A folder that was last used days ago must not seem ready for producers.
    if let Some(skew) = admin.brief_status().await.shards.iter().find_map(|shard| shard.clock_skew)
    {
        print_to_stderr(format_args!("warning: {skew}"));
    }
    drop(admin);
    let (Shape { shards, workers, .. }, log_nodes) = (shape, shape.nodes().count());
    let address = shape.listen_address(shape.first_node());
    let scheme = if shape.is_secure { "https" } else { "http" };
    let ready = format!(
        "ready {address} ({log_nodes} log nodes, {shards} shards, {workers} workers), \
         console at {scheme}://{address}/"
    );
    // Whatever becomes of this line, the processes must be tended.
    std::thread::spawn(move || {
        flush_stderr();
        drop(line(ready));
    });
    try_join_all(children.iter_mut().map(|child| child.tend(!args.no_restart))).await?;
    std::future::pending().await
}

/// A process that ends before the cluster is ready would only do so again.
async fn unless_one_dies<T>(
    children: &mut [Child],
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        outcome = work => outcome,
        Err(error) = try_join_all(children.iter_mut().map(Child::expect_to_live)) => bail!(error),
    }
}

async fn connect(contact: &Contact) -> Admin {
    loop {
        match Client::connect(contact.clone()).await {
            Ok(client) => return Admin::new(client),
            Err(_) => sleep(POLL).await,
        }
    }
}

/// Waits until these processes are all in the catalog and answering, and every replica that has room
/// is whole.
async fn wait_until_usable(admin: &Admin, pids: &[u32]) {
    let mut usable_since = None;
    let mut explain_at = Instant::now() + 3 * SETTLE;
    loop {
        let status = admin.status().await;
        let settled = status.shards.iter().all(|it| it.leader == it.wanted.first().copied());
        if is_usable(&status, pids)
            && (settled || usable_since.get_or_insert_with(Instant::now).elapsed() > SETTLE)
        {
            return;
        }
        if Instant::now() > explain_at {
            explain_at += 3 * SETTLE;
            let up = status.nodes.iter().filter(|node| node.up).count();
            print_to_stderr(format_args!("waiting: {up} of {} processes are up", pids.len()));
            status
                .warnings
                .iter()
                .for_each(|warning| print_to_stderr(format_args!("waiting: {warning}")));
        }
        sleep(POLL).await;
    }
}

fn is_usable(status: &Status, pids: &[u32]) -> bool {
    status.controller.is_some()
        && status.nodes.iter().filter(|it| it.up && pids.contains(&it.pid)).count() == pids.len()
        && status.shards.iter().all(|shard| is_shard_usable(shard, &status.nodes))
}

/// A replica on a full disk may be left behind until there is room, which it may take a job to make.
fn is_shard_usable(shard: &ShardStatus, nodes: &[NodeStatus]) -> bool {
    let can_catch_up =
        |id: u32| nodes.iter().any(|node| node.id == id && node.up && !node.disk_full);
    let mut awaited = shard.replicas.iter().filter(|id| can_catch_up(id.0));
    shard.leader.is_some() && awaited.all(|id| shard.in_sync.contains(id))
}

async fn patiently<T, E>(attempt: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + HANDOVER;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{NodeId, ShardId};
    use tagline_metadata::status::Role;

    use super::*;

    fn nodes(full: u32) -> [NodeStatus; 3] {
        [1, 2, 3].map(|id| NodeStatus {
            newest_format: tagline_log::FORMAT,
            name: None,
            id,
            role: Role::Log,
            pid: id,
            address: String::new(),
            rack: String::new(),
            dir: String::new(),
            up: true,
            draining: false,
            codes: Vec::new(),
            disk_bytes: 0,
            written_bytes: 0,
            room_bytes: 0,
            disk_full: id == full,
            kept_bytes: 0,
            symptom: None,
        })
    }

    #[test]
    fn a_replica_that_is_behind_is_waited_for_unless_its_disk_is_full() {
        let replicas = [1, 2, 3].map(NodeId).to_vec();
        let shard = ShardStatus {
            format: None,
            id: ShardId(1),
            leader: Some(NodeId(1)),
            in_sync: replicas[..2].to_vec(),
            wanted: replicas.clone(),
            replicas,
            term: 1,
            records: 0,
            bytes: 0,
            fenced_appends: 0,
            clock_skew: None,
            clock_notice: None,
            mended: Vec::new(),
        };
        assert!(!is_shard_usable(&shard, &nodes(2)));
        assert!(is_shard_usable(&shard, &nodes(3)));
        assert!(!is_shard_usable(&ShardStatus { leader: None, ..shard }, &nodes(3)));
    }
}
