//! Who may see the text that tasks report, and in what form.
//!
//! A task's error, and its reason for rejecting a record, come from decoders, a job's own code or
//! Postgres. Any of those may quote a record, so the text is treated as the record itself.

use crate::protocol::RecentWorkers;
use crate::{Access, Catalog, Incident, Right};

/// What a user is shown in place of text that may quote a record.
const HIDDEN: &str = "the reason is shown only to users who may read the input";

/// The client for whom a status is made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Viewer {
    /// It is shown all that the nodes answer.
    Unrestricted,
    /// The user of this name.
    User(String),
}

impl Viewer {
    /// The part of `catalog` that it may know of.
    pub(crate) fn restrict_catalog(&self, catalog: Catalog) -> Catalog {
        match self {
            Self::Unrestricted => catalog,
            Self::User(name) => catalog.seen_by(name),
        }
    }

    /// Hides the text that may quote records which it may not read, and escapes the rest.
    pub fn restrict_reports(&self, catalog: &Catalog, seen: &mut RecentWorkers) {
        for (task, report) in seen.workers.iter_mut().flat_map(|(beat, _)| &mut beat.reports) {
            let reads_inputs = || {
                let reads_each = catalog.jobs.get(&task.job).is_some_and(|job| {
                    let mut inputs = job.plan.streams.iter().filter(|it| it.access == Access::Read);
                    inputs.all(|input| self.may_read(catalog, &input.name))
                });
                reads_each || self.may_read(catalog, "")
            };
            for error in report.error.iter_mut().chain(&mut report.awaited_schema) {
                restrict(error, reads_inputs());
            }
            for input in &mut report.inputs {
                if let Some(reject) = &mut input.rejects.last {
                    // What an operator rejects, it may explain by its state, which all inputs have made.
                    let is_of_operator =
                        input.returned_rejects > 0 || reject.partition == Incident::NO_PARTITION;
                    let is_readable = match is_of_operator {
                        true => reads_inputs(),
                        false => self.may_read(catalog, &input.stream),
                    };
                    restrict(&mut reject.detail, is_readable);
                }
            }
        }
    }

    fn may_read(&self, catalog: &Catalog, stream: &str) -> bool {
        match self {
            Self::Unrestricted => true,
            Self::User(name) => {
                catalog.accounts.get(name).is_some_and(|it| it.may(Right::Read, stream))
            }
        }
    }
}

/// Control characters are escaped, so that a record can neither command a terminal nor forge a line.
fn restrict(text: &mut String, is_readable: bool) {
    let original = std::mem::take(text);
    for next in if is_readable { original.chars() } else { HIDDEN.chars() } {
        match next.is_control() {
            true => text.extend(next.escape_default()),
            false => text.push(next),
        }
    }
}
