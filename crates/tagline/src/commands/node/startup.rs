//! A node's first moments: it asks other nodes which cluster they are of, and answers them, until
//! [`Startup`] lets it open its store. A folder that is refused has not been written to.

use std::collections::VecDeque;
use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tagline_controller::startup::{Answers, SAMPLE, Startup, Step};
use tagline_log::{
    ClusterIdentity, ConnectError, Credentials, DataDirState, DiskId, Identity, InitCall,
    Membership, NodeInfo, Topology,
};
use tagline_store::{Disk, FileDisk, OpenError, Store, StoreConfig};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout, timeout_at};

/// How long a round waits for answers at first. A node that knows its cluster starts without those
/// that are slower, and the check in every greeting then keeps it apart from any other cluster.
const FIRST_ROUND: Duration = Duration::from_secs(1);
const LONGEST_ROUND: Duration = Duration::from_secs(5);
/// The pause between rounds is a tenth of the time waited so far, within these limits.
const LEAST_PAUSE: Duration = Duration::from_millis(10);
const MOST_PAUSE: Duration = Duration::from_millis(250);
/// How long a node is outvoted before it gives up. If its folder is the right one, the others may
/// be just about to get theirs back.
const OUTVOTED_PATIENCE: Duration = Duration::from_secs(10);
/// How long a node whose `--join` addresses are all silent waits for some peer to call it.
const CALL_PATIENCE: Duration = Duration::from_secs(3);
/// A wait is explained once it has lasted this long, and then again at each interval.
const EXPLAIN_AFTER: Duration = Duration::from_secs(1);
const EXPLAIN_INTERVAL: Duration = Duration::from_secs(10);
/// How each explanation begins.
pub const NOT_STARTED: &str = "the node has not started: ";

pub struct Found {
    pub cluster: ClusterIdentity,
    /// The cluster's shape, unless the node must go by what its folder remembers.
    pub topology: Option<Topology>,
    /// False if only the folder says that this is the right cluster.
    pub is_confirmed: bool,
}

pub async fn find_cluster(
    startup: &Startup,
    dir: &Path,
    store: &StoreConfig,
    listener: &TcpListener,
    membership: Option<&Membership>,
) -> anyhow::Result<Found> {
    let disk = FileDisk::open(dir)?;
    let folder = Store::inspect(&disk)?;
    if let Some(owner) = folder.owner().cloned()
        && (owner.node != startup.node || !startup.accepts(&owner.cluster))
    {
        bail!(OpenError::Foreign { folder: disk.location(), owner });
    }
    if let DataDirState::Used(_, topology) = &folder {
        check_address(startup, topology)?;
    }
    let (calls, callers) = watch::channel(VecDeque::new());
    let (own, shown) = watch::channel(NodeInfo {
        node: startup.node,
        folder,
        is_running: false,
        founding: startup.founding(),
    });
    let credentials = membership.map(Membership::credentials).unwrap_or_default();
    let (init_sender, init_calls) = mpsc::channel(1);
    let serving = tagline_server::serve_while_starting(
        shown,
        calls,
        init_sender,
        listener,
        membership.cloned(),
    );
    let finding = async {
        check_for_twin(startup, &credentials).await?;
        take_steps(startup, &disk, store, &own, &callers, init_calls, &credentials).await
    };
    tokio::select! {
        Err(error) = serving => Err(error.into()),
        found = finding => found,
    }
}

/// Fails if `topology` lists this node at another address, where its peers would look for it.
pub fn check_address(startup: &Startup, topology: &Topology) -> anyhow::Result<()> {
    let Startup { node, address, .. } = startup;
    let listed = topology.nodes.get(node).unwrap_or(address);
    ensure!(
        listed == address,
        "node {node} is at {listed}, not {address}. A node keeps its address for life, and a new \
         node needs its own id"
    );
    Ok(())
}

/// Fails if this node runs already. Should its address not answer in time, its peers will tell.
async fn check_for_twin(startup: &Startup, credentials: &Credentials) -> anyhow::Result<()> {
    let Startup { node, address, .. } = startup;
    let answer = timeout(FIRST_ROUND, NodeInfo::ask(address.clone(), credentials.clone()));
    ensure!(
        !matches!(answer.await, Ok(Ok(other)) if other.is_running && other.node == *node),
        "another process runs as node {node} at {address}, which is this node's address. The folder \
         is unchanged. To try a backup, use `tagline restore`"
    );
    Ok(())
}

