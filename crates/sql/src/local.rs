//! A bare `SELECT`. It runs in the client, so it needs only the right to read, and leaves nothing in the cluster.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_batch::{Batch, KeyFormat, Record};
use tagline_stream::schema::{Framed, SchemaId, SchemaTexts};
use tagline_stream::{JobSpec, Params, PlanError, Rehearsal, Time, millis};

use crate::bind::{Column, Order};
use crate::expr::Expr;
use crate::plan::{Node, Operator, Plan, Table};
use crate::run::{BATCH_PARAM, END_HEADER, LOCAL, LOCAL_OUTPUT, PLAN_PARAM, TTL_PARAM};
use crate::value::json::{Field, RowWriter};
use crate::value::{Row, cast};

/// Age passes in steps of at least this much of the log's time.
const AGE_STEP_MS: Time = 100;
/// Ticks are so far behind the log's time, since the next record may be from a shard whose clock is slower.
const CLOCK_TOLERANCE_MS: Time = 1_000;
/// Nothing expires in a batch, which cannot tell whether a pause among its records was an outage.
const ENDLESS_GRACE: &str = "1000years";
/// A stream that exists only in the client, and has one row without columns.
const EMPTY_ROW: &str = "select.empty-row";

/// A query whose rows are to be shown.
pub struct Select {
    plan: Plan,
    fields: Vec<Field>,
    order: Order,
    /// The parameters that say how long state is held.
    holds: Params,
    /// Whether it reads only what its streams have now, and gives only its final rows.
    pub is_batch: bool,
}

impl Select {
    pub(crate) fn new(
        plan: Plan,
        columns: &[Column],
        order: Order,
        settings: &Params,
        is_batch: bool,
    ) -> Self {
        let mut fields = Vec::<Field>::new();
        for Column { name, ty, .. } in columns {
            // Readers of JSON keep only one field of each name.
            let mut names = [name.clone()].into_iter().chain((0..).map(|it| format!("{name}{it}")));
            let name = names.find(|name| fields.iter().all(|it| it.name != *name));
            fields.push(Field {
                name: name.expect("some name is free"),
                ty: *ty,
                is_required: false,
            });
        }
        let holds = ["grace", "horizon", TTL_PARAM].into_iter().filter_map(|name| {
            let value = if is_batch { ENDLESS_GRACE } else { settings.get(name)? };
            Some((name.into(), value.into()))
        });
        let holds = holds.filter(|it: &(String, _)| it.0 != TTL_PARAM || plan.expires).collect();
        Self { plan, fields, order, holds, is_batch }
    }

    /// The streams that it reads.
    pub fn streams(&self) -> BTreeSet<&str> {
        self.plan
            .root
            .tables()
            .chain(self.plan.root.versioned_tables())
            .map(|it| it.stream.as_str())
            .collect()
    }

    /// Where it starts in each of those that need not be read whole.
    pub fn startups(&self) -> BTreeMap<String, crate::Startup> {
        self.plan.root.startups()
    }

    /// The names of its columns.
    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().map(|it| it.name.as_str())
    }

    /// Whether it may retract rows that it has given.
    pub fn retracts(&self) -> bool {
        self.plan.root.is_updating() && !self.is_batch
    }

    /// Starts it, given how many partitions each of its streams has.
    pub fn start(&self, partitions: &[(&str, u32)]) -> Result<LocalRun<'_>, PlanError> {
        self.start_with(partitions, Params::new())
    }

    /// The same with the parameters that name its streams' bare types.
    pub fn start_with(
        &self,
        partitions: &[(&str, u32)],
        inputs: Params,
    ) -> Result<LocalRun<'_>, PlanError> {
        let mut plan = self.plan.clone();
        let has_totals = self.is_batch && start_totals(&mut plan.root);
        let mut params = Params::from([(PLAN_PARAM.into(), plan.to_stored(Default::default()))]);
        params.extend(self.holds.clone().into_iter().chain(inputs));
        params.insert(BATCH_PARAM.into(), self.is_batch.to_string());
        let spec = JobSpec { tasks: Some(1), params, ..JobSpec::default() };
        let streams = partitions.iter().copied().chain(has_totals.then_some((EMPTY_ROW, 1)));
        let mut job = Rehearsal::over(&Vec::from_iter(streams), LOCAL, &spec)?;
        if has_totals {
            job.set_log_time(0);
            job.send_batch(EMPTY_ROW, 0, [(None, Some(&b"{}"[..]))]);
            job.send_with_headers(EMPTY_ROW, 0, (None, None), &[(END_HEADER, None)]);
        }
        Ok(LocalRun {
            select: self,
            job,
            partitions: partitions.iter().map(|&(stream, count)| (stream.into(), count)).collect(),
            held: (self.is_batch && (self.plan.root.is_updating() || !self.order.keys.is_empty()))
                .then(BTreeMap::new),
            rows_to_skip: self.order.offset,
            rows_left: self.order.limit.unwrap_or(usize::MAX),
            aged_to: None,
            holds_timeouts: self.plan.root.tables().any(|it| it.idle_timeout_ms.is_some()),
            is_caught_up: false,
            uptime_left_ms: None,
            has_ended: false,
            faults: Vec::new(),
        })
    }
}

