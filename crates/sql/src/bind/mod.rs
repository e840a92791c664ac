//! Makes a plan of a query: resolves its names, checks its types, and chooses its operators.
//!
//! The same query always gives the same plan. Whatever is not understood is refused.

mod aggregate;
mod expr;
mod from;
mod from_schema;
mod functions;
mod join;
mod literal;
mod lookup;
mod nested;
mod operators;
mod order;
mod over;
mod rank;
mod select;
mod startup;
mod subquery;
mod table;
mod unnest;
mod zone;

use std::collections::BTreeMap;

use sqlparser::ast::Ident;

pub(crate) use from_schema::StreamSchema;
pub(crate) use order::Order;
pub(crate) use rank::check_limits;
pub use startup::Startup;
pub(crate) use table::{fit, stream_of, table};
pub(crate) use zone::set_zone;

use crate::error::{Result, refuse};
use crate::expr::{Arithmetic, Expr, Function};
use crate::names::is_same_name;
use crate::plan::{Node, Table};
use crate::value::{Type, Value};

/// An expression and its type.
#[derive(Clone, Debug)]
pub(crate) struct Typed {
    pub expr: Expr,
    pub ty: Type,
}

impl Typed {
    fn new(expr: Expr, ty: Type) -> Self {
        Self { expr, ty }
    }

    /// A call, which is made now if its arguments are constants.
    fn call(function: Function, args: impl Into<Vec<Expr>>, ty: Type) -> Self {
        let args = args.into();
        let is_constant = args.iter().all(|it| matches!(it, Expr::Literal(_)));
        let call = function.of(args);
        let value = is_constant.then(|| call.eval(&[]).ok().map(|it| it.into_owned())).flatten();
        Self::new(value.map_or(call, Expr::Literal), ty)
    }

    /// An exact number as a decimal with its own digits.
    fn into_decimal(self) -> Self {
        let (whole, scale) = self.ty.digits().expect("it is exact");
        self.cast(Type::decimal(whole, scale))
    }

    fn cast(self, to: Type) -> Self {
        let is_same = match (self.ty, to) {
            (Type::Integer(from), Type::Integer(to)) => from <= to,
            (Type::Decimal(from, scale), Type::Decimal(precision, _)) => {
                from <= precision && scale == to.scale()
            }
            (Type::Null, _) | (Type::Date, Type::Timestamp) => true,
            _ => self.ty == to,
        };
        if is_same {
            Self { ty: to, ..self }
        } else {
            Self::call(Function::Cast(self.ty, to), [self.expr], to)
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Column {
    pub table: String,
    pub name: String,
    pub ty: Type,
    /// The least and the most by which its value is after the time that the engine has for the row.
    time: Option<(i64, i64)>,
    /// Whether it is `PROCTIME()`, by which rows are in the order of their arrival.
    is_arrival: bool,
}

impl Column {
    fn new(name: &str, ty: Type) -> Self {
        Self { table: String::new(), name: name.into(), ty, time: None, is_arrival: false }
    }

    /// The column that an expression over the `input` makes.
    fn of(name: &str, typed: &Typed, input: &[Self]) -> Self {
        let time = time_of(&typed.expr, input).map(|(_, least, most)| (least, most));
        let is_arrival =
            matches!(typed.expr, Expr::Column(at) if input.get(at).is_some_and(|it| it.is_arrival));
        Self { time, is_arrival, ..Self::new(name, typed.ty) }
    }

    fn at(&self, index: usize) -> Typed {
        Typed::new(Expr::Column(index), self.ty)
    }
}

/// The column that an expression follows, and the least and the most by which its value is after its row's time.
fn time_of(expr: &Expr, columns: &[Column]) -> Option<(usize, i64, i64)> {
    match expr {
        &Expr::Column(at) => columns.get(at)?.time.map(|(least, most)| (at, least, most)),
        Expr::Call(
            Function::Arithmetic(operator @ (Arithmetic::Add | Arithmetic::Subtract), _),
            args,
        ) => {
            let ((at, least, most), &Expr::Literal(Value::Integer(ms))) =
                (time_of(&args[0], columns)?, &args[1])
            else {
                return None;
            };
            let ms = if *operator == Arithmetic::Add { ms } else { ms.checked_neg()? };
            Some((at, least.checked_add(ms)?, most.checked_add(ms)?))
        }
        _ => None,
    }
}

/// The column that a name means. Its case matters only if several columns differ in nothing else.
fn resolve(columns: &[Column], table: Option<&Ident>, name: &Ident) -> Result<usize> {
    let is_in_table = |it: &Column| table.is_none_or(|table| is_same_name(&it.table, &table.value));
    let mut found =
        Vec::from_iter((0..columns.len()).filter(|&at| {
            is_in_table(&columns[at]) && is_same_name(&columns[at].name, &name.value)
        }));
    if found.iter().any(|&at| columns[at].name == name.value) {
        found.retain(|&at| columns[at].name == name.value);
    }
    let known =
        Vec::from_iter(columns.iter().filter(|it| is_in_table(it)).map(|it| it.name.as_str()))
            .join(", ");
    match (&found[..], table) {
        (&[at], _) => Ok(at),
        ([], Some(table)) if known.is_empty() => {
            refuse(table.span, format!("FROM has no table {table}"))
        }
        ([], _) if name.quote_style == Some('"') => {
            refuse(name.span, format!("there is no column {name}; text goes in single quotes"))
        }
        ([], _) => {
            refuse(name.span, format!("there is no column {name}; the columns are: {known}"))
        }
        _ => refuse(
            name.span,
            format!(
                "several columns are named {name}; put its table's name before it, or give it another with AS"
            ),
        ),
    }
}

/// Rows with named columns.
#[derive(Clone, Debug)]
pub(crate) struct Relation {
    pub node: Node,
    pub columns: Vec<Column>,
}

/// The tables and views of a session, by their names in lower case. Only a table can be written.
#[derive(Clone, Default)]
pub(crate) struct Tables(pub BTreeMap<String, (Relation, Option<Table>)>);

impl Tables {
    pub fn get(&self, name: &Ident) -> Result<&(Relation, Option<Table>)> {
        match self.0.get(&name.value.to_lowercase()) {
            Some(found) => Ok(found),
            None => refuse(
                name.span,
                format!(
                    "there is no table {name}; describe its stream with CREATE TABLE first, in the same session"
                ),
            ),
        }
    }
}
