//! Sinks: how events become the records of an output stream.

use std::fmt::Display;

use serde::Serialize;

use super::graph::Output;
use crate::Stream;
use crate::encoding::spell;

type Encoder<T> = Box<dyn FnMut(&T, &mut Vec<u8>)>;

/// A stream to [write](Stream::write), and how.
pub struct Sink<T> {
    stream: String,
    value: Encoder<T>,
    key: Option<Encoder<T>>,
}

impl<T: 'static> Sink<T> {
    /// A stream whose values `encode` writes into an empty buffer.
    pub fn new(stream: &str, encode: impl FnMut(&T, &mut Vec<u8>) + 'static) -> Self {
        Self { stream: stream.into(), value: Box::new(encode), key: None }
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

    /// Gives each record the text of this as its key, instead of none.
    pub fn keyed_by<K: Display>(self, key_of: impl Fn(&T) -> K + 'static) -> Self {
        Self { key: Some(Box::new(move |event, out| spell(out, &key_of(event)))), ..self }
    }
}

impl<T: 'static> Stream<T> {
    /// Writes each event as a record, stamped with its event time. The stream is created when the
    /// job starts, and only the job can write it.
    ///
    /// Writing never moves an event. Before any shuffle it goes to the partition with the number
    /// of the one that it came from, modulo their number. After a shuffle by the record's key, it
    /// goes where Kafka's Java client would have put that key.
    pub fn write(self, mut sink: Sink<T>) {
        let number = self.graph.borrow().outputs.len();
        for other in 0..number {
            let mut graph = self.graph.borrow_mut();
            let Output { stream, shuffle, .. } = &graph.outputs[other];
            let shuffle = shuffle.filter(|_| *stream == sink.stream);
            graph.unite(self.shuffle, shuffle);
        }
        let output = Output { stage: self.stage, stream: sink.stream, shuffle: self.shuffle };
        self.graph.borrow_mut().outputs.push(output);
        for &inlet in &self.origins {
            self.graph.borrow_mut().inlets[inlet].is_awaited = true;
        }
        let (mut key, mut value) = (Vec::new(), Vec::new());
        self.outlet.attach_in_order(move |step, event| {
            value.clear();
            (sink.value)(&event, &mut value);
            let has_key = sink.key.as_mut().map(|encode| encode(&event, &mut key)).is_some();
            step.outbox.write(number, step.time, has_key.then_some(&key), &value);
        });
    }
}
