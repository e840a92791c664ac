//! One connection to Postgres.
//!
//! Its statements have no names. Behind a pooler, the next transaction may run in a session where a
//! name means another client's statement.

use tokio_postgres::types::{Oid, ToSql, Type};
use tokio_postgres::{Client, Error, Row};

pub struct Session {
    pub client: Client,
}

/// A parameter of one of the sink's own statements.
pub trait Parameter {
    fn typed(&self) -> (&(dyn ToSql + Sync), Type);
}

macro_rules! parameters {
    ($($rust:ty => $postgres:ident),*) => {$(
        impl Parameter for $rust {
            fn typed(&self) -> (&(dyn ToSql + Sync), Type) {
                (self, Type::$postgres)
            }
        }
    )*};
}

parameters!(Oid => OID, i64 => INT8, String => TEXT, &str => TEXT, Vec<Option<i64>> => INT8_ARRAY);
parameters!(Vec<i32> => INT4_ARRAY, Vec<i64> => INT8_ARRAY, Vec<String> => TEXT_ARRAY);

impl Session {
    pub async fn query(&self, sql: &str, values: &[&dyn Parameter]) -> Result<Vec<Row>, Error> {
        self.client.query_typed(sql, &Vec::from_iter(values.iter().map(|it| it.typed()))).await
    }

    /// Gives the number of rows.
    pub async fn execute(&self, sql: &str, values: &[&dyn Parameter]) -> Result<u64, Error> {
        self.client.execute_typed(sql, &Vec::from_iter(values.iter().map(|it| it.typed()))).await
    }

    pub async fn batch_execute(&self, sql: &str) -> Result<(), Error> {
        self.client.batch_execute(sql).await
    }
}
