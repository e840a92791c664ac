//! JSON's grammar, as arithmetic on [bits](super::bits) that mark each class of byte.
//!
//! Each rule says what may come next after one kind of token, and together they cover every kind. So they check all
//! tokens of a chunk at once, without a branch for any. They are for the text between an object's own braces.

use fearless_simd::prelude::*;

use super::bits::{Bits, Carry, any};

/// The depth of each byte is counted in so many bits. A text that nests deeper is not taken.
const DEPTH_BITS: usize = 4;

/// The bytes of one chunk by their class, within strings or not.
#[derive(Clone, Copy, Default)]
pub struct Classes<T> {
    /// Only those that are not escaped.
    pub quotes: T,
    pub backslashes: T,
    /// Spaces, tabs and line ends.
    pub spaces: T,
    pub controls: T,
    /// Both kinds of bracket.
    pub openers: T,
    pub closers: T,
    /// It tells the curly brackets among those, and means nothing elsewhere.
    pub curly: T,
    pub commas: T,
    pub colons: T,
    pub digits: T,
    pub zeros: T,
    pub minuses: T,
    pub dots: T,
}

/// What is found in one chunk.
pub struct Findings<S: Simd> {
    /// The opening quotes of the outermost object's names.
    pub names: Bits<S>,
    /// Each token that is not a string, a mark or a number without an exponent has one of these, and must still be checked.
    pub unusual: Bits<S>,
    /// If any is set, the text is not sound, or it nests too deeply, or one of those names has an escape.
    pub faults: Bits<S>,
}

/// Takes a text's chunks in order. The last must end in a space.
pub struct Grammar {
    in_string: Carry,
    nesting: Nesting,
    expects_name: Carry,
    in_name: Carry,
    expects_colon: Carry,
    expects_item: Carry,
    in_scalar: Carry,
    after_value: Carry,
    numbers: Numbers,
}

impl Grammar {
    #[inline(always)]
    pub fn new() -> Self {
        Self {
            in_string: Carry::CLEAR,
            nesting: Nesting::default(),
            expects_name: Carry::SET,
            in_name: Carry::CLEAR,
            expects_colon: Carry::CLEAR,
            expects_item: Carry::CLEAR,
            in_scalar: Carry::CLEAR,
            after_value: Carry::CLEAR,
            numbers: Numbers::default(),
        }
    }

    /// Whether the chunks so far end with a value of the outermost object.
    #[inline(always)]
    pub fn is_complete(&self) -> bool {
        (self.in_string, self.after_value) == (Carry::CLEAR, Carry::SET)
            && self.nesting.depth == [Carry::CLEAR; DEPTH_BITS]
    }

    #[inline(always)]
    pub fn check<S: Simd>(&mut self, simd: S, classes: &Classes<Bits<S>>) -> Findings<S> {
        let quotes = classes.quotes;
        // These have their opening quotes, and not their closing ones.
        let strings = self.in_string.parity(simd, quotes);
        let outside = !(strings | quotes);
        let (spaces, commas, colons) =
            (classes.spaces & outside, classes.commas & outside, classes.colons & outside);
        let (openers, closers) = (classes.openers & outside, classes.closers & outside);
        let scalars = outside & !(spaces | commas | colons | openers | closers);
        let mut faults = classes.controls & strings;
        let (outermost, in_array) =
            self.nesting.check(simd, [openers, closers, classes.curly], &mut faults);

        // In an object, a name or the end follows the brace and each comma.
        let firsts = self.expects_name.next(simd, (openers | commas) & !in_array, spaces);
        faults |= firsts & !(quotes | closers);
        let name_starts = firsts & quotes;
        let but_names = self.in_name.add(simd, strings, name_starts);
        let name_ends = but_names & !strings;
        faults |= strings & !but_names & outermost & classes.backslashes;
        // Colons are just what follows names.
        faults |= self.expects_colon.next(simd, name_ends, spaces) ^ colons;
        // No bracket closes after a comma or a colon.
        faults |= self.expects_item.next(simd, commas | colons, spaces) & closers;
        // Commas are just what follows values, but for closing brackets.
        let after_scalars = self.in_scalar.after(simd, scalars);
        let ends = quotes & !strings & !name_ends | closers;
        let followers = self.after_value.add(simd, ends | spaces, ends | after_scalars & spaces)
            | after_scalars & !scalars;
        faults |= (followers & !spaces & !closers) ^ commas;

        let starts = scalars & !after_scalars;
        let unusual = self.numbers.check(simd, classes, [scalars, starts], &mut faults);
        Findings { names: name_starts & outermost, unusual, faults }
    }
}

