//! A table in Postgres, as a sink's task sees it.
//!
//! What a user has typed reaches the server only as a parameter. Names in statements come from the
//! server's own catalog, and are always quoted.

mod address;
mod columns;
mod progress;
mod session;
mod tls;
mod writer;

use futures::future::join4;
use tagline_metadata::Job;
use tokio_postgres::Error;
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::types::{Oid, Type};

pub use address::Address;
use columns::{Column, Kind, push_cells};
use progress::ProgressTable;
use session::Session;
use writer::RowWriter;

use crate::plan::SinkLayout;
use crate::sink::{Cursors, Misfit, Owner, Progress, Rejected, Row, Stop, Table};

/// An error quotes at most this much from Postgres, whose message may have a whole value in it.
const MAX_MESSAGE_CHARS: usize = 300;

const FIND_TABLE: &str = "
    SELECT c.oid, n.nspname::text, c.relname::text, c.relkind IN ('r', 'p') AND NOT EXISTS (
        SELECT FROM pg_class part WHERE (part.relpersistence <> 'p' OR part.relkind = 'f')
        AND part.oid IN (SELECT relid FROM pg_partition_tree(c.oid) UNION SELECT c.oid))
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.relname::text = $1 AND pg_table_is_visible(c.oid) OR n.nspname || '.' || c.relname = $1
    ORDER BY c.relname::text = $1 DESC LIMIT 1";

/// It gives nothing if the name is now another table's. A domain counts as its base type.
const LIST_COLUMNS: &str = "
    SELECT a.attname::text, CASE WHEN b.typcategory = 'A' THEN b.typelem ELSE b.oid END,
        b.typcategory = 'A', a.atthasdef OR a.attidentity <> '' OR t.typdefault IS NOT NULL
    FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
    JOIN pg_type b ON b.oid = coalesce(nullif(t.typbasetype, 0), t.oid)
    WHERE a.attrelid = $1 AND to_regclass($2) = $1
        AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
    ORDER BY a.attnum";

/// The table that gets the rows.
#[derive(Clone)]
struct Target {
    oid: Oid,
    schema: String,
    /// Quoted, and with its schema.
    name: String,
}

/// One connection of one task.
pub struct PostgresTable {
    session: Session,
    target: Target,
    key: Vec<String>,
    progress: ProgressTable,
    writer: RowWriter,
    /// Whether rows have been written since the transaction's savepoint.
    has_written: bool,
}

impl PostgresTable {
    /// Connects, and checks that the table can take the sink's rows.
    pub async fn open(job: &Job, task: u32, layout: &SinkLayout, fence: u64) -> Result<Self, Stop> {
        let SinkLayout { spec, stream_id } = layout;
        let password = job.plan.connector.as_ref().map(|it| it.password()).unwrap_or_default();
        let session = spec.postgres.connect(password, &application_name(fence)).await;
        let session = session.map(|client| Session { client }).map_err(|error| {
            Stop::Failed(format!("cannot connect to {}: {error:#}", spec.postgres))
        })?;
        let target = Target::find(&session, &spec.table).await?;
        let columns = session.query(LIST_COLUMNS, &[&target.oid, &target.name]).await?;
        let writer = RowWriter::new(target.name.clone(), target.columns(&columns, &spec.key)?);
        match writer.check(&session.client).await {
            // Such an error is about the defaults, which no row need use.
            Err(error) if !error.as_db_error().is_some_and(is_about_row) => {
                return Err(error.into());
            }
            _ => {}
        }
        let (partitions, share) =
            (&job.plan.tasks[task as usize].partitions, (task, job.plan.tasks.len()));
        let progress = ProgressTable::open(&session, &target, stream_id, partitions, share).await?;
        Ok(Self { session, target, key: spec.key.clone(), progress, writer, has_written: false })
    }
}

impl Target {
    async fn find(session: &Session, name: &str) -> Result<Self, Stop> {
        let row = session.query(FIND_TABLE, &[&name]).await?.pop().ok_or_else(|| {
            Stop::Failed(format!(
                "there is no table {name:?}. Create it first, and give its name in its own case, without quotes"
            ))
        })?;
        if !row.get::<_, bool>(3) {
            return Err(Stop::Failed(format!(
                "{name:?} is not a logged table of this database, so its rows could be lost while the offsets are kept"
            )));
        }
        let name = format!("{}.{}", quote(row.get(1)), quote(row.get(2)));
        Ok(Self { oid: row.get(0), schema: row.get(1), name })
    }

    fn columns(&self, rows: &[tokio_postgres::Row], key: &[String]) -> Result<Vec<Column>, Stop> {
        let column = |row: &tokio_postgres::Row| {
            let kind = match Type::from_oid(row.get(1)) {
                Some(Type::JSON | Type::JSONB) => Kind::Json,
                Some(Type::TIMESTAMP | Type::TIMESTAMPTZ) => Kind::Timestamp,
                Some(Type::BYTEA) => Kind::Bytes,
                _ => Kind::Other,
            };
            let name = row.get(0);
            Column {
                is_key: key.contains(&name),
                name,
                kind,
                is_array: row.get(2),
                has_default: row.get(3),
            }
        };
        let columns = Vec::from_iter(rows.iter().map(column));
        let problem = match key.iter().find(|&name| !columns.iter().any(|it| it.name == *name)) {
            _ if columns.is_empty() => "was replaced, or has no column to write".into(),
            Some(name) => format!("has no column {name:?} for --key"),
            None => return Ok(columns),
        };
        Err(Stop::Failed(format!("table {} {problem}", self.name)))
    }
}

