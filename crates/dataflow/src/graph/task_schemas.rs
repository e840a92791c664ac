//! The schemas that a task has been given, and the one that it waits for.
//!
//! A task neither processes nor is offered input while it waits. It rejects a record for its schema only if the registry lacked that when
//! it was asked, which was after the record had been read from the log.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tagline_schema::{SchemaError, SchemaId, SchemaTexts, Schemas};
use tagline_state::Time;

use super::{InputGroup, OperatorContext};

/// What a task knows of the registry.
#[derive(Default)]
pub struct TaskSchemas {
    /// Each feed has its own, since an absence holds only for the slices that the feed has now.
    by_feed: BTreeMap<InputGroup, Schemas>,
    /// The feed that is being read.
    feed: Option<InputGroup>,
    wanted: Option<SchemaId>,
    /// When the record that wants it was logged.
    pub logged: Time,
}

impl TaskSchemas {
    /// The schema that it waits for.
    #[inline]
    pub fn wanted(&self) -> Option<SchemaId> {
        self.wanted
    }

    /// Takes the registry's answer, which must have been asked for since [`TaskSchemas::wanted`] named the schema.
    /// If that does not compile, the task goes on waiting.
    pub fn learn(&mut self, id: SchemaId, texts: Option<&SchemaTexts>) -> Result<(), SchemaError> {
        if self.wanted == Some(id) {
            self.of_feed().learn(id, texts)?;
            self.wanted = None;
        }
        Ok(())
    }

    /// The same for the answer that no id in this range has a schema.
    pub fn learn_absence(&mut self, ids: RangeInclusive<SchemaId>) {
        if self.wanted.take_if(|it| ids.contains(it)).is_some() {
            self.of_feed().learn_absence(ids);
        }
    }

    /// The same for the answer that these ids are unlikely. It ends the wait, and says so, only if a key that
    /// [may be a number](Schemas::may_be_number) wants one.
    pub fn learn_unlikely(&mut self, ids: RangeInclusive<SchemaId>) -> bool {
        let ends_wait = self.wanted.is_some_and(|it| self.of_feed().may_be_number(it));
        if ends_wait {
            self.of_feed().take_for_numbers(ids);
            self.wanted = None;
        }
        ends_wait
    }

    /// See [`Schemas::is_guess`].
    pub fn is_guess(&mut self, id: SchemaId) -> bool {
        self.of_feed().is_guess(id)
    }

    pub(crate) fn enter(&mut self, feed: InputGroup) {
        self.feed = Some(feed);
    }

    pub(crate) fn note_new_slices(&mut self, feed: InputGroup) {
        self.by_feed.get_mut(&feed).into_iter().for_each(Schemas::forget_absences);
    }

    pub(crate) fn of_feed(&mut self) -> &mut Schemas {
        self.by_feed.entry(self.feed.unwrap_or(InputGroup::Ordered)).or_default()
    }

    pub(crate) fn wait_for(&mut self, id: SchemaId, logged: Time) {
        (self.wanted, self.logged) = (Some(id), logged);
    }
}

impl OperatorContext {
    #[inline]
    pub(crate) fn awaits_schema(&self) -> bool {
        self.schemas.wanted.is_some()
    }
}
