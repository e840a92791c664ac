//! Finding a cluster from the addresses that a client was given.

use super::link::ConnectError;
use crate::store::FolderState;
use crate::{ClusterIdentity, Contact, Introduction, Topology};

/// The identity and shape of the cluster, from the first to answer of some `HOST:PORT`s with commas
/// between. From then on `contact` and its clones lead to no other cluster.
pub async fn discover(
    contact: impl Into<Contact>,
) -> Result<(ClusterIdentity, Topology), ConnectError> {
    let contact = contact.into();
    let addresses = contact.addresses.split(',').map(|address| address.trim().to_owned());
    let mut attempts =
        tokio::task::JoinSet::from_iter(addresses.map(|it| ask(contact.clone(), it)));
    loop {
        let outcome = attempts.join_next().await.expect("a split is never empty");
        let outcome = outcome.expect("dialling does not panic");
        let is_final = match &outcome {
            Err(ConnectError::TooOld(_, id, _)) => contact.may_be_of(*id),
            outcome => outcome.is_ok(),
        };
        if is_final || attempts.is_empty() {
            return outcome;
        }
    }
}

async fn ask(
    contact: Contact,
    address: String,
) -> Result<(ClusterIdentity, Topology), ConnectError> {
    let Introduction {
        folder: FolderState::Used(owner, topology), is_running: true, moved, ..
    } = Introduction::ask(address.clone(), contact.credentials).await?
    else {
        return Err(ConnectError::Starting(address));
    };
    let expected = *contact.cluster_id.get_or_init(|| owner.cluster.id);
    if expected != owner.cluster.id {
        return Err(ConnectError::OtherCluster(address, owner.cluster, expected));
    }
    contact.directory.learn(&topology);
    moved.iter().for_each(|(&node, address)| contact.directory.hint(node, address));
    Ok((owner.cluster, topology))
}
