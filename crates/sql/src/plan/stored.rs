//! A plan as text. Its version says how it is laid out, and also how it runs.
//!
//! A job has the newest version that its cluster's format allowed when it started.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tagline_batch::KeyFormat;
use tagline_log::format::in_format;

use super::{Correction, Operator, Plan, Table};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Version {
    /// Up to format 20.
    First = 1,
    Second,
    /// It is laid out like the second, and runs as it is written. It ends in the names of any streams of Debezium's.
    Third,
    /// It is laid out like the third, but [runs otherwise](Plan::is_of_fourth_version). A plan that would run alike
    /// is stored in the third.
    #[default]
    Fourth,
}

impl Version {
    pub fn of(text: &str) -> Option<Self> {
        let (number, _) = text.split_once('.')?;
        [Self::First, Self::Second, Self::Third, Self::Fourth]
            .into_iter()
            .find(|&it| (it as u8).to_string() == number)
    }

    /// Whether two stored plans are alike, or differ only in being of the third and the fourth version.
    pub fn is_same_layout(one: &str, other: &str) -> bool {
        let is_recent = |it| Self::of(it) >= Some(Self::Third);
        one == other || is_recent(one) && is_recent(other) && one[2..] == other[2..]
    }

    /// The format from which on every worker can run it, and in which it is encoded.
    pub fn format(self) -> u32 {
        match self {
            Self::First | Self::Second => 21,
            Self::Third => 22,
            Self::Fourth => 23,
        }
    }
}

/// A plan as a job's parameter. There is none while a worker merely lists its kinds of job.
#[derive(Default)]
pub(crate) struct StoredPlan {
    pub plan: Option<Plan>,
    pub correction: Option<Correction>,
    /// It is shown as it was read, since a job does not start if a parameter seems to have changed.
    text: String,
}

/// What follows the plan from the second version on.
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
    /// Its text in this version, which is not the first.
    pub fn to_stored(&self, version: Version) -> String {
        let version = if self.is_of_fourth_version { version } else { version.min(Version::Third) };
        match self.debezium_streams() {
            streams if streams.is_empty() || version < Version::Third => {
                encode(version, &(self, Additions::of(self)))
            }
            streams => encode(version, &(self, Additions::of(self), streams)),
        }
    }

    /// The streams whose records it reads as change events.
    pub fn debezium_streams(&self) -> BTreeSet<&str> {
        let tables = self.root.tables().chain(self.root.versioned_tables());
        tables.filter(|it| it.is_debezium).map(|it| it.stream.as_str()).collect()
    }

    /// Whether a release before 0.6.0 has stored just this plan as `text`.
    pub fn was_stored_as(&self, text: &str) -> bool {
        match Version::of(text) {
            _ if !self.fits_second_version() => false,
            Some(Version::First) => encode(Version::First, self) == text,
            Some(Version::Second) => self.to_stored(Version::Second) == text,
            _ => false,
        }
    }

    /// Whether the plan that such a release has stored as `text` reads and writes tables that are declared like its own.
    pub fn has_tables_of(&self, text: &str) -> bool {
        let Some(version) = Version::of(text).filter(|&it| it < Version::Third) else {
            return false;
        };
        let is_alike = |(own, old): (&Table, &Table)| {
            own.is_declared_like(old)
                && (version == Version::First || own.key_format == old.key_format)
        };
        decode(text).is_some_and(|old| {
            let [own, old] = [self, &old].map(|plan| {
                let read = plan.root.tables().chain(plan.root.versioned_tables());
                Vec::from_iter(read.chain([&plan.sink]))
            });
            own.len() == old.len() && own.into_iter().zip(old).all(is_alike)
        }) && !self.expires
            && self.debezium_streams().is_empty()
    }

    /// Whether that version has all that it uses.
    fn fits_second_version(&self) -> bool {
        in_format(Version::Second.format(), || postcard::to_stdvec(self)).is_ok()
            && self.debezium_streams().is_empty()
    }
}

/// How long the job of an earlier release keeps results that have since been corrected, because its state depends on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormerResults {
    /// `tagline upgrade finish` converts it.
    UntilUpgradeFinish,
    /// It is converted once it has the parameter [`CONVERT_PARAM`], and some of its keys may then split.
    UntilAsked,
    /// It ignores the schemas in Connect's envelopes, which only a new job does not.
    WithoutSchemas,
}

/// The parameter that has a job converted although its keys may split. No earlier release knows it.
pub const CONVERT_PARAM: &str = "convert";

impl FormerResults {
    /// What holds for a job with this plan, if it keeps any. `is_asked` says whether it has [`CONVERT_PARAM`].
    pub fn of(plan: &str, is_asked: bool) -> Option<Self> {
        let StoredPlan { plan, correction, .. } = plan.parse().ok()?;
        let root = plan?.root;
        let correction = correction.filter(|it| it.root != root && !is_asked);
        match correction.map(|it| it.splits_keys) {
            Some(true) => Some(Self::UntilAsked),
            _ if root.tables().any(|it| it.ignores_schema) => Some(Self::WithoutSchemas),
            Some(false) => Some(Self::UntilUpgradeFinish),
            None => None,
        }
    }
}

fn encode(version: Version, parts: &impl Serialize) -> String {
    let bytes =
        in_format(version.format(), || postcard::to_stdvec(parts)).expect("a plan can be encoded");
    format!("{}.{}", version as u8, URL_SAFE_NO_PAD.encode(bytes))
}

/// The plan as it is written.
fn decode(text: &str) -> Option<Plan> {
    let (version, bytes) = (Version::of(text)?, URL_SAFE_NO_PAD.decode(&text[2..]).ok()?);
    let (mut plan, rest) =
        in_format(version.format(), || postcard::take_from_bytes::<Plan>(&bytes)).ok()?;
    plan.is_of_fourth_version = version >= Version::Fourth;
    if version > Version::First {
        let (additions, rest) = postcard::take_from_bytes::<Additions>(rest).ok()?;
        additions.add_to(&mut plan);
        let streams: BTreeSet<&str> =
            if rest.is_empty() { BTreeSet::new() } else { postcard::from_bytes(rest).ok()? };
        plan.root.visit_mut(&mut |node| {
            if let Operator::Scan(table) | Operator::Versions(table) = &mut node.operator {
                table.is_debezium = streams.contains(table.stream.as_str());
            }
        });
    }
    Some(plan)
}

/// The fields of a stored plan, if the text is one, for tests that change them.
#[doc(hidden)]
pub fn plan_fields(text: &str) -> Option<serde_json::Value> {
    let plan = decode(text)?;
    serde_json::to_value((&plan, Additions::of(&plan))).ok()
}

impl StoredPlan {
    pub fn version(&self) -> Option<Version> {
        Version::of(&self.text)
    }
}

impl fmt::Display for StoredPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl FromStr for StoredPlan {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (plan, version) = (decode(text).zip(Version::of(text)))
            .ok_or("it is not a plan; start such a job with `tagline sql`")?;
        let (plan, correction) = plan.with_correction(version);
        Ok(Self { plan: Some(plan), correction, text: text.into() })
    }
}
