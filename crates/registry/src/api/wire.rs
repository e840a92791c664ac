//! The API's requests and answers as JSON.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tagline_schema::{Format, MAX_SCHEMA_BYTES, Parsed};
use uuid::Uuid;

use crate::canonical::{as_descriptor, as_text};
use crate::contents::{Contents, Digest, Schema, type_name};
use crate::error::{RegistryError, Result};
use crate::ids::MAX_ID;
use crate::rights::Caller;
use crate::rules::{Offer, check_name};

/// It leaves room for the escapes in the longest schema.
pub const MAX_BODY_BYTES: usize = 3 * MAX_SCHEMA_BYTES;
const SERIALIZED: &str = "serialized";
const CONTENT_TYPE: &str = "application/vnd.schemaregistry.v1+json";

pub struct Answer(pub Value);

impl IntoResponse for Answer {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, CONTENT_TYPE)], self.0.to_string()).into_response()
    }
}

impl IntoResponse for RegistryError {
    fn into_response(self) -> Response {
        let code = self.code();
        let status = StatusCode::from_u16(if code < 1000 { code } else { code / 100 } as u16);
        let body = Answer(json!({"error_code": code, "message": self.to_string()}));
        (status.expect("it has three digits"), body).into_response()
    }
}

/// All of a request but its body. The caller may see its subject, which is empty if it has none.
pub struct Call {
    pub caller: Caller,
    pub subject: String,
    /// None for the latest.
    pub version: Option<u32>,
    pub names_version: bool,
    /// A schema's id or guid.
    pub key: String,
    pub options: Options,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct PathParts {
    subject: Option<String>,
    version: Option<String>,
    #[serde(alias = "id", alias = "guid")]
    key: String,
}

/// A request's query.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Options {
    #[serde(deserialize_with = "flag")]
    pub deleted: bool,
    #[serde(deserialize_with = "flag")]
    pub deleted_only: bool,
    #[serde(deserialize_with = "flag")]
    pub latest_only: bool,
    #[serde(deserialize_with = "flag")]
    pub permanent: bool,
    #[serde(deserialize_with = "flag")]
    pub force: bool,
    #[serde(deserialize_with = "flag")]
    pub default_to_global: bool,
    #[serde(deserialize_with = "flag")]
    pub normalize: bool,
    pub format: String,
    pub subject_prefix: String,
    offset: usize,
    limit: Option<i64>,
}

/// Python's client writes `True`.
fn flag<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    String::deserialize(deserializer)?.to_lowercase().parse().map_err(serde::de::Error::custom)
}

impl Options {
    /// The part of a list that is asked for.
    pub fn page<T>(&self, all: impl IntoIterator<Item = T>) -> Vec<T> {
        let limit = self.limit.and_then(|it| usize::try_from(it).ok()).unwrap_or(usize::MAX);
        all.into_iter().skip(self.offset).take(limit).collect()
    }

    /// Clients that know of contexts ask for the subjects of all of them.
    pub fn prefix(&self) -> &str {
        self.subject_prefix.strip_prefix(":*:").unwrap_or(&self.subject_prefix)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Call {
    type Rejection = RegistryError;

    async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self> {
        let caller: Caller = request.extensions.remove().expect("the caller has logged in");
        let Query(options) = Query::try_from_uri(&request.uri)
            .map_err(|it| RegistryError::BadRequest(it.body_text()))?;
        let path = Option::<Path<PathParts>>::from_request_parts(request, state).await;
        let path = path.map_err(|it| RegistryError::BadRequest(it.body_text()))?;
        let PathParts { subject, version, key } = path.map(|it| it.0).unwrap_or_default();
        if let Some(subject) = &subject {
            check_name(subject)?;
            caller.check_sees(subject)?;
        }
        let names_version = version.is_some();
        let version = match version.as_deref() {
            None | Some("latest" | "-1") => None,
            Some(text) => {
                let number = text.parse().ok().filter(|it| (1..=MAX_ID).contains(it));
                Some(number.ok_or_else(|| RegistryError::InvalidVersion(text.into()))?)
            }
        };
        Ok(Self {
            caller,
            subject: subject.unwrap_or_default(),
            version,
            names_version,
            key,
            options,
        })
    }
}

/// A request's body. A web page cannot send these content types to another site without its consent.
pub struct Body<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = RegistryError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let declared = request.headers().get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
        let kind = declared.and_then(|it| it.split(';').next()).unwrap_or_default();
        let kind = kind.trim().to_lowercase();
        if !(kind.ends_with("json") || kind == "application/octet-stream") {
            return Err(RegistryError::NotJson);
        }
        let bytes = Bytes::from_request(request, state).await.map_err(|it| match it.status() {
            StatusCode::PAYLOAD_TOO_LARGE => RegistryError::TooLarge(MAX_BODY_BYTES),
            _ => RegistryError::BadRequest(it.body_text()),
        })?;
        let body = serde_json::from_slice(without_mark(&bytes));
        body.map(Self)
            .map_err(|it| RegistryError::BadRequest(format!("the body is not as expected: {it}")))
    }
}

