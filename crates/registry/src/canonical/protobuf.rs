//! Writes a Protobuf descriptor as the text of a `.proto` file.
//!
//! Records name their message by its place among its siblings, so the order of messages is kept. That includes the
//! messages which the compiler makes for maps and groups.

use std::collections::HashSet;
use std::fmt::{Display, Write};

use prost_reflect::prost_types::FieldDescriptorProto;
use prost_reflect::prost_types::field_descriptor_proto::{Label, Type};
use prost_reflect::{
    DynamicMessage, EnumDescriptor, ExtensionDescriptor, FieldDescriptor, FileDescriptor, Kind,
    MessageDescriptor, ServiceDescriptor, Syntax, Value,
};

/// How a message's members are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    /// In the descriptor's order. Stored digests are of this text, so it must never change.
    AsDeclared,
    /// The same, with a message in the place of each that a map or a group implies.
    SpelledOut,
    /// The fields by their numbers, and then the messages.
    Sorted,
}

pub fn proto_text(file: &FileDescriptor, style: Style) -> String {
    let mut out = Printer { text: String::new(), depth: 0, syntax: file.syntax(), style };
    let version = if file.syntax() == Syntax::Proto3 { 3 } else { 2 };
    out.line(format_args!("syntax = \"proto{version}\";"));
    if !file.package_name().is_empty() {
        out.line(format_args!("package {};", file.package_name()));
    }
    let proto = file.file_descriptor_proto();
    for (at, name) in (0..).zip(&proto.dependency) {
        let public = if proto.public_dependency.contains(&at) { "public " } else { "" };
        out.line(format_args!("import {public}{};", quoted(name.as_bytes())));
    }
    out.options(&file.options());
    file.messages().for_each(|it| out.message(&it));
    file.enums().for_each(|it| out.enumeration(&it));
    file.extensions().for_each(|it| out.extension(&it));
    file.services().for_each(|it| out.service(&it));
    out.text
}

struct Printer {
    text: String,
    depth: usize,
    syntax: Syntax,
    style: Style,
}

impl Printer {
    fn line(&mut self, line: impl Display) {
        _ = writeln!(self.text, "{:1$}{line}", "", 2 * self.depth);
    }

    fn block(&mut self, head: impl Display, body: impl FnOnce(&mut Self)) {
        self.line(format_args!("{head} {{"));
        self.depth += 1;
        body(self);
        self.depth -= 1;
        self.line("}");
    }

    fn options(&mut self, options: &DynamicMessage) {
        settings(options).iter().for_each(|it| self.line(format_args!("option {it};")));
    }

    fn message(&mut self, message: &MessageDescriptor) {
        self.block(format_args!("message {}", message.name()), |out| out.members(message));
    }

    fn members(&mut self, message: &MessageDescriptor) {
        let proto = message.descriptor_proto();
        self.options(&message.options());
        let fields = proto.field.iter().filter_map(|it| message.get_field(it.number() as u32));
        let (mut fields, style) = (Vec::from_iter(fields), self.style);
        let sort = |fields: &mut Vec<FieldDescriptor>| {
            fields.sort_by_key(|it| if style == Style::Sorted { it.number() } else { 0 });
        };
        sort(&mut fields);
        let implied = |it: &FieldDescriptor| implied_by(it, style);
        let made = HashSet::<_>::from_iter(
            fields.iter().filter_map(implied).map(|it| it.name().to_owned()),
        );
        let (mut children, mut choices) = (message.child_messages(), HashSet::new());
        for field in &fields {
            let choice = field.containing_oneof().filter(|it| !it.is_synthetic());
            if choice.as_ref().is_some_and(|it| !choices.insert(it.name().to_owned())) {
                continue;
            }
            let mut together =
                choice.as_ref().map_or(vec![field.clone()], |it| it.fields().collect());
            sort(&mut together);
            for own in together.iter().filter_map(implied).filter(|_| style != Style::Sorted) {
                let earlier = children.by_ref().take_while(|it| *it != own);
                earlier.filter(|it| !made.contains(it.name())).for_each(|it| self.message(&it));
                if style == Style::SpelledOut {
                    self.line(format_args!("message PlaceOf{} {{}}", own.name()));
                }
            }
            let Some(choice) = choice else {
                self.field(field, false);
                continue;
            };
            self.block(format_args!("oneof {}", choice.name()), |out| {
                out.options(&choice.options());
                together.iter().for_each(|it| out.field(it, true));
            });
        }
        children.filter(|it| !made.contains(it.name())).for_each(|it| self.message(&it));
        message.child_enums().for_each(|it| self.enumeration(&it));
        message.child_extensions().for_each(|it| self.extension(&it));
        let span =
            |it: std::ops::Range<u32>| format!("{} to {}", it.start, it.end.saturating_sub(1));
        message
            .extension_ranges()
            .for_each(|it| self.line(format_args!("extensions {};", span(it))));
        self.reserved(message.reserved_ranges().map(span), message.reserved_names());
    }

