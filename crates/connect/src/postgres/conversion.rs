//! Converting a table whose keys were read by the rules of a format before 22.
//!
//! A row does not show how its key was written, so the stream is read again. Each row is moved to the key that its
//! record has now, and each key's last record is written again. That and the note of the new rules are one
//! transaction, under a lock that keeps all other tasks out. So the rules always go with the rows, also in a failover.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;

use super::columns::push_cells;
use super::old_keys::{Move, OldKeys, key_of};
use super::{PostgresTable, utc};
use crate::sink::{Cluster, Cursors, Misfit, Owner, Rejected, Row, Stop, Table, replay};

/// The most memory that the last records and the moves may take.
const MAX_BYTES: usize = 1 << 30;
/// What a map takes for a key, beside its text and its record.
const ENTRY_BYTES: usize = 256;
const ROWS_OF_WRITE: usize = 1000;

/// Gives what would make deleting a row and inserting it again do more, or less, than move it.
const FIND_OBSTACLE: &str = "
    WITH parts AS (SELECT $1 AS oid UNION SELECT relid FROM pg_partition_tree($1))
    SELECT 'a foreign key refers to it' FROM pg_constraint WHERE confrelid IN (TABLE parts) UNION ALL
    SELECT 'it has a trigger for INSERT or DELETE' FROM pg_trigger
        WHERE tgrelid IN (TABLE parts) AND NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 12 <> 0 UNION ALL
    SELECT 'it has rules' FROM pg_rewrite WHERE ev_class = $1 UNION ALL
    SELECT 'it has row-level security' WHERE row_security_active($1)";

/// What the stream says of the table.
#[derive(Default)]
struct Contents {
    /// By the texts of their keys.
    last_records: HashMap<Vec<String>, Row>,
    /// Both readings of every key, each with whether it has made a row. A tombstone has not, and its old key
    /// may be that of a row which is to stay.
    readings: HashMap<Move, bool>,
    bytes: usize,
}

impl PostgresTable {
    /// Converts the table, unless another task has. `cluster` must have all the `partitions` of the stream.
    pub async fn convert(
        &mut self,
        cluster: &impl Cluster,
        partitions: impl Iterator<Item = u32>,
        owner: &Owner,
    ) -> Result<(), Stop> {
        self.roll_back().await?;
        self.progress.partitions = partitions.map(|it| it as i32).collect();
        self.try_to_convert(cluster, owner).await.map_err(|obstacle| {
            Stop::Failed(format!(
                "format 22 reads this table's keys differently, and the sink cannot convert them: {obstacle}. \
                 Either empty the table and delete its rows of tagline_sink_progress, so that it is filled again \
                 from what the stream has. Or convert the keys yourself, as docs/sinks.md shows, and run: {};",
                self.progress.conversion_note()
            ))
        })
    }

    async fn try_to_convert(&mut self, cluster: &impl Cluster, owner: &Owner) -> Result<(), Stop> {
        self.lock("SHARE ROW EXCLUSIVE").await?;
        let Some(old_keys) = self.old_keys.take() else { return self.roll_back().await };
        let patience = "SET LOCAL idle_in_transaction_session_timeout = '10min'; SET LOCAL statement_timeout = 0";
        self.session.batch_execute(&format!("{patience}; SAVEPOINT written")).await?;
        self.has_written = false;
        self.check_convertible().await?;
        let progress = self.load().await?;
        if progress.values().any(|(other, _)| other.cluster != owner.cluster) {
            return Err(Stop::Failed("some of its partitions belong to another cluster".into()));
        }
        let cursors: Cursors = progress.into_iter().map(|(at, (_, cursor))| (at, cursor)).collect();
        let Contents { mut last_records, readings, .. } =
            self.read_contents(cluster, &cursors, &old_keys).await?;
        let moves = Vec::from_iter(readings.iter().filter(|it| *it.1).map(|it| it.0.clone()));
        // This is asked after the read, during which a pass may have come.
        let survey = cluster.survey().await?;
        // Nothing then names the row of a record that a later one has replaced.
        if cursors.iter().any(|(at, it)| (1..survey[at].compacted.end).contains(&it.offset)) {
            return Err(Stop::Failed("compaction has passed the table's offsets".into()));
        }
        if survey.values().any(|it| !it.compacted.is_empty()) {
            let readings = Vec::from_iter(readings.into_keys());
            self.drop_outdated(&mut last_records, &readings, &old_keys).await.map_err(unquoted)?;
        }
        old_keys.move_rows(&self.session, &self.target.name, &moves).await.map_err(unquoted)?;
        self.has_written = true;
        // Texts that differ may be one key to Postgres, so the order counts.
        let mut rows = Vec::from_iter(last_records.into_values());
        rows.sort_unstable_by_key(Row::id);
        for some in rows.chunks(ROWS_OF_WRITE) {
            if self.write(some).await?.is_err() {
                for row in some {
                    self.write(std::slice::from_ref(row)).await?.map_err(|it| unfit(row, it))?;
                }
            }
        }
        self.progress.note_conversion(&self.session).await?;
        self.commit(&Rejected::new()).await
    }