async fn take_steps(
    startup: &Startup,
    disk: &FileDisk,
    store: &StoreConfig,
    own: &watch::Sender<NodeInfo>,
    callers: &watch::Receiver<VecDeque<String>>,
    mut init_calls: mpsc::Receiver<InitCall>,
    credentials: &Credentials,
) -> anyhow::Result<Found> {
    let store = StoreConfig {
        salt: rand::random(),
        disk_id: DiskId::drawn(rand::random()),
        ..store.clone()
    };
    let began = Instant::now();
    let (mut outvoted_since, mut explain_at) = (None, began + EXPLAIN_AFTER);
    let mut pausing_since = began;
    let mut init_call: Option<InitCall> = None;
    loop {
        let folder = own.borrow().folder.clone();
        let deadline = Instant::now() + began.elapsed().clamp(FIRST_ROUND, LONGEST_ROUND);
        // All the nodes that its command line names may have been replaced by now.
        let callers =
            callers.borrow().iter().filter(|_| folder.owner().is_none()).cloned().collect();
        let (mut answers, failure) =
            ask_around(startup, &folder, callers, credentials, deadline).await;
        if folder.owner().is_none() && matches!(startup.decide(&folder, &answers), Step::Wait(_)) {
            answers.extend(ask_through_a_relay(startup, &answers, credentials).await);
        }
        let mut step = startup.decide(&folder, &answers);
        if let Some((request, reply)) = init_call.take().filter(|(_, reply)| !reply.is_closed()) {
            let outcome = startup.handle_init(&request, &folder, &answers);
            drop(reply.send(outcome.map(|ordered| step = ordered)));
        }
        let reason = match step {
            Step::Start(cluster, topology) => {
                let is_confirmed = startup.is_confirmed(&folder, &answers);
                return Ok(Found { cluster, topology, is_confirmed });
            }
            Step::Join(cluster, topology) => {
                check_address(startup, &topology)?;
                let owner = Identity { cluster: cluster.clone(), node: startup.node };
                Store::found(disk, &owner, &topology, &store)?;
                tracing::info!(%cluster, folder = disk.location(), "the empty folder has joined its cluster");
                return Ok(Found { cluster, topology: Some(topology), is_confirmed: true });
            }
            Step::Refuse(reason) => bail!(reason),
            Step::Prepare => {
                Store::prepare(disk, &store)?;
                own.send_modify(|it| it.folder = DataDirState::Prepared(store.disk_id));
                pausing_since = Instant::now();
                continue;
            }
            Step::Outvoted(reason) => {
                if outvoted_since.get_or_insert_with(Instant::now).elapsed() > OUTVOTED_PATIENCE {
                    bail!("refusing {}: {reason}", disk.location());
                }
                reason
            }
            Step::Wait(reason) => {
                outvoted_since = None;
                reason
            }
        };
        let is_joining = folder == DataDirState::Empty && !startup.seeds.is_empty();
        if let Some(error) = failure.filter(|_| is_joining && answers.is_empty())
            && began.elapsed() >= CALL_PATIENCE
        {
            return Err(anyhow!(error).context(format!("joining {}", startup.seeds.join(","))));
        }
        if Instant::now() >= explain_at {
            explain_at = Instant::now() + EXPLAIN_INTERVAL;
            tracing::warn!(folder = disk.location(), "{NOT_STARTED}{reason}");
        }
        // A prepared founder expects its cluster at any moment.
        let pause = (pausing_since.elapsed() / 10).clamp(LEAST_PAUSE, MOST_PAUSE);
        init_call = timeout(pause, init_calls.recv()).await.ok().flatten();
    }
}

/// One round of answers, and the reason why some node gave none, if there is one.
async fn ask_around(
    startup: &Startup,
    folder: &DataDirState,
    callers: Vec<String>,
    credentials: &Credentials,
    deadline: Instant,
) -> (Answers, Option<ConnectError>) {
    let ask = |address: String| async {
        let answer = NodeInfo::ask(address.clone(), credentials.clone()).await;
        (address, answer)
    };
    let (mut answers, mut failure) = (Answers::new(), None);
    let mut asked = startup.addresses(folder, &answers);
    asked.extend(callers);
    let mut pending = FuturesUnordered::from_iter(asked.iter().cloned().map(ask));
    while !startup.has_majority(folder, &answers, asked.len())
        && let Ok(Some((address, answer))) = timeout_at(deadline, pending.next()).await
    {
        match answer {
            // The node has reached itself, under another name.
            Ok(peer) if peer.node == startup.node && !peer.is_running => {}
            Ok(peer) => {
                let answer = Answers::from([(address, peer)]);
                let named = startup.addresses(folder, &answer).into_iter();
                pending.extend(named.filter(|it| asked.insert(it.clone())).map(ask));
                answers.extend(answer);
            }
            Err(error) => failure = Some(error),
        }
    }
    (answers, failure)
}

/// The answers of a few silent nodes, which are asked through one that has answered.
async fn ask_through_a_relay(
    startup: &Startup,
    answers: &Answers,
    credentials: &Credentials,
) -> Answers {
    let relay = answers.values().filter(|it| it.is_running).choose(&mut rand::rng());
    let Some(relay @ NodeInfo { folder: DataDirState::Used(_, topology), .. }) = relay else {
        return Answers::new();
    };
    let others = topology.nodes.iter().filter(|&(&node, _)| node != startup.node);
    let silent = others.filter(|(_, address)| !answers.contains_key(*address));
    let asks = silent.sample(&mut rand::rng(), SAMPLE).into_iter().map(async |(&node, address)| {
        let answer = timeout(FIRST_ROUND, relay.ask_peer(node, credentials)).await.ok()??;
        Some((address.clone(), answer))
    });
    futures::future::join_all(asks).await.into_iter().flatten().collect()
}
