//! Giving a Protobuf schema in its other form, without changing the indexes by which records name its messages.
//!
//! In a text, the messages that maps and groups imply come after all that are declared. In a descriptor, and in a text
//! that spells an entry out, each is where it stands.

use std::collections::{HashMap, HashSet};

use prost_reflect::prost::Message;
use prost_reflect::{DescriptorPool, DynamicMessage, FileDescriptor, MessageDescriptor};
use serde_json::{Value, json};
use tagline_schema::MessageSlot;

use super::protobuf::{Style, made_for, proto_text};

/// All that decides the indexes.
pub fn names(slots: &[MessageSlot]) -> Value {
    slots.iter().map(|it| json!([it.name, names(&it.inner)])).collect()
}

pub fn as_text(file: &FileDescriptor, slots: &[MessageSlot]) -> String {
    let style = if is_shifted(file, slots) { Style::SpelledOut } else { Style::AsDeclared };
    proto_text(file, style)
}

/// The text with no entry of a map spelled out, if that has other indexes. Under `normalize`, serializers go by those.
pub fn with_short_maps(file: &FileDescriptor, slots: &[MessageSlot]) -> Option<String> {
    is_shifted(file, slots).then(|| proto_text(file, Style::AsDeclared))
}

/// Whether a message that a map or a group implies comes before one that is declared.
fn is_shifted(file: &FileDescriptor, slots: &[MessageSlot]) -> bool {
    fn differ(declared: Vec<MessageDescriptor>, slots: &[MessageSlot]) -> bool {
        declared.iter().zip(slots).any(|(message, slot)| {
            let made = message.fields().filter_map(|it| Some(made_for(&it)?.name().to_owned()));
            let made = HashSet::<_>::from_iter(made);
            let inner = message.child_messages().filter(|it| !made.contains(it.name()));
            message.name() != slot.name || differ(inner.collect(), &slot.inner)
        })
    }
    differ(file.messages().collect(), slots)
}

/// An encoded `FileDescriptorProto`.
pub fn as_descriptor(file: &FileDescriptor, slots: &[MessageSlot]) -> Vec<u8> {
    let ty = DescriptorPool::global().get_message_by_name("google.protobuf.FileDescriptorProto");
    let mut bytes = file.encode_to_vec();
    // This keeps the options that the global pool does not know.
    if let Some(mut descriptor) = ty.and_then(|it| DynamicMessage::decode(it, &bytes[..]).ok()) {
        reorder(&mut descriptor, "message_type", slots);
        bytes = descriptor.encode_to_vec();
    }
    // Clients expect this name. Of two values for a field, the last counts.
    prost_reflect::prost::encoding::string::encode(1, &"default".to_owned(), &mut bytes);
    bytes
}

fn reorder(parent: &mut DynamicMessage, field: &str, slots: &[MessageSlot]) {
    let Some(messages) = parent.get_field_by_name_mut(field).and_then(|it| it.as_list_mut()) else {
        return;
    };
    let places = slots.iter().enumerate().map(|(at, slot)| (slot.name.as_str(), at));
    let places = HashMap::<_, _>::from_iter(places);
    messages.sort_by_cached_key(|it| {
        let name = it.as_message().and_then(|it| it.get_field_by_name("name"));
        name.and_then(|it| places.get(it.as_str()?).copied()).unwrap_or(usize::MAX)
    });
    for (message, slot) in messages.iter_mut().filter_map(|it| it.as_message_mut()).zip(slots) {
        reorder(message, "nested_type", &slot.inner);
    }
}
