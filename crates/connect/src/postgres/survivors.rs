//! Telling which of a compacted stream's records were outdated by others that are gone.
//!
//! Compaction goes by partition and by a record's key. So the last survivor for a row need not be its last
//! record: a later one may have been in another partition, or have had another key. The table had all records,
//! so it tells.

use std::collections::HashSet;

use tokio_postgres::Error;

use super::columns::{Cell, Column, push_cells};
use super::old_keys::{Move, OldKeys, parameters};
use super::quote;
use super::session::Session;
use crate::sink::Row;

impl OldKeys {
    /// The new keys of those `readings` that shared a row with another. That row shows only one of them.
    pub async fn shared_keys(
        &self,
        session: &Session,
        readings: &[Move],
    ) -> Result<HashSet<Vec<String>>, Error> {
        let (old, new) = (self.names("old"), self.names("new"));
        let sql = format!(
            "SELECT place FROM (
                 SELECT place, min(ROW({new})::text) OVER w <> max(ROW({new})::text) OVER w AS is_shared
                 FROM ({}) r WINDOW w AS (PARTITION BY {old})) s WHERE is_shared",
            self.readings()
        );
        let texts = self.texts(readings);
        let rows = session.query(&sql, &parameters(&texts)).await?;
        let new_key = |place: i32| readings[place as usize - 1][texts.len() / 2..].to_vec();
        Ok(rows.iter().map(|it| new_key(it.get(0))).collect())
    }

    /// Whether the table, before its conversion, has what each of these records wrote by the old rules.
    pub async fn are_shown(
        &self,
        session: &Session,
        table: &str,
        rows: &[&Row],
    ) -> Result<Vec<bool>, Error> {
        let columns = self.columns();
        // A letter says whether a cell is absent or null, or has the value that follows.
        let mut texts = vec![Vec::new(); columns.len()];
        let mut is_shown = Vec::new();
        for row in rows {
            let mut cells = Vec::new();
            // The old rules cannot have written it, so the present ones have.
            is_shown.push(push_cells(columns, row, &mut cells).is_err());
            for (texts, cell) in texts.iter_mut().zip(cells) {
                texts.push(match cell {
                    Cell::Absent => "a".into(),
                    Cell::Null => "n".into(),
                    Cell::Text(text) => format!("v{text}"),
                });
            }
        }
        let agrees = |(Column { name, type_name, is_key, .. }, at): (&Column, usize)| {
            let (own, given) = (format!("t.{}", quote(name)), format!("r.c{at}"));
            let value = format!("substr({given}, 2)::{type_name}");
            match is_key {
                true => format!("{own} = CASE left({given}, 1) WHEN 'v' THEN {value} END"),
                // Some types have no equality.
                false => format!(
                    "CASE {given} WHEN 'a' THEN true WHEN 'n' THEN {own} IS NULL ELSE {own}::text = {value}::text END"
                ),
            }
        };
        let list =
            |item: fn(usize) -> String| Vec::from_iter((1..=columns.len()).map(item)).join(", ");
        let sql = format!(
            "SELECT r.place FROM unnest({}) WITH ORDINALITY r({}, place) JOIN {table} t ON {}",
            list(|at| format!("${at}")),
            list(|at| format!("c{at}")),
            Vec::from_iter(columns.iter().zip(1..).map(agrees)).join(" AND ")
        );
        for found in session.query(&sql, &parameters(&texts)).await? {
            is_shown[found.get::<_, i64>(0) as usize - 1] = true;
        }
        Ok(is_shown)
    }
}
