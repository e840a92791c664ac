//! Registering the schemas of a job's outputs, and giving it their ids.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tagline_dataflow::graph::Graph;
use tagline_metadata::{Admin, SchemaClient, SchemaName};

use crate::Params;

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
