//! Turns a load's JSON into Avro or Protobuf, with a schema for each stream that follows from its first event.

use std::collections::BTreeMap;

use serde_json::{Map, Value};
use tagline_stream::schema::{Encoder, OutputFormat, Scalar, SchemaId};

use crate::thread::Thread;

pub struct Serializer {
    format: OutputFormat,
    encoders: BTreeMap<&'static str, Encoder>,
}

impl Serializer {
    /// There is none for JSON.
    pub fn new(format: OutputFormat) -> Option<Self> {
        (format != OutputFormat::Json).then(|| Self { format, encoders: BTreeMap::new() })
    }

    pub fn encode(&mut self, thread: &mut Thread, stream: &'static str, json: &str) -> Vec<u8> {
        let id = self.encoders.len() as u32 + 1;
        let encoder = self.encoders.entry(stream).or_insert_with(|| {
            let event: Map<String, Value> = serde_json::from_str(json).expect("it is an object");
            let fields = event.iter().map(|(name, value)| {
                (
                    name.as_str(),
                    if value.is_string() { Scalar::String } else { Scalar::Long },
                    false,
                )
            });
            let schema =
                self.format.schema("Event", &Vec::from_iter(fields)).expect("it is binary");
            thread.schemas.insert(SchemaId::Id(id), schema.clone());
            schema.encoder("Event", id).expect("the schema is sound")
        });
        let mut bytes = Vec::new();
        encoder.encode(json.as_bytes(), &mut bytes).expect("a stream's events are alike");
        bytes
    }
}
