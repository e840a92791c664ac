//! `tagline backup`: takes a backup of a running cluster, or checks one.

pub(super) mod report;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytesize::ByteSize;
use tagline_backup::{Backup, BackupOptions, BackupRun, DiskFiles, Progress};
use tagline_log::{TICK, Transport};
use tagline_security::ClusterArg;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, timeout};

use self::report::{Report, progress_bar};

const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
/// How long the shards are given to hear that the backup is over. Any others wait out its lease.
const FAREWELL: Duration = Duration::from_secs(1);
const LEAST_RATE: ByteSize = ByteSize::kib(64);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Args {
    #[command(flatten)]
    take: Option<Take>,
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    report: report::Args,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Args)]
struct Take {
    /// The folder of this cluster's backups. Each gets a folder of its own there, and shares with
    /// the one before it the files that have not changed
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Copy everything, and share no file with an earlier backup
    #[arg(long)]
    full: bool,
    /// Do not read the files that are shared with the last backup, to see that they are undamaged
    #[arg(long, conflicts_with = "full")]
    trust_earlier: bool,
    /// The most to copy in a second. It slows to an eighth of this if commits slow down
    /// [default: 128MiB]
    #[arg(long, value_name = "SIZE")]
    max_rate: Option<ByteSize>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Read all of a backup, and fail unless it is complete and undamaged
    Verify(Existing),
    /// Say what a backup holds, without reading all of it
    Show(Existing),
}

#[derive(clap::Args)]
struct Existing {
    /// One backup, or the folder that it was taken to for the newest one there
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
}

pub async fn run(Args { take, cluster, report, action }: Args) -> anyhow::Result<()> {
    match (take, action) {
        (Some(args), _) => {
            let (backup, Progress { copied_bytes, .. }) = take_backup(&args, &cluster).await?;
            let outcome = format!("{} of it were copied now", ByteSize(copied_bytes));
            Report { copied_bytes: Some(copied_bytes), ..Report::of(&backup)? }
                .print(&report, outcome)
        }
        (None, Some(Action::Verify(Existing { from }))) => {
            let backup = open(&from)?;
            let bar = progress_bar("checking", backup.bytes());
            backup.verify(&|bytes| bar.inc(bytes))?;
            drop(bar);
            Report::of(&backup)?.print(&report, "it is complete and undamaged")
        }
        (None, Some(Action::Show(Existing { from }))) => {
            Report::of(&open(&from)?)?.print(&report, "`tagline backup verify` checks all of it")
        }
        (None, None) => bail!("a backup needs --to"),
    }
}

fn open(dir: &Path) -> anyhow::Result<Backup> {
    Ok(Backup::open(Arc::new(DiskFiles::open(dir)))?)
}

async fn take_backup(args: &Take, cluster: &ClusterArg) -> anyhow::Result<(Backup, Progress)> {
    ensure!(
        args.max_rate.is_none_or(|rate| rate >= LEAST_RATE),
        "--max-rate is under {LEAST_RATE}"
    );
    let usual = BackupOptions::default();
    let options = BackupOptions {
        is_full: args.full,
        checks_earlier_files: !args.trust_earlier,
        is_secured: cluster.is_secured(),
        max_bytes_per_second: args.max_rate.map_or(usual.max_bytes_per_second, |it| it.as_u64()),
        ..usual
    };
    let connecting = timeout(CONNECT_PATIENCE, Transport::connect(cluster.contact()?));
    let silent = || format!("{} does not answer; try another node's address", cluster.cluster);
    let (mut transport, mut session) = connecting.await.ok().with_context(silent)??;

    let (files, identity) = (Arc::new(DiskFiles::lock(&args.to)?), transport.cluster().clone());
    let bar = progress_bar("checking the last backup", 0);
    let show = |bytes, total_bytes| {
        bar.set_length(total_bytes);
        bar.set_position(bytes);
    };
    let mut run = BackupRun::begin(files, identity, options, rand::random(), &show)?;
    bar.reset();
    bar.set_prefix("copying");

    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let began = Instant::now();
    let outcome = loop {
        if let Some(outcome) = run.advance(&mut session, began.elapsed()) {
            break outcome.map_err(anyhow::Error::from);
        }
        let Progress { copied_bytes, bytes_left, .. } = run.progress();
        show(copied_bytes, copied_bytes + bytes_left);
        tokio::select! {
            _ = timeout(TICK, transport.exchange(&mut session)) => continue,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        run.stop(&mut session);
        break Err(anyhow!("the backup was interrupted; earlier ones are as they were"));
    };
    let deadline = Instant::now() + FAREWELL;
    while !run.has_let_go() && Instant::now() < deadline {
        _ = timeout(TICK, transport.exchange(&mut session)).await;
        run.advance(&mut session, began.elapsed());
    }
    Ok((outcome?, run.progress()))
}
