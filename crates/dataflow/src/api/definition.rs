//! A version of a kind of job, and the releases that parameters make of it.

use std::collections::BTreeSet;
use std::fmt;
use std::panic::{RefUnwindSafe, catch_unwind};

use tagline_metadata::{CodeVersion, Release};
use tagline_state::encoding::put;

use super::job::Job;
use crate::duration_text::{UNCLEAR_UNIT, is_read_as_months};
use crate::error::PlanError;
use crate::graph::{Graph, Params};

/// Changing it would make every worker a stranger to every job.
const FINGERPRINT_SEED: u64 = 0;

/// A kind of job: a name, and a function that says what such a job does.
///
/// The function is run when the job is planned and again for every task, so it must build the
/// same thing from the same parameters, and do nothing else.
#[derive(Clone, Copy, Debug)]
pub struct Definition {
    kind: &'static str,
    version: u32,
    least_format: u32,
    pub(crate) wired_like: Option<u32>,
    define: Define,
}

#[derive(Clone, Copy)]
enum Define {
    Function(fn(&mut Job)),
    Closure(&'static (dyn Fn(&mut Job) + Sync + RefUnwindSafe)),
}

impl fmt::Debug for Define {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

impl Definition {
    /// Version 1 of the kind of job that is started by this name.
    pub const fn new(kind: &'static str, define: fn(&mut Job)) -> Self {
        Self {
            kind,
            version: 1,
            least_format: 0,
            wired_like: None,
            define: Define::Function(define),
        }
    }

    /// The same for a kind of job that is put together at run time, as from a file of rules.
    ///
    /// Like a function, the name and the closure stay in memory until the program ends. So make each
    /// kind once, and give what differs between its jobs as parameters.
    pub fn from_closure(
        kind: impl Into<String>,
        define: impl Fn(&mut Job) + Sync + RefUnwindSafe + 'static,
    ) -> Self {
        let define = Define::Closure(Box::leak(Box::new(define)));
        Self { kind: kind.into().leak(), version: 1, least_format: 0, wired_like: None, define }
    }

    /// The same with another number. Raise it whenever the job's behaviour changes, so that the
    /// new code runs only once it is rolled out. A program may have several versions of one kind.
    pub const fn version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// The same for a version of a built-in job that the last release lacks. No job gets it until the cluster uses
    /// this format, so that the way back to that release stays open.
    #[doc(hidden)]
    pub const fn from_format(self, least_format: u32) -> Self {
        Self { least_format, ..self }
    }

    /// The same, with its author's word that events go where they went in this earlier version. A job of that version
    /// which has no recorded wiring can then be upgraded without its code.
    #[doc(hidden)]
    pub const fn wired_like(self, version: u32) -> Self {
        Self { wired_like: Some(version), ..self }
    }

    /// Those of `definitions` that a job can be given in a cluster of this format.
    #[doc(hidden)]
    pub fn usable(definitions: &[Self], format: u32) -> Vec<Self> {
        definitions.iter().filter(|it| it.least_format <= format).copied().collect()
    }

    /// Those of `definitions` that are not built-in versions with the number of a job's `code`. A user's own version of
    /// a built-in job may have had that number first, and must not be taken for it.
    #[doc(hidden)]
    pub fn without_namesakes(definitions: &[Self], code: &CodeVersion) -> Vec<Self> {
        let is_namesake = |it: &&Self| {
            it.least_format > 0
                && (it.kind, it.version) == (&code.kind, code.version)
                && it.code() != *code
        };
        definitions.iter().filter(|it| !is_namesake(it)).copied().collect()
    }

    /// Whether `definitions` has this version of a kind, and a later one. Unlike [`Definition::code`], it builds nothing.
    #[doc(hidden)]
    pub fn is_superseded(definitions: &[Self], kind: &str, version: u32) -> bool {
        Self::find(definitions, kind, Some(version)).is_some()
            && Self::find(definitions, kind, None).is_some_and(|it| it.version > version)
    }

    /// Its name.
    pub fn kind(&self) -> &'static str {
        self.kind
    }

    /// This version of a kind among `definitions`, or the newest if none is named.
    pub fn find(definitions: &[Self], kind: &str, version: Option<u32>) -> Option<Self> {
        let is_wanted = |it: &&Self| it.kind == kind && version.is_none_or(|v| v == it.version);
        definitions.iter().filter(is_wanted).max_by_key(|it| it.version).copied()
    }

    /// What a worker that has it declares. The fingerprint is of the job with no parameters given,
    /// and is zero if it cannot be built so.
    pub fn code(&self) -> CodeVersion {
        let fingerprint = |graph: Graph| {
            let mut bytes = Vec::new();
            put(&mut bytes, &(graph.shape(), first_outputs(&graph), &graph.fixed));
            murmur2::murmur64a(&bytes, FINGERPRINT_SEED)
        };
        let fingerprint = catch_unwind(|| self.build(&Params::new()).map_or(0, fingerprint));
        CodeVersion {
            kind: self.kind.into(),
            version: self.version,
            fingerprint: fingerprint.unwrap_or(0),
        }
    }

    /// What the cluster needs to know of it, to run it with these parameters.
    pub fn release(&self, params: &Params) -> Result<Release, PlanError> {
        let graph = self.build(params)?;
        for (subject, stored) in graph.stored_types() {
            (stored.check)().map_err(|reason| PlanError::Unstorable { subject, reason })?;
        }
        if let Some(part) = graph.anatomies().into_iter().find_map(|it| Some(it.0 + &it.2?)) {
            return Err(PlanError::HiddenPart(part));
        }
        let (shape, params) = (graph.shape(), params.clone());
        let first_outputs = first_outputs(&graph);
        Ok(Release {
            code: self.code(),
            params,
            fixed: graph.fixed,
            shape,
            first_outputs,
            wiring: Vec::new(),
            input_roles: None,
        })
    }

    /// The `changes`, and those `earlier` parameters that this version still has.
    pub fn inherit(&self, earlier: &Params, changes: Vec<(String, String)>) -> Params {
        let changes = Params::from_iter(changes);
        let mut params = earlier.clone();
        params.extend(changes.clone());
        let job = self.define(&params);
        params.retain(|name, _| job.knows(name) || changes.contains_key(name));
        params.extend(job.respelled);
        params
    }

    /// The same for `changes` that a user has typed. It refuses a duration whose unit is unclear.
    pub fn inherit_typed(
        &self,
        earlier: &Params,
        changes: Vec<(String, String)>,
    ) -> Result<Params, PlanError> {
        let params = self.inherit(earlier, changes.clone());
        let job = self.define(&params);
        let is_unclear = |(name, given): &(String, String)| {
            job.value_of(name).is_some_and(|shown| is_read_as_months(given, shown))
        };
        match changes.into_iter().find(is_unclear) {
            Some((name, value)) => {
                Err(PlanError::BadParameter { name, value, reason: UNCLEAR_UNIT.into() })
            }
            None => Ok(params),
        }
    }

    /// Runs the job's function with these parameters, which gives one partition's operators.
    pub fn build(&self, params: &Params) -> Result<Graph, PlanError> {
        self.define(params).into_graph()
    }

    fn define(&self, params: &Params) -> Job {
        match self.define {
            Define::Function(define) => Job::define(&define, params),
            Define::Closure(define) => Job::define(define, params),
        }
    }
}

fn first_outputs(graph: &Graph) -> BTreeSet<String> {
    graph.written_by(0).map(String::from).collect()
}
