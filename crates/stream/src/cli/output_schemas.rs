//! Registering the schemas of a job's outputs, and giving it their ids.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tagline_dataflow::graph::Graph;
use tagline_metadata::{Admin, Catalog, Job, SchemaClient, SchemaName};

use crate::Params;

/// Refuses to write the keys of a job's compacted output with another schema, or with another id of the same. A key
/// would then neither replace nor delete its earlier row. `params` has the ids, once they are registered.
pub(super) fn check_keys(
    job: &Job,
    graph: &Graph,
    params: Option<&Params>,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    for output in &graph.outputs {
        let (stream, param) = (&output.stream, output.key_schema_param());
        let is_in_use = catalog
            .stream(stream)
            .is_some_and(|it| it.cleanup.compacts() && it.owner == Some(job.id));
        let (was, has_schema) = (job.plan.release.params.get(&param), output.key_schema.is_some());
        let is_same = was.is_some() == has_schema
            && (!has_schema || params.is_none_or(|it| it.get(&param) == was));
        ensure!(
            is_same || !is_in_use,
            "the keys of {stream} would be written with another schema or schema id, so a new row would not replace \
             its key's old one; write a new stream"
        );
    }
    Ok(())
}

pub(super) async fn register(
    admin: &Admin,
    graph: &Graph,
    params: &mut Params,
) -> anyhow::Result<()> {
    let mut schemas = BTreeMap::new();
    for (schema, subject, param) in graph.outputs.iter().flat_map(|it| it.schemas()) {
        schema.compile().with_context(|| format!("the schema for {subject} cannot be used"))?;
        let first = schemas.entry((subject.clone(), param)).or_insert(&schema.texts);
        ensure!(**first == schema.texts, "the job has two different schemas for {subject}");
    }
    for ((subject, param), texts) in schemas {
        let offer = SchemaName::Offered(subject.clone(), texts.clone());
        let given = SchemaClient::new(admin.clone()).get(offer).await;
        let given = given.with_context(|| format!("registering the schema of {subject}"))?;
        let (id, _) = given
            .context("Avro and Protobuf can be written only after `tagline upgrade finish`")?;
        params.insert(param, id.to_string());
    }
    Ok(())
}
