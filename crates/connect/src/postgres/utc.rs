//! Bringing times to UTC for the types that have no zone, from whose text Postgres would just drop an offset.
//! Postgres does the converting, so every spelling and every zone that it knows will do.

use futures::future::join3;
use tokio_postgres::Error;

use super::columns::{Cell, Column, Kind, Rules, lacks_offset};
use super::session::Session;

/// The session's own zone is put back, since the table's defaults and triggers may go by it.
const ENTER: &str = "SAVEPOINT utc; SET LOCAL TimeZone = 'UTC'; SET LOCAL DateStyle = 'ISO'";
const LEAVE: &str = "ROLLBACK TO utc; RELEASE utc";

/// No cast converts an array of times. So its text, with a gap for each time, keeps its dimensions and its nulls.
const TIMES: &str = "format(
    regexp_replace(it::timetz[]::text, '[0-9]+:[0-9]+:[0-9][^,}]*', '%s', 'g'),
    VARIADIC ARRAY(
        SELECT CASE extract(timezone FROM t) WHEN 0 THEN t::time ELSE (t AT TIME ZONE 'UTC')::time END
        FROM unnest(it::timetz[]) WITH ORDINALITY e(t, at) WHERE t IS NOT NULL ORDER BY at))";

/// `cells` has one for each column of each row. It asks nothing if all times are plainly in UTC.
pub async fn convert(
    session: &Session,
    columns: &[Column],
    cells: &mut [Cell<'_>],
) -> Result<(), Error> {
    for (at, column) in columns.iter().enumerate() {
        let Some(conversion) = conversion(column) else { continue };
        let own = cells.iter_mut().skip(at).step_by(columns.len());
        let times = Vec::from_iter(own.filter_map(|cell| match cell {
            Cell::Text(text) if !is_plain(column.kind, text) => Some(text),
            _ => None,
        }));
        if times.is_empty() {
            continue;
        }
        let texts = Vec::from_iter(times.iter().map(|it| it.to_string()));
        let sql = format!(
            "SELECT {conversion}::text FROM unnest($1) WITH ORDINALITY n(it, place) ORDER BY place"
        );
        let (entered, converted, left) = join3(
            session.batch_execute(ENTER),
            session.query(&sql, &[&texts]),
            session.batch_execute(LEAVE),
        )
        .await;
        for (time, row) in times.into_iter().zip(entered.and(left).and(converted)?) {
            *time = row.get::<_, String>(0).into();
        }
    }
    Ok(())
}

fn conversion(column: &Column) -> Option<&'static str> {
    match (column.kind, column.is_array) {
        _ if column.rules < Rules::Present => None,
        (Kind::Timestamp, false) => Some("it::timestamptz::timestamp"),
        (Kind::Timestamp, true) => Some("it::timestamptz[]::timestamp[]"),
        (Kind::Date, false) => Some("it::timestamptz::date"),
        (Kind::Date, true) => Some("it::timestamptz[]::date[]"),
        (Kind::Time, false) => Some("(it::timetz AT TIME ZONE 'UTC')::time"),
        (Kind::Time, true) => Some(TIMES),
        _ => None,
    }
}

fn is_plain(kind: Kind, text: &str) -> bool {
    let text = text.strip_suffix('Z').unwrap_or(text);
    match kind {
        Kind::Time => text.bytes().all(|it| it.is_ascii_digit() || b":.{},\"".contains(&it)),
        _ => lacks_offset(text),
    }
}
