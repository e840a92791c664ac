//! A quick reader for the JSON that nearly every event is: one flat object of strings without
//! escapes and of whole numbers. It judges nothing else, and leaves that to the full parser.

/// A number of this many digits fits in 63 bits.
const MAX_DIGITS: usize = 18;

/// The value of a field.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// A string that needed no escapes, without its quotes.
    Plain(&'a str),
    Whole(u64),
    /// The JSON text of any value. Only the full parser gives these.
    Json(&'a str),
}

/// Shows `visit` each name and its value. Gives `None`, perhaps after some visits, unless all of
/// `text` is such an object.
#[inline(always)]
pub fn read<'a>(text: &'a str, mut visit: impl FnMut(&[u8], Value<'a>)) -> Option<()> {
    let bytes = text.as_bytes();
    let mut at = past(b'{', bytes, 0)?;
    loop {
        let name = past(b'"', bytes, at)?;
        let name = name..string_end(bytes, name)?;
        let start = skip_spaces(bytes, past(b':', bytes, name.end + 1)?);
        let (value, end) = match bytes.get(start)? {
            b'"' => {
                let quote = string_end(bytes, start + 1)?;
                (Value::Plain(text.get(start + 1..quote)?), quote + 1)
            }
            b'0' => (Value::Whole(0), start + 1),
            b'1'..=b'9' => whole_number(bytes, start)?,
            _ => return None,
        };
        visit(&bytes[name], value);
        match past(b',', bytes, end) {
            Some(next) => at = next,
            None => return (past(b'}', bytes, end)? == bytes.len()).then_some(()),
        }
    }
}

/// The number that the digits at `start` make, and where they end.
#[inline(always)]
fn whole_number(bytes: &[u8], start: usize) -> Option<(Value<'static>, usize)> {
    let (mut number, mut at) = (0_u64, start);
    while let digit @ b'0'..=b'9' = *bytes.get(at)? {
        number = number.wrapping_mul(10).wrapping_add(u64::from(digit - b'0'));
        at += 1;
    }
    (at - start <= MAX_DIGITS).then_some((Value::Whole(number), at))
}

#[inline(always)]
fn skip_spaces(bytes: &[u8], mut at: usize) -> usize {
    while bytes.get(at) == Some(&b' ') {
        at += 1;
    }
    at
}

/// What follows `mark`, if that comes next.
#[inline(always)]
fn past(mark: u8, bytes: &[u8], at: usize) -> Option<usize> {
    if bytes.get(at) == Some(&mark) {
        return Some(at + 1);
    }
    let at = skip_spaces(bytes, at);
    (*bytes.get(at)? == mark).then_some(at + 1)
}

/// Where the closing quote is, if no escape or control character comes first.
#[inline(always)]
fn string_end(bytes: &[u8], mut at: usize) -> Option<usize> {
    const ONES: u64 = u64::MAX / 0xff;
    // Sets the top bit of the first of eight bytes that is below the limit, and of none before it.
    let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & (ONES << 7);
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
    while let Some(&word) = bytes[at..].first_chunk() {
        let word = u64::from_le_bytes(word);
        let stops = equal(word, b'"') | equal(word, b'\\') | below(word, 0x20);
        if stops != 0 {
            at += stops.trailing_zeros() as usize / 8;
            return (bytes[at] == b'"').then_some(at);
        }
        at += 8;
    }
    at += bytes[at..].iter().position(|it| matches!(it, b'"' | b'\\' | ..0x20))?;
    (bytes[at] == b'"').then_some(at)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use serde_json::value::RawValue;

    use super::*;

    #[test]
    fn whatever_it_takes_the_full_parser_reads_alike() {
        let sound = r#"{"bid_id":"9f86d081884c7d65", "é" : "añb","price":0,"n":999999999999999999,"ts":1800000000123,"x":"y"}"#;
        let strays: Vec<char> = "\"\\{}[]:, \t\n\0\x1f\x7f019.-+eEé".chars().collect();
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let mut text: Vec<char> = sound.chars().collect();
            for _ in 0..rng.random_range(0..3) {
                let at = rng.random_range(0..=text.len());
                let gone = at..text.len().min(at + [0, 1, 1, 99][rng.random_range(0..4)]);
                let stray = strays[rng.random_range(0..strays.len())];
                text.splice(gone, rng.random_bool(0.7).then_some(stray));
            }
            let (text, mut ours) = (String::from_iter(text), BTreeMap::new());
            let json = |value| match value {
                Value::Plain(text) => format!("\"{text}\""),
                Value::Whole(number) => number.to_string(),
                Value::Json(_) => unreachable!(),
            };
            if read(&text, |name, value| _ = ours.insert(name.to_vec(), json(value))).is_some() {
                let full: BTreeMap<String, &RawValue> = serde_json::from_str(&text).expect(&text);
                assert!(
                    full.into_iter().map(|(name, it)| (name.into_bytes(), it.to_string())).eq(ours)
                );
                taken += 1;
            }
        }
        assert!(taken > 40_000, "{taken}");
    }
}