/// The brackets that are open. An opening bracket counts as inside, and a closing one as outside.
#[derive(Default)]
struct Nesting {
    /// The bits of their number, from the lowest.
    depth: [Carry; DEPTH_BITS],
    /// Has the bit of each depth whose bracket is square.
    arrays: u32,
}

impl Nesting {
    /// Gives the bytes that are in no bracket, and those whose innermost is square.
    #[inline(always)]
    fn check<S: Simd>(
        &mut self,
        simd: S,
        [openers, closers, curly]: [Bits<S>; 3],
        faults: &mut Bits<S>,
    ) -> (Bits<S>, Bits<S>) {
        let none = Bits::<S>::splat(simd, 0);
        // Counting up flips the next bit wherever this one has become 0, and counting down wherever it has become 1.
        let (mut depths, mut flips, mut nested) = ([none; DEPTH_BITS], openers | closers, none);
        for (bit, carry) in depths.iter_mut().zip(&mut self.depth) {
            if any::<S>(flips) || *carry == Carry::SET {
                *bit = carry.parity(simd, flips);
                flips &= *bit ^ openers;
                nested |= *bit;
            }
        }
        *faults |= flips;

        let (mut squares, mut in_array, mut above) = ((openers | closers) & !curly, none, !nested);
        let mut depth = 1;
        while depth < 1 << DEPTH_BITS && (any::<S>(squares) || self.arrays >> depth != 0) {
            let mut here = !none;
            for (place, &bit) in depths.iter().enumerate() {
                here &= bit ^ (depth >> place & 1_u64).wrapping_sub(1);
            }
            let brackets = openers & here | closers & above;
            let mut carry = if self.arrays >> depth & 1 == 1 { Carry::SET } else { Carry::CLEAR };
            let is_array = carry.parity(simd, brackets & squares);
            self.arrays = self.arrays & !(1 << depth) | u32::from(carry == Carry::SET) << depth;
            // A pair of brackets has two square ones, or none.
            *faults |= brackets & closers & is_array;
            in_array |= is_array & here;
            (squares, above, depth) = (squares & !brackets, here, depth + 1);
        }
        (!nested, in_array)
    }
}

#[derive(Default)]
struct Numbers {
    after_mark: Carry,
    in_fraction: Carry,
    after_leading_zero: Carry,
}

impl Numbers {
    /// Gives a byte of each scalar that may be sound, but not as a number without an exponent.
    #[inline(always)]
    fn check<S: Simd>(
        &mut self,
        simd: S,
        classes: &Classes<Bits<S>>,
        [scalars, starts]: [Bits<S>; 2],
        faults: &mut Bits<S>,
    ) -> Bits<S> {
        let (digits, minuses, dots) =
            (classes.digits & scalars, classes.minuses & scalars, classes.dots & scalars);
        let after_marks = self.after_mark.after(simd, minuses | dots);
        let but_fractions = self.in_fraction.add(simd, dots | digits, dots);
        // A digit follows each sign and dot. A dot neither begins a number nor follows a fraction.
        *faults |= after_marks & !digits | dots & (starts | but_fractions);
        let leading_zeros = classes.zeros & digits & but_fractions & (starts | after_marks);
        let others = scalars & !(digits | minuses | dots);
        others & !(others << 1)
            | minuses & !starts
            | self.after_leading_zero.after(simd, leading_zeros) & digits
    }
}