    fn reserved<'a>(
        &mut self,
        numbers: impl Iterator<Item = String>,
        names: impl Iterator<Item = &'a str>,
    ) {
        let all = numbers.chain(names.map(|it| quoted(it.as_bytes())));
        all.for_each(|it| self.line(format_args!("reserved {it};")));
    }

    fn field(&mut self, field: &FieldDescriptor, is_choice: bool) {
        let (proto, kind) = (field.field_descriptor_proto(), field.kind());
        let label = if is_choice { "" } else { self.label(proto) };
        let tail = tail(proto, &field.options());
        match implied_by(field, self.style) {
            Some(entry) if field.is_map() => {
                let [key, value] = [entry.map_entry_key_field(), entry.map_entry_value_field()]
                    .map(|it| type_name(&it.kind()));
                self.line(format_args!("map<{key}, {value}> {}{tail};", field.name()));
            }
            Some(group) => self.block(format_args!("{label}group {}{tail}", group.name()), |out| {
                out.members(&group)
            }),
            None => self.line(format_args!("{label}{} {}{tail};", type_name(&kind), field.name())),
        }
    }

    fn label(&self, field: &FieldDescriptorProto) -> &'static str {
        match field.label() {
            Label::Repeated => "repeated ",
            Label::Required => "required ",
            Label::Optional if self.syntax == Syntax::Proto2 || field.proto3_optional() => {
                "optional "
            }
            Label::Optional => "",
        }
    }

    fn extension(&mut self, field: &ExtensionDescriptor) {
        let proto = field.field_descriptor_proto();
        self.block(format_args!("extend .{}", field.containing_message().full_name()), |out| {
            let (label, kind) = (out.label(proto), type_name(&field.kind()));
            out.line(format_args!(
                "{label}{kind} {}{};",
                field.name(),
                tail(proto, &field.options())
            ));
        });
    }

    fn enumeration(&mut self, enumeration: &EnumDescriptor) {
        self.block(format_args!("enum {}", enumeration.name()), |out| {
            out.options(&enumeration.options());
            // The first is the default, so they stay in the order in which they were declared.
            let values = enumeration.enum_descriptor_proto().value.iter();
            for value in values.filter_map(|it| enumeration.get_value_by_name(it.name())) {
                let options = bracketed(settings(&value.options()));
                out.line(format_args!("{} = {}{options};", value.name(), value.number()));
            }
            let spans =
                enumeration.reserved_ranges().map(|it| format!("{} to {}", it.start(), it.end()));
            out.reserved(spans, enumeration.reserved_names());
        });
    }

    fn service(&mut self, service: &ServiceDescriptor) {
        let end = |is_stream, it: MessageDescriptor| {
            format!("({}.{})", if is_stream { "stream " } else { "" }, it.full_name())
        };
        self.block(format_args!("service {}", service.name()), |out| {
            out.options(&service.options());
            for it in service.methods() {
                let input = end(it.is_client_streaming(), it.input());
                let output = end(it.is_server_streaming(), it.output());
                let head = format!("rpc {}{input} returns {output}", it.name());
                out.block(head, |out| out.options(&it.options()));
            }
        });
    }
}

/// The message that the compiler made for a map or a group.
pub(super) fn made_for(field: &FieldDescriptor) -> Option<MessageDescriptor> {
    field.kind().as_message().filter(|_| field.is_map() || field.is_group()).cloned()
}

/// The same, unless the text declares it.
fn implied_by(field: &FieldDescriptor, style: Style) -> Option<MessageDescriptor> {
    made_for(field).filter(|_| field.is_group() || style != Style::SpelledOut)
}

fn type_name(kind: &Kind) -> String {
    match kind {
        Kind::Message(it) => format!(".{}", it.full_name()),
        Kind::Enum(it) => format!(".{}", it.full_name()),
        scalar => format!("{scalar:?}"),
    }
}

/// What follows a field's name.
fn tail(field: &FieldDescriptorProto, options: &DynamicMessage) -> String {
    let mut settings = settings(options);
    settings.extend(field.default_value.as_ref().map(|value| match field.r#type() {
        Type::String => format!("default = {}", quoted(value.as_bytes())),
        // A descriptor has these escaped already.
        Type::Bytes => format!("default = \"{value}\""),
        _ => format!("default = {value}"),
    }));
    // Some compilers spell out the usual name, and some do not.
    let mut words = field.name().split('_');
    let capital = |word: &str| word.split_at_checked(1).map(|it| it.0.to_uppercase() + it.1);
    let usual =
        words.next().unwrap_or_default().to_owned() + &String::from_iter(words.filter_map(capital));
    let json_name = field.json_name.as_ref().filter(|it| **it != usual);
    settings.extend(json_name.map(|it| format!("json_name = {}", quoted(it.as_bytes()))));
    format!(" = {}{}", field.number(), bracketed(settings))
}

fn bracketed(settings: Vec<String>) -> String {
    if settings.is_empty() { String::new() } else { format!(" [{}]", settings.join(", ")) }
}

/// Each option as `name = value`.
fn settings(options: &DynamicMessage) -> Vec<String> {
    assignments(options, " =", ['(', ')'])
}

