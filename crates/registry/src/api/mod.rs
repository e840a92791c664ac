//! Confluent's REST API. The routes expect the [`Caller`] among a request's extensions.

mod budget;
mod schemas;
mod settings;
mod subjects;
mod wire;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::{map_request_with_state, map_response, map_response_with_state};
use axum::response::Response;
use axum::routing::{any, get, post};
use serde_json::json;

use crate::Registry;
use crate::contents::Contents;
use crate::error::{RegistryError, Result};
use crate::store::Log;
use wire::{Answer, MAX_BODY_BYTES};

/// All paths of the API.
pub fn routes(registry: Registry) -> Router {
    let level = || get(settings::level).put(settings::set_level).delete(settings::clear_level);
    let mode = || get(settings::mode).put(settings::set_mode).delete(settings::clear_mode);
    let absent = || any(async || RegistryError::NoRoute);
    Router::new()
        .route("/schemas", get(schemas::list))
        .route("/schemas/types", get(async || Answer(json!(["JSON", "PROTOBUF", "AVRO"]))))
        .route("/schemas/ids/{id}", get(schemas::by_id))
        .route("/schemas/ids/{id}/schema", get(schemas::text))
        .route("/schemas/ids/{id}/subjects", get(schemas::subjects))
        .route("/schemas/ids/{id}/versions", get(schemas::versions))
        .route("/schemas/guids/{guid}", get(schemas::by_guid))
        .route("/subjects", get(subjects::list))
        .route("/subjects/", get(subjects::list))
        .route("/subjects/{subject}", post(subjects::look_up).delete(subjects::delete))
        .route("/subjects/{subject}/versions", get(subjects::versions).post(subjects::register))
        .route(
            "/subjects/{subject}/versions/{version}",
            get(subjects::version).delete(subjects::delete_version),
        )
        .route("/subjects/{subject}/versions/{version}/schema", get(subjects::text))
        .route("/subjects/{subject}/versions/{version}/referencedby", get(subjects::referrers))
        .route("/compatibility/subjects/{subject}/versions", post(subjects::test))
        .route("/compatibility/subjects/{subject}/versions/{version}", post(subjects::test))
        .route("/config", level())
        .route("/config/", level())
        .route("/config/{subject}", level())
        .route("/mode", mode())
        .route("/mode/", mode())
        .route("/mode/{subject}", mode())
        .route("/contexts", get(async || Answer(json!(["."]))))
        // On this answer, serializers name the subject after the topic.
        .route("/associations", absent())
        .route("/associations/{*rest}", absent())
        .route_layer(map_request_with_state(registry.clone(), refuse_if_following))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(map_response_with_state(budget::Budget::default(), budget::charge))
        .layer(map_response(close))
        .with_state(registry)
}

/// It then has only some of the other's schemas, and none of its versions.
async fn refuse_if_following(
    State(registry): State<Registry>,
    request: Request,
) -> Result<Request> {
    registry.store.log.check_is_own().map(|()| request)
}

/// A node has few connections for HTTP, and a fleet of producers that starts together would keep them all idle.
async fn close(mut response: Response) -> Response {
    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}

impl Registry {
    /// Answers from contents that are up to date.
    async fn read<T: Send + 'static>(
        &self,
        answer: impl FnOnce(&Contents) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let contents = self.store.confirmed().await?;
        self.store.log.compute(move || answer(&contents)).await
    }

    /// The contents, which are the node's copy while the log is out of reach. Then the outage is given too, and stands
    /// in for any refusal. It is for what clients need in order to start, and what only a deletion can change.
    async fn confirmed_or_copy(&self) -> (Contents, Option<RegistryError>) {
        match self.store.confirmed().await {
            Ok(contents) => (contents, None),
            Err(outage) => (self.store.copy(), Some(outage)),
        }
    }

    /// Shows the schema with this id. That waits for other requests only if it must be converted.
    async fn show<T: Send + 'static>(
        &self,
        contents: Contents,
        id: u32,
        format: String,
        show: impl FnOnce(&Contents, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match wire::needs_conversion(&contents.schemas[&id], &format) {
            true => self.store.log.convert(move || show(&contents, &format)).await,
            false => show(&contents, &format),
        }
    }
}
