//! The copies from which a node answers while a job's tasks cannot.
//!
//! A copy is made when its table is first asked about, and dropped when nobody has asked for a while.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use tagline_dataflow::inspect::{FindKeyNormalizer, KeyNormalizer, TableReplica};
use tagline_log::{Client, NodeMemory};
use tagline_metadata::LookupSubject;
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use super::budget::MemoryShare;
use super::{Reply, Request, follower};
use crate::Problem;

const MAX_TABLES: usize = 16;

type Keys = mpsc::UnboundedSender<(String, Reply)>;

/// Hands each request to the follower of its table, which is replaced when the job is.
pub(super) async fn run(
    client: Client,
    memory: NodeMemory,
    find_normalizer: FindKeyNormalizer,
    mut requests: mpsc::UnboundedReceiver<Request>,
) {
    let mut followers = BTreeMap::<_, (u32, Keys, Option<KeyNormalizer>)>::new();
    let memory = MemoryShare::new(memory);
    while let Some(Request { job, subject, key, reply }) = requests.recv().await {
        let LookupSubject::Table(table) = subject else {
            let (name, why) = (
                &job.plan.name,
                match job.running {
                    true => "this needs `tagline upgrade finish` first",
                    false => "it is stopped",
                },
            );
            let reason = format!("only the tasks of {name} can answer that, and {why}");
            drop(reply.send(Err(Problem(StatusCode::CONFLICT, reason))));
            continue;
        };
        let name = (job.id, table);
        if !followers.get(&name).is_some_and(|it| it.0 >= job.revision && !it.1.is_closed()) {
            followers.retain(|other, (_, keys, _)| *other != name && !keys.is_closed());
            let replica = match followers.len() {
                MAX_TABLES.. => Err(Problem(
                    StatusCode::SERVICE_UNAVAILABLE,
                    format!("this node follows {MAX_TABLES} tables already; ask another"),
                )),
                _ => TableReplica::new(&job, &name.1).map_err(Problem::from),
            };
            let replica = match replica {
                Ok(replica) => replica,
                Err(problem) => {
                    drop(reply.send(Err(problem)));
                    continue;
                }
            };
            let (sender, keys) = mpsc::unbounded_channel();
            spawn_local(follower::run(client.clone(), replica, memory.another(), keys));
            followers.insert(name.clone(), (job.revision, sender, find_normalizer(&job, &name.1)));
        }
        let (_, keys, normalizer) = &followers[&name];
        match normalize(normalizer, key) {
            Ok(key) => drop(keys.send((key, reply))),
            Err(problem) => drop(reply.send(Err(problem))),
        }
    }
}

/// The text under which a table stores a key.
pub(super) fn normalize(
    normalizer: &Option<KeyNormalizer>,
    key: String,
) -> Result<String, Problem> {
    let normal = normalizer.as_ref().map(|it| it(&key)).unwrap_or(Ok(key));
    normal.map_err(|why| Problem(StatusCode::BAD_REQUEST, why))
}
