//! An HTTP server on a thread of its own, so that no visitor can delay the process's real work.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::future::OptionFuture;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tagline_log::ConnectionPermit;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// Further connections are closed at once.
const MAX_CONNECTIONS: usize = 256;
/// So that no one host can shut out the health checks.
const MAX_CONNECTIONS_PER_HOST: usize = 64;
/// The most that a connection buffers, and so the longest head of a request.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a connection may take to send its next request's head.
const IDLE_TIME: Duration = Duration::from_secs(20);
/// Ends a connection that does not read its answers. Any other just connects again.
const LIFETIME: Duration = Duration::from_secs(600);

/// Serves some routes on the connections that it is handed. It stops with its last clone.
#[derive(Clone)]
pub struct HttpServer {
    routes: Router,
    runtime: Handle,
    places: Arc<Semaphore>,
    /// Each of a host's connections holds its token.
    hosts: Arc<Mutex<BTreeMap<IpAddr, Weak<()>>>>,
    _running: Arc<oneshot::Sender<()>>,
}

impl HttpServer {
    /// Starts the thread, which sleeps while there are no connections.
    pub fn start(routes: Router) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (running, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(stopped))?;
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        Ok(Self {
            routes,
            runtime: handle,
            places,
            hosts: Arc::default(),
            _running: Arc::new(running),
        })
    }

    /// Whether a connection that begins with this byte is HTTP. A method is in capitals, and a
    /// Kafka request that began with one would be over a gigabyte long.
    pub fn recognises(first_byte: u8) -> bool {
        first_byte.is_ascii_uppercase()
    }

    /// Takes over a connection, once `opening` has yielded it. That too runs on the site's thread.
    /// It is closed early if its `slot` on a node is evicted.
    pub fn serve<C>(
        &self,
        from: IpAddr,
        slot: Option<ConnectionPermit>,
        opening: impl Future<Output = io::Result<C>> + Send + 'static,
    ) where
        C: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let Some(place) = self.seat(from) else { return };
        slot.iter().for_each(ConnectionPermit::let_in);
        let service = TowerToHyperService::new(self.routes.clone());
        self.runtime.spawn(async move {
            let Ok(Ok(connection)) = tokio::time::timeout(IDLE_TIME, opening).await else { return };
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME).max_buf_size(BUFFER_BYTES);
            let serving = http.serve_connection(TokioIo::new(connection), service);
            // Whatever went wrong, the visitor has been told or has gone.
            tokio::select! {
                _ = tokio::time::timeout(LIFETIME, serving) => {}
                Some(()) = OptionFuture::from(slot.as_ref().map(ConnectionPermit::evicted)) => {}
            }
            drop(place);
        });
    }

    fn seat(&self, host: IpAddr) -> Option<(OwnedSemaphorePermit, Arc<()>)> {
        let place = self.places.clone().try_acquire_owned().ok()?;
        let mut hosts = self.hosts.lock();
        hosts.retain(|_, token| token.strong_count() > 0);
        let token = hosts.get(&host).and_then(Weak::upgrade).unwrap_or_default();
        hosts.insert(host, Arc::downgrade(&token));
        (Arc::strong_count(&token) <= MAX_CONNECTIONS_PER_HOST).then_some((place, token))
    }
}

/// The answer that has a browser ask for a user name and a password.
#[derive(Clone, Copy, Debug)]
pub struct Challenge;

impl IntoResponse for Challenge {
    fn into_response(self) -> Response {
        let scheme = [(header::WWW_AUTHENTICATE, r#"Basic realm="Tagline", charset="UTF-8""#)];
        (StatusCode::UNAUTHORIZED, scheme, "log in as one of the cluster's users\n").into_response()
    }
}

/// The answer of a health endpoint: 200 and `ok`, or 503 and these problems, one on each line.
#[derive(Clone, Debug, Default)]
pub struct Health(pub Vec<String>);

impl IntoResponse for Health {
    fn into_response(self) -> Response {
        match self.0.is_empty() {
            true => "ok\n".into_response(),
            false => (StatusCode::SERVICE_UNAVAILABLE, self.0.join("\n") + "\n").into_response(),
        }
    }
}
