//! Showing a job's committed state.

use anyhow::Context;
use tagline_dataflow::inspect::{self, StateEntry, StateQuery};
use tagline_log::Position;
use tagline_metadata::Admin;

use crate::Definition;

/// The arguments of `tagline job state`.
#[derive(Clone, Debug, clap::Args)]
pub struct StateArgs {
    /// The job's name
    name: String,
    /// Only this key's entries, such as an advertiser's [default: all]
    #[arg(long, allow_hyphen_values = true)]
    key: Option<String>,
    /// The stage whose state to show [default: the last that has any]
    #[arg(long, value_name = "NAME")]
    stage: Option<String>,
    /// As of this position, such as one that `tagline log explain` gave [default: now]
    #[arg(long, value_name = "POSITION")]
    at: Option<Position>,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
}

impl StateArgs {
    /// Reads the state of a job whose kind is among `definitions`, and gives it as text.
    pub async fn show(self, admin: &Admin, definitions: &[Definition]) -> anyhow::Result<String> {
        let Self { name, key, stage, at, json } = self;
        let catalog = admin.catalog().await?;
        let Some(job) = catalog.job(&name) else {
            return Err(admin.job_not_found(&name).await.into());
        };
        let code = &job.plan.release.code;
        let find = |version| Definition::find(definitions, &code.kind, version);
        let definition = find(Some(code.version)).or_else(|| find(None));
        let definition = definition.with_context(|| {
            format!("this program lacks {code}; run `PROGRAM state {name}` with one that has it")
        })?;
        let query = StateQuery { key, stage, at };
        let view = inspect::state(admin.client(), &definition, job, &query).await?;
        if json {
            return Ok(serde_json::to_string(&view)?);
        }
        let mut text = format!("{name} as of position {}", view.position);
        for StateEntry { store, task, key, until_ms, value } in &view.entries {
            let until = until_ms.map(|time| format!(", until {time}")).unwrap_or_default();
            text += &format!("\n{store}[{key}] = {value}  ({task}{until})");
        }
        Ok(if view.entries.is_empty() { text + "\nno entries" } else { text })
    }
}
