//! This build still reads what each release stored.
//!
//! Most encodings follow from the declarations of types, so those are read from the source, and
//! compared with the record of each released format in this folder. What is encoded by hand, and what
//! the bytes mean, is checked by billing on from a [data directory](folders) of each release.
//! `docs/formats.md` says what to do when one of these tests fails.

mod folders;
mod migration;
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

use tagline_log::{FORMAT, OLDEST_FORMAT};

use shapes::{shape, shapes};

fn path_of(format: u32, extension: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format/{format}.{extension}"))
}

/// A format has been released if it has been frozen.
fn released_formats() -> impl Iterator<Item = u32> {
    (OLDEST_FORMAT..=FORMAT).filter(|&it| it == OLDEST_FORMAT || path_of(it, "txt").exists())
}

/// Whether this run is to record the newest format as released.
fn is_freezing() -> bool {
    std::env::var_os("FREEZE_FORMAT").is_some()
}

#[test]
fn every_type_of_a_released_format_has_gained_only_what_is_marked_as_later() {
    if is_freezing() {
        let lines = BTreeSet::from_iter(shapes(FORMAT).map(|line| line + "\n"));
        fs::write(path_of(FORMAT, "txt"), String::from_iter(lines)).unwrap();
    }
    for format in released_formats() {
        let now = BTreeSet::from_iter(shapes(format));
        let recorded = fs::read_to_string(path_of(format, "txt")).unwrap();
        let lost = Vec::from_iter(recorded.lines().filter(|&it| !now.contains(it))).join("\n");
        assert!(
            lost.is_empty(),
            "{lost}\nFormat {format} was released with these types, and they have changed. See docs/formats.md"
        );
    }
}

#[test]
fn a_shape_survives_marked_additions_and_no_others() {
    let shape_in_18 = |declaration: &str| {
        shape(&syn::parse_str(&format!("#[derive(Serialize)] {declaration}")).unwrap(), 18)
    };
    let (field, variant) = ("FieldSince::<19>", "VariantSince::<19>");
    let (field, variant) =
        (format!("#[serde(with = {field:?})]"), format!("#[serde(with = {variant:?})]"));
    let (record, choice) = (shape_in_18("struct S { a: u8 }"), shape_in_18("enum E { A }"));
    assert_eq!(shape_in_18(&format!("struct S {{ {field} b: u8, a: u8 }}")), record);
    assert_ne!(shape_in_18("struct S { a: u8, b: u8 }"), record);
    assert_eq!(shape_in_18(&format!("enum E {{ A, {variant} B(u8) }}")), choice);
    assert_ne!(shape_in_18(&format!("enum E {{ {variant} B(u8), A }}")), choice);
    assert_ne!(shape_in_18("enum E { A, B(u8) }"), choice);
}
