//! What `CREATE TABLE` says of a stream, and how that makes rows of its records.

use serde::{Deserialize, Serialize};
use tagline_stream::{Message, Time};

use crate::expr::Expr;
use crate::value::json::{self, Field};
use crate::value::{Fault, GroupKey, Row, Value, cast};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Table {
    pub stream: String,
    pub idle_timeout_ms: Option<u64>,
    pub columns: Vec<(Field, Origin)>,
    /// The column that has each row's time, and how far rows may be out of order.
    pub watermark: Option<(usize, i64)>,
    /// With one, a record replaces the row of its key, and a null value deletes that.
    pub primary_key: Vec<usize>,
}

/// Where a column's values come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Origin {
    Field,
    /// From the columns before it.
    Computed(Expr),
    /// The time at which the record was logged.
    Logged,
    /// The query does not need it, so it is null.
    Unused,
    /// The number of the record's partition.
    Partition,
}

impl Table {
    /// A record's row, and its time.
    pub fn decode(&self, message: &Message<'_>) -> Result<(Row, Time), Fault> {
        let json = message
            .json()
            .ok_or("the value is null, which deletes a row only if the table has a PRIMARY KEY")?;
        let mut row = self.read_fields(str::from_utf8(json).map_err(|error| error.to_string())?)?;
        for (at, (field, origin)) in self.columns.iter().enumerate() {
            match origin {
                Origin::Field => field.check(&row[at])?,
                Origin::Computed(expr) => row[at] = expr.eval(&row)?.into_owned(),
                Origin::Logged => row[at] = Value::Integer(message.logged),
                Origin::Partition => row[at] = Value::Integer(message.partition.into()),
                Origin::Unused => {}
            }
        }
        match self.watermark.map(|(at, _)| (&row[at], at)) {
            None => Ok((row, message.logged)),
            Some((&Value::Integer(time), _)) => Ok((row, time)),
            Some((_, at)) => {
                Err(format!("{} is the row's time, and must not be null", self.columns[at].0.name))
            }
        }
    }

    /// A name in another case fills a column only if no field has that column's very name.
    fn read_fields(&self, json: &str) -> Result<Row, Fault> {
        let (mut row, mut next, mut fault) = (vec![Value::Null; self.columns.len()], 0, None);
        json::for_each_field(json, |name, value| {
            let names = || self.columns.iter().map(|(field, _)| &field.name);
            let at = (names().nth(next).is_some_and(|it| it == name).then_some(next))
                .or_else(|| names().position(|it| it == name))
                .or_else(|| {
                    names()
                        .position(|it| it.eq_ignore_ascii_case(name))
                        .filter(|&at| row[at].is_null())
                });
            let Some(at) = at else { return };
            next = at + 1;
            if let (field, Origin::Field) = &self.columns[at] {
                match field.read(value) {
                    Ok(value) => row[at] = value,
                    Err(error) => fault = Some(error),
                }
            }
        })?;
        fault.map_or(Ok(row), Err)
    }

    pub fn key_of(&self, row: &[Value]) -> GroupKey {
        GroupKey(self.primary_key.iter().map(|&at| row[at].clone()).collect())
    }

    /// The primary key that a deletion names: a JSON object, or the bare value of a key of one column.
    pub fn decode_key(&self, message: &Message<'_>) -> Result<GroupKey, Fault> {
        let text = Message { value: message.key, ..*message }.json_text();
        let text = text.ok_or("a deletion needs a key that is text")?;
        let object = self.read_fields(text).and_then(|row| {
            self.primary_key.iter().try_for_each(|&at| self.columns[at].0.check(&row[at]))?;
            Ok(self.key_of(&row))
        });
        match (object, &self.primary_key[..]) {
            (Err(_), &[at]) => Ok(GroupKey(vec![cast::parse(text, self.columns[at].0.ty)?])),
            (object, _) => object,
        }
    }

    pub fn encode(&self, row: &[Value]) -> Result<String, Fault> {
        json::write_object(self.columns.iter().map(|(field, _)| field).zip(row))
    }

    pub fn encode_key(&self, row: &[Value]) -> Result<String, Fault> {
        match self.primary_key[..] {
            [at] => Ok(cast::format(&row[at], self.columns[at].0.ty)?.into()),
            _ => json::write_object(
                self.primary_key.iter().map(|&at| (&self.columns[at].0, &row[at])),
            ),
        }
    }
}
