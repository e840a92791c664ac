//! `FROM`: tables, subqueries, window functions and joins.

use sqlparser::ast::{
    self, JoinConstraint, JoinOperator, Spanned, TableAlias, TableFactor, TableWithJoins,
};
use sqlparser::tokenizer::Span;

use super::expr::{Binder, Call};
use super::join::Joined;
use super::lookup::LookupJoin;
use super::{Column, Relation, Tables, Typed, rank, time_of};
use crate::error::{Result, refuse, refuse_any};
use crate::expr::Expr;
use crate::plan::{Node, Operator, Windows};
use crate::value::{Type, Value};

/// A row may be in so many hopping windows.
const MAX_OVERLAP: i64 = 100_000;
const SESSION_USAGE: &str = "SESSION must be aggregated at once: GROUP BY window_start, window_end and just the \
                             columns of its PARTITION BY. To filter its rows, give it a view";

/// What a `SELECT` reads. Its operators are chosen only once the other clauses are known.
pub(super) enum Source {
    Rows(Relation),
    Windows(Windowed),
    Join(Box<Joined>),
    Lookup(Box<LookupJoin>),
}

pub(super) struct Windowed {
    pub input: Relation,
    pub windows: Windows,
    partition: Vec<Expr>,
    columns: Vec<Column>,
    span: Span,
}

impl Windowed {
    pub fn check_sessions(&self, keys: &[Expr], conditions: &[Expr]) -> Result<()> {
        let are_same = keys.iter().all(|it| self.partition.contains(it))
            && self.partition.iter().all(|it| keys.contains(it));
        if are_same && conditions.is_empty() { Ok(()) } else { refuse(self.span, SESSION_USAGE) }
    }
}

/// The columns that a row gets from its window.
pub(super) fn window_columns(size_ms: i64) -> [Column; 3] {
    [("window_start", 1 - size_ms), ("window_end", 1), ("window_time", 0)].map(|(name, least)| {
        Column { time: Some((least, least + size_ms - 1)), ..Column::new(name, Type::Timestamp) }
    })
}

impl Source {
    pub fn columns(&self) -> Vec<Column> {
        match self {
            Self::Rows(relation) => relation.columns.clone(),
            Self::Windows(windowed) => windowed.columns.clone(),
            Self::Lookup(join) => join.columns(),
            Self::Join(join) => {
                let both = join.sides.iter().flat_map(Self::columns);
                both.map(|it| Column { time: None, is_arrival: false, ..it }).collect()
            }
        }
    }

    /// Its rows that meet the conditions.
    pub fn lower(self, conditions: Vec<Expr>) -> Result<Node> {
        match self {
            Self::Rows(relation) => Ok(rank::filter(relation.node, conditions)),
            Self::Join(join) => join.lower(conditions),
            Self::Lookup(join) => join.lower(conditions),
            Self::Windows(Windowed {
                input,
                windows: Windows::Fixed { size_ms, slide_ms },
                columns,
                ..
            }) => Ok(input
                .node
                .then(Operator::AssignWindows { size_ms, slide_ms }, 0, columns.len())
                .filter(conditions)),
            Self::Windows(sessions) => refuse(sessions.span, SESSION_USAGE),
        }
    }
}

impl Tables {
    pub(super) fn source(&self, from: &[TableWithJoins], span: Span) -> Result<Source> {
        let Some((first, rest)) = from.split_first() else {
            return refuse(span, "a SELECT needs FROM and a table");
        };
        rest.iter().try_fold(self.joined(first)?, |left, right| {
            let (sides, span) = ([left, self.joined(right)?], right.span());
            Ok(Source::Join(Box::new(Joined { sides, is_outer: [false; 2], on: Vec::new(), span })))
        })
    }

    fn joined(&self, tables: &TableWithJoins) -> Result<Source> {
        if let TableFactor::Table { version: Some(_), name, .. } = &tables.relation {
            return refuse(name.span(), "FOR SYSTEM_TIME AS OF is for the table that follows JOIN");
        }
        tables.joins.iter().try_fold(self.factor(&tables.relation)?, |left, join| {
            let (sides, span) = ([left, self.factor(&join.relation)?], join.relation.span());
            let (is_outer, constraint) = match &join.join_operator {
                JoinOperator::Join(it) | JoinOperator::Inner(it) | JoinOperator::CrossJoin(it) => {
                    ([false, false], it)
                }
                JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => ([true, false], it),
                JoinOperator::Right(it) | JoinOperator::RightOuter(it) => ([false, true], it),
                JoinOperator::FullOuter(it) => ([true, true], it),
                _ => return refuse(span, "a join is INNER, LEFT, RIGHT or FULL"),
            };
            let columns = Vec::from_iter(sides.iter().flat_map(Source::columns));
            let on = match constraint {
                JoinConstraint::On(condition) => {
                    Binder::new(&columns).condition(condition)?.conjuncts()
                }
                JoinConstraint::None => Vec::new(),
                _ => return refuse(span, "write this join's condition with ON"),
            };
            if let TableFactor::Table { version: Some(version), .. } = &join.relation {
                let join = LookupJoin::new(sides, version, is_outer, on, span)?;
                return Ok(Source::Lookup(Box::new(join)));
            }
            Ok(Source::Join(Box::new(Joined { sides, is_outer, on, span })))
        })
    }

