//! Aggregates, and the grouping that they need.

use sqlparser::ast;
use sqlparser::tokenizer::Span;

use super::expr::{Binder, Call};
use super::from::Source;
use super::operators::{Checked, arithmetic, case};
use super::{Column, Typed};
use crate::error::{Result, refuse};
use crate::expr::{Arithmetic, Expr, Function};
use crate::plan::{Aggregate, AggregateFunction, Node, Operator, Windows};
use crate::value::Type;
use crate::value::decimal::MAX_PRECISION;

/// The average of decimals has at least so many digits after its point.
const AVERAGE_SCALE: u8 = 6;

impl Binder<'_> {
    /// Binds a call, if it is of an aggregate.
    pub fn aggregate(
        &mut self,
        call: &Call<'_>,
        filter: Option<&ast::Expr>,
    ) -> Result<Option<Checked>> {
        if !["COUNT", "SUM", "AVG", "MIN", "MAX"].contains(&call.name.as_str()) {
            return Ok(None);
        } else if self.aggregates.is_none() {
            return Ok(Some(Err(
                "an aggregate may stand only in SELECT or HAVING, and not inside another".into(),
            )));
        }
        let mut inner = Binder::new(self.columns);
        let arg = match call.args[..] {
            [] if call.has_star && call.is_distinct => {
                return Ok(Some(Err(
                    "DISTINCT takes one value here; count the rows of a SELECT DISTINCT".into(),
                )));
            }
            [] if call.has_star && call.name == "COUNT" => Typed::new(Expr::TRUE, Type::Boolean),
            [arg] => inner.bind(arg)?,
            _ => return Ok(Some(Err(format!("{} takes one argument", call.name)))),
        };
        let arg = match filter {
            Some(filter) => {
                case(vec![inner.bind(filter)?], vec![arg, Typed::new(Expr::NULL, Type::Null)])
            }
            None => Ok(arg),
        };
        Ok(Some(arg.and_then(|arg| self.aggregate_of(call, arg))))
    }

    fn aggregate_of(&mut self, call: &Call<'_>, arg: Typed) -> Checked {
        let (all, width) =
            (self.aggregates.as_mut().expect("the clause may have aggregates"), self.columns.len());
        let mut column = |function, is_distinct, ty| {
            let wanted = (Aggregate { function, is_distinct }, arg.expr.clone());
            let at = all.iter().position(|it| *it == wanted).unwrap_or(all.len());
            all.extend((at == all.len()).then_some(wanted));
            Typed::new(Expr::Column(width + at), ty)
        };
        let sum_type = match (call.name.as_str(), arg.ty) {
            ("COUNT", _) => {
                return Ok(column(AggregateFunction::Count, call.is_distinct, Type::BIGINT));
            }
            ("MIN" | "MAX", ty @ Type::Nested(_)) => {
                return Err(format!("values of {ty} have no order"));
            }
            ("MIN", ty) => return Ok(column(AggregateFunction::Min, false, ty)),
            ("MAX", ty) => return Ok(column(AggregateFunction::Max, false, ty)),
            (_, Type::Double) => Type::Double,
            (_, Type::Integer(_) | Type::Decimal(..)) => {
                Type::Decimal(MAX_PRECISION, arg.ty.scale())
            }
            (name, ty) => return Err(format!("{name} takes a number, and not {ty}")),
        };
        let sum = column(AggregateFunction::Sum, call.is_distinct, sum_type);
        let is_whole = matches!(arg.ty, Type::Integer(_));
        if call.name == "SUM" {
            return Ok(if is_whole { sum.cast(Type::BIGINT) } else { sum });
        }
        let count = column(AggregateFunction::Count, call.is_distinct, Type::BIGINT);
        if is_whole {
            return Ok(Typed::call(
                Function::WholeAverage(()),
                [sum.expr, count.expr],
                Type::BIGINT,
            ));
        }
        let Type::Decimal(_, scale) = arg.ty else {
            return arithmetic(Arithmetic::Divide, sum, count);
        };
        let divide =
            Function::Arithmetic(Arithmetic::Divide, AVERAGE_SCALE.saturating_sub(scale).into());
        let args = [sum.expr, count.cast(Type::Decimal(MAX_PRECISION, 0)).expr];
        Ok(Typed::call(divide, args, Type::Decimal(MAX_PRECISION, scale.max(AVERAGE_SCALE))))
    }
}

/// The rows of a grouping.
pub(super) struct Groups {
    pub node: Node,
    /// For each of their columns, the expression that it stands for in the clauses of the `SELECT`.
    stands_for: Vec<Expr>,
    /// The input's columns, with the times that they have in these rows.
    pub columns: Vec<Column>,
}

impl Groups {
    /// Groups the rows of `source` that meet the `conditions`.
    pub fn new(
        source: Source,
        conditions: Vec<Expr>,
        mut keys: Vec<Expr>,
        aggregates: Vec<(Aggregate, Expr)>,
    ) -> Result<Self> {
        let mut columns = source.columns();
        columns.iter_mut().for_each(|it| (it.time, it.is_arrival) = (None, false));
        let (aggregates, args): (Vec<_>, Vec<_>) = aggregates.into_iter().unzip();
        let results = (columns.len()..columns.len() + args.len()).map(Expr::Column);
        let (input, operator, bounds) = match source {
            Source::Windows(windowed)
                if is_by_window(
                    windowed.input.node.width,
                    &keys,
                    &[&conditions[..], &args].concat(),
                ) =>
            {
                let width = windowed.input.node.width;
                let bounds = Vec::from_iter((width..columns.len()).map(Expr::Column));
                keys.retain(|it| !bounds.contains(it));
                if let Windows::Sessions { .. } = windowed.windows {
                    windowed.check_sessions(&keys, &conditions)?;
                } else {
                    for (column, open) in
                        columns[width..].iter_mut().zip(&windowed.columns[width..])
                    {
                        column.time = open.time.map(|(least, _)| (least, least));
                    }
                }
                let input = Source::Rows(windowed.input).lower(conditions)?;
                (input, Operator::WindowAggregate(windowed.windows, aggregates), bounds)
            }
            source => (source.lower(conditions)?, Operator::Aggregate(aggregates), Vec::new()),
        };
        let stands_for = Vec::from_iter(keys.iter().cloned().chain(results).chain(bounds));
        let node =
            input.project([&args[..], &keys].concat()).then(operator, keys.len(), stands_for.len());
        Ok(Self { node, stands_for, columns })
    }

    /// The same expression over these rows.
    pub fn rewrite(&self, expr: Expr, span: Span) -> Result<Expr> {
        match (self.stands_for.iter().position(|it| *it == expr), expr) {
            (Some(at), _) => Ok(Expr::Column(at)),
            (None, Expr::Column(at)) => refuse(
                span,
                format!("{} must be in GROUP BY, or inside an aggregate", self.columns[at].name),
            ),
            (None, Expr::Call(function, args)) => Ok(function.of(args
                .into_iter()
                .map(|it| self.rewrite(it, span))
                .collect::<Result<Vec<_>>>()?)),
            (None, literal) => Ok(literal),
        }
    }
}

/// Whether the keys have a window's start and end, which follow `width` other columns, and nothing else reads those.
fn is_by_window(width: usize, keys: &[Expr], others: &[Expr]) -> bool {
    let mut rest = keys.iter().filter(|it| !matches!(it, Expr::Column(_))).chain(others);
    [width, width + 1].iter().all(|&at| keys.contains(&Expr::Column(at)))
        && rest.all(|it| it.columns().iter().all(|&at| at < width))
}
