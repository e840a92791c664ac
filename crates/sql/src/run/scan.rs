//! Reading tables. A stream is read once, however often the query names it.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_stream::{
    Decoded, Job, Message, Out, Process, Source, TableSource, Time, VersionedTable,
};

use super::arrival::Arrival;
use super::binary;
use super::conversion::{Conversion, Era, Switch, convert_row};
use super::expiry::{KeyExpiry, Ttl, reached, timer_time};
use super::flow::{Changes, Flow, replacement};
use super::reader::RowReader;
use super::rejects::{Rejected, Rejects};
use crate::plan::{Node, Plan, Table};
use crate::value::{Fault, GroupKey, PackedRow, Row};

/// In a query that runs in the client, a record with this header and no value ends its partition.
pub(crate) const END_HEADER: &str = "tagline.end-of-input";

/// The parameter of a query that runs in the client and has all of its input.
pub(crate) const BATCH_PARAM: &str = "batch";
/// No row of a batch is late, so its watermarks stay below every time that SQL has, until its partitions end.
const BATCH_LATENESS: Duration = Duration::from_millis(1 << 58);

/// A key and its row are shuffled before any [calculation](super::calculation) sees them, and must fit an event.
const MAX_UPSERT_BYTES: usize = (4 << 20) - 1_000;

type Decoder<T> = fn(&RowReader, &Message<'_>) -> Result<(T, Time), Fault>;

pub(super) struct Scans {
    /// A copy of each stream for each of its scans.
    copies: BTreeMap<String, Vec<Flow>>,
    /// How many columns the rows of those have.
    widths: BTreeMap<String, usize>,
    /// A copy for each of its lookups.
    versions: BTreeMap<String, Vec<VersionedTable<GroupKey, PackedRow>>>,
    operators: usize,
}

impl Scans {
    /// Takes a plan's root as it was, and as it is corrected.
    pub fn new(
        job: &mut Job,
        (plan, ttl): (&Plan, Ttl),
        [root, corrected]: [&Node; 2],
        switch: &Switch,
        can_end: bool,
        reads_schemas: bool,
    ) -> Self {
        let converts = (root != corrected).then_some(switch);
        let (mut copies, mut widths) = (BTreeMap::<_, Vec<Flow>>::new(), BTreeMap::new());
        let has_windows = root.all().iter().any(|it| it.operator.has_windows());
        let is_batch = can_end && job.param(BATCH_PARAM, false);
        let timed_by_log = plan.streams_timed_by_log();
        let tables = Vec::from_iter(root.tables().zip(corrected.tables()));
        for (scanned, _) in &tables {
            // Only some of a stream's scans may have their rows' places.
            let alike = tables.iter().filter(|it| it.0.stream == scanned.stream);
            let &(table, corrected) = alike.max_by_key(|it| it.0.columns.len()).expect("it is one");
            widths.insert(table.stream.clone(), table.columns.len());
            let reader =
                RowReader::new([table, corrected], switch).rejecting_change_events(reads_schemas);
            let is_timed_by_log = timed_by_log.contains(table.stream.as_str());
            let timing = Timing { is_batch, has_windows, is_timed_by_log, reads_schemas, ttl };
            let flows = copies.entry(table.stream.clone()).or_default();
            match flows.pop() {
                Some(flow) => flows.extend(<[Flow; 2]>::from(flow.branch())),
                None => flows.push(read(job, (table, reader), can_end, timing, converts.cloned())),
            }
        }
        let mut versions = BTreeMap::<_, Vec<VersionedTable<_, _>>>::new();
        for (table, corrected) in root.versioned_tables().zip(corrected.versioned_tables()) {
            let reader =
                RowReader::new([table, corrected], switch).rejecting_change_events(reads_schemas);
            let all = versions.entry(table.stream.clone()).or_default();
            let source = TableSource::new(&table.stream, decoder(&reader, can_end, decode_upsert));
            let source = if reads_schemas {
                source.with_schema_columns(binary::columns(table))
            } else {
                source
            };
            match all.pop() {
                Some(copy) => all.extend(<[_; 2]>::from(copy.branch())),
                None => all.push(job.read_table(
                    source.with_untimed_deletions().wait_for_versions(lateness(table)),
                )),
            }
        }
        Self { copies, widths, versions, operators: 0 }
    }

    pub fn take_versions(&mut self, table: &Table) -> VersionedTable<GroupKey, PackedRow> {
        self.versions.get_mut(&table.stream).and_then(Vec::pop).expect("each lookup has a copy")
    }

    /// A table's rows. Those that are late go to `late`, if that is given.
    pub fn take(&mut self, table: &Table, late: Option<&Rejects>) -> Flow {
        let mut flow =
            self.copies.get_mut(&table.stream).and_then(Vec::pop).expect("each scan has a copy");
        let width = table.columns.len();
        if width < self.widths[&table.stream] {
            flow = Flow::Rows(flow.into_rows().map(move |mut row| {
                row.truncate(width);
                row
            }));
        }
        match (flow, late) {
            (Flow::Rows(rows), Some(rejects)) => {
                let (on_time, late) = rows.split_late();
                let reason = format!("the row is behind the watermark of {}", table.stream);
                rejects.write(late.map(move |row| Rejected::new(reason.clone(), &row)));
                Flow::Rows(on_time)
            }
            (flow, _) => flow,
        }
    }

    /// A name for the state of the next operator that has any.
    pub fn next_name(&mut self) -> String {
        self.operators += 1;
        self.last_name().expect("there is one now")
    }

    pub fn last_name(&self) -> Option<String> {
        (self.operators > 0).then(|| format!("operator {}", self.operators))
    }
}

/// What decides how a table is read and its watermark moves, besides the table itself.
#[derive(Clone, Copy)]
struct Timing {
    is_batch: bool,
    has_windows: bool,
    /// Whether its rows have the times at which they were logged, even if it has a `WATERMARK`.
    is_timed_by_log: bool,
    reads_schemas: bool,
    ttl: Ttl,
}

impl Timing {
    fn apply<T: 'static>(self, source: Source<T>, table: &Table) -> Source<T> {
        let source = if self.reads_schemas {
            source.with_schema_columns(binary::columns(table))
        } else {
            source
        };
        let is_appended = table.primary_key.is_empty();
        let source = if is_appended { source.without_key_schemas() } else { source };
        if self.is_batch {
            return source.lateness(BATCH_LATENESS);
        }
        // State expires by the watermark, which must then not be as old as the partition's last row.
        let has_log_times = self.is_timed_by_log || table.watermark.is_none();
        let source =
            if self.ttl.is_some() && has_log_times { source.in_order_of_logging() } else { source };
        if self.is_timed_by_log {
            return source.idle_timeout(Duration::ZERO);
        }
        let source = source.lateness(lateness(table));
        match (table.idle_timeout_ms, table.watermark) {
            (Some(ms), Some(_)) => source.idle_timeout(Duration::from_millis(ms)),
            (Some(ms), None) => {
                source.idle_timeout(Duration::from_millis(ms)).following_log_clock()
            }
            // No row is ever behind the log's clock if that is what times it.
            (None, None) if self.has_windows && is_appended => source.idle_timeout(Duration::ZERO),
            (None, None) => source.following_log_clock(),
            (None, Some(_)) => source,
        }
    }
}

