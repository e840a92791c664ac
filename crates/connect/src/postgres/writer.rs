//! Writing rows. Appended ones go by `COPY` where they can. Others are one statement each,
//! sent without waiting, so that they take effect in order and by Postgres's own idea of equal keys.

use std::collections::HashMap;
use std::error::Error as StdError;
use std::pin::pin;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::stream::FuturesOrdered;
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::types::{Format, IsNull, Kind, Oid, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Error, RowStream, Statement};

use super::columns::{Cell, Column, push_line};
use super::session::Session;
use super::target::Description;
use super::{blame, quote};
use crate::sink::{Row, Stop};

/// Records can leave out any set of the columns that have defaults, and each set takes a statement.
const MAX_STATEMENTS: usize = 256;
/// `COPY` data goes out in pieces of this size, so that Postgres works while the rest is encoded.
const PIECE_BYTES: usize = 64 << 10;

/// The unique indexes of just these columns that are checked late. Postgres refuses any upsert then.
const LIST_DEFERRABLE: &str = "
    SELECT FROM pg_index, LATERAL (SELECT array_agg(attname::text) AS names FROM pg_attribute
        WHERE attrelid = indrelid AND attnum = ANY((indkey::int2[])[0:indnkeyatts - 1])) key
    WHERE indrelid = $1::regclass AND indisunique AND NOT indimmediate AND names @> $2 AND names <@ $2";

/// How a record with a key and a value is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    /// It is inserted, or else updates its row.
    Insert,
    /// It only updates its row.
    Update,
}

/// The outcome of statements that Postgres has accepted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Written {
    All,
    /// There was no row for [`Method::Update`].
    NoRow,
    /// A row has kept an identity other than its record's.
    NotIdentity,
    /// Under row-level security, a tombstone has left its row in the table.
    NotDeleted,
}

/// Writes the rows of one transaction. A prepared statement keeps its parameters' types, so it is right
/// only while the table is locked.
pub struct RowWriter {
    /// Quoted, and with its schema.
    table: String,
    pub columns: Vec<Column>,
    types: Vec<Oid>,
    has_row_security: bool,
    /// Postgres refuses `COPY` under row-level security, and lets it get round a table's rules.
    pub can_copy: bool,
    statements: HashMap<String, Statement>,
}

/// What is run for each row.
#[derive(Clone)]
enum RowStatement {
    Prepared(Statement),
    /// For values of the database's own types. To prepare a statement for those, the client would look
    /// them up by named statements that it keeps beyond the transaction.
    Unnamed(Rc<str>),
}

impl RowStatement {
    async fn run(&self, client: &Client, values: Vec<&Cell<'_>>) -> Result<RowStream, Error> {
        match self {
            Self::Prepared(statement) => client.query_raw(statement, values).await,
            Self::Unnamed(sql) => {
                client.query_typed_raw(sql, values.into_iter().map(|it| (it, Type::UNKNOWN))).await
            }
        }
    }
}

impl RowWriter {
    pub fn new(
        table: String,
        Description { columns, types, has_row_security, is_rewritten }: Description,
    ) -> Self {
        let can_copy = !has_row_security && !is_rewritten && !columns.iter().any(|it| it.is_key);
        Self { table, columns, types, has_row_security, can_copy, statements: HashMap::new() }
    }

    /// This must come before the transaction's end, after which a pooler gives the session to others.
    pub fn close_statements(&mut self) {
        self.statements.clear();
    }

    /// Fails unless the key has a unique index, and the user may write. Only planning finds that out.
    pub async fn check(&self, session: &Session) -> Result<(), Stop> {
        let key =
            Vec::from_iter(self.columns.iter().filter(|it| it.is_key).map(|it| it.name.clone()));
        if session.execute(LIST_DEFERRABLE, &[&self.table, &key]).await? > 0 {
            return Err(Stop::Failed(
                "the constraint on --key is DEFERRABLE, and Postgres cannot upsert by such a key"
                    .into(),
            ));
        }
        let key = self.names(|at| self.columns[at].is_key);
        let conflict = match key.first() {
            Some(first) => {
                format!("ON CONFLICT ({}) DO UPDATE SET {first} = DEFAULT", key.join(", "))
            }
            None => String::new(),
        };
        let sql = format!("EXPLAIN INSERT INTO {} DEFAULT VALUES {conflict}", self.table);
        match session.batch_execute(&sql).await {
            // Such an error is about the defaults, which no row need use.
            Err(error) if error.as_db_error().is_some_and(blame::is_about_data) => Ok(()),
            planned => Ok(planned?),
        }
    }

