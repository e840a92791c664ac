//! Showing a job's committed state.

use anyhow::Context;
use tagline_dataflow::inspect::{self, FindKeyNormalizer, StateEntry, StateQuery, StateView};
use tagline_log::Position;
use tagline_metadata::Admin;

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
    /// Also show archived entries. That reads whole archives into memory, so name one with --state
    #[arg(long)]
    archived: bool,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
}

impl StateArgs {
    /// Reads the state of a job whose kind is among `definitions`, and gives it as text.
    pub async fn show(
        self,
        admin: &Admin,
        definitions: &[Definition],
        find_normalizer: FindKeyNormalizer,
    ) -> anyhow::Result<String> {
        let Self { name, mut key, state, stage, at, archived, json } = self;
        let catalog = admin.catalog().await?;
        let Some(job) = catalog.job(&name) else {
            return Err(admin.job_not_found(&name).await.into());
        };
        anyhow::ensure!(job.plan.connector.is_none(), "{name} is a sink, and has no state");
        // Until all new tasks have taken over, only the job that they replace can be read whole.
        let replaced =
            job.predecessor().filter(|_| job.replacement().is_some() && !job.is_on_duty(0));
        let job = &replaced.map_or_else(|| job.clone(), Into::into);
        let code = &job.plan.release.code;
        let definitions = &Definition::without_namesakes(definitions, code);
        let find = |version| Definition::find(definitions, &code.kind, version);
        let definition = find(Some(code.version)).or_else(|| find(None));
        // A node has only tables. That is enough if no more is wanted, or this program could read no more.
        let mut tables = inspect::tables(job);
        tables.retain(|&table| state.as_deref().is_none_or(|it| it == table));
        if let Some(key) = &mut key
            && let Some(normalize) = tables.iter().find_map(|table| find_normalizer(job, table))
        {
            match normalize(key) {
                Ok(stored) => *key = stored,
                Err(why) if state.is_some() => anyhow::bail!(why),
                // It may be a key of other state.
                Err(_) => {}
            }
        }
        if let (Some(key), None, None, false) = (&key, &stage, at, archived)
            && (state.is_some() || find(Some(code.version)).is_none())
            && !tables.is_empty()
            && let Some(view) = look_up(admin, &name, &tables, key).await
            // A key that no table has may still be in a window or a map.
            && (state.is_some() || !view.entries.is_empty())
        {
            return render(&name, &view, json);
        }
        let definition = definition.with_context(|| {
            format!("this program lacks {code}; run `PROGRAM state {name}` with one that has it")
        })?;
        let query = StateQuery { key, store: state, stage, at, reads_archives: archived };
        render(&name, &inspect::state(admin.client(), &definition, job, &query).await?, json)
    }
}

fn render(job: &str, view: &StateView, json: bool) -> anyhow::Result<String> {
    if json {
        return Ok(serde_json::to_string(view)?);
    }
    let as_of = Some(view.position).filter(|&it| it != Position::default());
    let mut text = as_of.map_or(job.into(), |it| format!("{job} as of position {it}"));
    for StateEntry { store, task, key, until_ms, value } in &view.entries {
        let until = until_ms.map(|time| format!(", until {time}")).unwrap_or_default();
        let whose = task.as_ref().map(|task| format!("  ({task}{until})")).unwrap_or_default();
        text += &format!("\n{store}[{key}] = {value}{whose}");
    }
    if view.entries.is_empty() {
        text += "\nno entries";
    }
    for store in &view.unread_archives {
        text += &format!("\n{store} has an archive too, which --archived shows");
    }
    Ok(text)
}
