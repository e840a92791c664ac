//! A Protobuf file's messages as a table, in which each refers to others by index.

mod read;
mod write;

pub(crate) use write::write;
mod well_known;
mod wire;

use std::collections::{BTreeMap, HashMap};

use prost_reflect::{EnumDescriptor, FileDescriptor, Kind, MessageDescriptor};

use self::well_known::WellKnown;
use self::wire::WireType;
use crate::MessagePath;
use crate::layout::TypeId;

/// Fields with lower numbers than this are found by index, and others by a search.
const INDEXED_NUMBERS: u32 = 256;

#[derive(Debug, Default)]
pub(crate) struct Protobuf {
    types: Vec<Type>,
    /// The file's own messages, each with its name within the package.
    roots: BTreeMap<MessagePath, (TypeId, String)>,
    package: String,
}

#[derive(Debug)]
enum Type {
    Scalar(Scalar),
    Enum(Symbols),
    Message(Message),
    /// All values of the field with this number, within a part of its message.
    List(Field),
    /// The same, for a field whose messages are each a key and a value.
    Map(Field),
}

#[derive(Clone, Copy, Debug)]
enum Scalar {
    Bool,
    Int32,
    Int64,
    Uint32,
    Uint64,
    Sint32,
    Sint64,
    Float,
    Double,
    Text,
    Bytes,
}

#[derive(Debug)]
struct Symbols {
    by_number: BTreeMap<i32, Box<str>>,
    /// Whether it is `google.protobuf.NullValue`.
    is_null: bool,
}

#[derive(Debug, Default)]
struct Message {
    fields: Vec<(Box<str>, Field)>,
    /// The index of the field with each low number, or one past the last.
    by_low_number: Vec<u32>,
    by_number: BTreeMap<u32, u32>,
    well_known: Option<WellKnown>,
}

#[derive(Clone, Copy, Debug)]
struct Field {
    number: u32,
    ty: TypeId,
    /// Of one value. A repeated number may also be packed.
    wire_type: WireType,
    presence: Presence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Presence {
    /// If it is absent, it is zero.
    Implicit,
    /// If it is absent, it is null.
    Explicit,
    /// It is null too if another field of this `oneof` follows it.
    OneOf(u32),
    Repeated,
}

impl Message {
    #[inline(always)]
    fn index_of(&self, number: u32) -> Option<usize> {
        let index = self.by_low_number.get(number as usize).or_else(|| self.by_number.get(&number));
        index.map(|&it| it as usize).filter(|&it| it < self.fields.len())
    }
}

#[derive(Default)]
struct Compiler {
    types: Vec<Type>,
    names: HashMap<String, TypeId>,
    /// The messages that have a place, and no fields yet.
    pending: Vec<(TypeId, MessageDescriptor)>,
}

/// The file's own message with this name, with or without its package.
pub(crate) fn message_in(file: &FileDescriptor, name: &str) -> Option<MessageDescriptor> {
    let names = [name.to_owned(), format!("{}.{name}", file.package_name())];
    let found = names.iter().find_map(|it| file.parent_pool().get_message_by_name(it));
    found.filter(|it| it.parent_file() == *file)
}

/// Whether it is read as one plain value.
pub(crate) fn is_well_known(message: &MessageDescriptor) -> bool {
    WellKnown::of(message).is_some()
}

impl Protobuf {
    pub fn compile(file: &FileDescriptor) -> Self {
        let (mut compiler, mut roots) = (Compiler::default(), BTreeMap::new());
        for message in file.parent_pool().all_messages().filter(|it| it.parent_file() == *file) {
            // A descriptor's path has the number of a field before each index.
            let indexes = message.path().iter().skip(1).step_by(2).map(|&it| it as u32);
            let name = message.full_name()[file.package_name().len()..].trim_start_matches('.');
            let root = (compiler.message(&message), name.to_owned());
            roots.insert(MessagePath::new(&Vec::from_iter(indexes)), root);
        }
        while let Some((ty, message)) = compiler.pending.pop() {
            compiler.types[ty as usize] = Type::Message(compiler.fields_of(&message));
        }
        Self { types: compiler.types, roots, package: file.package_name().into() }
    }

    pub fn message_named(&self, name: &str) -> Option<MessagePath> {
        let name = name.strip_prefix('.').unwrap_or(name);
        let within = name.strip_prefix(&self.package).and_then(|it| it.strip_prefix('.'));
        let find = |name: &str| self.roots.iter().find(|it| it.1.1 == name).map(|it| it.0.clone());
        within.and_then(find).or_else(|| find(name))
    }
}

impl Compiler {
    fn add(&mut self, ty: Type) -> TypeId {
        self.types.push(ty);
        self.types.len() as TypeId - 1
    }

