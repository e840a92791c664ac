//! Expressions, by their syntax.

use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, InTarget, Spanned,
    Subscript, TrimWhereField, UnaryOperator,
};

use super::operators::{Checked, arithmetic, case, compare, test, uniform};
use super::over::OverCalls;
use super::{Column, Typed, functions, literal, nested, resolve};
use crate::error::{Result, SqlError, refuse, refuse_any};
use crate::expr::{Arithmetic, Comparison, Expr, Function, Pattern, Rounding, TextFunction};
use crate::names::is_same_name;
use crate::plan::Aggregate;
use crate::value::{Type, Value};

/// Operators may be nested so deep. A chain of `AND` or of `OR` counts as one.
const MAX_DEPTH: usize = 100;
/// Some forms repeat an operand, so nesting them multiplies an expression's size.
const MAX_TERMS: usize = 20_000;

/// Binds the expressions of one clause.
pub(super) struct Binder<'a> {
    pub columns: &'a [Column],
    /// The aggregates that it has met, if the clause may have any. Each stands for a column after the others.
    pub aggregates: Option<Vec<(Aggregate, Expr)>>,
    /// The same for calls with `OVER`. A clause that has both is refused.
    pub overs: Option<OverCalls<'a>>,
    depth: usize,
}

impl<'a> Binder<'a> {
    pub fn new(columns: &'a [Column]) -> Self {
        Self { columns, aggregates: None, overs: None, depth: 0 }
    }

    pub fn condition(&mut self, expr: &ast::Expr) -> Result<Expr> {
        self.bind(expr)?.widen(Type::Boolean).map_err(|why| SqlError::new(expr.span(), why))
    }

    pub fn bind(&mut self, expr: &ast::Expr) -> Result<Typed> {
        if self.depth == MAX_DEPTH {
            return refuse(
                expr.span(),
                format!("operators may be nested at most {MAX_DEPTH} deep"),
            );
        }
        self.depth += 1;
        let bound = self.bind_form(expr);
        self.depth -= 1;
        match bound? {
            Ok(typed) if typed.expr.terms() <= MAX_TERMS => Ok(typed),
            Ok(_) => {
                refuse(expr.span(), format!("an expression may have at most {MAX_TERMS} terms"))
            }
            Err(why) => refuse(expr.span(), why),
        }
    }

    pub fn bind_all<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Vec<Typed>> {
        exprs.into_iter().map(|it| self.bind(it)).collect()
    }

