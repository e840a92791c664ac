//! Who is a member of a secured cluster, and how a connection proves who it is.
//!
//! A member holds a certificate from the cluster's authority that bears [`MEMBER_NAME`]. Both ends
//! check for that name, and not for an address, so members may be reached through any proxy.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use rustls::CertificateError::ExpiredContext;
use rustls::client::WantsClientCert;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::address_book::AddressBook;
use crate::ClusterId;

/// The DNS name that marks a certificate as a member's. No public authority can issue it.
pub const MEMBER_NAME: &str = "member.tagline.internal";
/// In a folder of certificates: the authority's.
pub const AUTHORITY_FILE: &str = "ca.pem";
/// In a folder of certificates: the member's.
pub const CERTIFICATE_FILE: &str = "member.pem";
/// In a folder of certificates: the member's private key.
pub const KEY_FILE: &str = "member.key";

/// A file in a folder of certificates is missing or unusable.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {reason}", path.display())]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

/// What a process needs to be a member: to accept connections, and to make them.
#[derive(Clone, Debug)]
pub struct Membership {
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
    /// Trusts the same authority, but shows no certificate.
    anonymous: Arc<ClientConfig>,
    expiry_s: Option<u64>,
}

impl Membership {
    /// Reads the three files of a member's folder.
    pub fn load(dir: &Path) -> Result<Self, TlsError> {
        let roots = authority(dir)?;
        let chain = read(dir, CERTIFICATE_FILE, certificates)?;
        read(dir, CERTIFICATE_FILE, |_| match chain.first().is_some_and(is_member) {
            true => Ok(()),
            false => Err(format!("it does not bear the name {MEMBER_NAME}").into()),
        })?;
        read(dir, KEY_FILE, |path| {
            let key = PrivateKeyDer::from_pem_file(path)?;
            let client = client_trusting(Arc::clone(&roots))
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            let anonymous = Arc::new(client_trusting(Arc::clone(&roots)).with_no_client_auth());
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider())
                .allow_unauthenticated()
                .build()?;
            let expiry_s = expiry_s(&*verifier, &chain);
            let mut server = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain, key)?;
            // Connections are long-lived, so each may as well prove itself afresh.
            server.session_storage = Arc::new(NoServerSessionStorage {});
            server.send_tls13_tickets = 0;
            Ok(Self { server: Arc::new(server), client: Arc::new(client), anonymous, expiry_s })
        })
    }

    /// When its certificate expires, in seconds since 1970.
    pub fn expiry_s(&self) -> Option<u64> {
        self.expiry_s
    }

    /// What a member shows to the nodes that it dials.
    pub fn credentials(&self) -> Credentials {
        Credentials { tls: Some(Arc::clone(&self.client)), login: None }
    }

    /// For connecting with `login` instead, as [`Credentials::visitor`] does.
    pub fn as_visitor(&self, login: Bytes) -> Credentials {
        Credentials { tls: Some(Arc::clone(&self.anonymous)), login: Some(login) }
    }

    /// The server's side of a handshake, and whether the client is a member. A client may show no
    /// certificate, but not one from another authority.
    pub async fn accept<S>(&self, socket: S) -> io::Result<(server::TlsStream<S>, bool)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let stream = TlsAcceptor::from(Arc::clone(&self.server)).accept(socket).await?;
        let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let is_member = shown.is_some_and(is_member);
        Ok((stream, is_member))
    }
}

/// How a client connects. The default is plain text, for a cluster that is not secured.
#[derive(Clone, Default)]
pub struct Credentials {
    tls: Option<Arc<ClientConfig>>,
    pub(super) login: Option<Bytes>,
}

impl Credentials {
    /// For a visitor, who needs only the authority's file in `dir`. What a `login` is, and what it
    /// allows, is up to the nodes' owner. It is sent only to a proven member.
    pub fn visitor(dir: &Path, login: Bytes) -> Result<Self, TlsError> {
        let tls = client_trusting(authority(dir)?);
        Ok(Self { tls: Some(Arc::new(tls.with_no_client_auth())), login: Some(login) })
    }

