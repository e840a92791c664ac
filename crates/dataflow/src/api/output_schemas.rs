//! Outputs that are Avro or Protobuf. Whoever starts or upgrades a job registers their schemas, and gives it the ids
//! as parameters. So a task needs no registry in order to write.

use std::cell::Cell;
use std::rc::Rc;

use tagline_schema::{Encoder, SchemaError, SchemaTexts};

use super::job::Job;
use crate::graph::Output;

/// `output-schema.STREAM` is the id of the schema with which the job writes that stream.
const OUTPUT_SCHEMA_PARAM: &str = "output-schema.";
/// The same for the schema of that stream's keys.
const KEY_SCHEMA_PARAM: &str = "output-key-schema.";

/// The schema of a sink's values or keys.
#[derive(Debug)]
pub struct OutputSchema {
    /// The schema.
    pub texts: SchemaTexts,
    /// The Protobuf message.
    message: String,
    /// Zero until the parameter is given, as it is not in a rehearsal.
    id: Cell<u32>,
}

impl OutputSchema {
    pub(super) fn new(texts: SchemaTexts, message: &str) -> Rc<Self> {
        Rc::new(Self { texts, message: message.into(), id: Cell::new(0) })
    }

    /// Fails if records cannot be written with it.
    pub fn compile(&self) -> Result<Encoder, SchemaError> {
        self.texts.encoder(&self.message, self.id.get())
    }

    /// Appends JSON in this schema's encoding. It panics if that does not fit.
    pub(super) fn writer(self: Rc<Self>, stream: &str) -> impl FnMut(&[u8], &mut Vec<u8>) + use<> {
        // A job is defined for each of its partitions, most of which write few of its outputs.
        let (stream, mut encoder) = (stream.to_owned(), None);
        move |json, out| {
            let compile =
                || self.compile().unwrap_or_else(|it| panic!("the schema of {stream}: {it}"));
            let written = encoder.get_or_insert_with(compile).encode(json, out);
            written
                .unwrap_or_else(|it| panic!("a record does not fit the schema of {stream}: {it}"));
        }
    }
}

impl Output {
    /// The parameter that has the id of its keys' schema, if those have one.
    pub fn key_schema_param(&self) -> String {
        format!("{KEY_SCHEMA_PARAM}{}", self.stream)
    }

    /// The schemas of its values and its keys, each with its subject and the parameter that has its id.
    pub fn schemas(&self) -> impl Iterator<Item = (&OutputSchema, String, String)> {
        let (stream, values) = (&self.stream, (&self.schema, "value", OUTPUT_SCHEMA_PARAM));
        [values, (&self.key_schema, "key", KEY_SCHEMA_PARAM)].into_iter().filter_map(
            move |(schema, part, param)| {
                Some((schema.as_deref()?, format!("{stream}-{part}"), format!("{param}{stream}")))
            },
        )
    }
}

impl Job {
    pub(super) fn apply_output_schemas(&mut self) {
        let graph = self.graph.clone();
        for (schema, _, name) in graph.borrow().outputs.iter().flat_map(Output::schemas) {
            if let Some(id) = self.param_if_given(&name, 0) {
                schema.id.set(id);
                self.adjustable(&name);
            }
        }
    }
}
