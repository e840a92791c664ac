//! Bringing stored values of any age into their latest form, by their shapes alone.

use serde::{Deserialize, Serialize};

use super::change::Change;
use super::codec::Form;
use super::conversion::{Direction, Transcoder};
use super::shape::{Leaf, Shape};
use crate::encoding::{DecodeError, take};

/// What a program that lacks a job's code can make of a value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UntypedValue {
    /// Its bytes in the latest form.
    Latest(Vec<u8>),
    /// It was stored before an upgrade that converts it by one of the job's functions.
    NeedsFunction,
}

pub(super) struct UntypedForms {
    latest: (Form, Shape),
    /// Oldest first. Each has the way to the next, unless that takes a function.
    earlier: Vec<(Form, Shape, Option<Transcoder>)>,
}

impl UntypedForms {
    pub fn new(shape: Shape, changes: &[(u32, Change)]) -> Self {
        let (mut form, mut earlier) = (Form::FIRST, Vec::new());
        for (version, change) in changes {
            earlier.push((
                form,
                old_shape(change),
                change.transcoder(Direction::Forward, &[]).ok(),
            ));
            form = Form(2 * version);
        }
        Self { latest: (form, shape), earlier }
    }

    pub fn take(&self, form: Form, input: &mut &[u8]) -> Result<UntypedValue, DecodeError> {
        let position = |form| self.earlier.iter().position(|it| it.0 == form);
        if form == self.latest.0 {
            return Ok(UntypedValue::Latest(self.latest.1.take(input)?.into()));
        } else if form.is_pair() {
            let (mut new, old_form, mut old): (&[u8], Form, &[u8]) = take(input)?;
            let new_form = Form(form.0 - 1);
            return match new_form == self.latest.0 || position(new_form).is_some() {
                true => self.take(new_form, &mut new),
                false => self.take(old_form, &mut old),
            };
        }
        let steps = &self.earlier[position(form).ok_or(DecodeError)?..];
        let mut bytes = Vec::from(steps[0].1.take(input)?);
        for (_, _, step) in steps {
            let Some(step) = step else { return Ok(UntypedValue::NeedsFunction) };
            step(&mut &std::mem::take(&mut bytes)[..], &mut bytes)?;
        }
        Ok(UntypedValue::Latest(bytes))
    }
}

/// What a change starts from, without the names.
fn old_shape(change: &Change) -> Shape {
    match change {
        Change::Keep(shape) | Change::Drop(shape) | Change::Convert(shape, _) => shape.clone(),
        Change::Add(..) | Change::AddVariant => Shape::Leaf(Leaf::Nothing),
        Change::Parts(container, parts) => Shape::Parts(
            *container,
            parts.iter().map(|it| (String::new(), old_shape(it))).collect(),
        ),
    }
}
