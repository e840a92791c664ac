//! How one shape becomes another: by fields that are added or dropped, and by the job's own functions.
//!
//! A change is worked out once, at the upgrade, and kept in the catalog with the defaults that it
//! fills in. So an old value comes out the same whichever later release happens to read it first.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::conversion::Conversion;
use super::facts::below;
use super::shape::{Container, Shape};

const BY_FUNCTION: &str = "give Job::convert a function from the old type to the new, and one back, or give \
    Job::convert_one_way only the first";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Keep(Shape),
    /// A field that the old shape lacks, and its encoded default.
    Add(Shape, Vec<u8>),
    /// A field that the new shape lacks.
    Drop(Shape),
    /// The job's function between these two shapes is applied.
    Convert(Shape, Shape),
    /// One for each part that either shape has.
    Parts(Container, Vec<Change>),
    /// A variant that comes after all of the old shape's.
    AddVariant,
}

impl Change {
    /// Whether each old value's bytes are also those of the same value in the new shape.
    pub fn keeps_bytes(&self) -> bool {
        match self {
            Self::Keep(_) | Self::AddVariant => true,
            Self::Add(..) | Self::Drop(_) | Self::Convert(..) => false,
            Self::Parts(_, parts) => parts.iter().all(Self::keeps_bytes),
        }
    }

    /// Whether new values cannot be given the old shape.
    pub fn is_one_way(&self, conversions: &[Conversion]) -> bool {
        match self {
            Self::Keep(_) | Self::Add(..) => false,
            Self::Drop(_) | Self::AddVariant => true,
            Self::Convert(from, to) => {
                conversions.iter().any(|it| (&it.from, &it.to) == (from, to) && it.is_one_way())
            }
            Self::Parts(_, parts) => parts.iter().any(|part| part.is_one_way(conversions)),
        }
    }
}

/// Compares the old and the new type of one state or shuffle.
pub struct Comparison<'a> {
    /// What the types are of, such as `state "accounts" value`.
    pub subject: &'a str,
    pub conversions: &'a [Conversion],
    /// The encoded default of the field at a path into the new type, if it has one.
    pub default_at: &'a dyn Fn(&str) -> Option<Vec<u8>>,
    /// The names of the fields that may go.
    pub dropped_fields: &'a [String],
    /// The paths into the new type of the structs that list aliases among their fields.
    pub aliased: &'a BTreeSet<String>,
    /// Each difference that was found, in words.
    pub differences: Vec<String>,
}

impl Comparison<'_> {
    /// The change from `old` to `new`, which lie at `path`. Or else why there is none, and what to do.
    pub fn compare(&mut self, path: &str, old: &Shape, new: &Shape) -> Result<Change, String> {
        let subject = format!("{}{path}", self.subject);
        if old == new {
            return self.check_new_part(path, new).map(|()| Change::Keep(new.clone()));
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
        let shared_steps = |parts: &'_ [(String, Shape)], others: &[(String, Shape)]| {
            let is_shared = |step: &String| *container != Container::Struct || has(others, step);
            Vec::from_iter(parts.iter().map(|(step, _)| step.clone()).filter(is_shared))
        };
        let kept = if *container == Container::Enum { old_parts.len() } else { usize::MAX };
        let (new_parts, new_variants) = new_parts.split_at(kept.min(new_parts.len()));
        if container != new_container
            || shared_steps(old_parts, new_parts) != shared_steps(new_parts, old_parts)
        {
            if container == new_container && !new_variants.is_empty() {
                return Err(refusal() + ". A new variant needs no function if it comes last");
            }
            return Err(refusal());
        } else if self.aliased.contains(path) {
            return Err(self.unmeasurable(path));
        }
        let (mut changes, mut new_rest) = (Vec::new(), new_parts.iter().peekable());
        for old_part in old_parts.iter().map(Some).chain([None]) {
            while let Some((step, added)) = new_rest.next_if(|(step, _)| !has(old_parts, step)) {
                changes.push(self.add(&format!("{path}{step}"), added)?);
            }
            let Some((step, old_part)) = old_part else { break };
            changes.push(match new_rest.next_if(|(new_step, _)| new_step == step) {
                Some((_, new_part)) => {
                    self.compare(&format!("{path}{step}"), old_part, new_part)?
                }
                None => self.drop_field(path, &step[1..], old_part)?,
            });
        }
        for (step, _) in new_variants {
            self.differences.push(format!("{subject}{step} is added"));
            changes.push(Change::AddVariant);
        }
        Ok(Change::Parts(*container, changes))
    }

    /// A field must be dropped by name, or renaming one would reset it without a word.
    fn drop_field(&mut self, path: &str, name: &str, field: &Shape) -> Result<Change, String> {
        let subject = format!("{}{path}.{name}", self.subject);
        if let Some(inner) = field.path_to_opaque() {
            return Err(self.unmeasurable(&format!("{path}.{name}{inner}")));
        } else if !self.dropped_fields.iter().any(|dropped| dropped == name) {
            return Err(format!(
                "{subject} would be gone; keep its name, say job.drop_field({name:?}) unless it \
                 was only an alias, or {BY_FUNCTION}"
            ));
        }
        self.differences.push(format!("{subject} is dropped"));
        Ok(Change::Drop(field.clone()))
    }

    fn add(&mut self, path: &str, field: &Shape) -> Result<Change, String> {
        let subject = format!("{}{path}", self.subject);
        self.check_new_part(path, field)?;
        let default = (self.default_at)(path).ok_or_else(|| {
            format!(
                "{subject} would be new, and no default was found for it; mark it \
                 #[serde(default)], or {BY_FUNCTION}"
            )
        })?;
        self.differences.push(format!("{subject} is added"));
        Ok(Change::Add(field.clone(), default))
    }

    /// Whether the end of this part of the new type can be found from its shape alone.
    fn check_new_part(&self, path: &str, part: &Shape) -> Result<(), String> {
        let aliased = || self.aliased.iter().find(|it| below(it, path).is_some()).cloned();
        let opaque = part.path_to_opaque().map(|inner| format!("{path}{inner}"));
        opaque.or_else(aliased).map_or(Ok(()), |path| Err(self.unmeasurable(&path)))
    }

    fn unmeasurable(&self, path: &str) -> String {
        format!(
            "{}{path} contains itself, has an alias or is deserialized by hand, so nothing around it \
             can change by itself; for the whole of the type that has it, {BY_FUNCTION}",
            self.subject
        )
    }
}

fn has(parts: &[(String, Shape)], step: &str) -> bool {
    parts.iter().any(|(its_step, _)| its_step == step)
}
