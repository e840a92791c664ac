//! `tagline log explain`: the marker that committed an output.

use tagline_dataflow::inspect::{Explanation, explain};
use tagline_metadata::{Admin, Catalog};

use crate::output::{self, line, list, table, time};

#[derive(clap::Args)]
pub struct Args {
    /// A stream that a job writes
    pub stream: String,
    pub partition: u32,
    offset: u64,
}

pub async fn run(admin: &Admin, catalog: &Catalog, args: Args, json: bool) -> anyhow::Result<()> {
    let Args { stream, partition, offset } = args;
    let found = explain(admin.client(), catalog, &stream, partition, offset).await?;
    if json {
        return Ok(output::json(&found)?);
    }
    let Explanation { position, logged_ms, job, task, instance, output, inputs, complete } = found;
    line(format_args!("position  {position}, logged at {}", time(logged_ms as i64)))?;
    line(format_args!("task      {task} of {job}, instance {instance}"))?;
    let written = offsets(Some(output[0]), output[1]);
    line(format_args!("wrote     {stream} partition {partition}: {written}\n"))?;
    let rows = inputs
        .into_iter()
        .map(|it| [it.input, list(it.partition), it.shard.to_string(), offsets(it.from, it.to)]);
    table(["HAVING READ", "PARTITION", "SHARD", "OFFSETS"], rows)?;
    if !complete {
        line("\nthe markers before it are trimmed, so it may have read more than this")?;
    }
    Ok(())
}

fn offsets(from: Option<u64>, to: u64) -> String {
    match (from, to.saturating_sub(1)) {
        (Some(first), last) if first == last => first.to_string(),
        (Some(first), last) => format!("{first} to {last}"),
        (None, last) => format!("? to {last}"),
    }
}
