//! What a secured node puts in front of its door: nothing gets past without a TLS handshake, and
//! nothing reaches the log without a member's certificate or a pass from the node's owner.

use std::net::SocketAddr;

use tagline_log::net::connection::{FramedConnection, Hello, HelloReply, Purpose};
use tagline_log::net::frame::MAGIC;
use tagline_log::{
    ADMISSION_TIME, AccessRights, ConnectionPermit, LoginRequest, Membership, Socket, WireError,
};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

/// The first byte of a TLS connection.
const HANDSHAKE: u8 = 22;

#[derive(Clone)]
pub(crate) struct SecureAcceptor {
    membership: Membership,
    visitors: mpsc::Sender<LoginRequest>,
    /// Anyone can make us sign a handshake, so that is kept off the log's thread.
    handshakes: Handle,
    /// The thread ends with the last clone of this.
    _running: mpsc::Sender<()>,
}

impl SecureAcceptor {
    pub fn start(
        membership: Membership,
        visitors: mpsc::Sender<LoginRequest>,
    ) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (handshakes, (running, mut stopped)) = (runtime.handle().clone(), mpsc::channel(1));
        let thread = std::thread::Builder::new().name("handshakes".into());
        thread.spawn(move || runtime.block_on(stopped.recv()))?;
        Ok(Self { membership, visitors, handshakes, _running: running })
    }

    /// The connection inside TLS, its first byte, and whether the client is a member.
    pub async fn unwrap(
        &self,
        socket: TcpStream,
        first_byte: u8,
        slot: ConnectionPermit,
    ) -> Result<(Socket, u8, bool), WireError> {
        if first_byte == MAGIC[0] {
            let mut stream = FramedConnection::accepted(Socket::plain(socket))?;
            stream.be_hailed().await?;
            stream.greet(&HelloReply::Refused("it is secured, and speaks only TLS".into())).await?;
            return Err(WireError::PlainText);
        }
        if first_byte != HANDSHAKE {
            return Err(WireError::PlainText);
        }
        let (socket, membership) = (socket.into_std()?, self.membership.clone());
        let handshake = async move {
            let securing = timeout(ADMISSION_TIME, Socket::secure(socket, &membership));
            slot.unless_evicted(securing).await.and_then(Result::ok)
        };
        match self.handshakes.spawn(handshake).await {
            Ok(Some(Err(error))) if error.kind() == std::io::ErrorKind::InvalidData => {
                Err(WireError::Handshake(error))
            }
            Ok(Some(outcome)) => Ok(outcome?),
            _ => Err(WireError::Stalled),
        }
    }

    /// The pass for a client that is not a member, or why it gets none.
    pub async fn vet(&self, hello: &Hello, from: SocketAddr) -> Result<AccessRights, String> {
        let (Purpose::Client, Some(login)) = (&hello.purpose, hello.login.clone()) else {
            return Err("that needs a member's certificate".into());
        };
        let (verdict, given) = oneshot::channel();
        drop(self.visitors.try_send(LoginRequest { login, from, verdict }));
        let given = timeout(ADMISSION_TIME, given).await.ok().and_then(Result::ok);
        given.unwrap_or_else(|| Err("it cannot check logins just now".into()))
    }
}
