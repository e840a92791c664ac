//! Users of a secured cluster: what they may do, and what is kept of their passwords.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::edit::check_name;
use crate::{Catalog, Change, Edit, Rejection};

const MAX_ACCOUNTS: usize = 10_000;
const MAX_GRANTS: usize = 256;
/// Fewer are too quick to guess, and more would let a user make each login a burden.
const ITERATIONS: std::ops::RangeInclusive<u32> = 4096..=16_384;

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

    /// Whether the user may ask for this edit.
    pub fn may_edit(&self, edit: &Edit) -> bool {
        match edit {
            Edit::User(name, UserEdit::Password(_)) if *name == self.name => true,
            _ => self.may(Right::Admin, edit.stream().unwrap_or_default()),
        }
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

impl Secret {
    fn checked(&self) -> Result<Option<Self>, Rejection> {
        let fits = |it: &Verifier, len| it.stored_key.len() == len && it.server_key.len() == len;
        let is_sound = fits(&self.sha256, 32) && fits(&self.sha512, 64);
        match is_sound && ITERATIONS.contains(&self.iterations.get()) {
            true => Ok(Some(self.clone())),
            false => Err(Rejection::InvalidUser("the password's hash is malformed".into())),
        }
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

    pub(crate) fn edit_user(&self, name: &str, edit: &UserEdit) -> Result<Change, Rejection> {
        let invalid = |problem: String| Err(Rejection::InvalidUser(problem));
        check_name(name)?;
        let mut account = match (self.accounts.get(name), edit) {
            (None, UserEdit::Add(..)) if self.accounts.len() >= MAX_ACCOUNTS => {
                return Err(Rejection::Full);
            }
            (None, UserEdit::Add(..)) => {
                Account { name: name.into(), secret: None, grants: BTreeSet::new() }
            }
            (None, _) => return invalid(format!("there is no user named {name}")),
            (Some(_), UserEdit::Add(..)) => return invalid(format!("user {name} already exists")),
            (Some(account), _) => Account::clone(account),
        };
        if let UserEdit::Add(secret, _) | UserEdit::Password(secret) = edit {
            account.secret = secret.checked()?;
        }
        match edit {
            UserEdit::Add(_, grants) | UserEdit::Grant(grants) => {
                // With a letter added, any prefix of a valid name is one.
                let is_odd = |it: &&Grant| check_name(&format!("{}x", it.prefix)).is_err();
                if let Some(odd) = grants.iter().find(is_odd) {
                    return invalid(format!("no stream's name can start with {:?}", odd.prefix));
                }
                account.grants.extend(grants.iter().cloned());
            }
            UserEdit::Revoke(grants) => {
                if let Some(missing) = grants.iter().find(|it| !account.grants.remove(it)) {
                    return invalid(format!("user {name} was not granted {missing}"));
                }
            }
            UserEdit::Password(_) => {}
            UserEdit::Remove => return Ok(Change::AccountGone(name.into())),
        }
        if account.grants.len() > MAX_GRANTS {
            return invalid(format!("a user may have at most {MAX_GRANTS} grants"));
        }
        Ok(Change::Account(Arc::new(account)))
    }
}
