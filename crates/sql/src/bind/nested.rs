//! Making rows, arrays and maps, and taking them apart.

use super::Typed;
use super::operators::{Checked, compare, uniform, unify_choices};
use crate::expr::{Comparison, Expr, Function, NestedFunction};
use crate::names::is_same_name;
use crate::value::{Nested, NestedType, Type, Value};

/// A type may have so many others within it, since a view can double them.
const MAX_PARTS: usize = 10_000;
pub(super) const MAX_DEPTH: usize = 32;

/// The type, if it is one that SQL can have.
pub(super) fn checked(nested: Nested) -> Checked<NestedType> {
    fn measure(nested: &Nested) -> (usize, usize) {
        let inner =
            nested.part_types().into_iter().map(|it| it.nested().map_or((0, 0), |it| measure(&it)));
        inner.fold((0, 1), |(parts, depth), it| (parts + it.0 + 1, depth.max(it.1 + 1)))
    }
    let (parts, depth) = measure(&nested);
    match &nested {
        _ if parts > MAX_PARTS || depth > MAX_DEPTH => Err(format!(
            "a type may have at most {MAX_PARTS} parts, nested at most {MAX_DEPTH} deep"
        )),
        _ if nested.part_types().contains(&Type::Interval) => {
            Err("a row, an array or a map cannot hold an interval".into())
        }
        Nested::Map(key @ (Type::Nested(_) | Type::Null), _) => {
            Err(format!("a map's keys cannot be {key}"))
        }
        Nested::Row(fields)
            if let Some(at) = (1..fields.len())
                .find(|&at| fields[..at].iter().any(|it| it.0 == fields[at].0)) =>
        {
            Err(format!("the row has two fields {}", fields[at].0))
        }
        _ => Ok(nested.into()),
    }
}

fn call(function: NestedFunction, of: NestedType, args: Vec<Expr>, ty: Type) -> Typed {
    Typed::call(Function::Nested((function, of)), args, ty)
}

fn construct(nested: Nested, parts: Vec<Expr>) -> Checked {
    checked(nested).map(|ty| call(NestedFunction::Construct, ty, parts, Type::Nested(ty)))
}

pub(super) fn row(fields: Vec<Typed>) -> Checked {
    let types = fields.iter().enumerate().map(|(at, it)| (format!("EXPR${at}"), it.ty));
    construct(Nested::Row(types.collect()), fields.into_iter().map(|it| it.expr).collect())
}

pub(super) fn array(items: Vec<Typed>) -> Checked {
    let (items, ty) = unify_choices(items)?;
    construct(Nested::Array(ty), items)
}

pub(super) fn map(parts: Vec<Typed>) -> Checked {
    if parts.is_empty() || parts.len() % 2 == 1 {
        return Err("a map is written like MAP['a', 1, 'b', 2]".into());
    }
    let every_other = |first| unify_choices(parts.iter().skip(first).step_by(2).cloned().collect());
    let ((keys, key), (values, value)) = (every_other(0)?, every_other(1)?);
    construct(
        Nested::Map(key, value),
        keys.into_iter().zip(values).flat_map(<[_; 2]>::from).collect(),
    )
}

pub(super) fn field(row: Typed, name: &str) -> Checked {
    let found = row.ty.nested().and_then(|ty| {
        let Nested::Row(fields) = &*ty else { return None };
        let named = (0..fields.len()).filter(|&at| is_same_name(&fields[at].0, name));
        named.min_by_key(|&at| fields[at].0 != name).map(|at| (ty, at, fields[at].1))
    });
    let (of, at, ty) = found.ok_or_else(|| format!("{} has no field {name}", row.ty))?;
    Ok(call(NestedFunction::Field(at), of, vec![row.expr], ty))
}

