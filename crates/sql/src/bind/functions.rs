//! Scalar functions, by their names.

use super::operators::{Checked, arithmetic, case, compare, uniform, unify_choices};
use super::zone::instant_type;
use super::{Typed, nested};
use crate::expr::{
    Arithmetic, Comparison, Expr, Function, Hash, Math, Regexp, RegexpFunction, Rounding,
    TextFunction,
};
use crate::value::decimal::MAX_PRECISION;
use crate::value::time::DAY_MS;
use crate::value::time::{self, Unit};
use crate::value::{Type, Value, Zone};

const INT: Type = Type::Integer(32);

pub(super) fn call(name: &str, args: Vec<Typed>) -> Checked {
    let math =
        |function| uniform(Function::Math(function), args.clone(), Type::Double, Type::Double);
    let choice =
        |function| unify_choices(args.clone()).map(|(args, ty)| Typed::call(function, args, ty));
    match (name, &args[..]) {
        ("COALESCE", [_, ..]) | ("IFNULL", [_, _]) => choice(Function::Coalesce),
        ("GREATEST" | "LEAST", [_, ..]) => {
            let chosen =
                choice(if name == "LEAST" { Function::Least } else { Function::Greatest })?;
            nested::check_order(chosen.ty).map(|()| chosen)
        }
        ("IF", [condition, _, _]) => case(vec![condition.clone()], args[1..].into()),
        ("NULLIF", [value, other]) => case(
            vec![compare(Comparison::Equal, value.clone(), other.clone())?],
            vec![Typed::new(Expr::NULL, Type::Null), value.clone()],
        ),
        ("ABS", [value]) if value.ty.is_number() => {
            Ok(with_other_sign(Function::Abs, value.clone()))
        }
        ("MOD", [left, right]) => arithmetic(Arithmetic::Remainder, left.clone(), right.clone()),
        ("CEILING", [value]) => round(Rounding::Up, value.clone(), 0),
        ("ROUND", [value]) => round(Rounding::Nearest, value.clone(), 0),
        ("ROUND", [value, places]) => {
            round(Rounding::Nearest, value.clone(), constant_integer(places)?)
        }
        ("POWER", [_, _]) => math(Math::Power),
        ("SQRT", [_]) => math(Math::Sqrt),
        ("EXP", [_]) => math(Math::Exp),
        ("LN", [_]) => math(Math::Ln),
        ("LOG10", [_]) => math(Math::Log10),
        ("TO_TIMESTAMP", [text]) if text.ty == Type::Text => {
            Ok(Typed::call(Function::ParseTime(()), [text.expr.clone()], Type::Timestamp))
        }
        ("TO_TIMESTAMP_LTZ", [count, precision]) if count.ty.is_number() => {
            match constant_integer(precision)? {
                precision @ (0 | 3) => epoch_time(count.clone(), 3 - precision as u32),
                _ => Err("the precision is 0 for seconds, or 3 for milliseconds".into()),
            }
        }
        ("DATE_FORMAT", [time, pattern]) => {
            let pattern = time::strftime_pattern(&constant_text(pattern)?).map_err(|part| {
                format!("a pattern may have yyyy, yy, MM, dd, HH, mm, ss and SSS, but not {part}")
            })?;
            uniform(Function::FormatTime(pattern), vec![time.clone()], Type::Timestamp, Type::Text)
        }
        ("CONVERT_TZ", [_, zones @ ..]) if zones.len() == 2 => {
            for zone in zones.iter().filter_map(|it| constant_text(it).ok()) {
                Zone::named(&zone)?;
            }
            uniform(Function::ConvertZone(()), args.clone(), Type::Text, Type::Text)
        }
        ("SHA2", [text, bits]) => match constant_integer(bits)? {
            bits @ (224 | 256 | 384 | 512) => call(&format!("SHA{bits}"), vec![text.clone()]),
            _ => Err("SHA2 has 224, 256, 384 or 512 bits".into()),
        },
        (_, [_]) if let Some(hash) = Hash::named(name) => {
            uniform(Function::Hash(hash), args.clone(), Type::Text, Type::Text)
        }
        _ if let Some(call) = nested::function(name, &args) => call,
        (_, [time]) if Unit::named(name).is_some() => extract(name, time.clone()),
        _ => call_on_text(name, &args),
    }
}

/// The time of a count whose unit is ten to the power of `places` milliseconds.
fn epoch_time(count: Typed, places: u32) -> Checked {
    let function = Function::EpochTime(places as i32 - i32::from(count.ty.scale()));
    Ok(Typed::call(function, [count.expr], instant_type()))
}

