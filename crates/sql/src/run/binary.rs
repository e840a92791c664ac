//! Reading a table's Avro and Protobuf records.

use tagline_stream::Job;
use tagline_stream::schema::{Column, Reading};

use crate::plan::{Origin, Table, Version};

/// The parameter by which a job of an earlier release comes to read them. It has rejected them so far.
const SCHEMAS_PARAM: &str = "schemas";

pub(super) fn is_read(job: &mut Job, version: Option<Version>) -> bool {
    if version >= Some(Version::Third) {
        return true;
    }
    job.param_if_given(SCHEMAS_PARAM, false).inspect(|_| job.adjustable(SCHEMAS_PARAM))
        == Some(true)
}

/// The fields that the query needs.
pub(super) fn columns(table: &Table) -> Vec<Column> {
    let fields = table.columns.iter().filter(|it| it.1 == Origin::Field).map(|(field, _)| {
        let reading = if field.ty.is_number() { Reading::Number } else { Reading::Plain };
        Column::named(&field.name).in_any_case().read_as(reading)
    });
    fields.collect()
}
