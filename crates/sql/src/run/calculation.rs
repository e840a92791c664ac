//! The filters and projections between two operators, as one step that allocates no rows.

use super::conversion::{ByEra, Era, Switch};
use super::rejects::Rejected;
use crate::expr::Expr;
use crate::plan::{Node, Operator};
use crate::value::decimal::{self, MAX_PRECISION};
use crate::value::{Fault, Row, Value, text_bytes};

/// A row may have so many bytes of text. Even as a pair, it then fits an event.
pub(super) const MAX_ROW_BYTES: usize = 3 << 19;

pub(super) struct Calculation(ByEra<Vec<Step>>);

#[derive(PartialEq)]
enum Step {
    /// Rejects the row of an aggregate if a sum in it does not fit its type.
    CheckSums,
    Filter(Expr),
    Project(Projection),
}

#[derive(PartialEq)]
struct Projection {
    width: usize,
    computed: Vec<(usize, Expr)>,
    /// The places to and from which values are moved, once the others have been computed.
    moved: Vec<(usize, usize)>,
    output: Row,
}

impl Projection {
    fn new(exprs: &[Expr]) -> Self {
        let (mut computed, mut moved) = (Vec::new(), Vec::<(usize, usize)>::new());
        for (to, expr) in exprs.iter().enumerate() {
            match *expr {
                Expr::Column(from) if moved.iter().all(|it| it.1 != from) => moved.push((to, from)),
                Expr::Literal(Value::Null) => {}
                _ => computed.push((to, expr.clone())),
            }
        }
        Self { width: exprs.len(), computed, moved, output: Row::new() }
    }

    #[inline]
    fn apply(&mut self, row: &mut Row) -> Result<&mut Row, Fault> {
        // The last row may have been taken, or changed.
        self.output.clear();
        self.output.resize_with(self.width, Value::default);
        for (to, expr) in &self.computed {
            self.output[*to] = expr.eval(row)?.into_owned();
        }
        self.moved
            .iter()
            .for_each(|&(to, from)| std::mem::swap(&mut self.output[to], &mut row[from]));
        Ok(&mut self.output)
    }
}

impl Calculation {
    /// The steps that end in a node, and the node that feeds them. Each is given as it was, and as it is corrected.
    pub fn ending_in<'a>(nodes: [&'a Node; 2], switch: &Switch) -> (Self, [&'a Node; 2]) {
        let [(former, before), (corrected, after)] = nodes.map(Self::steps);
        (Self(ByEra::new([former, corrected], switch)), [before, after])
    }

    fn steps(mut node: &Node) -> (Vec<Step>, &Node) {
        let mut steps = Vec::new();
        loop {
            match &node.operator {
                Operator::Filter(condition) => steps.insert(0, Step::Filter(condition.clone())),
                Operator::Project(exprs) => steps.insert(0, Step::Project(Projection::new(exprs))),
                operator if operator.has_sums() => {
                    steps.insert(0, Step::CheckSums);
                    return (steps, node);
                }
                _ => return (steps, node),
            }
            node = &node.inputs[0];
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.get(Era::Corrected).is_empty()
    }

    pub fn has_former_functions(&self) -> bool {
        self.0.differs()
    }

    /// Whether the former and the corrected functions make the same of this row, or both reject it.
    pub fn eras_agree(&mut self, row: &Row) -> bool {
        let mut outcome = |era| self.run(&mut row.clone(), era, |it| Ok(it.clone())).ok();
        outcome(Era::Former) == outcome(Era::Corrected)
    }

    /// What `finish` makes of the row's result, unless a filter drops it.
    #[inline]
    pub fn run<T>(
        &mut self,
        row: &mut Row,
        era: Era,
        finish: impl FnOnce(&mut Row) -> Result<T, Fault>,
    ) -> Result<Option<T>, Rejected> {
        let Some(row) = self.result(row, era)? else { return Ok(None) };
        finish(row).map(Some).map_err(|reason| Rejected::new(reason, row))
    }

    fn result<'a>(
        &'a mut self,
        mut row: &'a mut Row,
        era: Era,
    ) -> Result<Option<&'a mut Row>, Rejected> {
        for step in self.0.get_mut(era) {
            match step {
                Step::CheckSums if row.iter().all(is_in_range) => {}
                Step::CheckSums => {
                    return Err(Rejected::new("a SUM is too large for its type".into(), row));
                }
                Step::Filter(condition) => {
                    if !condition.holds(row).map_err(|reason| Rejected::new(reason, row))? {
                        return Ok(None);
                    }
                }
                Step::Project(projection) => {
                    row = projection.apply(row).map_err(|reason| Rejected::new(reason, row))?;
                }
            }
        }
        match text_bytes(row) <= MAX_ROW_BYTES {
            true => Ok(Some(row)),
            false => Err(Rejected::new("the row has over 1.5 MiB".into(), row)),
        }
    }
}

fn is_in_range(value: &Value) -> bool {
    match value {
        Value::Decimal(digits) => decimal::fits(*digits, MAX_PRECISION),
        Value::Double(value) => value.0.is_finite(),
        _ => true,
    }
}