    /// The client's side of a handshake, or the socket back if there is to be none.
    pub(super) fn secure<S>(
        &self,
        socket: S,
    ) -> Result<impl Future<Output = io::Result<client::TlsStream<S>>> + use<S>, S>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        match &self.tls {
            Some(tls) => Ok(TlsConnector::from(Arc::clone(tls)).connect(member_name(), socket)),
            None => Err(socket),
        }
    }
}

/// Where a cluster is, and how to be let in. A string is an address that needs no credentials.
#[derive(Clone)]
pub struct Contact {
    /// Any node's `HOST:PORT`, or several with commas between.
    pub addresses: String,
    /// What to show there.
    pub credentials: Credentials,
    /// The only cluster that it leads to. Clones share this, and the first to connect sets it.
    pub(crate) cluster_id: Arc<OnceLock<ClusterId>>,
    /// Where its sessions have seen that cluster. Clones share this too.
    pub(crate) seen_at: AddressBook,
}

impl Contact {
    /// For whichever cluster first answers at these addresses.
    pub fn new(addresses: &str, credentials: Credentials) -> Self {
        let (cluster_id, seen_at) = Default::default();
        Self { addresses: addresses.into(), credentials, cluster_id, seen_at }
    }

    /// The addresses that it was given, and those at which it has seen its cluster since.
    pub fn known_addresses(&self) -> BTreeSet<String> {
        let given = self.addresses.split(',').map(|address| address.trim().to_owned());
        given.chain(self.seen_at.addresses()).collect()
    }

    /// The only cluster that it leads to, if it was given one or has met one.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.cluster_id.get().copied()
    }

    /// The same cluster and addresses, with other credentials.
    pub fn with_credentials(&self, credentials: Credentials) -> Self {
        Self { credentials, ..self.clone() }
    }

    /// The same, but if an id is given, for that cluster alone.
    pub fn expecting(self, id: Option<ClusterId>) -> Self {
        Self { cluster_id: id.map_or(self.cluster_id, |id| Arc::new(id.into())), ..self }
    }

    /// For a member of a secured cluster or, with no membership, anyone in an unsecured one.
    pub fn of_member(addresses: &str, membership: Option<&Membership>) -> Self {
        Self::new(addresses, membership.map(Membership::credentials).unwrap_or_default())
    }
}

impl<T: AsRef<str> + ?Sized> From<&T> for Contact {
    fn from(addresses: &T) -> Self {
        Self::of_member(addresses.as_ref(), None)
    }
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn client_trusting(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(provider());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]);
    builder.expect("ring has TLS 1.3").with_root_certificates(roots)
}

fn member_name() -> ServerName<'static> {
    MEMBER_NAME.try_into().expect("it is a DNS name")
}

fn is_member(certificate: &CertificateDer) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| rustls::client::verify_server_name(&parsed, &member_name()).is_ok())
}

/// The verifier tells when a certificate expired, if it is asked long after that.
fn expiry_s(verifier: &dyn ClientCertVerifier, chain: &[CertificateDer]) -> Option<u64> {
    let (own, intermediates) = chain.split_first()?;
    let last_day = UnixTime::since_unix_epoch(Duration::from_secs(u64::MAX / 2));
    match verifier.verify_client_cert(own, intermediates, last_day) {
        Err(rustls::Error::InvalidCertificate(ExpiredContext { not_after, .. })) => {
            Some(not_after.as_secs())
        }
        _ => None,
    }
}

type Fallible<T> = Result<T, Box<dyn std::error::Error>>;

fn read<T>(
    dir: &Path,
    file: &str,
    parse: impl FnOnce(&Path) -> Fallible<T>,
) -> Result<T, TlsError> {
    let path = dir.join(file);
    parse(&path).map_err(|error| TlsError { reason: error.to_string(), path })
}

fn certificates(path: &Path) -> Fallible<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?)
}

fn authority(dir: &Path) -> Result<Arc<RootCertStore>, TlsError> {
    read(dir, AUTHORITY_FILE, |path| {
        let mut roots = RootCertStore::empty();
        certificates(path)?.into_iter().try_for_each(|it| roots.add(it))?;
        if roots.is_empty() { Err("it holds no certificate".into()) } else { Ok(Arc::new(roots)) }
    })
}
