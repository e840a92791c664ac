//! Who is asking, and what they may see. Every handler that tells of the cluster takes a
//! [`Principal`], and reaches streams only through it.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use tagline_log::Tag;
use tagline_metadata::{Catalog, Right, STATE_REFUSAL, Stream, Viewer};
use tagline_monitor::Challenge;
use tagline_registry::Caller;
use tagline_security::Login;

use crate::{Console, Problem, Shared};

pub struct Principal {
    pub catalog: Catalog,
    /// None only if the node is not secured.
    login: Option<Login>,
}

impl Principal {
    /// Who they are to a status. Nothing is hidden from those who may read every stream.
    pub fn viewer(&self) -> Viewer {
        let restricted = self.login.as_ref().filter(|_| !self.may_read(""));
        restricted.map_or(Viewer::Unrestricted, |it| Viewer::User(it.account().name.clone()))
    }

    /// Who they are to the schema registry.
    pub fn caller(&self) -> Caller {
        Caller(self.login.as_ref().map(|it| it.account().clone()))
    }

    /// Brings their catalog up to date. Until then, what it lacks may exist all the same, and
    /// what it allows them may have been revoked.
    pub(crate) async fn confirm_catalog(&mut self, console: &Console) -> Result<(), Problem> {
        let (client, logged) = (console.host.admin.client(), &console.host.logged_catalog);
        self.catalog = crate::lookup::confirm_catalog(client, logged).await?;
        let is_changed = |it: &Login| {
            self.catalog.accounts.get(&it.account().name).map(Arc::as_ref) != Some(it.account())
        };
        match self.login.as_ref().is_some_and(is_changed) {
            true => Err(Problem(StatusCode::FORBIDDEN, "your account has just changed".into())),
            false => Ok(()),
        }
    }

    /// The tag of a partition that they may read. The node reads it as a member, so nobody else
    /// checks their rights, and its catalog may be from before a cut.
    pub(crate) async fn partition(
        &mut self,
        console: &Console,
        stream: &str,
        partition: u32,
    ) -> Result<Tag, Problem> {
        let known = self.catalog.stream(stream).and_then(|it| it.tag(partition));
        if (known.is_none() || self.login.is_some()) && self.may_read(stream) {
            self.confirm_catalog(console).await?;
        }
        let unknown =
            || Problem(StatusCode::NOT_FOUND, format!("{stream} has no partition {partition}"));
        self.stream(stream)?.tag(partition).ok_or_else(unknown)
    }

    /// The streams that they may read.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.catalog.streams.values().filter(|it| self.may_read(&it.name))
    }

    /// A stream that they may read.
    fn stream(&self, name: &str) -> Result<&Arc<Stream>, Problem> {
        if !self.may_read(name) {
            return Err(Problem(
                StatusCode::FORBIDDEN,
                format!("you have no right to read {name}"),
            ));
        }
        let unknown = || Problem(StatusCode::NOT_FOUND, format!("there is no stream {name}"));
        self.catalog.stream(name).ok_or_else(unknown)
    }

    /// As on the log's own protocol, a job's state takes the right to read every stream.
    pub fn check_may_read_state(&self) -> Result<(), Problem> {
        let refusal = || Problem(StatusCode::FORBIDDEN, STATE_REFUSAL.into());
        self.may_read("").then_some(()).ok_or_else(refusal)
    }

    /// Whether they may read the stream, or see the consumer group, of this name.
    pub fn may_read(&self, name: &str) -> bool {
        self.login.as_ref().is_none_or(|login| login.may(Right::Read, name))
    }
}

impl FromRequestParts<Shared> for Principal {
    type Rejection = Response;

    async fn from_request_parts(request: &mut Parts, console: &Shared) -> Result<Self, Response> {
        let header = |name| request.headers.get(name).and_then(|it| it.to_str().ok());
        if let Some(gatekeeper) = &console.host.gatekeeper {
            let login = gatekeeper.check_basic(header(header::AUTHORIZATION).unwrap_or_default());
            let login = login.await.map_err(|_| Challenge.into_response())?;
            return Ok(Self { catalog: console.catalog(), login: Some(login) });
        }
        if console.host.is_local && !header(header::HOST).is_none_or(is_unforgeable) {
            let advice = "this node listens on loopback; call it localhost, or use its IP address";
            return Err(Problem(StatusCode::FORBIDDEN, advice.into()).into_response());
        }
        Ok(Self { catalog: console.catalog(), login: None })
    }
}

/// Tells the schema registry's routes who has logged in.
pub async fn name_caller(principal: Principal, mut request: Request) -> Request {
    request.extensions_mut().insert(principal.caller());
    request
}

/// Any web site can point a name of its own at loopback, and then read whatever answers to it.
fn is_unforgeable(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok()
    })
}
