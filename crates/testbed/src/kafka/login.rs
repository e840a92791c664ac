//! Getting into a secured cluster: TLS, and then a password by SASL's PLAIN.

use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

#[derive(Clone, Debug)]
pub(crate) struct Login {
    config: Arc<ClientConfig>,
    pub(super) token: Bytes,
}

impl Login {
    /// For brokers whose certificates are from the `authority` in this file.
    pub fn new(authority: &Path, user: &str, password: &str) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(authority)?)?;
        #[expect(deprecated, reason = "it is the provider that the nodes have")]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        Ok(Self { config: config.into(), token: format!("\0{user}\0{password}").into() })
    }

    pub(super) fn wrap(
        &self,
        socket: TcpStream,
    ) -> Result<StreamOwned<ClientConnection, TcpStream>> {
        let name = socket.peer_addr()?.ip().into();
        Ok(StreamOwned::new(ClientConnection::new(self.config.clone(), name)?, socket))
    }
}
