//! How one shape becomes another: by fields that are added, and by the job's own functions.
//!
//! A change is worked out once, at the upgrade, and kept in the catalog with the defaults that it
//! fills in. So an old value comes out the same whichever later release happens to read it first.

use serde::{Deserialize, Serialize};

use super::conversion::Conversion;
use super::shape::{Container, Shape};

const BY_FUNCTION: &str = "give Job::convert a function from the old type to the new, and one back";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    Keep(Shape),
    /// A field that the old shape lacks, and its encoded default.
    Add(Shape, Vec<u8>),
    /// The job's function between these two shapes is applied.
    Convert(Shape, Shape),
    /// One for each part of the new shape.
    Parts(Container, Vec<Change>),
}

/// Compares the old and the new type of one state or shuffle.
pub(super) struct Comparison<'a> {
    /// What the types are of, such as `state "accounts" value`.
    pub subject: &'a str,
    pub conversions: &'a [Conversion],
    /// The encoded default of the field at a path into the new type, if it has one.
    pub default_at: &'a dyn Fn(&str) -> Option<Vec<u8>>,
    /// Each difference that was found, in words.
    pub differences: Vec<String>,
}

impl Comparison<'_> {
    /// The change from `old` to `new`, which lie at `path`. Or else why there is none, and what to do.
    pub fn compare(&mut self, path: &str, old: &Shape, new: &Shape) -> Result<Change, String> {
        let subject = format!("{}{path}", self.subject);
        if old == new {
            return check_measurable(&subject, new).map(|()| Change::Keep(new.clone()));
        } else if self.conversions.iter().any(|it| it.from == *old && it.to == *new) {
            self.differences.push(format!("{subject} is converted by a function"));
            return Ok(Change::Convert(old.clone(), new.clone()));
        }
        let refusal = || format!("{subject} was {old} and would be {new}; {BY_FUNCTION}");
        let (Shape::Parts(container, old_parts), Shape::Parts(new_container, new_parts)) =
            (old, new)
        else {
            return Err(refusal());
        };
        let old_steps = old_parts.iter().map(|(step, _)| step);
        let is_kept = |step: &&String| {
            *container != Container::Struct || old_steps.clone().any(|old| old == *step)
        };
        let kept_steps = new_parts.iter().map(|(step, _)| step).filter(is_kept);
        if container != new_container || !kept_steps.eq(old_steps.clone()) {
            return Err(refusal());
        }
        let compare_part = |(step, part): &(String, Shape)| {
            let path = format!("{path}{step}");
            match old_parts.iter().find(|(old_step, _)| old_step == step) {
                Some((_, old_part)) => self.compare(&path, old_part, part),
                None => self.add(&path, part),
            }
        };
        Ok(Change::Parts(*container, new_parts.iter().map(compare_part).collect::<Result<_, _>>()?))
    }

    fn add(&mut self, path: &str, field: &Shape) -> Result<Change, String> {
        let subject = format!("{}{path}", self.subject);
        check_measurable(&subject, field)?;
        let default = (self.default_at)(path).ok_or_else(|| {
            format!(
                "{subject} would be new, and no default was found for it; mark it \
                 #[serde(default)], or {BY_FUNCTION}"
            )
        })?;
        self.differences.push(format!("{subject} is added"));
        Ok(Change::Add(field.clone(), default))
    }
}

/// Whether the end of a value can be found from its shape alone.
fn check_measurable(subject: &str, shape: &Shape) -> Result<(), String> {
    let leads_outside = |part: &Shape, depth| matches!(*part, Shape::Outer(steps) if steps > depth);
    let reason = if let Some(path) = shape.path_to(&leads_outside) {
        format!("{subject}{path} contains the type that changes")
    } else if let Some(path) = shape.path_to_unknown() {
        format!("how {subject}{path} is stored could not be found out")
    } else {
        return Ok(());
    };
    Err(format!("{reason}; for the whole of the type that has it, {BY_FUNCTION}"))
}
