//! Outputs that are Avro or Protobuf. Whoever starts or upgrades a job registers their schemas, and gives it the ids
//! as parameters. So a task needs no registry in order to write.

use std::cell::Cell;
use std::rc::Rc;

use tagline_schema::{Encoder, SchemaError, SchemaTexts};

use super::job::Job;

/// `output-schema.STREAM` is the id of the schema with which the job writes that stream.
pub const OUTPUT_SCHEMA_PARAM: &str = "output-schema.";

/// The schema of a sink's values.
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
}

impl Job {
    pub(super) fn apply_output_schemas(&mut self) {
        let graph = self.graph.clone();
        for output in &graph.borrow().outputs {
            let (Some(schema), name) =
                (&output.schema, format!("{OUTPUT_SCHEMA_PARAM}{}", output.stream))
            else {
                continue;
            };
            if let Some(id) = self.param_if_given(&name, 0) {
                schema.id.set(id);
                self.adjustable(&name);
            }
        }
    }
}
