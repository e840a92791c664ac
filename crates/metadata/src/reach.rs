//! How far back a task's state reaches, and how much of the log it takes.

use serde::{Deserialize, Serialize};

/// What a task says of the state that it holds for the job's grace. Times are [ages](crate::ticker).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// For how long it is to hold an entry: the grace, and the entry's own lifetime.
    pub promised_ms: u64,
    /// The grace that the job promises.
    pub grace_ms: u64,
    /// It has dropped nothing that was logged within this time. That is less than promised while the job is
    /// young, and after it has dropped state early. It is more if the job promises only a part of its grace.
    pub held_ms: u64,
    /// The same for what it remembers for the job's horizon, if anything.
    pub remembered_ms: Option<u64>,
    /// The age of the oldest entry that it holds for the grace.
    pub oldest_ms: u64,
    /// All of its state, but for what it remembers for the horizon.
    pub promised_bytes: u64,
    /// How much of its changelog it could free without breaking that promise.
    pub spare_bytes: u64,
    /// Whether an upgrade may set a parameter that is called `grace`.
    pub can_set_grace: bool,
    /// The same for `when-full`.
    pub can_set_when_full: bool,
}
