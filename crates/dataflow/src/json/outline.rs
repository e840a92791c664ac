//! Checking that a text is a sound JSON object, and finding its names, with vector instructions.
//!
//! Values that nobody reads then cost little more than their bytes do. See journal/wide-events.md.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use serde::de::IgnoredAny;
use smallvec::SmallVec;

use super::bits::{Bits, MAX_WORDS, WORD_BYTES, any, places};
use super::grammar::{Classes, Findings, Grammar};

type Words = [u64; MAX_WORDS];

/// Where the names of a sound JSON object are.
pub(super) struct Outline {
    /// The place after the opening brace.
    start: usize,
    /// From there on, the opening quotes of the outermost object's names.
    names: SmallVec<[u64; 32]>,
}

impl Outline {
    /// Takes any sound object that has a field, up to 15 levels of nesting below that, and no escape in its own names.
    #[inline]
    pub fn of(text: &str) -> Option<Self> {
        Self::at_level(Level::new(), text)
    }

    #[inline]
    fn at_level(level: Level, text: &str) -> Option<Self> {
        let start = text.bytes().position(|it| !is_space(it))? + 1;
        let end = text.bytes().rposition(|it| !is_space(it))?;
        let [b'{', inner @ .., b'}'] = &text.as_bytes()[start - 1..=end] else { return None };
        let mut outline = Self { start, names: SmallVec::new() };
        outline.fill(level, inner).map(|()| outline)
    }

    #[inline(never)]
    fn fill(&mut self, level: Level, inner: &[u8]) -> Option<()> {
        dispatch!(level, simd => scan(simd, inner, &mut self.names))
    }

    /// Where each name begins, behind its quote.
    #[inline(always)]
    pub fn names(&self) -> impl Iterator<Item = usize> {
        places(&self.names).map(|quote| self.start + quote + 1)
    }
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
}

#[inline(always)]
fn scan<S: Simd>(simd: S, text: &[u8], names: &mut SmallVec<[u64; 32]>) -> Option<()> {
    let (whole, rest) = text.as_chunks();
    let mut last = [b' '; WORD_BYTES];
    last[..rest.len()].copy_from_slice(rest);
    let (mut grammar, mut all_faults) = (Grammar::new(), Bits::<S>::splat(simd, 0));
    let (mut escapes, mut scalars_end) = (Escapes::default(), 0);
    for first in (0..=whole.len()).step_by(Bits::<S>::LEN) {
        let start = first * WORD_BYTES;
        let mut words = Classes { spaces: [u64::MAX; MAX_WORDS], ..Classes::default() };
        for at in 0..Bits::<S>::LEN.min(whole.len() + 1 - first) {
            let bytes = u8x64::simd_from(simd, *whole.get(first + at).unwrap_or(&last));
            words.classify(at, bytes);
        }
        escapes.check(simd, text, start, &mut words)?;
        let Findings { names: found, unusual, faults } = grammar.check(simd, &words.load(simd));
        all_faults |= faults;
        if any::<S>(unusual) {
            for place in places(unusual.as_slice()) {
                if start + place >= scalars_end {
                    scalars_end = scalar_end(text, start + place)?;
                }
            }
        }
        names.extend_from_slice(found.as_slice());
    }
    (!any::<S>(all_faults) && grammar.is_complete()).then_some(())
}

