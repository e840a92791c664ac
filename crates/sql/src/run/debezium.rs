//! Debezium's change events, as upserts and deletions of a table's rows.

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tagline_batch::Unframed;

use crate::value::Fault;

/// The fields by which a record is known for one of Debezium's. The first is in no usual event.
pub(super) const TELLING_FIELDS: [&str; 3] = ["before", "op", "source"];
/// The fields that are read of one.
pub(super) const READ_FIELDS: [&str; 3] = ["before", "after", "op"];
pub(super) const UNDECLARED: &str = "it is a change event of Debezium's; give the table 'format' = 'debezium-json' and a PRIMARY KEY";

/// Each row is JSON, in Connect's envelope if the event was.
pub(super) enum ChangeEvent {
    Upsert { before: Option<String>, after: String },
    Deletion { before: String },
}

#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(borrow)]
    before: Option<&'a RawValue>,
    after: Option<&'a RawValue>,
    op: String,
}

#[derive(Deserialize)]
struct Envelope {
    schema: Value,
}

impl ChangeEvent {
    pub fn parse(value: &[u8]) -> Result<Self, Fault> {
        let unframed = Unframed::new(value);
        let Fields { before, after, op } = serde_json::from_slice(unframed.json()).map_err(
            |_| "it is no change event of Debezium's, since it is not an object with an op",
        )?;
        let envelope =
            unframed.payload.and_then(|_| serde_json::from_slice::<Envelope>(unframed.whole).ok());
        let row = |name: &str, row: Option<&RawValue>| {
            let schemas = envelope.as_ref().and_then(|it| it.schema["fields"].as_array());
            Some(match schemas.into_iter().flatten().find(|it| it["field"] == name) {
                Some(schema) => format!(r#"{{"schema":{},"payload":{}}}"#, json!(schema), row?),
                None => row?.get().into(),
            })
        };
        match (op.as_str(), row("before", before), row("after", after)) {
            ("c" | "r" | "u", before, Some(after)) => Ok(Self::Upsert { before, after }),
            ("d", Some(before), _) => Ok(Self::Deletion { before }),
            ("c" | "r" | "u" | "d", ..) => Err("the change event lacks its row".into()),
            ("t", ..) => Err("the change event is a TRUNCATE, which SQL does not follow".into()),
            _ => Err("the change event's op is none of c, r, u and d".into()),
        }
    }
}
