//! The shapes of all encoded types, read from their declarations, as a given format has them.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Fields, Item, Variant};

/// The crates that store things, or send them to other processes.
const CRATES: [&str; 16] = [
    "backup",
    "compaction",
    "connect",
    "controller",
    "dataflow",
    "kafka",
    "log",
    "metadata",
    "node",
    "security",
    "server",
    "sql",
    "state",
    "store",
    "stream",
    "worker",
];
/// The types in these are only ever printed, or made up by tests.
const EXEMPT: [&str; 2] = ["metadata/src/status/mod.rs", "tests.rs"];

fn spell(code: &impl ToTokens) -> String {
    code.to_token_stream().to_string().replace(' ', "")
}

fn spell_options(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident("serde")).map(spell).collect()
}

/// The format that a `FieldSince` or a `VariantSince` among the attributes names, or else zero.
fn added_by(attributes: &[Attribute]) -> u32 {
    let options = spell_options(attributes);
    let number = options.split_once("Since::<").and_then(|(_, rest)| rest.split_once('>'));
    number.map_or(0, |(number, _)| number.parse().expect("a format is written as a number"))
}

fn spell_fields(fields: &Fields, format: u32) -> String {
    let fields = fields
        .iter()
        .filter(|field| {
            added_by(&field.attrs) <= format && spell_options(&field.attrs) != "#[serde(skip)]"
        })
        .map(|field| {
            let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
            format!("{}{name}{}", spell_options(&field.attrs), spell(&field.ty))
        });
    let fields = Vec::from_iter(fields).join(", ");
    if fields.is_empty() { fields } else { format!("({fields})") }
}

/// All that decides how a type is encoded in `format`, if it is encoded.
pub fn shape(item: &Item, format: u32) -> Option<String> {
    let (attributes, name, body) = match item {
        Item::Struct(it) => (&it.attrs, &it.ident, spell_fields(&it.fields, format)),
        Item::Enum(it) => {
            let spell_variant = |Variant { attrs, ident, fields, .. }: &Variant| {
                format!("{}{ident}{}", spell_options(attrs), spell_fields(fields, format))
            };
            // A later variant in front of an earlier one changes that one's number, and so the shape.
            let last = it.variants.iter().rposition(|variant| added_by(&variant.attrs) <= format);
            let variants = it.variants.iter().take(last.map_or(0, |last| last + 1));
            let variants = Vec::from_iter(variants.map(spell_variant));
            (&it.attrs, &it.ident, format!(" = {}", variants.join(" | ")))
        }
        _ => return None,
    };
    let mut derives = attributes.iter().filter(|it| it.path().is_ident("derive"));
    let is_encoded = derives.any(|it| spell(it).contains("Serialize"));
    is_encoded.then(|| format!("{}{name}{body}", spell_options(attributes)))
}

fn items(path: &Path) -> Vec<Item> {
    let is_exempt = EXEMPT.iter().any(|exempt| path.ends_with(exempt));
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|it| items(&it.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs") && !is_exempt {
        syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items
    } else {
        Vec::new()
    }
}

/// A line for each encoded type, without the fields and variants that later formats have added, and
/// for each alias that one of them mentions.
pub fn shapes(format: u32) -> impl Iterator<Item = String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let items_of =
        |name| items(&crates.join(name).join("src")).into_iter().map(move |it| (name, it));
    let items = Vec::from_iter(CRATES.into_iter().flat_map(items_of));
    let shapes = Vec::from_iter(
        items.iter().filter_map(|(name, it)| Some(format!("{name}: {}", shape(it, format)?))),
    );
    let words =
        BTreeSet::from_iter(shapes.iter().flat_map(|it| it.split(|c: char| !c.is_alphanumeric())));
    let aliases = items.iter().filter_map(|(name, item)| match item {
        Item::Type(it) if words.contains(&*it.ident.to_string()) => {
            Some(format!("{name}: {} is {}", it.ident, spell(&it.ty)))
        }
        _ => None,
    });
    Vec::from_iter(aliases).into_iter().chain(shapes)
}
