//! `tagline settings`: choices that hold for a whole cluster, and are kept in its catalog.

use std::time::Duration;

use tagline_control::{Admin, Edit, Settings};

use crate::{ClusterArg, output};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    changes: Changes,
}

#[derive(clap::Args)]
pub struct Changes {
    /// Whether a Kafka client that names an unknown topic creates it [at first: false]
    #[arg(long, num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    auto_create: Option<bool>,
    /// The partitions of a stream whose creator gives no number [at first: 1]
    #[arg(long, value_name = "N")]
    default_partitions: Option<u32>,
    /// How long a log node must be silent before its replicas are rebuilt elsewhere [at first: 30s]
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    heal_after: Option<Duration>,
    /// Whether tasks are drawn to the machine that leads their home shard [at first: true]
    #[arg(long, num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    colocate: Option<bool>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let settings = args.changes.apply(&args.cluster.connect().await?).await?;
    Ok(output::json(&settings)?)
}

impl Changes {
    /// Makes the changes, if there are any, and returns the settings.
    pub async fn apply(&self, admin: &Admin) -> anyhow::Result<Settings> {
        let old = admin.catalog().await?.settings;
        let new = Settings {
            auto_create: self.auto_create.unwrap_or(old.auto_create),
            default_partitions: self.default_partitions.unwrap_or(old.default_partitions),
            heal_after_ms: self.heal_after.map_or(old.heal_after_ms, |it| it.as_millis() as u64),
            colocate: self.colocate.unwrap_or(old.colocate),
        };
        if new != old {
            admin.edit(Edit::Configure(new.clone())).await?;
        }
        Ok(new)
    }
}
