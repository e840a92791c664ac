//! A Protobuf file's messages as a table, in which each refers to others by index.

mod compile;
mod files;
mod read;
mod scan;
mod syntax;
mod well_known;
mod wire;
mod write;

use std::collections::BTreeMap;

use prost_reflect::{FileDescriptor, MessageDescriptor};

pub(crate) use self::files::Files;
use self::well_known::WellKnown;
use self::wire::WireType;
pub(crate) use self::write::write;
use crate::MessagePath;
use crate::layout::TypeId;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Protobuf {
    types: Vec<Type>,
    pub slots: Vec<MessageSlot>,
    package: String,
}

/// One of a file's own messages. A record names it by its index among its siblings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageSlot {
    /// Its own name, without those around it.
    pub name: String,
    /// The messages within it.
    pub inner: Vec<Self>,
    /// None for the entry of a map, which is no record.
    ty: Option<TypeId>,
}

#[derive(Debug, PartialEq, Eq)]
enum Type {
    Scalar(Scalar),
    Enum(Symbols),
    Message(Message),
    /// All values of the field with this number, within a part of its message.
    List(Field),
    /// The same, for a field whose messages are each a key and a value.
    Map(Field),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

#[derive(Debug, PartialEq, Eq)]
struct Symbols {
    by_number: BTreeMap<i32, Box<str>>,
    /// Whether it is `google.protobuf.NullValue`.
    is_null: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Message {
    fields: Vec<(Box<str>, Field)>,
    /// The index of the field with each low number, or one past the last.
    by_low_number: Vec<u32>,
    by_number: BTreeMap<u32, u32>,
    well_known: Option<WellKnown>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// It is null too if another field of its `oneof` follows it. The number is the lowest of their numbers.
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

/// The file's own message with this name, with or without its package.
pub(crate) fn message_in(file: &FileDescriptor, name: &str) -> Option<MessageDescriptor> {
    let names = [name.to_owned(), format!("{}.{name}", file.package_name())];
    let found = names.iter().find_map(|it| file.parent_pool().get_message_by_name(it));
    found.filter(|it| it.parent_file() == *file)
}

/// Whether it is read as one plain value.
pub(crate) fn is_well_known(message: &MessageDescriptor) -> bool {
    WellKnown::of(message.full_name()).is_some()
}

impl Protobuf {
    pub fn message_named(&self, name: &str) -> Option<MessagePath> {
        let name = name.strip_prefix('.').unwrap_or(name);
        let within = name.strip_prefix(&self.package).and_then(|it| it.strip_prefix('.'));
        let find = |name: &str| {
            let (mut slots, mut indexes) = (&self.slots, Vec::new());
            for part in name.split('.') {
                let index = slots.iter().position(|it| it.name == part)?;
                slots = &slots[index].inner;
                indexes.push(index as u32);
            }
            Some(MessagePath::new(&indexes))
        };
        within.and_then(find).or_else(|| find(name))
    }

    fn type_at(&self, message: &MessagePath) -> Option<TypeId> {
        let (first, rest) = message.indexes().split_first()?;
        let outermost = self.slots.get(*first as usize)?;
        rest.iter().try_fold(outermost, |slot, &index| slot.inner.get(index as usize))?.ty
    }
}
