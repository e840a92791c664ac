//! Converting values between types, and from and to text.

use std::borrow::Cow;

use super::time::{self, DAY_MS};
use super::zone::Repeated;
use super::{Double, Fault, Type, Value, decimal};

/// An error quotes at most so many characters of a value.
const QUOTED_CHARS: usize = 60;

/// `CAST`. As in Flink, it reads more texts than a field may have, and writes a double as Java does.
pub(crate) fn cast(value: &Value, from: Type, to: Type) -> Result<Value, Fault> {
    match (value, to) {
        (Value::Text(text), _) if let Type::Nested(from) = from => match to {
            Type::Nested(to) => from.cast(text, &to),
            _ => from.show(text).map(Value::text),
        },
        (Value::Text(text), Type::Zoned(_)) if !time::has_offset(text) => {
            convert(&cast(value, from, Type::Timestamp)?, Type::Timestamp, to)
        }
        (Value::Text(text), Type::Boolean) => match &*text.trim_ascii().to_ascii_lowercase() {
            "t" | "y" | "yes" | "1" => Ok(Value::Boolean(true)),
            "f" | "n" | "no" | "0" => Ok(Value::Boolean(false)),
            _ => parse(text, to),
        },
        (Value::Text(text), Type::Integer(_)) => parse(text, to).or_else(|fault| {
            let text = text.trim_ascii();
            let whole = text.trim_end_matches(|it: char| it.is_ascii_digit());
            let has_fraction = whole.ends_with('.') && whole != text;
            parse(&format!("{whole}0"), to).ok().filter(|_| has_fraction).ok_or(fault)
        }),
        (Value::Text(text), Type::Date | Type::Timestamp) => {
            match time::parse_loosely(text.trim_ascii()) {
                Some(ms) => convert(&Value::Integer(ms), Type::Timestamp, to),
                None => parse(text, to),
            }
        }
        (&Value::Double(Double(value)), Type::Text)
            if value != 0.0 && !(1e-3..1e7).contains(&value.abs()) =>
        {
            let text = format!("{value:E}");
            Ok(Value::text(if text.contains('.') { text } else { text.replace('E', ".0E") }))
        }
        _ => convert(value, from, to),
    }
}

/// Converts a value, if [`Type::can_cast_to`] allows that.
pub(crate) fn convert(value: &Value, from: Type, to: Type) -> Result<Value, Fault> {
    let converted = match (value, to) {
        (Value::Null, _) => Some(Value::Null),
        (Value::Text(text), _) => return parse(text, to),
        (_, Type::Text) => Some(Value::text(format(value, from)?)),
        (&Value::Integer(ms), Type::Date | Type::Timestamp) if let Type::Zoned(zone) = from => {
            return convert(&Value::Integer(zone.local_time(ms)), Type::Timestamp, to);
        }
        (&Value::Integer(ms), Type::Zoned(zone)) if from != to => {
            Some(Value::Integer(zone.instant(ms, Repeated::Earlier)))
        }
        (&Value::Boolean(value), Type::Integer(_)) => Some(Value::Integer(value.into())),
        (&Value::Integer(value), Type::Boolean) => Some(Value::Boolean(value != 0)),
        (&Value::Integer(ms), Type::Date) => {
            ms.checked_sub(ms.rem_euclid(DAY_MS)).map(Value::Integer)
        }
        (&Value::Integer(value), Type::Double) => return Value::double(value as f64),
        (&Value::Integer(value), Type::Integer(_) | Type::Decimal(..)) => {
            exact(value.into(), 0, to)
        }
        (Value::Decimal(_), Type::Double) | (Value::Double(_), Type::Decimal(..)) => {
            return parse(&format(value, from)?, to);
        }
        (&Value::Decimal(digits), _) => exact(digits, from.scale(), to),
        (&Value::Double(Double(value)), Type::Integer(_)) => exact(value as i128, 0, to),
        _ => Some(value.clone()),
    };
    converted
        .ok_or_else(|| format!("{} does not fit {to}", format(value, from).unwrap_or_default()))
}

/// An integer drops the fraction, and a decimal rounds it.
fn exact(digits: i128, scale: u8, to: Type) -> Option<Value> {
    match to {
        Type::Decimal(precision, to) => decimal::shift(digits, i32::from(to) - i32::from(scale))
            .filter(|&it| decimal::fits(it, precision))
            .map(Value::Decimal),
        Type::Integer(bits) => {
            let whole = if scale == 0 { digits } else { digits / 10_i128.pow(scale.into()) };
            matches!(whole >> (bits - 1), 0 | -1).then_some(Value::Integer(whole as i64))
        }
        _ => None,
    }
}

pub(crate) fn parse(text: &str, to: Type) -> Result<Value, Fault> {
    let trimmed = text.trim_ascii();
    let value = match to {
        Type::Text => Some(Value::text(text)),
        Type::Boolean => trimmed.to_ascii_lowercase().parse().ok().map(Value::Boolean),
        Type::Integer(_) => (trimmed.parse::<i64>().ok().map(i128::from))
            .or_else(|| Some(decimal::parse(trimmed, 0).filter(|&(_, is_exact)| is_exact)?.0))
            .and_then(|whole| exact(whole, 0, to)),
        Type::Decimal(_, scale) => {
            decimal::parse(trimmed, scale).and_then(|it| exact(it.0, scale, to))
        }
        Type::Double => trimmed.parse().ok().and_then(|it| Value::double(it).ok()),
        Type::Date => time::parse(trimmed).map(|ms| Value::Integer(ms - ms.rem_euclid(DAY_MS))),
        Type::Timestamp | Type::Zoned(_) => time::parse(trimmed).map(Value::Integer),
        Type::Nested(nested) => return nested.read(text),
        Type::Null | Type::Interval => None,
    };
    value.ok_or_else(|| format!("'{text:.QUOTED_CHARS$}' is not a value of {to}"))
}

pub(crate) fn format(value: &Value, of: Type) -> Result<Cow<'_, str>, Fault> {
    Ok(Cow::Owned(match (value, of) {
        (Value::Null, _) => return Ok("NULL".into()),
        (Value::Boolean(value), _) => return Ok(if *value { "TRUE" } else { "FALSE" }.into()),
        (Value::Text(text), Type::Nested(nested)) => nested.show(text)?,
        (Value::Text(text), _) => return Ok(text.as_str().into()),
        (&Value::Integer(ms), Type::Zoned(zone)) => {
            format(&Value::Integer(zone.local_time(ms)), Type::Timestamp)?.into_owned()
        }
        (&Value::Integer(ms), Type::Date) => time::civil(ms)?.date().to_string(),
        (&Value::Integer(ms), Type::Timestamp) => {
            let mut text = String::new();
            time::write(ms, &mut text).map(|()| text)?
        }
        (Value::Integer(value), _) => value.to_string(),
        (&Value::Decimal(digits), _) => decimal::format(digits, of.scale()),
        (Value::Double(Double(value)), _) => format!("{value:?}"),
    }))
}
