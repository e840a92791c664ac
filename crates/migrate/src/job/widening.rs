//! Converts a value whose type the engine or billing has extended since, or wrapped in another.

use anyhow::Result;
use tagline_dataflow::graph::{Graph, Skip};
use tagline_log::format::encode;
use tagline_state::Time;
use tagline_state::schema::facts::{Facts, escaped, values_of};
use tagline_state::schema::shape::{Container, Leaf, Shape};

/// Gives the default of the field at a path, if it has one.
type Defaults<'a> = &'a dyn Fn(&str) -> Option<Vec<u8>>;

pub enum Widening {
    Same(Shape),
    Parts(Container, Vec<Widening>),
    /// The old value goes between these bytes.
    Wrapped(Vec<u8>, Box<Widening>, Vec<u8>),
    /// An event that an interval join keeps. It gains a watermark that makes it not late.
    Stamped(Skip),
}

impl Widening {
    /// For the type that two releases have under this subject. The new one built `graph`.
    pub fn of_subject(facts: [&Facts; 2], graph: &Graph, subject: &str) -> Result<Self> {
        let [old, new] = facts.map(|facts| Shape::of_subject(facts, subject));
        let default_at = |path: &str| {
            let (_, stored) =
                graph.stored_types().find(|(its_subject, _)| its_subject == subject)?;
            let samples = (stored.samples_without)(path);
            samples.iter().find_map(|sample| new.find(path, sample)).map(Vec::from)
        };
        // Shapes that are partly opaque show neither that a stamp is missing, nor where it goes.
        let stamped = graph.stamped_stores.iter().find(|it| values_of(&escaped(&it.0)) == subject);
        let widening = Self::between(&old, &new, &default_at);
        widening.map(|it| stamped.map_or(it, |it| Self::Stamped(it.1))).ok_or_else(|| {
            anyhow::anyhow!("the type of its {subject} has changed; {}", super::KEEP_THE_CODE)
        })
    }

    fn between(old: &Shape, new: &Shape, defaults: Defaults<'_>) -> Option<Self> {
        // The old releases described a type that they could not see into in other words.
        let is_opaque = matches!((old, new), (Shape::Opaque(_), _) | (_, Shape::Opaque(_)));
        if old == new || is_opaque || *new == Shape::Leaf(Leaf::Packed) {
            return Some(Self::Same(new.clone()));
        }
        match Self::part_by_part(old, new, defaults) {
            Some(same) if same.is_same() => Some(same),
            // A job's own type is wrapped as a whole, even if it is a pair whose first half could be.
            by_parts => Self::wrapping(old, new, defaults).or(by_parts),
        }
    }

    fn for_part(
        old: &Shape,
        (step, new): &(String, Shape),
        defaults: Defaults<'_>,
    ) -> Option<Self> {
        Self::between(old, new, &|path| defaults(&format!("{step}{path}")))
    }

    /// A struct may have gained fields at its end, if they have defaults.
    fn part_by_part(old: &Shape, new: &Shape, defaults: Defaults<'_>) -> Option<Self> {
        let (Shape::Parts(old_container, old_parts), Shape::Parts(container, parts)) = (old, new)
        else {
            return None;
        };
        let (kept, added) =
            parts.split_at_checked(old_parts.len()).filter(|_| old_container == container)?;
        let convert = |(old, new): (&(String, _), &(String, _))| {
            Self::for_part(&old.1, new, defaults).filter(|_| old.0 == new.0)
        };
        let parts: Vec<_> = old_parts.iter().zip(kept).map(convert).collect::<Option<_>>()?;
        if added.is_empty() && parts.iter().all(Self::is_same) {
            return Some(Self::Same(new.clone()));
        }
        let default =
            |(step, _): &(String, _)| (*container == Container::Struct).then(|| defaults(step))?;
        let added: Vec<_> = added.iter().map(default).collect::<Option<_>>()?;
        Some(Self::Wrapped(Vec::new(), Self::Parts(*container, parts).into(), added.concat()))
    }

    fn wrapping(old: &Shape, new: &Shape, defaults: Defaults<'_>) -> Option<Self> {
        let Shape::Parts(container, parts) = new else { return None };
        let (before, after) = match (container, &parts[..]) {
            // The reason of one of billing's waiting clicks.
            (Container::Optional, _) => (vec![1], vec![]),
            // A pane that is shuffled in one piece,
            (Container::Enum, [(name, _), _]) if name == "::Whole" => (vec![0], vec![]),
            // and that is not of a late event.
            (Container::Tuple, [_, (_, Shape::Parts(Container::Optional, _))]) => (vec![], vec![0]),
            // An event of an interval join, with a watermark that makes it not late.
            (Container::Tuple, [_, (_, Shape::Leaf(Leaf::I64))]) => (vec![], encode(&Time::MIN)),
            _ => return None,
        };
        Some(Self::Wrapped(before, Self::for_part(old, &parts[0], defaults)?.into(), after))
    }

    pub fn is_same(&self) -> bool {
        matches!(self, Self::Same(_))
    }

    /// Takes an old value from the front of `input`, and adds the new one to `out`.
    pub fn convert(&self, input: &mut &[u8], out: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Same(shape) => out.extend(shape.take(input)?),
            Self::Parts(container, parts) => {
                let start = *input;
                let mut order = container.open(parts.len(), input)?;
                out.extend(&start[..start.len() - input.len()]);
                order.try_for_each(|at| parts[at].convert(input, out))?;
            }
            Self::Stamped(skip) => {
                let start = *input;
                skip(input)?;
                out.extend(&start[..start.len() - input.len()]);
                out.extend(encode(&Time::MIN));
            }
            Self::Wrapped(before, inner, after) => {
                out.extend(before);
                inner.convert(input, out)?;
                out.extend(after);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tagline_dataflow::{Definition, Params, Source};
    use tagline_state::Data;

    use super::*;

    fn widen<Old: Data, New: Data>(old: &Old) -> Option<New> {
        let widening =
            Widening::between(&Shape::of_type::<Old>(), &Shape::of_type::<New>(), &|_| None)?;
        let mut new = Vec::new();
        widening.convert(&mut &encode(old)[..], &mut new).unwrap();
        Some(postcard::from_bytes(&new).unwrap())
    }

    #[test]
    fn an_event_of_a_join_gets_its_stamp_though_the_old_release_could_not_describe_its_type() {
        let definition = Definition::new("join", |job| {
            let [a, b] = ["a", "b"].map(|stream| {
                job.read(Source::json(stream).timed_by(|it: &(u8, Time)| it.1)).key_by(|it| it.0)
            });
            _ = a.interval_join("pairs", b, 0..=1);
        });
        let graph = definition.build(&Params::new()).unwrap();
        let subject = values_of("pairs left");
        let widening = Widening::of_subject([&Facts::new(); 2], &graph, &subject).unwrap();
        let (event, mut new) = ((5_i64, (200_u8, 5_i64)), Vec::new());
        widening.convert(&mut &encode(&event)[..], &mut new).unwrap();
        assert_eq!(new, encode(&(event, Time::MIN)));
    }

    #[test]
    fn a_value_is_wrapped_at_any_depth_and_no_other_change_passes() {
        assert_eq!(widen(&vec![(7_i64, true)]), Some(vec![(7_i64, (true, Time::MIN))]));
        assert_eq!(widen(&(1_u8, 2_i64)), Some(((1_u8, 2_i64), Time::MIN)));
        assert_eq!(widen(&(true, 300_u64)), Some((Some(true), (300_u64, None::<Time>))));
        assert_eq!(widen::<_, (u64, i64)>(&(1_u64, 2_u64)), None);
    }
}
