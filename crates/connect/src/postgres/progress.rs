//! The table `tagline_sink_progress`, which has a cursor and a fence for each partition, and
//! `tagline_sink_rejected`, which lists the records that were left out.
//!
//! A row belongs to a stream and a table, and not to a sink. So a sink that is removed and created
//! again goes on where it stopped, under any name, and two sinks can never copy a record twice.

use std::collections::BTreeMap;

use tagline_log::Stamp;
use tokio_postgres::Error;
use tokio_postgres::error::SqlState;

use super::history::history_rows;
use super::session::{Parameter, Session};
use super::{Target, application_name, literal, quote};
use crate::sink::{Claim, Cursors, Owner, Progress, Rejected, SinkCursor, Stop};

pub const NAME: &str = "tagline_sink_progress";
pub const REJECTED: &str = "tagline_sink_rejected";
/// Every statement has the table as its first parameter, and the stream as its second.
pub const OWN: &str = "p.target = $1::oid AND p.stream = $2";

/// Ends those sessions of these names that the user may, and gives the others that are writing. A pooler
/// leaves the name on a session that it lends to a client without one. So a session that is at work is
/// spared, unless it is writing the target or the table of progress.
const END_SESSIONS: &str = "
    WITH named AS MATERIALIZED (SELECT * FROM pg_stat_activity WHERE application_name = ANY($1)
        AND (xact_start IS NULL OR pid IN (
            SELECT pid FROM pg_locks WHERE mode <> 'AccessShareLock'
            AND relation IN (SELECT oid FROM pg_class WHERE oid = $2 OR relname = $3::name))))
    SELECT pid FROM named WHERE CASE
        WHEN (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
            AND (current_setting('is_superuser')::bool OR NOT (SELECT rolsuper FROM pg_roles WHERE oid = usesysid))
        THEN pg_terminate_backend(pid) IS NULL ELSE backend_xid IS NOT NULL END";

/// The rows of one task.
#[derive(Clone)]
pub struct ProgressTable {
    /// Quoted, and with its schema.
    pub name: String,
    /// The same for the list of records that were left out.
    pub rejected: String,
    pub target: Target,
    pub stream: String,
    pub partitions: Vec<i32>,
    /// The task's index, and how many there are.
    share: (u32, usize),
}

impl ProgressTable {
    /// Creates the table, in the target's schema, unless it is there.
    pub async fn open(
        session: &Session,
        target: &Target,
        stream: &str,
        partitions: &[u32],
        share: (u32, usize),
    ) -> Result<Self, Stop> {
        let name = format!("{}.{NAME}", quote(&target.schema));
        let rejected = format!("{}.{REJECTED}", quote(&target.schema));
        // Even `IF NOT EXISTS` takes the right to create, and fails when two tasks come at once.
        if session.execute("SELECT WHERE to_regclass($1) IS NULL", &[&name]).await? > 0 {
            let create = format!(
                "SELECT pg_advisory_xact_lock(hashtext('{NAME}'));
                 CREATE TABLE IF NOT EXISTS {name} (
                     target regclass NOT NULL, stream text NOT NULL, partition integer NOT NULL,
                     target_name text NOT NULL, next_offset bigint NOT NULL, stamp bigint NOT NULL,
                     cluster text NOT NULL, claim bigint NOT NULL, fence bigint NOT NULL,
                     resume_offset bigint, PRIMARY KEY (target, stream, partition)
                 ) WITH (fillfactor = 20);
                 CREATE TABLE IF NOT EXISTS {rejected} (
                     target regclass, stream text, partition integer, record_offset bigint, stamp bigint,
                     PRIMARY KEY (target, stream, partition, record_offset, stamp)
                 )"
            );
            session.batch_execute(&create).await?;
        }
        let partitions = partitions.iter().map(|&it| it as i32).collect();
        let table = Self {
            name,
            rejected,
            target: target.clone(),
            stream: stream.into(),
            partitions,
            share,
        };
        table.follow_target(session).await?;
        table.check_not_replaced(session).await?;
        Ok(table)
    }

    pub async fn load(&self, session: &Session) -> Result<Progress, Error> {
        self.load_where(session, "partition = ANY($3)").await
    }

    /// The task's share of the partitions that the stream does not have.
    pub async fn load_surplus(&self, session: &Session) -> Result<Progress, Error> {
        let (index, tasks) = self.share;
        self.load_where(
            session,
            &format!("partition % {tasks} = {index} AND partition <> ALL($3::int[])"),
        )
        .await
    }

    async fn load_where(&self, session: &Session, condition: &str) -> Result<Progress, Error> {
        let sql = format!(
            "SELECT partition, cluster, claim, fence, next_offset, stamp FROM {} p WHERE {OWN} AND {condition}",
            self.name
        );
        let rows = session.query(&sql, &[&self.target.oid, &self.stream, &self.partitions]).await?;
        let entry = |row: &tokio_postgres::Row| {
            let [claim, fence, offset, stamp] = [2, 3, 4, 5].map(|at| row.get::<_, i64>(at) as u64);
            let owner = Owner { cluster: row.get(1), claim, fence };
            (row.get::<_, i32>(0) as u32, (owner, SinkCursor { offset, stamp: Stamp(stamp) }))
        };
        Ok(rows.iter().map(entry).collect())
    }

    /// Ends the earlier owners' connections. One that is frozen in the middle of a `COPY` holds locks, and
    /// none of Postgres's timeouts applies to it. Gives the process of one that writes and may not be ended.
    pub async fn end_predecessors(
        &self,
        session: &Session,
        owner: &Owner,
    ) -> Result<Option<i32>, Error> {
        let earlier = self.load(session).await?.into_values().map(|(other, _)| other);
        let earlier = earlier.filter(|it| it.cluster == owner.cluster && it.claim <= owner.claim);
        let names = Vec::from_iter(earlier.map(|it| application_name(it.fence)));
        let values: [&dyn Parameter; 3] = [&names, &self.target.oid, &NAME];
        let mut left = session.query_as_login(END_SESSIONS, &values).await?;
        if !left.is_empty() {
            left = session.query(END_SESSIONS, &values).await?;
        }
        Ok(left.first().map(|it| it.get(0)))
    }

    pub async fn claim(
        &self,
        session: &Session,
        owner: &Owner,
        Claim { seen, added, histories }: &Claim,
    ) -> Result<(), Stop> {
        if let Some(process) = self.end_predecessors(session, owner).await? {
            return Err(Stop::Failed(format!(
                "an earlier task has a transaction open, as a user whose sessions this one may not end. If that \
                 lasts, run: SELECT pg_terminate_backend({process});"
            )));
        }
        if !added.is_empty() {
            self.forget_left_out(session, &keys(added)).await?;
        }
        let sql = self.saving_histories(&format!(
            "taken AS (
                 UPDATE {0} p SET fence = $3, claim = $7, target_name = $9
                 FROM unnest($10::int[], $11::bigint[]) n(partition, fence)
                 WHERE {OWN} AND p.partition = n.partition AND p.fence = n.fence AND p.claim <= $7 AND p.cluster = $8
                 RETURNING p.partition),
             added AS (
                 INSERT INTO {0} (target, stream, partition, next_offset, stamp, fence, claim, cluster, target_name)
                 SELECT $1::oid, $2, *, 0, $3, $7, $8, $9 FROM unnest($12::int[], $13::bigint[])
                 ON CONFLICT DO NOTHING RETURNING partition),
             owned AS (SELECT * FROM (TABLE taken UNION ALL TABLE added) n WHERE partition = ANY($4))",
            self.name
        ));
        let (Target { oid, name, .. }, claim, fence) =
            (&self.target, owner.claim as i64, owner.fence as i64);
        let (partitions, places, numbers) = history_rows(histories);
        let (fences, offsets) = (each(seen, |_, it| it.0.fence), each(added, |_, it| it.offset));
        session
            .execute(
                &sql,
                &[
                    oid,
                    &self.stream,
                    &fence,
                    &partitions,
                    &places,
                    &numbers,
                    &claim,
                    &owner.cluster,
                    name,
                    &keys(seen),
                    &fences,
                    &keys(added),
                    &offsets,
                ],
            )
            .await?;
        Ok(())
    }

    /// What an earlier filling left out may be copied by the next, and must not be taken for a lost reject then.
    async fn forget_left_out(&self, session: &Session, partitions: &Vec<i32>) -> Result<(), Error> {
        let Self { name, rejected, target, stream, .. } = self;
        let sql = format!(
            "DELETE FROM {rejected} p WHERE {OWN} AND partition = ANY($3) AND record_offset >= 0
             AND partition NOT IN (SELECT partition FROM {name} p WHERE {OWN})"
        );
        match session.execute(&sql, &[&target.oid, stream, partitions]).await {
            Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    pub async fn propose(
        &self,
        session: &Session,
        seen: &Progress,
        offsets: &BTreeMap<u32, u64>,
    ) -> Result<(), Error> {
        // It waits for no lock, so it cannot deadlock with a running task of another cluster.
        let sql = format!(
            "UPDATE {0} p SET resume_offset = n.resume
             FROM unnest($3::int[], $4::bigint[], $5::bigint[]) n(partition, seen, resume)
             WHERE {OWN} AND p.partition = n.partition AND p.next_offset = n.seen
             AND p.resume_offset IS DISTINCT FROM n.resume
             AND p.partition IN (SELECT partition FROM {0} p WHERE {OWN} AND partition = ANY($3) FOR UPDATE SKIP LOCKED)",
            self.name
        );
        let resume = Vec::from_iter(seen.keys().map(|it| offsets.get(it).map(|&it| it as i64)));
        let (partitions, seen) = (keys(seen), each(seen, |_, it| it.1.offset));
        session
            .execute(&sql, &[&self.target.oid, &self.stream, &partitions, &seen, &resume])
            .await
            .map(drop)
    }

    /// The statement by which an operator agrees to what was proposed.
    pub fn resume_statement(&self, cluster: &str) -> String {
        let Self { name, target, stream, .. } = self;
        let [cluster, table, stream] = [cluster, &target.name, stream].map(literal);
        let share = match self.share {
            (_, 1) => String::new(),
            (index, tasks) => format!(" AND partition % {tasks} = {index}"),
        };
        format!(
            "UPDATE {name} SET next_offset = resume_offset, resume_offset = NULL, stamp = 0, claim = 0, \
             fence = 0, cluster = {cluster} WHERE target = {table}::regclass AND stream = {stream} AND \
             resume_offset IS NOT NULL{share};"
        )
    }

    pub async fn left_out(&self, session: &Session, from: &Cursors) -> Result<Rejected, Error> {
        let sql = format!(
            "SELECT partition, record_offset, stamp FROM {} p
             JOIN unnest($3::int[], $4::bigint[]) n(partition, first) USING (partition)
             WHERE {OWN} AND record_offset >= n.first",
            self.rejected
        );
        let firsts = each(from, |_, it| it.offset);
        let rows =
            session.query(&sql, &[&self.target.oid, &self.stream, &keys(from), &firsts]).await?;
        let id = |row: &tokio_postgres::Row| {
            let [offset, stamp] = [1, 2].map(|at| row.get::<_, i64>(at) as u64);
            (row.get::<_, i32>(0) as u32, offset, Stamp(stamp))
        };
        Ok(rows.iter().map(id).collect())
    }

    pub async fn leave_out(&self, session: &Session, records: &Rejected) -> Result<(), Error> {
        let sql = format!(
            "INSERT INTO {} SELECT $1::oid, $2, * FROM unnest($3::int[], $4::bigint[], $5::bigint[])
             ON CONFLICT DO NOTHING",
            self.rejected
        );
        let (partitions, offsets, stamps): (Vec<_>, Vec<_>, Vec<_>) =
            records.iter().map(|it| (it.0 as i32, it.1 as i64, it.2.0 as i64)).collect();
        session
            .execute(&sql, &[&self.target.oid, &self.stream, &partitions, &offsets, &stamps])
            .await
            .map(drop)
    }

    /// Says whether all the cursors were the owner's and at `from`.
    pub async fn advance(
        &self,
        session: &Session,
        owner: &Owner,
        from: &Cursors,
        to: &Cursors,
    ) -> Result<bool, Error> {
        let (fence, old) = (owner.fence as i64, each(to, |partition, _| from[&partition].offset));
        let (offsets, stamps) = (each(to, |_, it| it.offset), each(to, |_, it| it.stamp.0));
        let sql = format!(
            "UPDATE {} p SET next_offset = n.next_offset, stamp = n.stamp, resume_offset = NULL
             FROM unnest($4::int[], $5::bigint[], $6::bigint[], $7::bigint[]) n(partition, old, next_offset, stamp)
             WHERE {OWN} AND p.partition = n.partition AND p.fence = $3 AND p.next_offset = n.old",
            self.name
        );
        let moved = session
            .execute(
                &sql,
                &[&self.target.oid, &self.stream, &fence, &keys(to), &old, &offsets, &stamps],
            )
            .await?;
        Ok(moved == to.len() as u64)
    }
}

fn keys<T>(partitions: &BTreeMap<u32, T>) -> Vec<i32> {
    partitions.keys().map(|&it| it as i32).collect()
}

fn each<T>(partitions: &BTreeMap<u32, T>, of: impl Fn(u32, &T) -> u64) -> Vec<i64> {
    partitions.iter().map(|(&partition, it)| of(partition, it) as i64).collect()
}
