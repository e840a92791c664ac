//! Keys that can be written in several ways.

use tagline_metadata::Job;

/// Gives the one text under which a table stores the key that another text names, or says why that names none.
pub type KeyNormalizer = Box<dyn Fn(&str) -> Result<String, String>>;

/// Gives a normalizer for a job's table of this name, if its keys are texts that stand for values, as SQL's are.
pub type FindKeyNormalizer = fn(&Job, &str) -> Option<KeyNormalizer>;
