//! Settings that an upgrade may change, although what the job stores goes by their first values.
//!
//! Until such a setting changes, its first value is simply its present one. The upgrade that changes it
//! adds a parameter with the first value, which all later releases inherit.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::Release;
use tagline_state::Time;

use crate::graph::Graph;
use crate::watermark::millis;

const PREFIX: &str = "initial-";
const SESSIONS: &str = "sessions with a gap of ";

type Params = BTreeMap<String, String>;

pub(crate) fn initial_parameter(name: &str) -> String {
    format!("{PREFIX}{name}")
}

fn gap_parameter(subject: &str) -> String {
    let window = subject.trim_start_matches("window ").trim_matches('"');
    initial_parameter(&format!("gap-of-{window}"))
}

/// The first gaps of those of a job's session windows that now have another.
#[derive(Default)]
pub(crate) struct InitialGaps {
    given: Params,
    /// The parameters that the job's windows have found.
    pub used: Vec<(String, String)>,
}

impl InitialGaps {
    pub fn new(params: &Params) -> Self {
        Self { given: params.clone(), used: Vec::new() }
    }

    /// A window's first gap, and its subject and fact for the job's shape.
    pub fn of(&mut self, window: &str, gap: Time) -> (Time, (String, String)) {
        let subject = format!("window {window:?}");
        let name = gap_parameter(&subject);
        let given = self.given.get(&name).and_then(|it| humantime::parse_duration(it).ok());
        let first = given.map_or(gap, millis);
        self.used.extend(given.map(|_| (name, first.to_string())));
        (first, (subject, format!("{SESSIONS}{first} ms")))
    }
}

/// What `next` needs in order to keep the first values that the parameters of `now` have.
pub(crate) fn params_to_keep(now: &Release, next: &Release) -> Params {
    let params = next.fixed.iter().filter_map(|(name, value)| {
        let plain = name.strip_prefix(PREFIX)?;
        let first = now.fixed.get(name).or(now.fixed.get(plain))?;
        (first != value).then(|| (name.clone(), first.clone()))
    });
    params.collect()
}

/// The same, and for the gaps of its session windows.
pub(crate) fn to_keep(now: &Release, next: &Release) -> Params {
    let gaps = next.shape.iter().filter_map(|(subject, fact)| {
        let first =
            now.shape.get(subject).filter(|&it| it != fact && fact.starts_with(SESSIONS))?;
        let ms = first.strip_prefix(SESSIONS)?.strip_suffix(" ms")?.parse().ok()?;
        let first = humantime::format_duration(Duration::from_millis(ms));
        Some((gap_parameter(subject), first.to_string()))
    });
    params_to_keep(now, next).into_iter().chain(gaps).collect()
}

/// The [former defaults](crate::Job::former_default) that a job keeps, if it has the release `now`.
pub(crate) fn former_defaults(now: &Release, next: &Graph) -> Params {
    let is_kept = |[state, ..]: &&[String; 3]| !now.shape.contains_key(&format!("state {state:?}"));
    let kept = next.former_defaults.iter().filter(is_kept);
    kept.map(|[_, name, value]| (name.clone(), value.clone())).collect()
}
