//! `UNNEST`, which repeats a row for each item of an array or each entry of a map.

use sqlparser::ast::{self, Spanned, TableFactor};

use super::expr::{Binder, Call};
use super::from::{Source, rename};
use super::{Column, Relation};
use crate::error::{Result, refuse};
use crate::plan::{Operator, Unnest};
use crate::value::{Nested, Type};

/// Whether a table in `FROM` is a call of `UNNEST`.
pub(super) fn is_unnest(factor: &TableFactor) -> bool {
    matches!(factor, TableFactor::Table { name, args: Some(_), .. } if name.to_string().eq_ignore_ascii_case("UNNEST"))
}

/// Joins `left` to such a call. An outer join keeps a row that has no item.
pub(super) fn join(
    left: Source,
    factor: &TableFactor,
    is_outer: bool,
    on: Option<&ast::Expr>,
) -> Result<Source> {
    let TableFactor::Table { name, alias, args: Some(args), with_ordinality, .. } = factor else {
        unreachable!("it is a call")
    };
    let (mut columns, span) = (left.columns(), name.span());
    let [whole] = Call::of(name, &args.args)?.args[..] else {
        return refuse(span, "UNNEST takes one array or map");
    };
    let whole = Binder::new(&columns).bind(whole)?;
    let Some(of) = whole.ty.nested().filter(|it| !matches!(**it, Nested::Row(_))) else {
        return refuse(span, format!("UNNEST takes an array or a map, and not {}", whole.ty));
    };
    let mut added = match *of {
        Nested::Map(key, value) => vec![Column::new("KEY", key), Column::new("VALUE", value)],
        Nested::Array(Type::Nested(item)) if let Nested::Row(fields) = &*item => {
            fields.iter().map(|(name, ty)| Column::new(name, *ty)).collect()
        }
        _ => {
            let name = alias.as_ref().map_or("EXPR$0", |it| &it.name.value);
            vec![Column::new(name, of.part_types()[0])]
        }
    };
    added.extend(with_ordinality.then(|| Column::new("ORDINALITY", Type::Integer(32))));
    rename(&mut added, "", alias.as_ref())?;
    columns.extend(added);
    let on = on.map(|it| Binder::new(&columns).condition(it)).transpose()?;
    let on = Vec::from_iter(on.filter(|it| *it != crate::expr::Expr::TRUE));
    if is_outer && !on.is_empty() {
        return refuse(span, "LEFT JOIN UNNEST takes only ON TRUE");
    }
    let unnest = Unnest { of, is_outer, has_numbers: *with_ordinality };
    let rows = left.lower(Vec::new())?.append([whole.expr]);
    let node = rows.then(Operator::Unnest(unnest), 1, columns.len()).filter(on);
    Ok(Source::Rows(Relation { node, columns }))
}
