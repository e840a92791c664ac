//! A quick reader for the JSON that nearly every event is: one flat object of strings without
//! escapes and of whole numbers. Long or nested objects are read by their [`Outline`].
//! Whatever neither takes is left to the full parser.

use serde::Deserialize;
use serde_json::value::RawValue;
use tagline_batch::Field;

use super::outline::Outline;

/// From this length on, an outline is quicker even for a flat object.
const LONG_BYTES: usize = 384;
/// A number of this many digits fits in 63 bits.
const MAX_DIGITS: usize = 18;
/// A one in each byte.
const ONES: u64 = u64::MAX / 0xff;

/// The value of one field of a [`FlatObject`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlatValue<'a> {
    /// A string that needed no escapes, without its quotes.
    Plain(&'a str),
    /// A number of at most 18 digits, with no sign, fraction or exponent.
    Whole(u64),
}

/// Reads those fields of a JSON object that are plain strings or whole numbers, without copying anything.
///
/// The other fields may have any values, and are checked to be sound JSON. It gives `None` for any text that is not,
/// and for some that are, so a decoder falls back on a full parser then.
///
/// ```
/// use tagline_stream::{FlatObject, FlatValue};
///
/// let fields = FlatObject::pick(r#"{"user":"ada","tags":[1.5],"ts":7}"#, ["user", "ts", "page"]);
/// assert_eq!(fields, Some([Some(FlatValue::Plain("ada")), Some(FlatValue::Whole(7)), None]));
/// ```
pub struct FlatObject<'a> {
    text: &'a str,
    /// Where the last value ended, or zero before the first.
    at: usize,
}

impl<'a> FlatObject<'a> {
    #[inline(always)]
    pub(super) fn new(text: &'a str) -> Self {
        Self { text, at: 0 }
    }

    /// The value of each of these fields that the object has. Of a repeated name, the last counts.
    ///
    /// It is quickest if the names are in the order of the text. They must differ, and need no escapes.
    #[inline(always)]
    pub fn pick<const N: usize>(
        text: &'a str,
        names: [&str; N],
    ) -> Option<[Option<FlatValue<'a>>; N]> {
        if text.len() < LONG_BYTES
            && let Some(values) = Self::pick_flat(text, names)
        {
            return Some(values);
        }
        let mut values = [None; N];
        Self::pick_outlined(text, &names, &mut values)?;
        Some(values)
    }

    #[inline(never)]
    fn pick_outlined(
        text: &'a str,
        names: &[&str],
        values: &mut [Option<FlatValue<'a>>],
    ) -> Option<()> {
        let outline = Outline::of(text)?;
        // Most names are passed over by their first two bytes, before their end is looked for.
        let bit_of =
            |first: u8, second: u8| 1_u64 << (first.wrapping_mul(11).wrapping_add(second) % 64);
        let wanted = names.iter().fold(0, |all, name| match *name.as_bytes() {
            [] => u64::MAX,
            [only] => all | bit_of(only, b'"'),
            [first, second, ..] => all | bit_of(first, second),
        });
        let bytes = text.as_bytes();
        for start in outline.names() {
            let &[first, second] = bytes.get(start..)?.first_chunk()?;
            if wanted & bit_of(first, second) == 0 {
                continue;
            }
            let end = string_end(bytes, start)?;
            if let Some(at) = names.iter().position(|it| *it.as_bytes() == bytes[start..end]) {
                values[at] = Some(Self::after_name(text, end)?.sound_value()?);
            }
        }
        Some(())
    }

    /// In a sound object, the place behind the colon that follows a name's closing quote.
    #[inline(always)]
    fn after_name(text: &'a str, quote: usize) -> Option<Self> {
        Some(Self { text, at: past(b':', text.as_bytes(), quote + 1)? })
    }

    /// The next value of a sound object, if all of it is flat.
    #[inline(always)]
    fn sound_value(&mut self) -> Option<FlatValue<'a>> {
        let value = self.value()?;
        (!matches!(self.text.as_bytes().get(self.at)?, b'.' | b'e' | b'E')).then_some(value)
    }

