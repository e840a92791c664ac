//! Who is asking, and what they may see. Every handler that tells of the cluster takes a
//! [`Visitor`], and reaches streams only through it.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use tagline_control::{Catalog, Stream};

use crate::{Problem, Shared};

pub struct Visitor {
    catalog: Catalog,
}

impl Visitor {
    /// The streams that they may read.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.catalog.streams.values()
    }

    /// A stream that they may read.
    pub fn stream(&self, name: &str) -> Result<&Arc<Stream>, Problem> {
        let unknown = || Problem(StatusCode::NOT_FOUND, format!("there is no stream {name}"));
        self.catalog.stream(name).ok_or_else(unknown)
    }
}

impl FromRequestParts<Shared> for Visitor {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, console: &Shared) -> Result<Self, Problem> {
        let host = request.headers.get(header::HOST).and_then(|it| it.to_str().ok());
        if console.host.is_local && !host.is_none_or(is_unforgeable) {
            let advice = "this node listens on loopback; call it localhost, or use its IP address";
            return Err(Problem(StatusCode::FORBIDDEN, advice.into()));
        }
        Ok(Self { catalog: console.catalog() })
    }
}

/// Any web site can point a name of its own at loopback, and then read whatever answers to it.
fn is_unforgeable(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok()
    })
}
