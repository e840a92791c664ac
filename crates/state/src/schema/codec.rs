//! Reading and writing the values of a type that has had several forms.
//!
//! Whoever stores a value keeps its [`Form`] beside it, which for the first form takes no room. A value
//! is converted when it is read, and written again only when it would have been anyway.
//!
//! While an upgrade can be rolled back, a value whose type it changed is written as a *pair*:
//!
//! ```text
//! pair = length, the new form's bytes, the old form, length, the old form's bytes
//! ```
//!
//! A reader takes the new half if it knows that form, and otherwise the old. So the old release needs
//! to know nothing of the new, whether it runs beside it or after a rollback.

use std::cell::OnceCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::change::Change;
use super::conversion::{Conversion, Direction, MissingFunction, Transcoder};
use super::shape::Shape;
use super::untyped::UntypedForms;
use crate::encoding::{Data, DecodeError, put, put_bytes, take};
use crate::round_trip::put_readable;

/// How a stored value is encoded: twice the version of the job's state at which its type last changed,
/// plus one if it is a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Form(pub u32);

impl Form {
    /// That with which the state or shuffle began.
    pub const FIRST: Self = Self(0);

    pub(super) fn is_pair(self) -> bool {
        self.0 % 2 == 1
    }
}

pub struct Translator {
    latest: Form,
    /// Each earlier form, oldest first, with the way from it to the next.
    forward: Vec<(Form, Transcoder)>,
    /// From the latest form to the one before, if values are written as pairs.
    back: Option<Transcoder>,
    /// Set if every value is read as an [`UntypedValue`](super::untyped::UntypedValue).
    untyped: Option<UntypedForms>,
}

impl Translator {
    const UNCHANGED: Self =
        Self { latest: Form::FIRST, forward: Vec::new(), back: None, untyped: None };

    /// For a reader that knows the type only by its latest shape and its changes.
    pub fn untyped(shape: Shape, changes: &[(u32, Change)]) -> Self {
        // No value is stored in the form in which it is read.
        let (latest, untyped) = (Form(u32::MAX), Some(UntypedForms::new(shape, changes)));
        Self { latest, untyped, ..Self::UNCHANGED }
    }

    /// For a type that has had these changes, each at a version of the job's state.
    pub fn new(
        changes: &[(u32, Change)],
        version_on_trial: Option<u32>,
        conversions: &[Conversion],
    ) -> Result<Self, MissingFunction> {
        let mut translator = Self::UNCHANGED;
        for (version, change) in changes {
            let from = std::mem::replace(&mut translator.latest, Form(2 * version));
            translator.forward.push((from, change.transcoder(Direction::Forward, conversions)?));
            if version_on_trial == Some(*version) {
                translator.back = Some(change.transcoder(Direction::Back, conversions)?);
            }
        }
        Ok(translator)
    }

    /// Takes a value of any form from the front of `input`, and gives it in the latest.
    #[cold]
    fn take<V: Data>(&self, form: Form, input: &mut &[u8]) -> Result<V, DecodeError> {
        let position = |form| self.forward.iter().position(|(known, _)| *known == form);
        if let Some(forms) = &self.untyped {
            let mut bytes = Vec::new();
            put(&mut bytes, &forms.take(form, input)?);
            return take(&mut &bytes[..]);
        } else if form == self.latest {
            return take(input);
        } else if form.is_pair() {
            let (mut new, old_form, mut old): (&[u8], Form, &[u8]) = take(input)?;
            let new_form = Form(form.0 - 1);
            return match new_form == self.latest || position(new_form).is_some() {
                true => self.take(new_form, &mut new),
                false => self.take(old_form, &mut old),
            };
        }
        let (first, mut bytes) = (position(form).ok_or(DecodeError)?, Vec::new());
        self.forward[first].1(input, &mut bytes)?;
        for (_, step) in &self.forward[first + 1..] {
            step(&mut &std::mem::take(&mut bytes)[..], &mut bytes)?;
        }
        take(&mut &bytes[..])
    }

    #[cold]
    fn make_pair(&self, back: &Transcoder, out: &mut Vec<u8>, start: usize) {
        let (new, mut old) = (out.split_off(start), Vec::new());
        back(&mut &new[..], &mut old).expect("a value has the shape of its type");
        put_bytes(out, &new);
        put(out, &self.forward.last().expect("the type has changed").0);
        put_bytes(out, &old);
    }
}

/// Encodes and decodes the values of one state or shuffle. Clones are the same.
///
/// It is made when the job declares the state, and told its history when a task is made. One that is
/// never told knows only the first form.
#[derive(Clone, Default)]
pub struct Codec(Rc<OnceCell<Rc<Translator>>>);

impl Codec {
    pub fn bind(&self, translator: &Rc<Translator>) {
        assert!(self.0.set(translator.clone()).is_ok(), "a codec is bound once");
    }

    #[inline]
    fn translator(&self) -> Option<&Translator> {
        self.0.get().map(|translator| &**translator)
    }

    /// The form in which it writes.
    #[inline]
    pub fn form(&self) -> Form {
        self.translator().map_or(Form::FIRST, |it| Form(it.latest.0 + u32::from(it.back.is_some())))
    }

    /// Adds a value to `out`, having checked that it can be read back.
    #[inline]
    pub fn put<V: Data>(&self, out: &mut Vec<u8>, value: &V) {
        let start = out.len();
        put_readable(out, value);
        self.finish(out, start);
    }

    /// Brings a value that was encoded by hand, from `start` on, into [the form](Codec::form).
    #[inline]
    pub fn finish(&self, out: &mut Vec<u8>, start: usize) {
        if let Some(translator @ Translator { back: Some(back), .. }) = self.translator() {
            translator.make_pair(back, out, start);
        }
    }

    /// Takes one value from the front of `input`.
    #[inline]
    pub fn take<V: Data>(&self, form: Form, input: &mut &[u8]) -> Result<V, DecodeError> {
        match self.translator() {
            Some(translator) if form != translator.latest => translator.take(form, input),
            None if form != Form::FIRST => Translator::UNCHANGED.take(form, input),
            _ => take(input),
        }
    }

    /// Adds a value after its form, and says how many bytes that took.
    #[inline]
    pub fn put_with_form<V: Data>(&self, out: &mut Vec<u8>, value: &V) -> usize {
        let start = out.len();
        put(out, &self.form());
        self.put(out, value);
        out.len() - start
    }

    #[inline]
    pub fn take_with_form<V: Data>(&self, input: &mut &[u8]) -> Result<V, DecodeError> {
        self.take(take(input)?, input)
    }

    /// As [`Codec::take`], for a value that the task itself has kept. Failing fails the task.
    #[inline]
    pub fn recall<V: Data>(&self, form: Form, mut bytes: &[u8]) -> V {
        self.take(form, &mut bytes).unwrap_or_else(|misfit| panic!("{misfit}"))
    }
}
