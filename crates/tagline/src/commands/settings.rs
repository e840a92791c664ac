//! `tagline settings`: choices that hold for a whole cluster, and are kept in its catalog.

use std::time::Duration;

use tagline_metadata::{Admin, Edit, Setting, Settings};
use tagline_security::ClusterArg;

use crate::output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    changes: Changes,
    /// How many replicas each shard has, 3 or 5. `tagline wait` ends when all have that many
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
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
    let admin = args.cluster.connect().await?;
    let changes = args.changes.list().chain(args.replicas.map(Setting::Replicas));
    let settings = configure(&admin, changes.collect()).await?;
    Ok(output::json(&settings)?)
}

impl Changes {
    /// Makes the changes, if there are any, and returns the settings.
    pub async fn apply(&self, admin: &Admin) -> anyhow::Result<Settings> {
        configure(admin, self.list().collect()).await
    }

    fn list(&self) -> impl Iterator<Item = Setting> {
        let changes = [
            self.auto_create.map(Setting::AutoCreate),
            self.default_partitions.map(Setting::DefaultPartitions),
            self.heal_after.map(|it| Setting::HealAfterMs(tagline_stream::millis(it) as u64)),
            self.colocate.map(Setting::Colocate),
        ];
        changes.into_iter().flatten()
    }
}

async fn configure(admin: &Admin, changes: Vec<Setting>) -> anyhow::Result<Settings> {
    let catalog = match changes.is_empty() {
        true => super::catalog::to_show(admin, |_| true).await?,
        false => admin.catalog_with(admin.edit(Edit::Configure(changes)).await?).await?,
    };
    Ok(Settings { replicas: Some(catalog.data_replicas() as u8), ..catalog.settings })
}
