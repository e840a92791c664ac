//! Builds the table of a schema's own messages, and of all types that their fields lead to.
//!
//! It fails only if the files do not say how one of those is encoded.

use std::collections::{BTreeMap, HashMap, HashSet};

use prost_reflect::prost_types::field_descriptor_proto::{Label, Type as Declared};
use prost_reflect::prost_types::{DescriptorProto, EnumDescriptorProto, FieldDescriptorProto};

use super::well_known::WellKnown;
use super::wire::WireType;
use super::{Field, Files, Message, MessageSlot, Presence, Protobuf, Scalar, Symbols, Type};
use crate::SchemaError;
use crate::layout::TypeId;
use crate::limits::quoted;

/// Fields with lower numbers than this are found by index, and others by a search.
const INDEXED_NUMBERS: u32 = 256;

type Result<T> = std::result::Result<T, SchemaError>;

#[derive(Clone, Copy)]
enum Definition<'f> {
    Message(&'f DescriptorProto),
    Enum(&'f EnumDescriptorProto),
}

/// A field, with its file and the full name of the message or package in which it is declared.
type Placed<'f> = (&'f FieldDescriptorProto, usize, String);

struct Compiler<'f> {
    files: &'f Files,
    /// By full name, each with its file. Of two with one name, the first counts.
    definitions: HashMap<String, (Definition<'f>, usize)>,
    /// By the full name of the message that they extend.
    extensions: HashMap<String, Vec<Placed<'f>>>,
    types: Vec<Type>,
    places: HashMap<String, TypeId>,
    /// The messages that have a place, and no fields yet.
    pending: Vec<(TypeId, String, &'f DescriptorProto, usize)>,
}

impl Protobuf {
    pub fn compile(files: &Files) -> Result<Self> {
        let (definitions, extensions, types, places, pending) = Default::default();
        let mut compiler = Compiler { files, definitions, extensions, types, places, pending };
        let mut extensions = Vec::new();
        for (at, file) in files.parsed.iter().enumerate() {
            let members = (&file.message_type[..], &file.enum_type[..], &file.extension[..]);
            compiler.declare(at, file.package(), members, &mut extensions);
        }
        for (field, file, scope) in extensions {
            if let Some(extended) = compiler.resolve(field.extendee(), file, &scope) {
                compiler.extensions.entry(extended).or_default().push((field, file, scope));
            }
        }
        let own = &files.parsed[0];
        let slots = compiler.slots(own.package(), &own.message_type);
        while let Some((ty, name, message, file)) = compiler.pending.pop() {
            compiler.types[ty as usize] = Type::Message(compiler.message(&name, message, file)?);
        }
        Ok(Self { types: compiler.types, slots, package: own.package().into() })
    }
}

impl<'f> Compiler<'f> {
    fn declare(
        &mut self,
        file: usize,
        scope: &str,
        (messages, enums, fields): (
            &'f [DescriptorProto],
            &'f [EnumDescriptorProto],
            &'f [FieldDescriptorProto],
        ),
        extensions: &mut Vec<Placed<'f>>,
    ) {
        extensions.extend(fields.iter().map(|it| (it, file, scope.to_owned())));
        for it in enums {
            self.definitions.entry(join(scope, it.name())).or_insert((Definition::Enum(it), file));
        }
        for it in messages {
            let name = join(scope, it.name());
            self.declare(file, &name, (&it.nested_type, &it.enum_type, &it.extension), extensions);
            self.definitions.entry(name).or_insert((Definition::Message(it), file));
        }
    }

    /// The full name of the type that is meant: the one in the innermost scope, among those that the file imports if
    /// there is any.
    fn resolve(&self, name: &str, file: usize, scope: &str) -> Option<String> {
        let (name, scope) = name.strip_prefix('.').map_or((name, scope), |name| (name, ""));
        let outer = scope.rmatch_indices('.').map(|it| &scope[..it.0]);
        let candidates = [scope].into_iter().chain(outer).chain([""]).map(|it| join(it, name));
        let mut hidden = None;
        for candidate in candidates {
            match self.definitions.get(&candidate) {
                Some((_, home)) if self.files.visible[file].contains(home) => {
                    return Some(candidate);
                }
                Some(_) => _ = hidden.get_or_insert(candidate),
                None => {}
            }
        }
        hidden
    }

    /// The entries of maps are no records, so they count only as far as they shift the numbers of others.
    fn slots(&mut self, scope: &str, messages: &[DescriptorProto]) -> Vec<MessageSlot> {
        let count = messages.iter().rposition(|it| !is_map_entry(it)).map_or(0, |it| it + 1);
        let slot = |message: &DescriptorProto| {
            let name = join(scope, message.name());
            let ty = (!is_map_entry(message)).then(|| self.place_of(&name));
            MessageSlot {
                name: message.name().into(),
                ty,
                inner: self.slots(&name, &message.nested_type),
            }
        };
        messages[..count].iter().map(slot).collect()
    }

    fn add(&mut self, ty: Type) -> TypeId {
        self.types.push(ty);
        self.types.len() as TypeId - 1
    }

    fn place_of(&mut self, name: &str) -> TypeId {
        if let Some(&place) = self.places.get(name) {
            return place;
        }
        let place = match self.definitions[name] {
            (Definition::Message(message), file) => {
                let place = self.add(Type::Message(Message::default()));
                self.pending.push((place, name.into(), message, file));
                place
            }
            (Definition::Enum(symbols), _) => {
                // Of a number's aliases, the first counts.
                let values = symbols.value.iter().rev().map(|it| (it.number(), it.name().into()));
                let mut by_number = BTreeMap::new();
                by_number.extend(values);
                let is_null = name == "google.protobuf.NullValue";
                self.add(Type::Enum(Symbols { by_number, is_null }))
            }
        };
        self.places.insert(name.into(), place);
        place
    }

    fn message(&mut self, name: &str, message: &DescriptorProto, file: usize) -> Result<Message> {
        let is_proto3 = self.files.parsed[file].syntax() == "proto3";
        let mut declared = Vec::from_iter(&message.field);
        declared.sort_by_key(|it| it.number());
        let (mut fields, mut oneofs) = (Vec::<(Box<str>, _)>::new(), HashMap::new());
        for field in declared {
            let presence = match field.oneof_index.filter(|_| !field.proto3_optional()) {
                _ if is_map_entry(message) => Presence::Implicit,
                Some(index) => {
                    Presence::OneOf(*oneofs.entry(index).or_insert(field.number() as u32))
                }
                None if is_proto3 && !field.proto3_optional() => Presence::Implicit,
                None => Presence::Explicit,
            };
            fields.push((field.name().into(), self.field(field, file, name, presence, message)?));
        }
        let mut taken = HashSet::<&str>::from_iter(message.field.iter().map(|it| it.name()));
        let mut numbers = HashSet::<i32>::from_iter(message.field.iter().map(|it| it.number()));
        if numbers.len() < fields.len() {
            return Err(SchemaError(format!("two fields of {} have one number", quoted(name))));
        }
        let extensions = self.extensions.remove(name).unwrap_or_default();
        for (field, file, scope) in
            extensions.into_iter().filter(|it| numbers.insert(it.0.number()))
        {
            let name = match taken.insert(field.name()) {
                true => field.name().into(),
                false => format!("[{}]", join(&scope, field.name())),
            };
            fields
                .push((name.into(), self.field(field, file, &scope, Presence::Explicit, message)?));
        }
        let by_number = BTreeMap::from_iter(fields.iter().map(|it| it.1.number).zip(0..));
        let low = by_number.range(..INDEXED_NUMBERS).next_back().map_or(0, |it| *it.0);
        let index = |number| by_number.get(&number).copied().unwrap_or(fields.len() as u32);
        let by_low_number = (0..=low).map(index).collect();
        Ok(Message { fields, by_low_number, by_number, well_known: WellKnown::of(name) })
    }

    /// `presence` is what the field has if it is a single scalar.
    fn field(
        &mut self,
        field: &FieldDescriptorProto,
        file: usize,
        scope: &str,
        mut presence: Presence,
        owner: &DescriptorProto,
    ) -> Result<Field> {
        let (number, mut is_map) = (field.number() as u32, false);
        let (ty, wire_type) = match scalar(field) {
            Some((scalar, wire_type)) => (self.add(Type::Scalar(scalar)), wire_type),
            None => {
                let name = self.resolve(field.type_name(), file, scope).ok_or_else(|| {
                    SchemaError(format!("the type {} is not defined", quoted(field.type_name())))
                })?;
                let wire_type = match self.definitions[&name].0 {
                    Definition::Enum(_) => WireType::Varint,
                    Definition::Message(message) => {
                        is_map = is_map_entry(message);
                        if presence == Presence::Implicit && !is_map_entry(owner) {
                            presence = Presence::Explicit;
                        }
                        let is_group = field.r#type() == Declared::Group;
                        if is_group { WireType::Group } else { WireType::Delimited }
                    }
                };
                (self.place_of(&name), wire_type)
            }
        };
        if field.label() != Label::Repeated {
            return Ok(Field { number, ty, wire_type, presence });
        }
        let item = Field { number, ty, wire_type, presence: Presence::Repeated };
        Ok(Field { ty: self.add(if is_map { Type::Map(item) } else { Type::List(item) }), ..item })
    }
}

fn scalar(field: &FieldDescriptorProto) -> Option<(Scalar, WireType)> {
    use {Scalar::*, WireType::*};
    Some(match Declared::try_from(field.r#type?).ok()? {
        Declared::Bool => (Bool, Varint),
        Declared::Int32 => (Int32, Varint),
        Declared::Int64 => (Int64, Varint),
        Declared::Uint32 => (Uint32, Varint),
        Declared::Uint64 => (Uint64, Varint),
        Declared::Sint32 => (Sint32, Varint),
        Declared::Sint64 => (Sint64, Varint),
        Declared::Sfixed32 => (Int32, Fixed32),
        Declared::Sfixed64 => (Int64, Fixed64),
        Declared::Fixed32 => (Uint32, Fixed32),
        Declared::Fixed64 => (Uint64, Fixed64),
        Declared::Float => (Float, Fixed32),
        Declared::Double => (Double, Fixed64),
        Declared::String => (Text, Delimited),
        Declared::Bytes => (Bytes, Delimited),
        Declared::Enum | Declared::Message | Declared::Group => return None,
    })
}

fn is_map_entry(message: &DescriptorProto) -> bool {
    message.options.as_ref().is_some_and(|it| it.map_entry())
}

fn join(scope: &str, name: &str) -> String {
    if scope.is_empty() { name.into() } else { format!("{scope}.{name}") }
}
