//! Showing a job's committed state.

use anyhow::Context;
use serde_json::value::to_raw_value;
use tagline_dataflow::inspect::{self, StateEntry, StateQuery, StateView};
use tagline_log::Position;
use tagline_metadata::Admin;
use tagline_security::ClusterArg;

use super::lookup::look_up;
use crate::Definition;

/// The arguments of `tagline job state`.
#[derive(Clone, Debug, clap::Args)]
pub struct StateArgs {
    /// The job's name
    name: String,
    /// Only this key's entries, such as an advertiser's [default: all]
    #[arg(long, allow_hyphen_values = true)]
    key: Option<String>,
    /// Only the state of this name, such as accounts. With --key, a node answers for a table at once
    #[arg(long, value_name = "NAME")]
    state: Option<String>,
    /// The stage whose state to show [default: the last that has any of what is asked for]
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
    pub async fn show(
        self,
        cluster: &ClusterArg,
        admin: &Admin,
        definitions: &[Definition],
    ) -> anyhow::Result<String> {
        let Self { name, key, state, stage, at, json } = self;
        let catalog = admin.catalog().await?;
        let Some(job) = catalog.job(&name) else {
            return Err(admin.job_not_found(&name).await.into());
        };
        if let (Some(key), Some(table), None, None) = (&key, &state, &stage, at)
            && !cluster.is_secured()
            && let Some(address) = cluster.contact()?.addresses.split(',').next()
            && let Some((value, position)) = look_up(address, [&name, table, key]).await
        {
            let (store, key) = (table.clone(), to_raw_value(key)?);
            let entries = vec![StateEntry { store, task: None, key, until_ms: None, value }];
            return render(&name, &StateView { position, entries }, json);
        }
        anyhow::ensure!(job.plan.connector.is_none(), "{name} is a sink, and has no state");
        let code = &job.plan.release.code;
        let find = |version| Definition::find(definitions, &code.kind, version);
        let definition = find(Some(code.version)).or_else(|| find(None));
        let definition = definition.with_context(|| {
            format!("this program lacks {code}; run `PROGRAM state {name}` with one that has it")
        })?;
        let query = StateQuery { key, store: state, stage, at };
        render(&name, &inspect::state(admin.client(), &definition, job, &query).await?, json)
    }
}

fn render(job: &str, view: &StateView, json: bool) -> anyhow::Result<String> {
    if json {
        return Ok(serde_json::to_string(view)?);
    }
    let mut text = format!("{job} as of position {}", view.position);
    for StateEntry { store, task, key, until_ms, value } in &view.entries {
        let until = until_ms.map(|time| format!(", until {time}")).unwrap_or_default();
        let whose = task.as_ref().map(|task| format!("  ({task}{until})")).unwrap_or_default();
        text += &format!("\n{store}[{key}] = {value}{whose}");
    }
    Ok(if view.entries.is_empty() { text + "\nno entries" } else { text })
}
