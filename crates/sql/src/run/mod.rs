//! Makes a job of a plan, on the public API.
//!
//! Each operator with state gives a row and its retraction from the same task, and both have the same key at
//! the next shuffle. So a retraction never overtakes its row, although no stage keeps the order between keys.

mod accumulator;
mod aggregate;
mod arrival;
mod binary;
mod calculation;
mod deduplication;
mod first_logged;
mod flow;
mod hidden_rows;
mod input;
mod join;
mod kept_rows;
mod large_sum;
mod lookup_key;
mod pending;
mod reader;
mod rejects;
mod rekey;
mod row_index;
mod scan;
mod sink;
mod top_n;
mod window;

use std::time::Duration;

use tagline_stream::{Definition, Job, Sink};

pub use lookup_key::ResultKey;
pub(crate) use scan::{BATCH_PARAM, END_HEADER};

use self::calculation::Calculation;
use self::flow::{ChangeMode, Flow};
use self::input::{Input, KeySplitter};
use self::rejects::Rejects;
use self::scan::Scans;
use crate::plan::{Node, Operator, Plan, StoredPlan, UpsertKey, Version};

/// The parameter that has a job's plan.
pub const PLAN_PARAM: &str = "plan";
/// The parameter that has the statement which started a job. It is only for people to read.
pub const QUERY_PARAM: &str = "sql";
/// The output of a query that runs in the client.
pub(crate) const LOCAL_OUTPUT: &str = "select.rows";
const DEFAULT_GRACE: Duration = Duration::from_secs(3600);
const DEFAULT_HORIZON: Duration = Duration::from_secs(24 * 3600);

/// The kind of job that `INSERT INTO` starts.
pub const SQL: Definition = Definition::new("sql", |job| {
    if let Some((plan, result)) = define(job, false) {
        sink::write(result, &plan);
    }
});

/// Writes each change as it is, for the client to print.
pub(crate) const LOCAL: Definition = Definition::new("select", |job| {
    if let Some((_, result)) = define(job, true) {
        result.into_flow().into_changes().flat_map(|changes| changes).write(Sink::new(
            LOCAL_OUTPUT,
            |change, out| {
                postcard::to_io(change, out).expect("a change can be encoded");
            },
        ));
    }
});

fn define(job: &mut Job, can_end: bool) -> Option<(Plan, Input)> {
    let stored = job.param(PLAN_PARAM, StoredPlan::default());
    let (version, mut plan) = (stored.version(), stored.plan?);
    if plan.upserts_records() || plan.rekeys_in_order {
        plan.root.append_arrival(&mut 0);
    }
    if plan.closes_sessions_at_once {
        job.close_sessions_at_once();
    }
    let grace = job.duration("grace", DEFAULT_GRACE);
    job.grace(grace);
    job.adjustable("grace");
    // The workers that may run an earlier plan do not know this parameter.
    if version >= Some(Version::Third) {
        let horizon = job.duration("horizon", DEFAULT_HORIZON.max(grace));
        job.horizon(horizon);
        job.adjustable("horizon");
    }
    job.param(QUERY_PARAM, String::new());
    job.adjustable(QUERY_PARAM);
    let reads_schemas = binary::is_read(job, version);
    let rejects = Rejects(plan.rejects.clone());
    job.rejects().write(Sink::json(&plan.rejects));
    let mut root = plan.root.clone();
    root.append_partitions();
    let mut builder = Builder { scans: Scans::new(job, &root, can_end, reads_schemas), rejects };
    let result = builder.input(&root, false, plan.upsert_key());
    Some((plan, result))
}

struct Builder {
    scans: Scans,
    rejects: Rejects,
}

impl Builder {
    /// With `is_on_time`, late rows are rejected, because something further on gives a result only once.
    fn input(&mut self, node: &Node, is_on_time: bool, upsert: Option<UpsertKey>) -> Input {
        let (calculation, node) = Calculation::ending_in(node);
        Input {
            flow: self.flow(node, is_on_time, upsert),
            calculation,
            rejects: self.rejects.clone(),
        }
    }

    fn flow(&mut self, node: &Node, is_on_time: bool, upsert: Option<UpsertKey>) -> Flow {
        let closes = match &node.operator {
            Operator::TopN(top) => top.closes.is_some(),
            operator => matches!(operator, Operator::WindowAggregate(..)),
        };
        let mut input = |at: usize| self.input(&node.inputs[at], is_on_time || closes, None);
        let Node { keys, width, .. } = *node;
        let takes_retractions = node.inputs.iter().any(Node::is_updating);
        let mode = ChangeMode { takes_retractions, gives_upserts: upsert.is_some() };
        let parts = upsert.and_then(|it| it.parts);
        let splitter = parts.map_or(KeySplitter::new(keys), |it| KeySplitter::like_records(&it));
        let changes = match node.operator.clone() {
            Operator::Scan(table) => {
                return self.scans.take(&table, is_on_time.then_some(&self.rejects));
            }
            Operator::Filter(_) | Operator::Project(_) => {
                unreachable!("it is part of a calculation")
            }
            Operator::Union => return input(0).into_flow().merge(input(1).into_flow()),
            Operator::AssignWindows { size_ms, slide_ms } => {
                return window::assign(input(0).into_flow(), size_ms, slide_ms);
            }
            Operator::WindowAggregate(windows, aggregates) => {
                let rows = input(0).keyed_rows(keys);
                return window::aggregate(
                    rows,
                    width,
                    windows,
                    aggregates,
                    &self.scans.next_name(),
                );
            }
            Operator::IntervalJoin(least, most) => {
                let sides = [0, 1].map(|side| input(side).keyed_rows(keys));
                return join::within(sides, width, least..=most, &self.scans.next_name());
            }
            Operator::Lookup(lookup) => {
                let Operator::Versions(table) = &node.inputs[1].operator else {
                    unreachable!("a lookup's second input is a table's versions")
                };
                let (rows, name) = (input(0).keyed_rows(keys), self.scans.next_name());
                let table = self.scans.take_versions(table);
                return Flow::Rows(
                    self.rejects.divert(join::look_up(rows, table, width, lookup, &name)),
                );
            }
            Operator::Versions(_) => unreachable!("only a lookup reads them"),
            Operator::Aggregate(aggregates) => {
                aggregate::run(input(0).keyed(splitter), mode, aggregates, &self.scans.next_name())
            }
            Operator::Join(join) => {
                let widths = [0, 1].map(|side| node.inputs[side].width - keys);
                let sides = [0, 1].map(|side| input(side).keyed(KeySplitter::new(keys)));
                let retracts = [0, 1].map(|side| node.inputs[side].is_updating());
                self.rejects.divert(join::run(
                    sides,
                    join,
                    (widths, retracts),
                    &self.scans.next_name(),
                ))
            }
            Operator::TopN(top) if let Some(time_key) = top.deduplicated_time() => {
                let (rows, name) = (input(0).keyed_rows(keys), self.scans.next_name());
                let judged = deduplication::run(rows, time_key, width, &name);
                return Flow::Rows(self.rejects.divert(judged));
            }
            Operator::TopN(top) if top.waits_for_log => {
                return first_logged::run(
                    input(0).keyed_rows(keys),
                    top.limit,
                    width,
                    &self.scans.next_name(),
                );
            }
            Operator::TopN(top) => {
                top_n::run(input(0).keyed(splitter), mode, (top, node), &self.scans.next_name())
            }
        };
        match node.is_updating() {
            true => Flow::Changes(changes.unordered()),
            false => {
                Flow::Rows(changes.unordered().flat_map(|all| all.into_iter().map(|it| it.row)))
            }
        }
    }
}