    #[inline(always)]
    fn pick_flat<const N: usize>(
        text: &'a str,
        names: [&str; N],
    ) -> Option<[Option<FlatValue<'a>>; N]> {
        let (mut object, mut values) = (Self::new(text), [None; N]);
        // Written out, so that each name is compared as a constant.
        macro_rules! expect {
            ($($at:literal)*) => {$(
                if let Some((name, value)) = names.get($at).zip(values.get_mut($at))
                    && object.skip_name(name)
                {
                    *value = Some(object.value()?);
                }
            )*};
        }
        expect!(0 1 2 3 4 5 6 7);
        while !object.is_finished() {
            let (name, value) = (object.name()?, object.value()?);
            if let Some(at) = names.iter().position(|it| *it == name) {
                values[at] = Some(value);
            }
        }
        Some(values)
    }

    /// Visits an object's fields, for a decoder that learns their names only when it runs. Unlike
    /// [`FlatObject::pick`], it takes values of any kind. It gives up if `visit` does.
    ///
    /// `number_of` gives the number of each field that is to be visited. It is not asked about fields that come in
    /// the order of `expected`, whose numbers are their places there. Those names must need no escapes.
    #[inline]
    pub fn for_each(
        text: &'a str,
        expected: &[String],
        number_of: impl Fn(&str) -> Option<usize>,
        mut visit: impl FnMut(usize, Field<'a>) -> Option<()>,
    ) -> Option<()> {
        if text.len() >= LONG_BYTES
            && let Some(outline) = Outline::of(text)
        {
            return Self::for_each_outlined(text, &outline, expected, &number_of, &mut visit);
        }
        let (mut object, mut next) = (Self::new(text), 0);
        while !object.is_finished() {
            let is_next = expected.get(next).is_some_and(|name| object.skip_name(name));
            let number = if is_next { Some(next) } else { number_of(object.name()?) };
            let value = object.any_value()?;
            if let Some(number) = number {
                visit(number, value)?;
                next = number.saturating_add(1);
            }
        }
        Some(())
    }

    #[inline(never)]
    fn for_each_outlined(
        text: &'a str,
        outline: &Outline,
        expected: &[String],
        number_of: &dyn Fn(&str) -> Option<usize>,
        visit: &mut dyn FnMut(usize, Field<'a>) -> Option<()>,
    ) -> Option<()> {
        let mut next = 0;
        for start in outline.names() {
            let name = text.get(start..string_end(text.as_bytes(), start)?)?;
            let is_next = expected.get(next).is_some_and(|it| it == name);
            if let Some(number) = if is_next { Some(next) } else { number_of(name) } {
                visit(number, Self::after_name(text, start + name.len())?.any_value()?)?;
                next = number.saturating_add(1);
            }
        }
        Some(())
    }

    #[inline(always)]
    fn any_value(&mut self) -> Option<Field<'a>> {
        let start = self.at;
        match (self.value(), self.text.as_bytes().get(self.at)) {
            (Some(FlatValue::Plain(text)), _) => Some(Field::Text(text)),
            (Some(FlatValue::Whole(number)), Some(b',' | b'}')) => Some(Field::Whole(number)),
            _ => self.parse_value(start).map(Field::Json),
        }
    }

    #[inline(never)]
    fn parse_value(&mut self, start: usize) -> Option<&'a str> {
        let rest = self.text.get(start..)?;
        let json =
            <&RawValue>::deserialize(&mut serde_json::Deserializer::from_str(rest)).ok()?.get();
        self.at = self.text.len() - rest.trim_ascii_start().len() + json.len();
        Some(json)
    }

    /// Whether it has had a field, and only the closing brace is left.
    #[inline(always)]
    pub(super) fn is_finished(&self) -> bool {
        self.at > 0 && past(b'}', self.text.as_bytes(), self.at) == Some(self.text.len())
    }

    #[inline(always)]
    fn separator(&self) -> u8 {
        if self.at == 0 { b'{' } else { b',' }
    }