/// The `texts` are the arguments that the function takes for each row.
fn regexp(function: RegexpFunction, pattern: &Typed, texts: Vec<Typed>, ty: Type) -> Checked {
    let text = constant_text(pattern)?;
    let group = if let RegexpFunction::Extract(group) = function { group } else { 0 };
    let regexp = Regexp::try_from(text)?;
    match group < regexp.groups() {
        true => uniform(Function::Regexp((function, Box::new(regexp))), texts, Type::Text, ty),
        false => Err(format!("the pattern has no group {group}")),
    }
}

fn call_on_text(name: &str, args: &[Typed]) -> Checked {
    // The first so many arguments are text, and the rest are integers.
    let call = |function, args: &[Typed], texts: usize, ty| {
        let widen = |(at, arg): (usize, &Typed)| {
            arg.clone().widen(if at < texts { Type::Text } else { Type::BIGINT })
        };
        Ok(Typed::call(
            Function::Text(function),
            args.iter().enumerate().map(widen).collect::<Checked<Vec<_>>>()?,
            ty,
        ))
    };
    match (name, args.len()) {
        ("CONCAT", 1..) => call(TextFunction::Concat, args, args.len(), Type::Text),
        ("UPPER", 1) => call(TextFunction::Upper, args, 1, Type::Text),
        ("LOWER", 1) => call(TextFunction::Lower, args, 1, Type::Text),
        ("CHAR_LENGTH" | "CHARACTER_LENGTH", 1) => call(TextFunction::Length, args, 1, INT),
        ("BTRIM" | "LTRIM" | "RTRIM", 1 | 2) => {
            let args = [args, &[Typed::new(Expr::Literal(Value::text(" ")), Type::Text)]].concat();
            call(
                TextFunction::Trim { start: name != "RTRIM", end: name != "LTRIM" },
                &args[..2],
                2,
                Type::Text,
            )
        }
        ("SUBSTRING", 2 | 3) => call(TextFunction::Substring, args, 1, Type::Text),
        ("LOCATE", 2) => call(TextFunction::Position, args, 2, INT),
        ("REPLACE", 3) => call(TextFunction::Replace, args, 3, Type::Text),
        ("SPLIT_INDEX", 3) => call(TextFunction::SplitIndex, args, 2, Type::Text),
        ("REGEXP", 2) => regexp(RegexpFunction::Matches, &args[1], args[..1].into(), Type::Boolean),
        ("REGEXP_EXTRACT", 2 | 3) => {
            let group = args.get(2).map_or(Ok(0), constant_integer)?;
            let group =
                group.try_into().map_err(|_| format!("the pattern has no group {group}"))?;
            regexp(RegexpFunction::Extract(group), &args[1], args[..1].into(), Type::Text)
        }
        ("REGEXP_REPLACE", 3) => {
            let texts = vec![args[0].clone(), args[2].clone()];
            regexp(RegexpFunction::Replace, &args[1], texts, Type::Text)
        }
        ("JSON_VALUE", 2) => {
            let path = json_path(&constant_text(&args[1])?)
                .ok_or("a path is written like '$.items[0].price'")?;
            call(TextFunction::JsonValue(path), &args[..1], 1, Type::Text)
        }
        ("TUMBLE" | "HOP" | "CUMULATE" | "SESSION", _) => Err(format!(
            "write FROM TABLE({name}(TABLE name, DESCRIPTOR(time), ...)), and GROUP BY window_start, window_end"
        )),
        _ => {
            let types = Vec::from_iter(args.iter().map(|it| it.ty.to_string())).join(", ");
            Err(format!("there is no function {name}({types}); docs/sql.md lists the functions"))
        }
    }
}

fn json_path(path: &str) -> Option<Vec<String>> {
    let steps = path.strip_prefix('$')?.replace('[', ".[");
    let mut steps = steps.split('.');
    steps.next().filter(|it| it.is_empty())?;
    let step = |step: &str| match step.strip_prefix('[') {
        Some(index) => index.strip_suffix(']')?.parse::<usize>().ok().map(|_| index.into()),
        None => (!step.is_empty() && !step.contains([']', '*', '"', '\''])).then(|| step.into()),
    };
    steps.map(step).collect()
}

pub(super) fn constant_text(arg: &Typed) -> Checked<String> {
    let value = arg.expr.columns().is_empty().then(|| arg.expr.eval(&[]).ok()).flatten();
    match value.as_deref() {
        Some(Value::Text(text)) => Ok(text.to_string()),
        _ => Err("a pattern or a path must be a constant in single quotes".into()),
    }
}

