//! Aggregates with `OVER`, and `LAG`. Each is computed over a key's rows up to its own, in the order of their time.

use sqlparser::ast::{
    self, NamedWindowDefinition, NamedWindowExpr, OrderBySort, Spanned, WindowFrameBound,
    WindowFrameUnits, WindowSpec, WindowType,
};
use sqlparser::tokenizer::Span;

use super::expr::{Binder, Call};
use super::operators::{Checked, case};
use super::rank::RowNumber;
use super::{Column, Typed};
use crate::error::{Result, refuse};
use crate::expr::{Expr, Function};
use crate::names::is_same_name;
use crate::plan::{Frame, Node, Operator, Over, OverFunction};
use crate::value::{Type, Value};

/// What follows `OVER`.
#[derive(Clone, PartialEq)]
struct Window {
    keys: Vec<Expr>,
    frame: Frame,
    is_by_arrival: bool,
}

/// The calls with `OVER` in one `SELECT`. Each stands for a column after those of its input.
pub(super) struct OverCalls<'a> {
    named: &'a [NamedWindowDefinition],
    /// Those of them that no call has named.
    unused: Vec<&'a ast::Ident>,
    calls: Vec<(Window, OverFunction, Expr)>,
    /// The place of the first.
    pub span: Option<Span>,
}

impl<'a> OverCalls<'a> {
    pub fn new(named: &'a [NamedWindowDefinition]) -> Self {
        Self {
            named,
            unused: named.iter().map(|it| &it.0).collect(),
            calls: Vec::new(),
            span: None,
        }
    }

    pub fn check_names(&self) -> Result<()> {
        self.unused
            .first()
            .map_or(Ok(()), |it| refuse(it.span, format!("no OVER uses the window {it}")))
    }

    /// Gives the input's rows those columns.
    pub fn plan(self, input: Node) -> Result<Node> {
        let Some(span) = self.span else { return Ok(input) };
        if input.is_updating() {
            return refuse(span, "OVER needs rows that only grow, and these can be retracted");
        }
        let first = input.width;
        let mut node = input.append(self.calls.iter().map(|it| it.2.clone()));
        for (at, (window, ..)) in self.calls.iter().enumerate() {
            if self.calls[..at].iter().all(|it| it.0 != *window) {
                let own = self.calls.iter().zip(first..).filter(|it| it.0.0 == *window);
                let functions = own.map(|(call, column)| (column, call.1)).collect();
                let (Window { keys, frame, is_by_arrival }, width) = (window.clone(), node.width);
                let (over, count) = (Over { frame, is_by_arrival, functions }, keys.len());
                node = node.append(keys).then(Operator::Over(over), count, width);
            }
        }
        Ok(node)
    }
}

impl Binder<'_> {
    pub fn over(
        &mut self,
        call: &Call<'_>,
        function: &ast::Function,
        over: &WindowType,
    ) -> Result<Checked> {
        let (span, width) = (function.name.span(), self.columns.len());
        if call.name == "ROW_NUMBER" {
            return Ok(Err(RowNumber::USAGE.into()));
        }
        let Some(overs) = &mut self.overs else {
            return Ok(Err(
                "OVER may stand only in SELECT, and not inside an aggregate or another OVER".into(),
            ));
        };
        let mut inner = Binder::new(self.columns);
        let window = inner.window(resolve(over, overs.named)?, span)?;
        overs.span.get_or_insert(span);
        if let WindowType::NamedWindow(name) = over {
            overs.unused.retain(|it| !is_same_name(&it.value, &name.value));
        }
        let mut column = |function, arg| {
            let wanted = (window.clone(), function, arg);
            let at = overs.calls.iter().position(|it| *it == wanted).unwrap_or(overs.calls.len());
            overs.calls.extend((at == overs.calls.len()).then_some(wanted));
            Expr::Column(width + at)
        };
        if call.name == "LAG" && !call.is_distinct && function.filter.is_none() {
            let args = inner.bind_all(call.args.iter().copied())?;
            return Ok(match window.frame {
                Frame::Range(None) => lag(args, column),
                _ => Err("LAG takes neither ROWS nor RANGE".into()),
            });
        }
        inner.aggregates = Some(Vec::new());
        let Some(result) = inner.aggregate(call, function.filter.as_deref())? else {
            let known = "COUNT, SUM, AVG, MIN, MAX, LAG and ROW_NUMBER";
            return Ok(Err(format!("{} is not supported with OVER; there are {known}", call.name)));
        };
        let found = inner.aggregates.into_iter().flatten();
        let columns =
            Vec::from_iter(found.map(|(it, arg)| column(OverFunction::Aggregate(it), arg)));
        Ok(result.map(|it| Typed::new(replace_columns(it.expr, width, &columns), it.ty)))
    }

    fn window(&mut self, spec: &WindowSpec, span: Span) -> Result<Window> {
        let keys = self.bind_all(&spec.partition_by)?.into_iter().map(|it| it.expr).collect();
        let by = match &spec.order_by[..] {
            [by] if matches!(by.options.sort, None | Some(OrderBySort::Asc)) => {
                Some(Column::of("", &self.bind(&by.expr)?, self.columns))
            }
            _ => None,
        };
        let Some(by) = by.filter(|it| it.is_arrival || it.time == Some((0, 0))) else {
            return refuse(
                span,
                "OVER needs ORDER BY one ascending time: a WATERMARK column, a PROCTIME() column or a window_time",
            );
        };
        let frame =
            spec.window_frame.as_ref().map_or(Ok(Frame::Range(None)), |it| frame(it, span))?;
        Ok(Window { keys, frame, is_by_arrival: by.is_arrival })
    }
}