    /// Passes the next name if it is this one, with no space around it.
    #[inline(always)]
    fn skip_name(&mut self, name: &str) -> bool {
        let end = self.at + name.len() + 4;
        let is_next = matches!(
            self.text.as_bytes().get(self.at..end),
            Some([first, b'"', found @ .., b'"', b':'])
                if *first == self.separator() && found == name.as_bytes()
        );
        if is_next {
            self.at = end;
        }
        is_next
    }

    #[inline(always)]
    pub(super) fn name(&mut self) -> Option<&'a str> {
        let bytes = self.text.as_bytes();
        let start = past(b'"', bytes, past(self.separator(), bytes, self.at)?)?;
        let end = string_end(bytes, start)?;
        self.at = past(b':', bytes, end + 1)?;
        self.text.get(start..end)
    }

    #[inline(always)]
    pub(super) fn value(&mut self) -> Option<FlatValue<'a>> {
        let bytes = self.text.as_bytes();
        let start = skip_spaces(bytes, self.at);
        let (value, end) = match bytes.get(start)? {
            b'"' => {
                let quote = string_end(bytes, start + 1)?;
                (FlatValue::Plain(self.text.get(start + 1..quote)?), quote + 1)
            }
            b'0' => (FlatValue::Whole(0), start + 1),
            b'1'..=b'9' => whole_number(bytes, start)?,
            _ => return None,
        };
        self.at = end;
        Some(value)
    }
}

/// The eight bytes from `at`, with zeros for those beyond the end.
#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    match (bytes.get(at..at + 8), bytes.last_chunk()) {
        (Some(word), _) => u64::from_le_bytes(word.try_into().expect("eight bytes")),
        (_, Some(&last)) => {
            u64::from_le_bytes(last).unbounded_shr(8 * (at + 8 - bytes.len()) as u32)
        }
        _ => word_of_few(bytes, at),
    }
}

#[cold]
fn word_of_few(bytes: &[u8], at: usize) -> u64 {
    bytes.iter().skip(at).rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// The number that the digits at `start` make, and where they end.
#[inline(always)]
fn whole_number(bytes: &[u8], start: usize) -> Option<(FlatValue<'static>, usize)> {
    const POWERS: [u64; 9] =
        [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
    let (mut number, mut at) = (0_u64, start);
    loop {
        let word = word_at(bytes, at) ^ (ONES * u64::from(b'0'));
        // Sets the top bit of the first byte that is no digit, and of none before it.
        let count = ((word.wrapping_add(ONES * 0x76) | word) & (ONES << 7)).trailing_zeros() / 8;
        // Each step joins neighbouring groups of digits.
        let word = word.unbounded_shl(64 - 8 * count);
        let word = word.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
        let word = word.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
        let word = word.wrapping_mul(10_000 << 32 | 1) >> 32;
        number = number.wrapping_mul(POWERS[count as usize]).wrapping_add(word);
        at += count as usize;
        if count < 8 {
            return (at - start <= MAX_DIGITS).then_some((FlatValue::Whole(number), at));
        }
    }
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
    // Sets the top bit of the first of eight bytes that is below the limit, and of none before it.
    let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & (ONES << 7);
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
    loop {
        let word = word_at(bytes, at);
        let stops = equal(word, b'"') | equal(word, b'\\') | below(word, 0x20);
        if stops != 0 {
            let place = stops.trailing_zeros() as usize / 8;
            return ((word >> (8 * place)) as u8 == b'"').then_some(at + place);
        }
        at += 8;
    }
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
            let (text, names) = (String::from_iter(text), ["bid_id", "é", "price", "n", "x", "ts"]);
            let json = |value| match value {
                FlatValue::Plain(text) => format!("\"{text}\""),
                FlatValue::Whole(number) => number.to_string(),
            };
            if let Some(ours) = FlatObject::pick(&text, names) {
                let full: BTreeMap<String, &RawValue> = serde_json::from_str(&text).expect(&text);
                let full = names.map(|name| full.get(name).map(|it| it.to_string()));
                assert_eq!(ours.map(|it| it.map(json)), full, "{text}");
                taken += 1;
            }
        }
        assert!(taken > 40_000, "{taken}");
    }
}
