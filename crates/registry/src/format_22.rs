//! While a cluster has format 22, it may have workers that reject every record of a schema which their libraries refuse.
//! So until then no such schema gets an id.

use tagline_schema::{Format, Parsed};

use crate::contents::{Contents, Schema, Whole};
use crate::error::{RegistryError, Result};

/// The first format in which all readers have our own parsers.
pub const LENIENT_FORMAT: u32 = 23;
/// The library adds up the depths of Avro's references.
const MAX_AVRO_DEPTH: usize = 500;
const STACK_BYTES: usize = 256 << 20;
/// What the standard files of that format lack.
const NEWER_FILES: [&str; 2] = ["confluent/type/variant.proto", "google/type/localized_text.proto"];

pub fn check_readable(contents: &Contents, schema: &Schema, whole: &Whole) -> Result<()> {
    let references = contents.resolve(&schema.references)?;
    let texts = || references.iter().map(|it| it.1).chain([schema.text.as_str()]);
    let is_readable = match &whole.parsed {
        Parsed::Protobuf(file, _) => file.parent_pool().files().all(|it| {
            let is_given = references.iter().any(|given| given.0 == it.name());
            let uses_rules = || it.name() == "confluent/meta.proto" && texts().any(has_rules);
            is_given || !(NEWER_FILES.contains(&it.name()) || uses_rules())
        }),
        Parsed::Avro(_)
            if references.iter().map(|it| depth(it.1)).sum::<usize>() <= MAX_AVRO_DEPTH =>
        {
            let parse = || {
                apache_avro::Schema::parse_str_with_list(
                    &schema.text,
                    references.iter().map(|it| it.1),
                )
                .is_ok()
            };
            std::thread::scope(|scope| {
                let parsing =
                    std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, parse);
                parsing.is_ok_and(|it| it.join().unwrap_or(false))
            })
        }
        _ => schema.format == Format::Json,
    };
    let reason = "workers of the last release could not read it, so it is refused until `tagline upgrade finish`";
    is_readable.then_some(()).ok_or_else(|| RegistryError::InvalidSchema(reason.into()))
}

fn has_rules(text: &str) -> bool {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').any(|it| it == "rules")
}

/// How deep a text's JSON nests.
fn depth(text: &str) -> usize {
    fn of(json: &serde_json::Value) -> usize {
        let inner = json
            .as_object()
            .into_iter()
            .flat_map(|it| it.values())
            .chain(json.as_array().into_iter().flatten());
        1 + inner.map(of).max().unwrap_or(0)
    }
    text.parse().map_or(0, |it| of(&it))
}