fn read(
    job: &mut Job,
    (table, reader): (&Table, RowReader),
    can_end: bool,
    timing: Timing,
    switch: Option<Switch>,
) -> Flow {
    let is_timed_by_log = timing.is_timed_by_log;
    if table.primary_key.is_empty() {
        let names = reader.clone();
        let decode: Decoder<_> = match is_timed_by_log {
            true => |reader, message| Ok((reader.read(message)?.0, message.logged)),
            false => RowReader::read,
        };
        let source = Source::new(&table.stream, decoder(&reader, can_end, decode));
        let source = source.with_numbered_columns(
            move |name| names.column_of(name),
            move |fields, message| {
                let (row, time) = reader.read_columns(fields, message)?;
                Some(Decoded::Event(row, if is_timed_by_log { message.logged } else { time }))
            },
        );
        return Flow::Rows(job.read(timing.apply(source, table)));
    }
    let decode: Decoder<_> = match is_timed_by_log {
        true => |reader, message| Ok((decode_with_arrival(reader, message)?.0, message.logged)),
        false => decode_with_arrival,
    };
    let source = Source::new(&table.stream, decoder(&reader, can_end, decode));
    let name = format!("rows of {}", table.stream);
    let keyed = job.read(timing.apply(source, table)).key_by(|((key, _), _)| key.clone());
    let changes = keyed.process(|state| {
        state.divide_by_key();
        let rows = state.table(&name).on_demand();
        let expiry = KeyExpiry::new(state, &name, timing.ttl);
        Latest { rows, expiry, reader, conversion: Conversion::new(state, &name, switch, false) }
    });
    Flow::Changes(changes.unordered())
}

fn lateness(table: &Table) -> Duration {
    Duration::from_millis(table.watermark.map_or(0, |(_, ms)| ms.unsigned_abs()))
}

