//! How a member that has no copy of the accounts, such as a worker, checks a password: it tries to
//! log in to a node with it. So the hashes never leave the nodes.

use tagline_log::{Contact, Membership, discover};

use crate::Denied;
use crate::authenticator::parse_basic;
use crate::sasl::plain;

/// Checks the value of an HTTP `Authorization` header with the nodes at `addresses`. While none of
/// them answers, everyone is denied.
pub async fn refer_basic(
    cluster: &Contact,
    member: &Membership,
    header: &str,
) -> Result<(), Denied> {
    let (name, password) = parse_basic(header).ok_or(Denied)?;
    let credentials = member.as_visitor(plain(&name, &password).into());
    discover(cluster.with_credentials(credentials)).await.map(drop).or(Err(Denied))
}
