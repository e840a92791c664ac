//! Outlines, and the fields that are read by them, against `serde_json`.

use std::fmt;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use tagline_batch::Field;

use super::*;
use crate::json::{FlatObject, FlatValue};

/// Each width of register that this machine has.
fn levels() -> Vec<Level> {
    let best = Level::new();
    #[cfg(target_arch = "x86_64")]
    let narrower = [best.as_avx2().map(Level::Avx2), best.as_sse2().map(Level::Sse2)];
    #[cfg(not(target_arch = "x86_64"))]
    let narrower = [None];
    narrower.into_iter().flatten().chain([best]).collect()
}

/// The JSON of each name and value, if the text is a sound object.
fn members(text: &str) -> Option<Vec<(&str, &str)>> {
    struct Members;
    impl<'a> Visitor<'a> for Members {
        type Value = Vec<(&'a str, &'a str)>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
            let mut all = Vec::new();
            while let Some((name, value)) = map.next_entry::<&RawValue, &RawValue>()? {
                all.push((name.get(), value.get()));
            }
            Ok(all)
        }
    }
    let mut parser = serde_json::Deserializer::from_str(text);
    parser.deserialize_map(Members).ok().filter(|_| parser.end().is_ok())
}

/// Says whether the text was taken. It must not nest too deeply.
fn compare(text: &str, levels: &[Level]) -> bool {
    let expected = members(text)
        .filter(|all| !all.is_empty() && all.iter().all(|(name, _)| !name.contains('\\')))
        .map(|all| {
            Vec::from_iter(all.iter().map(|it| it.0.as_ptr().addr() + 1 - text.as_ptr().addr()))
        });
    for &level in levels {
        let names = Outline::at_level(level, text).map(|it| Vec::from_iter(it.names()));
        assert_eq!(names, expected, "{level:?}: {text}");
    }
    expected.is_some()
}

/// Draws sound JSON in which every kind of token is sometimes longer than a lane or a chunk.
struct Writer<'a>(&'a mut SmallRng);