fn resolve<'a>(over: &'a WindowType, named: &'a [NamedWindowDefinition]) -> Result<&'a WindowSpec> {
    let spec = match over {
        WindowType::WindowSpec(spec) => spec,
        WindowType::NamedWindow(name) => {
            match named.iter().find(|it| is_same_name(&it.0.value, &name.value)) {
                Some(NamedWindowDefinition(_, NamedWindowExpr::WindowSpec(spec))) => spec,
                _ => return refuse(name.span, format!("WINDOW defines no {name}")),
            }
        }
    };
    match &spec.window_name {
        Some(name) => refuse(name.span, "a window that builds on another is not supported"),
        None => Ok(spec),
    }
}

fn frame(frame: &ast::WindowFrame, span: Span) -> Result<Frame> {
    let length = match (&frame.start_bound, &frame.end_bound) {
        (WindowFrameBound::Preceding(length), None | Some(WindowFrameBound::CurrentRow)) => {
            length.as_ref().map(|it| Binder::new(&[]).bind(it)).transpose()?
        }
        _ => {
            return refuse(
                span,
                "a frame goes from PRECEDING to CURRENT ROW; FOLLOWING is not supported",
            );
        }
    };
    match (frame.units, length.map(|it| (it.expr, it.ty))) {
        (WindowFrameUnits::Rows, None) => Ok(Frame::Rows(None)),
        (WindowFrameUnits::Range, None) => Ok(Frame::Range(None)),
        (
            WindowFrameUnits::Rows,
            Some((Expr::Literal(Value::Integer(count @ 0..)), Type::Integer(_))),
        ) => Ok(Frame::Rows(Some(count.unsigned_abs()))),
        (
            WindowFrameUnits::Range,
            Some((Expr::Literal(Value::Integer(ms @ 0..0x1_0000_0000_0000)), Type::Interval)),
        ) => Ok(Frame::Range(Some(ms))),
        _ => refuse(
            span,
            "a frame is ROWS with a constant number, or RANGE with a constant interval",
        ),
    }
}

fn lag(args: Vec<Typed>, mut column: impl FnMut(OverFunction, Expr) -> Expr) -> Checked {
    let function = match args.get(1).map(|it| (&it.expr, it.ty)) {
        None if !args.is_empty() => OverFunction::Lag(1),
        Some((&Expr::Literal(Value::Integer(count @ 0..)), Type::Integer(_)))
            if args.len() <= 3 =>
        {
            OverFunction::Lag(count.unsigned_abs())
        }
        _ => {
            return Err(
                "write LAG(value), or LAG(value, rows, default) with a constant number of rows"
                    .into(),
            );
        }
    };
    let value = Typed::new(column(function, args[0].expr.clone()), args[0].ty);
    let Some(default) = args.get(2) else { return Ok(value) };
    let lacks_row = Function::IsNotDistinct.of([column(function, Expr::TRUE), Expr::NULL]);
    case(vec![Typed::new(lacks_row, Type::Boolean)], vec![default.clone(), value])
}

/// Puts these expressions in place of the columns from `first` on.
fn replace_columns(expr: Expr, first: usize, with: &[Expr]) -> Expr {
    match expr {
        Expr::Column(at) if at >= first => with[at - first].clone(),
        Expr::Call(function, args) => Expr::Call(
            function,
            args.into_iter().map(|it| replace_columns(it, first, with)).collect(),
        ),
        other => other,
    }
}
