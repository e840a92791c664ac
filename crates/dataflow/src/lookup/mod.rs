//! A node's side of a lookup: finding the task that has a key, and getting its answer. No I/O, and no clock.
//!
//! A [`Target`] says which tasks may have a key, and a [`Search`] goes from those to an answer. The [`Dispatcher`] runs
//! many searches, and carries their questions to workers' threads. The task's side is `task/lookups.rs`.

mod dispatcher;
mod search;
mod target;
mod threads;

pub use dispatcher::{Dispatcher, Output, Round};
pub use search::{Search, Step};
pub(crate) use target::TableShape;
pub use target::Target;
