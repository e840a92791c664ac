//! Expressions over a row, as a plan stores them. Their types have been checked, and every conversion is explicit.
//!
//! Each depends on its row alone, so a row that is retracted gives what it gave when it was added.

mod eval;
mod former;
mod hash;
mod nested;
mod numbers;
mod regexp;
mod text;

use serde::{Deserialize, Serialize};
use tagline_log::format::VariantSince;

pub(crate) use hash::Hash;
pub(crate) use nested::NestedFunction;
pub(crate) use numbers::{Arithmetic, DecimalSum, Math, Rounding};
pub(crate) use regexp::{Regexp, RegexpFunction};
pub(crate) use text::{Pattern, TextFunction};

use crate::value::time::Unit;
use crate::value::{NestedType, Type, Value};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Expr {
    Column(usize),
    Literal(Value),
    Call(Function, Vec<Expr>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Function {
    And,
    Or,
    /// Takes conditions and their results in turn, and last the result for when none holds.
    Case,
    Coalesce,
    /// Whether its first argument equals any other.
    In,
    IsNotDistinct,
    /// This and all that follow give null if any argument is null.
    Not,
    Compare(Comparison),
    Cast(Type, Type),
    TryCast(Type, Type),
    /// With the places by which a decimal result is shifted.
    Arithmetic(Arithmetic, i32),
    /// Rounds to a multiple of its second argument.
    Round(Rounding),
    Abs,
    Negate,
    Math(Math),
    Greatest,
    Least,
    Extract(Unit),
    /// With a pattern for `strftime`.
    FormatTime(String),
    Text(TextFunction),
    /// A function as the first version of plans computed it.
    #[serde(with = "VariantSince::<21>")]
    Former(Box<Function>),
    /// The timestamp that a text has, or else null.
    #[serde(with = "VariantSince::<21>")]
    ParseTime(()),
    /// The average of integers, from their sum as a decimal and their count.
    #[serde(with = "VariantSince::<21>")]
    WholeAverage(()),
    /// A function as the second version of plans computed it.
    #[serde(with = "VariantSince::<22>")]
    FormerIn21(Box<Function>),
    #[serde(with = "VariantSince::<22>")]
    DecimalSum(DecimalSum),
    /// Gives a decimal so many more places, to be compared with one that has them. If it then has too many digits, it
    /// is greater or less than any such decimal.
    #[serde(with = "VariantSince::<22>")]
    Align(u8),
    /// The timestamp that is so long after 1970, or null if there is none. With the places by which the number's digits
    /// are shifted to give milliseconds.
    #[serde(with = "VariantSince::<22>")]
    EpochTime(i32),
    #[serde(with = "VariantSince::<22>")]
    Regexp((RegexpFunction, Box<Regexp>)),
    #[serde(with = "VariantSince::<22>")]
    Hash(Hash),
    #[serde(with = "VariantSince::<22>")]
    ConvertZone(()),
    /// It decides for itself what a null gives.
    #[serde(with = "VariantSince::<22>")]
    Nested((NestedFunction, NestedType)),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Comparison {
    Equal,
    Unequal,
    Less,
    AtMost,
}

impl Function {
    pub fn of(self, args: impl Into<Vec<Expr>>) -> Expr {
        Expr::Call(self, args.into())
    }
}

impl Expr {
    pub const NULL: Self = Self::Literal(Value::Null);
    pub const TRUE: Self = Self::Literal(Value::Boolean(true));

    pub fn integer(value: i64) -> Self {
        Self::Literal(Value::Integer(value))
    }

    /// Adds so many places to a decimal, or rounds them off.
    pub fn shift(&mut self, places: i32) {
        if places != 0 {
            let factor = Self::Literal(Value::Decimal(10_i128.pow(places.max(0) as u32)));
            let multiply = Function::Arithmetic(Arithmetic::Multiply, places.min(0));
            *self = multiply.of([self.clone(), factor]);
        }
    }

    /// The columns that it reads.
    pub fn columns(&self) -> Vec<usize> {
        match self {
            Self::Column(at) => vec![*at],
            Self::Literal(_) => Vec::new(),
            Self::Call(_, args) => args.iter().flat_map(Self::columns).collect(),
        }
    }

    /// The same over a row that lacks its first so many columns.
    pub fn without_first(self, count: usize) -> Self {
        match self {
            Self::Column(at) => Self::Column(at - count),
            Self::Literal(_) => self,
            Self::Call(function, args) => {
                Self::Call(function, args.into_iter().map(|it| it.without_first(count)).collect())
            }
        }
    }

    /// Makes it the same over a row into which these columns have been inserted.
    pub fn skip_columns(&mut self, inserted: std::ops::Range<usize>) {
        match self {
            Self::Column(at) if *at >= inserted.start => *at += inserted.len(),
            Self::Call(_, args) => args.iter_mut().for_each(|it| it.skip_columns(inserted.clone())),
            _ => {}
        }
    }

    /// The conditions that must all hold for it to hold.
    pub fn conjuncts(self) -> Vec<Self> {
        match self {
            Self::Call(Function::And, args) => args.into_iter().flat_map(Self::conjuncts).collect(),
            other => vec![other],
        }
    }

    /// Whether it may reject a row for its values, and not only for their sizes. What is not known not to, may.
    pub fn may_fail(&self) -> bool {
        use Function::*;
        let Self::Call(function, args) = self else { return false };
        let is_total = match function {
            Case | Coalesce | TryCast(..) | Greatest | Least | ParseTime(()) => true,
            Text(_) | Regexp(_) | Hash(_) => true,
            Nested((function, _)) => *function != NestedFunction::Construct,
            other => other.is_logical(),
        };
        !is_total || args.iter().any(Self::may_fail)
    }

    pub fn terms(&self) -> usize {
        match self {
            Self::Call(_, args) => 1 + args.iter().map(Self::terms).sum::<usize>(),
            _ => 1,
        }
    }
}
