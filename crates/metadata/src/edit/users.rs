//! The rules for adding, changing and removing users, and for who may ask for an edit.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Edit, Rejection, check_name};
use crate::{Account, Catalog, Change, Grant, Right, Secret, UserEdit, Verifier};

/// Fewer are too quick to guess, and more would let a user make each login a burden.
const ITERATIONS: std::ops::RangeInclusive<u32> = 4096..=16_384;
const MAX_ACCOUNTS: usize = 10_000;
const MAX_GRANTS: usize = 256;

impl Account {
    /// Whether the user may ask for this edit.
    pub fn may_edit(&self, edit: &Edit) -> bool {
        match edit {
            Edit::User(name, UserEdit::Password(_)) if *name == self.name => true,
            _ => self.may(Right::Admin, edit.stream().unwrap_or_default()),
        }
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
    pub(super) fn edit_user(&self, name: &str, edit: &UserEdit) -> Result<Change, Rejection> {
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
