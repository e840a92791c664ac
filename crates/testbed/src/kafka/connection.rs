//! One connection to a broker. Responses come in the order of their requests.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, BytesMut};
use kafka_protocol::messages::{
    FetchRequest, InitProducerIdRequest, ListOffsetsRequest, MetadataRequest, ProduceRequest,
    RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};

use super::{Login, check};

/// A request, in a version that every broker since Kafka 2.7 takes.
pub(super) trait Call: Request {
    const VERSION: i16;
}

impl Call for ProduceRequest {
    const VERSION: i16 = 8;
}
impl Call for FetchRequest {
    const VERSION: i16 = 11;
}
impl Call for ListOffsetsRequest {
    const VERSION: i16 = 5;
}
impl Call for MetadataRequest {
    const VERSION: i16 = 8;
}
impl Call for InitProducerIdRequest {
    const VERSION: i16 = 1;
}
impl Call for SaslHandshakeRequest {
    const VERSION: i16 = 1;
}
impl Call for SaslAuthenticateRequest {
    const VERSION: i16 = 1;
}

trait Channel: Read + Write + Send {}

impl<T: Read + Write + Send> Channel for T {}

/// How long connecting, or a [`Connection::call`], may take.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long [`Connection::poll`] waits on a blocking connection.
const POLL_WAIT: Duration = Duration::from_millis(20);
const MAX_RESPONSE_BYTES: usize = 256 << 20;

pub(super) struct Connection {
    socket: TcpStream,
    /// The same socket, or TLS over it.
    channel: Box<dyn Channel>,
    unsent: BytesMut,
    received: BytesMut,
    scratch: Box<[u8]>,
    requests: i32,
    responses: i32,
}

impl Connection {
    pub fn open(address: &str, login: Option<&Login>) -> Result<Self> {
        let mut outcome = Err(io::Error::from(ErrorKind::AddrNotAvailable));
        for target in address.to_socket_addrs().with_context(|| format!("resolving {address}"))? {
            outcome = outcome.or_else(|_| TcpStream::connect_timeout(&target, PATIENCE));
        }
        let socket = outcome.with_context(|| format!("connecting to {address}"))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(POLL_WAIT))?;
        socket.set_write_timeout(Some(POLL_WAIT))?;
        let channel: Box<dyn Channel> = match login {
            Some(login) => Box::new(login.wrap(socket.try_clone()?)?),
            None => Box::new(socket.try_clone()?),
        };
        let mut connection = Self {
            socket,
            channel,
            unsent: BytesMut::new(),
            received: BytesMut::new(),
            scratch: vec![0; 64 << 10].into(),
            requests: 0,
            responses: 0,
        };
        login.into_iter().try_for_each(|login| connection.log_in(login))?;
        Ok(connection)
    }

    fn log_in(&mut self, login: &Login) -> Result<()> {
        let plain = SaslHandshakeRequest::default().with_mechanism("PLAIN".into());
        check(self.call(&plain)?.error_code)?;
        let password = SaslAuthenticateRequest::default().with_auth_bytes(login.token.clone());
        Ok(check(self.call(&password)?.error_code)?)
    }

    /// Makes [`Self::poll`] return at once when it can do nothing.
    pub fn nonblocking(self) -> Result<Self> {
        self.socket.set_nonblocking(true)?;
        Ok(self)
    }

    /// Sends a request and waits for its response.
    pub fn call<C: Call>(&mut self, request: &C) -> Result<C::Response> {
        self.send(request)?;
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(response) = self.poll::<C>()? {
                return Ok(response);
            }
        }
        bail!("no answer in {PATIENCE:?}")
    }

    /// Starts sending a request; [`Self::poll`] sends what the socket had no room for.
    pub fn send<C: Call>(&mut self, request: &C) -> Result<()> {
        let start = self.unsent.len();
        self.unsent.put_u32(0);
        RequestHeader::default()
            .with_request_api_key(C::KEY)
            .with_request_api_version(C::VERSION)
            .with_correlation_id(self.requests)
            .with_client_id(Some(StrBytes::from_static_str("tagline-testbed")))
            .encode(&mut self.unsent, C::header_version(C::VERSION))?;
        request.encode(&mut self.unsent, C::VERSION)?;
        let length = u32::try_from(self.unsent.len() - start - 4)?;
        self.unsent[start..start + 4].copy_from_slice(&length.to_be_bytes());
        self.requests = self.requests.wrapping_add(1);
        self.flush()
    }

    /// The response to the oldest unanswered request, if it has come.
    pub fn poll<C: Call>(&mut self) -> Result<Option<C::Response>> {
        self.flush()?;
        loop {
            if let Some(&length) = self.received.first_chunk() {
                let length = u32::from_be_bytes(length) as usize;
                ensure!(length <= MAX_RESPONSE_BYTES, "the answer is not in Kafka's protocol");
                if self.received.len() >= 4 + length {
                    self.received.advance(4);
                    return self.decode::<C>(length).map(Some);
                }
            }
            match unless_blocked(self.channel.read(&mut self.scratch))? {
                None => return Ok(None),
                Some(0) => bail!("the broker closed the connection"),
                Some(count) => self.received.extend_from_slice(&self.scratch[..count]),
            }
        }
    }

    fn decode<C: Call>(&mut self, length: usize) -> Result<C::Response> {
        let mut frame = self.received.split_to(length).freeze();
        let header = ResponseHeader::decode(&mut frame, C::Response::header_version(C::VERSION))?;
        ensure!(header.correlation_id == self.responses, "the broker answered out of order");
        self.responses = self.responses.wrapping_add(1);
        C::Response::decode(&mut frame, C::VERSION)
    }

    fn flush(&mut self) -> Result<()> {
        while !self.unsent.is_empty()
            && let Some(count) = unless_blocked(self.channel.write(&self.unsent))?
        {
            self.unsent.advance(count);
        }
        unless_blocked(self.channel.flush())?;
        Ok(())
    }
}

fn unless_blocked<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
