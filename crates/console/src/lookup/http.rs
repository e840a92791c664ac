//! `GET /api/jobs/JOB/state/TABLE/KEY` and `GET /api/jobs/JOB/NAME/KEY`.

use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tagline_metadata::{LookupResult, LookupSubject};

use crate::principal::Principal;
use crate::{Problem, Shared};

/// The header in which a node tells apart answers that share a status.
const CODE_HEADER: &str = "tagline-code";

#[derive(Deserialize)]
pub struct Address {
    job: String,
    name: String,
    /// The empty key has a route of its own, since a wildcard does not match it.
    #[serde(default)]
    key: String,
}

/// Browsers rewrite a path whose key is `.` or `..`, however that is escaped.
#[derive(Deserialize)]
pub struct KeyParameter {
    key: Option<String>,
}

/// A key's value in a table.
pub async fn state(
    State(console): State<Shared>,
    principal: Principal,
    Path(address): Path<Address>,
) -> Result<Response, Problem> {
    get(&console, &principal, LookupSubject::Table(address.name.clone()), &address).await
}

/// What a process says of a key.
pub async fn answer(
    State(console): State<Shared>,
    principal: Principal,
    Path(mut address): Path<Address>,
    Query(KeyParameter { key }): Query<KeyParameter>,
) -> Result<Response, Problem> {
    address.key = key.unwrap_or(address.key);
    get(&console, &principal, LookupSubject::Process(address.name.clone()), &address).await
}

async fn get(
    console: &Shared,
    principal: &Principal,
    subject: LookupSubject,
    Address { job, name, key }: &Address,
) -> Result<Response, Problem> {
    principal.check_may_read_state()?;
    let coded = |status, code, text| (status, [(CODE_HEADER, code)], text).into_response();
    let is_table = matches!(subject, LookupSubject::Table(_));
    Ok(match console.host.lookups.get(job, &subject, key).await? {
        LookupResult::Found { json, position } => {
            let body = match is_table {
                true => format!(r#"{{"value":{json},"position":"{position}"}}"#),
                false => json,
            };
            ([(header::CONTENT_TYPE, "application/json")], body).into_response()
        }
        LookupResult::NoEntry => {
            coded(StatusCode::NOT_FOUND, "no-entry", format!("{name} has no entry for {key:?}"))
        }
        LookupResult::OtherKeyForm(why) if is_table => {
            coded(StatusCode::NOT_IMPLEMENTED, "other-key-form", why)
        }
        LookupResult::OtherKeyForm(why) => Problem(StatusCode::BAD_REQUEST, why).into_response(),
    })
}
