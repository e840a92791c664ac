//! What a node serves over HTTP, on its one port: the web console, lookups of state, `/metrics`, health
//! and the schema registry's API.
//!
//! The console only reads, and only when asked. The page asks for an overview every second, and works out
//! rates, charts and takeovers from the differences, so a node keeps no history.
//!
//! Records are hostile. They travel as JSON strings, the page puts them only in text nodes, and
//! its content security policy lets it neither run inline script nor parse a string as HTML.

mod assets;
mod browse;
mod consumption;
mod find;
mod health;
mod lookup;
mod metrics;
mod overview;
mod principal;

use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::{map_request_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tagline_dataflow::inspect::InspectError;
use tagline_log::{Failure, NodeId, Stamp};
use tagline_metadata::{Admin, Catalog};
use tagline_registry::Registry;
use tagline_security::Authenticator;
use tokio::sync::{Mutex, watch};

pub use lookup::{LookupCall, LookupHost, LookupThread, Lookups};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";
const HEADERS: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

/// The node that a console runs on.
pub struct Host {
    /// Its id.
    pub node: NodeId,
    /// Its connection to the cluster.
    pub admin: Admin,
    /// Its copy of the catalog.
    pub catalog: watch::Receiver<Catalog>,
    /// How far it has read the control shard's log, and the catalog as of there.
    pub logged_catalog: watch::Receiver<(Stamp, Catalog)>,
    /// Whether it listens only on loopback.
    pub is_local: bool,
    /// If there is one, visitors must log in, and see only the streams that they may read.
    pub gatekeeper: Option<Authenticator>,
    /// What answers its lookups.
    pub lookups: Lookups,
    /// Its part of the schema registry.
    pub registry: Registry,
}

struct Console {
    host: Host,
    overviews: overview::Cache,
    consumption: consumption::Cache,
    /// Each is held by the one piece of such work that is under way.
    replays: Arc<Mutex<()>>,
    searches: Arc<Mutex<()>>,
}

type Shared = Arc<Console>;

impl Console {
    fn catalog(&self) -> Catalog {
        self.host.catalog.borrow().clone()
    }
}

/// Everything that a node serves, for a [`Site`](tagline_monitor::HttpServer).
pub fn routes(host: Host) -> Router {
    let registry = tagline_registry::routes(host.registry.clone());
    let console = Arc::new(Console {
        host,
        overviews: overview::Cache::default(),
        consumption: consumption::Cache::default(),
        replays: Arc::default(),
        searches: Arc::default(),
    });
    Router::new()
        .route("/healthz", get(health::liveness))
        .route("/readyz", get(health::readiness))
        .route("/metrics", get(metrics::page))
        .route("/metrics/timing", get(metrics::timing))
        .route("/api/overview", get(overview::overview))
        .route("/api/groups", get(consumption::groups))
        .route("/api/streams", get(browse::streams))
        .route("/api/records", get(browse::records))
        .route("/api/find", get(find::find))
        .route("/api/explain", get(browse::explain))
        .route("/api/jobs/{job}/state/{name}/", get(lookup::state))
        .route("/api/jobs/{job}/state/{name}/{*key}", get(lookup::state))
        .route("/api/jobs/{job}/{name}", get(lookup::answer))
        .route("/api/jobs/{job}/{name}/{*key}", get(lookup::answer))
        .merge(assets::routes())
        .with_state(console.clone())
        .merge(registry.route_layer(map_request_with_state(console, principal::name_caller)))
        .layer(map_response(harden))
}

async fn harden(mut response: Response) -> Response {
    let headers = HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}

/// An answer that says what is wrong, as plain text.
#[derive(Clone)]
struct Problem(StatusCode, String);

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, failure.to_string())
    }
}

impl From<InspectError> for Problem {
    fn from(error: InspectError) -> Self {
        let status = match error {
            InspectError::Unknown(_) => StatusCode::NOT_FOUND,
            InspectError::NotRetained { .. } => StatusCode::GONE,
            InspectError::Unreadable(_) => StatusCode::INTERNAL_SERVER_ERROR,
            InspectError::NeedsCode(_) => StatusCode::NOT_IMPLEMENTED,
            InspectError::Log(_) | InspectError::Rescaling => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.to_string())
    }
}
