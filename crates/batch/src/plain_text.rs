//! The text of the values that a schema encodes as bytes or as counts, whichever language the schema is in.

use std::fmt::Write;

use jiff::SignedDuration;
use jiff::civil::{DateTime, date};

/// Converting a decimal takes time by the square of its length.
const MAX_DECIMAL_BYTES: usize = 512;

/// The time that is this long after the start of 1970, if its year is from 1 to 9999.
pub fn after_1970(length: SignedDuration) -> Option<DateTime> {
    date(1970, 1, 1).at(0, 0, 0, 0).checked_add(length).ok().filter(|it| it.year() > 0)
}

/// A time of day, or an interval, which may be negative or over a day long.
pub fn hours_and_minutes(signed: SignedDuration) -> String {
    let (sign, length) = (if signed.is_negative() { "-" } else { "" }, signed.unsigned_abs());
    let (minutes, seconds) = (length.as_secs() / 60, length.as_secs() % 60);
    let fraction = format!(".{:09}", length.subsec_nanos());
    let fraction = fraction.trim_end_matches(['0', '.']);
    format!("{sign}{:02}:{:02}:{seconds:02}{fraction}", minutes / 60, minutes % 60)
}

/// `\x` and hexadecimal digits, as Postgres reads bytes.
pub fn hex(bytes: &[u8]) -> String {
    let mut text = String::from("\\x");
    bytes.iter().for_each(|byte| write!(text, "{byte:02x}").expect("a string takes it"));
    text
}

/// A JSON number. The bytes are the unscaled number, in two's complement and with the highest first.
/// There must be 1 to 512 of them.
pub fn decimal(unscaled: &[u8], scale: i16) -> Option<String> {
    let mut bytes = (unscaled.len() <= MAX_DECIMAL_BYTES).then(|| unscaled.to_vec())?;
    let is_negative = *bytes.first()? >= 0x80;
    if is_negative {
        let mut carry = true;
        bytes.iter_mut().rev().for_each(|it| (*it, carry) = (!*it).overflowing_add(carry.into()));
    }
    let (mut digits, point) = (Vec::new(), scale.clamp(0, 3 * MAX_DECIMAL_BYTES as i16));
    while digits.len() <= point as usize || bytes.iter().any(|&it| it != 0) {
        let digit = bytes.iter_mut().fold(0, |rest, byte| {
            let number = rest << 8 | u32::from(*byte);
            *byte = (number / 10) as u8;
            number % 10
        });
        digits.push(char::from_digit(digit, 10)?);
    }
    if point > 0 {
        digits.insert(point as usize, '.');
    }
    digits.extend(is_negative.then_some('-'));
    let number = String::from_iter(digits.iter().rev());
    let exponent = i32::from(point) - i32::from(scale);
    Some(if exponent == 0 { number } else { format!("{number}E{exponent}") })
}
