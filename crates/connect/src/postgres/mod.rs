//! A table in Postgres, as a sink's task sees it.
//!
//! What a user has typed reaches the server only as a parameter. Names in statements come from the
//! server's own catalog, and are always quoted.

mod address;
mod binary_rows;
mod blame;
mod columns;
mod conversion;
mod history;
mod identity;
mod old_keys;
mod policies;
mod progress;
mod session;
mod survivors;
mod target;
mod tls;
mod utc;
mod writer;

use futures::future::{join, join3};
use tagline_log::Stamp;
use tagline_metadata::{Admin, Job};
use tokio::sync::watch;
use tokio_postgres::Error;

pub use address::Address;
use binary_rows::BinaryRows;
use columns::{Cell, Rules, push_cells};
use old_keys::OldKeys;
use progress::ProgressTable;
pub use session::Session;
use target::{Description, Target};
use writer::{Method, RowWriter, Written};

use crate::plan::SinkLayout;
use crate::sink::{Claim, Cursors, Histories, Misfit, Owner, Progress, Rejected, Row, Stop, Table};

/// An error quotes at most this much from Postgres, whose message may have a whole value in it.
const MAX_MESSAGE_CHARS: usize = 300;

/// One connection of one task.
pub struct PostgresTable {
    session: Session,
    target: Target,
    key: Vec<String>,
    progress: ProgressTable,
    writer: RowWriter,
    binary_rows: BinaryRows,
    /// Whether rows have been written since the transaction's savepoint.
    has_written: bool,
    /// The cluster's.
    format: watch::Receiver<u32>,
    /// Set while the table's keys were read by earlier rules than the transaction's.
    old_keys: Option<OldKeys>,
}

impl PostgresTable {
    /// Checks that the table can take the sink's rows.
    pub async fn open(
        session: Session,
        admin: Admin,
        format: watch::Receiver<u32>,
        job: &Job,
        task: u32,
        layout: &SinkLayout,
        owner: &Owner,
    ) -> Result<Self, Stop> {
        let SinkLayout { spec, stream_id, has_predecessor } = layout;
        let target = Target::find(&session, &spec.table).await?;
        let (partitions, share) =
            (&job.plan.tasks[task as usize].partitions, (task, job.plan.tasks.len()));
        let progress = ProgressTable::open(&session, &target, stream_id, partitions, share).await?;
        progress.check_no_undone_stream(&session, &owner.cluster).await?;
        if *has_predecessor {
            progress.check_has_offsets(&session).await?;
        }
        // The check takes a lock, and would queue behind an `ALTER TABLE` that waits for a frozen task.
        progress.end_predecessors(&session, owner).await?;
        let writer = RowWriter::new(target.name.clone(), Description::default());
        let mut table = Self {
            session,
            target,
            key: spec.key.clone(),
            progress,
            writer,
            binary_rows: BinaryRows::new(admin, spec.stream.clone()),
            has_written: false,
            format,
            old_keys: None,
        };
        table.lock("ROW EXCLUSIVE").await?;
        table.writer.check(&table.session).await?;
        table.session.batch_execute("ROLLBACK").await?;
        Ok(table)
    }

    /// Begins a transaction. The columns are read under the table's lock, so one that is added gets its
    /// values from the very next row.
    async fn lock(&mut self, mode: &str) -> Result<(), Stop> {
        let Self { session, target, key, progress, .. } = self;
        let begin = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SET CONSTRAINTS ALL IMMEDIATE;
             SET LOCAL idle_in_transaction_session_timeout = '30s';
             SET LOCAL plan_cache_mode = force_generic_plan; SET LOCAL jit = off;
             LOCK TABLE ONLY {} IN {mode} MODE",
            target.name
        );
        let (begun, description, rules) = join3(
            session.batch_execute(&begin),
            target.describe(session, key),
            progress.rules(session),
        )
        .await;
        begun?;
        let (mut description, rules) = (description?, rules?);
        self.old_keys = None;
        if rules < Rules::Present {
            let columns = old_keys::by_rules(&description.columns, rules);
            // Until the format is raised, a task may move to a worker that has only the old rules.
            match Rules::of_format(*self.format.borrow()) {
                Rules::Present => self.old_keys = OldKeys::new(columns),
                _ => description.columns = columns,
            }
        }
        self.binary_rows.begin(&description.columns);
        self.writer = RowWriter::new(self.target.name.clone(), description);
        Ok(())
    }
}

impl Table for PostgresTable {
    async fn load(&mut self) -> Result<Progress, Stop> {
        Ok(self.progress.load(&self.session).await?)
    }

    async fn load_surplus(&mut self) -> Result<Progress, Stop> {
        Ok(self.progress.load_surplus(&self.session).await?)
    }

