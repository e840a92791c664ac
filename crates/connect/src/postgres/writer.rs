//! Writing rows. Appended ones go by `COPY`. Upserts and deletions are one prepared statement each,
//! sent without waiting, so that they take effect in order and by Postgres's own idea of equal keys.

use std::collections::HashMap;
use std::error::Error as StdError;
use std::pin::pin;

use bytes::{Bytes, BytesMut};
use futures::stream::FuturesOrdered;
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Error, Statement};

use super::columns::{Cell, Column, push_line};
use super::quote;
use crate::sink::Row;

/// Records can leave out any set of the columns that have defaults, and each set takes a statement.
const MAX_STATEMENTS: usize = 256;
/// `COPY` data goes out in pieces of this size, so that Postgres works while the rest is encoded.
const PIECE_BYTES: usize = 64 << 10;

/// Writes the rows of one transaction. A prepared statement keeps its parameters' types, so it is right
/// only while the table is locked.
pub struct RowWriter {
    /// Quoted, and with its schema.
    table: String,
    pub columns: Vec<Column>,
    statements: HashMap<String, Statement>,
}

impl RowWriter {
    pub fn new(table: String, columns: Vec<Column>) -> Self {
        Self { table, columns, statements: HashMap::new() }
    }

    /// This must come before the transaction's end, after which a pooler gives the session to others.
    pub fn close_statements(&mut self) {
        self.statements.clear();
    }

    /// Fails unless the key has a unique index, and the user may write. Only planning finds that out.
    pub async fn check(&self, client: &Client) -> Result<(), Error> {
        let key = self.names(|at| self.columns[at].is_key);
        let conflict = match key.first() {
            Some(first) => {
                format!("ON CONFLICT ({}) DO UPDATE SET {first} = DEFAULT", key.join(", "))
            }
            None => String::new(),
        };
        let sql = format!("EXPLAIN INSERT INTO {} DEFAULT VALUES {conflict}", self.table);
        client.batch_execute(&sql).await
    }

    /// `cells` has one for each column of each row.
    pub async fn write(
        &mut self,
        client: &Client,
        rows: &[Row],
        cells: &[Cell<'_>],
    ) -> Result<(), Error> {
        let is_tombstone = rows.iter().map(|row| row.value.is_none());
        let rows = Vec::from_iter(cells.chunks(self.columns.len()).zip(is_tombstone));
        let is_absent = |cell: &Cell<'_>| matches!(cell, Cell::Absent);
        let runs = rows
            .chunk_by(|a, b| a.1 == b.1 && a.0.iter().map(is_absent).eq(b.0.iter().map(is_absent)));
        let mut changes = FuturesOrdered::new();
        for run in runs {
            let statement = self.prepare(client, self.sql(run[0].0, run[0].1)).await?;
            if !self.columns.iter().any(|it| it.is_key) {
                copy(client, &statement, run.iter().map(|it| it.0)).await?;
                continue;
            }
            for &(cells, _) in run {
                let statement = statement.clone();
                let values = Vec::from_iter(cells.iter().filter(|it| !is_absent(it)));
                changes.push_back(async move { client.execute_raw(&statement, values).await });
            }
        }
        // Each is sent when it is first polled, and they are first polled in the order of their pushing.
        while changes.try_next().await?.is_some() {}
        Ok(())
    }

    fn names(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<String> {
        let wanted = self.columns.iter().enumerate().filter(|&(at, _)| is_wanted(at));
        wanted.map(|(_, column)| quote(&column.name)).collect()
    }

    fn sql(&self, cells: &[Cell<'_>], is_tombstone: bool) -> String {
        let table = &self.table;
        let key = self.names(|at| self.columns[at].is_key);
        let present = self.names(|at| cells[at] != Cell::Absent);
        let values = Vec::from_iter((1..=present.len()).map(|it| format!("${it}"))).join(", ");
        let (key, present) = (key.join(", "), present.join(", "));
        if key.is_empty() {
            return format!("COPY {table} ({present}) FROM STDIN");
        } else if is_tombstone {
            return format!("DELETE FROM {table} WHERE ({key}) = ({values})");
        }
        let others = self.names(|at| cells[at] != Cell::Absent && !self.columns[at].is_key);
        let changes = Vec::from_iter(others.iter().map(|it| format!("{it} = excluded.{it}")));
        let action = match changes.is_empty() {
            true => "NOTHING".into(),
            false => format!("UPDATE SET {}", changes.join(", ")),
        };
        format!(
            "INSERT INTO {table} AS old ({present}) OVERRIDING SYSTEM VALUE VALUES ({values}) \
             ON CONFLICT ({key}) DO {action}"
        )
    }

    async fn prepare(&mut self, client: &Client, sql: String) -> Result<Statement, Error> {
        if let Some(statement) = self.statements.get(&sql) {
            return Ok(statement.clone());
        } else if self.statements.len() == MAX_STATEMENTS {
            self.statements.clear();
        }
        let statement = client.prepare(&sql).await?;
        Ok(self.statements.entry(sql).or_insert(statement).clone())
    }
}

async fn copy<'a>(
    client: &Client,
    statement: &Statement,
    rows: impl Iterator<Item = &'a [Cell<'a>]>,
) -> Result<(), Error> {
    let mut sink = pin!(client.copy_in::<_, Bytes>(statement).await?);
    let mut piece = Vec::new();
    for cells in rows {
        push_line(cells, &mut piece);
        if piece.len() >= PIECE_BYTES {
            sink.feed(std::mem::take(&mut piece).into()).await?;
        }
    }
    sink.feed(piece.into()).await?;
    sink.finish().await.map(drop)
}

impl ToSql for Cell<'_> {
    fn to_sql(
        &self,
        _: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn StdError + Sync + Send>> {
        let Self::Text(text) = self else { return Ok(IsNull::Yes) };
        out.extend_from_slice(text.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
