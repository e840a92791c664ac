//! Makes a job of a plan, on the public API.
//!
//! Each operator with state gives a row and its retraction from the same task, and both have the same key at
//! the next shuffle. So a retraction never overtakes its row, although no stage keeps the order between keys.

mod accumulator;
mod aggregate;
mod arrival;
pub(crate) mod binary;
mod calculation;
mod calendar;
mod conversion;
mod counted_rows;
mod debezium;
mod deduplication;
mod expiry;
mod first_logged;
mod flow;
mod given_rows;
mod groups;
mod hidden_rows;
mod identity;
mod input;
mod join;
mod join_conversion;
mod kept_rows;
mod large_sum;
mod last_logged;
mod lookup_key;
mod newest_rows;
mod over;
mod pairer;
mod pending;
mod places;
mod positions;
mod reader;
mod rejects;
mod rekey;
mod row_index;
mod scan;
mod sink;
mod top_n;
mod unnest;
mod window;

use std::rc::Rc;
use std::time::Duration;

use tagline_stream::{Definition, Job, Sink, millis};

pub use lookup_key::ResultKey;
pub(crate) use scan::{BATCH_PARAM, END_HEADER};

use self::calculation::Calculation;
use self::conversion::{ByEra, Switch};
use self::expiry::{ExpiryNotices, Ttl};
use self::flow::{ChangeMode, Flow};
use self::identity::Choices;
use self::input::{Input, KeySplitter};
use self::rejects::Rejects;
use self::scan::Scans;
use crate::expr::Expr;
use crate::plan::{
    CONVERT_PARAM, Correction, Join, Lookup, Node, Operator, Plan, Provenance, StoredPlan,
    UpsertKey, Version,
};

/// The parameter that has a job's plan.
pub const PLAN_PARAM: &str = "plan";
/// The parameter that has the statement which started a job. It is only for people to read.
pub const QUERY_PARAM: &str = "sql";
/// The parameter that has `table.exec.state.ttl`, in a job whose plan lets state expire.
pub(crate) const TTL_PARAM: &str = "state-ttl";
/// The output of a query that runs in the client.
pub(crate) const LOCAL_OUTPUT: &str = "select.rows";
const DEFAULT_GRACE: Duration = Duration::from_secs(3600);
const DEFAULT_HORIZON: Duration = Duration::from_secs(24 * 3600);
/// A time to live of 10,000 years, which outlasts every time that SQL has.
const FOR_EVER: Duration = Duration::from_secs(10_000 * 31_557_600);

/// The kind of job that `INSERT INTO` starts.
pub const SQL: Definition = Definition::new("sql", |job| {
    if let Some((plan, result, ttl)) = define(job, false) {
        sink::write(result, &plan, binary::Formats::of(job), ttl);
    }
});

/// Writes each change as it is, for the client to print.
pub(crate) const LOCAL: Definition = Definition::new("select", |job| {
    if let Some((_, result, _)) = define(job, true) {
        result.into_flow().into_changes().flat_map(|changes| changes).write(Sink::new(
            LOCAL_OUTPUT,
            |change, out| {
                postcard::to_io(change, out).expect("a change can be encoded");
            },
        ));
    }
});

