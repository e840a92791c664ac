//! Reading and writing the values of a type that has had several forms.
//!
//! Whoever stores a value keeps its [`Form`] beside it, which for the first form takes no room. A value
//! is converted when it is read, and written again only when it would have been anyway.
//!
//! While an upgrade can be rolled back, a value whose type it changed is written as a *pair*:
//!
//! ```text
//! pair = length, the new form's bytes, the number of the old form, length, the old form's bytes
//! ```
//!
//! A reader takes the new half if it knows that form, and otherwise the old. So the old release needs
//! to know nothing of the new, whether it runs beside it or after a rollback.

use std::cell::OnceCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::change::Change;
use super::conversion::{Conversion, Direction, MissingFunction, Transcoder};
use super::shape::{Shape, taken};
use crate::Data;
use crate::encoding::{Misfit, put, put_bytes, take, take_bytes};
use crate::read_back::put_readable;

/// How a stored value is encoded: twice the number of its form, plus one if it is a pair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Form(pub u32);

impl Form {
    /// That of the release with which the state or shuffle began.
    pub const FIRST: Self = Self(0);

    fn plain(number: u32) -> Self {
        Self(2 * number)
    }

    fn number(self) -> u32 {
        self.0 / 2
    }

    fn is_pair(self) -> bool {
        self.0 % 2 == 1
    }
}

/// The forms that one state's values, or one shuffle's events, have had. It is kept in the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FormHistory {
    /// Each with its number, oldest first. A form that was rolled back is not among them.
    shapes: Vec<(u32, Shape)>,
    /// From each of those to the next.
    changes: Vec<Change>,
    /// No number is used twice, since pairs with a form that was rolled back may still be stored.
    last_number: u32,
}

impl FormHistory {
    pub fn new(first: Shape) -> Self {
        Self { shapes: vec![(0, first)], changes: Vec::new(), last_number: 0 }
    }

    pub fn shapes(&self) -> impl Iterator<Item = &Shape> {
        self.shapes.iter().map(|(_, shape)| shape)
    }

    pub fn latest(&self) -> &Shape {
        self.shapes().last().expect("there is a first form")
    }

    pub fn push(&mut self, change: Change, shape: Shape) {
        self.last_number += 1;
        self.shapes.push((self.last_number, shape));
        self.changes.push(change);
    }

    /// Keeps the numbers that a later history has used from being used again.
    pub fn reserve_numbers_of(&mut self, later: &Self) {
        self.last_number = later.last_number;
    }

    /// What a release with these functions needs. `before` is the history that a rollback returns to.
    pub(super) fn translator(
        &self,
        before: Option<&Self>,
        conversions: &[Conversion],
    ) -> Result<Translator, MissingFunction> {
        let on_trial =
            self.changes.last().filter(|_| before.is_some_and(|it| it.shapes != self.shapes));
        let back = on_trial.map(|change| change.transcoder(Direction::Back, conversions));
        let forward = self.changes.iter().map(|it| it.transcoder(Direction::Forward, conversions));
        let (forward, back) = (forward.collect::<Result<_, _>>()?, back.transpose()?);
        Ok(Translator { forward, back, ..self.measurer() })
    }

    /// What is needed to keep values without understanding them.
    pub(super) fn measurer(&self) -> Translator {
        let latest = Form::plain(self.shapes.last().expect("there is a first form").0);
        Translator { latest, shapes: self.shapes.clone(), forward: Vec::new(), back: None }
    }
}

pub(crate) struct Translator {
    latest: Form,
    shapes: Vec<(u32, Shape)>,
    /// From each shape to the next.
    forward: Vec<Transcoder>,
    /// From the last shape to the one before, if values are written as pairs.
    back: Option<Transcoder>,
}

impl Translator {
    fn position(&self, number: u32) -> Option<usize> {
        self.shapes.iter().position(|&(known, _)| known == number)
    }

    /// Takes a value of any form from the front of `input`, and gives it in the latest.
    #[cold]
    fn take<V: Data>(&self, form: Form, input: &mut &[u8]) -> Result<V, Misfit> {
        if form.is_pair() {
            let (mut new, old_number, mut old) = take_pair(input)?;
            return match self.position(form.number()) {
                Some(_) => self.take(Form::plain(form.number()), &mut new),
                None => self.take(Form::plain(old_number), &mut old),
            };
        }
        let steps = &self.forward[self.position(form.number()).ok_or(Misfit)?..];
        let Some((first, others)) = steps.split_first() else { return take(input) };
        let mut bytes = Vec::new();
        first(input, &mut bytes)?;
        for step in others {
            step(&mut &std::mem::take(&mut bytes)[..], &mut bytes)?;
        }
        take(&mut &bytes[..])
    }

    #[cold]
    fn make_pair(&self, back: &Transcoder, out: &mut Vec<u8>, start: usize) {
        let (new, mut old) = (out.split_off(start), Vec::new());
        back(&mut &new[..], &mut old).expect("a value has the shape of its type");
        put_bytes(out, &new);
        put(out, &self.shapes[self.shapes.len() - 2].0);
        put_bytes(out, &old);
    }

    /// Takes the bytes of a value of any form from the front of `input`.
    pub fn take_raw<'a>(&self, form: Form, input: &mut &'a [u8]) -> Result<&'a [u8], Misfit> {
        let start = *input;
        match form.is_pair() {
            true => take_pair(input).map(|_| taken(start, input)),
            false => self.shapes[self.position(form.number()).ok_or(Misfit)?].1.take(input),
        }
    }
}

fn take_pair<'a>(input: &mut &'a [u8]) -> Result<(&'a [u8], u32, &'a [u8]), Misfit> {
    Ok((take_bytes(input)?, take(input)?, take_bytes(input)?))
}

/// Encodes and decodes the values of one state or shuffle. Clones are the same.
///
/// It is made when the job declares the state, and told its history when a task is made. One that is
/// never told knows only the first form.
#[derive(Clone, Default)]
pub(crate) struct Codec(Rc<OnceCell<Rc<Translator>>>);

impl Codec {
    pub fn bind(&self, translator: &Rc<Translator>) {
        assert!(self.0.set(translator.clone()).is_ok(), "a codec is bound once");
    }

    #[inline]
    pub fn translator(&self) -> Option<&Translator> {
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
    pub fn take<V: Data>(&self, form: Form, input: &mut &[u8]) -> Result<V, Misfit> {
        match self.translator() {
            Some(translator) if form != translator.latest => translator.take(form, input),
            None if form != Form::FIRST => Err(Misfit),
            _ => take(input),
        }
    }

    /// As [`Codec::take`], for a value that the task itself has kept. Failing fails the task.
    #[inline]
    pub fn recall<V: Data>(&self, form: Form, mut bytes: &[u8]) -> V {
        self.take(form, &mut bytes).unwrap_or_else(|misfit| panic!("{misfit}"))
    }
}