fn assignments(message: &DynamicMessage, sign: &str, [open, close]: [char; 2]) -> Vec<String> {
    let fields = message.fields().map(|(it, value)| (it.name().to_owned(), it.kind(), value));
    let extensions = message.extensions();
    let extensions = extensions
        .map(|(it, value)| (format!("{open}{}{close}", it.full_name()), it.kind(), value));
    let mut all = Vec::new();
    for (name, kind, value) in fields.chain(extensions) {
        all.extend(literals(&kind, value).into_iter().map(|it| format!("{name}{sign} {it}")));
    }
    all
}

/// One for each element. Those of a map are sorted.
fn literals(kind: &Kind, value: &Value) -> Vec<String> {
    vec![match value {
        Value::List(values) => return values.iter().flat_map(|it| literals(kind, it)).collect(),
        Value::Map(entries) => {
            let inner =
                kind.as_message().map_or(Kind::Bool, |it| it.map_entry_value_field().kind());
            let mut entries = Vec::from_iter(entries.iter().map(|(key, value)| {
                let [key, value] =
                    [&key.clone().into(), value].map(|it| literals(&inner, it).concat());
                format!("{{ key: {key}, value: {value} }}")
            }));
            entries.sort();
            return entries;
        }
        Value::Message(it) => format!("{{ {} }}", assignments(it, ":", ['[', ']']).join(", ")),
        Value::EnumNumber(number) => {
            let named = kind.as_enum().and_then(|it| it.get_value(*number));
            named.map_or(number.to_string(), |it| it.name().into())
        }
        Value::String(it) => quoted(it.as_bytes()),
        Value::Bytes(it) => quoted(it),
        Value::Bool(it) => it.to_string(),
        Value::I32(it) => it.to_string(),
        Value::I64(it) => it.to_string(),
        Value::U32(it) => it.to_string(),
        Value::U64(it) => it.to_string(),
        Value::F32(it) => format!("{it:?}").to_lowercase(),
        Value::F64(it) => format!("{it:?}").to_lowercase(),
    }]
}

fn quoted(bytes: &[u8]) -> String {
    format!("\"{}\"", bytes.escape_ascii())
}

#[cfg(test)]
mod tests {
    use tagline_schema::{Format, Parsed, Source};

    use super::*;

    fn proto_text(file: &FileDescriptor) -> String {
        super::proto_text(file, Style::AsDeclared)
    }

    fn compile(text: &str) -> FileDescriptor {
        match (Source { format: Format::Protobuf, text, references: &[] }).parse() {
            Ok(Parsed::Protobuf(file, _)) => file,
            other => panic!("{other:?} from {text}"),
        }
    }

    #[test]
    fn the_text_compiles_to_the_same_descriptor() {
        let proto3 = r#"syntax = "proto3"; package ads.v1;
            import "confluent/meta.proto"; import public "google/protobuf/timestamp.proto";
            option java_package = "com.example \"é\""; option optimize_for = CODE_SIZE;
            message Bid {
              message First { sint64 a = 1; }
              map<string, First> by_name = 9;
              message Second { enum Kind { option allow_alias = true; NONE = 0; B = -2; A = -2 [deprecated = true]; reserved 5 to 7; } }
              oneof price { double cpc = 3; bytes opaque = 1 [json_name = "raw"]; }
              optional Second.Kind kind_of_bid = 2 [(confluent.field_meta) = { doc: "d", params: [{key: "a", value: "1"}], tags: ["x", "y"] }];
              repeated google.protobuf.Timestamp seen = 4;
              map<int32, string> labels = 5;
              message Third {}
              reserved 20 to 30, 40; reserved "old";
            }
            service Bids { rpc Watch(Bid) returns (stream Bid) { option deprecated = true; } }"#;
        let proto2 = r#"syntax = "proto2";
            message Request {
              required string id = 1 [default = "a\"b"]; optional bytes salt = 2 [default = "\001"];
              repeated group Imp = 3 { optional float floor = 4 [default = -1.5]; }
              repeated int32 sizes = 5 [packed = true]; optional Kind kind = 6 [default = LOW];
              extensions 100 to max;
            }
            enum Kind { HIGH = 2; LOW = 1; }
            extend Request { optional int64 bid_floor = 100; }"#;
        for text in [proto3, proto2] {
            let file = compile(text);
            let again = compile(&proto_text(&file));
            let bare = |file: &FileDescriptor| {
                let mut proto = file.file_descriptor_proto().clone();
                proto.source_code_info = None;
                proto
            };
            assert_eq!(bare(&file), bare(&again));
            assert_eq!(proto_text(&file), proto_text(&again));
        }
        assert!(proto_text(&compile(proto3)).contains(r#"params: { key: "a", value: "1" }"#));
    }

    #[test]
    fn a_map_that_javas_client_spells_out_is_the_same_map() {
        let short = r#"syntax = "proto3"; message Bid { map<string, int64> sizes = 1; }"#;
        let long = r#"syntax = "proto3"; message Bid { repeated .Bid.SizesEntry sizes = 1;
            message SizesEntry { option map_entry = true; string key = 1; int64 value = 2; } }"#;
        assert_eq!(proto_text(&compile(short)), proto_text(&compile(long)));
    }
}
