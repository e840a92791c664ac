//! What a new version of a job says about the state that it inherits. The rules are in [`crate::evolution`].

use std::time::Duration;

use tagline_state::Data;
use tagline_state::schema::conversion::DeclaredConversion;

use super::job::Job;
use crate::initial_values::initial_parameter;

impl Job {
    /// Says how stored values of an old type become values of a new one, and how they go back.
    ///
    /// An upgrade applies it wherever the last version stored an `Old` and this one stores a `New`: in
    /// any kind of state, in shuffled events, and at any depth within them. Types are recognised by their
    /// fields and variants, and not by their names. A field that is only added needs no function, just
    /// `#[serde(default)]`.
    ///
    /// `forward` runs when an old value is read, which may be years later, so later versions must keep it.
    /// `back` runs on each value that is written until the upgrade is finalized, and gives what the last
    /// version finds after a rollback. Both must depend on nothing but their argument and fixed parameters.
    ///
    /// ```
    /// # use serde::{Deserialize, Serialize};
    /// #[derive(Serialize, Deserialize)]
    /// struct OldBalance { cents: u32 }
    ///
    /// #[derive(Serialize, Deserialize)]
    /// struct Balance { micros: u64 }
    ///
    /// fn bank(job: &mut tagline_stream::Job) {
    ///     job.convert(
    ///         |old: OldBalance| Balance { micros: u64::from(old.cents) * 10_000 },
    ///         |new: Balance| OldBalance { cents: (new.micros / 10_000) as u32 },
    ///     );
    /// }
    /// ```
    pub fn convert<Old: Data, New: Data>(
        &mut self,
        forward: impl Fn(Old) -> New + 'static,
        back: impl Fn(New) -> Old + 'static,
    ) {
        self.graph.borrow_mut().conversions.push(DeclaredConversion::new(forward, Some(back)));
    }

    /// The same with no function back. An upgrade that applies it cannot be rolled back.
    pub fn convert_one_way<Old: Data, New: Data>(
        &mut self,
        forward: impl Fn(Old) -> New + 'static,
    ) {
        let conversion = DeclaredConversion::new(forward, None::<fn(New) -> Old>);
        self.graph.borrow_mut().conversions.push(conversion);
    }

    /// The value that the parameter `name` had when the job first started. `present` is its value now.
    ///
    /// A parameter on which stored values depend can be made [adjustable](Job::adjustable) by storing
    /// them in terms of this. An upgrade keeps it in the parameter `initial-NAME`.
    pub fn initial_duration(&mut self, name: &str, present: Duration) -> Duration {
        self.duration(&initial_parameter(name), present)
    }

    /// Says that a parameter had another default in the versions that lacked the state `since_state`. A job that is
    /// upgraded from one of those keeps that value, unless the parameter is given.
    pub fn former_default(&mut self, parameter: &str, value: &str, since_state: &str) {
        let default = [since_state, parameter, value].map(String::from);
        self.graph.borrow_mut().former_defaults.push(default);
    }

    /// Says that this version is meant to lack a state that the last one had. An upgrade is refused
    /// without that, so that a state is never lost by being renamed.
    ///
    /// The upgrade cannot be rolled back. Later versions can leave this call out.
    pub fn drop_state(&mut self, name: &str) {
        self.graph.borrow_mut().dropped_states.push(name.into());
    }

    /// The same for a stream that the job no longer writes. It keeps its records, and stays the job's.
    pub fn drop_output(&mut self, stream: &str) {
        self.graph.borrow_mut().dropped_outputs.push(stream.into());
    }

    /// The same for the fields of this name that the job's stored and shuffled types no longer have.
    /// To drop a field and keep the way back, use [`Job::convert`].
    pub fn drop_field(&mut self, name: &str) {
        self.graph.borrow_mut().dropped_fields.push(name.into());
    }
}

impl Job {
    /// Says which operator each state belongs to, for a job that replaces this one. Without this, that goes by names.
    #[doc(hidden)]
    pub fn identify(&mut self, identify: impl Fn() -> crate::JobIdentity + 'static) {
        self.graph.borrow_mut().identify = Some(Box::new(identify));
    }
}
