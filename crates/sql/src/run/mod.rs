//! Makes a job of a plan, on the public API.
//!
//! Each operator with state gives a row and its retraction from the same task, and both have the same key at
//! the next shuffle. So a retraction never overtakes its row, although no stage keeps the order between keys.

mod accumulator;
mod aggregate;
mod arrival;
mod flow;
mod join;
mod scan;
mod sink;
mod top_n;
mod window;

use std::time::Duration;

use tagline_stream::{Definition, Job, Sink};

pub(crate) use scan::END_HEADER;

use self::flow::{Flow, Rejects};
use self::scan::Scans;
use crate::plan::{Node, Operator, Plan, StoredPlan};

/// The parameter that has a job's plan.
pub const PLAN_PARAM: &str = "plan";
/// The parameter that has the statement which started a job. It is only for people to read.
pub const QUERY_PARAM: &str = "sql";
/// The output of a query that runs in the client.
pub(crate) const LOCAL_OUTPUT: &str = "select.rows";
const DEFAULT_GRACE: Duration = Duration::from_secs(3600);

/// The kind of job that `INSERT INTO` starts.
pub const SQL: Definition = Definition::new("sql", |job| {
    if let Some((plan, flow, rejects)) = define(job, false) {
        sink::write(flow, plan.upserts_records(), plan.sink, &rejects);
    }
});

/// Writes each change as it is, for the client to print.
pub(crate) const LOCAL: Definition = Definition::new("select", |job| {
    if let Some((_, flow, _)) = define(job, true) {
        flow.into_changes().flat_map(|changes| changes).write(Sink::new(
            LOCAL_OUTPUT,
            |change, out| {
                postcard::to_io(change, out).expect("a change can be encoded");
            },
        ));
    }
});

fn define(job: &mut Job, can_end: bool) -> Option<(Plan, Flow, Rejects)> {
    let mut plan = job.param(PLAN_PARAM, StoredPlan(None)).0?;
    if plan.upserts_records() {
        plan.root.append_arrival();
    }
    let grace = job.duration("grace", DEFAULT_GRACE);
    job.grace(grace);
    job.adjustable("grace");
    job.param(QUERY_PARAM, String::new());
    job.adjustable(QUERY_PARAM);
    let rejects = Rejects(plan.rejects.clone());
    job.rejects().write(Sink::json(&plan.rejects));
    let mut scans = Scans::new(job, &plan.root, can_end);
    let flow = build(&plan.root, false, &mut scans, &rejects);
    Some((plan, flow, rejects))
}

/// With `is_on_time`, late rows are rejected, because something further on gives a result only once.
fn build(node: &Node, is_on_time: bool, scans: &mut Scans, rejects: &Rejects) -> Flow {
    let closes = match &node.operator {
        Operator::TopN(top) => top.closes.is_some(),
        operator => matches!(operator, Operator::WindowAggregate(..)),
    };
    let mut input = |at: usize| build(&node.inputs[at], is_on_time || closes, scans, rejects);
    let keys = node.keys;
    let changes = match node.operator.clone() {
        Operator::Scan(table) => return scans.take(&table, is_on_time.then_some(rejects)),
        Operator::Filter(condition) => {
            return input(0).calculate(rejects, move |row| {
                Ok(condition.eval(row)?.is_true().then(|| std::mem::take(row)))
            });
        }
        Operator::Project(exprs) => {
            return input(0).calculate(rejects, move |row| {
                let mut projected = Vec::with_capacity(exprs.len());
                for expr in &exprs {
                    projected.push(expr.eval(row)?.into_owned());
                }
                flow::check_size(&projected).map(|()| Some(projected))
            });
        }
        Operator::Union => return input(0).merge(input(1)),
        Operator::AssignWindows { size_ms, slide_ms } => {
            return window::assign(input(0), size_ms, slide_ms);
        }
        Operator::WindowAggregate(windows, aggregates) => {
            return window::aggregate(input(0), keys, windows, aggregates, &scans.next_name());
        }
        Operator::IntervalJoin(least, most) => {
            let sides = [input(0), input(1)];
            return join::within(sides, keys, least..=most, &scans.next_name());
        }
        Operator::Lookup(lookup) => {
            let Operator::Versions(table) = &node.inputs[1].operator else {
                unreachable!("a lookup's second input is a table's versions")
            };
            let (rows, name) = (input(0), scans.next_name());
            return join::look_up(
                rows,
                scans.take_versions(table),
                (keys, node.width),
                lookup,
                &name,
                rejects,
            );
        }
        Operator::Versions(_) => unreachable!("only a lookup reads them"),
        Operator::Aggregate(aggregates) => {
            aggregate::run(input(0), keys, aggregates, &scans.next_name())
        }
        Operator::Join(join) => {
            let widths = [0, 1].map(|side| node.inputs[side].width - keys);
            join::run([input(0), input(1)], keys, join, widths, &scans.next_name(), rejects)
        }
        Operator::TopN(top) => top_n::run(input(0), keys, top, &scans.next_name()),
    };
    match node.is_updating() {
        true => Flow::Changes(changes.unordered()),
        false => Flow::Rows(changes.unordered().flat_map(|all| all.into_iter().map(|it| it.row))),
    }
}
