//! All that a job has ever stored, as far as some of it may still be in the log.
//!
//! The program that asks for an upgrade works out the next history, and the catalog keeps it in
//! [`Job::schema_history`]. The controller does not look into it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_control::Job;

use super::codec::FormHistory;
use super::{Schema, StateId, StateSchema};
use crate::encoding::{Misfit, put, take};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SchemaHistory {
    /// Changelogs number their stores in this order, so it only ever grows at its end.
    pub(super) places: Vec<Place>,
    pub(super) shuffles: Vec<FormHistory>,
    pub(super) constants: BTreeMap<String, String>,
    /// Set from an upgrade that changes what is stored, until that is finalized or rolled back.
    pub(super) trial: Option<Box<Trial>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Place {
    State(StateSchema, FormHistory),
    /// A state that the job no longer has, and how many stores it was made of.
    Vacant {
        stage: usize,
        stores: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trial {
    /// The history that a rollback returns to, and the version of the job that had it.
    pub before: SchemaHistory,
    pub version_before: u32,
    /// What the upgrade changed, in words.
    pub differences: Vec<String>,
}

impl Place {
    pub fn state(&self) -> Option<(&StateSchema, &FormHistory)> {
        match self {
            Self::State(schema, values) => Some((schema, values)),
            Self::Vacant { .. } => None,
        }
    }

    pub fn vacate(&mut self) {
        if let Self::State(schema, _) = self {
            *self = Self::Vacant { stage: schema.id.stage, stores: schema.parts.len() };
        }
    }
}

impl SchemaHistory {
    pub fn of(job: &Job) -> Result<Self, Misfit> {
        if !job.schema_history.is_empty() {
            return take(&mut &job.schema_history[..]);
        }
        let Schema { states, shuffles, constants } = take(&mut &job.plan.release.schema[..])?;
        let place = |(schema, value)| Place::State(schema, FormHistory::new(value));
        Ok(Self {
            places: states.into_iter().map(place).collect(),
            shuffles: shuffles.into_iter().map(FormHistory::new).collect(),
            constants,
            trial: None,
        })
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put(&mut bytes, self);
        bytes
    }

    /// The states that the job has now.
    pub fn states(&self) -> impl Iterator<Item = &StateSchema> {
        self.places.iter().filter_map(|place| Some(place.state()?.0))
    }

    /// The number of a state's place, and what is there.
    pub(super) fn find(&self, id: &StateId) -> Option<(usize, &StateSchema, &FormHistory)> {
        self.places.iter().enumerate().find_map(|(number, place)| {
            let (schema, values) = place.state().filter(|(schema, _)| schema.id == *id)?;
            Some((number, schema, values))
        })
    }

    /// Whether a release with this schema stores just what is stored now.
    pub(super) fn matches(&self, schema: &Schema) -> bool {
        let has_state = |(state, value): &(StateSchema, _)| {
            self.find(&state.id).is_some_and(|(_, known, values)| {
                (&known.kind, &known.key, values.latest()) == (&state.kind, &state.key, value)
            })
        };
        let events = self.shuffles.iter().map(FormHistory::latest);
        self.states().count() == schema.states.len()
            && schema.states.iter().all(has_state)
            && events.eq(&schema.shuffles)
            && self.changed_constants(schema).next().is_none()
    }

    /// Says of each constant that a schema would change what it was and would be.
    pub(super) fn changed_constants(&self, schema: &Schema) -> impl Iterator<Item = String> {
        self.constants.iter().filter_map(|(subject, old)| {
            let new = schema.constants.get(subject).filter(|&new| new != old)?;
            Some(format!("{subject} was {old} and would be {new}"))
        })
    }

    /// Takes over what a schema that [matches](SchemaHistory::matches) is free to change.
    pub(super) fn adopt(&mut self, schema: &Schema) {
        for place in &mut self.places {
            if let Place::State(known, _) = place
                && let Some((state, _)) = schema.states.iter().find(|(it, _)| it.id == known.id)
            {
                known.parts.clone_from(&state.parts);
            }
        }
        self.constants.clone_from(&schema.constants);
    }

    /// The history from before the trial. The places and numbers that the trial used stay used, so what
    /// it stored in them is never taken for anything else.
    pub(super) fn rolled_back(&self, trial: &Trial) -> Self {
        let mut history = trial.before.clone();
        for (before, now) in history.places.iter_mut().zip(&self.places) {
            if let (Place::State(_, before), Place::State(_, now)) = (before, now) {
                before.reserve_numbers_of(now);
            }
        }
        for (before, now) in history.shuffles.iter_mut().zip(&self.shuffles) {
            before.reserve_numbers_of(now);
        }
        let mut added = self.places[history.places.len()..].to_vec();
        added.iter_mut().for_each(Place::vacate);
        history.places.extend(added);
        history
    }
}
