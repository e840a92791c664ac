//! No encoding changes unless [`FORMAT`] rises.
//!
//! Most encodings follow from the declarations of types, so those are read from the source. What a
//! task encodes by hand is sampled. Both are compared with the record for this format, in this
//! folder. The store's files and the packing of records are pinned by the log's own tests.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use serde_json::json;
use syn::{Attribute, Fields, Item};
use tagline_billing::BILLING;
use tagline_log::FORMAT;
use tagline_stream::{JobSpec, Rehearsal};

/// The crates that store things, or send them to other processes.
const CRATES: [&str; 4] = ["control", "kafka", "log", "stream"];
/// Its types are only ever printed.
const EXEMPT: &str = "control/src/status/mod.rs";

fn spell(code: &impl ToTokens) -> String {
    code.to_token_stream().to_string().replace(' ', "")
}

fn spell_options(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident("serde")).map(spell).collect()
}

fn spell_fields(fields: &Fields) -> String {
    let fields = fields.iter().map(|field| {
        let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        format!("{}{name}{}", spell_options(&field.attrs), spell(&field.ty))
    });
    let fields = Vec::from_iter(fields).join(", ");
    if fields.is_empty() { fields } else { format!("({fields})") }
}

/// All that decides how a type is encoded, if it is.
fn shape(item: &Item) -> Option<String> {
    let (attributes, name, body) = match item {
        Item::Struct(it) => (&it.attrs, &it.ident, spell_fields(&it.fields)),
        Item::Enum(it) => {
            let variants = it.variants.iter().map(|it| {
                format!("{}{}{}", spell_options(&it.attrs), it.ident, spell_fields(&it.fields))
            });
            (&it.attrs, &it.ident, format!(" = {}", Vec::from_iter(variants).join(" | ")))
        }
        _ => return None,
    };
    let mut derives = attributes.iter().filter(|it| it.path().is_ident("derive"));
    let is_encoded = derives.any(|it| spell(it).contains("Serialize"));
    is_encoded.then(|| format!("{}{name}{body}", spell_options(attributes)))
}

fn items(path: &Path) -> Vec<Item> {
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|it| items(&it.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs") && !path.ends_with(EXEMPT) {
        syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items
    } else {
        Vec::new()
    }
}

/// A crate's encoded types, and the aliases that they mention.
fn shapes(source: &Path) -> Vec<String> {
    let items = items(source);
    let shapes = Vec::from_iter(items.iter().filter_map(shape));
    let words =
        BTreeSet::from_iter(shapes.iter().flat_map(|it| it.split(|c: char| !c.is_alphanumeric())));
    let aliases = items.iter().filter_map(|item| match item {
        Item::Type(it) if words.contains(&*it.ident.to_string()) => {
            Some(format!("{} is {}", it.ident, spell(&it.ty)))
        }
        _ => None,
    });
    aliases.chain(shapes.iter().cloned()).collect()
}

/// The changelogs and shuffles of a job that has seen one event of each kind.
fn samples() -> Vec<String> {
    let spec = JobSpec { partitions: Some(1), tasks: Some(2), ..JobSpec::default() };
    let mut job = Rehearsal::with(BILLING, &spec).unwrap();
    let events = [
        ("budgets", json!({"advertiser": "a", "budget": 5, "ts": 1})),
        ("bids", json!({"bid_id": "b", "advertiser": "a", "price": 1, "ts": 2})),
        ("impressions", json!({"impression_id": "i", "advertiser": "a", "cpc": 7, "ts": 3})),
        ("clicks", json!({"click_id": "c", "impression_id": "i", "ts": 4})),
        ("clicks", json!({"click_id": "early", "impression_id": "j", "ts": 5})),
    ];
    events.iter().for_each(|(stream, event)| job.send(stream, "i", event));
    job.run();
    let internal = job.stored().filter(|it| tagline_batch::Batch::parse(&it.data).is_err());
    internal.map(|it| format!("slice of {}: {:x}", it.tag, it.data)).collect()
}

#[test]
fn what_is_stored_and_sent_is_encoded_as_recorded_for_this_format() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let of_crate = |name| {
        let shapes = shapes(&here.join("..").join(name).join("src"));
        shapes.into_iter().map(move |shape| format!("{name}: {shape}"))
    };
    let now: BTreeSet<_> = CRATES.into_iter().flat_map(of_crate).chain(samples()).collect();

    let path = here.join(format!("tests/format/{FORMAT}.txt"));
    let Ok(recorded) = fs::read_to_string(&path) else {
        fs::write(&path, String::from_iter(now.iter().flat_map(|line| [line, "\n"]))).unwrap();
        panic!("format {FORMAT} is now recorded in {}; commit that", path.display());
    };
    let recorded: BTreeSet<_> = recorded.lines().map(String::from).collect();
    let signed = |line| format!("{} {line}\n", if now.contains(line) { '+' } else { '-' });
    let changes: String = recorded.symmetric_difference(&now).map(signed).collect();
    assert!(
        changes.is_empty(),
        "{changes}\nRaise tagline_log::FORMAT, delete {}, and run this again. Keep the number only \
         if every build that has it can read what this one writes, and the reverse",
        path.display()
    );
}
