//! Decimals of up to 38 digits, as integers whose scale is known from their type. Halves round away from zero.

use ethnum::I256;

pub(crate) const MAX_PRECISION: u8 = 38;
static POWERS_OF_TEN: [i128; MAX_PRECISION as usize + 1] = {
    let (mut powers, mut at) = ([1; MAX_PRECISION as usize + 1], 1);
    while at < powers.len() {
        powers[at] = 10 * powers[at - 1];
        at += 1;
    }
    powers
};

/// `digits` times ten to the power of `places`, unless that overflows.
pub(crate) fn shift(digits: i128, places: i32) -> Option<i128> {
    let power = POWERS_OF_TEN.get(places.unsigned_abs() as usize).copied();
    match places {
        _ if places == 0 || digits == 0 => Some(digits),
        1.. => digits.checked_mul(power?),
        _ => power.map_or(Some(0), |power| divide(digits, power, 0)),
    }
}

/// The product without its last so many digits, unless that overflows.
pub(crate) fn multiply(left: i128, right: i128, dropped: u32) -> Option<i128> {
    round_quotient(I256::new(left) * right, wide_power(dropped))
}

/// The quotient with so many further `places`, unless that overflows.
pub(crate) fn divide(dividend: i128, divisor: i128, places: i32) -> Option<i128> {
    let shifted =
        |digits, places: i32| wide_power(places.max(0) as u32).checked_mul(I256::new(digits));
    round_quotient(shifted(dividend, places)?, shifted(divisor, -places)?)
}

/// What `operate` makes of two decimals at the greater of their `scales`, rounded to `scale`.
pub(crate) fn at_one_scale(
    operands: [i128; 2],
    scales: [u8; 2],
    scale: u8,
    operate: impl FnOnce(I256, I256) -> I256,
) -> Option<i128> {
    let greater = scales[0].max(scales[1]);
    let [left, right] = [0, 1].map(|at| wide_power((greater - scales[at]).into()) * operands[at]);
    round_quotient(operate(left, right), wide_power((greater - scale).into()))
}

/// Ten to a power of up to 76.
fn wide_power(exponent: u32) -> I256 {
    let half = exponent as usize / 2;
    I256::new(POWERS_OF_TEN[half]) * POWERS_OF_TEN[exponent as usize - half]
}

fn round_quotient(dividend: I256, divisor: I256) -> Option<i128> {
    let (quotient, rest) = dividend.checked_div_rem(divisor)?;
    let is_half_or_more = rest.abs() >= divisor.abs() - rest.abs();
    let away = i128::from(is_half_or_more) * dividend.signum128() * divisor.signum128();
    (quotient + away).try_into().ok()
}

pub(crate) fn fits(digits: i128, precision: u8) -> bool {
    digits.unsigned_abs() < POWERS_OF_TEN[usize::from(precision)].unsigned_abs()
}

/// The digits of a number such as `-1.5e3` at this scale, and whether they are exact.
pub(crate) fn parse(text: &str, scale: u8) -> Option<(i128, bool)> {
    let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let unsigned = number.strip_prefix(['-', '+']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let all = || whole.bytes().chain(fraction.bytes()).map(|it| it.wrapping_sub(b'0'));
    if all().next().is_none() || all().any(|digit| digit > 9) {
        return None;
    }
    let kept = whole.len() as i64 + i64::from(exponent.parse::<i16>().ok()?) + i64::from(scale);
    let add = |sum: i128, digit| sum.checked_mul(10)?.checked_add(i128::from(digit));
    let digits = all().take(kept.max(0) as usize).try_fold(0, add)?;
    let digits = shift(digits, (kept - all().count() as i64).max(0) as i32)?;
    let dropped = || all().skip(kept.max(0) as usize);
    let digits = digits.checked_add(i128::from(kept >= 0 && dropped().next() >= Some(5)))?;
    Some((if number.starts_with('-') { -digits } else { digits }, dropped().all(|it| it == 0)))
}

pub(crate) fn write(digits: i128, scale: u8, out: &mut String) {
    let (mut buffer, scale) = (itoa::Buffer::new(), usize::from(scale));
    let all = buffer.format(digits.unsigned_abs());
    let (whole, fraction) = all.split_at(all.len().saturating_sub(scale));
    out.extend((digits < 0).then_some('-'));
    out.push_str(if whole.is_empty() { "0" } else { whole });
    if scale > 0 {
        out.push('.');
        out.extend(std::iter::repeat_n('0', scale - fraction.len()));
        out.push_str(fraction);
    }
}

pub(crate) fn format(digits: i128, scale: u8) -> String {
    let mut text = String::new();
    write(digits, scale, &mut text);
    text
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn text_is_read_at_any_scale_as_shifting_would_round_it() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let digits = rng.random::<i128>() >> rng.random_range(2..127);
            let (from, to) = (rng.random_range(0..=38), rng.random_range(0..=38));
            let expected = shift(digits, i32::from(to) - i32::from(from));
            for text in [format(digits, from), format!("{digits}e-{from}")] {
                assert_eq!(parse(&text, to).map(|it| it.0), expected, "{text} at {to}");
                assert_eq!(parse(&text, from), Some((digits, true)));
            }
        }
        for text in ["", ".", "-", "1e", "1..2", "--1", "1,5", "0x10", "1e99999"] {
            assert_eq!(parse(text, 2), None, "{text}");
        }
    }

    #[test]
    fn a_product_is_what_multiplying_digit_by_digit_gives() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let [left, right] = [(); 2].map(|()| rng.random::<i128>() >> rng.random_range(1..127));
            let digits = |it: i128| it.unsigned_abs().to_string().into_bytes().into_iter().rev();
            let (mut sums, dropped) = ([0_u32; 80], rng.random_range(0..=70));
            for (at, one) in digits(left).enumerate() {
                for (sum, other) in sums[at..].iter_mut().zip(digits(right)) {
                    *sum += u32::from((one - b'0') * (other - b'0'));
                }
            }
            (1..sums.len()).for_each(|at| sums[at] += sums[at - 1] / 10);
            let text = String::from_iter(sums.iter().rev().map(|it| (it % 10).to_string()));
            let expected = parse(&format!("{text}e-{dropped}"), 0);
            let expected = expected.map(|it| it.0 * left.signum() * right.signum());
            assert_eq!(multiply(left, right, dropped), expected, "{left} {right} {dropped}");
        }
    }

    #[test]
    fn a_quotient_that_fits_is_found_although_the_shifted_dividend_does_not() {
        assert_eq!(
            divide(2 * 10_i128.pow(30), -3 * 10_i128.pow(28), 18),
            Some(-66_666_666_666_666_666_667)
        );
        assert_eq!(divide(5 * 10_i128.pow(37), 7 * 10_i128.pow(37), 6), Some(714_286));
        assert_eq!(divide(1, 0, 2), None);
    }
}