fn define(job: &mut Job, can_end: bool) -> Option<(Rc<Plan>, Input, Ttl)> {
    let stored = job.param(PLAN_PARAM, StoredPlan::default());
    let (version, plan) = (stored.version(), stored.plan?);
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
    let ttl = plan.expires.then(|| {
        let ttl = job.duration(TTL_PARAM, DEFAULT_HORIZON);
        job.adjustable(TTL_PARAM);
        if millis(ttl) > 0 {
            return millis(ttl);
        }
        // As for the setting, zero means for ever. A worker of format 22 would let all state go at once.
        job.respell(TTL_PARAM, humantime::format_duration(FOR_EVER).to_string());
        millis(FOR_EVER)
    });
    job.param(QUERY_PARAM, String::new());
    job.adjustable(QUERY_PARAM);
    let reads_schemas = binary::is_read(job, version);
    let rejects = Rejects(plan.rejects.clone());
    job.rejects().write(Sink::json(&plan.rejects));
    let correction = stored.correction.as_ref();
    let switch = correction.map_or(Switch::Off, |it| switch_for(job, it));
    let roots = [&plan.root, correction.map_or(&plan.root, |it| &it.root)].map(|root| {
        let mut root = root.clone();
        if plan.upserts_records() || plan.orders_rekeyed_rows() {
            root.append_arrival(&mut 0);
        }
        root.append_places(version.unwrap_or_default());
        root
    });
    let roots = Rc::new(roots);
    let scans = Scans::new(job, (&plan, ttl), roots.each_ref(), &switch, can_end, reads_schemas);
    let eras = correction.is_some_and(|it| it.rewrites_upserts);
    let notices = !can_end && !plan.sink.primary_key.is_empty() && plan.upsert_key().is_none();
    let needs = Needs { is_on_time: false, eras, positions: false, copies: 1, notices };
    let format = job.cluster_format();
    let is_of_fourth_version = plan.is_of_fourth_version;
    let mut builder = Builder {
        scans,
        rejects,
        switch,
        ttl,
        format,
        is_of_fourth_version,
        choices: Choices::default(),
    };
    let result = builder.input(roots.each_ref(), needs, plan.upsert_key());
    let plan = Rc::new(plan);
    let key_encoding = binary::Formats::of(job).keys;
    let (shared, choices) = (plan.clone(), Choices { key_encoding, ..builder.choices });
    // Nobody can tell whether a conversion has ended, so state counts as made by the former functions.
    job.identify(move || identity::identify(&shared, &roots[0], &choices));
    Some((plan, result, ttl))
}

fn switch_for(job: &mut Job, correction: &Correction) -> Switch {
    if job.param_if_given(CONVERT_PARAM, true).is_some() {
        Switch::On
    } else if correction.splits_keys {
        Switch::Off
    } else {
        Switch::AtUpgradeFinish(job.cluster_format())
    }
}

/// What the steps after an operator need of its rows.
#[derive(Clone, Copy)]
struct Needs {
    /// Late rows must be rejected, because something further on gives a result only once.
    is_on_time: bool,
    /// They must be [converted](conversion), because a function on their way to the next state has been corrected.
    eras: bool,
    /// They must keep their records' [positions](positions), because a lookup goes by those.
    positions: bool,
    /// How many copies of each of them windows make before the next operator with state.
    copies: usize,
    /// They go to a sink that keeps all rows of a key, and so must hear of [those that expire early](ExpiryNotices).
    notices: bool,
}

struct Builder {
    scans: Scans,
    rejects: Rejects,
    switch: Switch,
    ttl: Ttl,
    format: tagline_stream::ClusterFormat,
    is_of_fourth_version: bool,
    choices: Choices,
}

impl Builder {
    /// Takes a node as it was, and as it is corrected. Except in an earlier release's plan, those are the same.
    fn input(&mut self, nodes: [&Node; 2], mut needs: Needs, upsert: Option<UpsertKey>) -> Input {
        let (calculation, nodes) = Calculation::ending_in(nodes, &self.switch);
        needs.eras |= calculation.has_former_functions();
        let (flow, node) = (self.flow(nodes, needs, upsert), nodes[0]);
        // A node names its state after those of its inputs have been named.
        let name = self
            .scans
            .last_name()
            .filter(|it| self.choices.names.values().all(|other| other != it));
        self.choices.names.extend(name.map(|it| (std::ptr::from_ref(node), it)));
        Input { flow, calculation, rejects: self.rejects.clone() }
    }

