//! The parameters that every job has for each of its inputs, if they are given.

use tagline_schema::BareType;

use super::job::Job;
use super::source::Source;
use crate::{START_PARAM, StartOffsets};

/// `input.NAME` is the stream that the job reads where its code has that name.
pub const INPUT_PARAM: &str = "input.";
/// `schema.STREAM` is that stream's [bare type](tagline_metadata::Stream::bare_type) as of the job's last start or upgrade.
pub const SCHEMA_PARAM: &str = "schema.";

impl Job {
    pub(super) fn start_offsets(&mut self, stream: &str) -> StartOffsets {
        self.param_if_given(&format!("{START_PARAM}{stream}"), StartOffsets::default())
            .unwrap_or_default()
    }

    /// Gives the source its real stream, and returns that stream's bare type.
    pub(super) fn apply_input_params<T>(&mut self, source: &mut Source<T>) -> Option<BareType> {
        if let Some(other) =
            self.param_if_given(&format!("{INPUT_PARAM}{}", source.stream), String::new())
        {
            source.stream = other;
        }
        source.binary.as_ref()?;
        let name = format!("{SCHEMA_PARAM}{}", source.stream);
        let bare_type = self.param_if_given(&name, BareType { id: 0, message: String::new() })?;
        self.adjustable(&name);
        Some(bare_type)
    }
}
