//! Naming the type of a stream's Protobuf values that have no frame.

use anyhow::{Context, ensure};
use tagline_metadata::{Admin, Catalog, Limit, SchemaClient, SchemaName};
use tagline_schema::{BareType, Format};

use crate::output::line;

#[derive(clap::Args)]
pub struct Args {
    /// Read values that do not name their schema as this Protobuf message, such as ads.Click
    #[arg(long, value_name = "MESSAGE")]
    protobuf: Option<String>,
    /// The subject whose latest schema has that message [default: NAME-value]
    #[arg(long, requires = "protobuf")]
    subject: Option<String>,
    /// Undo --protobuf
    #[arg(long, conflicts_with = "protobuf")]
    no_protobuf: bool,
}

impl Args {
    /// The change that they ask for, if any.
    pub async fn resolve(&self, admin: &Admin, stream: &str) -> anyhow::Result<Option<Limit>> {
        let Some(message) = self.protobuf.clone() else {
            return Ok(self.no_protobuf.then_some(Limit::BareType(None)));
        };
        let subject = self.subject.clone().unwrap_or_else(|| format!("{stream}-value"));
        let found =
            SchemaClient::new(admin.clone()).get(SchemaName::Latest(subject.clone())).await?;
        let (id, texts) = found.with_context(|| {
            format!("the schema registry has no subject {subject}; register the .proto file there, or give --subject")
        })?;
        ensure!(
            texts.format == Format::Protobuf,
            "the latest schema of {subject} is {}",
            texts.format
        );
        let has_message = texts.decoder()?.message_named(&message).is_some();
        ensure!(has_message, "the latest schema of {subject} has no message {message}");
        Ok(Some(Limit::BareType(Some(BareType { id, message }))))
    }
}

/// Jobs keep the type that they were started with.
pub fn tell_of_jobs(catalog: &Catalog, stream: &str) -> anyhow::Result<()> {
    let reads = |job: &&std::sync::Arc<tagline_metadata::Job>| {
        job.plan.connector.is_none() && job.plan.streams.iter().any(|it| it.name == stream)
    };
    for name in catalog.jobs.values().filter(reads).map(|it| &it.plan.name) {
        line(format_args!("job {name} goes by this after `tagline job upgrade {name}`"))?;
    }
    Ok(())
}