/// Feeds [`EMPTY_ROW`] to each aggregate without `GROUP BY`, and says whether there is any. That row counts for
/// nothing, but the aggregate then has a result even if no other comes.
fn start_totals(node: &mut Node) -> bool {
    let has_inner = node.inputs.iter_mut().fold(false, |found, it| found | start_totals(it));
    let is_total = node.keys == 0 && matches!(node.operator, Operator::Aggregate(_));
    if is_total {
        let table = Table { stream: EMPTY_ROW.into(), ..Table::default() };
        let rows = node.inputs.remove(0);
        let width = rows.width;
        let empty = Node { operator: Operator::Scan(table), inputs: Vec::new(), keys: 0, width: 0 };
        let inputs = vec![rows, empty.project(vec![Expr::NULL; width])];
        node.inputs.push(Node { operator: Operator::Union, inputs, keys: 0, width });
    }
    has_inner || is_total
}

/// One row of a result.
pub struct ResultRow {
    /// Whether it takes back an equal row that was given before.
    pub is_retraction: bool,
    /// Each value as text.
    pub values: Vec<String>,
    /// The row as a JSON object.
    pub json: String,
}

/// A running [`Select`], to which its caller feeds records.
pub struct LocalRun<'a> {
    select: &'a Select,
    job: Rehearsal,
    partitions: Vec<(String, u32)>,
    /// How often each row is in a result that may change or is sorted, and that is given only at the end.
    held: Option<BTreeMap<Row, usize>>,
    rows_to_skip: usize,
    rows_left: usize,
    aged_to: Option<Time>,
    /// As in a job, no partition is idle among the records from before the start.
    holds_timeouts: bool,
    is_caught_up: bool,
    /// For how long the log has been seen to be up, less the age that has passed since it caught up.
    uptime_left_ms: Option<Time>,
    has_ended: bool,
    faults: Vec<String>,
}

