//! `FROM`: tables, subqueries, window functions and joins.

use sqlparser::ast::{
    self, JoinConstraint, JoinOperator, Spanned, TableAlias, TableFactor, TableWithJoins,
};
use sqlparser::tokenizer::Span;

use super::expr::{Binder, Call};
use super::join::Joined;
use super::lookup::LookupJoin;
use super::operators::Checked;
use super::{Column, Relation, Tables, Typed, rank, time_of, unnest};
use crate::error::{Result, refuse, refuse_any};
use crate::expr::Expr;
use crate::plan::{Calendar, MAX_OVERLAP, Node, Operator, Windows};
use crate::value::time::DAY_MS;
use crate::value::{Type, Value, Zone};

/// A row may be in so many hopping windows with an offset or a time zone, in each of which it is counted by itself.
const MAX_CALENDAR_OVERLAP: i64 = 1_000;
const USAGE: &str = "write TUMBLE(TABLE name, DESCRIPTOR(time), size), HOP(TABLE name, DESCRIPTOR(time), slide, size) \
                     or CUMULATE(TABLE name, DESCRIPTOR(time), step, size), each perhaps with an offset at its end, \
                     or SESSION(TABLE name PARTITION BY key, DESCRIPTOR(time), gap)";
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
    pub columns: Vec<Column>,
    span: Span,
}

impl Windowed {
    pub fn check_sessions(&self, keys: &[Expr], conditions: &[Expr]) -> Result<()> {
        let are_same = keys.iter().all(|it| self.partition.contains(it))
            && self.partition.iter().all(|it| keys.contains(it));
        if are_same && conditions.is_empty() { Ok(()) } else { refuse(self.span, SESSION_USAGE) }
    }
}

/// The columns that a row gets from its window. Its time is of this type.
fn window_columns(windows: Windows, ty: Type) -> [Column; 3] {
    let (size_ms, is_local, grows) = match windows {
        Windows::Fixed { size_ms, .. } | Windows::Sessions { gap_ms: size_ms } => {
            (size_ms, false, false)
        }
        Windows::Calendar(it) => (it.size_ms, it.zone.is_some(), it.step_ms < it.size_ms),
    };
    // A window in a zone is longer if the clocks go back within it.
    let longest_ms = size_ms + if is_local { DAY_MS } else { 0 };
    let column = |name, ty, least: i64, has_time: bool| Column {
        time: has_time.then_some((least, least + longest_ms - 1)),
        ..Column::new(name, ty)
    };
    [
        column("window_start", Type::Timestamp, 1 - size_ms, !is_local && !grows),
        column("window_end", Type::Timestamp, 1, !is_local),
        column("window_time", ty, 0, true),
    ]
}

/// The windows that a function of this name makes with these intervals.
fn windows_of(name: &str, lengths: &[i64], zone: Option<Zone>) -> Checked<Windows> {
    let (size_ms, slide_ms, step_ms, offset) = match (name, lengths) {
        _ if lengths.iter().take(if name == "TUMBLE" { 1 } else { 2 }).any(|&it| it <= 0) => {
            return Err("a window's length must be a positive interval".into());
        }
        ("SESSION", &[gap_ms]) if zone.is_none() => return Ok(Windows::Sessions { gap_ms }),
        ("SESSION", [_]) => {
            return Err(
                "SESSION by a TIMESTAMP_LTZ is not supported in a time zone other than UTC".into(),
            );
        }
        ("TUMBLE", &[size_ms, ref offset @ ..]) => (size_ms, size_ms, size_ms, offset),
        ("HOP", &[slide_ms, size_ms, ref offset @ ..]) => (size_ms, slide_ms, size_ms, offset),
        ("CUMULATE", &[step_ms, size_ms, ref offset @ ..]) => (size_ms, size_ms, step_ms, offset),
        _ => return Err(USAGE.into()),
    };
    let offset_ms = offset.first().map_or(0, |it| it.rem_euclid(slide_ms));
    let is_plain = offset_ms == 0 && zone.is_none();
    let most = if is_plain { MAX_OVERLAP } else { MAX_CALENDAR_OVERLAP };
    if offset.len() > 1 {
        Err(USAGE.into())
    } else if size_ms % step_ms != 0 {
        Err("CUMULATE's size must be a multiple of its step".into())
    } else if size_ms / slide_ms > most || size_ms / step_ms > MAX_OVERLAP {
        Err(format!(
            "a row may be in at most {MAX_OVERLAP} windows, or {MAX_CALENDAR_OVERLAP} of HOP's with an offset or a time zone"
        ))
    } else if is_plain && step_ms == size_ms {
        Ok(Windows::Fixed { size_ms, slide_ms })
    } else {
        Ok(Windows::Calendar(Calendar { size_ms, slide_ms, step_ms, offset_ms, zone }))
    }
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
            Self::Windows(Windowed { input, windows, columns, span, .. }) => {
                let operator = match windows {
                    Windows::Fixed { size_ms, slide_ms } => {
                        Operator::AssignWindows { size_ms, slide_ms }
                    }
                    Windows::Calendar(calendar) => Operator::AssignCalendar(calendar),
                    Windows::Sessions { .. } => return refuse(span, SESSION_USAGE),
                };
                Ok(input.node.then(operator, 0, columns.len()).filter(conditions))
            }
        }
    }
}

