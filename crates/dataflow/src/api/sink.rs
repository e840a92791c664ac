//! Sinks: how events become the records of an output stream.

use std::cell::RefCell;
use std::fmt::Display;
use std::rc::Rc;

use serde::Serialize;
use tagline_log::format;
use tagline_schema::SchemaTexts;
use tagline_state::encoding::spell;

use super::output_schemas::OutputSchema;
use super::stream::Stream;
use crate::graph::{Detour, Graph, InputGroup, Output};
use crate::watermark::Watermark;

type Encoder<T> = Box<dyn FnMut(&T, &mut Vec<u8>)>;
type Getter<T, R> = Box<dyn Fn(&T) -> R>;
type Headers = Vec<(String, Option<Vec<u8>>)>;

/// Set in the partition of a [forwarded](ForwardedRecords) record that has headers or no value. Both are
/// then encoded in place of its value, so a sink can gain them without a change to the job's shape.
const IS_WRAPPED: u32 = 1 << 31;

/// A stream to [write](Stream::write), and how.
pub struct Sink<T> {
    stream: String,
    value: Encoder<T>,
    schema: Option<Rc<OutputSchema>>,
    key: Option<Encoder<T>>,
    key_schema: Option<Rc<OutputSchema>>,
    headers: Option<Getter<T, Headers>>,
    is_deletion: Option<Getter<T, bool>>,
}

impl<T: 'static> Sink<T> {
    /// A stream whose values `encode` writes into an empty buffer.
    pub fn new(stream: &str, encode: impl FnMut(&T, &mut Vec<u8>) + 'static) -> Self {
        Self {
            stream: stream.into(),
            value: Box::new(encode),
            schema: None,
            key: None,
            key_schema: None,
            headers: None,
            is_deletion: None,
        }
    }

    /// A stream of JSON values.
    pub fn json(stream: &str) -> Self
    where
        T: Serialize,
    {
        Self::new(stream, |event, out| {
            serde_json::to_writer(out, event).expect("the event can be written as JSON");
        })
    }

    /// Writes its values, which must be JSON, as Avro or Protobuf in Confluent's frame. Fields match by name.
    /// `message` names the type in a Protobuf schema, and Avro ignores it.
    ///
    /// The schema is registered under `STREAM-value` when the job is started or upgraded, and can refer to no other.
    /// An event that does not fit it fails the task.
    pub fn with_schema(self, schema: SchemaTexts, message: &str) -> Self {
        let (schema, mut to_json) = (OutputSchema::new(schema, message), self.value);
        let (mut write, mut json) = (Rc::clone(&schema).writer(&self.stream), Vec::new());
        let encode = move |event: &T, out: &mut Vec<u8>| {
            json.clear();
            to_json(event, &mut json);
            write(&json, out);
        };
        Self { value: Box::new(encode), schema: Some(schema), ..self }
    }

    /// The same for its keys, whose schema is registered under `STREAM-key`. A record's partition goes by its key's
    /// JSON, so it stays the same if the schema changes.
    pub fn with_key_schema(self, schema: SchemaTexts, message: &str) -> Self {
        Self { key_schema: Some(OutputSchema::new(schema, message)), ..self }
    }

    /// Gives each record the text of this as its key, instead of none.
    pub fn keyed_by<K: Display>(self, key_of: impl Fn(&T) -> K + 'static) -> Self {
        Self { key: Some(Box::new(move |event, out| spell(out, &key_of(event)))), ..self }
    }

    /// Gives each record the key that `encode` writes into an empty buffer.
    pub fn keyed_by_bytes(self, mut encode: impl FnMut(&T, &mut Vec<u8>) + 'static) -> Self {
        let encode = move |event: &T, out: &mut Vec<u8>| {
            out.clear();
            encode(event, out);
        };
        Self { key: Some(Box::new(encode)), ..self }
    }

    /// Gives each record these headers, each a name and a value.
    pub fn with_headers(self, headers_of: impl Fn(&T) -> Headers + 'static) -> Self {
        Self { headers: Some(Box::new(headers_of)), ..self }
    }

    /// Writes these events with a null value, which deletes their key from a compacted stream.
    pub fn deleting_if(self, is_deletion: impl Fn(&T) -> bool + 'static) -> Self {
        Self { is_deletion: Some(Box::new(is_deletion)), ..self }
    }
}

