//! Asking a node about one key.

use anyhow::{anyhow, bail};
use serde_json::value::{RawValue, to_raw_value};
use tagline_dataflow::inspect::{StateEntry, StateView};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::{Admin, LookupReply, LookupRequest, LookupResult, LookupSubject};

/// How many nodes are tried, if they give no reply.
const ATTEMPTS: usize = 4;

/// The JSON that the process which [answers](crate::State::answers) under this name gives for a key.
pub async fn ask(admin: &Admin, job: &str, name: &str, key: &str) -> anyhow::Result<String> {
    match get(admin, job, LookupSubject::Process(name.into()), key).await? {
        LookupResult::Found { json, .. } => Ok(json),
        LookupResult::NoEntry => bail!("{name} has no entry for {key:?}"),
        LookupResult::OtherKeyForm(why) => bail!(why),
    }
}

/// The key's entries, and the last of their positions. None if no node can say.
pub(super) async fn look_up(
    admin: &Admin,
    job: &str,
    tables: &[&str],
    key: &str,
) -> Option<StateView> {
    let get = async |table: &str, key: &str| {
        get(admin, job, LookupSubject::Table(table.into()), key).await.ok()
    };
    gather(tables, key, get).await
}

async fn gather(
    tables: &[&str],
    key: &str,
    get: impl AsyncFn(&str, &str) -> Option<LookupResult>,
) -> Option<StateView> {
    let mut view = StateView::default();
    // A string may be typed with the quotes that `job state` shows it in.
    let unquoted = serde_json::from_str::<String>(key).ok();
    let keys = [key].into_iter().chain(unquoted.as_deref());
    let wanted = Vec::from_iter(keys.flat_map(|key| tables.iter().map(move |&it| (it, key))));
    let mut is_unsure = false;
    for (table, key) in wanted {
        let result = get(table, key).await?;
        is_unsure |= matches!(result, LookupResult::OtherKeyForm(_));
        let LookupResult::Found { json, position } = result else { continue };
        let (key, value) = (to_raw_value(key).ok()?, RawValue::from_string(json).ok()?);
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

async fn get(
    admin: &Admin,
    job: &str,
    subject: LookupSubject,
    key: &str,
) -> anyhow::Result<LookupResult> {
    let request =
        encode(&Request::Lookup(LookupRequest::Get { job: job.into(), subject, key: key.into() }));
    let client = admin.client();
    let nodes = Vec::from_iter(client.topology().await.nodes.keys().copied());
    let leader = client.presumed_leader(tagline_log::ShardId::CONTROL).await;
    let mut why = "no node answers; see `tagline status`";
    for node in leader.into_iter().chain(nodes).take(ATTEMPTS) {
        match client.ask(node, request.clone()).await.ok().and_then(|reply| decode(&reply)) {
            Some(Reply::Lookup(LookupReply::Result(result))) => {
                return result.map_err(|why| anyhow!(why));
            }
            Some(_) => {
                why = "this needs every node to be upgraded, and then `tagline upgrade finish`"
            }
            None => {}
        }
    }
    bail!(why)
}

#[cfg(test)]
mod tests {
    use tagline_log::Position;

    use super::*;

    #[tokio::test]
    async fn a_table_whose_keys_are_of_another_type_hides_no_other_tables_entry() {
        let get = async |table: &str, _: &str| {
            Some(match table {
                "by name" => {
                    LookupResult::Found { json: "7".into(), position: Position::default() }
                }
                _ => LookupResult::OtherKeyForm(String::new()),
            })
        };
        let view = gather(&["by number", "by name"], "acme", get).await.unwrap();
        assert_eq!(view.entries[0].store, "by name");
        assert!(gather(&["by number"], "acme", get).await.is_none());
    }
}
