//! `tagline format`: which format the cluster uses, and ending an upgrade by raising it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::Serialize;
use tagline_control::status::{Role, Status};
use tagline_control::{Admin, Edit};

use crate::output::{self, line, list, table};

const POLL_PAUSE: Duration = Duration::from_millis(20);
/// How long the shards are given to switch.
const PATIENCE: Duration = Duration::from_secs(30);

pub type Args = super::arguments::OnClusterWithJson<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the format that the cluster uses, and the newest that each process reads
    Show,
    /// Switch on a new format for good. Older builds can then no longer run in this cluster
    Raise {
        /// [default: the newest that any node reads]
        #[arg(long, value_name = "FORMAT")]
        to: Option<u32>,
    },
}

#[derive(Serialize)]
struct Formats {
    in_use: u32,
    /// The ids of the nodes and workers, by the newest format that they read.
    processes: BTreeMap<u32, Vec<u32>>,
    /// The shards that have yet to switch to the format in use.
    shards_behind: Vec<u16>,
}

pub async fn run(Args { cluster, json, action }: Args) -> anyhow::Result<()> {
    let admin = cluster.connect().await?;
    let formats = match action {
        Action::Show => Formats::of(&admin.brief_status().await)?,
        Action::Raise { to } => raise(&admin, to).await?,
    };
    Ok(if json { output::json(&formats) } else { formats.print() }?)
}

/// Returns once every shard has switched. They go on by themselves if this is interrupted.
async fn raise(admin: &Admin, to: Option<u32>) -> anyhow::Result<Formats> {
    let catalog = admin.catalog().await?;
    let newest = catalog.nodes.values().map(|node| node.format).max();
    let (to, in_use) = (to.or(newest).context("the cluster has no nodes")?, catalog.format);
    ensure!(to >= in_use, "the cluster uses format {in_use}, and a format cannot be lowered");
    admin.edit(Edit::RaiseFormat(to)).await?;
    let start = Instant::now();
    loop {
        let formats = Formats::of(&admin.brief_status().await)?;
        if formats.in_use >= to && formats.shards_behind.is_empty() {
            return Ok(formats);
        }
        ensure!(
            start.elapsed() < PATIENCE,
            "the cluster uses format {to}, but shards {} have yet to switch; see `tagline status`",
            list(&formats.shards_behind)
        );
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

impl Formats {
    fn of(status: &Status) -> anyhow::Result<Self> {
        ensure!(status.has_catalog, "no node has the catalog; see `tagline status`");
        let mut processes = BTreeMap::<_, Vec<_>>::new();
        for process in status.nodes.iter().filter(|it| it.up || it.role == Role::Log) {
            processes.entry(process.format).or_default().push(process.id);
        }
        let behind = status.shards.iter().filter(|shard| shard.format < status.format);
        let shards_behind = behind.map(|shard| shard.id.0).collect();
        Ok(Self { in_use: status.format, processes, shards_behind })
    }

    fn print(&self) -> std::io::Result<()> {
        line(format_args!("the cluster uses format {}\n", self.in_use))?;
        let rows = self.processes.iter().map(|(format, ids)| [format.to_string(), list(ids)]);
        table(["READS UP TO", "NODES AND WORKERS"], rows)?;
        if !self.shards_behind.is_empty() {
            line(format_args!("\nshards {} have yet to switch", list(&self.shards_behind)))?;
        }
        match self.processes.keys().next() {
            Some(&common) if common > self.in_use => line(format_args!(
                "\nall read format {common}. `tagline format raise` switches it on, and ends the way back"
            )),
            _ => Ok(()),
        }
    }
}
