//! Queries: `WITH`, `UNION` and the clauses of a `SELECT`.

use sqlparser::ast::{
    self, Distinct, GroupByExpr, Query, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
    SetOperator, SetQuantifier, Spanned,
};
use sqlparser::tokenizer::Span;

use super::aggregate::Groups;
use super::expr::Binder;
use super::from::rename;
use super::over::OverCalls;
use super::rank::RowNumber;
use super::subquery::Membership;
use super::{Column, Relation, Tables, Typed};
use crate::error::{Result, refuse, refuse_any};
use crate::expr::Expr;
use crate::names::is_same_name;
use crate::plan::{Node, Operator};
use crate::value::Type;

/// A query may have so many operators, once its views are written out.
const MAX_OPERATORS: usize = 500;

/// One column of a result.
struct Item {
    name: String,
    value: Typed,
    span: Span,
}

impl Tables {
    pub fn query(&self, query: &Query) -> Result<Relation> {
        let (rows, order) = self.ordered(query)?;
        order.apply(rows, query)
    }

    /// The query with this `body`, and without its `ORDER BY` and `LIMIT`.
    pub(super) fn unordered(&self, query: &Query, body: &SetExpr) -> Result<Relation> {
        let Query {
            with,
            body: _,
            order_by: _,
            limit_clause: _,
            fetch: _,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        if for_clause.is_some()
            || settings.is_some()
            || format_clause.is_some()
            || locks.len() + pipe_operators.len() > 0
        {
            return refuse(query.span(), "the clause at the end of this query is not supported");
        }
        let Some(with) = with else { return self.set(body) };
        refuse_any(with.span(), &[("WITH RECURSIVE", with.recursive)])?;
        let mut tables = self.clone();
        for cte in &with.cte_tables {
            let mut relation = tables.query(&cte.query)?;
            rename(&mut relation.columns, "", Some(&cte.alias))?;
            tables.0.insert(cte.alias.name.value.to_lowercase(), (relation, None));
        }
        tables.set(body)
    }

    fn set(&self, body: &SetExpr) -> Result<Relation> {
        let relation = match body {
            SetExpr::Select(select) => self.select(select)?,
            SetExpr::Query(query) => self.query(query)?,
            SetExpr::SetOperation {
                left,
                op: SetOperator::Union,
                set_quantifier:
                    all @ (SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None),
                right,
            } => {
                let united = unite([self.set(left)?, self.set(right)?], right.span())?;
                if *all == SetQuantifier::All { united } else { distinct(united) }
            }
            _ => return refuse(body.span(), "a query is a SELECT, or a UNION of them"),
        };
        if relation.node.all().len() > MAX_OPERATORS {
            return refuse(
                body.span(),
                format!(
                    "a query may have at most {MAX_OPERATORS} operators, with those of its views"
                ),
            );
        }
        Ok(relation)
    }

    fn select(&self, select: &ast::Select) -> Result<Relation> {
        let span = select.select_token.0.span;
        let group_by = check_clauses(select, span)?;
        let mut source = self.source(&select.from, span)?;
        let (memberships, others) =
            select.selection.as_ref().map(Membership::split).unwrap_or_default();
        let mut columns = source.columns();
        let mut conditions = Vec::new();
        for condition in
            if memberships.is_empty() { Vec::from_iter(&select.selection) } else { others }
        {
            conditions.extend(Binder::new(&columns).condition(condition)?.conjuncts());
        }
        if !memberships.is_empty() {
            source = self.members(source, std::mem::take(&mut conditions), &memberships)?;
            columns = source.columns();
        }
        let mut binder = Binder::new(&columns);
        let keys = Vec::from_iter(binder.bind_all(group_by)?.into_iter().map(|it| it.expr));
        binder.aggregates = Some(Vec::new());
        binder.overs = Some(OverCalls::new(&select.named_window));
        let (mut items, row_number) = items(&select.projection, &mut binder)?;
        let overs = binder.overs.take().expect("it was given them");
        overs.check_names()?;
        let having =
            select.having.as_ref().map(|it| Ok((binder.condition(it)?, it.span()))).transpose()?;
        let aggregates = binder.aggregates.unwrap_or_default();

        let is_grouped = keys.len() + aggregates.len() > 0 || having.is_some();
        if let Some(span) = overs.span.filter(|_| is_grouped || row_number.is_some()) {
            return refuse(
                span,
                "OVER cannot stand beside GROUP BY or ROW_NUMBER; put one of them into a subquery",
            );
        }
        let (node, exprs) = if is_grouped {
            if let Some((at, _)) = row_number {
                return refuse(items[at].span, RowNumber::USAGE);
            }
            let groups = Groups::new(source, conditions, keys, aggregates)?;
            let exprs = items
                .iter()
                .map(|it| groups.rewrite(it.value.expr.clone(), it.span))
                .collect::<Result<_>>()?;
            let having =
                having.map(|(condition, span)| groups.rewrite(condition, span)).transpose()?;
            columns = groups.columns;
            (groups.node.filter(Vec::from_iter(having)), exprs)
        } else {
            let mut node = overs.plan(source.lower(conditions)?)?;
            if let Some((at, row_number)) = row_number {
                node = row_number.plan(node, &mut columns)?;
                items[at].value.expr = Expr::Column(node.width - 1);
            }
            (node, items.iter().map(|it| it.value.expr.clone()).collect())
        };
        let columns = items.iter().map(|it| Column::of(&it.name, &it.value, &columns)).collect();
        let relation = Relation { node: node.project(exprs), columns };
        Ok(if select.distinct == Some(Distinct::Distinct) { distinct(relation) } else { relation })
    }
}

/// Refuses the clauses that are not supported, and gives what `GROUP BY` lists.
fn check_clauses(select: &ast::Select, span: Span) -> Result<&[ast::Expr]> {
    // Every field is named, so that a clause which the parser learns is not passed over.
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        top_before_distinct: _,
        window_before_qualify: _,
        flavor: _,
        projection: _,
        from: _,
        selection: _,
        having: _,
        distinct,
        select_modifiers,
        top,
        exclude,
        into,
        lateral_views,
        prewhere,
        connect_by,
        group_by,
        cluster_by,
        distribute_by,
        sort_by,
        named_window: _,
        qualify,
        value_table_mode,
    } = select;
    refuse_any(
        span,
        &[
            ("DISTINCT ON", matches!(distinct, Some(Distinct::On(_)))),
            (
                "this modifier of SELECT",
                select_modifiers.is_some() || top.is_some() || value_table_mode.is_some(),
            ),
            ("EXCLUDE", exclude.is_some()),
            ("SELECT INTO", into.is_some()),
            ("LATERAL VIEW", !lateral_views.is_empty()),
            ("PREWHERE", prewhere.is_some()),
            (
                "CONNECT, CLUSTER, DISTRIBUTE or SORT BY",
                connect_by.len() + cluster_by.len() + distribute_by.len() + sort_by.len() > 0,
            ),
            ("QUALIFY", qualify.is_some()),
        ],
    )?;
    match group_by {
        GroupByExpr::Expressions(keys, modifiers)
            if modifiers.is_empty() && !keys.iter().any(|it| matches!(it, ast::Expr::Value(_))) =>
        {
            Ok(keys)
        }
        _ => refuse(
            group_by.span(),
            "GROUP BY takes columns or expressions, and not their positions",
        ),
    }
}

