//! SaslHandshake and SaslAuthenticate: all that a secured broker serves, besides ApiVersions, until
//! the client has logged in. That takes a few small requests, and there is one attempt.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError::{SaslAuthenticationFailed, UnsupportedSaslMechanism};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};
use tagline_security::{Authenticator, Exchange, Login, MECHANISMS, Step};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{Library, api_versions, encode, undecodable};
use crate::Broker;
use crate::error::CloseReason;

const MAX_REQUEST_BYTES: usize = 4096;
/// A client may have to ask for versions twice, before it shakes hands.
const MAX_OPENING_REQUESTS: usize = 3;
const APIS: [(ApiKey, i16); 2] = [(ApiKey::SaslHandshake, 1), (ApiKey::SaslAuthenticate, 2)];

/// Reads no further than the end of the login. Also gives what the client is built on.
pub async fn log_in(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    broker: &Broker,
    gatekeeper: &Authenticator,
) -> Result<(Login, Library), CloseReason> {
    let mut client = Stranger { stream, broker, library: Library::default() };
    let (mut exchange, is_bare) = client.shake_hands().await?;
    loop {
        let (header, message) = client.message(is_bare).await?;
        let outcome = exchange.step(gatekeeper, &message).await;
        match (header, &outcome) {
            (Some(header), Ok((answer, _))) => {
                let response = SaslAuthenticateResponse::default().with_error_message(None);
                client.answer(&header, &response.with_auth_bytes(answer.clone().into())).await?;
            }
            (Some(header), Err(denied)) => {
                let response = SaslAuthenticateResponse::default()
                    .with_error_code(SaslAuthenticationFailed.code())
                    .with_error_message(Some(denied.to_string().into()));
                client.answer(&header, &response).await?;
            }
            (None, Ok((answer, _))) => {
                let mut frame = BytesMut::new();
                frame.put_u32(answer.len() as u32);
                frame.put_slice(answer.as_bytes());
                client.send(&frame).await?;
            }
            (None, Err(_)) => {}
        }
        exchange = match outcome?.1 {
            Step::Going(next) => next,
            Step::Done(login) => return Ok((login, client.library)),
        };
    }
}

struct Stranger<'a, S> {
    stream: &'a mut S,
    broker: &'a Broker,
    library: Library,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Stranger<'_, S> {
    /// The exchange that the client chose, and whether its messages will come without headers.
    async fn shake_hands(&mut self) -> Result<(Exchange, bool), CloseReason> {
        for _ in 0..MAX_OPENING_REQUESTS {
            let (api, header, mut body) = self.request().await?;
            let version = header.request_api_version;
            match api {
                ApiKey::ApiVersions => self.list_versions(header, body).await?,
                ApiKey::SaslHandshake => {
                    let request = SaslHandshakeRequest::decode(&mut body, version);
                    let exchange = Exchange::begin(&request.map_err(undecodable)?.mechanism);
                    let code = if exchange.is_some() { 0 } else { UnsupportedSaslMechanism.code() };
                    let response = SaslHandshakeResponse::default().with_error_code(code);
                    let known = MECHANISMS.map(Into::into).into();
                    self.answer(&header, &response.with_mechanisms(known)).await?;
                    return Ok((exchange.ok_or(CloseReason::NoLogin)?, version == 0));
                }
                _ => break,
            }
        }
        Err(CloseReason::NoLogin)
    }

    async fn list_versions(
        &mut self,
        header: RequestHeader,
        mut body: Bytes,
    ) -> Result<(), CloseReason> {
        if !super::is_served(header.request_api_key, header.request_api_version) {
            return self
                .answer(&header.with_request_api_version(0), &api_versions::refusal())
                .await;
        }
        let request = ApiVersionsRequest::decode(&mut body, header.request_api_version);
        let request = request.unwrap_or_default();
        self.library = Library::of(&request);
        let mut listing = api_versions::answer(self.broker, &request);
        let ours =
            |(api, newest)| ApiVersion::default().with_api_key(api as i16).with_max_version(newest);
        listing.api_keys.extend(APIS.map(ours));
        self.answer(&header, &listing).await
    }

    async fn message(
        &mut self,
        is_bare: bool,
    ) -> Result<(Option<RequestHeader>, Bytes), CloseReason> {
        if is_bare {
            return Ok((None, self.frame().await?));
        }
        let (ApiKey::SaslAuthenticate, header, mut body) = self.request().await? else {
            return Err(CloseReason::NoLogin);
        };
        let request = SaslAuthenticateRequest::decode(&mut body, header.request_api_version);
        Ok((Some(header), request.map_err(undecodable)?.auth_bytes))
    }

    async fn request(&mut self) -> Result<(ApiKey, RequestHeader, Bytes), CloseReason> {
        let mut frame = self.frame().await?;
        let &[a, b, c, d, ..] = &frame[..] else { return Err(undecodable("it has no header")) };
        let api = ApiKey::try_from(i16::from_be_bytes([a, b])).map_err(|_| CloseReason::NoLogin)?;
        let header_version = api.request_header_version(i16::from_be_bytes([c, d]));
        let header = RequestHeader::decode(&mut frame, header_version).map_err(undecodable)?;
        Ok((api, header, frame))
    }

    async fn frame(&mut self) -> Result<Bytes, CloseReason> {
        let len = self.stream.read_u32().await? as usize;
        if len > MAX_REQUEST_BYTES {
            return Err(CloseReason::NoLogin);
        }
        let mut frame = vec![0; len];
        self.stream.read_exact(&mut frame).await?;
        Ok(frame.into())
    }

    async fn answer<R>(&mut self, to: &RequestHeader, response: &R) -> Result<(), CloseReason>
    where
        R: Encodable + HeaderVersion,
    {
        self.send(&encode(to.correlation_id, to.request_api_version, response)?).await
    }

    async fn send(&mut self, frame: &[u8]) -> Result<(), CloseReason> {
        self.stream.write_all(frame).await?;
        Ok(self.stream.flush().await?)
    }
}