    /// The outer error is an operand's, and the inner one is this expression's own.
    fn bind_form(&mut self, expr: &ast::Expr) -> Result<Checked> {
        use ast::Expr as Form;
        Ok(match expr {
            Form::Identifier(name) => self.path(&[name])?,
            Form::CompoundIdentifier(names) => self.path(&Vec::from_iter(names))?,
            Form::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain)?,
            Form::Array(ast::Array { elem, named: true }) if !elem.is_empty() => {
                nested::array(self.bind_all(elem)?)
            }
            Form::Prefixed { value, .. } if let Form::Array(parts) = &**value => {
                nested::map(self.bind_all(&parts.elem)?)
            }
            Form::Tuple(fields) => nested::row(self.bind_all(fields)?),
            Form::Nested(inner) => Ok(self.bind(inner)?),
            Form::Value(value) => Ok(literal::value(value)?),
            Form::Interval(interval) => Ok(literal::interval(interval)?),
            Form::TypedString(ast::TypedString { data_type, value, .. }) => {
                let (ty, text) =
                    (literal::data_type(data_type, value.span)?, value.value.clone().into_string());
                Ok(literal::typed_text(&text.unwrap_or_default(), ty, value.span)?)
            }
            Form::BinaryOp { left, op, right } => self.binary(left, op, right)?,
            Form::UnaryOp { op: UnaryOperator::Not, expr } => {
                uniform(Function::Not, vec![self.bind(expr)?], Type::Boolean, Type::Boolean)
            }
            Form::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
                let operand = self.bind(expr)?;
                match operand.ty {
                    ty if !(ty.is_number() || matches!(ty, Type::Interval | Type::Null)) => {
                        Err(format!("{ty} has no sign"))
                    }
                    _ if *op == UnaryOperator::Plus => Ok(operand),
                    _ => Ok(functions::with_other_sign(Function::Negate, operand)),
                }
            }
            Form::IsNull(it) | Form::IsUnknown(it) => self.is(it, None, false)?,
            Form::IsNotNull(it) | Form::IsNotUnknown(it) => self.is(it, None, true)?,
            Form::IsTrue(it) => self.is(it, Some(true), false)?,
            Form::IsNotTrue(it) => self.is(it, Some(true), true)?,
            Form::IsFalse(it) => self.is(it, Some(false), false)?,
            Form::IsNotFalse(it) => self.is(it, Some(false), true)?,
            Form::IsDistinctFrom(left, right) | Form::IsNotDistinctFrom(left, right) => {
                let same = test(Function::IsNotDistinct, self.bind_all([&**left, right])?);
                same.map(|it| it.negated_if(matches!(expr, Form::IsDistinctFrom(..))))
            }
            Form::In { expr, target: InTarget::List(list), negated, global: false }
                if is_list(expr) || list.iter().any(is_list) =>
            {
                let (sought, list) = (self.bind(expr)?, self.bind_all(list)?);
                let tests = list.into_iter().map(|it| nested::are_fields_equal(sought.clone(), it));
                let tests = tests.collect::<Checked<_>>();
                tests
                    .and_then(|it| uniform(Function::Or, it, Type::Boolean, Type::Boolean))
                    .map(|it| it.negated_if(*negated))
            }
            Form::In { expr, target: InTarget::List(list), negated, global: false } => {
                test(Function::In, self.bind_all([&**expr].into_iter().chain(list))?)
                    .map(|it| it.negated_if(*negated))
            }
            Form::Between { expr, negated, low, high } => {
                let (value, low, high) = (self.bind(expr)?, self.bind(low)?, self.bind(high)?);
                let both = [(low, value.clone()), (value, high)]
                    .map(|(less, more)| compare(Comparison::AtMost, less, more));
                let both = both.into_iter().collect::<Checked<_>>();
                both.and_then(|it| uniform(Function::And, it, Type::Boolean, Type::Boolean))
                    .map(|it| it.negated_if(*negated))
            }
            Form::Like { negated, any: false, expr, pattern, escape_char } => {
                let escape = escape_char.as_ref().map(|it| self.bind(it)).transpose()?;
                like(self.bind(expr)?, &self.bind(pattern)?, escape)
                    .map(|it| it.negated_if(*negated))
            }
            Form::Cast { kind, expr: operand, data_type, format: None } => {
                let (operand, to) =
                    (self.bind(operand)?, literal::data_type(data_type, expr.span())?);
                match kind {
                    _ if !operand.ty.can_cast_to(to) => {
                        Err(format!("{} cannot be cast to {to}", operand.ty))
                    }
                    CastKind::TryCast | CastKind::SafeCast => Ok(try_cast(operand, to)),
                    _ => Ok(operand.cast(to)),
                }
            }
            Form::Case { operand, conditions, else_result, .. } => {
                let has_list = operand.as_deref().is_some_and(is_list)
                    || conditions.iter().any(|it| is_list(&it.condition));
                let operand = operand.as_ref().map(|it| self.bind(it)).transpose()?;
                let tests = self.bind_all(conditions.iter().map(|it| &it.condition))?.into_iter();
                let tests = tests.map(|it| match &operand {
                    Some(operand) if has_list => nested::are_fields_equal(operand.clone(), it),
                    Some(operand) => compare(Comparison::Equal, operand.clone(), it),
                    None => Ok(it),
                });
                let mut results = self.bind_all(
                    conditions.iter().map(|it| &it.result).chain(else_result.as_deref()),
                )?;
                results.resize(conditions.len() + 1, Typed::new(Expr::NULL, Type::Null));
                tests.collect::<Checked<_>>().and_then(|tests| case(tests, results))
            }
            Form::Extract { field, expr, .. } => {
                functions::extract(&field.to_string(), self.bind(expr)?)
            }
            Form::Floor { expr: operand, field: CeilFloorKind::DateTimeField(unit) }
            | Form::Ceil { expr: operand, field: CeilFloorKind::DateTimeField(unit) } => {
                let rounding =
                    if matches!(expr, Form::Floor { .. }) { Rounding::Down } else { Rounding::Up };
                match unit {
                    DateTimeField::NoDateTime => functions::round(rounding, self.bind(operand)?, 0),
                    _ => functions::round_time(rounding, self.bind(operand)?, &unit.to_string()),
                }
            }
            Form::Position { expr, r#in } => {
                functions::call("LOCATE", self.bind_all([&**expr, r#in])?)
            }
            Form::Substring { expr, substring_from: Some(start), substring_for, .. } => {
                functions::call(
                    "SUBSTRING",
                    self.bind_all([&**expr, start].into_iter().chain(substring_for.as_deref()))?,
                )
            }
            Form::Trim { trim_where, trim_what, expr, trim_characters: None } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "LTRIM",
                    Some(TrimWhereField::Trailing) => "RTRIM",
                    _ => "BTRIM",
                };
                functions::call(
                    name,
                    self.bind_all([&**expr].into_iter().chain(trim_what.as_deref()))?,
                )
            }
            Form::Function(function) => self.function(function)?,
            Form::Subquery(_) | Form::Exists { .. } | Form::In { .. } => {
                Err("a subquery is supported only in FROM, and after IN or NOT IN in one of the conditions that WHERE joins by AND. \
                     Otherwise use a join".into())
            }
            _ => Err("this kind of expression is not supported; docs/sql.md lists what is".into()),
        })
    }

    /// A column, perhaps after its table's name, and then any fields within it.
    fn path(&self, names: &[&ast::Ident]) -> Result<Checked> {
        let is_named = |name: &str| is_same_name(name, &names[0].value);
        let is_row =
            || self.columns.iter().any(|it| is_named(&it.name) && it.ty.nested().is_some());
        let (at, fields) = match names {
            [table, name, fields @ ..] => match resolve(self.columns, Some(table), name) {
                Err(_) if is_row() => (resolve(self.columns, None, table)?, &names[1..]),
                found => (found?, fields),
            },
            _ => (resolve(self.columns, None, names[0])?, &[][..]),
        };
        Ok(fields.iter().try_fold(self.columns[at].at(at), |row, it| nested::field(row, &it.value)))
    }

    fn access(&mut self, root: &ast::Expr, chain: &[AccessExpr]) -> Result<Checked> {
        fn name(step: &AccessExpr) -> Option<&ast::Ident> {
            if let AccessExpr::Dot(ast::Expr::Identifier(name)) = step { Some(name) } else { None }
        }
        let (mut value, rest) = match root {
            ast::Expr::Identifier(first) => {
                let names = Vec::from_iter([first].into_iter().chain(chain.iter().map_while(name)));
                (self.path(&names)?, &chain[names.len() - 1..])
            }
            _ => (Ok(self.bind(root)?), chain),
        };
        for step in rest {
            let Ok(whole) = value else { break };
            value = match (step, name(step)) {
                (_, Some(name)) => nested::field(whole, &name.value),
                (AccessExpr::Subscript(Subscript::Index { index }), _) => {
                    nested::element(whole, self.bind(index)?)
                }
                _ => Err("only a field's name may follow a dot, and only one index may stand in brackets".into()),
            };
        }
        Ok(value)
    }

    fn is(
        &mut self,
        operand: &ast::Expr,
        truth: Option<bool>,
        is_negated: bool,
    ) -> Result<Checked> {
        let (value, ty) =
            truth.map_or((Value::Null, Type::Null), |it| (Value::Boolean(it), Type::Boolean));
        let same = test(
            Function::IsNotDistinct,
            vec![self.bind(operand)?, Typed::new(Expr::Literal(value), ty)],
        );
        Ok(same.map(|it| it.negated_if(is_negated)))
    }

    fn binary(
        &mut self,
        mut left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
    ) -> Result<Checked> {
        if let BinaryOperator::And | BinaryOperator::Or = operator {
            let mut chain = vec![right];
            while let ast::Expr::BinaryOp { left: earlier, op, right } = left
                && op == operator
            {
                chain.push(right);
                left = earlier;
            }
            let function =
                if *operator == BinaryOperator::And { Function::And } else { Function::Or };
            return Ok(uniform(
                function,
                self.bind_all(chain.into_iter().chain([left]).rev())?,
                Type::Boolean,
                Type::Boolean,
            ));
        }
        let has_list = is_list(left) || is_list(right);
        let (left, right) = (self.bind(left)?, self.bind(right)?);
        Ok(match operator {
            BinaryOperator::Eq | BinaryOperator::NotEq if has_list => {
                let is_negated = *operator == BinaryOperator::NotEq;
                nested::are_fields_equal(left, right).map(|it| it.negated_if(is_negated))
            }
            BinaryOperator::Plus => arithmetic(Arithmetic::Add, left, right),
            BinaryOperator::Minus => arithmetic(Arithmetic::Subtract, left, right),
            BinaryOperator::Multiply => arithmetic(Arithmetic::Multiply, left, right),
            BinaryOperator::Divide => arithmetic(Arithmetic::Divide, left, right),
            BinaryOperator::Modulo => arithmetic(Arithmetic::Remainder, left, right),
            BinaryOperator::Eq => compare(Comparison::Equal, left, right),
            BinaryOperator::NotEq => compare(Comparison::Unequal, left, right),
            BinaryOperator::Lt => compare(Comparison::Less, left, right),
            BinaryOperator::LtEq => compare(Comparison::AtMost, left, right),
            BinaryOperator::Gt => compare(Comparison::Less, right, left),
            BinaryOperator::GtEq => compare(Comparison::AtMost, right, left),
            BinaryOperator::StringConcat => functions::call("CONCAT", vec![left, right]),
            _ => Err(format!("the operator {operator} is not supported")),
        })
    }

    fn function(&mut self, function: &ast::Function) -> Result<Checked> {
        let call = Call::new(function)?;
        if let Some(over) = &function.over {
            return self.over(&call, function, over);
        } else if let Some(aggregate) = self.aggregate(&call, function.filter.as_deref())? {
            return Ok(aggregate);
        } else if call.is_distinct || call.has_star || function.filter.is_some() {
            return Ok(Err(format!(
                "{} is not one of the aggregates COUNT, SUM, AVG, MIN and MAX",
                call.name
            )));
        }
        Ok(match (call.name.as_str(), &call.args[..]) {
            ("TIMESTAMPDIFF", [unit, from, to]) => {
                functions::time_between(&unit.to_string(), self.bind_all([*from, to])?)
            }
            ("TIMESTAMPADD", [unit, count, time]) => {
                functions::add_time(&unit.to_string(), self.bind(count)?, self.bind(time)?)
            }
            (name, args) => functions::call(name, self.bind_all(args.iter().copied())?),
        })
    }
}

