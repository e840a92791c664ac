//! The Nexmark benchmark: an auction site's events, queries over them, and a timed run of one.
//!
//! A run speaks only Kafka's protocol, so it measures any system alike.

mod events;
mod results;
mod run;

pub(crate) use events::{Event, Generator, MAX_EVENTS};
pub(crate) use run::{Figures, Load};

const SQL: &str = include_str!("queries.sql");

/// One of the queries in `queries.sql`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Query {
    /// Also the name of its job, and of the stream that it writes.
    pub name: &'static str,
    statements: &'static str,
}

impl Query {
    pub fn all() -> impl Iterator<Item = Self> {
        SQL.split("\n\n").filter_map(|statements| {
            let name = statements.split_once("INSERT INTO ")?.1.split(' ').next()?;
            Some(Self { name, statements })
        })
    }

    pub fn named(name: &str) -> Result<Self, String> {
        Self::all().find(|it| it.name == name).ok_or_else(|| {
            let names: Vec<_> = Self::all().map(|it| it.name).collect();
            format!("the queries are {}", names.join(", "))
        })
    }

    /// The statements that describe the inputs and start the job.
    pub fn sql(self) -> String {
        let inputs = SQL.split("\n\n").next().unwrap_or_default();
        format!("{inputs}\n{}", self.statements)
    }
}
