//! Finding a Protobuf schema's files, for our own parser and for the library. Nothing is ever read from a disk.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::panic::catch_unwind;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use prost_reflect::prost::Message;
use prost_reflect::prost_types::FileDescriptorProto;
use prost_reflect::{FileDescriptor, MessageDescriptor};
use protox::file::{File, FileResolver, GoogleFileResolver};

use super::wire::take_field;
use super::{scan, syntax};
use crate::limits::{NameBudget, quoted};
use crate::{SchemaError, Source, known_imports};

/// The name under which a schema is compiled. No import can have it.
const ROOT_FILE: &str = "<schema>";
/// The library searches all of a file's positions for each of its errors. So a longer file goes to it without any.
const MAX_LOCATED_BYTES: usize = 32 << 10;
/// The field of a `FileDescriptorProto` that has those.
const POSITIONS_FIELD: u32 = 9;

/// A schema and all that it imports. Each file has passed the scan.
pub(crate) struct Files {
    texts: Texts,
    /// The schema's own is the first.
    pub(super) parsed: Vec<FileDescriptorProto>,
    /// For each file, those whose types it may name.
    pub(super) visible: Vec<BTreeSet<usize>>,
}

/// The text of each file that may be imported.
struct Texts(BTreeMap<String, String>);

impl Files {
    /// An import that is missing is passed over, since it may be needed only for options.
    pub fn open(source: &Source<'_>) -> Result<Self, SchemaError> {
        let texts = source.references.iter().copied().chain([(ROOT_FILE, source.text)]);
        let texts = Texts(texts.map(|(name, text)| (name.into(), text.into())).collect());
        let (mut parsed, mut budget) = (Vec::new(), NameBudget::default());
        let (mut places, mut wanted) = (HashMap::new(), vec![ROOT_FILE.to_owned()]);
        while let Some(name) = wanted.pop() {
            if places.contains_key(&name) {
                continue;
            }
            let file = texts.parse(&name, &mut budget).map_err(|error| match &*name {
                ROOT_FILE => error,
                _ => SchemaError(format!("in the import {}: {error}", quoted(&name))),
            })?;
            if let Some(file) = file {
                wanted.extend(file.dependency.iter().cloned());
                places.insert(name, parsed.len());
                parsed.push(file);
            }
        }
        let place = |name: &String| places.get(name).copied();
        let public = Vec::from_iter(parsed.iter().map(|file| {
            let names = file.public_dependency.iter().map(|&at| file.dependency.get(at as usize));
            BTreeSet::from_iter(names.flatten().filter_map(place))
        }));
        let visible = parsed.iter().enumerate().map(|(own, file)| {
            let mut visible = BTreeSet::from([own]);
            let mut pending = Vec::from_iter(file.dependency.iter().filter_map(place));
            while let Some(next) = pending.pop() {
                if visible.insert(next) {
                    pending.extend(&public[next]);
                }
            }
            visible
        });
        Ok(Self { texts, visible: visible.collect(), parsed })
    }

    /// Has the library compile the schema, with its options and by all of its rules.
    pub fn describe(self) -> Result<FileDescriptor, SchemaError> {
        let Self { texts, .. } = self;
        let compile = move || {
            let mut compiler = protox::Compiler::with_file_resolver(texts);
            // Its `Debug` has the line and column.
            compiler.open_file(ROOT_FILE).map_err(|error| SchemaError(format!("{error:?}")))?;
            let pool = compiler.descriptor_pool();
            // The library takes such an entry, and panics when it is used.
            let is_unsound = |it: MessageDescriptor| {
                it.is_map_entry() && it.get_field(1).and(it.get_field(2)).is_none()
            };
            if pool.all_messages().any(is_unsound) {
                return Err(SchemaError::new("the entry of a map lacks its key or its value"));
            }
            let file = pool.get_file_by_name(ROOT_FILE);
            file.ok_or_else(|| SchemaError::new("the schema has no file"))
        };
        catch_unwind(compile).unwrap_or_else(|_| Err(SchemaError::new("its compiler has failed")))
    }
}

impl Texts {
    fn parse(
        &self,
        name: &str,
        budget: &mut NameBudget,
    ) -> Result<Option<FileDescriptorProto>, SchemaError> {
        let known = known_imports::text(name);
        let Some(text) = self.0.get(name).or(known.as_ref()) else {
            let googles = GoogleFileResolver::new().open_file(name).ok();
            return Ok(googles.map(|it| it.file_descriptor_proto().clone()));
        };
        let file = match as_descriptor(text) {
            Some(bytes) => {
                scan::descriptor(&bytes, budget)?;
                FileDescriptorProto::decode(&bytes[..]).map_err(SchemaError::new)?
            }
            None => syntax::parse(text, budget)?,
        };
        match file.syntax() {
            "" | "proto2" | "proto3" => Ok(Some(file)),
            "editions" => Err(SchemaError::new("Protobuf's editions are not supported")),
            other => Err(SchemaError(format!("the syntax {} is not known", quoted(other)))),
        }
    }
}

impl FileResolver for Texts {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        let Some(text) = self.0.get(name) else {
            return match known_imports::text(name) {
                Some(text) => File::from_source(name, &text),
                None => GoogleFileResolver::new().open_file(name),
            };
        };
        let is_long = text.len() > MAX_LOCATED_BYTES;
        let mut descriptor = match as_descriptor(text) {
            Some(descriptor) if is_long => without_positions(&descriptor),
            Some(descriptor) => descriptor,
            None if is_long => {
                let mut file = File::from_source(name, text)?.file_descriptor_proto().clone();
                file.source_code_info = None;
                return Ok(File::from_file_descriptor_proto(file));
            }
            None => return File::from_source(name, text),
        };
        // It is known by the name under which it is imported. Of two values for a field, the last counts.
        prost_reflect::prost::encoding::string::encode(1, &name.to_owned(), &mut descriptor);
        File::decode_file_descriptor_proto(&descriptor[..]).map_err(protox::Error::new)
    }
}

/// The descriptor has passed the scan.
fn without_positions(mut descriptor: &[u8]) -> Vec<u8> {
    let (mut kept, mut start) = (Vec::new(), descriptor);
    while let Ok((number, ..)) = take_field(&mut descriptor, 0) {
        if number != POSITIONS_FIELD {
            kept.extend(&start[..start.len() - descriptor.len()]);
        }
        start = descriptor;
    }
    kept
}

/// Every statement of a `.proto` file has a character that base64 lacks.
fn as_descriptor(text: &str) -> Option<Vec<u8>> {
    STANDARD.decode(text.trim()).ok()
}