    /// Leaves out each record that had a row to itself, which [no longer shows it](super::survivors).
    async fn drop_outdated(
        &self,
        last_records: &mut HashMap<Vec<String>, Row>,
        readings: &[Move],
        old_keys: &OldKeys,
    ) -> Result<(), tokio_postgres::Error> {
        let shared = old_keys.shared_keys(&self.session, readings).await?;
        let doubtful =
            last_records.iter().filter(|it| it.1.value.is_some() && !shared.contains(it.0));
        let (doubtful, mut outdated) = (Vec::from_iter(doubtful.map(|it| it.1)), HashSet::new());
        for some in doubtful.chunks(ROWS_OF_WRITE) {
            let are_shown = old_keys.are_shown(&self.session, &self.target.name, some).await?;
            outdated.extend(some.iter().zip(are_shown).filter(|it| !it.1).map(|it| it.0.id()));
        }
        last_records.retain(|_, row| !outdated.contains(&row.id()));
        Ok(())
    }

    async fn check_convertible(&self) -> Result<(), Stop> {
        let Self { session, target, progress, .. } = self;
        let sql = format!(
            "{FIND_OBSTACLE} UNION ALL SELECT 'another stream fills it too' FROM {} WHERE target = $1::oid AND stream <> $2",
            progress.name
        );
        let found = session.query(&sql, &[&target.oid, &progress.stream]).await?;
        found.first().map_or(Ok(()), |it| Err(Stop::Failed(it.get(0))))
    }

    async fn read_contents(
        &mut self,
        cluster: &impl Cluster,
        cursors: &Cursors,
        old_keys: &OldKeys,
    ) -> Result<Contents, Stop> {
        let starts = cursors.keys().map(|&at| (at, Default::default())).collect();
        let left_out = self.progress.left_out(&self.session, &starts).await?;
        // Compaction changes a record's stamp.
        let left_out = HashSet::<_>::from_iter(left_out.into_iter().map(|it| (it.0, it.1)));
        let (columns, mut contents) = (&self.writer.columns, Contents::default());
        let visit = async |mut rows: Vec<Row>| {
            rows.retain(|it| !left_out.contains(&(it.partition, it.offset)));
            for row in &mut rows {
                let decoded = self.binary_rows.decode(std::slice::from_ref(row)).await?;
                *row = decoded.map_err(|it| unfit(row, it))?[0].clone();
            }
            let mut cells = Vec::new();
            for row in &rows {
                push_cells(columns, row, &mut cells).map_err(|it| unfit(row, it))?;
            }
            utc::convert(&self.session, columns, &mut cells).await.map_err(unquoted)?;
            for (row, cells) in rows.iter().zip(cells.chunks(columns.len())) {
                let key = key_of(columns, cells).map(String::from).collect();
                contents.add(key, row, old_keys.read(row, cells, true));
            }
            match contents.bytes <= MAX_BYTES {
                true => Ok(()),
                false => Err(Stop::Failed("its rows take over 1 GiB".into())),
            }
        };
        match replay(cluster, cursors, visit).await? {
            true => Ok(contents),
            false => Err(Stop::Failed("the stream no longer has all its records".into())),
        }
    }
}

impl Contents {
    fn add(&mut self, key: Vec<String>, row: &Row, reading: Option<Move>) {
        let text_bytes =
            |texts: &[String]| ENTRY_BYTES + texts.iter().map(String::len).sum::<usize>();
        if let Some(it) = reading {
            self.bytes += text_bytes(&it) * usize::from(!self.readings.contains_key(&it));
            *self.readings.entry(it).or_default() |= row.value.is_some();
        }
        // Partitions are read one after the other, and a key changes its partition when the stream gains some.
        let is_later = |it: &Row| it.partition != row.partition && it.stamp > row.stamp;
        if self.last_records.get(&key).is_some_and(is_later) {
            return;
        }
        let key_bytes = text_bytes(&key);
        let size =
            |it: &Row| key_bytes + it.key.iter().chain(&it.value).map(Bytes::len).sum::<usize>();
        // A row's bytes are a part of its whole batch, which they would keep in memory.
        let [record_key, value, shown_key] = [&row.key, &row.value, &row.shown_key]
            .map(|it| it.as_deref().map(Bytes::copy_from_slice));
        let replaced = self.last_records.insert(
            key,
            Row { key: record_key, value, headers: Bytes::new(), shown_key, ..row.clone() },
        );
        self.bytes = self.bytes + size(row) - replaced.as_ref().map_or(0, size);
    }
}

fn unfit(Row { partition, offset, .. }: &Row, Misfit(reason): Misfit) -> Stop {
    Stop::Failed(format!(
        "the record at offset {offset} of partition {partition} no longer fits: {reason}"
    ))
}

/// Every user can see a task's error, so it may quote no value.
fn unquoted(error: tokio_postgres::Error) -> Stop {
    match error.as_db_error() {
        Some(cause) => Stop::Failed(format!("Postgres says: {}", super::blame::reason(cause))),
        None => error.into(),
    }
}
