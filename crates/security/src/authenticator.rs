//! Where one node checks passwords, whichever protocol they came by.
//!
//! It goes by the node's copy of the catalog, so logins work while the control shard is down. A
//! name that has no account costs the same work and gets the same answers as a wrong password.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use tagline_log::{AccessRights, LoginRequest};
use tagline_metadata::{Account, Catalog, Right, Secret};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::sleep;

use crate::authorizer::Authorizer;
use crate::password::{Hash, ITERATIONS, is_password};
use crate::sasl::parse_plain;

/// How many cores guessers can keep busy.
const CHECKS_AT_ONCE: usize = 2;
const MAX_REMEMBERED: usize = 4096;
/// The pause before a login is refused.
const PENALTY: Duration = Duration::from_millis(100);
/// A login outlives a change to its account by this long, so that the change can be answered.
const GRACE: Duration = Duration::from_millis(500);

/// A login was refused. It does not say whether the name or the password was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the user name or the password is wrong")]
pub struct Denied;

/// Checks logins against the catalog's accounts. Clones share their limits.
#[derive(Clone)]
pub struct Authenticator {
    catalog: watch::Receiver<Catalog>,
    checks: Arc<Semaphore>,
    /// Digests of the HTTP headers that were right, each with its account as that was then.
    proved: Arc<Mutex<BTreeMap<Vec<u8>, Arc<Account>>>>,
}

/// A user who has proved to know the password.
#[derive(Clone)]
pub struct Login {
    account: Arc<Account>,
    catalog: watch::Receiver<Catalog>,
}

/// Someone who has given a name, and no proof yet.
pub(crate) struct PendingLogin {
    pub secret: Secret,
    account: Option<Arc<Account>>,
}

impl Authenticator {
    /// Goes by this node's copy of the catalog.
    pub fn new(catalog: watch::Receiver<Catalog>) -> Self {
        Self { catalog, checks: Arc::new(Semaphore::new(CHECKS_AT_ONCE)), proved: Arc::default() }
    }

    /// Checks a password. A node that has no catalog yet waits for one.
    pub async fn check(&self, name: &str, password: &str) -> Result<Login, Denied> {
        let claim = self.claim(name).await;
        let turn = Arc::clone(&self.checks).acquire_owned().await.expect("never closed");
        let (secret, password) = (claim.secret.clone(), password.to_owned());
        let check = move || (is_password(&secret, &password), drop(turn)).0;
        let is_right = tokio::task::spawn_blocking(check).await.unwrap_or(false);
        self.decide(claim, is_right).await
    }

    /// Checks the value of an HTTP `Authorization` header. Every request has one, so a right one is remembered
    /// until its account changes.
    pub async fn check_basic(&self, header: &str) -> Result<Login, Denied> {
        let digest = ring::digest::digest(&ring::digest::SHA256, header.as_bytes());
        let known = self.proved.lock().get(digest.as_ref()).cloned();
        if let Some(account) =
            known.filter(|it| self.catalog.borrow().accounts.get(&it.name) == Some(it))
        {
            return Ok(Login { account, catalog: self.catalog.clone() });
        }
        let (name, password) = parse_basic(header).ok_or(Denied)?;
        let login = self.check(&name, &password).await?;
        let mut proved = self.proved.lock();
        if proved.len() >= MAX_REMEMBERED {
            proved.clear();
        }
        proved.insert(digest.as_ref().into(), Arc::clone(&login.account));
        Ok(login)
    }

    /// Gives passes to the log's visitors, until the log stops.
    pub async fn receive(self, mut visitors: mpsc::Receiver<LoginRequest>) {
        while let Some(LoginRequest { login, mut verdict, .. }) = visitors.recv().await {
            let gatekeeper = self.clone();
            let vet = async move {
                let (name, password) = parse_plain(&login).ok_or(Denied)?;
                let login = gatekeeper.check(name, password).await?;
                let screen = Authorizer::new(Arc::clone(&login.account), login.catalog.clone());
                let revoked = Box::pin(login.revoked());
                Ok(AccessRights { screen: Box::new(move |request| screen.judge(request)), revoked })
            };
            tokio::spawn(async move {
                tokio::select! {
                    pass = vet => drop(verdict.send(pass.map_err(|it: Denied| it.to_string()))),
                    () = verdict.closed() => {}
                }
            });
        }
    }

