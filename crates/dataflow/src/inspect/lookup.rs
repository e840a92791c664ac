//! What a node that answers lookups and a program that makes them agree on.

use tagline_metadata::Job;

/// The header in which a node tells apart answers that share a status.
pub const CODE_HEADER: &str = "tagline-code";
/// With a 404: the job and its table exist, and the key has no value.
pub const NO_ENTRY: &str = "no-entry";
/// With a 501: the key's text does not have the form in which the table stores its keys.
pub const OTHER_KEY_FORM: &str = "other-key-form";

/// Gives the one text under which a table stores the key that another text names, or says why that names none.
pub type KeyNormalizer = Box<dyn Fn(&str) -> Result<String, String>>;

/// Gives a normalizer for a job's table of this name, if its keys are texts that stand for values, as SQL's are.
pub type FindKeyNormalizer = fn(&Job, &str) -> Option<KeyNormalizer>;
