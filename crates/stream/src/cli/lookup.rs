//! Asking a node for one key of some tables, over HTTP.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join;
use http_body_util::{BodyExt, Empty};
use hyper::body::Bytes;
use hyper::client::conn::http1;
use hyper::header::{CONNECTION, HOST};
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::value::{RawValue, to_raw_value};
use tagline_dataflow::inspect::{CODE_HEADER, NO_ENTRY, OTHER_KEY_FORM, StateEntry, StateView};
use tagline_log::Position;
use tokio::net::TcpStream;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(2);

/// The key's entries, and the last of their positions. None if the node cannot say.
pub(super) async fn look_up(
    address: &str,
    job: &str,
    tables: &[&str],
    key: &str,
) -> Option<StateView> {
    let mut view = StateView { position: Position::default(), entries: Vec::new() };
    // A string may be typed with the quotes that `job state` shows it in.
    let unquoted = serde_json::from_str::<String>(key).ok();
    let keys = [key].into_iter().chain(unquoted.as_deref());
    let wanted = Vec::from_iter(keys.flat_map(|key| tables.iter().map(move |&it| (it, key))));
    let mut is_unsure = false;
    for (table, key) in wanted {
        let response = timeout(TIMEOUT, get(address, [job, table, key])).await.ok()?.ok()?;
        let code = response.headers().get(CODE_HEADER).and_then(|it| it.to_str().ok());
        is_unsure |= code == Some(OTHER_KEY_FORM);
        match (response.status(), code) {
            (StatusCode::OK, _) => {}
            (_, Some(NO_ENTRY | OTHER_KEY_FORM)) => continue,
            _ => return None,
        }
        let mut fields: BTreeMap<&str, Box<RawValue>> =
            serde_json::from_slice(response.body()).ok()?;
        let position = fields.get("position")?.get().trim_matches('"').parse().ok()?;
        let (key, value) = (to_raw_value(key).ok()?, fields.remove("value")?);
        view.position = view.position.max(position);
        view.entries.push(StateEntry {
            store: table.into(),
            task: None,
            key,
            until_ms: None,
            value,
        });
    }
    (!is_unsure || !view.entries.is_empty()).then_some(view)
}

async fn get(address: &str, path: [&str; 3]) -> anyhow::Result<Response<Bytes>> {
    let [job, table, key] = path.map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
    let socket = TcpStream::connect(address).await?;
    let request = Request::get(format!("/api/jobs/{job}/state/{table}/{key}"))
        // A node on loopback refuses most names.
        .header(HOST, socket.peer_addr()?.to_string())
        .header(CONNECTION, "close")
        .body(Empty::<Bytes>::new())?;
    let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
    let answer = sender.send_request(request).and_then(async |response| {
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    });
    Ok(try_join(answer, connection).await?.0)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_table_whose_keys_are_of_another_type_hides_no_other_tables_entry() {
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = node.local_addr().unwrap().to_string();
        let unfit = "HTTP/1.0 501\r\ntagline-code: other-key-form\r\n\r\n";
        let found = "HTTP/1.0 200\r\n\r\n{\"value\":7,\"position\":\"1.1\"}";
        std::thread::spawn(move || {
            for answer in [unfit, found, unfit] {
                let mut socket = node.accept().unwrap().0;
                BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
                socket.write_all(answer.as_bytes()).unwrap();
            }
        });
        let view = look_up(&address, "job", &["by number", "by name"], "acme").await.unwrap();
        assert_eq!(view.entries[0].store, "by name");
        assert!(look_up(&address, "job", &["by number"], "acme").await.is_none());
    }
}