    async fn began(&mut self) -> Result<Option<Stamp>, Stop> {
        Ok(self.progress.began(&self.session).await?)
    }

    async fn check_has_offsets(&mut self) -> Result<(), Stop> {
        self.progress.check_has_offsets(&self.session).await
    }

    async fn claim(&mut self, owner: &Owner, claim: &Claim) -> Result<(), Stop> {
        self.progress.claim(&self.session, owner, claim).await
    }

    async fn note_first_format(&mut self, format: u32) -> Result<(), Stop> {
        Ok(self.progress.note_first_format(&self.session, format).await?)
    }

    async fn histories(&mut self) -> Result<Histories, Stop> {
        Ok(self.progress.histories(&self.session).await?)
    }

    async fn save_histories(&mut self, owner: &Owner, histories: &Histories) -> Result<(), Stop> {
        Ok(self.progress.save_histories(&self.session, owner, histories).await?)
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

    /// The cursors are not sent until the transaction is known to have begun. After a `BEGIN` that has
    /// failed, their move would commit by itself.
    async fn begin(&mut self, owner: &Owner, from: &Cursors, to: &Cursors) -> Result<(), Stop> {
        self.lock("ROW EXCLUSIVE").await?;
        let (is_own, saved) = join(
            self.progress.advance(&self.session, owner, from, to),
            self.session.batch_execute("SAVEPOINT written"),
        )
        .await;
        if !is_own? {
            return Err(Stop::Replaced { higher_claim: None });
        }
        self.has_written = false;
        Ok(saved?)
    }

    async fn write(&mut self, rows: &[Row]) -> Result<Result<(), Misfit>, Stop> {
        let rows = &*match self.binary_rows.decode(rows).await? {
            Ok(rows) => rows,
            Err(Misfit(reason)) => return Ok(Err(Misfit(shorten(&reason)))),
        };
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
        if let Err(error) = utc::convert(&self.session, &self.writer.columns, &mut cells).await {
            let error = self.survive(error).await?;
            return match blame::is_about_data(&error) {
                true => Ok(Err(Misfit(blame::reason(&error)))),
                false => Err(Stop::Failed(format!("Postgres says: {}", blame::reason(&error)))),
            };
        }
        if let Some(old_keys) = &self.old_keys {
            let moves = old_keys.moves(rows, &cells);
            match old_keys.has_any_effect(&self.session, &moves).await {
                Ok(true) => return Err(Stop::HasOldKeys),
                Ok(false) => {}
                // A key that is no value of its type, by either rules, moves no row.
                Err(error) => {
                    let error = self.survive(error).await?;
                    if !blame::is_about_data(&error) {
                        return Err(Stop::Failed(format!(
                            "Postgres says: {}",
                            blame::reason(&error)
                        )));
                    } else if rows.len() > 1 {
                        return Ok(Err(Misfit(blame::reason(&error))));
                    }
                }
            }
        }
        let (mut method, mut is_last_try) = (Method::Insert, rows.len() > 1);
        let error = loop {
            match self
                .session
                .call(async |it| self.writer.write(it, rows, &cells, method).await)
                .await
            {
                Ok(Written::All) => {
                    self.has_written = true;
                    return Ok(Ok(()));
                }
                Ok(Written::NotIdentity) => {
                    self.session.batch_execute("ROLLBACK TO written").await?;
                    return Ok(Err(Misfit(
                        "it would change a column that is GENERATED ALWAYS".into(),
                    )));
                }
                Ok(Written::NotDeleted) => {
                    let misfit = match rows {
                        [_] => self.blame_kept_row(&cells).await?,
                        _ => Some(Misfit("some row was not deleted".into())),
                    };
                    self.has_written = misfit.is_none();
                    if misfit.is_some() {
                        self.session.batch_execute("ROLLBACK TO written").await?;
                    }
                    return Ok(misfit.map_or(Ok(()), Err));
                }
                Ok(Written::NoRow) => method = Method::Insert,
                Err(error) if is_last_try => break self.survive(error).await?,
                // A row can fail by a partition that was attached while its statement waited.
                Err(error) => {
                    let error = self.survive(error).await?;
                    is_last_try = true;
                    self.session.batch_execute(blame::OMIT_PARAMETERS).await?;
                    if cells.contains(&Cell::Absent) && blame::may_be_about_unused_default(&error) {
                        method = Method::Update;
                    }
                }
            }
        };
        let [Row { partition, offset, .. }] = rows else {
            return Ok(Err(Misfit(blame::reason(&error))));
        };
        self.blame(&cells, &error).await?.map(Err).ok_or_else(|| {
            Stop::Failed(format!(
                "the table has failed at offset {offset} of partition {partition}, and the record is not \
                 to blame. Postgres says: {}",
                blame::reason(&error)
            ))
        })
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
