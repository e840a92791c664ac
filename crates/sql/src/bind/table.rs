//! `CREATE TABLE`, and fitting a result to the table that it is inserted into.

use sqlparser::ast::{self, Ident, Spanned};
use tagline_batch::KeyFormat;
use tagline_stream::{UNCLEAR_UNIT, has_unclear_unit, millis};

use super::expr::Binder;
use super::from_schema::{self, StreamSchema};
use super::zone::instant_type;
use super::{Column, Relation, literal, resolve, startup, time_of};
use crate::error::{Result, refuse};
use crate::expr::Expr;
use crate::parse::{Element, Setting};
use crate::plan::{Node, Operator, Origin, Table};
use crate::run::binary;
use crate::value::Type;
use crate::value::json::Field;

const KEY_FORMAT: &str = "key.format";
const IDLE_TIMEOUT: &str = "scan.watermark.idle-timeout";
/// Each record shows its own format, so the first three differ only for a query that writes the table.
const FORMATS: &[&str] =
    &["json", "avro-confluent", "protobuf", "debezium-json", "debezium-avro-confluent"];
/// Flink's options that say what is so anyway, each with the values that do.
const IMPLIED_OPTIONS: [(&str, &[&str]); 3] =
    [("connector", &["kafka", "upsert-kafka"]), ("format", FORMATS), ("value.format", FORMATS)];

/// The stream that a table describes, and whether it takes its columns from that stream's schema if there is one.
pub(crate) fn stream_of<'a>(
    name: &'a Ident,
    elements: &[Element],
    options: &'a [Setting],
) -> (&'a str, bool) {
    let topic = options.iter().find(|it| it.name == "topic");
    let has_fields = elements.iter().any(|it| matches!(it, Element::Field { .. }));
    (topic.map_or(&name.value, |it| &it.value), !has_fields)
}

pub(crate) fn table(
    name: &Ident,
    elements: &[Element],
    options: &[Setting],
    schema: Option<&StreamSchema>,
) -> Result<(Relation, Table)> {
    let mut table = Table { stream: name.value.clone(), ..Table::default() };
    let (mut columns, mut keys, mut watermarks) = (Vec::<Column>::new(), Vec::new(), Vec::new());
    let stream = stream_of(name, elements, options).0;
    if let Some(schema) = schema {
        let is_debezium = options
            .iter()
            .any(|it| it.name.ends_with("format") && FORMATS[3..].contains(&&*it.value));
        let fields = from_schema::columns(schema, is_debezium).or_else(|why| {
            refuse(name.span, format!("the schema of {stream} gives no columns: {why}"))
        })?;
        for (name, ty) in fields {
            columns.push(Column::new(&name, ty));
            table.columns.push((Field { name, ty, is_required: false }, Origin::Field));
        }
    } else if elements.is_empty() {
        return refuse(
            name.span,
            format!("{name} needs columns, since the registry has no subject {stream}-value"),
        );
    }
    for element in elements {
        let (name, ty, is_required, origin) = match element {
            Element::Field { name, ty, is_required, is_key } => {
                keys.extend(is_key.then_some(std::slice::from_ref(name)));
                (name, literal::data_type(ty, name.span)?, *is_required, Origin::Field)
            }
            Element::Computed(name, expr)
                if expr.to_string().eq_ignore_ascii_case("PROCTIME()") =>
            {
                (name, instant_type(), false, Origin::Logged)
            }
            Element::Computed(name, expr) => {
                let value = Binder::new(&columns).bind(expr)?;
                (name, value.ty, false, Origin::Computed(value.expr))
            }
            Element::PrimaryKey(names) => {
                keys.push(names);
                continue;
            }
            Element::Watermark(column, expr) => {
                watermarks.push((column, &**expr));
                continue;
            }
        };
        if columns.iter().any(|it| it.name == name.value) {
            return refuse(name.span, format!("there is a column {name} already"));
        }
        columns
            .push(Column { is_arrival: origin == Origin::Logged, ..Column::new(&name.value, ty) });
        table.columns.push((Field { name: name.value.clone(), ty, is_required }, origin));
    }

    if let Some(second) = keys.get(1).map(|it| &it[0]).or(watermarks.get(1).map(|it| it.0)) {
        return refuse(second.span, "a table has at most one PRIMARY KEY and one WATERMARK");
    }
    for name in keys.into_iter().flatten() {
        let at = resolve(&columns, None, name)?;
        let (field, Origin::Field) = &mut table.columns[at] else {
            return refuse(name.span, "a computed column cannot be part of a key");
        };
        if field.ty.nested().is_some() {
            return refuse(name.span, "a row, an array or a map cannot be part of a key");
        }
        field.is_required = true;
        table.primary_key.push(at);
    }
    match watermarks.pop() {
        Some((name, expr)) => table.watermark = Some(watermark(&mut columns, name, expr)?),
        None => columns.iter_mut().filter(|it| it.is_arrival).for_each(|it| it.time = Some((0, 0))),
    }
    set_options(&mut table, options)?;
    table.startup = startup::startup(options, !table.primary_key.is_empty())?;
    let node = Node {
        operator: Operator::Scan(table.clone()),
        inputs: Vec::new(),
        keys: 0,
        width: columns.len(),
    };
    Ok((Relation { node, columns }, table))
}

