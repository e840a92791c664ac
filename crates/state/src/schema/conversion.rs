//! A job's functions between an old type and a new one, and the transcoders that are built on them.
//!
//! A transcoder works on bytes. So it needs no code for the parts of a value that stay as they are,
//! and several can follow each other for a value that is several releases old.

use std::any::type_name;
use std::collections::BTreeSet;
use std::rc::Rc;

use super::change::{Change, Comparison};
use super::shape::{Shape, taken};
use crate::encoding::{Data, DecodeError, take};
use crate::round_trip::put_readable;

/// Takes one value from the front of its input, and adds it to its output in another shape.
pub(crate) type Transcoder = Rc<dyn Fn(&mut &[u8], &mut Vec<u8>) -> Result<(), DecodeError>>;

/// What was given to `Job::convert`. Its types are probed only when needed.
pub struct DeclaredConversion(Box<dyn Fn() -> Conversion>);

pub struct Conversion {
    pub from: Shape,
    pub to: Shape,
    /// The names of its two types, for messages.
    name: String,
    forward: Transcoder,
    back: Option<Transcoder>,
}

impl Conversion {
    pub(super) fn is_one_way(&self) -> bool {
        self.back.is_none()
    }
}

impl DeclaredConversion {
    pub fn new<Old: Data, New: Data>(
        forward: impl Fn(Old) -> New + 'static,
        back: Option<impl Fn(New) -> Old + 'static>,
    ) -> Self {
        let (forward, back) = (transcoder(forward), back.map(transcoder));
        Self(Box::new(move || Conversion {
            from: Shape::of_type::<Old>(),
            to: Shape::of_type::<New>(),
            name: format!("from {} to {}", type_name::<Old>(), type_name::<New>()),
            forward: forward.clone(),
            back: back.clone(),
        }))
    }

    /// Probes their types. Functions are picked by shape, so their shapes must tell them apart.
    pub fn resolve(declared: &[Self]) -> Result<Vec<Conversion>, String> {
        let mut conversions = Vec::<Conversion>::new();
        for conversion in declared.iter().map(|declared| declared.0()) {
            let Conversion { from, to, name, .. } = &conversion;
            if from == to {
                return Err(format!(
                    "the function {name} would never be applied, since the two are stored alike; \
                     give the field whose meaning changes a new name"
                ));
            } else if let Some(twin) =
                conversions.iter().find(|it| (&it.from, &it.to) == (from, to))
            {
                return Err(format!(
                    "the functions {} and {name} cannot be told apart, since their types are stored \
                     alike; convert the types that contain them instead",
                    twin.name
                ));
            }
            conversions.push(conversion);
        }
        Ok(conversions)
    }
}

fn transcoder<A: Data, B: Data>(function: impl Fn(A) -> B + 'static) -> Transcoder {
    Rc::new(move |input, out| take(input).map(|value| put_readable(out, &function(value))))
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    Forward,
    Back,
}

/// The job has no function between these two shapes.
pub struct MissingFunction(pub Shape, pub Shape);

impl Change {
    pub(crate) fn transcoder(
        &self,
        direction: Direction,
        conversions: &[Conversion],
    ) -> Result<Transcoder, MissingFunction> {
        Ok(match (self.clone(), direction) {
            (Self::Keep(shape), _) => {
                Rc::new(move |input, out| shape.take(input).map(|it| out.extend_from_slice(it)))
            }
            (Self::Add(_, default), Direction::Forward) => Rc::new(move |_, out| {
                out.extend_from_slice(&default);
                Ok(())
            }),
            (Self::AddVariant, _) => Rc::new(|_, _| Err(DecodeError)),
            (Self::Drop(_), Direction::Back) => unreachable!("dropping a field is final"),
            (Self::Add(shape, _), Direction::Back) | (Self::Drop(shape), Direction::Forward) => {
                Rc::new(move |input, _| shape.take(input).map(drop))
            }
            (Self::Convert(from, to), _) => {
                function(&from, &to, direction, conversions).ok_or(MissingFunction(from, to))?
            }
            (Self::Parts(container, parts), _) => {
                let parts = parts.iter().map(|part| part.transcoder(direction, conversions));
                let parts = parts.collect::<Result<Vec<_>, _>>()?;
                Rc::new(move |input, out| {
                    let start = *input;
                    let mut order = container.open(parts.len(), input)?;
                    out.extend_from_slice(taken(start, input));
                    order.try_for_each(|at| parts[at](input, out))
                })
            }
        })
    }
}

fn function(
    from: &Shape,
    to: &Shape,
    direction: Direction,
    all: &[Conversion],
) -> Option<Transcoder> {
    let mut candidates = all.iter().filter(|conversion| conversion.from == *from);
    match (candidates.clone().find(|conversion| conversion.to == *to), direction) {
        (Some(conversion), Direction::Forward) => Some(conversion.forward.clone()),
        (Some(conversion), Direction::Back) => conversion.back.clone(),
        (None, Direction::Forward) => candidates.find_map(|it| without_later_fields(it, to)),
        (None, Direction::Back) => None,
    }
}

/// A function's result may have gained fields since it was first used. They are cut off again, so that
/// they get their defaults, as they did in the values that were converted earlier.
fn without_later_fields(conversion: &Conversion, first_result: &Shape) -> Option<Transcoder> {
    let (default_at, differences) = (&|_: &str| Some(Vec::new()), Vec::new());
    let mut comparison = Comparison {
        subject: "",
        conversions: &[],
        default_at,
        dropped_fields: &[],
        aliased: &BTreeSet::new(),
        differences,
    };
    let growth = comparison.compare("", first_result, &conversion.to).ok()?;
    let growth = Some(growth).filter(|it| !it.is_one_way(&[]))?;
    let (forward, cut) =
        (conversion.forward.clone(), growth.transcoder(Direction::Back, &[]).ok()?);
    Some(Rc::new(move |input, out| {
        let mut grown = Vec::new();
        forward(input, &mut grown)?;
        cut(&mut &grown[..], out)
    }))
}