impl Tables {
    pub(super) fn source(&self, from: &[TableWithJoins], span: Span) -> Result<Source> {
        let Some((first, rest)) = from.split_first() else {
            return refuse(span, "a SELECT needs FROM and a table");
        };
        rest.iter().try_fold(self.joined(first)?, |left, right| {
            if unnest::is_unnest(&right.relation) {
                return self
                    .with_joins(unnest::join(left, &right.relation, false, None)?, &right.joins);
            }
            let (sides, span) = ([left, self.joined(right)?], right.span());
            Ok(Source::Join(Box::new(Joined { sides, is_outer: [false; 2], on: Vec::new(), span })))
        })
    }

    fn joined(&self, tables: &TableWithJoins) -> Result<Source> {
        if let TableFactor::Table { version: Some(_), name, .. } = &tables.relation {
            return refuse(name.span(), "FOR SYSTEM_TIME AS OF is for the table that follows JOIN");
        }
        self.with_joins(self.factor(&tables.relation)?, &tables.joins)
    }

    fn with_joins(&self, first: Source, joins: &[ast::Join]) -> Result<Source> {
        joins.iter().try_fold(first, |left, join| {
            let span = join.relation.span();
            let (is_outer, constraint) = match &join.join_operator {
                JoinOperator::Join(it) | JoinOperator::Inner(it) | JoinOperator::CrossJoin(it) => {
                    ([false, false], it)
                }
                JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => ([true, false], it),
                JoinOperator::Right(it) | JoinOperator::RightOuter(it) => ([false, true], it),
                JoinOperator::FullOuter(it) => ([true, true], it),
                _ => return refuse(span, "a join is INNER, LEFT, RIGHT or FULL"),
            };
            let condition = match constraint {
                JoinConstraint::On(condition) => Some(condition),
                JoinConstraint::None => None,
                _ => return refuse(span, "write this join's condition with ON"),
            };
            if unnest::is_unnest(&join.relation) && !is_outer[1] {
                return unnest::join(left, &join.relation, is_outer[0], condition);
            }
            let sides = [left, self.factor(&join.relation)?];
            let columns = Vec::from_iter(sides.iter().flat_map(Source::columns));
            let on = condition.map(|it| Binder::new(&columns).condition(it)).transpose()?;
            let on = on.map_or(Vec::new(), Expr::conjuncts);
            if let TableFactor::Table { version: Some(version), .. } = &join.relation {
                let join = LookupJoin::new(sides, version, is_outer, on, span)?;
                return Ok(Source::Lookup(Box::new(join)));
            }
            Ok(Source::Join(Box::new(Joined { sides, is_outer, on, span })))
        })
    }

    fn factor(&self, factor: &TableFactor) -> Result<Source> {
        match factor {
            _ if unnest::is_unnest(factor) => refuse(
                factor.span(),
                "UNNEST follows a table, after a comma, CROSS JOIN or LEFT JOIN",
            ),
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
                "FROM takes tables, views, subqueries, UNNEST, TUMBLE, HOP, CUMULATE and SESSION",
            ),
        }
    }

    fn windowed(&self, call: Call<'_>, alias: Option<&TableAlias>, span: Span) -> Result<Source> {
        let [
            ast::Expr::Prefixed { prefix: name, value },
            ast::Expr::Function(descriptor @ ast::Function { filter: None, over: None, .. }),
            lengths @ ..,
        ] = &call.args[..]
        else {
            return refuse(span, USAGE);
        };
        let descriptor = Call::new(descriptor)?;
        refuse_any(
            span,
            &[("DISTINCT in a window function", call.is_distinct || descriptor.is_distinct)],
        )?;
        let (ast::Expr::Tuple(partition), "DESCRIPTOR", &[time]) =
            (&**value, descriptor.name.as_str(), &descriptor.args[..])
        else {
            return refuse(span, USAGE);
        };
        let input = self.get(name)?.0.clone();
        let mut binder = Binder::new(&input.columns);
        let Typed { expr, ty } = binder.bind(time)?;
        if !matches!(time_of(&expr, &input.columns), Some((_, 0, 0))) || input.node.is_updating() {
            return refuse(
                time.span(),
                format!(
                    "{time} is not the time of these rows. That is a table's WATERMARK column, its PROCTIME() if it has no \
                 watermark, or the window_time of an aggregate. A join without AS OF, or a result that changes, has none. \
                 Nor has a UNION of a TIMESTAMP and a TIMESTAMP_LTZ"
                ),
            );
        }
        let length_ms = |length: &&ast::Expr| match Binder::new(&[]).bind(length)? {
            Typed {
                expr: Expr::Literal(Value::Integer(ms @ -0x1_0000_0000_0000..0x1_0000_0000_0000)),
                ty: Type::Interval,
                ..
            } => Ok(ms),
            _ => refuse(length.span(), "this must be an interval, such as INTERVAL '10' SECOND"),
        };
        let lengths = lengths.iter().map(length_ms).collect::<Result<Vec<_>>>()?;
        if call.name != "SESSION" && !partition.is_empty() {
            return refuse(span, USAGE);
        }
        let zone = if let Type::Zoned(zone) = ty { Some(zone) } else { None };
        let windows = windows_of(&call.name, &lengths, zone).or_else(|why| refuse(span, why))?;
        let partition = binder.bind_all(partition)?.into_iter().map(|it| it.expr).collect();
        let mut columns = [&input.columns[..], &window_columns(windows, ty)].concat();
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
