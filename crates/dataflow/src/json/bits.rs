//! A bit for each byte of a text, in vector registers.
//!
//! A text is taken in chunks of as many bytes as a register has bits. Each operation that passes bits upwards has a
//! [`Carry`] of its own, so it acts as if on the whole text at once.

use fearless_simd::prelude::*;

/// How many bytes one lane stands for.
pub const WORD_BYTES: usize = 64;
/// The lanes of the widest register.
pub const MAX_WORDS: usize = 8;

/// The bits of one chunk. The lowest of the first lane stands for its first byte.
pub type Bits<S> = <S as Simd>::u64s;

/// Whether any bit is set.
#[inline(always)]
pub fn any<S: Simd>(bits: Bits<S>) -> bool {
    bits.simd_eq(0).any_false()
}

/// The places of the bits that are set, in order.
#[inline(always)]
pub fn places(words: &[u64]) -> impl Iterator<Item = usize> {
    let (mut words, mut word, mut end) = (words.iter(), 0_u64, 0);
    std::iter::from_fn(
        #[inline(always)]
        move || {
            while word == 0 {
                (word, end) = (*words.next()?, end + WORD_BYTES);
            }
            let place = end - WORD_BYTES + word.trailing_zeros() as usize;
            word &= word - 1;
            Some(place)
        },
    )
}

/// The bit that an operation passes from one chunk to the next.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Carry(u64);

impl Carry {
    pub const CLEAR: Self = Self(0);
    pub const SET: Self = Self(1);

    /// Keeps what leaves the last lane. Gives all ones in each lane that has a bit in `carries`.
    #[inline(always)]
    fn spread<S: Simd>(&mut self, simd: S, carries: u64) -> Bits<S> {
        self.0 = carries >> Bits::<S>::LEN & 1;
        <Bits<S> as SimdBase<S>>::Mask::from_bitmask(simd, carries)
            .select(Bits::<S>::splat(simd, u64::MAX), Bits::<S>::splat(simd, 0))
    }

    /// The sum of two long numbers. A bit that is added to the start of a run clears the run, and sets the bit after it.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, a: Bits<S>, b: Bits<S>) -> Bits<S> {
        let sum = a + b;
        let (overflowed, full) = (sum.simd_lt(a).to_bitmask(), sum.simd_eq(u64::MAX).to_bitmask());
        sum - self.spread(simd, ((overflowed << 1 | self.0) + full) ^ full)
    }

    /// The byte after each mark.
    #[inline(always)]
    pub fn after<S: Simd>(&mut self, simd: S, marks: Bits<S>) -> Bits<S> {
        marks + marks - self.spread(simd, top_bits::<S>(marks) << 1 | self.0)
    }

    /// The first byte after each mark that is not `skipped`. No mark may be.
    #[inline(always)]
    pub fn next<S: Simd>(&mut self, simd: S, marks: Bits<S>, skipped: Bits<S>) -> Bits<S> {
        self.add(simd, marks | skipped, marks) & !skipped
    }

    /// The bytes up to and including which there is an odd number of marks.
    #[inline(always)]
    pub fn parity<S: Simd>(&mut self, simd: S, mut marks: Bits<S>) -> Bits<S> {
        for shift in [1, 2, 4, 8, 16, 32] {
            marks = marks ^ marks << shift;
        }
        let mut odd_lanes = top_bits::<S>(marks);
        for shift in [1, 2, 4] {
            odd_lanes ^= odd_lanes << shift;
        }
        marks ^ self.spread(simd, odd_lanes << 1 ^ self.0.wrapping_neg())
    }
}

#[inline(always)]
fn top_bits<S: Simd>(bits: Bits<S>) -> u64 {
    bits.simd_gt(u64::MAX >> 1).to_bitmask()
}