/// The columns of a result, and which of them is a row's number.
type Items<'a> = (Vec<Item>, Option<(usize, RowNumber<'a>)>);

fn items<'a>(projection: &'a [SelectItem], binder: &mut Binder<'_>) -> Result<Items<'a>> {
    let (mut items, mut row_number) = (Vec::new(), None);
    for item in projection {
        let span = item.span();
        let (expr, name) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
            SelectItem::UnnamedExpr(expr @ ast::Expr::Identifier(name)) => (expr, Some(name)),
            SelectItem::UnnamedExpr(expr @ ast::Expr::CompoundIdentifier(names)) => {
                (expr, names.last())
            }
            SelectItem::UnnamedExpr(expr @ ast::Expr::CompoundFieldAccess { access_chain, .. })
                if let Some(ast::AccessExpr::Dot(ast::Expr::Identifier(name))) =
                    access_chain.last() =>
            {
                (expr, Some(name))
            }
            SelectItem::UnnamedExpr(expr) => (expr, None),
            _ => {
                items.extend(star(item, binder.columns)?);
                continue;
            }
        };
        let value = match RowNumber::of(expr).filter(|_| row_number.is_none()) {
            Some(found) => {
                row_number = Some((items.len(), found));
                Typed::new(Expr::NULL, Type::BIGINT)
            }
            None => binder.bind(expr)?,
        };
        items.push(Item {
            name: name.map_or_else(|| format!("EXPR${}", items.len()), |it| it.value.clone()),
            value,
            span,
        });
    }
    Ok((items, row_number))
}

fn star(item: &SelectItem, columns: &[Column]) -> Result<Vec<Item>> {
    let span = item.span();
    let table = match item {
        SelectItem::Wildcard(options) if options.to_string().is_empty() => None,
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(name),
            options,
        ) if options.to_string().is_empty() && name.0.len() == 1 => name.0[0].as_ident(),
        _ => return refuse(span, "this is not supported; list the columns instead"),
    };
    let wanted = columns
        .iter()
        .enumerate()
        .filter(|(_, it)| table.is_none_or(|table| is_same_name(&it.table, &table.value)));
    let items = Vec::from_iter(wanted.map(|(at, it)| Item {
        name: it.name.clone(),
        value: it.at(at),
        span,
    }));
    if items.is_empty() { refuse(span, "FROM has no such table") } else { Ok(items) }
}

fn distinct(Relation { node, columns }: Relation) -> Relation {
    let columns = Vec::from_iter(columns.iter().map(|it| Column::new(&it.name, it.ty)));
    Relation {
        node: node.then(Operator::Aggregate(Vec::new()), columns.len(), columns.len()),
        columns,
    }
}

fn unite(sides: [Relation; 2], span: Span) -> Result<Relation> {
    let (width, other) = (sides[0].columns.len(), sides[1].columns.len());
    if width != other {
        return refuse(
            span,
            format!("this side of the UNION has {other} columns, and the first has {width}"),
        );
    }
    // A local time that is cast to an instant moves, and so is no longer its row's time.
    let is_instant = |it: &Column| matches!(it.ty, Type::Zoned(_));
    let united = |(one, other): (&Column, &Column)| match one.ty.common(other.ty) {
        Some(ty) => Ok(Column {
            time: one
                .time
                .filter(|_| one.time == other.time && is_instant(one) == is_instant(other)),
            is_arrival: one.is_arrival && other.is_arrival,
            ..Column::new(&one.name, ty)
        }),
        None => refuse(
            span,
            format!(
                "{} is {} here, and {} on the first side of the UNION",
                other.name, other.ty, one.ty
            ),
        ),
    };
    let columns =
        sides[0].columns.iter().zip(&sides[1].columns).map(united).collect::<Result<Vec<_>>>()?;
    let inputs = sides.map(|side| {
        side.node.project(
            (0..width).map(|at| side.columns[at].at(at).cast(columns[at].ty).expr).collect(),
        )
    });
    Ok(Relation {
        node: Node { operator: Operator::Union, inputs: inputs.into(), keys: 0, width },
        columns,
    })
}
