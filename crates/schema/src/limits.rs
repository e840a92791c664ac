//! Limits on what a schema's text may become. A short text can stand for gigabytes of full names.

use crate::SchemaError;

/// The longest text of one schema.
pub const MAX_SCHEMA_BYTES: usize = 1 << 20;
/// The most that the full names in a schema and its references may have together.
const MAX_NAME_BYTES: usize = 16 << 20;
const MAX_QUOTED_BYTES: usize = 200;

/// Counts the bytes of full names, before they are made.
#[derive(Debug, Default)]
pub struct NameBudget(usize);

impl NameBudget {
    /// Fails once there are too many.
    pub fn charge(&mut self, bytes: usize) -> Result<(), SchemaError> {
        self.0 = self.0.saturating_add(bytes);
        if self.0 <= MAX_NAME_BYTES {
            return Ok(());
        }
        let limit_mib = MAX_NAME_BYTES >> 20;
        Err(SchemaError(format!(
            "its names have over {limit_mib} MiB together, when each is written in full"
        )))
    }
}

/// The start of a name, for a message.
pub(crate) fn quoted(name: &str) -> String {
    format!("{:?}", &name[..name.floor_char_boundary(MAX_QUOTED_BYTES)])
}
