//! A table's options that say where a query starts to read it.

use std::collections::BTreeMap;

use crate::error::{Result, SqlError, refuse};
use crate::parse::Setting;

const MODE: &str = "scan.startup.mode";
const TIME: &str = "scan.startup.timestamp-millis";
const OFFSETS: &str = "scan.startup.specific-offsets";
const GROUP: &str = "properties.group.id";
const RESET: &str = "properties.auto.offset.reset";
/// Each option but the mode, and the mode that it is for.
const DETAILS: [(&str, &str); 4] = [
    (TIME, "timestamp"),
    (OFFSETS, "specific-offsets"),
    (GROUP, "group-offsets"),
    (RESET, "group-offsets"),
];

/// Where a new query starts in each partition of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Startup {
    /// At the oldest record that is kept.
    #[default]
    Earliest,
    /// After the last record.
    Latest,
    /// At the first record whose Kafka timestamp is at least this, in milliseconds.
    Timestamp(i64),
    /// At these offsets. Other partitions are read whole.
    Offsets(BTreeMap<u32, u64>),
    /// At a consumer group's committed offsets.
    Group {
        /// The group's id.
        id: String,
        /// Where to start in a partition for which it has no offset that is kept. Without this, the query is refused.
        reset: Option<Box<Startup>>,
    },
}

pub(super) fn is_option(name: &str) -> bool {
    name == MODE || DETAILS.iter().any(|it| it.0 == name)
}

pub(super) fn startup(options: &[Setting], has_key: bool) -> Result<Startup> {
    let option = |name: &str| options.iter().find(|it| it.name == name);
    let Some(&Setting { span, .. }) = options.iter().find(|it| is_option(&it.name)) else {
        return Ok(Startup::Earliest);
    };
    // As in Flink, a group needs no mode.
    let implied = if option(GROUP).is_some() { "group-offsets" } else { "earliest-offset" };
    let (mode, span) = option(MODE).map_or((implied, span), |it| (it.value.as_str(), it.span));
    let needed =
        |name| option(name).ok_or_else(|| SqlError::new(span, format!("'{mode}' needs '{name}'")));
    let startup = match mode {
        "earliest-offset" => Startup::Earliest,
        "latest-offset" => Startup::Latest,
        "timestamp" => {
            let Setting { value, span, .. } = needed(TIME)?;
            match value.trim().parse() {
                Ok(time @ 0..) => Startup::Timestamp(time),
                _ => {
                    return refuse(
                        *span,
                        format!("'{TIME}' is a whole number of milliseconds since 1970"),
                    );
                }
            }
        }
        "specific-offsets" => Startup::Offsets(offsets(needed(OFFSETS)?)?),
        "group-offsets" => {
            let reset = option(RESET).map(reset).transpose()?.flatten().map(Box::new);
            Startup::Group { id: needed(GROUP)?.value.clone(), reset }
        }
        _ => {
            let modes = "'earliest-offset', 'latest-offset', 'timestamp', 'group-offsets' or 'specific-offsets'";
            return refuse(span, format!("'{MODE}' can only be {modes}"));
        }
    };
    for (name, own_mode) in DETAILS.into_iter().filter(|it| it.1 != mode) {
        if let Some(it) = option(name) {
            return refuse(
                it.span,
                format!("'{name}' has no effect unless '{MODE}' is '{own_mode}', so leave it out"),
            );
        }
    }
    if has_key && startup != Startup::Earliest {
        return refuse(
            span,
            "a table with a PRIMARY KEY is always read from its oldest records, since they are its rows",
        );
    }
    Ok(startup)
}

fn reset(Setting { value, span, .. }: &Setting) -> Result<Option<Startup>> {
    match value.as_str() {
        "earliest" => Ok(Some(Startup::Earliest)),
        "latest" => Ok(Some(Startup::Latest)),
        "none" => Ok(None),
        _ => refuse(*span, format!("'{RESET}' can only be 'earliest', 'latest' or 'none'")),
    }
}

fn offsets(Setting { value, span, .. }: &Setting) -> Result<BTreeMap<u32, u64>> {
    let parse = |pair: &str| {
        let (partition, offset) = pair.strip_prefix("partition:")?.split_once(",offset:")?;
        Some((partition.parse().ok()?, offset.parse().ok()?))
    };
    let text = value.replace(char::is_whitespace, "");
    match text.split(';').map(parse).collect::<Option<BTreeMap<_, _>>>() {
        Some(offsets) if offsets.len() == text.split(';').count() => Ok(offsets),
        _ => refuse(
            *span,
            format!(
                "'{OFFSETS}' names each partition once, as in 'partition:0,offset:42;partition:1,offset:300'"
            ),
        ),
    }
}