    fn named(&mut self, name: &str, add: impl FnOnce(&mut Self) -> TypeId) -> TypeId {
        let ty = self.names.get(name).copied().unwrap_or_else(|| add(self));
        *self.names.entry(name.into()).or_insert(ty)
    }

    fn message(&mut self, message: &MessageDescriptor) -> TypeId {
        self.named(message.full_name(), |it| {
            let ty = it.add(Type::Message(Message::default()));
            it.pending.push((ty, message.clone()));
            ty
        })
    }

    fn symbols(&mut self, symbols: &EnumDescriptor) -> TypeId {
        self.named(symbols.full_name(), |it| {
            let mut by_number = BTreeMap::new();
            // Of a number's aliases, the first counts.
            for value in &symbols.enum_descriptor_proto().value {
                by_number.entry(value.number()).or_insert_with(|| value.name().into());
            }
            let is_null = symbols.full_name() == "google.protobuf.NullValue";
            it.add(Type::Enum(Symbols { by_number, is_null }))
        })
    }

    fn fields_of(&mut self, message: &MessageDescriptor) -> Message {
        let mut fields = Vec::<(Box<str>, _)>::new();
        for field in message.fields() {
            let oneof = field.field_descriptor_proto().oneof_index;
            let presence = match oneof.filter(|_| !field.field_descriptor_proto().proto3_optional())
            {
                Some(index) => Presence::OneOf(index as u32),
                None if field.is_list() || field.is_map() => Presence::Repeated,
                None if field.supports_presence() && !message.is_map_entry() => Presence::Explicit,
                None => Presence::Implicit,
            };
            let compiled = self.field(field.number(), field.kind(), field.is_group(), presence);
            fields.push((field.name().into(), compiled));
        }
        for field in message.extensions() {
            let presence = if field.is_list() { Presence::Repeated } else { Presence::Explicit };
            let is_taken = fields.iter().any(|it| *it.0 == *field.name());
            let name = if is_taken { field.json_name() } else { field.name() };
            let compiled = self.field(field.number(), field.kind(), field.is_group(), presence);
            fields.push((name.into(), compiled));
        }
        let by_number = BTreeMap::from_iter(fields.iter().map(|it| it.1.number).zip(0..));
        let low = by_number.range(..INDEXED_NUMBERS).next_back().map_or(0, |it| *it.0);
        let index = |number| by_number.get(&number).copied().unwrap_or(fields.len() as u32);
        let by_low_number = (0..=low).map(index).collect();
        Message { fields, by_low_number, by_number, well_known: WellKnown::of(message) }
    }

    fn field(&mut self, number: u32, kind: Kind, is_group: bool, presence: Presence) -> Field {
        use {Scalar::*, WireType::*};
        let mut scalar = |scalar, wire_type| (self.add(Type::Scalar(scalar)), wire_type);
        let (ty, wire_type) = match &kind {
            Kind::Bool => scalar(Bool, Varint),
            Kind::Int32 => scalar(Int32, Varint),
            Kind::Int64 => scalar(Int64, Varint),
            Kind::Uint32 => scalar(Uint32, Varint),
            Kind::Uint64 => scalar(Uint64, Varint),
            Kind::Sint32 => scalar(Sint32, Varint),
            Kind::Sint64 => scalar(Sint64, Varint),
            Kind::Sfixed32 => scalar(Int32, Fixed32),
            Kind::Sfixed64 => scalar(Int64, Fixed64),
            Kind::Fixed32 => scalar(Uint32, Fixed32),
            Kind::Fixed64 => scalar(Uint64, Fixed64),
            Kind::Float => scalar(Float, Fixed32),
            Kind::Double => scalar(Double, Fixed64),
            Kind::String => scalar(Text, Delimited),
            Kind::Bytes => scalar(Bytes, Delimited),
            Kind::Enum(it) => (self.symbols(it), Varint),
            Kind::Message(it) => (self.message(it), if is_group { Group } else { Delimited }),
        };
        let field = Field { number, ty, wire_type, presence };
        let ty = match presence {
            Presence::Repeated if kind.as_message().is_some_and(|it| it.is_map_entry()) => {
                self.add(Type::Map(field))
            }
            Presence::Repeated => self.add(Type::List(field)),
            _ => ty,
        };
        Field { ty, ..field }
    }
}
