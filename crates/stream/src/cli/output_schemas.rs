//! Registering the schemas of a job's outputs, and giving it their ids.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tagline_dataflow::OUTPUT_SCHEMA_PARAM;
use tagline_dataflow::graph::Graph;
use tagline_metadata::{Admin, SchemaClient, SchemaName};

use crate::Params;

pub(super) async fn register(
    admin: &Admin,
    graph: &Graph,
    params: &mut Params,
) -> anyhow::Result<()> {
    let mut schemas = BTreeMap::new();
    for (stream, schema) in
        graph.outputs.iter().filter_map(|it| Some((&it.stream, it.schema.as_ref()?)))
    {
        schema.compile().with_context(|| format!("the schema of {stream} cannot be used"))?;
        let first = schemas.entry(stream).or_insert(&schema.texts);
        ensure!(**first == schema.texts, "the job writes {stream} with two different schemas");
    }
    for (stream, texts) in schemas {
        let offer = SchemaName::Offered(format!("{stream}-value"), texts.clone());
        let given = SchemaClient::new(admin.clone()).get(offer).await;
        let given = given.with_context(|| format!("registering the schema of {stream}"))?;
        let (id, _) = given
            .context("Avro and Protobuf can be written only after `tagline upgrade finish`")?;
        params.insert(format!("{OUTPUT_SCHEMA_PARAM}{stream}"), id.to_string());
    }
    Ok(())
}
