//! `GET /api/jobs/JOB/state/TABLE/KEY`: one key's committed state, from a copy that this node keeps.
//!
//! A copy is made when its table is first asked about, and dropped when nobody has asked for a while. No
//! worker is involved. All copies share one thread and one log session, which nothing else uses.

mod budget;
mod ends;
mod follower;
mod rounds;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tagline_dataflow::inspect::{
    CODE_HEADER, FindKeyNormalizer, Found, KeyNormalizer, NO_ENTRY, OTHER_KEY_FORM, TableReplica,
};
use tagline_log::{Client, NodeMemory};
use tagline_metadata::Job;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::timeout;

use crate::principal::Principal;
use crate::{Problem, Shared};

const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const MAX_TABLES: usize = 16;

/// What a table has for a key.
enum Answer {
    Found(Found),
    NoEntry,
    /// Only the job's code could tell which key the text names, for this reason.
    OtherKeyForm(String),
}

/// Where a lookup's answer goes. It is dropped if the copy has to be made again.
type Reply = oneshot::Sender<Result<Answer, Problem>>;
type Keys = mpsc::UnboundedSender<(String, Reply)>;

struct Request {
    job: Arc<Job>,
    table: String,
    key: String,
    reply: Reply,
}

/// The thread that has a node's copies of tables. Each HTTP connection has at most one request there.
pub struct Lookups(mpsc::UnboundedSender<Request>);

impl Lookups {
    /// Starts the thread. `connect` is called within its runtime.
    pub fn start(
        memory: NodeMemory,
        find_normalizer: FindKeyNormalizer,
        connect: impl FnOnce() -> Client,
    ) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let client = {
            let _inside = runtime.enter();
            connect()
        };
        let (sender, requests) = mpsc::unbounded_channel();
        let thread = std::thread::Builder::new().name("lookups".into());
        thread.spawn(move || {
            LocalSet::new().block_on(&runtime, dispatch(client, memory, find_normalizer, requests))
        })?;
        Ok(Self(sender))
    }

    async fn get(&self, job: &Arc<Job>, table: &str, key: &str) -> Option<Result<Answer, Problem>> {
        let (reply, answer) = oneshot::channel();
        self.0
            .send(Request { job: job.clone(), table: table.into(), key: key.into(), reply })
            .ok()?;
        answer.await.ok()
    }
}

/// Hands each request to the follower of its table, which is replaced when the job is.
async fn dispatch(
    client: Client,
    memory: NodeMemory,
    find_normalizer: FindKeyNormalizer,
    mut requests: mpsc::UnboundedReceiver<Request>,
) {
    let mut followers = BTreeMap::<_, (u32, Keys, Option<KeyNormalizer>)>::new();
    let memory = budget::MemoryShare::new(memory);
    while let Some(Request { job, table, key, reply }) = requests.recv().await {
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
        match normalizer.as_ref().map(|it| it(&key)).unwrap_or(Ok(key)) {
            Ok(key) => drop(keys.send((key, reply))),
            Err(why) => drop(reply.send(Err(Problem(StatusCode::BAD_REQUEST, why)))),
        }
    }
}

#[derive(Deserialize)]
pub struct Target {
    job: String,
    table: String,
    /// The empty key has a route of its own, since a wildcard does not match it.
    #[serde(default)]
    key: String,
}

pub async fn state(
    State(console): State<Shared>,
    mut principal: Principal,
    Path(Target { job, table, key }): Path<Target>,
) -> Result<Response, Problem> {
    let ask = async {
        let mut is_confirmed = false;
        loop {
            let answer = match principal.state_of(&job) {
                Ok(job) => console.host.lookups.get(job, &table, &key).await,
                Err(problem) => Some(Err(problem)),
            };
            match answer {
                // The job or its table may be newer than this node's catalog.
                Some(Err(Problem(StatusCode::NOT_FOUND, _))) if !is_confirmed => {
                    principal.confirm_catalog(&console).await?;
                    is_confirmed = true;
                }
                Some(answer) => return answer,
                // The markers may be of a release that this node has yet to hear of.
                None => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    (principal.catalog, is_confirmed) = (console.catalog(), false);
                }
            }
        }
    };
    let late =
        "the table could not be brought up to date in time; see `tagline status`, and ask again";
    let found = timeout(TIMEOUT, ask).await;
    let found = found.map_err(|_| Problem(StatusCode::SERVICE_UNAVAILABLE, late.into()))??;
    let coded = |status, code, text| (status, [(CODE_HEADER, code)], text).into_response();
    Ok(match found {
        Answer::Found(Found { json, position }) => {
            let body = format!(r#"{{"value":{json},"position":"{position}"}}"#);
            ([(header::CONTENT_TYPE, "application/json")], body).into_response()
        }
        Answer::NoEntry => {
            coded(StatusCode::NOT_FOUND, NO_ENTRY, format!("{table} has no entry for {key:?}"))
        }
        Answer::OtherKeyForm(why) => coded(StatusCode::NOT_IMPLEMENTED, OTHER_KEY_FORM, why),
    })
}