impl Classes<Words> {
    #[inline(always)]
    fn classify<S: Simd>(&mut self, at: usize, bytes: u8x64<S>) {
        // Only this bit tells a square bracket from a curly one.
        let folded = bytes | 0x20;
        self.quotes[at] = bytes.simd_eq(b'"').to_bitmask();
        self.backslashes[at] = bytes.simd_eq(b'\\').to_bitmask();
        self.spaces[at] = bytes.simd_eq(b' ').to_bitmask();
        self.openers[at] = folded.simd_eq(b'{').to_bitmask();
        self.closers[at] = folded.simd_eq(b'}').to_bitmask();
        self.curly[at] = folded.simd_eq(bytes).to_bitmask();
        self.commas[at] = bytes.simd_eq(b',').to_bitmask();
        self.colons[at] = bytes.simd_eq(b':').to_bitmask();
        self.digits[at] = (bytes - b'0').simd_lt(10).to_bitmask();
        self.zeros[at] = bytes.simd_eq(b'0').to_bitmask();
        self.minuses[at] = bytes.simd_eq(b'-').to_bitmask();
        self.dots[at] = bytes.simd_eq(b'.').to_bitmask();
        let controls = bytes.simd_lt(b' ').to_bitmask();
        if controls != 0 {
            self.controls[at] = controls;
            self.spaces[at] |=
                (bytes.simd_eq(b'\t') | bytes.simd_eq(b'\n') | bytes.simd_eq(b'\r')).to_bitmask();
        }
    }

    #[inline(always)]
    fn load<S: Simd>(&self, simd: S) -> Classes<Bits<S>> {
        Classes {
            quotes: load(simd, &self.quotes),
            backslashes: load(simd, &self.backslashes),
            spaces: load(simd, &self.spaces),
            controls: load(simd, &self.controls),
            openers: load(simd, &self.openers),
            closers: load(simd, &self.closers),
            curly: load(simd, &self.curly),
            commas: load(simd, &self.commas),
            colons: load(simd, &self.colons),
            digits: load(simd, &self.digits),
            zeros: load(simd, &self.zeros),
            minuses: load(simd, &self.minuses),
            dots: load(simd, &self.dots),
        }
    }
}

#[inline(always)]
fn load<S: Simd>(simd: S, words: &Words) -> Bits<S> {
    Bits::<S>::from_slice(simd, &words[..Bits::<S>::LEN])
}

/// Checks each escape, and takes the escaped quotes out of their class. One outside a string fails as a scalar.
#[derive(Default)]
struct Escapes {
    /// The place after the last escaped byte.
    end: usize,
}

impl Escapes {
    #[inline(always)]
    fn check<S: Simd>(
        &mut self,
        simd: S,
        text: &[u8],
        start: usize,
        words: &mut Classes<Words>,
    ) -> Option<()> {
        words.quotes[0] &= !u64::from(self.end > start);
        if !any::<S>(load(simd, &words.backslashes)) {
            return Some(());
        }
        for place in places(&words.backslashes[..Bits::<S>::LEN]) {
            if start + place < self.end {
                continue;
            }
            self.end = start + place + 2;
            match text[start + place + 1..] {
                [b'"', ..] => {
                    if let Some(quotes) = words.quotes.get_mut((place + 1) / WORD_BYTES) {
                        *quotes &= !(1 << ((place + 1) % WORD_BYTES));
                    }
                }
                [b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => {}
                [b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => {}
                _ => return None,
            }
        }
        Some(())
    }
}

/// The end of the scalar whose first unusual byte is at this place, if the scalar is sound.
#[inline(never)]
fn scalar_end(text: &[u8], at: usize) -> Option<usize> {
    let ends_scalar = |byte: &u8| is_space(*byte) || matches!(byte, b',' | b'}' | b']');
    let before = text[..at].iter().rposition(|it| !matches!(it, b'0'..=b'9' | b'-' | b'.'))?;
    let rest = &text[before + 1..];
    let len = match rest {
        [b't', b'r', b'u', b'e', ..] | [b'n', b'u', b'l', b'l', ..] => 4,
        [b'f', b'a', b'l', b's', b'e', ..] => 5,
        [b'0'..=b'9' | b'-', ..] => {
            let len = rest.iter().position(ends_scalar).unwrap_or(rest.len());
            serde_json::from_slice::<IgnoredAny>(&rest[..len]).ok().map(|_| len)?
        }
        _ => return None,
    };
    rest.get(len).is_none_or(ends_scalar).then_some(before + 1 + len)
}

#[cfg(test)]
mod tests;
