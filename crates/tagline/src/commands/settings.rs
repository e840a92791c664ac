//! `tagline settings`: choices that hold for a whole cluster, and are kept in its catalog.

use std::time::Duration;

use tagline_metadata::{Admin, Catalog, Edit, Setting, Settings};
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
    #[command(flatten)]
    registry: super::followed_registry::RegistryArgs,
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
    #[arg(long, value_parser = tagline_stream::parse_duration, value_name = "TIME")]
    heal_after: Option<Duration>,
    /// Whether tasks are drawn to the machine that leads their home shard [at first: true]
    #[arg(long, num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    colocate: Option<bool>,
    /// Whether a task with over 128 MiB of state gets a standby that keeps only its indexes, if its job has none [at first: true]
    #[arg(long, num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    auto_standbys: Option<bool>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    let changes = args.changes.list().chain(args.replicas.map(Setting::Replicas));
    let version = args.registry.apply(&admin).await?;
    let catalog = configure(&admin, changes.collect(), version).await?;
    let mut shown = serde_json::to_value(settings_of(&catalog))?;
    if let Some(followed) = &catalog.followed_registry {
        shown["schema_registry"] = followed.urls.join(",").into();
    }
    Ok(output::json(&shown)?)
}

impl Changes {
    /// Makes the changes, if there are any, and returns the settings.
    pub async fn apply(&self, admin: &Admin) -> anyhow::Result<Settings> {
        Ok(settings_of(&configure(admin, self.list().collect(), None).await?))
    }

    fn list(&self) -> impl Iterator<Item = Setting> {
        let changes = [
            self.auto_create.map(Setting::AutoCreate),
            self.default_partitions.map(Setting::DefaultPartitions),
            self.heal_after.map(|it| Setting::HealAfterMs(tagline_stream::millis(it) as u64)),
            self.colocate.map(Setting::Colocate),
            self.auto_standbys.map(Setting::AutoStandbys),
        ];
        changes.into_iter().flatten()
    }
}

/// Gives a catalog with the changes, and of at least the version `edited`.
async fn configure(
    admin: &Admin,
    changes: Vec<Setting>,
    mut edited: Option<u64>,
) -> anyhow::Result<Catalog> {
    if !changes.is_empty() {
        edited = Some(admin.edit(Edit::Configure(changes)).await?);
    }
    Ok(match edited {
        Some(version) => admin.catalog_with(version).await?,
        None => super::catalog::to_show(admin, |_| true).await?,
    })
}

fn settings_of(catalog: &Catalog) -> Settings {
    Settings { replicas: Some(catalog.data_replicas() as u8), ..catalog.settings }
}
