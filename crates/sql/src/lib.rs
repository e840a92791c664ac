//! SQL over streams of JSON, in Flink's dialect.
//!
//! A [`Session`] parses statements and makes a plan of each query. An `INSERT INTO` becomes a job of the
//! kind [`SQL`], with its plan as a parameter. A bare `SELECT` runs the same operators in the client, as a [`LocalRun`].

mod bind;
mod error;
mod expr;
mod local;
mod names;
mod parse;
mod plan;
mod run;
mod session;
mod value;

pub use bind::Startup;
pub use error::SqlError;
pub use local::{LocalRun, ResultRow, Select};
pub use parse::is_complete;
pub use plan::{CONVERT_PARAM, FormerResults, plan_fields};
pub use run::{PLAN_PARAM, QUERY_PARAM, ResultKey, SQL};
pub use session::{Action, Insert, Session};
