//! An accepted connection, plain or encrypted, that can move to the runtime that will serve it.

use std::io;
use std::net::{TcpListener, ToSocketAddrs};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::server::TlsStream;

use super::Membership;

/// A connection is probed after this much silence, which is longer than between our own keepalives.
const IDLE_TIME: Duration = Duration::from_secs(15);
/// It is then probed this often.
const PROBE_TIME: Duration = Duration::from_secs(8);
const PROBES: u32 = 3;

/// Listens with as long a queue of calls as the kernel allows. The default of 128 is full as soon as a
/// fleet of clients turns to a new leader, and each call that does not fit waits a second to be repeated.
pub fn listen(address: impl ToSocketAddrs) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, i32::MAX)?;
    Ok(listener)
}

/// Sends without delay, and notices a machine that has vanished. Otherwise a connection on which
/// nothing is owed would be kept for ever, with its subscriptions and its seat.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_tcp_keepidle(socket, IDLE_TIME)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_TIME)?;
    sockopt::set_tcp_keepcnt(socket, PROBES)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

/// A connection that reads and writes plain text, whatever is on the wire. Flush it after writing.
pub struct Socket(pub(super) Layers);

pub(super) enum Layers {
    Plain(Wire),
    Tls(Box<TlsStream<Wire>>),
}

/// A TCP connection that belongs to whichever runtime first uses it after it was let loose.
pub(super) struct Wire {
    bound: Option<TcpStream>,
    loose: Option<std::net::TcpStream>,
    resets: Option<watch::Receiver<bool>>,
}

impl Drop for Wire {
    fn drop(&mut self) {
        let socket = self.bound.as_ref().map(AsFd::as_fd).or(self.loose.as_ref().map(AsFd::as_fd));
        if let Some(socket) = socket.filter(|_| self.resets.as_ref().is_some_and(|it| *it.borrow()))
        {
            _ = sockopt::set_socket_linger(socket, Some(Duration::ZERO));
        }
    }
}

impl Socket {
    /// One without TLS.
    pub fn plain(socket: TcpStream) -> Self {
        Self(Layers::Plain(Wire { bound: Some(socket), loose: None, resets: None }))
    }

    /// Shakes hands, and waits for the first byte inside, which it leaves unread. Also says whether
    /// the client is a member. The socket ends up loose.
    pub async fn secure(
        socket: std::net::TcpStream,
        membership: &Membership,
    ) -> io::Result<(Self, u8, bool)> {
        let wire = Wire { bound: None, loose: Some(socket), resets: None };
        let (mut stream, is_member) = membership.accept(wire).await?;
        let first = *stream.fill_buf().await?.first().ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok((Self(Layers::Tls(Box::new(stream))).let_loose()?, first, is_member))
    }

    /// Takes it out of the current runtime.
    pub fn let_loose(mut self) -> io::Result<Self> {
        self.leave_runtime().map(|()| self)
    }

    /// Has dropping it reset the connection, if `condition` holds then.
    pub fn reset_on_close_if(&mut self, condition: watch::Receiver<bool>) {
        self.wire().resets = Some(condition);
    }

    /// Has TCP acknowledge what has been read now, and not with the next answer or after 40 ms.
    pub fn acknowledge_now(&mut self) {
        if let Some(socket) = &self.wire().bound {
            _ = sockopt::set_tcp_quickack(socket, true);
        }
    }

    fn wire(&mut self) -> &mut Wire {
        match &mut self.0 {
            Layers::Plain(wire) => wire,
            Layers::Tls(stream) => stream.get_mut().0,
        }
    }

    /// As [`Socket::let_loose`], in place.
    pub fn leave_runtime(&mut self) -> io::Result<()> {
        let wire = self.wire();
        if let Some(bound) = wire.bound.take() {
            wire.loose = Some(bound.into_std()?);
        }
        Ok(())
    }
}

impl Wire {
    fn bind(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(loose) = self.loose.take() {
            self.bound = Some(TcpStream::from_std(loose)?);
        }
        self.bound.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    pub fn into_tcp(mut self) -> io::Result<TcpStream> {
        self.bind()?;
        Ok(self.bound.take().expect("just bound"))
    }
}

/// Implements reading and writing for `$outer` by calling `$via!` with each method.
macro_rules! forward_io {
    ($outer:ty, $via:ident) => {
        impl AsyncRead for $outer {
            fn poll_read(
                self: Pin<&mut Self>,
                context: &mut Context<'_>,
                buffer: &mut ReadBuf<'_>,
            ) -> Poll<io::Result<()>> {
                $via!(self.poll_read(context, buffer))
            }
        }

        impl AsyncWrite for $outer {
            fn poll_write(
                self: Pin<&mut Self>,
                context: &mut Context<'_>,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                $via!(self.poll_write(context, bytes))
            }

            fn poll_write_vectored(
                self: Pin<&mut Self>,
                context: &mut Context<'_>,
                slices: &[io::IoSlice<'_>],
            ) -> Poll<io::Result<usize>> {
                $via!(self.poll_write_vectored(context, slices))
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
                $via!(self.poll_flush(context))
            }

            fn poll_shutdown(
                self: Pin<&mut Self>,
                context: &mut Context<'_>,
            ) -> Poll<io::Result<()>> {
                $via!(self.poll_shutdown(context))
            }
        }
    };
}

macro_rules! via_tcp {
    ($wire:ident.$method:ident $arguments:tt) => {
        $wire.get_mut().bind()?.$method $arguments
    };
}

macro_rules! via_layers {
    ($socket:ident.$method:ident $arguments:tt) => {
        match &mut $socket.get_mut().0 {
            Layers::Plain(wire) => Pin::new(wire).$method $arguments,
            Layers::Tls(stream) => Pin::new(stream).$method $arguments,
        }
    };
}

forward_io!(Wire, via_tcp);
forward_io!(Socket, via_layers);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_can_call_before_any_call_is_accepted() {
        let listener = listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        for _ in 0..1000 {
            std::net::TcpStream::connect_timeout(&address, Duration::from_secs(10)).unwrap();
        }
    }
}