/// Whether it is written as `(a, b)` or `ROW(a, b)`. Such a list is compared field by field.
fn is_list(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Tuple(_) => true,
        ast::Expr::Nested(inner) => is_list(inner),
        ast::Expr::Function(call) => call.name.to_string().eq_ignore_ascii_case("ROW"),
        _ => false,
    }
}

/// A fault in the operand is still a fault.
fn try_cast(operand: Typed, to: Type) -> Typed {
    Typed::call(Function::TryCast(operand.ty, to), [operand.expr], to)
}

fn like(text: Typed, pattern: &Typed, escape: Option<Typed>) -> Checked {
    let escape = escape.map(|it| {
        functions::constant_text(&it)?
            .parse()
            .map_err(|_| String::from("ESCAPE takes one character"))
    });
    let pattern = Pattern::like(&functions::constant_text(pattern)?, escape.transpose()?)?;
    uniform(Function::Text(TextFunction::Matches(pattern)), vec![text], Type::Text, Type::Boolean)
}

/// A function's name in capitals, and its arguments.
pub(super) struct Call<'a> {
    pub name: String,
    pub args: Vec<&'a ast::Expr>,
    pub is_distinct: bool,
    pub has_star: bool,
}

impl<'a> Call<'a> {
    pub fn new(function: &'a ast::Function) -> Result<Self> {
        let span = function.name.span();
        let ast::FunctionArguments::List(list) = &function.args else {
            return refuse(
                span,
                format!(
                    "{} is not supported. A column `AS PROCTIME()` has the time at which each record was logged",
                    function.name
                ),
            );
        };
        refuse_any(
            span,
            &[
                (
                    "a clause among a function's arguments",
                    !list.clauses.is_empty() || function.parameters != ast::FunctionArguments::None,
                ),
                ("WITHIN GROUP", !function.within_group.is_empty()),
                ("IGNORE NULLS or RESPECT NULLS", function.null_treatment.is_some()),
            ],
        )?;
        let is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        Ok(Self { is_distinct, ..Self::of(&function.name, &list.args)? })
    }

    pub fn of(name: &ast::ObjectName, args: &'a [ast::FunctionArg]) -> Result<Self> {
        let has_star = matches!(args, [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]);
        let args = args.iter().filter(|_| !has_star).map(|arg| match arg {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => Ok(expr),
            _ => refuse(name.span(), "each argument must be an expression, without a name"),
        });
        Ok(Self {
            name: name.to_string().to_ascii_uppercase(),
            args: args.collect::<Result<_>>()?,
            is_distinct: false,
            has_star,
        })
    }
}
