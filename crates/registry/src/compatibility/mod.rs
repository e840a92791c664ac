//! Whether a new version of a subject is compatible with an earlier one, by Confluent's levels.
//!
//! Each format has one question: can a program with the reader's schema read all that was written with the writer's?

mod avro;
mod json;
mod protobuf;
#[cfg(test)]
mod tests;

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use tagline_schema::Parsed;

use crate::contents::Whole;

/// Schemas that take more steps than this to compare, or that lead deeper, count as incompatible.
const MAX_STEPS: u32 = 1_000_000;
const MAX_DEPTH: usize = 200;
const MAX_CONFLICTS: usize = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Level {
    None,
    /// The new version reads what the latest wrote.
    #[default]
    Backward,
    /// The latest version reads what the new one writes.
    Forward,
    Full,
    /// These three go by every earlier version, and not only the latest.
    BackwardTransitive,
    ForwardTransitive,
    FullTransitive,
}

impl Level {
    pub fn is_transitive(self) -> bool {
        matches!(self, Self::BackwardTransitive | Self::ForwardTransitive | Self::FullTransitive)
    }
}

/// What keeps `new` from following `old`, which is this version.
pub fn conflicts(level: Level, new: &Whole, old: &Whole, version: u32) -> Vec<String> {
    use Level::*;
    let mut all = Vec::new();
    if matches!(level, Backward | BackwardTransitive | Full | FullTransitive) {
        let found = obstacles(new, old).into_iter();
        all.extend(found.map(|it| format!("the new schema cannot read version {version}: {it}")));
    }
    if matches!(level, Forward | ForwardTransitive | Full | FullTransitive) {
        let found = obstacles(old, new).into_iter();
        all.extend(found.map(|it| format!("version {version} cannot read the new schema: {it}")));
    }
    all
}

fn obstacles(reader: &Whole, writer: &Whole) -> Vec<String> {
    let mut findings = Findings::default();
    match (&reader.parsed, &writer.parsed) {
        (Parsed::Avro(reader), Parsed::Avro(writer)) => {
            avro::compare(reader, writer, &mut findings)
        }
        (Parsed::FlawedProtobuf(flaw), _) | (_, Parsed::FlawedProtobuf(flaw)) => {
            findings.add(format_args!("one of them cannot be compared: {flaw}"));
        }
        (Parsed::Protobuf(reader, _), Parsed::Protobuf(writer, _)) => {
            protobuf::compare(reader, writer, &mut findings);
        }
        (Parsed::Json(own), Parsed::Json(other)) => {
            json::compare(
                [(own, &reader.json_references), (other, &writer.json_references)],
                &mut findings,
            );
        }
        _ => findings.add("they are of different types"),
    }
    if findings.is_exhausted {
        return vec!["they are too large or too deep to compare".into()];
    }
    findings.conflicts.truncate(MAX_CONFLICTS);
    findings.conflicts
}

/// What a comparison has found, and where in the schemas it is.
#[derive(Default)]
struct Findings {
    conflicts: Vec<String>,
    path: Vec<String>,
    steps: u32,
    depth: usize,
    is_exhausted: bool,
}

impl Findings {
    fn add(&mut self, conflict: impl Display) {
        // A caller that tries an alternative goes by whether the count has grown, so none is left out.
        self.conflicts.push(match (self.conflicts.len() < MAX_CONFLICTS, self.path.is_empty()) {
            (true, true) => conflict.to_string(),
            (true, false) => format!("at {}, {conflict}", self.path.join(".")),
            (false, _) => String::new(),
        });
    }

    /// Counts a step. Says whether the comparison may take it.
    fn step(&mut self) -> bool {
        self.steps += 1;
        self.is_exhausted |= self.steps > MAX_STEPS || self.depth > MAX_DEPTH;
        !self.is_exhausted
    }

    /// Compares an inner part, which may have a name.
    fn within(&mut self, name: Option<&str>, compare: impl FnOnce(&mut Self)) {
        let length = self.path.len();
        self.path.extend(name.map(String::from));
        self.depth += 1;
        if self.step() {
            compare(self);
        }
        self.depth -= 1;
        self.path.truncate(length);
    }

    /// Whether a comparison finds nothing. What it does find is dropped.
    fn passes(&mut self, compare: impl FnOnce(&mut Self)) -> bool {
        let count = self.conflicts.len();
        self.within(None, compare);
        self.conflicts.drain(count..).count() == 0
    }
}
