//! Why a request is refused, with the code that Confluent's clients know for it.

use tagline_log::{Failure, Refusal};

/// An error of the API.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    #[error("{0}")]
    BadRequest(String),
    #[error("you have no right to {0}")]
    Forbidden(String),
    #[error("HTTP 404 Not Found")]
    NoRoute,
    #[error("Subject '{0}' not found.")]
    NoSubject(String),
    #[error("Version {0} not found.")]
    NoVersion(u32),
    #[error("Schema not found")]
    NoSchema,
    #[error("Subject '{0}' was soft deleted. Set permanent=true to delete permanently")]
    SubjectDeleted(String),
    #[error("Subject '{0}' was not deleted first before being permanently deleted")]
    SubjectNotDeleted(String),
    #[error("Version {0} was soft deleted. Set permanent=true to delete permanently")]
    VersionDeleted(u32),
    #[error("Version {0} was not deleted first before being permanently deleted")]
    VersionNotDeleted(u32),
    #[error("Subject '{0}' does not have subject-level compatibility configured")]
    NoLevel(String),
    #[error("Subject '{0}' does not have subject-level mode configured")]
    NoMode(String),
    #[error(
        "Schema being registered is incompatible with an earlier schema for subject \"{0}\", details: {details}",
        details = .1.join("; ")
    )]
    Incompatible(String, Vec<String>),
    #[error("the request is over the limit of {0} bytes")]
    TooLarge(usize),
    #[error("send the body as application/vnd.schemaregistry.v1+json or application/json")]
    NotJson,
    #[error("Invalid schema: {0}")]
    InvalidSchema(String),
    #[error("'{0}' is no version: give a number from 1 to 2147483647, or 'latest'")]
    InvalidVersion(String),
    #[error(
        "'{0}' is no compatibility level: give NONE, BACKWARD, FORWARD or FULL, or one of the last three with _TRANSITIVE"
    )]
    InvalidLevel(String),
    #[error("'{0}' is no mode: give READWRITE, READONLY or IMPORT")]
    InvalidMode(String),
    #[error("{0}")]
    NotPermitted(String),
    #[error("version {1} of subject '{0}' is referred to by the schemas {2:?}")]
    Referenced(String, u32, Vec<u32>),
    #[error("{0}")]
    InvalidSubject(String),
    /// The request may or may not have taken effect, and is safe to repeat.
    #[error("{0}")]
    Unavailable(String),
}

impl RegistryError {
    pub(crate) fn list_too_long() -> Self {
        Self::BadRequest("the list is too long: give a limit and an offset".into())
    }

    /// Its first three digits are the HTTP status.
    pub fn code(&self) -> u32 {
        match self {
            Self::BadRequest(_) => 400,
            Self::Forbidden(_) => 40301,
            Self::NoRoute => 404,
            Self::NoSubject(_) => 40401,
            Self::NoVersion(_) => 40402,
            Self::NoSchema => 40403,
            Self::SubjectDeleted(_) => 40404,
            Self::SubjectNotDeleted(_) => 40405,
            Self::VersionDeleted(_) => 40406,
            Self::VersionNotDeleted(_) => 40407,
            Self::NoLevel(_) => 40408,
            Self::NoMode(_) => 40409,
            Self::Incompatible(..) => 409,
            Self::TooLarge(_) => 413,
            Self::NotJson => 415,
            Self::InvalidSchema(_) => 42201,
            Self::InvalidVersion(_) => 42202,
            Self::InvalidLevel(_) => 42203,
            Self::InvalidMode(_) => 42204,
            Self::NotPermitted(_) => 42205,
            Self::Referenced(..) => 42206,
            Self::InvalidSubject(_) => 42208,
            Self::Unavailable(_) => 503,
        }
    }
}

impl From<Failure> for RegistryError {
    fn from(failure: Failure) -> Self {
        Self::Unavailable(match failure {
            Failure::Unknown | Failure::Refused(Refusal::NotLeader(_)) => {
                "shard 0, which stores the schemas, does not answer; see `tagline status`".into()
            }
            Failure::Refused(refusal) => format!("shard 0, which stores the schemas: {refusal}"),
        })
    }
}

impl From<tagline_schema::SchemaError> for RegistryError {
    fn from(error: tagline_schema::SchemaError) -> Self {
        Self::InvalidSchema(error.0)
    }
}

pub type Result<T, E = RegistryError> = std::result::Result<T, E>;
