//! A plan as text. Its version says how it is laid out, and also how it runs.
//!
//! A plan is written in the first version if that means the same. Only clusters of format 21 can run the second.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tagline_batch::KeyFormat;

use super::{Join, Node, Operator, Plan};
use crate::expr::Expr;

/// A plan as a job's parameter. There is none while a worker merely lists its kinds of job.
pub(crate) struct StoredPlan(pub Option<Plan>);

/// What follows the plan in the second version.
#[derive(Serialize, Deserialize)]
struct Additions {
    /// By the names of streams.
    key_formats: BTreeMap<String, KeyFormat>,
    rekeys_in_order: bool,
}

impl Additions {
    fn of(plan: &Plan) -> Self {
        let tables = plan.root.tables().chain(plan.root.versioned_tables()).chain([&plan.sink]);
        let key_formats =
            tables.filter_map(|it| Some((it.stream.clone(), it.key_format?))).collect();
        Self { key_formats, rekeys_in_order: plan.rekeys_in_order }
    }

    fn add_to(self, plan: &mut Plan) {
        plan.rekeys_in_order = self.rekeys_in_order;
        plan.sink.key_format = self.key_formats.get(&plan.sink.stream).copied();
        plan.root.visit_mut(&mut |node| {
            if let Operator::Scan(table) | Operator::Versions(table) = &mut node.operator {
                table.key_format = self.key_formats.get(&table.stream).copied();
            }
        });
    }
}

impl Plan {
    /// What a release that had only the first version stored for the same query.
    pub fn in_first_version(&self) -> String {
        encode(1, self)
    }
}

fn encode(version: u8, parts: &impl Serialize) -> String {
    let bytes = postcard::to_stdvec(parts).expect("a plan can be encoded");
    format!("{version}.{}", URL_SAFE_NO_PAD.encode(bytes))
}

fn decode(text: &str) -> Option<Plan> {
    let (version, text) = text.split_once('.')?;
    let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
    let (mut plan, rest) = postcard::take_from_bytes::<Plan>(&bytes).ok()?;
    match version {
        "1" => plan.root.visit_mut(&mut keep_former_results),
        "2" => postcard::from_bytes::<Additions>(rest).ok()?.add_to(&mut plan),
        _ => return None,
    }
    Some(plan)
}

/// Rows that are never retracted get the corrected results in any version.
fn keep_former_results(node: &mut Node) {
    match (node.is_updating(), &mut node.operator) {
        (true, Operator::Filter(condition) | Operator::Join(Join { condition, .. })) => {
            condition.keep_former_results();
        }
        (true, Operator::Project(exprs)) => exprs.iter_mut().for_each(Expr::keep_former_results),
        _ => {}
    }
}

impl fmt::Display for StoredPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(plan) = &self.0 else { return Ok(()) };
        let first = plan.in_first_version();
        match decode(&first).as_ref() == Some(plan) {
            true => f.write_str(&first),
            false => f.write_str(&encode(2, &(plan, Additions::of(plan)))),
        }
    }
}

impl FromStr for StoredPlan {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let plan = decode(text).ok_or("it is not a plan; start such a job with `tagline sql`")?;
        Ok(Self(Some(plan)))
    }
}
