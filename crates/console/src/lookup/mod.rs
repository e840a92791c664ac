//! Lookups: what a job has committed for one key.
//!
//! The task that has the key answers ([`tasks`]). Where none can, as in a stopped job, the node reads the table from the
//! log itself ([`copies`]). Both run on one thread, with a log session that nothing else uses.

mod budget;
mod copies;
mod copy_rounds;
mod ends;
mod follower;
mod http;
mod tasks;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use tagline_dataflow::inspect::FindKeyNormalizer;
use tagline_log::{Client, NodeId, NodeMemory, Stamp};
use tagline_metadata::{
    Catalog, ConfirmedCatalog, Job, LOOKUP_FORMAT, LOOKUP_TIMEOUT, LookupResult, LookupSubject,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::timeout;

pub use http::{answer, state};

use crate::Problem;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Where a lookup's result goes. It is dropped if the lookup has to be made again.
type Reply = oneshot::Sender<Result<LookupResult, Problem>>;

struct Request {
    job: Arc<Job>,
    subject: LookupSubject,
    key: String,
    reply: Reply,
}

/// A [`LookupRequest`](tagline_metadata::LookupRequest) as it came to the node's port.
pub struct LookupCall {
    /// The connection that it came on.
    pub connection: u64,
    /// The encoded request.
    pub body: Bytes,
    /// For the encoded reply.
    pub reply: oneshot::Sender<Bytes>,
}

/// The node that answers lookups.
pub struct LookupHost {
    /// Its id.
    pub node: NodeId,
    /// Its memory, of which copies of tables may take a part.
    pub memory: NodeMemory,
    /// What it knows of keys that can be written in several ways.
    pub find_normalizer: FindKeyNormalizer,
    /// Its copy of the catalog.
    pub catalog: watch::Receiver<Catalog>,
    /// How far it has read the control shard's log, and the catalog as of there.
    pub logged_catalog: watch::Receiver<(Stamp, Catalog)>,
    /// What workers, other nodes and commands send it about lookups.
    pub calls: mpsc::Receiver<LookupCall>,
}

/// A handle on the thread that answers a node's lookups.
#[derive(Clone)]
pub struct Lookups {
    /// Each with what is told if one of its tasks is overdue.
    to_tasks: mpsc::UnboundedSender<(Request, oneshot::Sender<()>)>,
    to_copies: mpsc::UnboundedSender<Request>,
    client: Client,
    catalog: watch::Receiver<Catalog>,
    logged_catalog: watch::Receiver<(Stamp, Catalog)>,
}

/// That thread, before it has started.
pub struct LookupThread {
    runtime: Runtime,
    client: Client,
}

impl LookupThread {
    /// `connect` is called within its runtime.
    pub fn new(connect: impl FnOnce() -> Client) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let client = {
            let _inside = runtime.enter();
            connect()
        };
        Ok(Self { runtime, client })
    }

    /// Starts it.
    pub fn start(self, host: LookupHost) -> io::Result<Lookups> {
        let Self { runtime, client } = self;
        let LookupHost { node, memory, find_normalizer, catalog, logged_catalog, calls } = host;
        let (to_tasks, for_tasks) = mpsc::unbounded_channel();
        let (to_copies, for_copies) = mpsc::unbounded_channel();
        let lookups =
            Lookups { to_tasks, to_copies, client: client.clone(), catalog, logged_catalog };
        let own = lookups.clone();
        let run = move || async move {
            spawn_local(copies::run(client, memory, find_normalizer, for_copies));
            tasks::Driver::new(own, node, find_normalizer).run(for_tasks, calls).await;
        };
        let thread = std::thread::Builder::new().name("lookups".into());
        thread.spawn(move || LocalSet::new().block_on(&runtime, run()))?;
        Ok(lookups)
    }
}

impl Lookups {
    async fn get(
        &self,
        job: &str,
        subject: &LookupSubject,
        key: &str,
    ) -> Result<LookupResult, Problem> {
        let ask = async {
            let mut confirmed = None;
            loop {
                let found = match &confirmed {
                    Some(catalog) => find_job(catalog, job),
                    None => find_job(&self.catalog.borrow(), job),
                };
                let result = match found {
                    Ok((job, can_tasks_answer)) => {
                        self.get_once(&job, can_tasks_answer, subject, key).await
                    }
                    Err(problem) => Some(Err(problem)),
                };
                match result {
                    // The job or its table may be newer than this node's catalog.
                    Some(Err(Problem(StatusCode::NOT_FOUND | StatusCode::CONFLICT, _)))
                        if confirmed.is_none() =>
                    {
                        confirmed =
                            Some(confirm_catalog(&self.client, &self.logged_catalog).await?);
                    }
                    Some(result) => return result,
                    // The job has changed, perhaps in a way that this node has yet to hear of.
                    None => {
                        tokio::time::sleep(RETRY_PAUSE).await;
                        confirmed = None;
                    }
                }
            }
        };
        let late = "no answer could be confirmed in time; see `tagline status`, and ask again";
        let result = timeout(LOOKUP_TIMEOUT, ask).await;
        result.map_err(|_| Problem(StatusCode::SERVICE_UNAVAILABLE, late.into()))?
    }

    /// Gives nothing if the lookup is to be made again.
    async fn get_once(
        &self,
        job: &Arc<Job>,
        can_tasks_answer: bool,
        subject: &LookupSubject,
        key: &str,
    ) -> Option<Result<LookupResult, Problem>> {
        let request = || {
            let (reply, result) = oneshot::channel();
            (Request { job: job.clone(), subject: subject.clone(), key: key.into(), reply }, result)
        };
        let from_copy = async || {
            let (request, result) = request();
            self.to_copies.send(request).ok()?;
            result.await.ok()
        };
        if !can_tasks_answer {
            return from_copy().await;
        }
        let ((request, from_task), (alarm, overdue)) = (request(), oneshot::channel());
        self.to_tasks.send((request, alarm)).ok()?;
        // A copy that cannot answer leaves it to the task.
        let instead = async {
            overdue.await.ok()?;
            from_copy().await?.ok()
        };
        tokio::select! {
            biased;
            result = from_task => result.ok(),
            Some(result) = instead => Some(Ok(result)),
        }
    }
}

/// A job that has state, and whether its tasks can be asked.
fn find_job(catalog: &Catalog, name: &str) -> Result<(Arc<Job>, bool), Problem> {
    let problem = |status, reason| Err(Problem(status, reason));
    match catalog.job(name) {
        _ if catalog.version == 0 => problem(
            StatusCode::SERVICE_UNAVAILABLE,
            "this node does not have the catalog yet".into(),
        ),
        None => problem(StatusCode::NOT_FOUND, format!("there is no job named {name}")),
        Some(job) if job.plan.connector.is_some() => {
            problem(StatusCode::NOT_FOUND, format!("{name} is a sink, and has no state"))
        }
        Some(job) => Ok((job.clone(), job.running && catalog.format() >= LOOKUP_FORMAT)),
    }
}

/// A catalog that is current. What another lacks may exist all the same.
pub(crate) async fn confirm_catalog(
    client: &Client,
    logged: &watch::Receiver<(Stamp, Catalog)>,
) -> Result<Catalog, Problem> {
    let confirmed = ConfirmedCatalog::read(client, logged).await.map_err(|error| {
        let reason = format!("this node cannot confirm its catalog: {error}");
        Problem(StatusCode::SERVICE_UNAVAILABLE, reason)
    })?;
    Ok(confirmed.clone())
}