type Upsert = (GroupKey, Option<PackedRow>);

fn decode_with_arrival(
    reader: &RowReader,
    message: &Message<'_>,
) -> Result<((Upsert, Arrival), Time), Fault> {
    let arrival = Arrival { partition: message.partition.into(), logged: message.logged };
    decode_upsert(reader, message).map(|(upsert, time)| ((upsert, arrival), time))
}

fn decode_upsert(reader: &RowReader, message: &Message<'_>) -> Result<(Upsert, Time), Fault> {
    let ((key, row), time) = match message.value {
        Some(_) if reader.is_debezium() => {
            reader.read_change(message).map(|(key, new)| match new {
                Some((row, time)) => ((key, Some(PackedRow::new(&row))), time),
                None => ((key, None), message.logged),
            })
        }
        Some(_) => reader
            .read(message)
            .map(|(row, time)| ((reader.key_of(&row), Some(PackedRow::new(&row))), time)),
        None => Ok(((reader.read_key(message)?, None), message.logged)),
    }?;
    match key.0.size_bytes() + row.as_ref().map_or(0, PackedRow::size_bytes) <= MAX_UPSERT_BYTES {
        true => Ok(((key, row), time)),
        false => Err("the row has over 1.5 MiB".into()),
    }
}

fn decoder<T>(
    reader: &RowReader,
    can_end: bool,
    decode: Decoder<T>,
) -> impl Fn(&Message<'_>) -> Result<Decoded<T>, Fault> + use<T> {
    let reader = reader.clone();
    move |message| {
        if can_end
            && message.value.is_none()
            && message.headers.into_iter().any(|(name, _)| name == END_HEADER)
        {
            return Ok(Decoded::Heartbeat(Time::MAX));
        } else if message.value.is_none() && reader.is_debezium() {
            // It follows the event that has deleted its row, which compaction may have removed. Its key may be any.
            let deletion =
                decode(&reader, message).map(|(event, time)| Decoded::Event(event, time));
            return Ok(deletion.unwrap_or(Decoded::Heartbeat(Time::MIN)));
        }
        decode(&reader, message).map(|(event, time)| Decoded::Event(event, time))
    }
}

/// Turns upserts and deletions into changes. A key's records may be in several partitions, and so come out of order.
/// It therefore keeps the time at which each key's last was logged, even if that was a deletion.
struct Latest {
    rows: tagline_stream::Table<GroupKey, (Option<PackedRow>, Arrival)>,
    expiry: KeyExpiry<GroupKey>,
    reader: RowReader,
    conversion: Conversion,
}

impl Process for Latest {
    type Key = GroupKey;
    type In = (Upsert, Arrival);
    type Out = Changes;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.rows.prefetch(key);
    }

    fn on_event(
        &mut self,
        key: &GroupKey,
        ((_, mut new), arrival): Self::In,
        out: &mut Out<'_, Changes>,
    ) {
        if self.expiry.expires(key, reached(out)) {
            self.rows.remove(key);
        }
        let mut last = self.rows.entry(key);
        let era = self.conversion.era(key, || last.0.is_some());
        if era == Era::Corrected {
            // The task that read it may not have switched yet.
            new = new.map(|it| PackedRow::new(&self.reader.correct(it.values().collect())));
        }
        if arrival.replaces(last.1) {
            let [before, after] =
                [&last.0, &new].map(|row| row.as_ref().map(|it| it.values().collect()));
            *last = (new, arrival);
            self.expiry.touch(key, out.time());
            let changes = replacement(before, after, era, self.expiry.is_on());
            changes.into_iter().for_each(|changes| out.emit(changes));
        }
        self.conversion.forget_unless(key, || last.0.is_some());
    }

    fn prefetch_timer(&mut self, key: &GroupKey) {
        self.rows.prefetch(key);
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Changes>) {
        if self.expiry.expires_at_timer(key, timer_time(out)) {
            self.rows.remove(key);
        }
    }

    fn has_background_work(&mut self) -> bool {
        self.conversion.is_under_way()
    }

    fn do_background_work(&mut self, out: &mut Out<'_, Changes>) {
        let Some(key) = self.conversion.step(|| self.rows.keys()) else { return };
        let former =
            self.rows.get(&key).and_then(|it| Some(Row::from_iter(it.0.as_ref()?.values())));
        self.conversion.forget_unless(&key, || former.is_some());
        let Some(former) = former else { return };
        let corrected = self.reader.correct(former.clone());
        if corrected != former {
            self.rows.entry(&key).0 = Some(PackedRow::new(&corrected));
        }
        out.emit(convert_row(former, corrected));
    }
}