    /// Has Postgres parse a row's values as their columns' types, and do nothing with them.
    pub async fn parse_values(&self, client: &Client, cells: &[Cell<'_>]) -> Result<(), Error> {
        let by_oid = |oid| Type::new(String::new(), oid, Kind::Simple, String::new());
        let values = cells.iter().zip(&self.types).filter(|(it, _)| **it != Cell::Absent);
        let values = Vec::from_iter(values.map(|(it, &oid)| (it as _, by_oid(oid))));
        client.execute_typed("SELECT", &values).await.map(drop)
    }

    /// Appends one row without `COPY`.
    pub async fn insert(&self, client: &Client, cells: &[Cell<'_>]) -> Result<(), Error> {
        let values = Vec::from_iter(cells.iter().filter(|it| **it != Cell::Absent));
        let rows = RowStatement::Unnamed(self.insertion(cells).into()).run(client, values).await?;
        rows.try_collect::<Vec<_>>().await.map(drop)
    }

    /// `cells` has one for each column of each row.
    pub async fn write(
        &mut self,
        client: &Client,
        rows: &[Row],
        cells: &[Cell<'_>],
        method: Method,
    ) -> Result<Written, Error> {
        let is_tombstone = rows.iter().map(|row| row.value.is_none());
        let rows = Vec::from_iter(cells.chunks(self.columns.len()).zip(is_tombstone));
        let is_absent = |cell: &Cell<'_>| matches!(cell, Cell::Absent);
        let runs = rows
            .chunk_by(|a, b| a.1 == b.1 && a.0.iter().map(is_absent).eq(b.0.iter().map(is_absent)));
        let mut changes = FuturesOrdered::new();
        for run in runs {
            let (sql, is_checked) = self.sql(run[0].0, run[0].1, method);
            if self.can_copy {
                let statement = self.prepare(client, sql).await?;
                copy(client, &statement, run.iter().map(|it| it.0)).await?;
                continue;
            }
            let types = self.types.iter().zip(run[0].0).filter(|(_, it)| !is_absent(it));
            let types = Vec::from_iter(types.map(|(&oid, _)| oid));
            let (first, is_tombstone) = run[0];
            let mut statements = vec![self.row_statement(client, sql, &types).await?];
            // Postgres gives no error for a row that a policy keeps from being deleted.
            if is_tombstone && self.has_row_security {
                let sql = self.look_up(first, "false");
                statements.push(self.row_statement(client, sql, &types).await?);
            }
            for &(cells, _) in run {
                for statement in &statements {
                    let statement = statement.clone();
                    let values = Vec::from_iter(cells.iter().filter(|it| !is_absent(it)));
                    changes.push_back(async move {
                        let kept: Vec<_> =
                            statement.run(client, values).await?.try_collect().await?;
                        Ok::<_, Error>(match kept.first() {
                            None if is_checked && method == Method::Update => Written::NoRow,
                            Some(_) if is_tombstone => Written::NotDeleted,
                            Some(row) if !row.get::<_, bool>(0) => Written::NotIdentity,
                            _ => Written::All,
                        })
                    });
                }
            }
        }
        // Each is sent when it is first polled, and they are first polled in the order of their pushing.
        while let Some(written) = changes.try_next().await? {
            if written != Written::All {
                return Ok(written);
            }
        }
        Ok(Written::All)
    }

    /// Whether the row that a tombstone's cells name meets a condition.
    pub async fn row_meets(
        &self,
        client: &Client,
        cells: &[Cell<'_>],
        condition: &str,
    ) -> Result<bool, Error> {
        let sql = self.look_up(cells, &format!("({condition}) IS TRUE"));
        let values = Vec::from_iter(cells.iter().filter(|it| **it != Cell::Absent));
        let rows = RowStatement::Unnamed(sql.into()).run(client, values).await?;
        Ok(rows.try_collect::<Vec<_>>().await?.iter().all(|it| it.get(0)))
    }

    async fn row_statement(
        &mut self,
        client: &Client,
        sql: String,
        types: &[Oid],
    ) -> Result<RowStatement, Error> {
        // PgBouncer keeps a closed statement, with its parameters' types, for the next of equal text.
        let sql = format!("{sql} /* types {types:?} */");
        Ok(match types.iter().all(|&oid| Type::from_oid(oid).is_some()) {
            true => RowStatement::Prepared(self.prepare(client, sql).await?),
            false => RowStatement::Unnamed(sql.into()),
        })
    }

    /// The condition that only the row with the key of these cells meets.
    fn has_key(&self, cells: &[Cell<'_>]) -> String {
        let present = self.columns.iter().zip(cells).filter(|(_, it)| **it != Cell::Absent);
        let key = present.zip(1..).filter(|((it, _), _)| it.is_key).map(|((column, _), number)| {
            let rounding = column.rounded_to.as_ref().map(|it| format!("::{it}"));
            format!("{} = ${number}{}", quote(&column.name), rounding.unwrap_or_default())
        });
        Vec::from_iter(key).join(" AND ")
    }

    fn look_up(&self, cells: &[Cell<'_>], expression: &str) -> String {
        format!("SELECT {expression} FROM {} WHERE {}", self.table, self.has_key(cells))
    }

    fn names(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<String> {
        let wanted = self.columns.iter().enumerate().filter(|&(at, _)| is_wanted(at));
        wanted.map(|(_, column)| quote(&column.name)).collect()
    }

    fn insertion(&self, cells: &[Cell<'_>]) -> String {
        let present = self.names(|at| cells[at] != Cell::Absent);
        let values = Vec::from_iter((1..=present.len()).map(|it| format!("${it}"))).join(", ");
        let (table, present) = (&self.table, present.join(", "));
        format!("INSERT INTO {table} AS old ({present}) OVERRIDING SYSTEM VALUE VALUES ({values})")
    }

    /// The statement for a row, and whether it returns if the row has the record's identities.
    fn sql(&self, cells: &[Cell<'_>], is_tombstone: bool, method: Method) -> (String, bool) {
        let table = &self.table;
        let key = self.names(|at| self.columns[at].is_key).join(", ");
        if self.can_copy {
            let present = self.names(|at| cells[at] != Cell::Absent).join(", ");
            return (format!("COPY {table} ({present}) FROM STDIN"), false);
        } else if key.is_empty() {
            return (self.insertion(cells), false);
        }
        let [mut has_identity, mut changes] = [const { Vec::new() }; 2];
        let present = self.columns.iter().zip(cells).filter(|(_, it)| **it != Cell::Absent);
        for ((column, _), number) in present.zip(1..).filter(|((it, _), _)| !it.is_key) {
            let name = quote(&column.name);
            match method {
                _ if column.is_fixed => {
                    has_identity.push(format!("{name} IS NOT DISTINCT FROM ${number}"))
                }
                Method::Update => changes.push(format!("{name} = ${number}")),
                Method::Insert => changes.push(format!("{name} = excluded.{name}")),
            }
        }
        let (has_key, changes) = (self.has_key(cells), changes.join(", "));
        let check =
            if has_identity.is_empty() { "true".into() } else { has_identity.join(" AND ") };
        let upsert = format!("{} ON CONFLICT ({key}) DO", self.insertion(cells));
        let look_up = self.look_up(cells, &check);
        match (method, changes.is_empty(), has_identity.is_empty()) {
            _ if is_tombstone => (format!("DELETE FROM {table} WHERE {has_key}"), false),
            (Method::Insert, true, true) => (format!("{upsert} NOTHING"), false),
            (Method::Insert, false, true) => (format!("{upsert} UPDATE SET {changes}"), false),
            (Method::Insert, true, false) => {
                (format!("WITH added AS ({upsert} NOTHING) {look_up}"), true)
            }
            (Method::Insert, false, false) => {
                (format!("{upsert} UPDATE SET {changes} RETURNING {check}"), true)
            }
            (Method::Update, true, _) => (look_up, true),
            (Method::Update, false, _) => {
                (format!("UPDATE {table} SET {changes} WHERE {has_key} RETURNING {check}"), true)
            }
        }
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
