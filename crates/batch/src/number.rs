//! The whole number that a JSON number stands for, however it is spelt.
//!
//! It is worked out from the digits. A float would round `250000.00000000001` to a whole number, and
//! one of over 53 bits to another.

/// Why a number is not a `u64`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NotWhole {
    /// It is below zero.
    Negative,
    /// It has a fraction.
    Fractional,
    /// It takes over 64 bits.
    TooLarge,
}

/// The whole number that `text` stands for. It must be a JSON number, or only digits.
pub fn whole_number(text: &str) -> Result<u64, NotWhole> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = || integer.bytes().chain(fraction.bytes()).filter(u8::is_ascii_digit);
    let trailing_zeros = digits().rev().take_while(|&digit| digit == b'0').count();
    let significant = digits().count() - trailing_zeros;
    if significant == 0 {
        return Ok(0);
    } else if text.starts_with('-') {
        return Err(NotWhole::Negative);
    }
    let endless = if exponent.starts_with('-') { i64::MIN } else { i64::MAX };
    let shift = trailing_zeros as i64 - fraction.len() as i64;
    let zeros = exponent.parse().unwrap_or(endless).saturating_add(shift);
    let zeros = usize::try_from(zeros).map_err(|_| NotWhole::Fractional)?;
    let mut all = digits().take(significant).chain(std::iter::repeat_n(b'0', zeros));
    all.try_fold(0_u64, |number, digit| number.checked_mul(10)?.checked_add((digit - b'0').into()))
        .ok_or(NotWhole::TooLarge)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The digits times ten to the `power`, with the point at any place.
    fn spell(digits: &str, power: i64, rng: &mut SmallRng) -> String {
        let (integer, fraction) = digits.split_at(rng.random_range(0..=digits.len()));
        let exponent = power + fraction.len() as i64;
        let padding = "0".repeat(rng.random_range(1..30));
        match rng.random() {
            true => format!("{integer:0>1}.{fraction}{padding}e{exponent}"),
            false => format!("{integer:0>1}.{fraction}{padding}E{exponent:+03}"),
        }
    }

    #[test]
    fn every_spelling_is_read_exactly() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let number = (rng.random::<u64>() >> rng.random_range(0..64)).max(1);
            let text = spell(&number.to_string(), 0, &mut rng);
            assert_eq!(whole_number(&text), Ok(number), "{text}");
            assert_eq!(whole_number(&format!("-{text}")), Err(NotWhole::Negative));
            let nearly = spell(&format!("{number}{:030}", 1), -30, &mut rng);
            assert_eq!(whole_number(&nearly), Err(NotWhole::Fractional), "{nearly}");
            let power = rng.random_range(0..20);
            let scaled = spell(&number.to_string(), power, &mut rng);
            let expected = number.checked_mul(10_u64.pow(power as u32)).ok_or(NotWhole::TooLarge);
            assert_eq!(whole_number(&scaled), expected, "{scaled}");
        }
    }

    #[test]
    fn an_exponent_of_any_size_is_judged_at_once() {
        let endless = "9".repeat(40);
        assert_eq!(whole_number(&format!("1e{endless}")), Err(NotWhole::TooLarge));
        assert_eq!(whole_number(&format!("1e-{endless}")), Err(NotWhole::Fractional));
        assert_eq!(whole_number(&format!("-0.0e{endless}")), Ok(0));
        assert_eq!(whole_number("18446744073709551616"), Err(NotWhole::TooLarge));
    }
}
