//! Asking a node for one key of a table, over HTTP.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::value::RawValue;
use tagline_log::Position;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(2);

/// The key's value and its position. None if it has no entry, or the node cannot say.
pub(super) async fn look_up(address: &str, path: [&str; 3]) -> Option<(Box<RawValue>, Position)> {
    let [job, table, key] =
        path.map(|it| String::from_iter(it.bytes().map(|byte| format!("%{byte:02X}"))));
    let request = format!("GET /api/jobs/{job}/state/{table}/{key} HTTP/1.0\r\n\r\n");
    let mut response = String::new();
    let exchange = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.write_all(request.as_bytes()).await?;
        socket.read_to_string(&mut response).await
    };
    timeout(TIMEOUT, exchange).await.ok()?.ok()?;
    let (_, body) = response.strip_prefix("HTTP/1.0 200")?.split_once("\r\n\r\n")?;
    let mut fields: BTreeMap<&str, Box<RawValue>> = serde_json::from_str(body).ok()?;
    let position = fields.get("position")?.get().trim_matches('"').parse().ok()?;
    Some((fields.remove("value")?, position))
}