impl Writer<'_> {
    fn one_of(&mut self, texts: &[&'static str]) -> &'static str {
        texts.choose(self.0).unwrap()
    }

    fn run(&mut self, texts: &[&'static str]) -> String {
        let most =
            [(1, 700), (8, 140), (200, 12), (200, 2)].choose_weighted(self.0, |it| it.0).unwrap().1;
        (0..self.0.random_range(0..most)).map(|_| self.one_of(texts)).collect()
    }

    fn space(&mut self) -> String {
        if self.0.random_ratio(1, 6) {
            self.run(&[" ", " ", " ", "\n", "\t", "\r"])
        } else {
            String::new()
        }
    }

    fn string(&mut self) -> String {
        let odd = [r"\\", r"\\", "\\\"", r"\/", r"\n", r"\u00e9", r"\ud800", "\x7f"];
        let plain = ["a", "é", "東", " ", "0", "-", ".", ",", ":", "{", "}", "[", "]"];
        let pieces: &[&str] = if self.0.random_ratio(1, 4) { &odd } else { &plain };
        format!("\"{}{}\"", self.run(pieces), self.run(&plain))
    }

    fn number(&mut self) -> String {
        let digits = |it: &mut Self| it.run(&["0", "0", "1", "9"]);
        let mut number = String::from(self.one_of(&["", "", "-"]));
        number += &if self.0.random() { "0".into() } else { format!("7{}", digits(self)) };
        for marks in [&["", "", "."][..], &["", "", "", "", "", "", "e", "E+", "e-"]] {
            if let mark @ [_, ..] = self.one_of(marks).as_bytes() {
                let mark = str::from_utf8(mark).unwrap();
                number += &format!("{mark}{}{}", self.one_of(&["0", "5"]), digits(self));
            }
        }
        number
    }

    fn value(&mut self, depth: u32) -> String {
        let value = match self.0.random_range(0..if depth < 6 { 10 } else { 7 }) {
            0..3 => self.string(),
            3..6 => self.number(),
            6 => self.one_of(&["true", "false", "null"]).into(),
            7 => self.object(depth + 1),
            _ => {
                let items =
                    Vec::from_iter((0..self.0.random_range(0..4)).map(|_| self.value(depth + 1)));
                format!("[{}{}]", self.space(), items.join(","))
            }
        };
        format!("{}{value}{}", self.space(), self.space())
    }

    fn object(&mut self, depth: u32) -> String {
        let fields = Vec::from_iter(
            (0..self.0.random_range(0..if depth == 0 { 16 } else { 4 })).map(|_| {
                let name = match self.0.random_ratio(1, if depth == 0 { 10 } else { 2 }) {
                    true => self.string(),
                    false => format!("\"{}\"", self.one_of(&["id", "ts", "tsx", "t", "", "é"])),
                };
                format!("{}{name}{}:{}", self.space(), self.space(), self.value(depth))
            }),
        );
        format!("{{{}{}}}", self.space(), fields.join(","))
    }
}

/// An object with up to two edits.
fn near_miss(rng: &mut SmallRng) -> String {
    let mut writer = Writer(rng);
    let text = format!("{}{}{}", writer.space(), writer.object(0), writer.space());
    let (mut text, strays) = (Vec::from_iter(text.chars()), "\"\\{}[]:, \t\n\0\x0c\x1f019.-+eEtué");
    let strays = Vec::from_iter(strays.chars());
    for _ in 0..rng.random_range(0..3) {
        let at = rng.random_range(0..=text.len());
        let gone = at..text.len().min(at + [0, 0, 1, 1, 7][rng.random_range(0..5)]);
        text.splice(gone, strays.choose(rng).copied().filter(|_| rng.random_bool(0.7)));
    }
    String::from_iter(text)
}

#[test]
fn it_takes_just_the_objects_that_the_full_parser_does() {
    let (mut rng, levels) = (SmallRng::seed_from_u64(1), levels());
    let taken = (0..30_000).filter(|_| compare(&near_miss(&mut rng), &levels)).count();
    assert!((8_000..22_000).contains(&taken), "{taken}");
}

/// Each sequence also lies across the end of a chunk, at a place that changes from one to the next.
fn compare_all_sequences(tokens: &[&str], most: u32, frames: &[(&str, &str)]) {
    let (levels, mut taken) = (levels(), 0);
    for len in 0..=most {
        for number in 0..tokens.len().pow(len) {
            let token = |place| tokens[number / tokens.len().pow(place) % tokens.len()];
            let middle = String::from_iter((0..len).map(token));
            for (before, after) in frames {
                let shift = before.len() + number * 7 / 3 % (middle.len() + 1);
                let padding = " ".repeat(MAX_WORDS * WORD_BYTES - shift);
                taken +=
                    u32::from(compare(&format!("{{{padding}{before}{middle}{after}}}"), &levels));
            }
        }
    }
    assert!(taken > 50, "{taken}");
}

#[test]
fn every_short_sequence_of_tokens_is_judged_as_by_the_full_parser() {
    let frames = [("", ""), ("\"\":", ""), ("\"\":[", "]"), ("\"\":{", "}")];
    compare_all_sequences(&["{", "}", "[", "]", ",", ":", "\"\"", "1", " "], 5, &frames);
}

#[test]
fn every_short_number_and_string_is_judged_as_by_the_full_parser() {
    compare_all_sequences(&["0", "1", "-", ".", "e", "+", "true"], 6, &[("\"\":", "")]);
    compare_all_sequences(&["\\", "\"", "u", "00", "n", "\n"], 6, &[("\"\":\"", "\"")]);
}

#[test]
fn an_object_that_nests_too_deeply_is_left_to_the_full_parser() {
    for (opener, closer) in [("[", "]"), ("{\"a\":", "}"), (&*format!("{:200}", "["), "]")] {
        for depth in 0..40 {
            let text = format!("{{\"a\":{}1{}}}", opener.repeat(depth), closer.repeat(depth));
            for level in levels() {
                assert_eq!(Outline::at_level(level, &text).is_some(), depth < 16, "{text}");
            }
        }
    }
}

#[test]
fn the_fields_that_are_picked_or_visited_are_those_that_the_full_parser_finds() {
    compare_fields(["id", "ts", "", "missing"], 200);
    // Each of these occurs, so more objects have a value under one that is not flat.
    compare_fields(["id", "ts", "t", "é"], 100);
}

fn compare_fields(names: [&str; 4], least_picked: u32) {
    let (mut rng, mut picked, mut visited) = (SmallRng::seed_from_u64(2), 0, 0);
    let expected_names = names.map(String::from);
    let json = |field| match field {
        Field::Text(text) => format!("\"{text}\""),
        Field::Whole(number) => number.to_string(),
        Field::Json(json) => json.into(),
        Field::Object => unreachable!("only columns have these"),
    };
    let flat_json = |value| match value {
        FlatValue::Plain(text) => json(Field::Text(text)),
        FlatValue::Whole(number) => json(Field::Whole(number)),
    };
    let texts = Vec::from_iter((0..20_000).map(|_| near_miss(&mut rng)));
    for text in &texts {
        let number_of = |name: &str| names.iter().position(|it| *it == name);
        let expected = members(text).map(|all| {
            let numbered = |(name, value): (&str, &str)| {
                Some((number_of(&name[1..name.len() - 1])?, value.to_string()))
            };
            Vec::from_iter(all.into_iter().filter_map(numbered))
        });
        if let Some(values) = FlatObject::pick(text, names) {
            let last =
                |at| Some(expected.as_ref().expect(text).iter().rfind(|it| it.0 == at)?.1.clone());
            assert_eq!(values.map(|it| it.map(flat_json)), [0, 1, 2, 3].map(last), "{text}");
            picked += u32::from(values != [None; 4] && text.contains('['));
        }
        let mut fields = Vec::new();
        let visit = |at, field| {
            fields.push((at, json(field)));
            Some(())
        };
        if FlatObject::for_each(text, &expected_names, number_of, visit).is_some() {
            assert_eq!(Some(fields), expected, "{text}");
            visited += u32::from(text.len() > 400);
        }
    }
    assert!(picked > least_picked && visited > 500, "{picked} {visited}");
}