impl LocalRun<'_> {
    /// Takes a partition's next records, each a key and a value, and the time at which they were logged.
    pub fn feed<'r>(
        &mut self,
        (stream, partition): (&str, u32),
        logged: Time,
        records: impl IntoIterator<Item = (Option<&'r [u8]>, Option<&'r [u8]>)>,
    ) {
        self.pass_time(logged);
        self.job.send_batch(stream, partition, records);
    }

    /// Takes an announcement of the job that writes a stream.
    pub fn feed_announcement(&mut self, stream: &str, logged: Time, data: &[u8]) {
        self.pass_time(logged);
        self.job.send_announcement(stream, data);
    }

    /// As [`LocalRun::feed`], for records of a batch as the log has them. A header may name a schema, or the format of a deletion's key.
    pub fn feed_records(
        &mut self,
        place: (&str, u32),
        logged: Time,
        batch: Batch<'_>,
        records: &[Record<'_>],
    ) {
        self.job.set_announced(batch.is_announced());
        let is_marked = |it: &Record<'_>| {
            (it.value.is_none() && KeyFormat::in_headers(it.headers()).is_some())
                || it.headers().any(|it| [Framed::VALUE_HEADER, Framed::KEY_HEADER].contains(&it.0))
        };
        self.pass_time(logged);
        for run in records.chunk_by(|one, next| !is_marked(one) && !is_marked(next)) {
            if is_marked(&run[0]) {
                let headers = Vec::from_iter(run[0].headers().filter(|it| it.0 != END_HEADER));
                self.job.send_with_headers(place.0, place.1, (run[0].key, run[0].value), &headers);
            } else {
                self.feed(place, logged, run.iter().map(|it| (it.key, it.value)));
            }
        }
    }

    /// Gives it a schema, before any record that has that is fed.
    pub fn add_schema(&mut self, id: SchemaId, schema: SchemaTexts) {
        self.job.register_schema(id, schema);
    }

    /// Says that it has been fed all that was logged before it started, so that idle timeouts now count.
    pub fn catch_up(&mut self) {
        (self.holds_timeouts, self.is_caught_up) = (false, true);
    }

    /// Says that the log has been up for this much longer. From the first call on, records that are logged after the
    /// start age only by such time, so an outage is no idleness and uses up no grace.
    pub fn note_uptime(&mut self, time: Duration) {
        *self.uptime_left_ms.get_or_insert(0) += self.aged_to.map_or(0, |_| millis(time));
    }

    /// Says that it has been fed all that was logged before this time.
    pub fn pass_time(&mut self, logged: Time) {
        let mut passed_ms = logged - *self.aged_to.get_or_insert(logged);
        if passed_ms >= AGE_STEP_MS {
            if let Some(left_ms) = self.uptime_left_ms.as_mut().filter(|_| self.is_caught_up) {
                passed_ms = passed_ms.min(*left_ms);
                *left_ms -= passed_ms;
            }
            // An idle partition follows the times of ticks. Waits and the grace need only their ages.
            let tick_time = if self.holds_timeouts { 0 } else { logged - CLOCK_TOLERANCE_MS };
            self.job.set_log_time(tick_time);
            self.job.pass_age(Duration::from_millis(passed_ms.unsigned_abs()));
            self.aged_to = Some(logged);
        }
        self.job.set_log_time(logged);
    }

    /// Says that no more records will come, which closes every window.
    pub fn end(&mut self) {
        for (stream, count) in &self.partitions {
            (0..*count).for_each(|it| {
                self.job.send_with_headers(stream, it, (None, None), &[(END_HEADER, None)])
            });
        }
        let waits = self.select.plan.root.versioned_tables().filter_map(|it| it.watermark);
        for (_, wait_ms) in waits {
            self.job.run();
            self.job.pass_age(Duration::from_millis(wait_ms.unsigned_abs()));
        }
        self.has_ended = true;
    }

    /// Whether it has given all the rows that its `LIMIT` allows.
    pub fn is_at_limit(&self) -> bool {
        self.rows_left == 0
    }

    /// Works on what it has been fed, and gives the new rows.
    pub fn take_rows(&mut self) -> Vec<ResultRow> {
        let records = self.job.take_records(LOCAL_OUTPUT).into_iter();
        self.job.forget_input();
        let mut changes = Vec::<(Row, i8)>::from_iter(
            records.map(|it| postcard::from_bytes(&it.value).expect("the job has encoded it")),
        );
        if let Some(held) = &mut self.held {
            for (row, weight) in changes.drain(..) {
                let count = held.remove(&row).unwrap_or(0).strict_add_signed(weight.into());
                held.extend((count > 0).then_some((row, count)));
            }
        }
        for (row, count) in self.held.take_if(|_| self.has_ended).into_iter().flatten() {
            changes.extend(std::iter::repeat_n((row, 1), count));
        }
        let order = &self.select.order.keys;
        changes.sort_by(|(one, _), (other, _)| {
            let by = order.iter().map(|it| it.compare(&one[it.column], &other[it.column]));
            by.fold(Ordering::Equal, Ordering::then)
        });
        self.rows_to_skip -= changes.drain(..self.rows_to_skip.min(changes.len())).len();
        let (fields, mut rows) = (&self.select.fields, Vec::new());
        let (writer, mut json) =
            (RowWriter::new(fields.iter().cloned().enumerate()), String::new());
        for (row, weight) in changes.into_iter().take(self.rows_left) {
            let values = row
                .iter()
                .zip(fields)
                .filter_map(|(value, field)| cast::format(value, field.ty).ok());
            match writer.write(&row, &mut json) {
                Ok(()) => rows.push(ResultRow {
                    is_retraction: weight < 0,
                    values: values.map(String::from).collect(),
                    json: json.clone(),
                }),
                Err(fault) => self.faults.push(fault),
            }
        }
        self.rows_left -= rows.len();
        rows
    }

    /// What it has rejected since the last call.
    pub fn take_rejects(&mut self) -> Vec<String> {
        let rejects = self.job.take_records(&self.select.plan.rejects).into_iter();
        rejects
            .map(|it| String::from_utf8_lossy(&it.value).into_owned())
            .chain(self.faults.drain(..))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Action, Session};

    #[test]
    fn an_idle_timeout_counts_only_from_the_start() {
        let sql = "CREATE TABLE t (ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('scan.watermark.idle-timeout' = '1s');
            SELECT COUNT(*) FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end";
        let mut actions = Session::default().prepare(sql).unwrap_or_else(|it| panic!("{it}"));
        let Some(Action::Select(select)) = actions.pop() else { panic!("it is a SELECT") };
        let mut run = select.start(&[("t", 1)]).unwrap();
        for minute in 1..=9 {
            run.feed(("t", 0), minute * 60_000, [(None, Some(&br#"{"ts":"1970-01-01"}"#[..]))]);
            assert!(run.take_rows().is_empty());
        }
        run.catch_up();
        (10..=12).for_each(|minute| run.pass_time(minute * 60_000));
        assert_eq!(Vec::from_iter(run.take_rows().into_iter().map(|it| it.values)), [["9"]]);
    }

    #[test]
    fn an_outage_is_not_idleness() {
        let sql = "CREATE TABLE t (s INT, ts AS TO_TIMESTAMP_LTZ(s, 0), WATERMARK FOR ts AS ts) WITH ('scan.watermark.idle-timeout' = '5s');
            SELECT COUNT(*) FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_start, window_end";
        let mut actions = Session::default().prepare(sql).unwrap_or_else(|it| panic!("{it}"));
        let Some(Action::Select(select)) = actions.pop() else { panic!("it is a SELECT") };
        let (mut run, mut rows) = (select.start(&[("t", 1)]).unwrap(), Vec::new());
        run.catch_up();
        for second in 0..80 {
            let is_down = (10..25).contains(&second);
            run.note_uptime(std::time::Duration::from_secs((!is_down).into()));
            let logged = if is_down { 25_000 } else { second * 1000 };
            match second < 30 {
                true => run.feed(
                    ("t", 0),
                    logged,
                    [(None, Some(format!(r#"{{"s":{second}}}"#).as_bytes()))],
                ),
                false => run.pass_time(logged),
            }
            rows.extend(run.take_rows().into_iter().map(|it| it.values));
        }
        assert_eq!(rows, [["30"]]);
    }

    #[test]
    fn a_select_does_not_keep_what_it_has_read() {
        let sql = "CREATE TABLE t (k STRING); SELECT k, COUNT(*) FROM t GROUP BY k";
        let mut actions = Session::default().prepare(sql).unwrap_or_else(|it| panic!("{it}"));
        let Some(Action::Select(select)) = actions.pop() else { panic!("it is a SELECT") };
        let mut run = select.start(&[("t", 1)]).unwrap();
        let record = format!(r#"{{"k":"a","other":"{}"}}"#, "x".repeat(100_000));
        for minute in 0..100 {
            run.feed(("t", 0), minute * 60_000, [(None, Some(record.as_bytes()))]);
            assert_eq!(run.take_rows().last().unwrap().values[1], (minute + 1).to_string());
        }
        let bytes = run.job.stored().map(|it| it.data.len()).sum::<usize>();
        assert!(bytes < 5 * record.len(), "{bytes}");
    }
}