fn constant_integer(arg: &Typed) -> Checked<i64> {
    match (&arg.expr, arg.ty) {
        (Expr::Literal(Value::Integer(value)), Type::Integer(_)) => Ok(*value),
        _ => Err("the last argument must be a constant integer".into()),
    }
}

/// The least integer of a type has no opposite in that type.
pub(super) fn with_other_sign(function: Function, value: Typed) -> Typed {
    let ty = if let Type::Integer(_) = value.ty { Type::BIGINT } else { value.ty };
    Typed::call(function, [value.expr], ty)
}

pub(super) fn round(rounding: Rounding, value: Typed, places: i64) -> Checked {
    if !(-18..=MAX_PRECISION.into()).contains(&places) {
        return Err(format!("a number is rounded to between -18 and {MAX_PRECISION} places"));
    }
    let dropped = (i64::from(value.ty.scale()) - places).clamp(0, MAX_PRECISION.into()) as u32;
    let call = |unit, ty| {
        Typed::call(Function::Round(rounding), [value.expr.clone(), Expr::Literal(unit)], ty)
    };
    Ok(match value.ty {
        Type::Integer(_) | Type::Null => call(Value::Integer(10_i64.pow(dropped)), Type::BIGINT),
        Type::Double => call(Value::double(10_f64.powi(-places as i32))?, Type::Double),
        Type::Decimal(precision, scale) => {
            let kept = places.clamp(0, scale.into()) as u8;
            let precision = match rounding {
                Rounding::Down | Rounding::Up => precision,
                _ if places >= scale.into() => precision,
                _ => (precision - scale + kept + 1).min(MAX_PRECISION),
            };
            let ty = Type::Decimal(precision, kept);
            if rounding == Rounding::Nearest {
                // The places go at once, since at its own scale a number that is rounded up may not fit.
                let mut digits = value.expr;
                digits.shift((places as i32 - i32::from(scale)).min(0));
                digits.shift((-places as i32).max(0));
                return Ok(Typed::new(digits, ty));
            }
            call(Value::Decimal(10_i128.pow(dropped)), Type::Decimal(MAX_PRECISION, scale)).cast(ty)
        }
        other => return Err(format!("a number is needed here, and not {other}")),
    })
}

pub(super) fn extract(unit: &str, time: Typed) -> Checked {
    let unit = Unit::named(unit)
        .ok_or("the unit is YEAR, QUARTER, MONTH, WEEK, DAY, DOW, DOY, HOUR, MINUTE or SECOND")?;
    uniform(Function::Extract(unit), vec![time], Type::Timestamp, Type::BIGINT)
}

fn length_of(unit: &str) -> Checked<Expr> {
    Ok(Expr::integer(
        Unit::named(unit)
            .and_then(Unit::length_ms)
            .ok_or("the unit is DAY, HOUR, MINUTE or SECOND")?,
    ))
}

pub(super) fn round_time(rounding: Rounding, time: Typed, unit: &str) -> Checked {
    if let zoned @ Type::Zoned(_) = time.ty {
        let local = time.clone().cast(Type::Timestamp);
        let rounded = round_time(rounding, local.clone(), unit)?;
        if length_of(unit)? == Expr::integer(DAY_MS) {
            return Ok(rounded.cast(zoned));
        }
        // A local time may come twice, so it is the instant that is moved.
        let [subtract, add] =
            [Arithmetic::Subtract, Arithmetic::Add].map(|it| Function::Arithmetic(it, 0));
        let distance = Typed::call(subtract, [rounded.expr, local.expr], Type::Interval);
        return Ok(Typed::call(add, [time.expr, distance.expr], zoned));
    }
    let ty = if time.ty == Type::Date { Type::Date } else { Type::Timestamp };
    Ok(Typed::call(Function::Round(rounding), [time.widen(Type::Timestamp)?, length_of(unit)?], ty))
}

pub(super) fn time_between(unit: &str, mut times: Vec<Typed>) -> Checked {
    times.reverse();
    let ty = times.iter().map(|it| it.ty).find(|it| matches!(it, Type::Zoned(_)));
    let ms = uniform(
        Function::Arithmetic(Arithmetic::Subtract, 0),
        times,
        ty.unwrap_or(Type::Timestamp),
        Type::BIGINT,
    )?;
    arithmetic(Arithmetic::Divide, ms, Typed::new(length_of(unit)?, Type::BIGINT))
}

pub(super) fn add_time(unit: &str, count: Typed, time: Typed) -> Checked {
    arithmetic(
        Arithmetic::Add,
        time,
        arithmetic(Arithmetic::Multiply, count, Typed::new(length_of(unit)?, Type::Interval))?,
    )
}