fn set_options(table: &mut Table, options: &[Setting]) -> Result<()> {
    for Setting { name, value, span } in options {
        if options.iter().any(|it| it.name == *name && it.value != *value) {
            return refuse(*span, format!("'{name}' is given two values"));
        } else if name == "connector" && value == "upsert-kafka" && table.primary_key.is_empty() {
            return refuse(*span, "a table of 'upsert-kafka' needs a PRIMARY KEY");
        }
        if matches!(name.as_str(), "format" | "value.format") {
            table.format = value.trim_end_matches("-confluent").parse().unwrap_or_default();
            table.is_debezium = FORMATS[3..].contains(&value.as_str());
            if table.is_debezium && table.primary_key.is_empty() {
                return refuse(*span, format!("a table of '{value}' needs a PRIMARY KEY"));
            }
        }
        if name == KEY_FORMAT {
            table.key_encoding = value.trim_end_matches("-confluent").parse().unwrap_or_default();
        }
        match IMPLIED_OPTIONS.iter().find(|(implied, _)| implied == name) {
            Some((_, values)) if values.contains(&value.as_str()) => {}
            Some((_, values)) => {
                return refuse(*span, format!("'{name}' can only be '{}'", values.join("' or '")));
            }
            None if name.contains("avro-confluent.") || name.contains("protobuf.") => {
                let advice = "schemas come from the cluster's own registry, and `tagline stream alter --protobuf` names the message of bare Protobuf";
                return refuse(*span, format!("'{name}' is not supported: {advice}"));
            }
            None if startup::is_option(name) => {}
            None if name == "topic" => table.stream.clone_from(value),
            None if name == KEY_FORMAT => {
                table.key_format = key_format(table, value)
                    .or_else(|why| refuse(*span, format!("'{name}' {why}")))?;
            }
            None if name == IDLE_TIMEOUT && has_unclear_unit(value) => {
                return refuse(*span, UNCLEAR_UNIT);
            }
            None if name == IDLE_TIMEOUT => match humantime::parse_duration(value) {
                // As in Flink, zero turns it off.
                Ok(timeout) => {
                    table.idle_timeout_ms =
                        Some(millis(timeout).unsigned_abs()).filter(|&ms| ms > 0)
                }
                Err(_) => return refuse(*span, format!("'{name}' is a duration, such as '30s'")),
            },
            None => {
                return refuse(
                    *span,
                    format!(
                        "'{name}' is not supported. A table needs no options, and can have 'topic', 'scan.startup.mode', '{KEY_FORMAT}' and '{IDLE_TIMEOUT}'"
                    ),
                );
            }
        }
    }
    Ok(())
}