    fn flow(&mut self, nodes: [&Node; 2], needs: Needs, upsert: Option<UpsertKey>) -> Flow {
        let [node, _] = nodes;
        let conditions = nodes.map(|it| match &it.operator {
            Operator::Join(Join { condition, .. }) | Operator::Lookup(Lookup { condition, .. }) => {
                condition.clone()
            }
            _ => Expr::TRUE,
        });
        let condition = ByEra::new(conditions, &self.switch);
        let converts = node.is_updating() && (needs.eras || condition.differs());
        let switch = converts.then(|| self.switch.clone());
        // Whether the rows of this input may pass through without being kept.
        let passes = |at: usize| match &node.operator {
            Operator::Join(join) => join.is_outer[at],
            operator => *operator == Operator::Union,
        };
        let closes = match &node.operator {
            Operator::TopN(top) => top.closes.is_some(),
            Operator::Over(over) => !over.is_by_arrival,
            operator => matches!(operator, Operator::WindowAggregate(..)),
        };
        let parts = upsert.as_ref().and_then(|it| it.parts.as_ref());
        let splitter =
            parts.map_or(KeySplitter::new(node.keys), |it| KeySplitter::like_records(it));
        if splitter.writes_keys() {
            self.choices.record_keys = Some((nodes[0], format!("{parts:?}")));
        }
        let ttl = self.ttl.filter(|_| node.can_expire());
        let positions = matches!(node.operator, Operator::Lookup(_))
            || needs.positions && node.provenance() < Provenance::Combined;
        let copies = match node.is_stateless() {
            true => needs.copies.saturating_mul(node.operator.overlap()),
            false => 1,
        };
        let needs_of = |at: usize| Needs {
            is_on_time: needs.is_on_time || closes,
            eras: converts && passes(at),
            positions,
            copies,
            notices: needs.notices && node.is_stateless(),
        };
        let takes_retractions = node.inputs.iter().any(Node::is_updating);
        let notices =
            ExpiryNotices((needs.notices && takes_retractions).then(|| self.format.clone()));
        let is_fourth = self.is_of_fourth_version;
        let mut input = |at: usize| self.input(nodes.map(|it| &it.inputs[at]), needs_of(at), None);
        let Node { keys, width, .. } = *node;
        let mode = ChangeMode { takes_retractions, gives_upserts: upsert.is_some(), ttl };
        let changes = match node.operator.clone() {
            Operator::Scan(table) => {
                return self.scans.take(&table, needs.is_on_time.then_some(&self.rejects));
            }
            Operator::Filter(_) | Operator::Project(_) => {
                unreachable!("it is part of a calculation")
            }
            Operator::Union => return input(0).into_flow().merge(input(1).into_flow()),
            Operator::AssignWindows { size_ms, slide_ms } => {
                return window::assign(
                    unnest::for_windows(input(0), node, is_fourth),
                    size_ms,
                    slide_ms,
                );
            }
            Operator::AssignCalendar(it) => {
                return calendar::assign(unnest::for_windows(input(0), node, is_fourth), it);
            }
            Operator::Unnest(_) => {
                let (chain, first) = unnest::Chain::ending_in(nodes, copies, &self.switch);
                return chain.run(self.input(first, needs_of(0), None));
            }
            Operator::Over(it) => {
                let rows = input(0).keyed_rows(keys);
                return over::run(rows, it, width, (ttl, positions), &self.scans.next_name());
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
                    self.rejects
                        .divert(join::look_up(rows, table, width, lookup, condition, &name)),
                );
            }
            Operator::Versions(_) => unreachable!("only a lookup reads them"),
            Operator::Aggregate(aggregates) => aggregate::run(
                input(0).keyed(splitter.clone()),
                mode,
                aggregates,
                (splitter, switch),
                &self.scans.next_name(),
            ),
            Operator::Join(join) => {
                let sides = [0, 1].map(|side| {
                    let switch = switch.clone().filter(|_| passes(side));
                    input(side).keyed_for_join(KeySplitter::new(keys), switch)
                });
                self.rejects.divert(join::run(
                    sides,
                    (node, &join),
                    (ttl, notices),
                    (condition, switch),
                    &self.scans.next_name(),
                ))
            }
            Operator::TopN(top) if let Some(time_key) = top.deduplicated_time() => {
                let (rows, name) = (input(0).keyed_rows(keys), self.scans.next_name());
                let judged = deduplication::run(rows, time_key, width, positions, &name);
                return Flow::Rows(self.rejects.divert(judged));
            }
            Operator::TopN(top) if top.waits_for_log => {
                return first_logged::run(
                    input(0).keyed_rows(keys),
                    top.limit,
                    width,
                    (ttl, positions),
                    &self.scans.next_name(),
                );
            }
            Operator::TopN(top) => top_n::run(
                input(0).keyed(splitter),
                (mode, notices),
                (top, node),
                switch,
                &self.scans.next_name(),
            ),
        };
        match node.is_updating() {
            true => Flow::Changes(changes.unordered()),
            false => {
                Flow::Rows(changes.unordered().flat_map(|all| all.into_iter().map(|it| it.row)))
            }
        }
    }
}
