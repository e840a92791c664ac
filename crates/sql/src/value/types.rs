//! The types of columns and expressions.

use std::fmt;

use serde::{Deserialize, Serialize};
use tagline_log::format::VariantSince;

use super::decimal::MAX_PRECISION;
use super::{NestedType, Zone};

/// A decimal that has too many digits keeps at least so many after its point.
const KEPT_SCALE: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Type {
    /// The type of the literal `NULL`, which fits any other.
    Null,
    Boolean,
    /// With its number of bits.
    Integer(u8),
    /// With its precision and scale.
    Decimal(u8, u8),
    Double,
    Text,
    Date,
    Timestamp,
    Interval,
    /// An instant, which is shown in this zone: `TIMESTAMP_LTZ` in a session that is not in UTC.
    #[serde(with = "VariantSince::<22>")]
    Zoned(Zone),
    #[serde(with = "VariantSince::<22>")]
    Nested(NestedType),
}

impl Type {
    pub const BIGINT: Self = Self::Integer(64);

    /// A decimal with so many digits before and after its point. If those are too many, some after it go.
    pub fn decimal(whole: u8, scale: u8) -> Self {
        let scale = scale.min(MAX_PRECISION.saturating_sub(whole).max(KEPT_SCALE));
        Self::Decimal((whole + scale).clamp(1, MAX_PRECISION), scale)
    }

    /// The digits before and after the point, if it is an exact number.
    pub fn digits(self) -> Option<(u8, u8)> {
        match self {
            Self::Integer(bits) => Some(((1_u64 << (bits - 1)).ilog10() as u8 + 1, 0)),
            Self::Decimal(precision, scale) => Some((precision - scale, scale)),
            _ => None,
        }
    }

    pub fn scale(self) -> u8 {
        if let Self::Decimal(_, scale) = self { scale } else { 0 }
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Integer(_) | Self::Decimal(..) | Self::Double)
    }

    pub fn is_instant(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::Zoned(_))
    }

    /// The type as which its values are written in records.
    pub fn in_utc(self) -> Self {
        if let Self::Zoned(_) = self { Self::Timestamp } else { self }
    }

    pub fn nested(self) -> Option<NestedType> {
        if let Self::Nested(it) = self { Some(it) } else { None }
    }

    /// Whether it, or any type within it, passes the test.
    pub fn has(self, test: fn(Self) -> bool) -> bool {
        test(self)
            || self.nested().is_some_and(|it| it.part_types().into_iter().any(|it| it.has(test)))
    }

    /// The type of a result that may be either. A wide decimal may lose places in it.
    pub fn common(self, other: Self) -> Option<Self> {
        Some(match (self, other) {
            _ if self == other => self,
            (Self::Null, it) | (it, Self::Null) => it,
            (Self::Integer(one), Self::Integer(other)) => Self::Integer(one.max(other)),
            (Self::Double, it) | (it, Self::Double) if it.is_number() => Self::Double,
            (zoned @ Self::Zoned(_), it) | (it, zoned @ Self::Zoned(_)) if it.is_instant() => zoned,
            (Self::Nested(one), Self::Nested(other)) => {
                let parts =
                    one.pair_with(&other)?.into_iter().map(|(one, other)| one.common(other));
                one.with_part_types(&parts.collect::<Option<Vec<_>>>()?).into()
            }
            _ if self.is_instant() && other.is_instant() => Self::Timestamp,
            _ => {
                let (one, other) = self.digits().zip(other.digits())?;
                let (whole, scale) = (one.0.max(other.0), one.1.max(other.1));
                Self::decimal(whole, scale)
            }
        })
    }

    /// Whether `CAST` converts it to `to`.
    pub fn can_cast_to(self, to: Self) -> bool {
        match (self, to) {
            (Self::Text, Self::Nested(_)) => false,
            (Self::Nested(from), Self::Nested(to)) => {
                from.pair_with(&to).is_some_and(|all| all.iter().all(|it| it.0.can_cast_to(it.1)))
            }
            (Self::Text, it) | (it, Self::Text) => it != Self::Interval,
            (Self::Boolean, Self::Integer(_)) | (Self::Integer(_), Self::Boolean) => true,
            _ => self.common(to).is_some(),
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Null => "NULL",
            Self::Boolean => "BOOLEAN",
            Self::Integer(8) => "TINYINT",
            Self::Integer(16) => "SMALLINT",
            Self::Integer(32) => "INT",
            Self::Integer(_) => "BIGINT",
            Self::Decimal(precision, scale) => return write!(f, "DECIMAL({precision}, {scale})"),
            Self::Double => "DOUBLE",
            Self::Text => "STRING",
            Self::Date => "DATE",
            Self::Timestamp => "TIMESTAMP(3)",
            Self::Interval => "INTERVAL",
            Self::Zoned(_) => "TIMESTAMP_LTZ(3)",
            Self::Nested(it) => return it.fmt(f),
        })
    }
}