/// A key of several columns is always a JSON object, and so needs no format.
fn key_format(table: &Table, name: &str) -> std::result::Result<Option<KeyFormat>, &'static str> {
    match (name, &table.primary_key[..]) {
        (_, []) => Err("is only for a table with a PRIMARY KEY"),
        ("json" | "avro-confluent" | "protobuf", key) => {
            Ok((key.len() == 1).then_some(KeyFormat::Json))
        }
        ("raw", &[at]) if table.columns[at].0.ty == Type::Text => Ok(Some(KeyFormat::Raw)),
        ("raw", _) => Err(
            "can be 'raw' only for a key of one STRING, since keys are never binary. Leave it out for keys that are text",
        ),
        _ => Err("can only be 'json', 'avro-confluent', 'protobuf' or 'raw'"),
    }
}

fn watermark(columns: &mut [Column], name: &Ident, expr: &ast::Expr) -> Result<(usize, i64)> {
    let at = resolve(columns, None, name)?;
    if columns[at].ty.in_utc() != Type::Timestamp {
        return refuse(
            name.span,
            format!(
                "a watermark is for a TIMESTAMP. If {name} is milliseconds, add a column `AS TO_TIMESTAMP_LTZ({name}, 3)`"
            ),
        );
    }
    columns[at].time = Some((0, 0));
    match time_of(&Binder::new(columns).bind(expr)?.expr, columns) {
        Some((_, lead_ms @ ..=0, _)) => Ok((at, lead_ms.saturating_neg())),
        _ => {
            refuse(expr.span(), format!("a watermark is written like {name} - INTERVAL '5' SECOND"))
        }
    }
}

/// The result's rows as those of the table, and that table without its computed columns. Its columns are filled
/// in the order of `names`, or in their own.
pub(crate) fn fit(
    result: Relation,
    mut table: Table,
    name: &Ident,
    names: &[Ident],
) -> Result<(Node, Table)> {
    if table.is_debezium {
        return refuse(
            name.span,
            format!("{name} has Debezium's change events, which cannot be written"),
        );
    } else if let Err(why) = binary::check_schemas(&table) {
        return refuse(name.span, format!("{name} cannot be written as {why}"));
    }
    let is_field = |(_, origin): &(Field, Origin)| *origin == Origin::Field;
    table.primary_key = table
        .primary_key
        .iter()
        .map(|&at| table.columns[..at].iter().filter(|it| is_field(it)).count())
        .collect();
    table.columns.retain(is_field);
    table.watermark = None;
    let columns =
        Vec::from_iter(table.columns.iter().map(|(field, _)| Column::new(&field.name, field.ty)));
    let targets: Vec<_> = match names {
        [] => (0..columns.len()).collect(),
        _ => names.iter().map(|it| resolve(&columns, None, it)).collect::<Result<_>>()?,
    };
    if targets.len() != result.columns.len() {
        return refuse(
            name.span,
            format!(
                "{name} takes {} columns, and the query gives {}",
                targets.len(),
                result.columns.len()
            ),
        );
    } else if table.primary_key.is_empty() && result.node.is_updating() {
        return refuse(
            name.span,
            format!(
                "this query changes rows that it has given, so {name} needs a PRIMARY KEY to upsert them by"
            ),
        );
    }
    let mut exprs = vec![Expr::NULL; columns.len()];
    for (at, (given, target)) in result.columns.iter().zip(targets).enumerate() {
        let Column { name: column, ty, .. } = &columns[target];
        if exprs[target] != Expr::NULL {
            return refuse(names[at].span, format!("{column} is named twice"));
        } else if !fits(given.ty, *ty) {
            return refuse(
                name.span,
                format!(
                    "{column} of {name} is {ty}, and column {} of the query is {}; CAST may convert it",
                    at + 1,
                    given.ty
                ),
            );
        }
        exprs[target] = given.at(at).cast(*ty).expr;
    }
    Ok((result.node.project(exprs), table))
}

/// Whether values can be inserted into a column without `CAST`.
fn fits(given: Type, column: Type) -> bool {
    match (given, column) {
        (Type::Nested(given), Type::Nested(column)) => {
            given.pair_with(&column).is_some_and(|parts| parts.iter().all(|it| fits(it.0, it.1)))
        }
        (Type::Double | Type::Decimal(_, 1..), Type::Integer(_)) => false,
        (Type::Timestamp | Type::Zoned(_), Type::Date) => false,
        _ => given.common(column).is_some(),
    }
}
