//! The table that gets the rows, and what Postgres's catalog says about it.

use tokio_postgres::types::{Oid, Type};

use super::columns::{Column, Kind, Rules, as_identifier};
use super::quote;
use super::session::Session;
use crate::sink::Stop;

/// It takes no lock, for which a frozen task could make it wait.
const FIND_TABLE: &str = "
    SELECT c.oid, n.nspname::text, c.relname::text, c.relkind IN ('r', 'p')
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.relname::text = $1 AND pg_table_is_visible(c.oid) OR n.nspname || '.' || c.relname = $1
    ORDER BY c.relname::text = $1 DESC LIMIT 1";

/// It gives nothing if the name is now another table's. A type is followed through all its domains and arrays.
/// Postgres has `rngmultitypid` only from version 14 on, so that is not named as a column.
const DESCRIBE: &str = "
    WITH RECURSIVE parts(oid) AS (
        SELECT $1 UNION ALL
        SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = parts.oid)) FROM parts
        WHERE (SELECT relkind FROM pg_class WHERE oid = parts.oid) = 'p'
    ), types(attnum, oid, modifier, is_array, depth) AS (
        SELECT attnum, atttypid, atttypmod, false, 0 FROM pg_attribute
        WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' UNION ALL
        SELECT attnum, coalesce(nullif(t.typbasetype, 0), t.typelem), greatest(modifier, t.typtypmod),
            is_array OR t.typbasetype = 0, depth + 1
        FROM types, LATERAL (SELECT * FROM pg_type WHERE oid = types.oid LIMIT 1) t
        WHERE t.typbasetype <> 0 OR t.typcategory = 'A' AND t.typelem <> 0
    )
    SELECT DISTINCT ON (attnum) a.attname::text, b.oid, b.is_array,
        a.atthasdef OR a.attidentity <> '' OR (SELECT typdefault IS NOT NULL FROM pg_type WHERE oid = a.atttypid),
        a.attidentity = 'a',
        (SELECT format_type(CASE WHEN b.is_array THEN typarray ELSE oid END, b.modifier) FROM pg_type
            WHERE oid = b.oid AND b.modifier >= 0 AND typcategory IN ('N', 'D', 'T')),
        (SELECT bool_and((SELECT relpersistence = 'p' AND relkind <> 'f' FROM pg_class WHERE oid = parts.oid)) FROM parts),
        row_security_active($1), a.atttypid, b.modifier, (SELECT relhasrules FROM pg_class WHERE oid = $1),
        format_type(a.atttypid, a.atttypmod),
        EXISTS (SELECT FROM pg_range r JOIN pg_type t ON t.oid = rngsubtype
            WHERE typcategory = 'D' AND b.oid IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid))
    FROM pg_attribute a JOIN types b USING (attnum)
    WHERE a.attrelid = $1 AND to_regclass($2) = $1
    ORDER BY attnum, depth DESC";

#[derive(Clone)]
pub struct Target {
    pub oid: Oid,
    pub schema: String,
    /// Quoted, and with its schema.
    pub name: String,
}

/// What a table is like while it is locked.
#[derive(Default)]
pub struct Description {
    pub columns: Vec<Column>,
    /// The type of each column.
    pub types: Vec<Oid>,
    /// Whether row-level security applies to the sink's user.
    pub has_row_security: bool,
    /// Whether it may have rules, as `CREATE RULE` makes them.
    pub is_rewritten: bool,
}

impl Target {
    pub async fn find(session: &Session, name: &str) -> Result<Self, Stop> {
        let row = session.query(FIND_TABLE, &[&name]).await?.pop().ok_or_else(|| {
            Stop::Failed(format!(
                "there is no table {name:?}. Create it first, and give its name in its own case, without quotes"
            ))
        })?;
        let name = format!("{}.{}", quote(row.get(1)), quote(row.get(2)));
        let target = Self { oid: row.get(0), schema: row.get(1), name };
        if row.get(3) { Ok(target) } else { Err(target.not_logged()) }
    }

    fn not_logged(&self) -> Stop {
        Stop::Failed(format!(
            "{} is not a logged table of this database, so its rows could be lost while the offsets are kept",
            self.name
        ))
    }

    /// Fails unless the table suits a sink with this key.
    pub async fn describe(&self, session: &Session, key: &[String]) -> Result<Description, Stop> {
        let column = |row: &tokio_postgres::Row| {
            let name: String = row.get(0);
            let is_key = key.iter().any(|it| as_identifier(it) == name);
            let type_name: String = row.get(11);
            let is_escaped =
                type_name.trim_end_matches("[]").rsplit('.').next() == Some("escaped_text");
            Column {
                is_key,
                rules: Rules::Present,
                type_name,
                name,
                kind: match kind(row.get(1), row.get(9)) {
                    Kind::Other if is_escaped => Kind::EscapedText,
                    Kind::Other if row.get(12) => Kind::TimeRange,
                    kind => kind,
                },
                is_array: row.get(2),
                has_default: row.get(3),
                is_fixed: row.get(4),
                rounded_to: row.get(5),
            }
        };
        let rows = session.query(DESCRIBE, &[&self.oid, &self.name]).await?;
        let columns = Vec::from_iter(rows.iter().map(column));
        let is_missing = |name: &&String| !columns.iter().any(|it| it.name == as_identifier(name));
        let problem = match key.iter().find(is_missing) {
            _ if columns.is_empty() => "was replaced, or has no column to write".into(),
            _ if !rows[0].get::<_, bool>(6) => return Err(self.not_logged()),
            Some(name) => format!("has no column {name:?} for --key"),
            None => {
                let types = rows.iter().map(|it| it.get(8)).collect();
                let (has_row_security, is_rewritten) = (rows[0].get(7), rows[0].get(10));
                return Ok(Description { columns, types, has_row_security, is_rewritten });
            }
        };
        Err(Stop::Failed(format!("table {} {problem}", self.name)))
    }
}

fn kind(oid: Oid, modifier: i32) -> Kind {
    match Type::from_oid(oid) {
        Some(Type::JSON | Type::JSONB) => Kind::Json,
        Some(Type::TIMESTAMPTZ) => Kind::Timestamptz,
        Some(Type::TIMESTAMP) => Kind::Timestamp,
        Some(Type::DATE) => Kind::Date,
        Some(Type::TIME) => Kind::Time,
        Some(Type::TIMETZ) => Kind::TimeWithOffset,
        Some(Type::INTERVAL) => Kind::Interval,
        Some(Type::BYTEA) => Kind::Bytes,
        Some(Type::INT2 | Type::INT4 | Type::INT8) => Kind::Integer,
        Some(Type::NUMERIC | Type::FLOAT4 | Type::FLOAT8) => Kind::Number,
        // The modifier counts four bytes of a header too.
        Some(Type::VARCHAR) if modifier > 4 => Kind::Varchar(modifier as usize - 4),
        Some(Type::NAME) => Kind::NAME,
        Some(Type::CHAR) => Kind::Truncating(1),
        _ => Kind::Other,
    }
}
