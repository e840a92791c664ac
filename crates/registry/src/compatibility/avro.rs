//! Avro's rules of schema resolution. The library's own check does not follow names, and passes partial matches.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use apache_avro::Schema;
use apache_avro::schema::{
    Aliases, DecimalSchema, FixedSchema, InnerDecimalSchema, Name, RecordSchema, UuidSchema,
};

use super::Findings;

/// Each pair is the reader's and the writer's.
pub fn compare(roots: [&Schema; 2], references: [&[Schema]; 2], findings: &mut Findings) {
    let names = [0, 1].map(|side| {
        let mut names = HashMap::new();
        references[side].iter().chain([roots[side]]).for_each(|it| add_names(it, &mut names));
        names
    });
    Resolution { names, seen: BTreeSet::new() }.compare(roots[0], roots[1], findings);
}

fn add_names<'a>(schema: &'a Schema, names: &mut HashMap<&'a Name, &'a Schema>) {
    match schema {
        Schema::Ref { .. } => return,
        Schema::Array(it) => add_names(&it.items, names),
        Schema::Map(it) => add_names(&it.types, names),
        Schema::Union(it) => it.variants().iter().for_each(|it| add_names(it, names)),
        Schema::Record(it) => it.fields.iter().for_each(|it| add_names(&it.schema, names)),
        _ => {}
    }
    names.extend(schema.name().map(|name| (name, schema)));
}

struct Resolution<'a> {
    names: [HashMap<&'a Name, &'a Schema>; 2],
    /// The pairs of records that have been compared, or are being.
    seen: BTreeSet<[String; 2]>,
}

impl<'a> Resolution<'a> {
    fn named(&self, side: usize, schema: &'a Schema) -> &'a Schema {
        let Schema::Ref { name } = schema else { return schema };
        self.names[side].get(name).copied().unwrap_or(schema)
    }

    fn compare(&mut self, reader: &'a Schema, writer: &'a Schema, findings: &mut Findings) {
        let (reader, writer) = (self.named(0, reader), self.named(1, writer));
        let mut inner =
            |reader, writer| findings.within(None, |it| self.compare(reader, writer, it));
        match (reader, writer) {
            (_, Schema::Union(writer)) => writer.variants().iter().for_each(|it| inner(reader, it)),
            (Schema::Array(reader), Schema::Array(writer)) => inner(&reader.items, &writer.items),
            (Schema::Map(reader), Schema::Map(writer)) => inner(&reader.types, &writer.types),
            (Schema::Union(union), _) => {
                let branches = union.variants().iter().map(|it| self.named(0, it));
                let matching = branches.filter(|it| findings.step() && matches(it, writer));
                match matching.min_by_key(|it| it.name() != writer.name()) {
                    Some(branch) => findings.within(None, |it| self.compare(branch, writer, it)),
                    None => {
                        findings.add(format_args!("the reader's union lacks {}", label(writer)))
                    }
                }
            }
            _ if !matches(reader, writer) => {
                findings.add(format_args!("{} cannot be read as {}", label(writer), label(reader)));
            }
            (Schema::Record(reader), Schema::Record(writer)) => {
                self.fields(reader, writer, findings)
            }
            (Schema::Enum(reader), Schema::Enum(writer)) if reader.default.is_none() => {
                let known = BTreeSet::from_iter(&reader.symbols);
                for symbol in writer.symbols.iter().filter(|it| !known.contains(it)) {
                    findings.add(format_args!("the reader's enum lacks {symbol}, and a default"));
                }
            }
            _ => {}
        }
    }

    fn fields(
        &mut self,
        reader: &'a RecordSchema,
        writer: &'a RecordSchema,
        findings: &mut Findings,
    ) {
        if !self.seen.insert([reader, writer].map(|it| it.name.fullname(None))) {
            return;
        }
        let written = BTreeMap::from_iter(writer.fields.iter().map(|it| (&it.name, &it.schema)));
        for field in &reader.fields {
            let found =
                [&field.name].into_iter().chain(&field.aliases).find_map(|it| written.get(it));
            findings.within(Some(&field.name), |findings| match found {
                Some(writer) => self.compare(&field.schema, writer, findings),
                None if field.default.is_some() => {}
                None => findings.add("the writer lacks the field, and the reader has no default"),
            });
        }
    }
}

/// Whether the types fit, leaving aside what is inside them.
fn matches(reader: &Schema, writer: &Schema) -> bool {
    let is_named_alike = |name: &Name, aliases: &Aliases, written: &Name| {
        let mut aliases = aliases.iter().flatten();
        name.name() == written.name()
            || aliases.any(|it| it.fullname(name.namespace()) == written.fullname(None))
    };
    if let (Some(reader), Some(writer)) = (fixed(reader), fixed(writer)) {
        return reader.size == writer.size
            && is_named_alike(&reader.name, &reader.aliases, &writer.name);
    }
    match (reader, writer) {
        (Schema::Record(it), Schema::Record(writer)) => {
            is_named_alike(&it.name, &it.aliases, &writer.name)
        }
        (Schema::Enum(it), Schema::Enum(writer)) => {
            is_named_alike(&it.name, &it.aliases, &writer.name)
        }
        _ => match (encoding(reader), encoding(writer)) {
            ("long", "int") | ("float", "int" | "long") | ("double", "int" | "long" | "float") => {
                true
            }
            ("string", "bytes") | ("bytes", "string") => true,
            (reader, writer) => reader == writer,
        },
    }
}

fn fixed(schema: &Schema) -> Option<&FixedSchema> {
    match schema {
        Schema::Fixed(it)
        | Schema::Duration(it)
        | Schema::Uuid(UuidSchema::Fixed(it))
        | Schema::Decimal(DecimalSchema { inner: InnerDecimalSchema::Fixed(it), .. }) => Some(it),
        _ => None,
    }
}

/// The type without any logical type, which Confluent's registry does not compare either.
fn encoding(schema: &Schema) -> &'static str {
    use Schema::*;
    match schema {
        Null => "null",
        Boolean => "boolean",
        Int | Date | TimeMillis => "int",
        Long | TimeMicros | TimestampMillis | TimestampMicros | TimestampNanos
        | LocalTimestampMillis | LocalTimestampMicros | LocalTimestampNanos => "long",
        Float => "float",
        Double => "double",
        String | Uuid(UuidSchema::String) => "string",
        Fixed(_) | Duration(_) => "fixed",
        Decimal(_) | Uuid(_) if fixed(schema).is_some() => "fixed",
        Bytes | BigDecimal | Decimal(_) | Uuid(_) => "bytes",
        Array(_) => "array",
        Map(_) => "map",
        Union(_) => "union",
        Record(_) => "record",
        Enum(_) => "enum",
        Ref { .. } => "type",
    }
}

fn label(schema: &Schema) -> String {
    let name = schema.name().map(|it| format!(" {}", it.fullname(None))).unwrap_or_default();
    let size = fixed(schema).map(|it| format!(" of {} bytes", it.size)).unwrap_or_default();
    format!("{}{name}{size}", encoding(schema))
}
