//! A job's parameters for its inputs: other names for them, and the types of their bare Protobuf.

use anyhow::bail;
use tagline_dataflow::{INPUT_PARAM, SCHEMA_PARAM, START_PARAM};
use tagline_metadata::{Catalog, REGISTRY_FORMAT, Release};

use crate::{Definition, Params};

/// The first format whose workers know billing's `no-bids`.
const NO_BIDS_FORMAT: u32 = 23;

/// The parameter for an `--input`.
pub(super) fn renaming(text: &str) -> Result<(String, String), &'static str> {
    let (name, other) = text.split_once('=').ok_or("write it like clicks=ad-clicks")?;
    Ok((format!("{INPUT_PARAM}{name}"), other.into()))
}

/// Sets the parameters from which tasks learn their inputs' bare types, as the catalog has those now.
pub(super) fn pin_bare_types(
    definition: Definition,
    params: &mut Params,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    // The last release's workers would fail on these.
    let is_new = |name: &&String| {
        name.starts_with(INPUT_PARAM)
            || name.starts_with(START_PARAM)
            || (definition.kind() == "sql" && ["schemas", "output-format"].contains(&name.as_str()))
    };
    let is_too_new = |name: &&String| {
        catalog.format() < REGISTRY_FORMAT && is_new(name)
            || catalog.format() < NO_BIDS_FORMAT && *name == "no-bids"
    };
    if let Some(name) = params.keys().find(is_too_new) {
        bail!("the parameter {name} can be given only after `tagline upgrade finish`");
    }
    let Ok(graph) = definition.build(params) else { return Ok(()) };
    if catalog.format() < REGISTRY_FORMAT && graph.shape().contains_key(Release::RETURNED_REJECTS) {
        bail!("a job can call Job::reject only after `tagline upgrade finish`");
    }
    let mut wanted = params.clone();
    for stream in graph.inlets.iter().map(|it| &it.stream) {
        let name = format!("{SCHEMA_PARAM}{stream}");
        match catalog.stream(stream).and_then(|it| it.bare_type.as_ref()) {
            Some(bare_type) => wanted.insert(name, bare_type.to_string()),
            None => wanted.remove(&name),
        };
    }
    // A source that does not read with schemas has no such parameter.
    *params = definition.inherit(&wanted, Vec::new());
    Ok(())
}
