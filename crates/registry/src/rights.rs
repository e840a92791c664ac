//! Who may do what. A subject is treated as a stream of its name, so a right over the streams that start with
//! `ads.` or `clicks` covers the subjects `ads.bids-key` and `clicks-value`.

use tagline_metadata::{Account, Right};

use crate::contents::Contents;
use crate::error::{RegistryError, Result};

/// Whoever makes a request: a user, or anyone if the cluster is not secured.
#[derive(Clone, Debug)]
pub struct Caller(pub Option<Account>);

impl Caller {
    /// Whom their schemas are counted against. Administrators have only the registry's own limit.
    pub(crate) fn quota_name(&self) -> Option<&str> {
        self.0.as_ref().filter(|it| !it.is_administrator()).map(|it| it.name.as_str())
    }

    pub(crate) fn may_see(&self, subject: &str) -> bool {
        self.0.as_ref().is_none_or(|it| it.may_see(subject))
    }

    /// Whether they may see any subject that has ever had the schema.
    pub(crate) fn may_see_schema(&self, contents: &Contents, id: u32) -> bool {
        self.may_see("") || contents.subjects_of(id).any(|subject| self.may_see(subject))
    }

    pub(crate) fn check_sees(&self, subject: &str) -> Result<()> {
        let denied = || RegistryError::Forbidden(format!("see the subject '{subject}'"));
        self.may_see(subject).then_some(()).ok_or_else(denied)
    }

    /// The empty subject stands for the whole registry.
    pub(crate) fn check(&self, right: Right, subject: &str) -> Result<()> {
        if self.0.as_ref().is_none_or(|it| it.may(right, subject)) {
            return Ok(());
        }
        Err(RegistryError::Forbidden(match (right, subject) {
            (_, "") => "administer the schema registry".into(),
            (Right::Admin, _) => format!("administer the subject '{subject}'"),
            _ => format!("register schemas under the subject '{subject}'"),
        }))
    }
}