    pub(crate) async fn claim(&self, name: &str) -> PendingLogin {
        let mut catalog = self.catalog.clone();
        // If the node is stopping, there may be no accounts, and that is answer enough.
        drop(catalog.wait_for(|it| it.version > 0).await);
        let catalog = catalog.borrow();
        let account = catalog.accounts.get(name).cloned();
        let secret = account.as_ref().and_then(|it| it.secret.clone()).unwrap_or_else(|| {
            // A salt that is the same on every node and at every attempt, as a real one is.
            // Its key must not follow from any password, or it would let that be guessed offline.
            let key = catalog.decoy_key.unwrap_or_default();
            let salt = Hash::Sha256.sign(&key, name)[..16].try_into().expect("it is long enough");
            let (sha256, sha512) = Default::default();
            Secret { salt, iterations: ITERATIONS, sha256, sha512 }
        });
        PendingLogin { secret, account }
    }

    pub(crate) async fn decide(
        &self,
        claim: PendingLogin,
        is_proved: bool,
    ) -> Result<Login, Denied> {
        // The client chooses how long it takes over its proof, and the account may change meanwhile.
        let proved = claim.account.as_ref().filter(|_| is_proved);
        let present = proved.and_then(|it| self.catalog.borrow().present_account(it).cloned());
        if let Some(account) = present {
            return Ok(Login { account, catalog: self.catalog.clone() });
        }
        // An unknown name is not logged, since it is often a password in the wrong field.
        let user = claim.account.as_ref().map(|it| it.name.as_str());
        tracing::warn!(user, "refused a login");
        sleep(PENALTY).await;
        Err(Denied)
    }
}

impl Login {
    /// The account as it was at the login.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// The same, for keeping.
    pub fn shared_account(&self) -> Arc<Account> {
        self.account.clone()
    }

    /// Whether the user has `right` over the stream or group of this name.
    pub fn may(&self, right: Right, name: &str) -> bool {
        self.account.may(right, name)
    }

    /// Whether the user has any right over the stream, and so may know of it.
    pub fn may_see(&self, name: &str) -> bool {
        self.account.may_see(name)
    }

    /// The [owner](tagline_log::ProducerSequence::owner) of the user's Kafka producers.
    pub fn kafka_owner(&self) -> u64 {
        Self::kafka_owner_of(&self.account)
    }

    /// The same for any account.
    pub fn kafka_owner_of(account: &Account) -> u64 {
        owner_of("kafka", &account.name)
    }

    /// Ends soon after the account has been changed or removed. Close the connection then.
    pub fn revoked(&self) -> impl Future<Output = ()> + Send + use<> {
        let Self { account, mut catalog } = self.clone();
        async move {
            drop(catalog.wait_for(|it| it.accounts.get(&account.name) != Some(&account)).await);
            sleep(GRACE).await;
        }
    }
}

/// The same on every node, and for no two users. Each protocol chooses sources in its own way.
pub(crate) fn owner_of(protocol: &str, user: &str) -> u64 {
    let digest =
        ring::digest::digest(&ring::digest::SHA256, format!("{protocol}:{user}").as_bytes());
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes"))
}

pub(crate) fn parse_basic(header: &str) -> Option<(String, String)> {
    let (_, encoded) = header.split_once(' ').filter(|it| it.0.eq_ignore_ascii_case("basic"))?;
    let text = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    text.split_once(':').map(|(name, password)| (name.into(), password.into()))
}

#[cfg(test)]
mod tests {
    use tagline_metadata::Change;

    use super::*;
    use crate::password::hash_password;

    /// The node hears just as little while the control shard is down, and logins must work then.
    #[tokio::test]
    #[should_panic(expected = "a removed user logs in")]
    async fn known_issue_a_node_that_hears_of_no_removal_accepts_the_user() {
        let secret = Some(hash_password("correct horse"));
        let ann = Account { name: "ann".into(), secret, grants: Default::default() };
        let mut catalog = Catalog::default();
        catalog.apply(&Change::Account(ann.into()));
        catalog.version = 1;
        let copies = [(); 2].map(|()| watch::Sender::new(catalog.clone()));
        let [connected, cut_off] = copies.each_ref().map(|it| Authenticator::new(it.subscribe()));
        assert!(connected.check("ann", "correct horse").await.is_ok());
        copies[0].send_modify(|it| it.apply(&Change::AccountGone("ann".into())));
        assert!(connected.check("ann", "correct horse").await.is_err());
        assert!(cut_off.check("ann", "correct horse").await.is_err(), "a removed user logs in");
    }
}
