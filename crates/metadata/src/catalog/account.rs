//! Users of a secured cluster: what they may do, and what is kept of their passwords.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Catalog;

/// One user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The name to log in with.
    pub name: String,
    /// None only in a catalog that is [shown to a user](Catalog::seen_by).
    pub secret: Option<Secret>,
    /// All that the user may do.
    pub grants: BTreeSet<Grant>,
}

/// A right over every stream whose name starts with a prefix, whether or not it exists yet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    /// What may be done.
    pub right: Right,
    /// Empty for every stream.
    pub prefix: String,
}

/// What may be done with a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    /// Read it, and use the consumer groups whose names have the same prefix.
    Read,
    /// Write it.
    Write,
    /// Both, and create, change and delete it. Over every stream, also run the cluster.
    Admin,
}

/// A password, salted and hashed as SCRAM has it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret {
    /// Random, and new for each password.
    pub salt: [u8; 16],
    /// The rounds of PBKDF2.
    pub iterations: NonZero<u32>,
    /// For SCRAM-SHA-256, and for passwords that are sent whole.
    pub sha256: Verifier,
    /// For SCRAM-SHA-512.
    pub sha512: Verifier,
}

/// The two keys that a SCRAM server keeps.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    /// Checks the client's proof.
    pub stored_key: Vec<u8>,
    /// Makes the server's.
    pub server_key: Vec<u8>,
}

/// A wish to change one user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UserEdit {
    /// Adds the user.
    Add(Secret, Vec<Grant>),
    /// Replaces the password.
    Password(Secret),
    /// Adds rights.
    Grant(Vec<Grant>),
    /// Takes rights away, each of which must have been granted in just that form.
    Revoke(Vec<Grant>),
    /// Removes the user.
    Remove,
}

impl Account {
    /// Whether the user has `right` over the stream of this name. Only a right over every stream
    /// covers the empty name.
    pub fn may(&self, right: Right, name: &str) -> bool {
        self.rights_over(name).any(|it| it == right || it == Right::Admin)
    }

    /// Whether the user has any right over the stream, and so may know of it.
    pub fn may_see(&self, name: &str) -> bool {
        self.rights_over(name).next().is_some()
    }

    /// Whether the user may manage jobs, users, nodes and settings.
    pub fn is_administrator(&self) -> bool {
        self.may(Right::Admin, "")
    }

    fn rights_over(&self, name: &str) -> impl Iterator<Item = Right> {
        self.grants.iter().filter(move |it| name.starts_with(&it.prefix)).map(|it| it.right)
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Secret").finish_non_exhaustive()
    }
}

impl std::fmt::Display for Grant {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}*", format!("{:?}", self.right).to_lowercase(), self.prefix)
    }
}

impl Catalog {
    /// What has become of an account whose password somebody has proved to know. It is `None` if
    /// the user has since been removed or given another password.
    pub fn present_account(&self, proved: &Account) -> Option<&Arc<Account>> {
        self.accounts.get(&proved.name).filter(|present| present.secret == proved.secret)
    }

    /// What the user of this name is shown: no passwords or hashes, only the streams that the user has
    /// some right over, and other users only if it is an administrator.
    pub fn seen_by(&self, name: &str) -> Self {
        let user = self.accounts.get(name);
        let sees = |stream: &str| user.is_some_and(|it| it.may_see(stream));
        let is_administrator = user.is_some_and(|it| it.is_administrator());
        let accounts = self.accounts.values().filter(|it| is_administrator || it.name == name);
        let hidden = |it: &Arc<Account>| Arc::new(Account { secret: None, ..Account::clone(it) });
        let accounts = accounts.map(|it| (it.name.clone(), hidden(it))).collect();
        let (served, unenforced) = Default::default();
        let mut seen = Self { accounts, served, unenforced, decoy_key: None, ..self.clone() };
        for stream in self.streams.values().filter(|it| !sees(&it.name)) {
            seen.streams.remove(&stream.name);
            // The space stays listed, so that it is not taken for dead.
            seen.stream_spaces.insert(stream.space, String::new());
        }
        seen.hide_connector_secrets();
        if !sees("") {
            seen.tags.clear();
        }
        seen
    }
}