/// Some editors begin a file with a byte order mark.
fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SchemaBody {
    schema: String,
    schema_type: Option<String>,
    references: Option<Vec<ReferenceBody>>,
    id: Option<i32>,
    version: Option<i32>,
    guid: Option<String>,
    rule_set: Option<serde_json::Map<String, Value>>,
}

#[derive(Deserialize)]
struct ReferenceBody {
    name: String,
    subject: String,
    version: i32,
}

impl SchemaBody {
    pub fn into_offer(self, options: &Options, is_in_format_22: bool) -> Result<Offer> {
        let invalid = |reason: String| Err(RegistryError::InvalidSchema(reason));
        let format = match self.schema_type.unwrap_or_default().to_uppercase().as_str() {
            "" | "AVRO" => Format::Avro,
            "PROTOBUF" => Format::Protobuf,
            "JSON" => Format::Json,
            other => {
                return invalid(format!(
                    "the schemaType is AVRO, PROTOBUF or JSON, and not {other}"
                ));
            }
        };
        // Without its rules, a client would write in the clear what it was to encrypt.
        if self
            .rule_set
            .iter()
            .flatten()
            .any(|(_, it)| it.as_array().is_some_and(|it| !it.is_empty()))
        {
            return invalid("this registry does not keep rules".into());
        }
        // Clients write "none" as 0 or -1.
        let positive = |number: Option<i32>| u32::try_from(number?).ok().filter(|it| *it > 0);
        let references = self.references.into_iter().flatten();
        let id = positive(self.id);
        Ok(Offer {
            format,
            text: self.schema.trim_start_matches('\u{feff}').into(),
            references: references
                .map(|it| (it.name, it.subject, positive(Some(it.version))))
                .collect(),
            id,
            version: positive(self.version),
            guid: self.guid.as_deref().filter(|_| id.is_some()).and_then(parse_guid),
            is_normalized: options.normalize && id.is_none(),
            is_in_format_22,
        })
    }
}

pub fn parse_guid(text: &str) -> Option<Digest> {
    Uuid::try_parse(text).ok().map(Uuid::into_bytes)
}

/// Whether a Protobuf schema is stored as a text and wanted as a descriptor, or the other way round.
pub fn needs_conversion(schema: &Schema, format: &str) -> bool {
    schema.format == Format::Protobuf && schema.text.contains([';', '{']) == (format == SERIALIZED)
}

/// A schema's text. Protobuf is a descriptor in base64 just if `format` is `serialized`.
pub fn schema_text(contents: &Contents, id: u32, format: &str) -> Result<String> {
    let schema = &contents.schemas[&id];
    if !needs_conversion(schema, format) {
        return Ok(schema.text.clone());
    }
    Ok(match contents.parse_stored(id)?.parsed {
        Parsed::Protobuf(file, slots) if format == SERIALIZED => {
            STANDARD.encode(as_descriptor(&file, &slots))
        }
        Parsed::Protobuf(file, slots) => as_text(&file, &slots),
        // Clients take either form in place of a text.
        _ if format != SERIALIZED => schema.text.clone(),
        flawed => flawed.check().map(|()| schema.text.clone())?,
    })
}

pub fn schema_json(contents: &Contents, id: u32, format: &str) -> Result<Value> {
    let schema = &contents.schemas[&id];
    let kind = type_name(schema.format);
    let guid = Uuid::from_bytes(schema.guid).to_string();
    let mut json = json!({"id": id, "guid": guid, "schemaType": kind, "schema": schema_text(contents, id, format)?});
    if !schema.references.is_empty() {
        let all = schema.references.iter();
        json["references"] = all
            .map(|it| json!({"name": it.name, "subject": it.subject, "version": it.version}))
            .collect();
    }
    Ok(json)
}

pub fn version_json(
    contents: &Contents,
    subject: &str,
    (version, id): (u32, u32),
    format: &str,
) -> Result<Value> {
    let mut json = schema_json(contents, id, format)?;
    (json["subject"], json["version"]) = (subject.into(), version.into());
    Ok(json)
}
