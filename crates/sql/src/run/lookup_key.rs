//! Finding a result's row by the value of its key, however that is written.
//!
//! A job keeps each row under the text of its record's key. A lookup's key is read as the key's columns are, and
//! written again as the job writes it.

use tagline_batch::KeyFormat;

use crate::names::is_same_name;
use crate::plan::StoredPlan;
use crate::value::json::{Field, RowWriter, for_each_field};
use crate::value::{Fault, Value, cast};

/// The primary key of the table that a SQL job writes.
pub struct ResultKey {
    fields: Vec<Field>,
    is_object: bool,
    writer: RowWriter,
}

impl ResultKey {
    /// The key of `table`, if the job with this [plan](super::PLAN_PARAM) writes that table and it has one.
    pub fn of(plan: &str, table: &str) -> Option<Self> {
        let sink = plan.parse::<StoredPlan>().ok()?.plan?.sink;
        let fields = Vec::from_iter(sink.primary_key.iter().map(|&at| sink.columns[at].0.clone()));
        let is_object = fields.len() > 1 || sink.key_format == Some(KeyFormat::Json);
        let writer =
            RowWriter::new(fields.iter().cloned().enumerate()).with_key_format(sink.key_format);
        (sink.stream == table && !fields.is_empty()).then_some(Self { fields, is_object, writer })
    }

    /// The text under which the job keeps the row that `key` names.
    pub fn normalize(&self, key: &str) -> Result<String, String> {
        let mut text = String::new();
        let written = self.read(key).and_then(|values| self.writer.write_key(&values, &mut text));
        match written {
            Ok(()) => Ok(text),
            Err(fault) if self.is_object => {
                let names = Vec::from_iter(self.fields.iter().map(|it| &it.name));
                Err(format!("the key must be a JSON object with the fields {names:?}: {fault}"))
            }
            // No row has a key that is no value of its type.
            Err(_) => Ok(key.into()),
        }
    }

    fn read(&self, key: &str) -> Result<Vec<Value>, Fault> {
        if !self.is_object {
            return Ok(vec![cast::parse(key, self.fields[0].ty)?]);
        }
        let mut given = Vec::new();
        for_each_field(key, |name, json| given.push((name.to_owned(), json)))?;
        let value = |field: &Field| {
            let named = given.iter().filter(|it| is_same_name(&it.0, &field.name));
            let found = named.max_by_key(|it| it.0 == field.name);
            field.read(found.ok_or_else(|| format!("{} is missing", field.name))?.1)
        };
        self.fields.iter().map(value).collect()
    }
}
