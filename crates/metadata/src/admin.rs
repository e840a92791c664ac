//! The client for reading and changing the catalog, from anywhere.

use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_log::{Client, NodeId, ShardId};
use tokio::time::{Instant, sleep, timeout};

use crate::protocol::{MAX_REQUEST_BYTES, decode, encode};
use crate::{Account, Catalog, Edit, Rejection, Reply, Request};

/// How long a request is retried.
const PATIENCE: Duration = Duration::from_secs(10);
const CONFIRM_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// Reads and changes a cluster's catalog. Clones share a connection.
#[derive(Clone)]
pub struct Admin {
    client: Client,
}

/// Why an [`Admin`] request has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// It did not happen and never will.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// It may have happened, or may yet.
    #[error("the controller does not answer; `tagline status` shows whether shard 0 has a leader")]
    Unavailable,
    /// It may have happened, but the shard may still act as if it had not.
    #[error(
        "the change cannot be confirmed until shard {0} has taken it, which that does as soon as it \
         has a leader, and no open transaction has written to a job's new output there; see `tagline status`, \
         and ask again"
    )]
    Unconfirmed(ShardId),
}

/// A job whose tasks were not all running in time. It stays started.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("job {job} is started, with {running} of its tasks running so far: {reason}")]
pub struct NotRunning {
    /// The job.
    pub job: String,
    /// How many of its tasks run.
    pub running: usize,
    /// The likeliest cause.
    pub reason: String,
}

impl Admin {
    /// Works through this connection to the log.
    pub fn new(client: Client) -> Self {
        Self { client }
    }

    /// The connection to the log.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Has an edit made, at most once however often it must be sent, and returns a version of the
    /// catalog that has it. By then the shards that it concerns go by it.
    pub async fn edit(&self, edit: Edit) -> Result<u64, AdminError> {
        self.submit(Request::Edit { token: rand::random(), edit }).await
    }

    /// The same on behalf of a user, who logged in when the account was `author`.
    pub async fn edit_by(&self, author: Account, edit: Edit) -> Result<u64, AdminError> {
        self.submit(Request::EditBy { author, token: rand::random(), edit }).await
    }

    async fn submit(&self, request: Request) -> Result<u64, AdminError> {
        if encode(&request).len() > MAX_REQUEST_BYTES {
            return Err(Rejection::TooLarge.into());
        }
        let awaited = OnceLock::new();
        let verdict = persist(|| async {
            let controller = self.client.leader(ShardId::CONTROL).await.ok()?;
            match self.ask(controller, &request).await? {
                Reply::Edited(verdict) => return Some(verdict),
                Reply::Unconfirmed(shard) => _ = awaited.set(shard),
                _ => {}
            }
            None
        });
        let explain = |error| awaited.get().map_or(error, |&shard| AdminError::Unconfirmed(shard));
        verdict.await.map_err(explain)?.map_err(AdminError::Rejected)
    }

    /// The controller's catalog or, while there is no controller, the newest that a node has.
    pub async fn catalog(&self) -> Result<Catalog, AdminError> {
        self.catalog_with(1).await
    }

    /// A catalog of at least this version, such as one that [`Admin::edit`] returned.
    pub async fn catalog_with(&self, version: u64) -> Result<Catalog, AdminError> {
        persist(|| async {
            let topology = self.client.topology().await;
            let control = topology.shards.get(&ShardId::CONTROL)?;
            let catalog = match self.newest_catalog(control.holders().collect()).await {
                Some(catalog) => Some(catalog),
                None => self.newest_catalog(topology.nodes.keys().copied().collect()).await,
            };
            catalog.filter(|it| it.version >= version)
        })
        .await
    }

    /// The error for a job that was not found. It says that there is none only if the controller
    /// agrees, since any other catalog may be old.
    pub async fn job_not_found(&self, name: &str) -> AdminError {
        match timeout(CONFIRM_PATIENCE, self.confirmed_catalog()).await {
            Ok(Ok(catalog)) if catalog.job(name).is_none() => {
                Rejection::UnknownJob(name.into()).into()
            }
            _ => AdminError::Unavailable,
        }
    }

    /// The controller's catalog. No other shows that something is absent, or that there is nothing to do.
    pub async fn confirmed_catalog(&self) -> Result<Catalog, AdminError> {
        persist(|| async {
            let controller = self.client.leader(ShardId::CONTROL).await.ok()?;
            let reply = self.ask(controller, &Request::Catalog).await?;
            let Reply::Catalog { catalog, controller: true } = reply else { return None };
            self.client.learn(catalog.topology());
            (catalog.version > 0).then_some(*catalog)
        })
        .await
    }

    /// The controller's catalog or, if that is slow to come, another that `is_enough`. Says whether it
    /// is the controller's.
    pub async fn catalog_that(
        &self,
        is_enough: impl Fn(&Catalog) -> bool,
    ) -> Result<(Catalog, bool), AdminError> {
        let other = async {
            sleep(CONFIRM_PATIENCE).await;
            self.catalog().await.ok().filter(is_enough)
        };
        tokio::select! {
            biased;
            confirmed = self.confirmed_catalog() => Ok((confirmed?, true)),
            Some(catalog) = other => Ok((catalog, false)),
        }
    }

    /// Waits until every task of a job that has been started is processing input.
    /// `progress` is told how many are.
    pub async fn await_job(
        &self,
        name: &str,
        patience: Duration,
        progress: impl Fn(usize),
    ) -> Result<(), NotRunning> {
        let started = Instant::now();
        loop {
            let status = self.brief_status().await;
            let job = status.jobs.iter().find(|job| job.name == name);
            progress(job.map_or(0, |job| job.tasks_running));
            if job.is_some_and(|job| job.tasks_running == job.tasks) {
                return Ok(());
            }
            if started.elapsed() >= patience {
                let tasks = status.tasks.into_iter().filter(|task| task.job == name);
                let mut reasons = tasks.filter_map(|task| task.report.error).chain(status.warnings);
                return Err(NotRunning {
                    job: name.into(),
                    running: job.map_or(0, |job| job.tasks_running),
                    reason: reasons.next().unwrap_or_else(|| "the rest are restoring".into()),
                });
            }
            sleep(2 * RETRY_PAUSE).await;
        }
    }

    pub(crate) async fn newest_catalog(&self, nodes: Vec<NodeId>) -> Option<Catalog> {
        let mut replies: FuturesUnordered<_> =
            nodes.into_iter().map(|node| self.ask(node, &Request::Catalog)).collect();
        let mut newest = Catalog::default();
        while let Some(reply) = replies.next().await {
            let Some(Reply::Catalog { catalog, controller }) = reply else { continue };
            if catalog.version > newest.version {
                newest = *catalog;
            }
            if controller {
                break;
            }
        }
        self.client.learn(newest.topology());
        (newest.version > 0).then_some(newest)
    }

    /// Puts a request to one node, once. None if no reply comes that can be decoded.
    pub async fn ask(&self, node: NodeId, request: &Request) -> Option<Reply> {
        decode(&self.client.ask(node, encode(request)).await.ok()?)
    }
}

async fn persist<T, F>(attempt: impl Fn() -> F) -> Result<T, AdminError>
where
    F: Future<Output = Option<T>>,
{
    let attempts = async {
        loop {
            match attempt().await {
                Some(result) => return result,
                None => sleep(RETRY_PAUSE).await,
            }
        }
    };
    timeout(PATIENCE, attempts).await.map_err(|_| AdminError::Unavailable)
}
