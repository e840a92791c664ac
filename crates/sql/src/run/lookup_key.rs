//! Finding a result's row by the value of its key, however that is written.
//!
//! A job keeps each row under the text of its record's key. A lookup's key is read as the key's columns are, and
//! written again as the job writes it.

use tagline_batch::KeyFormat;

use crate::plan::StoredPlan;
use crate::value::json::{Field, RowWriter};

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
        let written =
            self.writer.read_key(key).and_then(|values| self.writer.write_key(&values, &mut text));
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
}