pub(super) fn element(whole: Typed, index: Typed) -> Checked {
    let (index, ty) = match whole.ty.nested().as_deref() {
        Some(Nested::Array(_)) if matches!(index.expr, Expr::Literal(Value::Integer(..=0))) => {
            return Err("an array's items are counted from 1".into());
        }
        Some(&Nested::Array(item)) => (index.widen(Type::BIGINT)?, item),
        Some(&Nested::Map(Type::Integer(_), value)) => (index.widen(Type::BIGINT)?, value),
        Some(&Nested::Map(key, value)) => {
            check_exact(index.ty, key)?;
            (index.widen(key)?, value)
        }
        _ => return Err(format!("only an array or a map has elements, and this is {}", whole.ty)),
    };
    let of = whole.ty.nested().expect("it has elements");
    Ok(call(NestedFunction::Element, of, vec![whole.expr, index], ty))
}

/// Binds a call, if it is of one of their functions.
pub(super) fn function(name: &str, args: &[Typed]) -> Option<Checked> {
    if name == "ROW" && !args.is_empty() {
        return Some(row(args.into()));
    }
    let (whole, of) = args.first().and_then(|it| Some((it.clone(), it.ty.nested()?)))?;
    Some(match (name, &*of, &args[1..]) {
        ("CARDINALITY", Nested::Array(_) | Nested::Map(..), []) => {
            Ok(call(NestedFunction::Cardinality, of, vec![whole.expr], Type::Integer(32)))
        }
        ("ARRAY_CONTAINS", &Nested::Array(item), [sought]) => contains(whole, item, sought.clone()),
        ("MAP_KEYS" | "MAP_VALUES", Nested::Map(..), []) => {
            let at = usize::from(name == "MAP_VALUES");
            let ty = Nested::Array(of.part_types()[at]).into();
            Ok(call(NestedFunction::MapParts(at), of, vec![whole.expr], ty))
        }
        _ => return None,
    })
}

fn contains(array: Typed, item: Type, sought: Typed) -> Checked {
    let types = [item, sought.ty];
    let (mut both, ty) = unify_choices(vec![Typed::new(Expr::Column(0), item), sought])?;
    types.into_iter().try_for_each(|it| check_exact(it, ty))?;
    let of = NestedType::from(Nested::Array(ty));
    both[0] = array.cast(Type::Nested(of)).expr;
    Ok(call(NestedFunction::Contains, of, both, Type::Boolean))
}

/// Refuses to put values of this type in order.
pub(super) fn check_order(ty: Type) -> Checked<()> {
    ty.nested().map_or(Ok(()), |_| Err(format!("values of {ty} have no order")))
}

/// Refuses to compare values of one type as another, if a decimal in them would lose places.
pub(super) fn check_exact(from: Type, to: Type) -> Checked<()> {
    match (from, to) {
        (Type::Decimal(_, had), Type::Decimal(_, kept)) if kept < had => Err(format!(
            "{from} would lose places as {to}, so they cannot be compared exactly here; CAST both to one type"
        )),
        (Type::Nested(from), Type::Nested(to)) => {
            from.pair_with(&to).into_iter().flatten().try_for_each(|it| check_exact(it.0, it.1))
        }
        _ => Ok(()),
    }
}

/// The fields of a value that is a row.
fn fields_of(row: &Typed) -> Option<Vec<Typed>> {
    let of = row.ty.nested().filter(|it| matches!(**it, Nested::Row(_)))?;
    let field = |(at, ty): (usize, Type)| match &row.expr {
        Expr::Call(Function::Nested((NestedFunction::Construct, _)), parts) => {
            Typed::new(parts[at].clone(), ty)
        }
        whole => call(NestedFunction::Field(at), of, vec![whole.clone()], ty),
    };
    Some(of.part_types().into_iter().enumerate().map(field).collect())
}

/// Whether two lists of values are equal, which is unknown if only a null could tell them apart.
pub(super) fn are_fields_equal(one: Typed, other: Typed) -> Checked {
    match fields_of(&one).zip(fields_of(&other)).filter(|it| it.0.len() == it.1.len()) {
        Some((own, others)) => {
            let all = own.into_iter().zip(others).map(|it| are_fields_equal(it.0, it.1));
            uniform(Function::And, all.collect::<Checked<_>>()?, Type::Boolean, Type::Boolean)
        }
        None => compare(Comparison::Equal, one, other),
    }
}