    fn factor(&self, factor: &TableFactor) -> Result<Source> {
        match factor {
            TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version: _,
                with_ordinality: false,
                partitions,
                json_path: None,
                sample: None,
                index_directives,
                inheritance: None,
            } => {
                refuse_any(
                    name.span(),
                    &[(
                        "a hint",
                        with_hints.len() + partitions.len() + index_directives.len() > 0
                            || args.as_ref().is_some_and(|it| it.settings.is_some()),
                    )],
                )?;
                match (args, &name.0[..]) {
                    (Some(args), _) => {
                        self.windowed(Call::of(name, &args.args)?, alias.as_ref(), name.span())
                    }
                    (None, [ast::ObjectNamePart::Identifier(name)]) => {
                        let mut relation = self.get(name)?.0.clone();
                        rename(&mut relation.columns, &name.value, alias.as_ref())
                            .map(|()| Source::Rows(relation))
                    }
                    _ => refuse(
                        name.span(),
                        "a table's name has one part; put a name with dots between backticks",
                    ),
                }
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                let mut relation = self.query(subquery)?;
                rename(&mut relation.columns, "", alias.as_ref()).map(|()| Source::Rows(relation))
            }
            TableFactor::TableFunction { expr: ast::Expr::Function(call), alias }
                if call.over.is_none() && call.filter.is_none() =>
            {
                self.windowed(Call::new(call)?, alias.as_ref(), call.name.span())
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                self.joined(table_with_joins)
            }
            _ => refuse(
                factor.span(),
                "FROM takes tables, views, subqueries, TUMBLE, HOP and SESSION",
            ),
        }
    }

    fn windowed(&self, call: Call<'_>, alias: Option<&TableAlias>, span: Span) -> Result<Source> {
        let usage = "write TUMBLE(TABLE name, DESCRIPTOR(time), size), HOP(TABLE name, DESCRIPTOR(time), slide, size) \
                     or SESSION(TABLE name PARTITION BY key, DESCRIPTOR(time), gap)";
        let [
            ast::Expr::Prefixed { prefix: name, value },
            ast::Expr::Function(descriptor @ ast::Function { filter: None, over: None, .. }),
            lengths @ ..,
        ] = &call.args[..]
        else {
            return refuse(span, usage);
        };
        let descriptor = Call::new(descriptor)?;
        refuse_any(
            span,
            &[("DISTINCT in a window function", call.is_distinct || descriptor.is_distinct)],
        )?;
        let (ast::Expr::Tuple(partition), "DESCRIPTOR", &[time]) =
            (&**value, descriptor.name.as_str(), &descriptor.args[..])
        else {
            return refuse(span, usage);
        };
        let input = self.get(name)?.0.clone();
        let mut binder = Binder::new(&input.columns);
        if !matches!(time_of(&binder.bind(time)?.expr, &input.columns), Some((_, 0, 0)))
            || input.node.is_updating()
        {
            return refuse(
                time.span(),
                format!(
                    "{time} is not the time of these rows. That is a table's WATERMARK column, its PROCTIME() if it has no \
                 watermark, or the window_time of an aggregate. A join without AS OF, or a result that changes, has none"
                ),
            );
        }
        let length_ms = |length: &&ast::Expr| match Binder::new(&[]).bind(length)? {
            Typed {
                expr: Expr::Literal(Value::Integer(ms @ 1..0x1_0000_0000_0000)),
                ty: Type::Interval,
                ..
            } => Ok(ms),
            _ => refuse(
                length.span(),
                "this must be a positive interval, such as INTERVAL '10' SECOND",
            ),
        };
        let windows = match (
            call.name.as_str(),
            &lengths.iter().map(length_ms).collect::<Result<Vec<_>>>()?[..],
            partition.len(),
        ) {
            ("TUMBLE", &[size_ms], 0) => Windows::Fixed { size_ms, slide_ms: size_ms },
            ("HOP", &[slide_ms, size_ms], 0) if size_ms / slide_ms <= MAX_OVERLAP => {
                Windows::Fixed { size_ms, slide_ms }
            }
            ("HOP", [_, _], 0) => {
                return refuse(span, format!("a row may be in at most {MAX_OVERLAP} windows"));
            }
            ("SESSION", &[gap_ms], _) => Windows::Sessions { gap_ms },
            _ => return refuse(span, usage),
        };
        let partition = binder.bind_all(partition)?.into_iter().map(|it| it.expr).collect();
        let (Windows::Fixed { size_ms, .. } | Windows::Sessions { gap_ms: size_ms }) = windows;
        let mut columns = [&input.columns[..], &window_columns(size_ms)].concat();
        rename(&mut columns, &name.value, alias)?;
        Ok(Source::Windows(Windowed { input, windows, partition, columns, span }))
    }
}

/// Puts columns in the table that the alias names, or else in `table`.
pub(super) fn rename(
    columns: &mut [Column],
    table: &str,
    alias: Option<&TableAlias>,
) -> Result<()> {
    columns.iter_mut().for_each(|it| it.table = alias.map_or(table, |it| &it.name.value).into());
    let Some(alias) = alias.filter(|it| !it.columns.is_empty()) else { return Ok(()) };
    if alias.columns.len() != columns.len() {
        return refuse(alias.name.span, format!("this needs {} names of columns", columns.len()));
    }
    columns
        .iter_mut()
        .zip(&alias.columns)
        .for_each(|(column, new)| column.name = new.name.value.clone());
    Ok(())
}
