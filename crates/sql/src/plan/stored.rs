//! A plan as text. Its version says how it is laid out, and also how it runs.
//!
//! A job has the second version if its cluster had format 21 when it started, and otherwise the first.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tagline_batch::KeyFormat;
use tagline_log::format::in_format;

use super::{Join, Lookup, Node, Operator, Origin, Plan};
use crate::expr::Expr;
use crate::value::Type;

/// From this format on, every worker can run plans of the second version.
pub(crate) const SECOND_VERSION_FORMAT: u32 = 21;

/// A plan as a job's parameter. There is none while a worker merely lists its kinds of job.
#[derive(Default)]
pub(crate) struct StoredPlan {
    pub plan: Option<Plan>,
    /// It is shown as it was read, since a job does not start if a parameter seems to have changed.
    text: String,
}

/// What follows the plan in the second version.
#[derive(Serialize, Deserialize)]
struct Additions {
    /// By the names of streams.
    key_formats: BTreeMap<String, KeyFormat>,
    rekeys_in_order: bool,
    waits_for_first_rows: bool,
    closes_sessions_at_once: bool,
}

impl Additions {
    fn of(plan: &Plan) -> Self {
        let tables = plan.root.tables().chain(plan.root.versioned_tables()).chain([&plan.sink]);
        let key_formats =
            tables.filter_map(|it| Some((it.stream.clone(), it.key_format?))).collect();
        Self {
            key_formats,
            rekeys_in_order: plan.rekeys_in_order,
            waits_for_first_rows: !plan.root.streams_timed_by_log().is_empty(),
            closes_sessions_at_once: plan.closes_sessions_at_once,
        }
    }

    fn add_to(self, plan: &mut Plan) {
        plan.rekeys_in_order = self.rekeys_in_order;
        plan.closes_sessions_at_once = self.closes_sessions_at_once;
        if self.waits_for_first_rows {
            plan.root.wait_for_first_rows();
        }
        plan.sink.key_format = self.key_formats.get(&plan.sink.stream).copied();
        plan.root.visit_mut(&mut |node| {
            if let Operator::Scan(table) | Operator::Versions(table) = &mut node.operator {
                table.key_format = self.key_formats.get(&table.stream).copied();
            }
        });
    }
}

impl Plan {
    /// Its text in the newest version.
    pub fn to_stored(&self) -> String {
        encode(2, &(self, Additions::of(self)))
    }

    /// What a release that had only the first version stored for the same query. It must not have been pruned.
    pub fn into_released(mut self) -> String {
        self.root.visit_mut(&mut |node| exprs_of(node).for_each(Expr::fold_as_formerly));
        self.root.prune(true);
        encode(1, &self)
    }

    /// Its text in the first version.
    pub fn in_first_version(&self) -> String {
        let mut former = self.clone();
        former.root.visit_mut(&mut |node| exprs_of(node).for_each(Expr::use_former_functions));
        encode(1, &former)
    }

    /// Whether the first version would ignore an option, or settle on wrong rows or amounts.
    pub fn needs_second_version(&self) -> bool {
        let mut root = self.root.clone();
        root.visit_mut(&mut keep_former_rounding);
        keep_former_keys(&mut root, self.sink.primary_key.clone());
        root != self.root || self.rekeys_in_order || !Additions::of(self).key_formats.is_empty()
    }
}

impl StoredPlan {
    /// Whether two plans run alike, whatever their versions.
    pub fn are_alike(one: &str, other: &str) -> bool {
        decode(one) == decode(other)
    }

    /// Whether two plans differ at most in whether some values are dates or timestamps.
    pub fn are_alike_but_for_dates(one: &str, other: &str) -> bool {
        let [one, other] = [one, other].map(|text| {
            let mut plan = decode(text)?;
            plan.root.visit_mut(&mut |node| {
                exprs_of(node).for_each(Expr::treat_dates_as_timestamps);
                match &mut node.operator {
                    Operator::Project(exprs) => {
                        *node = node.inputs.remove(0).project(exprs.clone())
                    }
                    Operator::Scan(table) | Operator::Versions(table) => {
                        let computed = table.columns.iter_mut().filter(|it| it.1 != Origin::Field);
                        computed.for_each(|(field, _)| field.ty = Type::Null);
                    }
                    _ => {}
                }
            });
            Some(plan)
        });
        one == other
    }
}

