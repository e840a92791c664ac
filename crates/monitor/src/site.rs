//! An HTTP server on a thread of its own, so that no visitor can delay the process's real work.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, oneshot};

/// Further connections are closed at once.
const MAX_CONNECTIONS: usize = 256;
/// The most that a connection buffers, and so the longest head of a request.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a connection may take to send its next request's head.
const IDLE_TIME: Duration = Duration::from_secs(20);
/// Ends a connection that does not read its answers. Any other just connects again.
const LIFETIME: Duration = Duration::from_secs(600);

/// Serves some routes on the connections that it is handed. It stops with its last clone.
#[derive(Clone)]
pub struct Site {
    routes: Router,
    runtime: Handle,
    places: Arc<Semaphore>,
    _running: Arc<oneshot::Sender<()>>,
}

impl Site {
    /// Starts the thread, which sleeps while there are no connections.
    pub fn start(routes: Router) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (running, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(stopped))?;
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        Ok(Self { routes, runtime: handle, places, _running: Arc::new(running) })
    }

    /// Whether a connection that begins with this byte is HTTP. A method is in capitals, and a
    /// Kafka request that began with one would be over a gigabyte long.
    pub fn recognises(first_byte: u8) -> bool {
        first_byte.is_ascii_uppercase()
    }

    /// Takes over a connection.
    pub fn serve(&self, connection: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
        let Ok(place) = self.places.clone().try_acquire_owned() else { return };
        let service = TowerToHyperService::new(self.routes.clone());
        self.runtime.spawn(async move {
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME).max_buf_size(BUFFER_BYTES);
            let serving = http.serve_connection(TokioIo::new(connection), service);
            // Whatever went wrong, the visitor has been told or has gone.
            drop(tokio::time::timeout(LIFETIME, serving).await);
            drop(place);
        });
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
