//! The spellings of a time that Postgres would read wrongly, or not at all.
//!
//! It takes `GMT+8` for a zone of POSIX, which lies eight hours to the west, and `GMT+0100` for a hundred hours.
//! Java, JavaScript and SQL mean the east. Its `time` and `timetz` take a date too, but not with ISO 8601's `T`.

use std::borrow::Cow;

use super::{Column, Kind};

const NAMES_OF_UTC: [&str; 3] = ["GMT", "UTC", "UT"];

/// A key with such an offset does not fit. Earlier releases have made its row under the wrong time, and nothing
/// says whether this table has such a row.
pub fn respell<'a>(column: &Column, mut text: Cow<'a, str>) -> Result<Cow<'a, str>, String> {
    while let Some((start, end)) = named_offset(&text) {
        if column.is_key {
            return Err("a key's offset must be written like +08:00, without GMT or UTC".into());
        }
        text.to_mut().replace_range(start..end, " ");
    }
    if matches!(column.kind, Kind::Time | Kind::TimeWithOffset)
        && let [_, _, _, _, b'-', _, _, b'-', _, _, b'T' | b't', ..] = text.as_bytes()
    {
        text.to_mut().replace_range(10..11, " ");
    }
    Ok(text)
}

/// The bounds of the first name of UTC that an offset other than zero follows. `Etc/GMT+8` does lie to the west.
fn named_offset(text: &str) -> Option<(usize, usize)> {
    text.match_indices(['+', '-']).find_map(|(sign, _)| {
        let before = text[..sign].trim_end_matches(' ');
        let rest = before.trim_end_matches(|it: char| it.is_ascii_alphabetic() || it == '/');
        let is_named = NAMES_OF_UTC.iter().any(|it| before[rest.len()..].eq_ignore_ascii_case(it));
        let mut offset = text[sign + 1..].bytes().take_while(|it| matches!(it, b'0'..=b'9' | b':'));
        (is_named && offset.any(|it| matches!(it, b'1'..=b'9'))).then_some((rest.len(), sign))
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;

    use super::*;

    #[test]
    fn only_an_offset_that_follows_a_bare_name_of_utc_is_found() {
        assert_eq!(named_offset("2026-03-08 23:00 GMT+08:00"), Some((17, 20)));
        assert_eq!(named_offset("23:00utc -3"), Some((5, 9)));
        for text in ["23:00 Etc/GMT+8", "23:00 GMT+0000 2026", "23:00 GMT", "2026-03-08T23:00+01"] {
            assert_eq!(named_offset(text), None, "{text}");
        }
        let mut rng = SmallRng::seed_from_u64(0);
        let parts = ["GMT", "ut", "+", "-", " ", "0", "8", ":", "/", "é"];
        for _ in 0..10_000 {
            let text = String::from_iter((0..6).map(|_| *parts.choose(&mut rng).unwrap()));
            if let Some((start, end)) = named_offset(&text) {
                assert!(["GMT", "ut"].contains(&text[start..end].trim_end()), "{text}");
            }
        }
    }
}