fn encode(version: u8, parts: &impl Serialize) -> String {
    let bytes = in_format(SECOND_VERSION_FORMAT, || postcard::to_stdvec(parts))
        .expect("a plan can be encoded");
    format!("{version}.{}", URL_SAFE_NO_PAD.encode(bytes))
}

fn decode(text: &str) -> Option<Plan> {
    let (version, text) = text.split_once('.')?;
    let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
    let (mut plan, rest) =
        in_format(SECOND_VERSION_FORMAT, || postcard::take_from_bytes::<Plan>(&bytes)).ok()?;
    let mut has_keys = !plan.sink.primary_key.is_empty();
    plan.root.visit_mut(&mut |node| has_keys |= node.keys > 0 || node.is_updating());
    match version {
        "1" => plan.root.visit_mut(&mut |node| {
            if let Operator::Scan(table) | Operator::Versions(table) = &mut node.operator {
                table.has_lost_key_format = table.primary_key.len() == 1;
                table.ignores_schema = has_keys;
            }
            keep_former_rounding(node);
            // These may make the keys of state and of records, so they stay even where nothing is retracted.
            exprs_of(node).for_each(Expr::keep_former_texts);
        }),
        "2" => postcard::from_bytes::<Additions>(rest).ok()?.add_to(&mut plan),
        _ => return None,
    }
    if version == "1" {
        keep_former_keys(&mut plan.root, plan.sink.primary_key.clone());
    }
    Some(plan)
}

/// Rows that are never retracted are rounded correctly in any version, except [in keys](keep_former_keys).
fn keep_former_rounding(node: &mut Node) {
    // A scan retracts the values that it has stored.
    if node.is_updating() && !node.inputs.is_empty() {
        exprs_of(node).for_each(Expr::keep_former_rounding);
    }
}

/// Doubles keep their former rounding wherever they make a key of state or of records. These `columns` of the node do.
fn keep_former_keys(node: &mut Node, mut columns: Vec<usize>) {
    let keep = |expr: &mut Expr| {
        expr.keep_former_doubles();
        expr.columns()
    };
    columns.sort_unstable();
    columns.dedup();
    let needs_all = match &mut node.operator {
        Operator::Scan(table) | Operator::Versions(table) => {
            for (at, (_, origin)) in table.columns.iter_mut().enumerate().rev() {
                if let Origin::Computed(expr) = origin
                    && columns.contains(&at)
                {
                    columns.extend(keep(expr));
                }
            }
            return;
        }
        Operator::Project(exprs) => {
            let columns = columns.iter().flat_map(|&at| keep(&mut exprs[at])).collect();
            return keep_former_keys(&mut node.inputs[0], columns);
        }
        Operator::Filter(_) | Operator::Union => {
            return node.inputs.iter_mut().for_each(|it| keep_former_keys(it, columns.clone()));
        }
        Operator::Aggregate(_) | Operator::WindowAggregate(..) => {
            columns.last() >= Some(&node.keys)
        }
        _ => !columns.is_empty(),
    };
    for input in &mut node.inputs {
        let first = if needs_all { 0 } else { input.width - node.keys };
        keep_former_keys(input, (first..input.width).collect());
    }
}

fn exprs_of(node: &mut Node) -> impl Iterator<Item = &mut Expr> {
    let exprs = match &mut node.operator {
        Operator::Filter(condition)
        | Operator::Join(Join { condition, .. })
        | Operator::Lookup(Lookup { condition, .. }) => vec![condition],
        Operator::Project(exprs) => exprs.iter_mut().collect(),
        Operator::Scan(table) | Operator::Versions(table) => {
            Vec::from_iter(table.columns.iter_mut().filter_map(|(_, origin)| match origin {
                Origin::Computed(expr) => Some(expr),
                _ => None,
            }))
        }
        _ => Vec::new(),
    };
    exprs.into_iter()
}

impl fmt::Display for StoredPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl FromStr for StoredPlan {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let plan = decode(text).ok_or("it is not a plan; start such a job with `tagline sql`")?;
        Ok(Self { plan: Some(plan), text: text.into() })
    }
}