impl Table for PostgresTable {
    async fn load(&mut self) -> Result<Progress, Stop> {
        Ok(self.progress.load(&self.session).await?)
    }

    async fn claim(&mut self, owner: &Owner, starts: &Cursors) -> Result<(), Stop> {
        Ok(self.progress.claim(&self.session, owner, starts).await?)
    }

    async fn propose(
        &mut self,
        seen: &Progress,
        offsets: &std::collections::BTreeMap<u32, u64>,
    ) -> Result<(), Stop> {
        Ok(self.progress.propose(&self.session, seen, offsets).await?)
    }

    fn how_to_resume(&self, cluster: &str) -> String {
        format!(
            "Once the table is as it should be, run: {}",
            self.progress.resume_statement(cluster)
        )
    }

    /// It takes one round trip. The columns are read under the table's lock, so one that is added gets
    /// its values from the very next row.
    async fn begin(&mut self, owner: &Owner, from: &Cursors, to: &Cursors) -> Result<(), Stop> {
        let Self { session, target, .. } = &*self;
        let begin = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SET CONSTRAINTS ALL IMMEDIATE;
             SET LOCAL idle_in_transaction_session_timeout = '30s';
             SET LOCAL plan_cache_mode = force_generic_plan;
             LOCK TABLE ONLY {} IN ROW EXCLUSIVE MODE",
            target.name
        );
        let (begun, columns, is_own, saved) = join4(
            session.batch_execute(&begin),
            session.query(LIST_COLUMNS, &[&target.oid, &target.name]),
            self.progress.advance(session, owner, from, to),
            session.batch_execute("SAVEPOINT written"),
        )
        .await;
        let columns = target.columns(&begun.and(columns)?, &self.key)?;
        if !is_own? {
            return Err(Stop::Replaced { higher_claim: None });
        }
        self.writer = RowWriter::new(target.name.clone(), columns);
        self.has_written = false;
        Ok(saved?)
    }

    async fn write(&mut self, rows: &[Row]) -> Result<Result<(), Misfit>, Stop> {
        let columns = &self.writer.columns;
        let mut cells = Vec::with_capacity(rows.len() * columns.len());
        if let Err(Misfit(reason)) =
            rows.iter().try_for_each(|it| push_cells(columns, it, &mut cells))
        {
            return Ok(Err(Misfit(shorten(&reason))));
        }
        if std::mem::take(&mut self.has_written) {
            self.session.batch_execute("RELEASE written; SAVEPOINT written").await?;
        }
        let Err(error) = self.writer.write(&self.session.client, rows, &cells).await else {
            self.has_written = true;
            return Ok(Ok(()));
        };
        let Some(cause) = error.as_db_error().filter(|it| is_about_row(it)) else {
            return Err(error.into());
        };
        self.session.batch_execute("ROLLBACK TO written").await?;
        let context = cause.where_().and_then(|it| it.split_once(", column ")?.1.split(':').next());
        let column = context.map(|name| format!(", in column {name}")).unwrap_or_default();
        let reason = match is_about_value(cause) {
            true => without_value(cause.message()),
            false => cause.message().into(),
        };
        Ok(Err(Misfit(shorten(&reason) + &column)))
    }

    async fn left_out(&mut self, from: &Cursors) -> Result<Rejected, Stop> {
        Ok(self.progress.left_out(&self.session, from).await?)
    }

    async fn commit(&mut self, left_out: &Rejected) -> Result<(), Stop> {
        if !left_out.is_empty() {
            self.progress.leave_out(&self.session, left_out).await?;
        }
        self.writer.close_statements();
        // In a transaction that has failed, `COMMIT` alone would roll back and report no error.
        Ok(self.session.batch_execute("RELEASE written; COMMIT").await?)
    }

    async fn roll_back(&mut self) -> Result<(), Stop> {
        self.writer.close_statements();
        Ok(self.session.batch_execute("ROLLBACK").await?)
    }
}

/// Bad data, a broken constraint, a row too large for an index, or a trigger's own refusal.
fn is_about_row(error: &DbError) -> bool {
    is_about_value(error)
        || error.code().code().starts_with("23")
        || [SqlState::PROGRAM_LIMIT_EXCEEDED, SqlState::RAISE_EXCEPTION].contains(error.code())
}

/// Types such as `tsvector`, `ltree` and `hstore` call bad text a syntax error.
fn is_about_value(error: &DbError) -> bool {
    let is_input =
        |place: &str| place.starts_with("COPY ") || place.starts_with("unnamed portal parameter");
    error.code().code().starts_with("22")
        || *error.code() == SqlState::SYNTAX_ERROR && error.where_().is_some_and(is_input)
}

/// A task's error is shown to users who may not read its stream. Postgres puts a value between quotes,
/// which differ by language, or after a colon.
fn without_value(message: &str) -> String {
    const QUOTES: [char; 6] = ['"', '«', '»', '„', '“', '”'];
    let unquoted = match message.split_once(QUOTES) {
        Some((before, rest)) => {
            format!("{before}…{}", rest.rsplit_once(QUOTES).unwrap_or_default().1)
        }
        None => message.into(),
    };
    unquoted.split(':').next().unwrap_or_default().into()
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(match error.as_db_error() {
            Some(cause) => format!("Postgres says: {}", shorten(cause.message())),
            None => format!("Postgres does not answer: {:#}", anyhow::Error::from(error)),
        })
    }
}

fn shorten(message: &str) -> String {
    message.chars().take(MAX_MESSAGE_CHARS).collect()
}

/// By this a successor finds the connection that has a fence.
fn application_name(fence: u64) -> String {
    format!("tagline sink {fence}")
}

fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// For statements that are shown to an operator. None that the sink runs has a literal in it.
fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
