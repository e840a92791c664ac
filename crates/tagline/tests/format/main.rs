//! No format changes once it is frozen, and this build can still read and write each of them.
//!
//! Most encodings follow from the declarations of types, so those are read from the source. What a
//! task encodes by hand is sampled. Both are compared with the record of each format, in this
//! folder. The store's files and the packing of records are pinned by the log's own tests.
//! A format is frozen once a data folder of it is [kept](folders) here too.
//! `docs/formats.md` says what to do when one of these tests fails.

mod folders;
mod shapes;
#[expect(dead_code, reason = "these tests need few of its requests")]
#[path = "../kafka/wire.rs"]
mod wire;

mod harness {
    /// Generous, since nothing here tests speed.
    pub const PATIENCE: std::time::Duration = std::time::Duration::from_secs(60);
}

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use tagline_billing::BILLING;
use tagline_log::{FORMAT, OLDEST_FORMAT};
use tagline_stream::{JobSpec, Rehearsal};

use shapes::{shape, shapes};

fn path_of(format: u32, extension: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format/{format}.{extension}"))
}

fn recorded(format: u32) -> Option<BTreeSet<String>> {
    Some(fs::read_to_string(path_of(format, "txt")).ok()?.lines().map(String::from).collect())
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
fn what_is_stored_and_sent_is_encoded_as_recorded_for_the_newest_format() {
    let now: BTreeSet<_> = shapes(FORMAT).chain(samples()).collect();
    let path = path_of(FORMAT, "txt");
    let Some(recorded) = recorded(FORMAT) else {
        fs::write(&path, String::from_iter(now.iter().flat_map(|line| [line, "\n"]))).unwrap();
        panic!("format {FORMAT} is now recorded in {}; commit that", path.display());
    };
    let signed = |line| format!("{} {line}\n", if now.contains(line) { '+' } else { '-' });
    let changes: String = recorded.symmetric_difference(&now).map(signed).collect();
    let advice = match path_of(FORMAT, "tar.gz").exists() {
        true => format!("is frozen. Add format {}, as docs/formats.md describes", FORMAT + 1),
        false => format!("is not frozen yet. Delete {}, and run this again", path.display()),
    };
    assert!(changes.is_empty(), "{changes}\nEncodings have changed, and format {FORMAT} {advice}");
}

#[test]
fn every_type_of_an_earlier_format_has_only_gained_what_is_marked_as_later() {
    for format in (OLDEST_FORMAT..=FORMAT).rev().skip(1) {
        // Tasks write alike in every format so far. Once they do not, tell the rehearsal which it is.
        let now: BTreeSet<_> = shapes(format).chain(samples()).collect();
        let recorded = recorded(format).expect("the record of a frozen format is kept");
        let lost: String = recorded.difference(&now).map(|line| format!("{line}\n")).collect();
        assert!(
            lost.is_empty(),
            "{lost}\nFormat {format} has these, and builds that use it could not read them as \
             they are now. Mark each new field with #[serde(with = \"FieldSince::<{FORMAT}>\")]. Put each \
             new variant last, and mark it with #[serde(with = \"VariantSince::<{FORMAT}>\")]. Remove \
             nothing. See docs/formats.md"
        );
    }
}

#[test]
fn a_shape_survives_marked_additions_and_no_others() {
    let shape_in_16 = |declaration: &str| {
        shape(&syn::parse_str(&format!("#[derive(Serialize)] {declaration}")).unwrap(), 16)
    };
    let (field, variant) = ("FieldSince::<17>", "VariantSince::<17>");
    let (field, variant) =
        (format!("#[serde(with = {field:?})]"), format!("#[serde(with = {variant:?})]"));
    let (record, choice) = (shape_in_16("struct S { a: u8 }"), shape_in_16("enum E { A }"));
    assert_eq!(shape_in_16(&format!("struct S {{ {field} b: u8, a: u8 }}")), record);
    assert_ne!(shape_in_16("struct S { a: u8, b: u8 }"), record);
    assert_eq!(shape_in_16(&format!("enum E {{ A, {variant} B(u8) }}")), choice);
    assert_ne!(shape_in_16(&format!("enum E {{ {variant} B(u8), A }}")), choice);
    assert_ne!(shape_in_16("enum E { A, B(u8) }"), choice);
}
