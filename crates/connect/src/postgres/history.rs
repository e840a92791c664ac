//! Keeping each partition's [`History`], as a list of numbers.
//!
//! They are the stamps at the offsets -1, -2 and so on of `tagline_sink_rejected`, since a sink's user may
//! have no right to add a table or a column, or to delete a row. A number that is missing is zero.
//! The highest number of partition -1 is the format by whose rules keys are read. Formats before 21 noted none.

use std::collections::BTreeMap;

use tagline_log::Stamp;
use tokio_postgres::Error;

use super::columns::Rules;
use super::literal;
use super::progress::{OWN, ProgressTable};
use super::session::Session;
use crate::sink::{Histories, History, Owner};

impl ProgressTable {
    pub async fn note_first_format(&self, session: &Session, format: u32) -> Result<(), Error> {
        let Self { name, rejected, target, stream, .. } = self;
        let sql = format!(
            "INSERT INTO {rejected} SELECT $1::oid, $2, -1, -1, $3
             WHERE NOT EXISTS (SELECT FROM {name} p WHERE {OWN}) ON CONFLICT DO NOTHING"
        );
        session.execute(&sql, &[&target.oid, stream, &i64::from(format)]).await.map(drop)
    }

    /// The statement which notes that the table's keys are as the present rules read them.
    pub fn conversion_note(&self) -> String {
        let Self { rejected, target, stream, .. } = self;
        let (oid, stream) = (target.oid, literal(stream));
        format!(
            "INSERT INTO {rejected} VALUES ({oid}, {stream}, -1, -1, 22) ON CONFLICT DO NOTHING"
        )
    }

    pub async fn note_conversion(&self, session: &Session) -> Result<(), Error> {
        let sql = format!("INSERT INTO {} VALUES ($1::oid, $2, -1, -1, 22)", self.rejected);
        session.execute(&sql, &[&self.target.oid, &self.stream]).await.map(drop)
    }

    /// Those by which the table's keys were read.
    pub async fn rules(&self, session: &Session) -> Result<Rules, Error> {
        let sql = format!(
            "SELECT coalesce(max(stamp), 0) FROM {} p WHERE {OWN} AND partition = -1",
            self.rejected
        );
        let rows = session.query(&sql, &[&self.target.oid, &self.stream]).await?;
        Ok(Rules::of_format(rows[0].get::<_, i64>(0) as u32))
    }

    /// The earliest [`History::began`] of the partitions that have a cursor.
    pub async fn began(&self, session: &Session) -> Result<Option<Stamp>, Error> {
        let Self { name, rejected, target, stream, .. } = self;
        let sql = format!(
            "SELECT min(coalesce(r.stamp, 0)) FROM {name} p LEFT JOIN {rejected} r
             ON (r.target, r.stream, r.partition, r.record_offset) = (p.target, p.stream, p.partition, -1) WHERE {OWN}"
        );
        let rows = session.query(&sql, &[&target.oid, stream]).await?;
        Ok(rows[0].get::<_, Option<i64>>(0).map(|it| Stamp(it as u64)))
    }

    pub async fn histories(&self, session: &Session) -> Result<Histories, Error> {
        let sql = format!(
            "SELECT partition, stamp FROM {} p WHERE {OWN} AND partition = ANY($3) AND record_offset < 0
             ORDER BY record_offset DESC",
            self.rejected
        );
        let mut lists = BTreeMap::<u32, Vec<u64>>::new();
        for row in session.query(&sql, &[&self.target.oid, &self.stream, &self.partitions]).await? {
            lists.entry(row.get::<_, i32>(0) as u32).or_default().push(row.get::<_, i64>(1) as u64);
        }
        let history = |(partition, numbers): (u32, Vec<u64>)| {
            let (&[began, tombstones_dropped_below, compacted_below], bounds) =
                numbers.split_first_chunk()?;
            let gaps =
                bounds.chunks_exact(2).map(|it| it[0]..it[1]).filter(|it| !it.is_empty()).collect();
            Some((
                partition,
                History { began: Stamp(began), tombstones_dropped_below, compacted_below, gaps },
            ))
        };
        Ok(lists.into_iter().filter_map(history).collect())
    }

    pub async fn save_histories(
        &self,
        session: &Session,
        owner: &Owner,
        histories: &Histories,
    ) -> Result<(), Error> {
        let Self { name, target, stream, .. } = self;
        let sql = self.saving_histories(&format!(
            "owned AS (SELECT partition FROM {name} p WHERE {OWN} AND fence = $3 AND partition = ANY($4) FOR UPDATE)"
        ));
        let ((partitions, places, numbers), fence) = (history_rows(histories), owner.fence as i64);
        session
            .execute(&sql, &[&target.oid, stream, &fence, &partitions, &places, &numbers])
            .await
            .map(drop)
    }

    /// A statement whose parameters 4 to 6 are [`history_rows`]. `queries` begin its `WITH` clause, and the one
    /// called `owned` gives the partitions whose histories are replaced.
    pub fn saving_histories(&self, queries: &str) -> String {
        let rejected = &self.rejected;
        format!(
            "WITH {queries},
             saved AS (SELECT partition, record_offset, stamp FROM {rejected} p WHERE {OWN} AND partition = ANY($4) AND record_offset < 0),
             numbers AS (
                 SELECT * FROM unnest($4, $5, $6) n(partition, record_offset, number)
                 FULL JOIN saved USING (partition, record_offset) JOIN owned USING (partition)),
             changed AS (
                 UPDATE {rejected} p SET stamp = coalesce(number, 0) FROM numbers n
                 WHERE {OWN} AND p.partition = n.partition AND p.record_offset = n.record_offset)
             INSERT INTO {rejected} SELECT $1::oid, $2, partition, record_offset, number FROM numbers WHERE stamp IS NULL"
        )
    }
}

/// The columns `partition`, `record_offset` and `stamp`.
pub fn history_rows(histories: &Histories) -> (Vec<i32>, Vec<i64>, Vec<i64>) {
    let rows = histories.iter().flat_map(|(&partition, it)| {
        let bounds = it.gaps.iter().flat_map(|gap| [gap.start, gap.end]);
        let numbers =
            [it.began.0, it.tombstones_dropped_below, it.compacted_below].into_iter().chain(bounds);
        numbers.zip(1i64..).map(move |(number, place)| (partition as i32, -place, number as i64))
    });
    rows.collect()
}
