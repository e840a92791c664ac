//! Making sure that a table without offsets for a stream has never had that stream's records.
//!
//! Offsets go by the table's oid and the stream's space. Either can change while the rows stay: a table is moved
//! or rebuilt, or a restore undoes a stream that is then created again.

use tokio_postgres::Error;
use tokio_postgres::error::SqlState;

use super::progress::{NAME, OWN, ProgressTable, REJECTED};
use super::session::Session;
use super::{literal, quote};
use crate::plan::split_stream_id;
use crate::sink::Stop;

/// Gives each other schema that has a table of progress, and whether the user sees all of it.
const LIST_OTHERS: &str = "
    SELECT nspname::text, has_schema_privilege(n.oid, 'USAGE')
        AND has_table_privilege(c.oid, 'SELECT') AND NOT row_security_active(c.oid)
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relname = $1::name AND relkind = 'r' AND relpersistence <> 't' AND nspname <> $2
    ORDER BY 1";

/// Gives a row if the table may have some. Unlike a look at them, this needs no right.
const FIND_PAGES: &str = "
    SELECT FROM (SELECT $1 UNION SELECT relid FROM pg_partition_tree($1)) part(oid)
    WHERE pg_relation_size(oid) > 0 LIMIT 1";

impl ProgressTable {
    /// Fetches the rows that the target has left behind in any schema that it was moved from.
    pub async fn follow_target(&self, session: &Session) -> Result<(), Stop> {
        let Self { name, rejected, target, stream, .. } = self;
        let own = format!("target = {} AND stream = {}", target.oid, literal(stream));
        let mut has_searched_all = true;
        for row in session.query(LIST_OTHERS, &[&NAME, &target.schema]).await? {
            let (schema, is_readable) = (quote(row.get(0)), row.get::<_, bool>(1));
            let fetch = |own: &str| {
                format!(
                    "WITH cursors AS (DELETE FROM {schema}.{NAME} p WHERE {own} RETURNING *), \
                     records AS (DELETE FROM {schema}.{REJECTED} p WHERE {own} RETURNING *), \
                     moved AS (INSERT INTO {rejected} SELECT * FROM records ON CONFLICT DO NOTHING) \
                     INSERT INTO {name} AS p SELECT * FROM cursors ON CONFLICT (target, stream, partition) \
                     DO UPDATE SET next_offset = excluded.next_offset, stamp = excluded.stamp \
                     WHERE p.next_offset < excluded.next_offset"
                )
            };
            if !is_readable {
                has_searched_all = false;
                continue;
            }
            let find = format!("SELECT FROM {schema}.{NAME} p WHERE {OWN}");
            if session.execute(&find, &[&target.oid, stream]).await? == 0 {
                continue;
            }
            match session.execute(&fetch(OWN), &[&target.oid, stream]).await {
                Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
                    return Err(Stop::Failed(format!(
                        "the table's offsets are in its earlier schema, and this user may not move them. Run: {};",
                        fetch(&own)
                    )));
                }
                outcome => outcome?,
            };
        }
        if has_searched_all || !self.has_unexplained_rows(session).await? {
            return Ok(());
        }
        Err(Stop::Failed(format!(
            "the table is not empty, and has no offsets for this stream. If it was moved, they are in its \
             earlier schema, where this user may not read them: grant it USAGE on that schema, and SELECT \
             on its {NAME}. If it never had this stream, run: {};",
            self.unrelated_rows_note()
        )))
    }

    /// Whether the target may have rows, although its schema knows nothing of the stream being copied into it.
    async fn has_unexplained_rows(&self, session: &Session) -> Result<bool, Error> {
        let Self { name, rejected, target, stream, .. } = self;
        let known = format!(
            "SELECT FROM {name} p WHERE {OWN} UNION ALL SELECT FROM {rejected} p WHERE {OWN} LIMIT 1"
        );
        // In this order, since another task saves its offsets before it writes a row.
        Ok(session.execute(FIND_PAGES, &[&target.oid]).await? > 0
            && session.execute(&known, &[&target.oid, stream]).await? == 0)
    }

    /// For a sink that knows that it, or a removed one, has copied records to a table of this name.
    pub async fn check_has_offsets(&self, session: &Session) -> Result<(), Stop> {
        match self.has_unexplained_rows(session).await? {
            false => Ok(()),
            true => Err(Stop::Failed(format!(
                "a sink has copied records to a table of this name, but the table's offsets are gone, and it is not empty. Restore its \
                 rows of {NAME} and {REJECTED}, or truncate it. If it has none of this stream's records, run: {};",
                self.unrelated_rows_note()
            ))),
        }
    }

    /// The statement by which an operator says that the target's rows are not from the stream.
    fn unrelated_rows_note(&self) -> String {
        let Self { rejected, target, stream, .. } = self;
        format!("INSERT INTO {rejected} VALUES ({}, {}, -2, -1, 0)", target.oid, literal(stream))
    }

    async fn has_offsets(&self, session: &Session) -> Result<bool, Error> {
        let sql = format!("SELECT FROM {} p WHERE {OWN} LIMIT 1", self.name);
        Ok(session.execute(&sql, &[&self.target.oid, &self.stream]).await? > 0)
    }

    /// A new table under the old name may be empty, or a copy. Only its maker knows which. The old one's offsets
    /// are in another schema if its own has been renamed.
    pub async fn check_not_replaced(&self, session: &Session) -> Result<(), Stop> {
        let Self { target, stream, .. } = self;
        let mut schemas = vec![quote(&target.schema)];
        if !self.has_offsets(session).await? {
            let others = session.query(LIST_OTHERS, &[&NAME, &target.schema]).await?;
            schemas.extend(others.iter().filter(|it| it.get(1)).map(|it| quote(it.get(0))));
        }
        for schema in schemas {
            let (name, rejected) = (format!("{schema}.{NAME}"), format!("{schema}.{REJECTED}"));
            let sql = format!(
                "SELECT target::oid::text FROM {name} WHERE target <> $1::oid AND stream = $2 AND target_name = $3"
            );
            let Some(old) = session.query(&sql, &[&target.oid, stream, &target.name]).await?.pop()
            else {
                continue;
            };
            let (old, table, stream) =
                (old.get::<_, &str>(0), literal(&target.name), literal(stream));
            let rows = format!("WHERE target_name = {table} AND stream = {stream}");
            return Err(Stop::Failed(format!(
                "the stream was copied to another table of this name. To fill the new one from the start, run: \
                 DELETE FROM {name} {rows}; If it has the old one's rows, run: UPDATE {name} SET target = \
                 {table} {rows}; UPDATE {rejected} SET target = {table} WHERE target = {old} AND stream = {stream};"
            )));
        }
        Ok(())
    }

    /// Fails if another cluster of the same ancestry has filled the table from another stream of this name.
    /// One in a higher space was undone by a restore. One in a lower space may instead have been deleted before
    /// the backup. That is asked only before this stream is first copied, since it cannot come about later.
    pub async fn check_no_undone_stream(
        &self,
        session: &Session,
        cluster: &str,
    ) -> Result<(), Stop> {
        let Self { name, target, stream, .. } = self;
        let Some((family, space)) = split_stream_id(stream) else { return Ok(()) };
        let sql = format!(
            "SELECT DISTINCT stream, cluster FROM {name}
             WHERE target = $1::oid AND stream <> $2 AND cluster <> $3 AND next_offset > 0 ORDER BY 1"
        );
        for row in session.query(&sql, &[&target.oid, stream, &cluster]).await? {
            let (other, owner): (&str, &str) = (row.get(0), row.get(1));
            if let Some((_, other_space)) = split_stream_id(other).filter(|it| it.0 == family)
                && (other_space > space || !self.has_offsets(session).await?)
            {
                let [cluster, table, other] = [cluster, &target.name, other].map(literal);
                return Err(Stop::Failed(format!(
                    "there was a restore, and cluster {owner} has filled the table from another stream of this \
                     name. If the restore has undone that stream, delete its rows. Once the table is as it should \
                     be, run: UPDATE {name} SET cluster = {cluster}, claim = 0, fence = 0, resume_offset = NULL \
                     WHERE target = {table}::regclass AND stream = {other};"
                )));
            }
        }
        Ok(())
    }
}
