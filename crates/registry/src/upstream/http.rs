//! Requests to a followed registry. Redirects are not followed, so its login goes nowhere else.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Method, Request, StatusCode, Uri, header};
use hyper_util::rt::TokioIo;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tagline_metadata::FollowedRegistry;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const PATIENCE: Duration = Duration::from_secs(10);
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// What a registry has said. Any other answer is an error, since a proxy's 404 does not show that a schema is absent.
pub enum Said<T> {
    Found(T),
    /// It has no such subject, version or schema.
    Absent,
    /// It, or something in front of it, does not know the path.
    NoPath,
}

/// A client of another registry.
pub struct Upstream {
    pub(super) settings: FollowedRegistry,
    tls: Arc<ClientConfig>,
}

impl Upstream {
    /// Fails if the settings' certificates cannot be read.
    pub fn new(settings: FollowedRegistry) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        if settings.authorities.is_empty() {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        } else {
            for certificate in CertificateDer::pem_slice_iter(&settings.authorities) {
                roots.add(certificate?)?;
            }
            ensure!(!roots.is_empty(), "the file of authorities has no certificate in PEM");
        }
        #[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        let provider = rustls::crypto::ring::default_provider();
        let tls = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?;
        Ok(Self { settings, tls: tls.with_root_certificates(roots).with_no_client_auth().into() })
    }

    /// Succeeds if it answers as a registry does, and takes the login.
    pub async fn check(&self) -> anyhow::Result<()> {
        match self.get::<Value>(&format!("/schemas/ids/{}", i32::MAX)).await? {
            Said::NoPath => bail!("{} is not a schema registry", self.settings.urls.join(",")),
            Said::Found(_) | Said::Absent => Ok(()),
        }
    }

    /// Asks all of its servers at once, and takes the first answer.
    pub(super) async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<Said<T>> {
        Ok(futures::future::select_ok(self.ask_each(path)?).await?.0)
    }

    /// The same, but any server may be behind the others. So a denial counts only if it comes from all of them.
    pub(super) async fn search<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<Said<T>> {
        let (mut asks, mut denial) =
            (FuturesUnordered::from_iter(self.ask_each(path)?), Ok(Said::Absent));
        while let Some(said) = asks.next().await {
            match said {
                Ok(Said::Found(_)) => return said,
                Ok(Said::Absent) => {}
                Ok(Said::NoPath) | Err(_) => denial = denial.and(said),
            }
        }
        denial
    }

    fn ask_each<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> anyhow::Result<Vec<impl Future<Output = anyhow::Result<Said<T>>> + Unpin>> {
        ensure!(!self.settings.urls.is_empty(), "the followed registry has no URL");
        let ask = |url| async move {
            let answer = timeout(PATIENCE, self.fetch(format!("{url}{path}"), None)).await;
            let said = answer.context("no answer").flatten().and_then(|it| understand(it.0, &it.1));
            said.with_context(|| format!("the schema registry at {url}"))
        };
        Ok(self.settings.urls.iter().map(|it| Box::pin(ask(it))).collect())
    }

    /// Tries its servers in turn. The inner error is a refusal.
    pub(super) async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
    ) -> anyhow::Result<Result<T, String>> {
        let mut failure = anyhow::anyhow!("the followed registry has no URL");
        for url in &self.settings.urls {
            match timeout(PATIENCE, self.fetch(format!("{url}{path}"), Some(body)))
                .await
                .context("no answer")
                .flatten()
            {
                Ok((StatusCode::OK, answer)) => return Ok(Ok(serde_json::from_slice(&answer)?)),
                Ok((status, answer)) if status.is_client_error() => {
                    let answer: Value = serde_json::from_slice(&answer).unwrap_or_default();
                    let reason = answer["message"].as_str().unwrap_or_default().escape_debug();
                    return Ok(Err(format!(
                        "the schema registry at {url} answers {status}: {reason}"
                    )));
                }
                Ok((status, _)) => {
                    failure = anyhow::anyhow!("the schema registry at {url} answers {status}")
                }
                Err(error) => failure = error.context(format!("the schema registry at {url}")),
            }
        }
        Err(failure)
    }

    async fn fetch(
        &self,
        url: String,
        body: Option<&Value>,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let uri: Uri = url.parse()?;
        let (authority, is_secure) =
            (uri.authority().context("no host")?, uri.scheme_str() == Some("https"));
        let host = authority.host().trim_matches(['[', ']']);
        let mut request = Request::builder()
            .method(if body.is_some() { Method::POST } else { Method::GET })
            .uri(uri.path_and_query().map_or("/", |it| it.as_str()))
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::HOST, authority.as_str())
            .header(header::ACCEPT, "application/vnd.schemaregistry.v1+json, application/json");
        if let login @ [_, ..] = self.settings.login.password() {
            request =
                request.header(header::AUTHORIZATION, format!("Basic {}", STANDARD.encode(login)));
        }
        let port = authority.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        let (socket, request) = (
            TcpStream::connect((host, port)).await?,
            request.body(Full::from(body.map(Value::to_string).unwrap_or_default()))?,
        );
        if !is_secure {
            return exchange(socket, request).await;
        }
        let name = ServerName::try_from(host.to_owned())?;
        exchange(TlsConnector::from(Arc::clone(&self.tls)).connect(name, socket).await?, request)
            .await
    }
}

async fn exchange(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: Request<Full<Bytes>>,
) -> anyhow::Result<(StatusCode, Bytes)> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(socket)).await?;
    tokio::spawn(connection);
    let (head, body) = sender.send_request(request).await?.into_parts();
    let body =
        Limited::new(body, MAX_ANSWER_BYTES).collect().await.map_err(|it| anyhow::anyhow!(it))?;
    Ok((head.status, body.to_bytes()))
}

fn understand<T: DeserializeOwned>(status: StatusCode, body: &[u8]) -> anyhow::Result<Said<T>> {
    let code = || serde_json::from_slice::<Value>(body).ok()?["error_code"].as_u64();
    match status {
        StatusCode::OK => {
            Ok(Said::Found(serde_json::from_slice(body).context("its answer is not as expected")?))
        }
        StatusCode::NOT_FOUND if matches!(code(), Some(40401..=40403)) => Ok(Said::Absent),
        StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED | StatusCode::NOT_IMPLEMENTED => {
            Ok(Said::NoPath)
        }
        status => bail!("it answers {status}"),
    }
}
