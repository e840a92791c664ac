//! What a reader has learned from the registry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::{Decoder, SchemaError, SchemaId, SchemaTexts, Unread};

/// Beyond so many schemas, or so many types of record in one stream, all are forgotten and looked up afresh.
pub(crate) const MAX_KEPT: usize = 1024;

/// What a reader has learned from the registry.
#[derive(Default)]
pub struct Schemas {
    known: BTreeMap<SchemaId, Decoder>,
    absent: BTreeSet<SchemaId>,
    absent_ranges: Vec<RangeInclusive<SchemaId>>,
    pub(crate) guess: Option<SchemaId>,
    pub(crate) number: Option<SchemaId>,
    /// A key of eight bytes that begins with one of these ids is a number.
    pub(crate) ids_of_numbers: Vec<RangeInclusive<SchemaId>>,
}

impl Schemas {
    /// Takes the registry's answer to a [`Unread::Wants`]. A schema that does not compile is still wanted, since its
    /// records are not at fault.
    pub fn learn(&mut self, id: SchemaId, texts: Option<&SchemaTexts>) -> Result<(), SchemaError> {
        let unusable = |why| {
            SchemaError(format!(
                "the schema {id} cannot be compiled: {why}. {}",
                id.how_to_give_up()
            ))
        };
        match texts {
            Some(texts) => _ = self.known.insert(id, texts.decoder().map_err(unusable)?),
            None => _ = self.absent.insert(id),
        }
        Ok(())
    }

    /// Takes the answer that no id in this range has a schema. Garbage then costs few questions, whatever its ids.
    pub fn learn_absence(&mut self, ids: RangeInclusive<SchemaId>) {
        match ids.start() == ids.end() {
            true => _ = self.absent.insert(*ids.start()),
            false => self.absent_ranges.push(ids),
        }
    }

    /// Whether this id was last wanted only because a key begins as one with a guid does. One binary key in 256 does, and
    /// serializers put guids in headers, so no reader waits for such a schema if it is in doubt.
    pub fn is_guess(&self, id: SchemaId) -> bool {
        self.guess == Some(id)
    }

    /// Whether this id was last wanted only because a key of eight bytes begins with it. Any number from 2^24 to 2^44 begins
    /// like a frame with an id up to a million.
    pub fn may_be_number(&self, id: SchemaId) -> bool {
        self.number == Some(id)
    }

    /// Has keys of eight bytes that begin with these ids read as they are. Other records still want such a schema.
    pub fn take_for_numbers(&mut self, ids: RangeInclusive<SchemaId>) {
        self.ids_of_numbers.push(ids);
    }

    /// Call this before reading records that may have been logged since the registry answered.
    #[inline]
    pub fn forget_absences(&mut self) {
        if !self.absent.is_empty() {
            self.absent.clear();
        }
        self.absent_ranges.clear();
        self.ids_of_numbers.clear();
        // At any other time, a reader that looks through its records again could lose what it has just learned.
        if self.known.len() >= MAX_KEPT {
            self.known.clear();
        }
    }

    pub(crate) fn decoder(&self, id: SchemaId) -> Result<&Decoder, Unread> {
        match self.known.get(&id) {
            Some(decoder) => Ok(decoder),
            // Big-endian numbers begin like a frame with this id, which no schema has.
            None if id == SchemaId::Id(0)
                || self.absent.contains(&id)
                || self.absent_ranges.iter().any(|it| it.contains(&id)) =>
            {
                Err(Unread::Bad(format!("the schema {id} is not in the registry")))
            }
            None => Err(Unread::Wants(id)),
        }
    }
}
