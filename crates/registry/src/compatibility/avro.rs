//! Avro's rules of schema resolution. As in Confluent's registry, logical types are not compared.

use std::collections::{BTreeMap, BTreeSet};

use tagline_schema::avro::{Avro, Named, Type, TypeId};

use super::Findings;

pub fn compare(reader: &Avro, writer: &Avro, findings: &mut Findings) {
    let mut resolution = Resolution { reader, writer, seen: BTreeSet::new() };
    resolution.compare(reader.root_id(), writer.root_id(), findings);
}

struct Resolution<'a> {
    reader: &'a Avro,
    writer: &'a Avro,
    /// The pairs of records and of enums that have been compared, or are being.
    seen: BTreeSet<[TypeId; 2]>,
}

type Fields = [(Box<str>, TypeId)];

impl Resolution<'_> {
    fn compare(&mut self, read: TypeId, written: TypeId, findings: &mut Findings) {
        let Self { reader, writer, .. } = *self;
        let mut inner = |read, written| findings.within(None, |it| self.compare(read, written, it));
        match (reader.ty(read), writer.ty(written)) {
            (_, Type::Union(branches)) => branches.iter().for_each(|&it| inner(read, it)),
            (&Type::Array(read), &Type::Array(written))
            | (&Type::Map(read), &Type::Map(written)) => inner(read, written),
            (Type::Union(branches), _) => {
                let tried = branches.iter().copied().take_while(|_| findings.step());
                let matching = tried.filter(|&it| self.matches(it, written));
                match matching.min_by_key(|&it| full_name(reader, it) != full_name(writer, written))
                {
                    Some(branch) => findings.within(None, |it| self.compare(branch, written, it)),
                    None => findings
                        .add(format_args!("the reader's union lacks {}", Label(writer, written))),
                }
            }
            _ if !self.matches(read, written) => {
                let (written, read) = (Label(writer, written), Label(reader, read));
                findings.add(format_args!("{written} cannot be read as {read}"));
            }
            (Type::Record(own), Type::Record(other)) if self.seen.insert([read, written]) => {
                self.fields(read, own, other, findings);
            }
            (Type::Enum(own), Type::Enum(other))
                if reader.name(read).is_some_and(|it| !it.has_default)
                    && self.seen.insert([read, written]) =>
            {
                let known = BTreeSet::from_iter(own.iter().take_while(|_| findings.step()));
                for symbol in other.iter().filter(|it| !known.contains(it)) {
                    if !findings.step() {
                        break;
                    }
                    findings.add(format_args!("the reader's enum lacks {symbol}, and a default"));
                }
            }
            _ => {}
        }
    }

    fn fields(&mut self, record: TypeId, own: &Fields, other: &Fields, findings: &mut Findings) {
        let written = other.iter().take_while(|_| findings.step());
        let written = BTreeMap::from_iter(written.map(|it| (&*it.0, it.1)));
        for (index, (name, read)) in own.iter().enumerate() {
            let notes = self.reader.field_notes(record, index);
            let aliases = notes.iter().flat_map(|it| &it.aliases).map(String::as_str);
            let found = [&**name].into_iter().chain(aliases).find_map(|it| written.get(it));
            findings.within(Some(name), |findings| match found {
                Some(&written) => self.compare(*read, written, findings),
                None if notes.is_some_and(|it| it.default.is_some()) => {}
                None => findings.add("the writer lacks the field, and the reader has no default"),
            });
        }
    }

    /// Whether the types fit, leaving aside what is inside them.
    fn matches(&self, read: TypeId, written: TypeId) -> bool {
        let (own, other) = (self.reader.ty(read), self.writer.ty(written));
        if let (Some(name), Some(written)) = (self.reader.name(read), self.writer.name(written)) {
            return (own.encoding(), size(own)) == (other.encoding(), size(other))
                && (short_name(name) == short_name(written)
                    || name.aliases.contains(&written.full_name));
        }
        match (own.encoding(), other.encoding()) {
            ("long", "int") | ("float", "int" | "long") | ("double", "int" | "long" | "float") => {
                true
            }
            ("string", "bytes") | ("bytes", "string") => true,
            (own, other) => own == other,
        }
    }
}

fn size(ty: &Type) -> Option<usize> {
    if let Type::Bytes(size, _) = ty { *size } else { None }
}

fn full_name(schema: &Avro, ty: TypeId) -> Option<&str> {
    schema.name(ty).map(|it| it.full_name.as_str())
}

fn short_name(name: &Named) -> &str {
    name.full_name.rsplit('.').next().unwrap_or_default()
}

/// A type, as a conflict names it.
struct Label<'a>(&'a Avro, TypeId);

impl std::fmt::Display for Label<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ty = self.0.ty(self.1);
        f.write_str(ty.encoding())?;
        full_name(self.0, self.1).map_or(Ok(()), |it| write!(f, " {it}"))?;
        size(ty).map_or(Ok(()), |it| write!(f, " of {it} bytes"))
    }
}
