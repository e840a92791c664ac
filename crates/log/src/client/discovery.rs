//! Finding a cluster from a [`Contact`]: when a session opens, and again whenever the nodes that it
//! knows are of no help.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;

use crate::cluster::{DataDirState, Identity};
use crate::net::ConnectError;
use crate::{ClusterIdentity, Contact, NodeInfo, Session, ShardId, Topology};

/// The least time between two searches of one session.
const SEARCH_PAUSE: Duration = Duration::from_secs(2);
/// A search ends after this long, even if some address has neither answered nor failed.
const SEARCH_PATIENCE: Duration = Duration::from_secs(10);

type Questions = JoinSet<Result<(Identity, Topology), ConnectError>>;

/// The identity and shape of the cluster, from the first to answer of the contact's
/// [addresses](Contact::known_addresses). From then on `contact` and its clones lead to no other
/// cluster.
pub async fn discover(
    contact: impl Into<Contact>,
) -> Result<(ClusterIdentity, Topology), ConnectError> {
    let mut questions = ask_all(&contact.into());
    loop {
        let outcome = questions.join_next().await.expect("a contact has an address");
        let outcome = outcome.expect("dialling does not panic");
        if outcome.is_ok() || questions.is_empty() {
            return outcome.map(|(owner, topology)| (owner.cluster, topology));
        }
    }
}

fn ask_all(contact: &Contact) -> Questions {
    contact.known_addresses().into_iter().map(|address| ask(contact.clone(), address)).collect()
}

async fn ask(contact: Contact, address: String) -> Result<(Identity, Topology), ConnectError> {
    let NodeInfo { folder: DataDirState::Used(owner, topology), is_running: true, .. } =
        NodeInfo::ask(address.clone(), contact.credentials).await?
    else {
        return Err(ConnectError::Starting(address));
    };
    if let Err(outdated) = topology.check_format(crate::format::newest()) {
        return Err(ConnectError::Refused(address, outdated.to_string()));
    }
    if let Err(too_old) = topology.check_joinable() {
        return Err(ConnectError::Refused(address, too_old.to_string()));
    }
    match *contact.cluster_id.get_or_init(|| owner.cluster.id) {
        id if id == owner.cluster.id => Ok((owner, topology)),
        id => Err(ConnectError::OtherCluster(address, owner.cluster, id)),
    }
}

/// Keeps one session and its contact's addresses up to date with each other.
pub(crate) struct Rediscovery {
    contact: Contact,
    /// The version of the topology that the contact was last told of.
    noted_version: Option<u64>,
    questions: Questions,
    /// The addresses that the last search has asked.
    asked: BTreeSet<String>,
    searched_at: Option<Instant>,
}

impl Rediscovery {
    pub fn new(contact: Contact) -> Self {
        let (questions, asked) = Default::default();
        Self { contact, noted_version: None, questions, asked, searched_at: None }
    }

    /// Passes on the answers that have come, and asks again if the session wants that. The session
    /// judges each answer as it does those of the nodes that it knows.
    pub fn poll(&mut self, session: &mut Session) {
        while let Some(outcome) = self.questions.try_join_next() {
            if let Ok(Ok((owner, topology))) = outcome {
                session.hear_topology(owner.node, &topology);
                if topology.conflicts_with(session.topology()) {
                    self.ask_control_shard(&topology);
                }
            }
        }
        let version = Some(session.topology().version);
        if std::mem::replace(&mut self.noted_version, version) != version {
            self.contact.seen_at.note(session.topology());
        }
        let pause = if self.questions.is_empty() { SEARCH_PAUSE } else { SEARCH_PATIENCE };
        if session.take_search_request() && self.searched_at.is_none_or(|at| at.elapsed() >= pause)
        {
            (self.questions, self.searched_at) = (ask_all(&self.contact), Some(Instant::now()));
            self.asked = self.contact.known_addresses();
        }
    }

    /// Another history counts only if most of these give it, and the contact may not know them.
    fn ask_control_shard(&mut self, topology: &Topology) {
        let control = topology.shards.get(&ShardId::CONTROL).into_iter();
        let nodes = control.flat_map(|place| &place.replicas);
        for address in nodes.filter_map(|node| topology.nodes.get(node)) {
            if self.asked.insert(address.clone()) {
                self.questions.spawn(ask(self.contact.clone(), address.clone()));
            }
        }
    }
}
