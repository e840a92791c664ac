//! Asking a node for one key of some tables, over HTTP.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::value::{RawValue, to_raw_value};
use tagline_dataflow::inspect::{StateEntry, StateView};
use tagline_log::Position;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
        if response.starts_with("HTTP/1.0 404") && response.contains(" has no entry for ") {
            continue;
        } else if response.starts_with("HTTP/1.0 501")
            && response.contains(" is not how this table stores ")
        {
            is_unsure = true;
            continue;
        }
        let (_, body) = response.strip_prefix("HTTP/1.0 200")?.split_once("\r\n\r\n")?;
        let mut fields: BTreeMap<&str, Box<RawValue>> = serde_json::from_str(body).ok()?;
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

async fn get(address: &str, path: [&str; 3]) -> std::io::Result<String> {
    let escape = |text: &str| String::from_iter(text.bytes().map(|byte| format!("%{byte:02X}")));
    let [job, table, key] = path.map(escape);
    let request = format!("GET /api/jobs/{job}/state/{table}/{key} HTTP/1.0\r\n\r\n");
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(request.as_bytes()).await?;
    socket.read_to_string(&mut response).await.map(|_| response)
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
        let unfit = "HTTP/1.0 501\r\n\r\n\"acme\" is not how this table stores its keys";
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