impl<T: 'static> Stream<T> {
    /// Writes events that nobody waits for and whose order does not matter, such as errors.
    ///
    /// Unlike [`Stream::write`], it makes no input urgent, and sinks in several stages can share a stream
    /// without their records passing through the last of those.
    pub fn write_aside(self, sink: Sink<T>) {
        let clock = Watermark::least(Vec::new());
        Self { origins: Vec::new(), shuffle: None, is_spread: false, clock, ..self }.write(sink);
    }

    /// Writes each event as a record, stamped with its event time. The stream is created when the
    /// job starts, and only the job can write it.
    ///
    /// Writing never moves an event. Before any shuffle it goes to the partition with the number
    /// of the one that it came from, modulo their number. After a shuffle by the record's key, it
    /// goes where Kafka's Java client would have put that key.
    pub fn write(self, mut sink: Sink<T>) {
        let number = self.graph.borrow().outputs.len();
        let mut write_key = sink.key_schema.clone().map(|it| it.writer(&sink.stream));
        let output = Output {
            stage: self.stage,
            stream: sink.stream,
            schema: sink.schema,
            key_schema: sink.key_schema,
            shuffle: self.shuffle,
            clock: self.clock.clone(),
        };
        self.graph.borrow_mut().outputs.push(output);
        let detour: ForwardedRecords = self.sibling();
        let records = detour.outlet.clone();
        let take = Box::new(move |stage| write_in_stage(stage, number, detour));
        self.graph.borrow_mut().detours.push(Detour { origins: self.origins.clone(), take });
        self.clock.mark_prompt();
        for &inlet in &self.origins {
            self.graph.borrow_mut().inlets[inlet].is_awaited = true;
        }
        let (mut key, mut binary_key, mut value) = (Vec::new(), Vec::new(), Vec::new());
        self.outlet.attach_in_order(move |step, event| {
            value.clear();
            let has_value =
                sink.is_deletion.as_ref().is_none_or(|is_deletion| !is_deletion(&event));
            let value = has_value.then(|| (sink.value)(&event, &mut value)).map(|()| &value[..]);
            let headers =
                sink.headers.as_ref().map_or_else(Vec::new, |headers_of| headers_of(&event));
            let has_key = sink.key.as_mut().map(|encode| encode(&event, &mut key)).is_some();
            let mut key = has_key.then_some(&key[..]);
            let partition = step.outbox.partition_for(key);
            if let Some((write, json)) = write_key.as_mut().zip(key) {
                binary_key.clear();
                write(json, &mut binary_key);
                key = Some(&binary_key);
            }
            if !records.is_attached() {
                return step.outbox.write((number, partition), step.time, (key, value), &headers);
            }
            let (partition, value) = match value.filter(|_| headers.is_empty()) {
                Some(value) => (partition, value.into()),
                None => (partition | IS_WRAPPED, format::encode(&(value, headers))),
            };
            records.push(step, (partition, key.map(Vec::from), value));
        });
    }
}

/// A sink's records, each a partition, a key and a value, in case a later stage has to write them.
type ForwardedRecords = Stream<(u32, Option<Vec<u8>>, Vec<u8>)>;

/// Has a later stage write the records of the sink with this number.
fn write_in_stage(stage: usize, number: usize, detour: ForwardedRecords) {
    let records = detour.relayed_to(stage, InputGroup::Ordered, |_, record| record.0 & !IS_WRAPPED);
    records.clock.mark_prompt();
    let output = &mut records.graph.borrow_mut().outputs[number];
    (output.stage, output.shuffle, output.clock) = (stage, records.shuffle, records.clock);
    records.outlet.attach_in_order(move |step, (partition, key, value)| {
        let (value, headers): (Option<&[u8]>, Headers) = match partition & IS_WRAPPED {
            0 => (Some(&value), Vec::new()),
            _ => format::decode(&value).expect("the sink has encoded it"),
        };
        let place = (number, partition & !IS_WRAPPED);
        step.outbox.write(place, step.time, (key.as_deref(), value), &headers);
    });
}

/// Keeps the order of an input's events that several sinks write to one stream. The last of their stages
/// writes them all, and their shuffles form one group.
pub(super) fn align_sinks(graph: &RefCell<Graph>) {
    let detours = std::mem::take(&mut graph.borrow_mut().detours);
    let streams = Vec::from_iter(graph.borrow().outputs.iter().map(|it| it.stream.clone()));
    let mut stages = Vec::from_iter(graph.borrow().outputs.iter().map(|it| it.stage));
    let sinks = || 0..streams.len();
    let pairs = || sinks().flat_map(|one| sinks().map(move |other| (one, other)));
    let pairs = || pairs().filter(|&(one, other)| streams[one] == streams[other]);
    let share_an_input = |one: usize, other: usize| {
        detours[one].origins.iter().any(|inlet| detours[other].origins.contains(inlet))
    };
    while let Some((one, other)) =
        pairs().find(|&(one, other)| stages[one] < stages[other] && share_an_input(one, other))
    {
        stages[one] = stages[other];
    }
    for (number, (detour, stage)) in detours.into_iter().zip(stages).enumerate() {
        if graph.borrow().outputs[number].stage < stage {
            (detour.take)(stage);
        }
    }
    let mut graph = graph.borrow_mut();
    for (one, other) in pairs() {
        let [one, other] = [one, other].map(|it| graph.outputs[it].shuffle);
        graph.unite(one, other);
    }
}
