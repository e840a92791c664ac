//! Protobuf's rules for updating a message, as Confluent's registry applies them. Fields match by number.

use std::collections::BTreeSet;

use prost_reflect::{
    Cardinality, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor, OneofDescriptor,
};

use super::Findings;

pub fn compare(reader: &FileDescriptor, writer: &FileDescriptor, findings: &mut Findings) {
    let (new, old) = (reader.package_name(), writer.package_name());
    if new != old {
        return findings.add(format_args!(
            "the package is '{new}' for the reader, and '{old}' for the writer"
        ));
    }
    // Imported messages count too, as far as fields lead to them.
    let (mut pending, mut seen) = (Vec::from_iter(writer.messages()), BTreeSet::new());
    while let Some(written) = pending.pop() {
        let name = written.full_name();
        if !seen.insert(name.to_owned()) {
            continue;
        }
        findings.within(Some(name), |findings| {
            match reader.parent_pool().get_message_by_name(name) {
                Some(read) => {
                    pending.extend(written.child_messages().filter(|it| !it.is_map_entry()));
                    compare_messages(&read, &written, &mut pending, findings);
                }
                None => findings.add("the reader lacks the message"),
            }
        });
    }
}

fn compare_messages(
    reader: &MessageDescriptor,
    writer: &MessageDescriptor,
    pending: &mut Vec<MessageDescriptor>,
    findings: &mut Findings,
) {
    let is_required = |it: &FieldDescriptor| it.cardinality() == Cardinality::Required;
    for field in reader.fields() {
        findings.within(Some(field.name()), |findings| match writer.get_field(field.number()) {
            Some(written) if is_required(&field) && !is_required(&written) => {
                findings.add("only the reader requires the field");
            }
            Some(written) => compare_fields(&field, &written, pending, findings),
            None if is_required(&field) => findings.add("the writer lacks this required field"),
            None => {}
        });
    }
    for field in writer.fields().filter(|it| reader.get_field(it.number()).is_none()) {
        let is_kept = |it: OneofDescriptor| reader.oneofs().any(|own| own.name() == it.name());
        if is_required(&field) || choice(&field).is_some_and(is_kept) {
            let conflict = "the reader lacks this field, which is required or part of a oneof";
            findings.within(Some(field.name()), |findings| findings.add(conflict));
        }
    }
    for oneof in reader.oneofs() {
        // Each field that the writer can set independently of the others, or the oneof that it shares with them.
        let written = oneof.fields().filter_map(|it| writer.get_field(it.number()));
        let sources =
            written.map(|it| choice(&it).map_or(it.name().to_owned(), |it| it.name().into()));
        if BTreeSet::from_iter(sources).len() > 1 {
            let conflict = "the writer may set several of this oneof's fields at once";
            findings.within(Some(oneof.name()), |findings| findings.add(conflict));
        }
    }
}

fn compare_fields(
    reader: &FieldDescriptor,
    writer: &FieldDescriptor,
    pending: &mut Vec<MessageDescriptor>,
    findings: &mut Findings,
) {
    let [read, written] = [reader, writer].map(FieldDescriptor::kind);
    match (&read, &written) {
        (Kind::Message(read), Kind::Message(written)) if reader.is_map() && writer.is_map() => {
            compare_messages(read, written, pending, findings);
        }
        (Kind::Message(read), Kind::Message(written))
            if read.full_name() == written.full_name()
                && reader.is_group() == writer.is_group() =>
        {
            pending.push(written.clone());
        }
        _ if family(&read).is_none() || family(&read) != family(&written) => {
            findings.add(format_args!("{written:?} cannot be read as {read:?}"));
        }
        // Repeated numbers are packed, which makes them unlike single ones.
        (Kind::String | Kind::Bytes, _) => {}
        _ if reader.is_list() != writer.is_list() => {
            findings.add("only one of them repeats the number")
        }
        _ => {}
    }
}

fn choice(field: &FieldDescriptor) -> Option<OneofDescriptor> {
    field.containing_oneof().filter(|it| !it.is_synthetic())
}

/// Scalars of one family are encoded alike.
fn family(kind: &Kind) -> Option<Kind> {
    use Kind::*;
    Some(match kind {
        Int32 | Int64 | Uint32 | Uint64 | Bool | Enum(_) => Int64,
        Sint32 | Sint64 => Sint64,
        Fixed32 | Sfixed32 => Fixed32,
        Fixed64 | Sfixed64 => Fixed64,
        String | Bytes => Bytes,
        Float | Double => kind.clone(),
        Message(_) => return None,
    })
}
