//! A schema, compiled for reading.

use std::sync::Arc;

use crate::avro::Avro;
use crate::json::Json;
use crate::layout::{Layout, Pass, Result, Scratch, TypeId};
use crate::protobuf::{Files, Protobuf};
use crate::{
    Column, DecodeError, Format, MessagePath, Projection, Reading, SchemaError, Source, render,
};

/// Reads the records that were written with one schema. Clones share their tables.
#[derive(Clone, Debug)]
pub struct Decoder(pub(crate) Arc<Compiled>);

#[derive(Debug)]
pub(crate) enum Compiled {
    Avro(Avro),
    Protobuf(Protobuf),
    Json(Json),
}

/// Evaluates the expression with the decoder's [`Layout`], so that each format gets its own machine code.
macro_rules! with_layout {
    ($decoder:expr, |$layout:ident| $body:expr) => {
        match &*$decoder.0 {
            $crate::decoder::Compiled::Avro($layout) => $body,
            $crate::decoder::Compiled::Protobuf($layout) => $body,
            $crate::decoder::Compiled::Json($layout) => $body,
        }
    };
}
pub(crate) use with_layout;

impl Decoder {
    /// Compiles what a schema says about the bytes of its records, and checks nothing else. Records are not validated
    /// against a JSON Schema, so that is not even parsed.
    pub fn compile(source: &Source<'_>) -> Result<Self, SchemaError> {
        let checked = source.check_size().map(|()| source);
        Ok(Self(Arc::new(match source.format {
            Format::Avro => Compiled::Avro(Avro::parse(checked?)?),
            Format::Protobuf => Compiled::Protobuf(Protobuf::compile(&Files::open(checked?)?)?),
            Format::Json => Compiled::Json(Json),
        })))
    }

    /// Whether it reads every record as the other does.
    pub fn has_layout_of(&self, other: &Self) -> bool {
        match (&*self.0, &*other.0) {
            (Compiled::Avro(own), Compiled::Avro(other)) => own.has_layout_of(other),
            (Compiled::Protobuf(own), Compiled::Protobuf(other)) => own == other,
            (Compiled::Json(_), Compiled::Json(_)) => true,
            _ => false,
        }
    }

    /// Reads JSON that has no schema, for the sake of [paths](Column::at).
    pub fn json() -> Self {
        Self(Arc::new(Compiled::Json(Json)))
    }

    /// The format of its records.
    pub fn format(&self) -> Format {
        match *self.0 {
            Compiled::Avro(_) => Format::Avro,
            Compiled::Protobuf(_) => Format::Protobuf,
            Compiled::Json(_) => Format::Json,
        }
    }

    /// The Protobuf message with this name, with or without its package.
    pub fn message_named(&self, name: &str) -> Option<MessagePath> {
        let Compiled::Protobuf(protobuf) = &*self.0 else { return None };
        protobuf.message_named(name)
    }

    /// Appends the whole record as JSON, with every field of its schema. If it fails, `out` is as it was.
    pub fn to_json(&self, message: &MessagePath, payload: &[u8], out: &mut Vec<u8>) -> Result<()> {
        self.to_json_as(&Reading::Plain, message, payload, out)
    }

    pub(crate) fn to_json_as(
        &self,
        reading: &Reading,
        message: &MessagePath,
        payload: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let (ty, scratch, start) = (self.root_type(message)?, Scratch::default(), out.len());
        let pass = Pass::new(payload, &scratch);
        let limit = start + pass.json_bytes_left.get();
        with_layout!(self, |layout| layout
            .root(ty, payload, &pass)
            .and_then(|root| render::write(layout, root, reading, &pass, out, limit)))
        .inspect_err(|_| out.truncate(start))
    }

    /// Prepares to read these columns of records of this type.
    pub fn project(&self, message: &MessagePath, columns: &[Column]) -> Result<Projection> {
        Ok(Projection::new(self.clone(), self.root_type(message)?, columns))
    }

    fn root_type(&self, message: &MessagePath) -> Result<TypeId> {
        with_layout!(self, |layout| layout.root_type(message)).ok_or(DecodeError::NoSuchMessage)
    }
}
