//! Constants, and the names of types.

use sqlparser::ast::{self, ArrayElemTypeDef, DataType, Spanned};
use sqlparser::tokenizer::Span;

use super::zone::instant_type;
use super::{Typed, nested};
use crate::error::{Result, SqlError, refuse};
use crate::expr::Expr;
use crate::value::decimal::{self, MAX_PRECISION};
use crate::value::time::Unit;
use crate::value::{Nested, Type, Value, cast};

pub(super) fn data_type(ty: &DataType, span: Span) -> Result<Type> {
    let nested = match ty {
        DataType::Array(ArrayElemTypeDef::AngleBracket(item)) => {
            Nested::Array(data_type(item, span)?)
        }
        DataType::Map(key, value, _) => Nested::Map(data_type(key, span)?, data_type(value, span)?),
        DataType::Struct(fields, _) => {
            let name =
                |it: &ast::StructField| it.field_name.clone().map_or(String::new(), |it| it.value);
            let fields = fields.iter().map(|it| Ok((name(it), data_type(&it.field_type, span)?)));
            Nested::Row(fields.collect::<Result<_>>()?)
        }
        _ => return scalar_type(ty, span),
    };
    nested::checked(nested).map(Type::Nested).map_err(|why| SqlError::new(span, why))
}

fn scalar_type(ty: &DataType, span: Span) -> Result<Type> {
    let text = ty.to_string().to_ascii_uppercase();
    let (name, sizes) =
        text.strip_suffix(')').and_then(|it| it.split_once('(')).unwrap_or((&text, ""));
    let sizes =
        Vec::from_iter(sizes.split_terminator(',').map(|it| it.trim().parse().unwrap_or(u8::MAX)));
    Ok(match (name, &sizes[..]) {
        ("BOOLEAN", []) => Type::Boolean,
        ("TINYINT", []) => Type::Integer(8),
        ("SMALLINT", []) => Type::Integer(16),
        ("INT" | "INTEGER", []) => Type::Integer(32),
        ("BIGINT", []) => Type::BIGINT,
        ("DECIMAL" | "DEC" | "NUMERIC", _) => {
            match (*sizes.first().unwrap_or(&10), *sizes.get(1).unwrap_or(&0)) {
                (precision @ 1..=MAX_PRECISION, scale) if scale <= precision => {
                    Type::Decimal(precision, scale)
                }
                _ => {
                    return refuse(
                        span,
                        format!(
                            "a DECIMAL has 1 to {MAX_PRECISION} digits, and no more than those after its point"
                        ),
                    );
                }
            }
        }
        ("DOUBLE" | "DOUBLE PRECISION" | "FLOAT", []) => Type::Double,
        ("STRING" | "VARCHAR" | "TEXT", _) => Type::Text,
        ("DATE", []) => Type::Date,
        ("TIMESTAMP", [] | [3]) => Type::Timestamp,
        ("TIMESTAMP_LTZ", [] | [3]) => instant_type(),
        _ => {
            return refuse(
                span,
                format!(
                    "the type {ty} is not supported; there are BOOLEAN, TINYINT, SMALLINT, INT, BIGINT, DECIMAL, DOUBLE, \
                 STRING, DATE, TIMESTAMP(3), TIMESTAMP_LTZ(3), ROW, ARRAY and MAP"
                ),
            );
        }
    })
}

pub(super) fn typed_text(text: &str, ty: Type, span: Span) -> Result<Typed> {
    let value = match ty {
        Type::Zoned(_) => cast::cast(&Value::text(text), Type::Text, ty),
        _ => cast::parse(text, ty),
    };
    let value = value.map_err(|fault| SqlError::new(span, fault))?;
    Ok(Typed::new(Expr::Literal(value), ty))
}

pub(super) fn value(literal: &ast::ValueWithSpan) -> Result<Typed> {
    match &literal.value {
        ast::Value::Null => Ok(Typed::new(Expr::NULL, Type::Null)),
        ast::Value::Boolean(value) => {
            Ok(Typed::new(Expr::Literal(Value::Boolean(*value)), Type::Boolean))
        }
        ast::Value::SingleQuotedString(text) => typed_text(text, Type::Text, literal.span),
        ast::Value::Number(text, false) => {
            let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
            let digits = whole.trim_start_matches('0').len() + fraction.len();
            let ty = match text.parse::<i64>() {
                Ok(number) => Type::Integer(if i32::try_from(number).is_ok() { 32 } else { 64 }),
                Err(_) if text.contains(['e', 'E']) => Type::Double,
                Err(_) if digits <= MAX_PRECISION.into() => {
                    // As in Flink, there is room for a digit before the point.
                    let least = fraction.len() + 1;
                    let precision = (digits.max(least) as u8).min(MAX_PRECISION);
                    Type::Decimal(precision, fraction.len() as u8)
                }
                Err(_) => {
                    return refuse(
                        literal.span,
                        format!("a number has at most {MAX_PRECISION} digits"),
                    );
                }
            };
            typed_text(text, ty, literal.span)
        }
        _ => refuse(
            literal.span,
            "this kind of constant is not supported; text goes in single quotes",
        ),
    }
}

pub(super) fn interval(interval: &ast::Interval) -> Result<Typed> {
    let ms = || {
        let unit = interval.leading_field.as_ref().filter(|_| interval.last_field.is_none())?;
        let ast::Expr::Value(count) = &*interval.value else { return None };
        let (thousandths, is_exact) = decimal::parse(count.to_string().trim_matches('\''), 3)?;
        let ms = thousandths
            .checked_mul((Unit::named(&unit.to_string())?.length_ms()? / 1000).into())?;
        i64::try_from(ms).ok().filter(|ms| is_exact && ms.unsigned_abs() < 1 << 48)
    };
    match ms() {
        Some(ms) => Ok(Typed::new(Expr::integer(ms), Type::Interval)),
        None => refuse(
            interval.value.span(),
            "an interval is written like INTERVAL '1.5' SECOND, or with MINUTE, HOUR or DAY",
        ),
    }
}
