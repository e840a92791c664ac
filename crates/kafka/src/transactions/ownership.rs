//! What becomes of a request for a transactional id that has another owner.

use kafka_protocol::ResponseError::{self, *};
use tagline_security::Login;

use super::Transactions;
use crate::producer_ids::ANONYMOUS_OWNER;

/// The first format in which an id can change its owner.
const TRANSFER_FORMAT: u32 = 23;

impl Transactions {
    /// Makes the id the user's own if no user has used it: it is from before the cluster was secured, or an administrator
    /// has only fenced it. Where nobody logs in, all ids are everyone's. Gives the owner that it has after that.
    pub async fn claim(&self, name: &str, user: u64) -> Result<u64, ResponseError> {
        let home = self.name(name);
        let state = home.state().await.or(Err(CoordinatorLoadInProgress))?;
        let Some(state) = state.filter(|it| it.owner != user) else { return Ok(user) };
        let catalog = self.host.catalog.borrow().clone();
        let mut administrators = catalog.accounts.values().filter(|it| it.is_administrator());
        let is_unused = [state.owner, user].contains(&ANONYMOUS_OWNER)
            || state.last.is_none()
                && administrators.any(|it| Login::kafka_owner_of(it) == state.owner);
        if !is_unused || catalog.format() < TRANSFER_FORMAT {
            return Ok(state.owner);
        }
        home.transfer(state.owner, user).await.or(Err(CoordinatorLoadInProgress))?;
        Ok(user)
    }
}
